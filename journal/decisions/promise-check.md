# An independent check of the promises

A model that wrote none of the product ran this check, with its own HTTP client and checker in Python. It used neither
`gonogo check` nor the `client` package. Figures are from real processes unless marked simulated: `gonogo node` behind
`gonogo proxy` on loopback, ext4, a shared 32-core machine. Seed 3 ran on commit 6ad085d with uncommitted link and relay
edits; seeds 1 and 2 on c686ba7.

## Promises checked

| Source | Promise |
|---|---|
| Promise 1 | GO anywhere implies a yes from every member |
| Promise 2 | With no loss, every decision whose yes votes were all accepted is GO everywhere |
| Promise 3 | Each running member has its outcome by `execute_at` (250 ms allowed for delivery); `split_bound` is 1/R; splits stay within the sum of the bounds |
| Promise 4 | A saved outcome never changes, also after a final SIGKILL of every station. `abstained` follows only a crash and never executes |
| Promise 5 | `busy` comes within 500 ms, a refused request has no effect, and an idle fleet is not busy |
| Execution | `execute` comes only with GO, inside the window, and never for a test decision. `executed` was delivered, and `missed` was not |
| Alarms | No `all_go`, `all_no_go` or `split` is false, so every member of a split is `uncertain` until it gets `split`. A missed execution reaches every member |
| Recovery | A lost disk gives the same outcome or `unknown`. No other decision stays unresolved once links heal |
| API | One decision for each idempotency key, and one spec at all members |

Not exercised here: clock faults, stalled or full disks, and power loss (SIGKILL keeps the page cache). The checker can
fail: it reported each of six corruptions of a real record, such as dropped alarms and flipped outcomes.

## Runs

The fault runs mix vetoes and silent voters with SIGKILL (kept, empty and copied-back disks, and relays), SIGSTOP, drains,
disconnected controllers, cuts and dark towers, about one fault every 1.3 s. Late votes are sent 5 to 50 ms before
`vote_by`. The shortest deadline is found by bisection over `/v1/plan`, to 10 ms.

| Run | Stations, loss | Decisions | Result |
|---|---|---|---|
| Faults, seeds 1, 2, 3 | 60, 20% | 995, 950, 948 | 5, 6, 4 splits against budgets of 74, 71, 71; 87 missed executions, each alarmed at every member |
| Outages at R = 10, seeds 1, 3 | 40, 10% | 2,356, 2,307 | 19, 12 splits against 236, 231 |
| No faults, late votes, shortest deadlines, seeds 1, 3 | 40, none | 369, 403 | 684 of 684 with all votes accepted were GO |
| The same under surges, seeds 1, 3 | 40, none | 786, 876 | 1,641 of 1,641 |
| Overload, seeds 1, 3 | 40, none | 1,803, 1,989 | 3,565 of 3,565 |
| Overload, seed 3 | 40, 20% | 1,905 | `busy` in 1.0 ms at the median and 1.6 ms at most, 41 samples |
| Idle, seed 3 | 12, none | 7 | One false `busy` |

`gonogo run crashes --seed N --dir DIR` passed for each seed:

| Seed | Admitted | GO rate; unaffected | Splits; budget | Execution splits |
|---|---|---|---|---|
| 1 | 953 | 71.4%; 100% | 9; 47.6 | 43 |
| 2 | 949 | 69.0%; 100% | 8; 47.4 | 51 |
| 3 | 986 | 68.4%; 100% | 7; 49.3 | 51 |

## Findings

No run gave a wrong outcome, a wrong execution or a false statement about a group. The first three findings have since been addressed:

1. **An idle fleet answered `busy` (fixed).** From about 10 s after a lone decision opens, its relay's utilization passed 1 and peaked
   at 14 (simulated; one of 8 requests was refused on real processes). `updateAdvert` took capacity as sent rate over load.
   Load had a floor of 1e-6 and the sent rate had none, so the capacity fell to 1 byte/s while the payload rate, with a ten
   times longer window, was still decaying. Using the nominal capacity below a load of 0.01 removed it in simulation.
