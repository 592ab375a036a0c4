# A replaced disk did not get its decisions back

**Found by.** An independent model's test of f96d07f.

**Symptom.** A station on an empty disk lacked a recent decision with a distant member. A split that a centre could prove raised no alarm at the members.

**Cause.** The catch-up asked at most 8 neighbours, and nothing asked a centre.

**Fix.** Unless the neighbours are as new as the station, the catch-up goes on through the centres and the whole fleet. A centre answers as a member would, with the states that members reported
from their own disks. It lacks the settle period, so a record that only a centre held has substitutes that give the same time of execution.

**Cost.** One request and one page for each station of the fleet, at 20 stations a second. Not measured.

**What remains.** A tower that loses all its disks looks new, and finds its decisions only when it is asked for them (`TestKnownIssueTowerWithEmptyDisksRecoversOnlyOnRequest`).
A centre or a distant station could tell it from a new tower. Asking one would change every first boot, and was not tried.

**Tests.** `TestReplacedDiskFindsDecisionWithDistantMemberUnasked`, `TestCentreRestoresGoThatNoMemberKnows`, `TestCentreRestoresDecisionThatEveryMemberLost`.
Two tests of repeated keys need a decision to stay lost. They now cut the members or the centres off during the catch-up, with the same assertions.
