# Execution splits

## The problem

The bound covered saved outcomes, and the equipment is damaged by something else: a member that has GO and does not switch.
Levels ran as soon as the votes were in, so a 20 s decision was certain after a few seconds and exposed for the rest.
`station-loss` (simulated; 120 s deadlines, stations that stay down) had 185 execution splits in 2,805 decisions and 1 saved split.
A member that stayed down raised no alarm, since only the member itself could report `missed`.

## Late levels

With `commit_at` the same scenario has 20 execution splits in 2,869 decisions, and GO in every unaffected one (simulated, seed 1).
The decisions that used to split are now NO-GO.

Rules 9 and 10 became one mechanism. `Member` holds the highest level that its own claims allow, and the engine decides when to
raise it. That one field gives the claim, the right to cancel (it is zero), and the test for an impossible level.

| Test for an impossible level | Verdict |
|---|---|
| More than 1 above the latest adopted level | Not built. A defective relay could climb to K while the first write is in flight |
| More than 1 above the saved level | Not built. It accepts level 1 before `commit_at`, and so beside a cancellation |
| **More than 1 above the last claim** | Kept. The exhaustive search shows that it refuses no true message |

The search has two more inputs, cancelling and claiming, which add 4 to 35% to its positions. Four members with R = 2 had not finished
after 20 minutes and 20 GB, so that size left the list; it had passed before these rules.

Wrong guess: the broken variant "sync only at K" would still split every threshold. The new test refused its levels (1 of 3),
so the variant now also deceives the member about its disk, as a real defect would (3 of 3).

The adversaries needed the plan. A cut after the vote now fell before `commit_at` and split 0 of 300 decisions, as did the fixed-time cut at
R = 50 (0 of 1,000). Both passed "within the bound" while testing nothing; only the test that an adversary must approach the bound noticed.
With the cut moved into the levels, `scheduled-cut` at R = 10 first split 233 of 2,000 (11.65%, interval 10.28 to 13.14%). The adversary is
tight, so the run was extended: 3,084 of 30,000 (10.28%, interval 9.94 to 10.63%).

## Running ahead against an even pace

After `commit_at` the levels can run as fast as the links allow, or be spread so that level R comes just before the settle period.
The even pace (commit a0c1c11, removed in ee5ade3) delays each claim to its share of that time, less a margin.

Simulated: 160 stations, 10% loss, 6 decisions a second for 240 s, groups of 5 to 20, R = 50, 40 s deadlines, seeds 11, 12 and 13.
One run kills a random station for 18 s every 6 s; the other takes one off the network for 2 s every second.

| Pace | Kills: execution splits, of 4,335 | Outages: GO rate | Outages: kB per decision |
|---|---|---|---|
| **Run ahead** | 82 + 102 + 105 = 289 | 97.05, 97.43, 97.63% | 151 |
| Even, 1.5 s margin | 76 + 100 + 100 = 276 | 96.09, 96.27, 96.77% | 158 |
| Even, 0.5 s margin | 74 + 93 + 95 = 262 | 95.20, 94.67, 95.48% | 163 |

The even pace saves 9% of the execution splits and nearly doubles the NO-GOs, because slack that is spent waiting is not there when
an outage comes. `commit_at` already fixes how much slack there is, so it is the one setting for this trade. The levels run ahead.

## Confirmation

| Question | Choice | Why not the alternative |
|---|---|---|
| Does an alarm wait for its own write? | No | A stalled disk would silence it. Only the member's own result waits, because others rely on it |
| A restart finds GO and no record of `execute` | `unknown`, then `unconfirmed` | Executing needs no write, so `missed` was false for a member killed 1 ms after `execute`. A write before each `execute` would let a slow disk delay it |
| When does a member leave the route? | Once the route's sets include the member itself | In a group of two, a member knows both results before its own has left it |
| The relay dies after the last level | Direct requests from 4 s after the deadline | With the route alone, the 4 survivors of a group of 5 each named all the others as missing |

A storm at a fifth of its size (simulated; 400 stations, 60 decisions a second, 20% loss) confirmed all 6,863 executed decisions,
after 0.7 s at the 99th percentile, with no false alarm.

## Lower bounds

Y(j) is the loss pattern in which rounds 1..j are delivered and the rest are lost, as in the [proof](../../docs/internals/proof.md#no-protocol-does-better).

**No protocol with bound 1/R has a mean wait below (R+1)/2 rounds**, however late its deadline. Through round j, a run with no loss
equals the run under Y(j), in which a member decides GO with probability at most j/R. An execution cannot be undone, so a member has
executed by round j with at most that probability. The mean wait is at least the sum of 1 − j/R over j from 0 to R−1, which is (R+1)/2. ∎

**With a fixed execution time, no protocol with bound 1/R has an exposure below (R−1)/2 rounds.** Take any number of rounds, all votes YES, and two
members A and B. Let a(j) be the probability that A decides GO if it hears nothing in the last j rounds, and b(j) the
probability that B does if nothing from A arrives in the last j rounds. Nothing else is lost, so a(0) = b(0) = 1.

- b(j) ≥ a(j−1) − 1/R. Drop A's messages in the last j rounds, and those to A in the last j−1. B sees the run of b(j). A sees
  the run of a(j−1), because the first loss can show only in messages of the following round.
- a(j) ≥ b(j−1) − 1/R, by dropping the messages to A in the last j rounds and those from A in the last j−1.

So b(j) ≥ 1 − j/R. B cannot tell a silent A from a dead one, so a crash j rounds before the deadline leaves B at GO with
at least that probability. The sum over j is (R−1)/2. ∎