2. **Alarms were slow (`backgroundRate` is now 4,000 bytes/s).** In a first fault run, 9 `missed` alarms had not arrived about 45 s after the last outage on their
   path. With a longer wait all arrived: reconciliation ended 9 to 55 s after the last deadline. The cause was the link's
   `backgroundRate` of 1,500 bytes/s, below the reconciler's own budgets. Simulated time until 8 alarms reach all of
   40 peers at 20% loss, over 16 stations:

   | Change | Links up | After a 15 s outage |
   |---|---|---|
   | None (1,500 bytes/s) | 22 to 32 s | 28 to 53 s |
   | `backgroundRate` 6,000 | 4 to 6 s | 7 to 12 s |
   | Keep queued control messages after an acknowledgement | 24 to 36 s | 26 to 50 s |
   | `controlProbeTime` 15 s | 23 to 31 s | 29 to 40 s |
   | Fewer repeated handshakes | 22 to 30 s | 27 to 40 s |

   This check measured neither this table at 4,000 bytes/s nor the cost of a higher rate in a storm.
3. **At the shortest accepted deadline, the proposal could arrive after `vote_by` with no loss (fixed)**, which broke promise 2 for
   a controller that would vote at once. It happened in 6 of 389 such decisions, by 5 to 95 ms, in groups of 8 and 12
   with `vote_by` at 0.39 to 0.45 s, in the first 20 s of a run. `isFeasible` allowed one level time plus 250 ms.
   It now also allows for a link's first handshake and the offer's fan-out.
4. **A lost disk can hide a split.** One member of a pair lost its `no_go` before the two compared outcomes. It reports
   `unknown`, and the other stays `uncertain` with no `split` event. This cannot be avoided, and is now documented.

### Rerun after the fixes

Seed 3 on commit fd169df passed all seven runs:

| Run | Decisions | Result |
|---|---|---|
| Faults | 953 | 3 splits against a budget of 72; 31 missed executions; reconciliation ended after a 20 s wait |
| Outages at R = 10 | 2,311 | 11 splits against 231; 20 missed executions; 23 s wait |
| No faults, late votes, shortest deadlines | 362 | 331 of 331 with all votes accepted were GO; no prompt vote was refused |
| The same under surges | 1,264 | 875 of 875; 2 decisions with prompt voters had a vote refused or not requested |
| Overload, no loss | 1,963 | 1,765 of 1,765; 7 decisions with prompt voters had a vote refused or not requested |
| Overload, 20% loss | 1,942 | `busy` in 1.0 ms at the median and 1.7 ms at most, 43 samples |
| Idle | 8 | No `busy` |

The checker does not count those 9 decisions against promise 2, since not every yes vote was accepted.

## Corrections to the checker

- It first rejected three documented behaviours: `not_found` at a member that the proposal never reached, `missed` after a
  disk loss before the deadline, and a `pending` snapshot in an event replayed to a reconnecting controller.
- Its fixed wait for alarms became a wait until no station has an unresolved decision, for at most 75 s. Finding 2 stands.
- It measured `busy` at up to 551 ms. That was its own event loop under 1,000 votes a second or more: a separate process
  measured at most 1.6 ms under the same load, against the same limit.

## Second check: execution, cancellation and confirmation

Another model that wrote none of the product built a new harness: its own HTTP client, controllers and lossy UDP forwarder in Go,
and a checker in Python with 58 rules. Each run has 24 real `gonogo node` processes on loopback and about 2,100 decisions:

1. 30 s without loss, with a burst of 400 requests at three stations in about a second.
2. 90 s at 20% loss with late duplicates and about 70 faults, two thirds of them aimed at `commit_at` or `execute_at`: SIGKILL with a kept,
   empty or copied-back disk, SIGSTOP, drains, disconnected controllers, dark stations and one-way cuts.
3. Healed links, a query of every member of every decision, SIGKILL of all stations, and the same query again.

Controllers veto, stay silent, vote late, cancel within 500 ms of `commit_at`, fail to switch, report late, and repeat or retry requests.
The rules add these promises to the table above:

| Source | Promise |
|---|---|
| Cancellation | It works until `commit_at`, and an accepted one allows no GO |
| Rule 10 | No GO while a member has no controller from before `commit_at` to the deadline |
| Rule 11 | A member that executed has `completed` or an alarm by the timeout. `completed`, `failed_by` and `missed_by` are true. A partial switch ends in an alarm, and a full one in `completed` |
| Drain | It exits with 0, and costs no execution |
| `retry_of` | It is refused after any switch, and the bounds add |
| Inspection | None before the deadline; levels differ by at most 1; GO exactly from level K |

