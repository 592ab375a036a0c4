# Publishing signed fleet revisions

The rules for spreading and for a start have since been [extended](fleet-catch-up.md).

## Problem

Every change meant copying an unsigned file to each station. At 20,000 stations that file has 3.1 MB, and a metered station has 50 MB for a month. A removed
station still operated a breaker at a peer that had the old file.

## What is signed

| Question | Chosen | Not built |
|---|---|---|
| Text or parsed rows | The text, which a node keeps. A column that its build does not know survives, and it can serve the file on | A canonical form of the rows, which an older build would shorten |
| Replacing a signing key | Every file holds the chain of signer lists, about 270 bytes for each change. A node can skip any number of revisions | Only the current list, which needs each intermediate revision. Keys in `node.yaml` alone, which need a visit |
| A replaced key | A successor must extend the node's own chain, and each list signs all earlier ones. Without the second rule the holder of a removed key could append an earlier list again | |
| A stolen signing key | Any one signer may replace the others, so the first to publish wins | Two signatures, which would put both keys to use at every revocation |

The signature is checked before the CSV is parsed, since 64 MiB of commas would take about 1 GB as cells.

An independent model's review found two faults in that order:

- **Two parsers read the signer lists.** The check of the signature searched line 1 for them, and the check of the successor used the CSV cells. With the lists in quotes the first saw none and trusted the configured
  keys, so a removed key could sign again. One function now finds them for both.
- **An update was expanded before its signature was checked,** by up to 256 patches of 64 MiB each. One with 255 patches of 32 MiB took 8 s. The sum is now limited to 128 MiB, and each refusal delays the next fetch from that peer.

A node with no file has no chain of its own to extend. With the signers A and C it followed an old list of A and B, which A had signed, so the holder of the removed B could present the chain up to there.
The first list that counts must now name every configured key, and `fleet sign` removes a key only together with a new one. Binding each list to a serial number was rejected: an operator who raises `min_serial` and leaves `signers` would cut the node off.

## The difference

One row removed from generated files, in bytes. The last two rows are for the whole file.

| Method | 20,000 stations | 100,000 stations |
|---|---|---|
| zstd with the old file as its dictionary, default level | 912,955 | 5,443,769 |
| The same, "better" | 395 | 4,339,919 |
| The same, "best", with 132 MB of allocations | 359 | 1,934 |
| Whole file | 3,129,175 | 15,775,560 |
| Whole file with DEFLATE | 1,124,179 | 5,624,377 |

The library's match finder forgets most of a large dictionary, and pays for each block. So the patch is our own: lines are matched through a map, and each match grows bytewise. The
removal of one of 20,001 stations gave a saved history of 108 bytes, its checksum included. The whole file is the patch from an empty text, so a new station needs no second mechanism.

A node keeps its last patches on disk. Comparing hashes of row ranges would need no history, but several round trips for the usual change; it was not built.

## Spreading

There is one exchange: two nodes compare serial numbers, and the one that is behind fetches. An announcement and a poll are the same message. An announcement carries a patch of up to 200 bytes,
which saves four packets: the median cost at 400 idle simulated stations fell from 1,274 to 940 bytes.

Each of these was added after a test had failed without it:

| Case | What failed | Rule |
|---|---|---|
| The only wired relay has no signers | Nobody got the revision, and its `unsupported` counted as an answer | The field relay is the second source, and such an answer ends no search |
| The revision removes the only centre | It stayed in the cell where it was loaded | Each relay tells two others, in a de Bruijn graph |
| It re-keys every wired relay | Those never get it, and answer each poll with the old serial number | A centre tells the dependents of each node that loses its key |
| Revisions follow faster than a slow link fetches one | Each restarted the transfer | A server keeps the update that a peer has begun |
| Every address is wrong, and members are behind a NAT | The poll found the former address, but the NAT closed before the correction came | The former address also applies to the links to cell nodes, which have keepalives |

**Wrong guess.** Every call was first direct, since a relay may speak for other stations and could answer for the secondary relay. But the link from a wired relay's process to a member is idle, and does not
learn the member's address as the cell node's link does. That one announcement is now relayed. It is only a hint, and the fetch is direct.

