# One owner of each record

This carries out the first part of [the plan](structure.md). Counts leave out tests.

## The problem

A live decision and a recovery entry each had a write queue, a published state, a view, and paths for results, amendments, time checks and unsaved alarms. Recovery called back into the
engine through 10 methods, and every driver replayed whole requests after `ErrPending` and then waited for a separate answer.

## The design

| Package | Owns | Largest types, in methods |
|---|---|---|
| `lifecycle` | Every record in memory, all reads and writes, views and events, and what is known of the start and of a disk loss | `Table` 47, `Origin` 21 |
| `recovery` | Requests about records that are not live | `Reconciler` 48 (195 before), `trackedEntry` 38, `historyCheck` 24, `finder` 21 |
| `node` | The components below, readiness and the corrected clock | `Node` 14 |
| `live` | Votes, levels and execution | `Decision` 48 (86 before), `Set` 35 |
| `operations` | Calls, and the review of actions | `Service` 59, `openCall` 29 |
| `engine` | Wiring, and the order of `Advance` | `Engine` 27, and 21 that it passes on (141 before) |

Each imports only those above it. An entry has a phase, and three states: latest, saved and published. One function derives the events from two published states.
Whoever changes an entry queues a `Change`, which its driver fetches. Votes, results and resolutions are calls like an opening, so `Output.Answers` and `Output.RetryCalls` are gone.

## What it saved

Nothing. The plan expected 1,000 lines to go, and the source grew by about 190.

| Step | Lines |
|---|---|
| The table, with the parts of the reconciler | +149 |
| Calls in place of replays and answers, in the engine, daemon, simulator and feed | -132 |
| The packages `live`, `operations` and `node` | +258 |
| One description of each recovery message for both directions | -62 |
| Fewer small files and wrappers in the engine | -53 |
| The layout for CPU time, below | +28 |

The plan counted the lines of the second copy of each path, and not what replaces a direct access: phases, the queue of changes, constructors, and a comment on each exported name. The copies also
shared less than their names suggested. A live decision publishes a GO that only a level implies, and the state of its execution, without a write. Those rules remain, as branches of one function.

## Not done

| Step | Why |
|---|---|
| One search for a spec | A call asks fixed peers for 4.5 s and needs a spec before the deadline, the initiator's digest and the list of responders. A lookup widens over the fleet for up to a day, and needs the threshold. The keys of disk format 1 keep the call's message in any case. By reading, about 50 lines would go, and the proofs of refusals would need checking again |
| Ending a live decision at its execution | The route must stay until the results are gathered. Recovery would then have to hold its requests back, save fewer partial results, and pass results to the timers as the live decision does. By reading about 130 lines would go, with changes to the checks of execution times |
| Separate phases for votes and levels | No rule of the table depends on the difference. `protocol.Member` has it |
| `Get` as a call | It changes nothing, and steps of other calls use it. A driver wraps it in `RunQuery` |

`TestKnownIssueRetryThatOnlyALostDiskHeldEndsItsAction` stays open. Letting a retry of attempt 1 skip the void attempt 2 would let a delayed request switch after a read had denied attempt 2. Retrying
attempt 2 itself needs its action's ID, which only its lost spec gives, or a new index from attempts to actions. Seed 5060 of `TestRandomOperatorsAndFaults`, the only failure among seeds 5000 to 5599, appears to be this case. It fails before the split too.

## How it was checked

Seven scenarios of 80 stations ran with three seeds each, before and after. Five have restarts with kept, empty and stale disks, pauses, cuts, outages, stalled and full disks, wrong clocks and failing
controllers, with and without wired relays and `max_skew`. One extra wake-up moves every timer with slack, so both builds ran without slack. Two intended changes shift a history too, and were undone in the
new build for the comparison: a batch no longer has its live records first, and a request about a live decision no longer reads the disk.

The histories were then equal, but for these differences:

- A `reconciled` event shows a confirmation that the same write has saved. It used to show the earlier one, and the next event the new one.
- In up to three runs of 21, times differed by 1 ns. The likely cause is the rounding of a timer's drift in one more call.
- In one run the bytes to a centre differed by one in a few intervals, and no event did.

The comparison found two mistakes that no test did. `proposed` showed `pending` at an initiator that had voted no. And advancing a live decision after each message of a batch, instead of once after the batch,
made a station that resumed from a pause drop the later answers.

Other changes of behaviour: a resolution is saved in a live entry without waiting for its handover, a live decision's conflicting result counts among the open alarms, a view shows a live decision's amendment
only once that is saved, and a published `unconfirmed` never returns to `pending` while the write of its end is outstanding.

## CPU time

The host was too busy for timings, so the measure is the share of profile samples in `station`, relative to those in the unchanged packages of the same run. The simulated run had 120 stations,
345 decisions and the same 375,993 datagrams in each build.

| Build | `station` | Runtime, mostly garbage collection |
|---|---|---|
| Before, four runs | 0.374 to 0.397 | 0.056 to 0.077 |
| First version, two runs | 0.437, 0.458 | 0.066, 0.067 |
| Final, four runs | 0.378 to 0.388 | 0.061 to 0.067 |

The first version did no more work, and took more cache misses: an entry's flags lay behind two records of several hundred bytes, and each wake-up followed more pointers. Putting the hot fields first and the
parts inline, and copying a saved record in place, recovered most of it. Two shortcuts for an action with one attempt made up the rest.
