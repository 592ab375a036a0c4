# The centre's IEC 104 server

**Problem.** Operators switch from their SCADA system. A command there has no ID, and a master repeats it after a timeout, a reconnection or a failover to the other centre.

## What makes a repeat

The first design is described below, and its key has been replaced. It took a command for a new order 30 s after its switch, and derived the key from the centre's own reports.
On real processes at 20% loss, a repeat after 35 s sent every command again, and so did one at a centre with a new disk.

| Option | Verdict |
|---|---|
| The controller votes no if its devices are in position | A veto is an AND over the members. After one breaker of three has tripped, the other two would stop the reclosure |
| The controller skips the command of a device in position | Each repeat would still open a decision, with its risk of a split |
| A chain of keys from a constant root | Its root expires at different times at each node |
| The controller stores the last decision of each action | A lost file, or a member that missed a GO, would block the point for good |
| **The centre asks the members, and one member checks again when it opens** | Chosen |

A member answers with a version, its recent decisions of the action, and whether its controller last read the devices in position. A command is new if some member is out of position.
Three rules close the races, and none uses a clock:

- The controller sends its positions before its result. A position counts only if every decision that the members name had ended before they were asked. Otherwise the centre reads those and asks again.
- The key is a digest of the first member's version, which changes with each decision of the action. Two centres that ask at once get one key.
- That member opens the decision only while the version holds. A centre that pauses after its question therefore opens nothing.

The 30 s remain, as a further refusal: a breaker that trips at once is out of position, and a repeat must not close it onto the fault. A command for equipment that is already in position is now refused, even if it is the first.

On real processes with two centres at 20% loss, repeats after 35 s were refused at both, and at one with a new disk for 25 s from its start. Open, close, open and a reclosure after a trip each switched once.
So did each of 10 commands that both centres got 0 to 5 s apart, with a positive termination at both.

### What the members remember

The guard first took its history from the centre's reports, and the members named only their last decision. Every gap in the reports was then a gap in the guard, and its
times were those at which the centre had stored something. For each action of its controller, a member now also keeps the decision that it has executed last, when it saw that complete, and
the time of the last cancellation. Every command asks, and needs an answer from each quorum. The reports only add to that, for a member of 0.5.0.

| Option | Verdict |
|---|---|
| Name every decision of the last 30 s | A burst of NO-GO decisions overflows the reply, and a cancellation can name a decision of any age |
| Store the history on the member's disk | A new format for a fact that matters for 30 s. A restarted member scans its last 72 minutes of records and its action states instead, if it is asked in its first 30 s |
| Refuse every command for 30 s after a member's start | A restart is when a control room needs its commands |
| Let only an action that moves this one's devices end the 30 s | A station knows no action's devices, and a trip that is noticed during another action looks the same. Any action that has completed still ends them |

The 30 s compare wall clocks of different nodes, which `max_clock_error` bounds. A time that is over 30 s ahead is ignored at the centre, and a member lowers it to its own.

### The first design

| Option | Verdict |
|---|---|
| Remember the commands in progress | Lost in a restart, and unknown to the other centre |
| An idempotency key from the time, in buckets | Two decisions at each boundary, and no second switch within a bucket |
| A key from the command's time tag | Most masters send none, and a repeat gets a new one |
| **A key from the action, its group and the ID of its previous decision** | Chosen. A centre that has the newer decision joins it. One that lacks it derives the same key, and the members answer with that decision. The server stores nothing |

With no decision in the last two hours, the hour stands in for the predecessor. Two centres can then differ, if the first command of an action reaches both within the delay of a report and across the hour.
The controllers' interlocks refuse the second decision.

After the decision has ended, nothing tells a repeat from a new order, such as closing again after a trip. For 30 s the command is refused. Answering it with the first result was rejected:
a positive termination would say that a breaker is closed which protection has opened since. The same period covers a cancellation, which a repeat would otherwise override.

A request with no answer is not sent again, since it could open the decision long after the command. The server looks for its key until the master's timeout is near, for at most 40 s, and then terminates negatively.

**Found by a test.** Each execute ran on its own goroutine, so a duplicated frame could overtake the first, find no select, and be refused first. Executes of one address now keep their order.

**Found on real processes**, with outstations that count their executes:

| Case | Result before | Rule now |
|---|---|---|
| An operator proposes the action while a master's decision is pending, and the interlocks make that NO-GO | It became the latest decision. The state was 4, "nothing has switched", with two of three breakers closed, and a repeat sent every command again | The state and a command's verdict use all decisions back to the last that may have switched |
| A master commands two actions of one group, reconnects and repeats both | The second counted as a reversal of the first, and its repeat then as one of the second. Both switched twice | Only an action that was opened after the execution can be a reversal |
| The centre is paused after the select. The master gives up after t1, and opens the tie at the other centre | On resuming, the first centre read the execute and closed the tie | The opening ends with the connection. A select timeout below t1 would also do, but would hurry an operator who confirms by hand |

## State points

Searching each action's history every second would not scale to thousands of points. Each is searched once, one at a time, and then follows the centre's events.

**Tests.** `TestRepeatedCommandSwitchesOnce` runs real engines and two centres on the virtual clock. `TestMasterSwitchesThreeOutstationsThroughTheCentre` runs the documented commands on real processes.
A master built on lib60870-C 2.4 (7a388e3) switched that fleet with time-tagged double commands, and got a negative termination and state 5 for a stuck breaker. tshark had no warning for its 38 packets.
