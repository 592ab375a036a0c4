# Whom a node compares its fleet file with, and when it has caught up

This extends [publishing](fleet-publishing.md), whose rule for a start it replaces.

## Spreading

Revisions followed a tree from the fleet file, and decisions follow whatever works. Each failover was a way to decide without the revision.

| Option | Why not |
|---|---|
| A second tree over the field relays | A handshake for each station and revision, and it misses a tower that alone has lost its relays |
| Following the placement's failover | It misses a centre that is cut off from the relays, and each later kind of route |
| The serial number in adverts | They go only from relays, and cost bytes all the time |

**Chosen.** Every 2 s a node asks each process that it has lately heard, unless that one knows its serial number. Nodes that take part in one decision are connected by links
that carry frames, so no route needs a rule of its own. The tree stays, because it is faster and reaches idle stations.

## Catching up

A node has caught up once it has compared with one that has. Some node must be the first after a start of the whole fleet.

| Option | Why not |
|---|---|
| Any answer, as before | Two stations that were off during a revocation confirm each other |
| A timeout | The same, a little later |
| Only centres | A fleet could not start while its centres are down |
| A majority of all nodes | One tower is the majority of a small fleet, and nobody can count a large one |

**Chosen.** All centres, or a majority of a few witnesses that fail independently. A majority that has missed a revision, and is cut off from all who have it, still starts without it.
`publish` has then listed those nodes as lagging. Where the centres are half of the witnesses, [all the others suffice](../bugs/station/small-fleet-never-starts-without-centres.md).

**An isolated tower that restarts as a whole stays out.** Its stations see the same whether or not a key was revoked while they were off, so any rule that starts them in one run starts them
in the other. An operator can tell the runs apart. A reload counts as that word only if `fleet_file` was written since the start, because reloads also serve tokens and certificates.

A decision that a centre opened ends when its initiator learns that the centre's key is gone, by the same rule as for a member's key.

## What no design can give

| Wish | The two runs that a node cannot tell apart |
|---|---|
| A lagging node distrusts a removed key | A tower is cut off, with and without a revocation elsewhere. Only a lease separates them, and then every cut ends the tower's decisions. `publish` names the nodes instead |
| Two centres never publish different files with one serial number | The other centre is down, or is cut off and publishing. Waiting for it would block a revocation whenever one centre is down. Both commands now fail and name the other centre. Choosing a winner would silently drop the loser's revocation |
| No decision stays `uncertain` while a fleet has two wire versions | The member of the other version has stopped at the level below the threshold, or has reached it. The two cannot exchange a datagram, which is the cut link of the bound |
| One stolen signing key cannot remove the others | The thief removes the owner's key, or the owner removes a stolen one. With two signers the files are symmetric. Three keys and two signatures would separate them, and need two keys at every revocation |
