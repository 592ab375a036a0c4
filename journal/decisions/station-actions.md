# Actions at a station

## Problem

Repeats, retries and cancellations were ordered by clocks, request ages and socket timestamps. The rules lived in the engine, in recovery and in a package of
their own, and called each other through three host interfaces. [journal/bugs/actions](../bugs/actions) has about 80 entries, most of them a path that the previous fix had
opened. In overload most keyed requests waited for an inquiry and got `timeout` in place of `busy`.

The replacement is one state for each action that only grows, one predicate and one kind of round. `station/action` has [those rules](actions.md). This entry is about what drives them:
`station/actionsync` and the engine's calls.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who runs a centre's rounds | The centre node's own engine, with the reports merged into each read of a state | A second driver on the centre's goroutines: the same bookkeeping twice, outside the simulator |
| How a call waits | The engine drives a `Call` through named steps, and returns it in `Output.Calls` | Replaying the call after `ErrPending`: a round must start after its request, so each replay needs an identity, and an abandoned retry must still be ended |
| Where the state is stored | Derived from the records. A separate value is written only for what they do not imply | One value for every action: a further write for each first attempt |
| When a status counts | After the record's sync. Only evidence of a switch counts at once | An unsaved no is true only if the restart's rule for joining holds, which depends on clocks. Waiting costs one sync, and only when two attempts are open |
| When a retry is planned | After its round. The ID comes first, and the round's duration is added to the vote time and the offer time | Planning first with a fixed allowance: too long on fast links, and on slow ones a NO-GO without loss |
| A deadline that no longer fits after the round | It counts from the end of the round | `infeasible`: an automatic retry would fail with the deadline that its first attempt had |
| A retry whose initiator crashes in its round | Any member without a record votes no in the state, once the attempt cannot run or is overdue. The initiator does so at once | A placeholder record: recovery proves such a record void only with every member's answer |
| The first requests of a round | They wait up to 250 ms for the node's own sync | Sending at once: every member then votes no itself, and `held_up_by` no longer names the one that cancelled |

## Wrong guesses

- **Always reading the state before a vote.** It was the simplest rule, but a stalled read then stopped decisions without a key, which an existing test forbids. The table now remembers the actions
  that this process has written in the last hours, and reads no other new one.
- **An ID that is older than its offer costs nothing.** The route's answer timeout and the relays' due times count from the creation. Every retry that had waited 1 s for a dead member was
  refused as `busy` on an idle fleet. Both now start at `Start.PlannedAt`.
- **Spreading every conflicting result in an urgent round.** With 300 failed orders on narrow links, 36 to 47 of 60 new decisions were admitted where the test needs 50, and up to 8 of them were NO-GO.
  Evidence now gets a round only if another attempt is active. Otherwise recovery spreads it at its own pace.
- **Counting a removed station as a member with an empty disk.** It let the rest of a group go on, but the removed station may have been the quorum of a retry that switched.
  It now counts as silent.
- **One retry interval for all rounds.** A read and a cancellation in a group of 40 on 64 kbit/s links timed out. The read passed once a caller's round had the urgent priority and a further reason for an
  attempt's end asked nobody again. The cancellation passed once a reply omitted an equal state and the interval grew with the round's bytes. The changes of each pair were not measured apart.

## Cost of a first attempt

Simulated, `gonogo sim small --seed N`, before and after. The histories are not identical, and the differences have either sign.

| Seed | Datagrams | Syncs | kB for each decision |
|---|---|---|---|
| 1 | 613,338 and 612,552 | 131,430 and 130,940 | 111.1 and 111.0 |
| 2 | 563,124 and 562,629 | 132,169 and 132,160 | 97.5 and 97.4 |
| 3 | 588,802 and 589,535 | 138,973 and 139,536 | 94.9 and 95.0 |

`TestOnlyARetryWritesAnActionState` checks that a first attempt stores no state.

## What remains

- A retry that was refused in its round stays in the state as a void attempt. After one such refusal a station first waits for a quorum, so an outage adds one attempt for each station, and not one for each send.
- Until its `vote_by`, the open attempt of a dead initiator makes a retry with another key a `conflict`. A repeat of its key, or a cancellation, ends it at once.
- A station that has lost its disk opens a repeat if no member answers within about 1 s. The members' votes then end it as `duplicate`.
