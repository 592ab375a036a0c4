# Verifying a pause once for each peer

## The problem

Each decision asked other members for its own age. [Successive fixes](../bugs/clocks) had added a queue of urgent turns, answers shared between decisions,
and a second request loop in the reconciler. The check of one decision had 31 fields, and three maps held decisions past their life. Three bugs stayed open:

- A paused tower missed orders, since its requests had to take turns and each order needed two round trips.
- A pause of a tower long after a timely execution raised `time_unverified`, since a member could not date a pause that its relay had shared.
- A replaced disk asked the initiator before each vote, which took a round trip from `vote_time`.

## Options

| Option | Verdict |
|---|---|
| Compare monotonic clocks with each member | Not built. That needs a sample from before the pause, and most pairs of members have none |
| Compare with every member after every execution | Not built. A group of 40 would need 1,560 exchanges |
| One message to a peer with a list of decisions and ages | Not built. 400 decisions take over 1 KB each way, for each pair, in the second after a tower resumes |
| **One call to a peer with ranges of decisions that imply the same clock** | Kept. The request has about 20 bytes however many decisions are open. The responder builds the ranges from each decision's own timers, so none inherits another's lag |
| **The request carries the caller's clocks too** | Kept. It replaces the notice that a member is behind, its echo, and the correction of earlier answers |
| **One round trip if the request followed the sign of the pause** | Kept. The second one guarded against a reply that had waited in the socket during the pause, which a later request cannot have. The window shrinks by what a slow reply leaves open |
| Add the relay's date to every clock sample | Not built. The date improves for a second after the pause, and a sample is on every link |
| **Ask the relay for its dated pauses, once for each report** | Kept. The date holds for a member if the relay's monotonic clock has not lost time against its own since |
| Take a result that arrives early as proof of a pause | Not built. It shows only a pause that began well before the execution, and a member may soon execute before the others by design |
| For a replaced disk, plan the round trip, or propose during it | Not built. The initiator does not know of the doubt, and a withdrawn proposal leaves an interlock |
| **Ask the stations of the own tower for their newest decision at the start** | Kept. A later one cannot be from before the loss, whatever the clocks say |

## Result

All clock tests passed with their seeds unchanged, and the three open bugs are closed. Seeds 1,000 to 1,299 of the random tests of pauses, restarts and lost disks broke no assertion about the
product. In one the set-up failed, since a member learned of its pause in time and did not switch late.

Random sequences of two to five cuts, pauses, restarts and reboots around three executions, simulated, seeds 2,000 to 4,999. Each decision that executed counts once:

| Outcome | Before | After |
|---|---|---|
| All on time, with no alarm | 8,683 | 9,092 |
| All on time, with a time alarm | 1,536 | 1,172 |
| Some member did not execute | 2,001 | 1,959 |
| Late, with an alarm | 237 | 222 |
| Late together, with no alarm | 89 | 90 |
| Late and apart, with no time alarm | 15 | 16 |
| Of all these, a check still open after 150 s | 30 | 0 |

The remaining alarms mostly follow a reboot, or a pause within seconds of the execution, and [cannot be avoided](undetectable-faults.md#clocks). Of the 16, 4 had a member that restarted and was then paused.
None of those was `completed`, and in the one that was traced `execute` was due for an instant and the window closed before any handover. In the other 12 every member was paused at some time, and the pauses cancelled each other.

A tower that resumes 0.5 s before its orders, simulated with two seeds a row and 30 ms more on each hop. No execution was over 2.4 s late afterwards, and 8 were before:

| Tower of | Orders | Missed before | After | With 10% loss, before | After |
|---|---|---|---|---|---|
| 21 | 32 pairs at one station | 0 of 64 | 0 | 3 | 0 |
| 21 | 16 pairs at each of 4 stations | 0 of 128 | 0 | 35 | 1 |
| 30 | 12 pairs at each of 29 stations | 394 of 696 | 0 | 546 | 8 |
| 30 | 24 orders of 29 stations | 1,077 of 1,392 | 0 | 1,099 | 9 |
| 5 | 200 orders of 4 stations | 41 of 1,600 | 0 | 60 | 60 |

Bytes per decision, simulated, seeds 11 to 13:

| Scenario | Before | After | GO rate before | After |
|---|---|---|---|---|
| `small` | 97,178, 99,448, 94,733 | 97,420, 99,329, 94,526 | 1 | 1 |
| `mixed-faults` | 56,672, 48,020, 48,170 | 55,955, 45,800, 47,695 | 0.358, 0.371, 0.323 | 0.355, 0.368, 0.351 |
| `crashes` | 46,423, 45,430, 45,720 | 45,390, 44,628, 45,553 | 0.755, 0.758, 0.749 | 0.754, 0.759, 0.747 |
| `rolling-restart` | 26,944, 25,468, 30,589 | 26,955, 25,468, 30,744 | 0.620, 0.663, 0.631 | 0.620, 0.663, 0.627 |

## Wrong guesses

- **That about 700 lines would go.** The source grew by about 570. The queue, the shared ages and the second loop went, but the dating, the ranges and the package's interface came. What a decision still
  needs of its own, the set of members that must agree, is as large as before. It is now one ordered scope in place of six flags.
- **That an unanswered probe before an execution should be urgent.** Under loss that is common, and bypassed the budgets for nothing. Only a sign of a pause or a restart does now.
- **That the component sees every change of a record's members.** The reconciler adds a member with its result. If that member had agreed already, nothing changed in the component, and the record stayed unfinished: 3 of 6,274 random decisions.
- **That finished timers may stay uncorrected.** After a later pause whose wall clocks were not yet set, a restarted member got only contradictions from that tower, and raised `time_unverified`. A reply now removes the dated pauses first.
- **That members of the own tower can wait until no urgent call is left.** After the restart of a cut-off tower every open order has one for 2 s, and `execute` waits only 1 s. A paused member then switched 5 to 9 s late, with an alarm, beside a member that had kept running: in 3 of 56 random schedules on real processes, where the earlier design did not switch. An order that is about to execute now asks them regardless.
- **That scripts would shorten the tests.** 23 tests became scripts of about the same size with their driver. They cover more combinations, and a new case takes ten lines. The random tests stay in Go.
