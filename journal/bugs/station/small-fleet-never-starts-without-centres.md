# A small fleet never became ready while its centres were down

- **Found by:** an independent model's test of the [rule for catching up](../../decisions/fleet-catch-up.md), on real processes, before its release.
- **Symptom:** With two centres and two towers, or two centres, a wired relay and one tower, all other nodes started and stayed "checking for a newer fleet file". 5ae720cf was ready.
- **Cause:** A start needs more than half of the witnesses, and the centres were half of them.
- **Fix:** All witnesses that are no centre suffice, if they are two or more. Towers are added until the centres are a minority, so this applies only where the fleet has no further tower.
- **Not changed:** A fleet of one tower and its centres. With the centres down it is the isolated tower, which waits for an operator.
- **Cost:** Such a fleet starts with an old file if its wired relays and one station of each tower were off during a revision, and reach only each other. A fleet with one centre already did (`TestKnownIssueStaleStationsOfTwoTowersMakeEachOtherReady`).
- **Tests:** `TestSmallFleetRestartsWithoutItsCentres`, `TestCentresAreAMinorityOfTheWitnesses`.
