# One state for each action

> The shorthand is [deleted](../bugs/actions/delayed-retry-overrides-cancellation.md), [refusals are saved](saved-refusals.md), and rounds carry [a summary](../bugs/actions/state-outgrows-its-round.md).

This replaces the rules of [once.md](once.md) and the fixes in [bugs/actions](../bugs/actions). [Actions at a centre](centre-actions.md) covers the centre.

## Problem

A cancellation had to stop the retries that were requested before it, and no later one. The rules decided that by time: the socket timestamp of the request,
a header with its age, and twice the clock error. A request can wait in a paused caller, a proxy or a paused machine, where no node sees it, so no margin is enough.
Each fix moved the timestamp one step earlier, and the next test found the step before that. The directory of these bugs has over 80 entries, and the last release still had
a key that switched twice. Six kinds of question each had their own messages, quorum and timeout, and a second copy at the centre.

## Options

| Option | Verdict (by reasoning, unless chosen) |
|---|---|
| Keep ordering by time, with wider margins | No bound exists on the delay before the first socket |
| A cancellation ends the action for good | Two operators then each reissue it as a new action, and both switch |
| A read seals the action | An observer's `get` would stop `--attempts` |
| The service retries by itself | Needs a coordinator with failover, and adds no safety |
| No quorum, only the members' votes | Retries with disjoint groups share no member |
| Order by what the caller knew: a retry has a number, and lists the cancellations that it overrides | Chosen. One state that only grows, one predicate in every vote, and one round for every question |

## What changed while building it

| First design | Why it changed | Now |
|---|---|---|
| Four statuses, with GO as `open` until its result | A rolled-back disk can produce a false `all_no_go`, which would outrank a member's own GO | `go` is above `all_no_go`, and `resolved` above `failed` |
| Of two open attempts the later ID wins | A delayed repeat of the first request would end a retry, and an attempt that is already cancelled would end a valid one | The higher number wins, and a cancelled attempt displaces none |
| Replies carry each member's reason, for the shorthand | A second message layout | The reasons are a set in the attempt, merged like the rest |
| A read of a `duplicate` closes no number | A repeat could switch after `may_switch: false` | It closes the number once the round has found every attempt void. A read of a `refused` attempt closes the number before it |
| A replaced disk counts if the loss precedes the attempts that the round knows | A key may have opened an earlier attempt that no reply names | It counts only if a first attempt without a key, or with a generated one, dates the action. Otherwise it counts again after retention |
| 1,024 attempts | The state must fit one message of 16,000 bytes | No attempt opens beyond 10,000 bytes, which is over 400 attempts of one group |

My wrong guesses, and what showed them:

| Guess | Found by |
|---|---|
| A replaced disk may confirm a cancellation alone if the cancelled attempt is newer than the loss. It had lost an earlier attempt of the same key | The search, in 11 steps |
| The shorthand may add any one missing cancellation. A retry that named the first three was given a fourth, which its caller had not seen | The random test, in 2 of 150 seeds. The search had no retry that named a cancellation and also took the shorthand; it now has, and finds this |
| A conflict names the latest attempt that was not withdrawn. If only a withdrawn one had the closed number, it named the attempt that the caller had just retried | The random test's liveness check |
| Any member's reply shows that it could not end an open attempt. It had not heard of that attempt yet, and the cancellation was `too_late` | The random test with partitions |
| A member may mark a retry that it has seen only in its round as `refused`. If that retry was proposed after all, a read left its number open, and another retry with that number switched | The random test, in 1 of 3,000 seeds with partitions. Such a veto now has its own ending |
| Only the initiator need close a number, since every repeat includes it. A repeat with another group does not, and switched beside a retry | An independent model's test on real processes. A member that holds an ended attempt now refuses a first attempt of another group. The search has only one first group |
| That member has seen the first attempt end. One that was cut off voted no in the first and yes in the second, while a retry of the first ran without it | A script. Letting the earlier ID win has the same fault in reverse, so a member that holds both ends both. It first waits for the status of an open one, which may prove refused. A centre that has both reports sends them to the members of both |
| A quorum of a duplicate's own group knows the attempt to which it has yielded. That one had another group, and a retry of the duplicate switched again | The same test. Every member must reply until that attempt is known |

The liveness check also found that every retry without a dead member was `busy`: the route's timeout counted from the ID's time, which precedes the round.

## Storage

A record implies its attempt, so a first attempt writes no state. A finished record of 6 members takes 89 bytes of log, or 97 with a key, against 98 and 105 in format 4, and has
the same number of index entries. Other states are values beside the records, in the same batch.

Earlier records get their action ID when they are decoded, so the upgrade rewrites only retries and cancelled decisions. It rebuilds the index with the code of the repair.
That took 9.2 s and 96 MB for a million records with keys, in one run on a loaded machine. A retry may have another action text, so the upgrade follows `retry_of`.
A station that holds such a retry and no earlier attempt cannot, and files it under another ID. I first left that, because it knows no first group and so completes no round. But its reads then timed out for good, so it now asks the other members and the centres for the lineage.

Writing each state twice would survive a damaged block. I chose to count such a block as a disk loss, as a block of records does, which needs no second read.

## The search

`go test ./internal/station/action -run Search -large` drives the real package breadth first. Any message can be lost, delayed or duplicated, callers are concurrent, and one disk can be lost.
Without `-large` it takes about 10 s of CPU. With it, 28 searches of 60.6 million states found no violation, in about 5 minutes on 6 cores.

| Search | States |
|---|---|
| 3 members, 3 attempts, read | 24,363,794 |
| 2 members, 2 cancellations, shorthand | 6,470,007 |
| 2 members, failures, cancellation, read | 3,864,923 |
| 3 members, no key, shorthand, disk loss | 3,550,452 |
| 3 members, 3 attempts, disk loss | 3,277,748 |
| 3 members, cancellation, disk loss | 2,641,375 |
| 3 members, read, duplicates, disk loss | 2,547,587 |
| 3 members, 3 attempts, failures and late evidence | 1,681,630 |
| 4 members, 3 attempts, disjoint halves | 400,303 |

Each of 25 cases with a weakened rule gives a violation, and none does with the rule. Six more reproduce the documented limits.
Three attempts with both a cancellation and a read, or with a read and every ending among 3 members, had not finished at 30 GB, so each is split in two.

The search trusts `all_no_go`, and leaves out liveness, the upgrade, generated keys and the engine's driver. `TestRandomOperatorsAndFaults` checks the guarantees and liveness on real engines and centres.
It has run on 7,000 seeds of each workload, and fewer with failed equipment, with the fixes above made along the way. Its last failures were conflicts that named a retry which no station can show.
One that was never proposed is no longer named. One whose only record was on a lost disk still is, as a known issue: letting its number be reused would also allow a second key for any retry whose initiator is silent.