The checker can fail. A build with four planted faults (a veto counted as a yes, a late cancellation acknowledged, `failed` merged as
`switched`, levels claimed without a controller) broke the matching rule for each. The last was missed at first, so every run now
disconnects three controllers for at least 5 s. Clock faults, disk faults and power loss are again not exercised.

| Seeds | Cores | Decisions | Splits; budget | Result |
|---|---|---|---|---|
| 1, 5, 7, 8 | 2 | 2,303, 2,054, 2,013, 2,006 | 5, 2, 3, 13; 191, 172, 169, 168 | Passed |
| 3, 4 | 2, shared with a compiler | 2,320, 2,318 | 6, 4; 193, 195 | Promise 2 and several time limits were broken; seed 3 also had finding 1 |
| 6 | 2 | 2,045 | 4; 170 | Findings 2 and 3 |
| 9 | 2 | 2,189 | 3; 181 | 7 of 352 decisions without loss were not GO: in the burst their proposals came about 0.3 s after `vote_by` |
| 10, 11, 12 | 4 | 1,327, 2,070, 2,016 | 0, 5, 4; 110, 174, 169 | Passed |

Seeds 9 to 12 ran after admission began to queue invitations. The ledger counts links and not CPU time, and 24 stations share the cores here.
A like burst in the simulator broke nothing in 6 runs, so the cause of seed 9 is probably the CPU; that is not proven.

1. **A restored GO could lack its confirmation and alarm (fixed).** A zero `commit_at` marked a decision of disk format 1, which gathers no
   results, but the planner also gave zero at the shortest deadline. A flag from a member with a confirmation hid this, until the only member
   to answer had no GO. Widening that flag was tried first and dropped, since it still guessed. `commit_at` is now at least 1 ms, and the flag is gone.
2. **A result is refused while the outcome is `unknown`,** although that can still become `go`. The controller must report again on `unconfirmed`.
3. **A flood of lookups is slow.** When all stations searched for about 100 decisions each at once, two answers stayed `recovering` for over 34 s on
   healed links. Probably the control budget dropped the requests, and a healthy peer counted as silent. The checker now waits the documented 45 s.

The checker's own errors: it expected an outcome at a member that never got the proposal, and called `unknown` wrong for a decision created
within a second after a disk loss.

## Third check: recovery backlogs

A third model wrote its own driver and 47 checks, each of which must also fail on a corrupted copy of the run's record. A run has 40 real
processes on four 1 Mbit/s towers and about 2,000 decisions: no loss, overload of one tower, cuts timed to the levels, about 60 station faults
at 20% loss, 80 s of healed links, and SIGKILL of all. Six seeds on commit 9f09f71 gave no wrong outcome, execution or confirmation. Timed cuts split
93 of 1,026 decisions at R = 10.

1. **Recovery can take minutes on healed links.** After 80 s, 638 answers in four of the six runs were still `recovering`, `unknown` or `uncertain`, although
   a member had the proof; 609 were in one run. The reconciler sends up to 8 kB/s, but the network here allows a station 1.8 kB/s and a relay 6 kB/s, and
   drops the rest. A drop looks like a silent peer, so requests shrink to single probes and searches widen, which adds traffic. With counters added,
   relays dropped about 40% of control messages for 180 s, and the backlog ended after about 240 s. Without the network's budgets, two runs had no such answer.
2. **`missed` can skip a member that has `failed`.** A member that already knows the `failed` result counts as `informed`, so it is not told of the
   missed execution. It still has an alarm that names the station.
3. **A cancellation can succeed after `commit_at`** at a member that has claimed no level yet, as after a controller outage. The result is NO-GO for all.
4. In one run that shared its cores with another, 56 proposals of the overload left up to 0.23 s less than `vote_time`. Three repeats
   alone had at least 0.24 s to spare, so the cause is probably the CPU; that is not proven.

The checker's own errors: it took a search whose result had expired for an unfinished one, and rejected a yes replaced because of a
repeated key, and a late cancellation of a decision that a drain had already ended.

## Fourth check: earliest execution, retries, clocks and the upgrade

