# An export on a replaced disk succeeds before the check has asked the holder

**Found by.** An independent model's test of e5698e4, on real processes.

**Symptom.** In a large fleet in which no centre answers, an export just after a disk replacement lacks a decision and exits with 0, although its holder is up. The same export fails once the check has reached that holder.

**Cause.** Without proof of a loss, an export waits 4 s, in which at most 80 nodes are asked. A node that has yet to be asked counts as silent.
The first version failed such an export, and also [every export of a new station](export-at-replaced-disk-lacks-decisions.md) among many silent ones.

**Fix.** The export waits until each node has been asked once since the start, at 40 a second, and then up to 4 s for the answers. It stops at the first lacking decision.

**Rejected.** Failing the export until then. A new station's exports would fail for at least 100 s in a fleet of 2,000 with no centre.

**Cost.** While the gap is open, the first export after a start can wait 25 ms for each node. On real processes that was 53.5 s in a fleet file of 2,000 with no centre, at 1 Mbit/s.

**Failed attempt.** With no limit on the sweep, such a station at 128 kbit/s failed two exports in a row after 60 s each, which is all that clients allow. The sweep now ends after 52 s, and the next export continues it.

**Not fixed.** Without proof of a loss, the export does not wait for the nodes beyond that limit, or for a node's later pages, each of which covers 1,024 records. Nor does it wait for the stations once a centre has listed no lacking decision and the neighbors are as new as the disk.
Waiting would hold the first export of every new station until the whole fleet had scanned its archives. The check goes on, and later exports fail.

**Fix to try.** An index by member in the archive, so that the first page has the oldest shared decisions.

**Tests.** `TestExportWaitsUntilEachNodeIsAsked`, `TestExportWaitsForASweepBeyondTheCheckTimeout`, `TestNewStationAmongManySilentOnesListsAndExports`, `TestExportOfANewStationSucceedsIfPacingStallsTheSweep`, and for the rest `TestKnownIssueExportSucceedsBeforeTheHolderHasListedItsArchive`.

## After a centre's listing

An export once succeeded without saved decisions after a disk loss 17 s after a fleet's first boot. The case above explains that, although the run was not kept: the neighbors were as new
as the disk, and a centre lacks a decision until it is reported. The export now waits up to 4 s for the nearest 80 nodes whatever a centre has listed. It already sent those requests.
`TestExportInANewFleetWaitsForTheHolderDespiteACentresListing` failed before. Without new disks at the neighbors, 24 runs on the virtual clock did not show it.

It still does not sweep the whole fleet then, which would cost the first export of each new station up to 52 s and 2,000 requests. A holder beyond those 80 counts only if the centre has its report.
