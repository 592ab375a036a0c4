# A replaced disk did not get its decisions back

**Found by.** An independent model's test of f96d07f.

**Symptom.** A station on an empty disk lacked a recent decision with a distant member. A split that a centre could prove raised no alarm at the members.

**Cause.** The catch-up asked at most 8 neighbours, and nothing asked a centre.

**Fix.** Unless the neighbours are as new as the station, the catch-up goes on through the centres and the whole fleet. A centre answers as a member would, with the states that members reported
from their own disks. It lacks the settle period, so a record that only a centre held has substitutes that give the same time of execution.

**Cost.** One request and one page for each station of the fleet, at 20 stations a second. Not measured.

**A tower that loses all its disks** looked new, and found its decisions only when it was asked for them. A first boot now sweeps too: the centres after 5 s, and then
every station, the distant ones first. The delay and the interval grow with the fleet, up to 5 minutes and 5 s. Any answer that suggests an earlier disk restores the full rate.

- One station every 5 s from second 20 on broke the traffic limit of a first boot (1,987 pairs for 200 stations, against 400), and lowered a simulated GO rate from over 33% to 31%.
- One early request to a distant station still broke that limit (419 pairs).
- A delay of 0.5 s for each station put the sweep into the first surge of 80 simulated stations, whose GO rate fell from over 70% to 58%. It is now quadratic, as the traffic is.
- A station of the sweep that merely suspects an earlier disk only speeds the sweep up. Otherwise one restart in a new fleet would make the others distrust their disks.

That costs each new station one request and one page for every other station, once. `TestTowerWithEmptyDisksFindsDecisionWithDistantMemberUnasked` shows it.
The tests that need an unnoticed loss now lose the disk 75 minutes after the decision, since a centre would return a more recent one.

**Tests.** `TestReplacedDiskFindsDecisionWithDistantMemberUnasked`, `TestCentreRestoresGoThatNoMemberKnows`, `TestCentreRestoresDecisionThatEveryMemberLost`.
Two tests of repeated keys need a decision to stay lost. They now cut the members or the centres off during the catch-up, with the same assertions.