A fourth model wrote its own UDP forwarder, controllers and checker, which reports each of ten corruptions of a record. A run has 16 fleets of 9 to 27
stations, all but one with two centres, on 6 shared cores. Each ends with SIGKILL of every node and a second reading. Both kinds of execution are mixed.
A preloaded library shifts or stops a process's clocks. Power loss and rollbacks in place are not exercised.

Seeds 1 to 3 found six defects. The same model fixed them, each with a test that fails without its fix:

| Defect | Cause | Change |
|---|---|---|
| A tower was paused and cut off. Its member switched up to 8 s late, and the group showed `completed` with no alarm. Simulated: 222 of 400 seeds | A clock sample moved the timers after the check of the execution had ended, so the other members' ages then agreed with them | Any move of the timers after `execute` repeats the check: 0 of 400 |
| A tower restarted with fast clocks during an outage, and switched up to 3 s early with no alarm. Simulated: 386 of 400 | Age requests waited out the outage. The first answer, with a round trip of 2 to 3 s, counted as a confirmation, and later ones were ignored | Later answers count, and one that took over 1 s confirms nothing: 0 of 400 |
| A kill just after a conflicting `switched` lost it, and a retry switched: 1 of 12 kills | The refusal preceded the sync | The refusal waits for the sync |
| A centre kept too early an `execute_at` after a member lost its disk | A GO that was recovered before its threshold computed the time from a threshold of 0 | It shows the deadline until then |
| That member then showed the deadline for good | It had no other reason to ask the group | It asks for the threshold |
| A restart with a clock 5 s slow delayed `unconfirmed` by 5 s | The peers' clocks retimed only decisions that were not yet due | They also retime that alarm |

Seeds 4 to 6, on commit 4c0827c, then passed, with 13,028 decisions:

| Workload | Sum of the three seeds |
|---|---|
| No loss | 1,707 of 1,707 decisions with every yes were GO |
| Overload of 64 kbit/s links | 5,975 `busy`: 1.1 ms at the median, 110 ms at the 99th percentile, 237 ms at most |
| Kills, lost disks, pauses, drains, cuts and wrong clocks at 20% loss | 3 splits in 2,408, against a budget of 178. No execution outside its window |
| Concurrent repeats and retries at stations and both centres, with faults at the initiator | 658 actions switched, none twice |
| Timed cuts at R = 4, earliest execution | 223 of 2,036 split. By strategy: 111 of 486 at a level, 61 of 371 when waiting for a first GO, 46 of 424 when ending near a cutoff, 5 of 386 outbound, 0 of 369 when starting near a cutoff |
| Rolling upgrade from 0.2.0 under load | 6,570 stored records opened whole. No split in 2,033, and no earlier key switched again |
| Stopped clocks; restarts with wrong ones | 132 and 48 executions outside the window, all after a pause in the last 2 s or with the member or its tower cut off. Each raised `missed` at every member and centre. 82 of 1,524 decisions had that alarm although on time |
| Conflicting results | 108 of 108 were saved, reached both centres and stopped the retries |

Limits that remain:

- A tower that restarts with a shared error below twice `max_clock_error` plus a round trip switches off by that error, with no alarm. This follows from the code.
- In seed 3, two actions switched twice. A retry had changed the group, and the only shared member had lost its disk between the attempts.
- If every member that knew a decision loses its disk, a centre keeps it `recovering` and `unconfirmed`.

Two rules were relaxed after they failed in seed 3. `busy` may take 1 s longer at a station that has lost its disk, which first asks the members for the
key; it took 1.9 s. A recovered GO may show the deadline as `execute_at` until the final reading. One rule was tightened: a lost disk excuses a second
switch only if it falls between the attempts.

## Fifth check: rollbacks and false proofs

A fifth model, which wrote none of the fixes, reviewed them and ran the fourth harness on commit 73ab8ef. It added directed trials on real
processes with two centres. A rollback in place overwrites the log inside its inodes, so the station cannot tell it from a crash. Power loss is not exercised.

