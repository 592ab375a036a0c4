# Faults that a station cannot detect

Each limit in [recovery](../../docs/operating/recovery.md#what-cannot-be-detected) and [clocks](../../docs/operating/operations.md#clocks) has two runs here. The station has the same disk, clocks and messages in both, so it does the same, and that is wrong in one.
Four limits had no such pair, and were fixed: [a second vote](../bugs/storage/second-vote-after-disk-loss.md), [a rollback that a centre can prove](../bugs/storage/abstention-after-rollback.md), [a repeated `execute` after a known result](../bugs/actions/execute-repeated-after-rollback.md)
and [alarms that a restart forgot](../bugs/station/execute-after-unsaved.md).

## Disks

| Limit | Run A | Run B | The station, in both |
|---|---|---|---|
| Rollback | It crashes at K-1 | It reaches K and reports `go`, no message leaves, and it is rolled back to K-1 | Abstains |
| Rollback of all members | All lose power at level 0. No centre is in reach | All switch, and are rolled back to level 0. No centre is in reach | Abstains |
| The first answers | As "Rollback", and a third member is dead | That member has its GO, and is cut off | Abstains. Waiting would never end in A |
| Repeated `execute` | It crashes just before the execution, and restarts inside the window | It executes, and is rolled back before the member that it asks has its result | Executes |
| Lost outcome | It closes at K-1, and its disk is lost before any report leaves | The same at K | `unknown` |
| No answer after a restart | It crashes below K, and every other node is out of reach | It reaches K, reports `go`, is rolled back, and every other node is out of reach | `recovering` past the deadline. `abstained` would change an outcome that the group can prove in B |
| A split and a lost disk | Both members close at K. One loses its disk before any report leaves | That one closes at K-1 | The other raises `unconfirmed` and `uncertain`, and no `split`, which would be false in A |
| `pending` and a reboot | It reboots before the deadline with a fast clock, and is cut off | It reboots after the deadline with a right clock, and is cut off | `pending`. Any outcome in A would show whether its level has reached K |
| `unsaved` and a reboot | The sync of K returns, and the machine loses power before it claims K | K reaches the disk, the sync hangs, `unsaved` is shown, and the machine loses power | Executes, if it is back inside the window |
| `failed` and a reboot | It loses power before another member's `failed` arrives, and is then cut off | It shows that `failed` during a stalled sync, loses power and is cut off | `unconfirmed` |
| `go` and a reboot | It has K, reboots before the deadline with a fast clock, and is cut off | It has K, shows `go` at the deadline during a stalled sync, reboots with a right clock, and is cut off | `pending`. In A, `go` would reveal K |
| `chmod -R` before an upgrade | The earlier release stops, and the mode of its files is changed | It is copied at that state, runs on and executes, and the copy is put over the same files with `cp -a` | Takes its disk for a restored copy. Both runs leave the same content, inodes and times |
| Silent holder of the history | It is new, and one station of the fleet file is not installed yet | Its disk is replaced, and the only node that holds its decisions is down | Exports with exit code 0, until that node answers |
| History that no node holds | It and its partner are moved to new disks | Both make further decisions, which no centre learns of, and are restored from those copies | Exports with exit code 0 |
| Clone | It is replaced by a spare | A spare starts, while the original runs behind a cut | Its peers follow the spare |

## Clocks

| Limit | Run A | Run B | The station, in both |
|---|---|---|---|
| Reboot with no outside time | Its tower reboots while cut off, with right clocks | The same, 5 s earlier and with clocks 5 s fast | Does not execute |
| Towers that rebooted in turn | Tower 1 started before the decision, tower 2 after it, and clocks are right | Both started after it, with one slow clock that dates it between them | Executes, in tower 2 |
| Pause and cut | It is cut off | It is paused with its clocks, and cut off | Executes. Otherwise one cut would split every group |
| Pause with its relay, or with a dead relay | Other towers answer too late for the window | The same, after a pause | Executes |
| Pause after the last exchange | No pause | A pause between that exchange and the handover | Executes. A later exchange would shorten that time and delay every execution, but cannot remove it |
| False `missed` | It is paused, then executes | It executes, and is paused before its next clock sample | `missed` |
| False `missed` in a tower | Its tower is cut off, paused, and then executes | Its tower is cut off, executes, and is paused before the cut ends. The relay shares the pause, so its samples date nothing | `missed`, which a late switch must get. `time_unverified` in both runs would take that alarm from A |
| Reboot before the check | It executes on time, and reboots before any exchange | The same after a pause | `time_unverified` |
| Restored doubt | It is copied just after an execution, verifies that, reboots and is restored from the copy | It executes late, is copied, and loses its disk before any exchange. It reboots and is restored | `time_unverified`. No other node learns of a verification |
| Lost doubt | It executes on time, and loses its disk before any exchange | The same after a pause | No alarm, since every recovered execution would have one |
| Group paused as a whole | No pause | All members, their relays and all stations that they ask are paused | No alarm |
| Pause of most towers, whose wall clocks stay behind | Both clocks of the other towers' machines jump ahead | The pause | Wired relays follow most towers, and are late in B. Field relays that hear the other towers follow those, and are early in A. Both [raise `time_unverified`](../bugs/clocks/contradicting-clocks-raise-no-alarm.md) |
| Jump of a member's clocks | All other machines are paused, and their wall clocks stay behind | Both clocks of the member jump ahead | Executes by its own timers, which is early in B. Members that follow it raise `time_unverified`, and the others `missed` |
| Short pause with lost samples | Its timers are 0.8 s behind another member's, as two permitted clocks can be, and its request is slow | It is paused for 1.1 s, and the reply is slow | No alarm, although in B an execution at the end of its window is 2.9 s late |
| Pauses in turn | No pause | The running members are paused for as long as the late ones were, before any station has compared clocks with both | No alarm |
| Restart during a second cut | A cut-off member delivers its result in a short contact. The others execute on time, finish the decision, are paused, and restart before it returns | They were paused before they executed | No alarm. Their clocks are set, and no sample dates the pause |
| Unheard member | One member is cut off. The others reboot, or it does, and clocks are set | The others and their relays were also paused before they executed | `unconfirmed` until it returns |

## Centres

| Limit | Run A | Run B | The centre, in both |
|---|---|---|---|
| Upgrade | A decision at a tower of the earlier wire version ends in NO-GO, or completes | One member fails to switch | `unconfirmed`, until that tower is upgraded |

## Controllers

The [controller](../../docs/integrating/controller.md) may write only after a GO, and cannot recall a request. It has the same bytes at the same times in both runs.

| Limit | Run A | Run B | The controller, in both |
|---|---|---|---|
| First commands | A new gateway reads and writes at once | It reads from a cache, and takes 1.8 s to write | Votes yes. In B it reports `failed` |
| Slow writes | The last writes were slow, and the gateway has recovered | It has not | Refuses a large action until a GO or an operator shows otherwise |
| A unit that has just died | It answers the next request | That request holds the bus for the rest of another action's window | Sends it. In B it reports `failed` |
| A lost release | An alarm is open, and `state.json` is lost | An operator had released it, and no GO followed | Holds the interlock |
| A filter after `gonogo events --controller`, with no `--read-answers` | The program behind it is idle | It hangs | Answers the heartbeats. In B the group raises `unconfirmed` |
