# Exports that lacked decisions and succeeded

The rules for silent stations and backlogs have been replaced: see [what a centre may lack](../../decisions/centre-coverage.md).

**Problem.** After `centre/` was moved away, an export had no rows and exited with 0. Only stations checked their history. The same held after a
restored backup, and for the decisions of a centre's downtime until the stations had sent their backlog.

**The signal.** A report says whether the station still has entries from before a start or an outage, and one follows at once when that ends. The
position that stations already sent (`ResumeFrom`) could not serve: it is never later than 61 minutes ago, so it hides a backlog of the last hour. It now gives the start of the range.

**The rule** is in `centre/completeness.go`. The hard part is the silent station.

| Option | Why not |
|---|---|
| Any silent station makes the history incomplete | A fleet of 2,000 always has one, so no export would succeed |
| Every station must have reported since the database was created | A new fleet has stations that are not installed yet |
| One station with a backlog makes it incomplete | A rolling restart would fail every export. A decision has at least two members, and one that lacks its spec is checked separately |
| Chosen: a silent station counts only after evidence of a loss, which is saved for each station | |

The evidence is a receipt that the database never gave, a replayed decision older than a new database, or a new database in an old data directory.
With none of them, as when a replaced machine meets only restarted stations without history, silent stations do not count.

**A restored backup that meets only restarted stations.** Receipts are in memory, so nothing showed the loss: on real processes the export had 3 of 6 decisions and exited with 0.
The header now holds the inode number and birth time of the lock file. In a copy, a missing receipt counts as a wrong one. The copy becomes the original once a refill has started, or once a station
with a valid receipt has caught up after the first minute. The first valid receipt does not suffice, since its station may have been cut off since the backup.

| Option | Why not |
|---|---|
| The station store's check of the enclosing data directory | It misses a restore of `centre/` alone, and also fires at a first start |
| Refill every copy | A centre that is moved to another machine could not export while one station is dead |
| Refill whenever no station has a receipt | The same after an upgrade of the whole fleet |

A rollback in place keeps the lock file, and earlier formats have no fingerprint. Both still need a receipt, which is a stated limit.

**A decision with no members.** Only the initiator sends the spec. If the centre's fleet file lacked the initiator, the centre waited 20 s before it asked another member, and
listed an empty row meanwhile. It now asks within 2 s, and omits the row while a member in contact can supply it. A second copy of each spec would cost about 50 bytes a decision, and fail with two such stations.

**A replaced station disk that looks like a first boot.** The export waited for each node's first page only. It now waits for the later pages of the nodes that answer, and fails if they take over 52 s.
A station that is new in an old fleet with no centre therefore cannot export until the others have searched their archives.

**A damaged header block** stopped the start. The centre now opens read-only. Rebuilding the header was not attempted: the sequence key that would replace it is usually in the same block, and
the log of operations is replayed by that sequence.

## A rollback in place

A centre whose disk was rolled back, and which met only restarted stations, exported 0 of 1 decisions with exit code 0. It cannot tell a rollback from its own downtime, so the rule covers both.

| Option | Result |
|---|---|
| Treat each start as a copy | One restarted station would start a refill of the fleet, and one dead station would then fail every export |
| Stations save their receipts | Needs a new field in reports, and a write at each station for each acknowledgement |
| Remember which stations have not reported since the start | A second start forgets them, since they are silent before it |
| **A station that fell silent while the centre was not recording counts as having a backlog** | Chosen. It follows from saved state: its `silent` alarm was raised more than 33 s after its last contact. Two such stations fail an export whose range starts before the alarm |

The cost: if two stations die while a centre is down, its exports of that time fail, after their rows, until one returns or leaves the fleet file.
Stations that were already silent in the snapshot remain a known issue: the centre has the same disk and messages as if they had stayed dead.

## A refill that never ends

An export that had waited its minute during a refill was refused with no rows, since a later one would be whole. With one station in contact whose disk reads hang, no later one was.
The refusal is removed: every export now writes its rows and then fails with the cause. Refusing only for two or more stations would leave the same defect with two.
The cost is that an export can read the disk during a long refill, which was not measured.