| Trial | Switched twice | Cause | Change |
|---|---|---|---|
| Members rolled back in place, restored or emptied, and centres restored or emptied. Then repeats and retries at every member and both centres | 0 of 72 | | |
| A member restarts on its own disk, cut off and 10 s slow, and retries | 9 of 32 | The clock dated its open record after the start, so it saved `all_no_go`, as for a proposal that never arrived | Only a record that was just fetched allows that |
| The initiator loses its disk while its tower or the fleet is 25 s slow, repeats the key and retries | 10 of 10; 0 of 3 if it alone is slow | The same conclusion, from a spec that came without the member's state | Fetch the state too |
| A conflicting `switched` while writes fail, a kill, and a retry | 6 of 6 | After its 10 s timeout the call still answered 409 | Answer `timeout` |
| One member switches while cut off and is rolled back. The other reports `failed` | 2 of 12, both in place | `abstained` counted as not switched, although level K+1 disproved it | Level K+1 overrules it. Without that level it remains a limit |

In the second and third rows the member that had switched voted yes, because a retry overruled its own GO. It now votes no.
With these changes the directed trials passed twice, and the fourth harness passed on seed 102.
A restart or rollback followed by stopped clocks gave no execution outside the window in 639.

Without the changes, seeds 101 and 103 of the fourth harness (8,798 decisions) both failed:

- One false `all_no_go`, which led to the second row.
- One panic of a centre's HTTP handler. The spec arrived between the two reads of an inspection.
- Three executions were 1.0 s early with no alarm, after a tower restarted 1 s fast during an outage. An age request that waited out the outage
  still confirms the clock if its round trip is at most 1 s. Simulated at 1.3 s, 8 of 60 seeds had no alarm, and none with a limit of 0.25 s.
  A slower link could then confirm nothing, so that limit was not adopted.
- Three executions were up to 1.5 s early, each with `missed`, after a tower restarted 3 s fast on working links. `execute` does not wait for an
  age if the clock is already 1 s into the window.

Commit 353c014 has since fixed both kinds of early execution.

Both relaxed rules stand. The extra second before `busy` is bounded, and lets a repeat return its first decision; the rule now allows it only
for a request with a key. A recovered GO never executes, so its provisional `execute_at` moves no switch, and the final reading must still agree.

## Sixth check: chains of retries and second restarts

A sixth model, which wrote none of the fixes, ran the fifth harness on commit 3e99c0d. Seeds 601 and 602 passed, with 9,243 decisions and no rule
relaxed. In each, one action switched twice within a documented limit: every shared member had lost its disk. New directed trials, on real
processes with two centres, found four faults:

| Trial | Result | Cause | Proposed change |
|---|---|---|---|
| A member has a conflicting `switched`, misses the first retry, and is in the second | It switched again in 4 of 4 if the first attempt had no key; 0 of 8 with one | Such an attempt has no tag, so only its direct retry finds it | Index its tag: 0 of 12 |
| A retry leaves out the member with a conflicting `switched` | The others switched in 4 of 4 | No other member learns of the conflict, and a centre does not check it | The centre refuses: 0 of 2. At a station it remains a limit: 2 of 2 |
| A tower restarts cut off and 2 to 3 s fast or slow, executes, and restarts again before the outage ends | 94 executions outside the window, none with `missed` | The tower's own relay counts as a peer that verified the time, and the age check is only in memory | Save the time as unverified until a member gives an age: 94 of 94 raise `missed` |
| At K = 1 one member switches alone. It loses its disk while the fleet is 25 s slow, and the action is retried | It switched again in 9 of 9; 0 of 19 if at most its tower is slow | It dates the decision after its start, level 0 proves no lost write, and it saves `all_no_go` | State the limit |

A tower that restarted once, 1 to 3 s fast or slow, had no execution outside the window in 288 on working links, a third of them at 20% loss. With an outage of
up to 2 s at the restart it had 6 in 94, each with `missed`.

The trials also looked for needless refusals:

- **The longer wait for an age costs executions.** After 3 s of downtime with correct clocks, a tower skipped 14 of 96 executions, against 12 before commit 353c014.
  Cut off, it skipped 24 against 13, each with `unconfirmed`. A member whose clock is confirmed in the last second of its window now waits past the end.
- **No legitimate retry was vetoed** after a member's restart or restore. But 9 of 24 got `conflict`, because their initiator had lost the record and only then began to
  fetch it. In a second run, which repeated such a request after 3 s, all 24 switched.

Those changes were then applied, and have had no independent check. The tag of every decision raises the archive from 52 to 57 bytes a record.

## Seventh check: one state for each action