**A test that proved nothing.** The test of wrong addresses passed with the former addresses disabled: the corrected revision has the right addresses, so it arrives from above. They matter only
for a station that cannot be reached unasked, so the test now has NATs.

**An old disk.** Every start waits for the comparison, not only one with a detected restore: a station that was off for a month has an equally old fleet. It stays out of decisions meanwhile. Joining them and
voting later would have let a removed key's decision through after the catch-up.

**A new station** does not know its ID, which the handshake needs, so it asks for it with one datagram. It then runs the network layers without an engine. An engine with no disk would have told its peers that it has no record.

## Measurements

Simulated once at 5c8da8f1, seed 1: the regional storm of 20,000 stations, 500 towers and 8 wired relays, with one centre and without its faults. One station was removed 5 s into the load, and compared with a
run that published nothing. Both lack that station's decisions. The simulator verifies and saves a revision in no time. The pair took 64 CPU-minutes and 30 GB.

| Figure | Result |
|---|---|
| Nodes without the revision, of 20,008, after 1, 2 and 3 s | 225, 6, 0 |
| GO rate without and with the revocation | 0.9995, 0.9995 |
| Added bytes, sent and received, headers and the report to the centre included | Mean 964, median 968, 90th percentile 1,779, 99th 2,611 |

The bytes are those of the 2,308 stations that were in no decision, because a decision's bytes differ between two runs by more than the revocation's. The difference also holds the chance of each run's
losses and keepalives, so the tail overstates the cost. It was not separated, and the 2 kB are shown only for nine stations in ten.

With the patch in the announcement, the same pair of runs gave a mean of 651 bytes, a median of 631, 1,349 at the 90th percentile and 2,235 at the 99th. 2,272 of the 2,308 stations were under 2 kB.
Every node had the revision after 2 s, and the GO rate was 0.9997 without and 0.9998 with it. The 1st percentile was -703 bytes, so chance alone spreads the difference by about 1.3 kB each way.
In traces of 400 idle stations, the tail was the link's repeats during a fade, of keepalives as well as of the revocation's packets. A station's next 300 bytes are the secondary relay's announcement. It stays, since it is what
defeats a relay that withholds a revision from some members. (Behind a field relay, [a centre now does that](../bugs/network/revision-is-costly-with-field-relays.md).) Counting all bytes in the announcements' seconds was tried as an upper bound, and mostly counted the traffic that follows a start.

One removal in such a trace cost a tenth of the stations about 5 kB for a new measurement of their links, apparently those of the removed station's tower. That was not traced further.

On real processes, 200 stations in 5 towers behind the proxy, with the target's links and 10% loss, and no load. One tower was dark from before the publication until 24 s after it. The centre was killed as soon as it had
answered, and started 5 s later. In each run all nodes saved the revision, no member joined the removed station's next decision, and they did join another station's.

| Wired relays, seed | Last of the others | Last of the dark tower | `fleet publish` ended |
|---|---|---|---|
| 2, seed 1 | 6.5 s | 25.4 s | 34 s |
| 2, seed 2 | 6.3 s | 25.1 s | 32 s |
| 0, seed 3 | 6.9 s | 27.7 s | 32 s |

Three more runs with the patch in the announcement gave 6.0, 6.4 and 6.8 s for the others, and 24.7, 24.9 and 27.3 s for the dark tower.

Building a file from a list of 20,000 rows takes 1.2 s, and signing it 0.4 s. With a file of 20,002 rows and two real processes, a publication took 0.7 s at the centre. A new station whose part of its tower is 75 kbit/s fetched the 1,070,233 bytes in 12 min 46 s, and counted 1.6 MB on its link. Its
RSS was 85 MB, and 101 MB after the next revision.

The fetch takes 15% of the station's rate, and could be faster on an idle tower. That was left alone, since a copied file avoids it. The keys alone are 640 kB, which take over a minute at the whole 75 kbit/s.

## Bytes of the month

The count travels in a report every 5 minutes, and a centre holds it in memory only. In each heartbeat it would add about 2 MB a month for each centre. The node keeps three months, because a clock that starts at 1970 would otherwise erase the count.
