# A replaced disk did not get its decisions back

**Found by.** An independent model's test of f96d07f.

**Symptom.** A station on an empty disk lacked a recent decision with a distant member. A split that a centre could prove raised no alarm at the members.

**Cause.** The catch-up asked at most 8 neighbours, and nothing asked a centre.

**Fix.** Unless the neighbours are as new as the station, the catch-up goes on through the centres and the whole fleet. A centre answers as a member would, with the states that members reported
from their own disks. It lacks the settle period, so a record that only a centre held has substitutes that give the same time of execution.

**Cost.** One request and one page for each station of the fleet, at 20 stations a second. Not measured.

**A tower that loses all its disks** looked new, and found its decisions only when it was asked for them. A first boot now asks the centres after 5 s, and from minute 40 on every
station, 5 s apart and the distant ones first. Any answer that suggests an earlier disk restores the full rate. Without a centre such a tower therefore waits 40 minutes. Each earlier start that was tried broke a limit:

- One station every 5 s from second 20 on made 1,987 pairs of 200 new stations talk, against a limit of 400. A simulated GO rate fell from over 33% to 31%.
- One early request to a distant station made 419 pairs.
- A delay that grew with the fleet left more than keepalives in an idle fleet of 20, and disturbed two more seeded simulations.

Another tower's relay knows that the station's process is new, and could say so at no cost to a new fleet. That was not built. A station of the sweep that merely suspects an earlier
disk only speeds the sweep up, since one restart in a new fleet would otherwise make the others distrust their disks.

The cost is one request and one page between any two stations, once. `TestTowerWithEmptyDisksFindsDecisionWithDistantMemberUnasked` and `TestActionScripts/replaced_disk/a_tower` show it.
The tests that need an unnoticed loss now lose the disk 75 minutes after the decision, since a centre would return a more recent one.

**Tests.** `TestReplacedDiskFindsDecisionWithDistantMemberUnasked`, `TestCentreRestoresGoThatNoMemberKnows`, `TestCentreRestoresDecisionThatEveryMemberLost`.
Two tests of repeated keys need a decision to stay lost. They now cut the members or the centres off during the catch-up, with the same assertions.