A seventh model, which wrote none of the [action design](actions.md), checked its guarantees on records of 9 to 24 real stations and two centres.
The load has repeats at other nodes, keys that return with refusable terms or an overlapping group, concurrent retries with changed groups and
`after_cancellations`, tests, reads, and cancellations at a station that is cut off. Faults are cuts, partitions, up to 20% loss, pauses, kills, empty and
restored disks, stalled syncs, full disks and wrong clocks. The rules use only requests, answers and switchings, and not `action_id`.
Power loss and rollbacks in place are not exercised; a station whose syncs are blocked must confirm nothing.

Eleven runs on commits 64a4142 to bf68f5e had 17,245 decisions, 4,404 retries and 1,040 faults. One upgraded from 4e98aa9 node by node, under load.

| Rule | Judged | Violations | Within a stated limit |
|---|---|---|---|
| One switch, in actions with several attempts | 1,710 | 0 | |
| Complete cancellation; `complete: false`; omitted ID; made by 4e98aa9 | 1,873; 438; 124; 81 | 0 | 1: the only confirming member lost its disk |
| `may_switch: false` | 4,491 | 0 | 4: the key of a `refused` decision was sent again |
| `invalid` or `infeasible` for a repeat or a retry | 700 | 0 | |
| No split of a group with both versions | 211 | 0 | |
| On healed links a NO-GO can be retried; a cancellation completes | 884; 316 | 38; 5, all in one overload (below) | |

Each rule failed on corrupted records. A build with four checks removed violated the first rule 31 times in one run, the second 76, the third 86 and the fourth 25.

The random load found no wrong answer. Reading the code found these, each then shown on real processes with a control:

| Trial | Result | Change |
|---|---|---|
| One key with a second group, across a partition | It switched beside a retry, and after a cancellation or a read | A member that holds an ended attempt refuses it. It stays a limit if the shared members missed that attempt or are silent |
| A retry of such a `duplicate` | It switched again | Its round needs every member |
| The only quorum of a retry is removed from the fleet | `may_switch: false`, and a second switch | A removed station counts as silent |
| A retry of 4e98aa9 with another text | Its added member could never read or retry it | It fetches the lineage |
| A send waits in a paused centre; a repeat has a malformed field | A refusal, although the action switches | Stated as limits |

Two weaknesses remain, both on 128 kbit/s links without loss:

- **Only a first request at a station gets `busy` promptly.** In the last overload its median was 0.02 s and its maximum 0.96 s, or 4.1 s behind another call with its key. A retry
  asks its relays after its round: 82 of 202 took over 1.15 s, and up to 7.7 s. At a centre the median for a first request was 1.1 s, as in 4e98aa9.
- **A burst of retries collapses.** With about 5 new retries a second, each refused one sent again after 0.3 s, accepted retries fell from about 3 a second to under 0.5 in three
  of four runs, and about 4 in 10 callers gave up after six tries. The fleet recovered when they stopped. At 1.5 a second all 61 were accepted. The cause is not traced; a refused retry has already
  cost a round, which goes on in the background.

A last run, on 76c5ab2 with 1,299 decisions, had no wrong answer either, but its rounds were slower. Side by side on 1 Mbit/s links with no fault, at 10 actions a second,
bf68f5e had no timeout. On 76c5ab2, 6 of 92 cancellations timed out, their median rose from 0.33 to 1.0 s, and 23 retries were `unavailable`. That is one run of each.
The cause is 6b28437, which gave urgent messages a budget: its parent had no timeout in 121 cancellations. In a trial build whose cancellations had critical priority,
none of 92 timed out, the median was 0.31 s, and 2 retries were `unavailable`. A flood of cancellations was not tried with it.

The checker's own errors: it took a key with two groups for one action in 4e98aa9 too, and numbered that release's retries by their chain.

## Final check: wired relays, backup links, `max_skew` and publishing

An independent model recorded every request, answer, event and switching of 20 real stations, two centres and, in all but one fleet, two wired relays. It judged the records
by 142 rules from the brief and the manual. The load has bursts, repeats at other nodes, retries with changed groups, and cancellations at both centres at once.

| Fleets | Faults or load |
|---|---|
| Relays, failover | Wired relays killed, paused, cut, delayed and drained; primary and backup links cut or flapping |
| Publishing | Signed revisions that remove stations, or replace the key of a station, relay or centre, while the old key runs on |
| Power | Each node on its own ext4 image. A power loss reboots it on a copy of the block device. Inverted bytes in its files; stalled and full disks |
| Clocks, actions, lossy | Stepped and stopped clocks; kills, partitions, empty and restored disks; 15% loss with field relays |
| Narrow, overload | No fault. 8 actions a second on 64 kbit/s links, and 25 on 256 kbit/s, plus bursts |
| Secrecy | Equal terms with a `max_skew` of 2 s. Each member and a centre are polled, and the levels are stopped at a random time or at the first visible change |

A failed rule is excused only if the record shows that one documented limit applied to that decision. For example, a group may stay `uncertain` only if a member abstained and an
inspection shows level K−1. Known issues are not excused. Every rule failed on corrupted records.

### Results

Ten fleets on 06b5663c, with new seeds, had 11,414 decisions, 4,606 of them with a `max_skew`, and 412 faults. All 31 power losses dropped a write to the log.

| Rule | Judged | Violations | Excused |
|---|---|---|---|
| No GO after a veto or a missing yes; without consent to `max_skew` | 2,615; 139 | 0 | |
| GO with every yes and no fault | 2,181 | 0 | |
| GO although one wired relay fails; one of two links | 417; 110 | 0 | |
| Splits stay within the summed bound | 22 splits against 806 | 0 | |
| A station's saved outcome never changes | 58,027 | 0 | |
| `execute` only with GO, inside its window | 35,681 | 0 | 17: a clock error within the allowed one |
| One attempt switches, in actions with several | 1,590 | 0 | Apart from these, 3 retries switched after a controller had contradicted its `failed`, each with the alarm |
| Cancellation; `may_switch: false`; refusal of a key | 1,733; 1,814; 337 | 0 | 1: a repeat of a `refused` attempt |
| No GO with a revoked key once another member has the file | 36 | 0 | |
| `busy` is prompt | 300 | 0 | 21: a centre's or a retry's further wait, or a fault during the call |

Over all rules, 2,705 failures were excused. Of those, 2,012 are views at a node that had lost its disk, with the group's last window or a removed member's ID.

**Nothing showed K early.** All 532,423 views without GO had the deadline as `execute_at`, and all 31,345 early views of a GO had `all_go`. A cut at the first visible change split 0 of 44.
In 665 trials K was uniform, and did not correlate with the terms or the duration of the opening call. Nor did the time of 345 NO-GOs at a given level (z = 2.1, limit 4).

**243 violations remain.** None is a wrong switch or a changed outcome.

| Count | Violation |
|---|---|
| 69 | Overload at a centre, a known issue: 50 retries were `unavailable`, 18 cancellations timed out, and one alarm took 20 s. In the overload fleet 80 of 817 first requests there timed out, and none was `busy` |
| 114 | Retries at stations on 64 kbit/s links were `unavailable`, of 304, although the fleet had wired relays |
| 53 | In those two fleets, a missing vote ended over 2 s after `vote_by`. One took 6.4 s |
| 6 | A station that had dropped a damaged archive block answered `unavailable` for decisions that it had missed around that restart. It does not fetch those, or the dropped ones, again |
| 1 | A member was still `recovering` 3.4 s after the deadline |

Four further fleets on that commit, with 4,823 decisions, had more damage and power loss, long link outages, disk losses and revisions. They had 12 violations: 7 more `unavailable` answers
at a station with a dropped block, 1 more `recovering`, and 4 `time_unverified` alarms that stayed open after a resolution. In the one that was traced, the alarm reached the resolving centre afterwards.

### Findings before the last fixes

| Finding | Change |
|---|---|
| `cancel` of a test with GO succeeded, where a real decision gave `too_late` | Fixed: 0 of 40, against 11 of 65 |
| After a disk loss, a `get` waited behind the catch-up: 14 s with 255 earlier decisions, and 40 s at 15% loss. An idle fleet did not show it | Fixed in 06b5663c. With the same seed the longest wait was under 4 s, except for one untraced wait of 26 s |
| `pending` past the deadline after a reboot; `unconfirmed` counted from the group's last window; a removed member shown by its ID; `timeout` for a known key at a busy centre | Stated in the manual, and then accepted by the checker |

### Limits of this check

- The rules for actions were rewritten for [the present design](actions.md), and the excuses were written after early runs had failed. Two, which cover 18 failures, were added after the final
  run: the dropped block, and a `conflict` for a key that the caller had sent with two requests. The next section reviews them.
- An early overload run had 14 NO-GOs without loss while other fleets shared its five cores. That fleet now runs alone, and had none in three runs. Its centres also got 100 Mbit/s links in place of the default.
- The links have no rate limit, and a backup link is a second socket on loopback. Rollbacks in place, datagram sizes, logs and metrics are not checked.

## Review of the final check's excuses

Another model read the checker and its summaries, and compared each excuse with the manual of b329a390, from before these runs. The records had been deleted, so it judged none of them again.
No excuse applies to the rules on vetoes, the split bound, changed outcomes, or two attempts that both switch on `execute`. Still, the check is weaker than its table suggests.

**Three quarters of the excuses rest on text that was written for them.**

| Excused | Limit | Stated before the runs |
|---|---|---|
| 1,660 | After a disk loss, `execute_at` is the group's last one | No. The checker cites `proof.md`, which does not say it |
| 352 | After a disk loss, a removed member has only its ID | No |
| 7 | A busy centre answers a known key with `timeout` | No. It is an exception to promise 5 |
| 4 | `pending` past the deadline after a reboot | No, though the manual of 4e98aa9 had it for a GO |
| 112 | Reports from or to a removed station are missing | Only for quorums |
| 570 | All others | Yes. Of those added after the final run, the 17 for a dropped block are saved records that this station never gets back |

**Three excuses are wider than their limits.**

- The one for a contradicted `failed` accepts any report after `commit_at`, where the manual says "until they have GO". Its test of the alarm is met by the first attempt's alarm alone.
  So it would pass a build that ignores the report during the levels, and does not prove that the 3 retries were within the limit.
- Any clock offset above 20 ms at any member excuses an `execute` up to 0.8 s outside its window. The rule on the spread within a group held with no excuse.
- A group may stay `uncertain` if any member has level K−1. It had to be the member that abstained, until runs failed. That covers 90 failures, all with no GO.

The reviewer tested the first on 06b5663c: 8 stations on one core, no fault, and a contradicted `failed` in every first attempt.

| The contradiction was answered | Retries | Switched |
|---|---|---|
| Before the retry's `commit_at` | 46 | 0 |
| After it, before any member showed GO | 38 | 4 |
| After a member showed GO | 83 | 83 |

All 87 that switched had an alarm of their own at both centres. So the product does stop the levels. A member shows GO only some time after level K, which fits the 4, but their levels were not inspected.

**Changes to rules are not among the 2,705.** After failures, the rule on controllers left out tests, as rule 10 does. The rule on repeats left out keys with a `duplicate` or `refused` decision,
and the one on timely alarms left out lost disks. After 146 failures, that one also allowed `max_skew` more, and the manual changed to match.
The rule on controllers judged only 2 decisions in the final run; it held for 32 in a run of the reviewer's.
The last saved mutation run made 135 of 137 rules fail. No later output was kept to show that every rule does.

**The overload fleet's replacement is not as strict.** Its 14 NO-GOs of about 1,800 came with 15 stalls of the driver, and the contract already excluded a host that gets busier.
But both the cores and the centres' links changed, and the first set-up never ran on the final code. The cause is unproven, and promise 2 is shown only for a host with spare processor time.

**One failure is missing above.** In two of four overload runs, a centre showed `no_go` and later `recovering` for two decisions each. The final run had none, but no fix names it.
Among the 243, only the 69 at a centre had a known issue. The one for retries advised wired relays, which the fleet with 114 failures had.

### The exceptions of the [upgrade check](upgrade-check.md#differences-that-stay)

Those for a centre's causes need a member's matching report, and that for exports the centre's own message. Two were added after a run on 06b5663c had failed, and its saved result is still that failure.
The partial switch between two old releases has no exception, and still fails its run.

The exception for cancellations skips only an answer from before 0.4.0 with no `cancelled_by`, and the count of 627 leaves those out. The reviewer reproduced it once with five stations:
after a veto and a successful `cancel` on 0.3.0, a retry switched both on 0.3.0 and after the upgrade. A second `cancel` after the upgrade made it a `conflict`.
The upgrade page had not said that the order can switch, or when to cancel again. It does now.
