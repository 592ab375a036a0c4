# Making the 1/R bound checkable

## The problem

Scenario runs show almost no splits, because the settle period heals short faults and most decisions end at K+1
before a fault arrives. A broken engine with a fixed threshold would show almost none too. So "splits within
the budget" in a report is weak evidence. The checks had to reach the bound, and fail for a broken protocol.

## Exhaustive search

| Option | Result |
|---|---|
| Enumerate schedules, count the thresholds that split each | Not built. It covers only an adversary that does not adapt |
| Tell the adversary what rule 2 allows, as a list of events | Not built. It assumes the rule that is being tested |
| **Run all R thresholds in lockstep; partition them when any output differs; take the best sum** | Kept. Leaks are found and not assumed away. It gives 1 of R for the production code, 2 of 3 with no settle period or an eager restart, and 3 of 3 for stopping at K |

The network is the set of all messages ever sent, and a failed sync is a write that is replaced before it is
confirmed. Neither needs a queue, which keeps 3 members, R = 3 and 2 relays at 6.2 million positions (215 s).
4 members with R = 2 took 37 million positions, 704 s and 14 GB; symmetry reduction would be the next step.
The large sizes ran before `Member.InferGroup` was factored out of `GetResult`; the default sizes ran after too.

Wrong guess: "a closed member acknowledges arrivals" broke nothing (1 of 3, no gap). Members close only after the
last level exists, so rule 8 hides that breach of rule 3. It shows once a *restarted* member does it (3 of 3).

## Adversaries (simulated)

Stopping one member from *receiving* is optimal, and its timing hardly matters. The member's last claim still
arrives, so the next level is always created and the gap is always 1. Killing a member during a write gets half of
that, because the write lands half the time, and a tower outage about half as well.

| Attempt at watching for a member that stops at K | Production engine, R = 10 | Engine that stops at K |
|---|---|---|
| Cut when any datagram goes 250 ms unanswered | 9.5% of 1,000 | 5 of 60 |
| Cut when a station has 4 unanswered datagrams | 11 of 100 | 6 of 60 |
| The same for each pair of stations | 8 of 60 | 7 of 40 |
| Learn which sizes are always answered; cut when one is not | 2.2% of 4,000 | 34 of 40; 3 of 40 once start-up probes overlapped the decision |
| **The same, with no cut in the first second** | 8.5% of 4,000 | 69 of 120 |
| The same, and only for a size with 2 to 8 answers | 30 or 31 of 300 | 52 to 69 of 120 |

The first three look like the best adversary, and catch nothing: they fire early on ordinary traffic and become
a blind cut. Only the broken engine showed it.

Confirming syncs early was first caught, and then was not (0 of 60, no violation). The likely cause is that the
restarted member recovered its GO from the group. Once the adversary also isolated it after the kill, 40 of 40
outcomes flipped.

## A finding: one-way delay passes for a clock error

The proof assumes that clocks are within `max_clock_error`. The engine also *corrects* its timers by the measured
offset when that is larger, and the network controls the measurement. With 1.5 to 3 s of delay toward an area
relay, whose clock was exact, it measured half of that as its offset and created levels 550 ms into the settle
period. A member 300 ms ahead had closed by then, which breaks rule 8 and allows 2/R.
`TestRule8OneWayDelayDoesNotMoveSettlePeriod` reproduces it. Earlier versions of that test passed for the wrong
reasons: on an idle fleet the relay took no delayed samples, and a wired relay with a wrong offset did not set the pace.

The first version took the middle of the round trip as the moment of the sample, and skipped samples with a round trip
far above the link's base. That filter was the wrong guess: the base follows a lasting delay, so a slow adversary passes it.

| Option | Verdict |
|---|---|
| Never move a timer | Sound for correct clocks, but a relay that is 2 s slow would then create levels after its members close. Not built |
| A stricter filter on samples | Any filter that adapts can be trained, and a fixed one fails on slow links. Not built |
| Treat a sample as an interval as wide as its round trip, and count only the distance to it | Chosen. Delay widens the interval and cannot move it off the true value |

Two further holes appeared on paper. A peer's own offset, which members subtract so that a wrong relay does not make
them refuse, is under the network's control too; it now travels as an interval. And a relay with one sample, from a wrong
initiator, would have followed it; a timer now moves only on the word of two other clocks. One against one still refuses
YES, which is safe. The price is sensitivity: the proven offset is short of the real one by up to the round trips of
both hops. `TestDelayNeverAddsToClockOffset` checks both bounds for random delays of up to 5 s, the test above passes, and
a step of 2 s either way is still refused at a member and harmless at a relay (simulated).

## Two-phase commit as the peer (simulated)

Without backoff, `tower-dark` gave GO 97.9%, 25 splits and 29.0% loss; with it 97.8%, 27 splits and 25.4% loss.
Votes close at half the deadline, which leaves the other half for the commit; no other share was tried.

On 400 stations, 10 towers and 60 decisions a second (`crashes` at its own size), against the engine's first
version, before any tuning:

| Scenario | Two-phase: GO, splits, kB | Untuned engine: GO, splits, kB |
|---|---|---|
| storm | 100%, 0, 10.8 | 37.9%, 1, 167 |
| fades | 100%, 0, 9.5 | 85.4%, 1, 96 |
| tower-dark | 91.5%, 31, 15.9 | 71.8%, 6, 75 |
| crashes | 91.5%, 0, 4.5 | 73.0%, 4, 26 |

Tuning can close the gap in storm and fades, but not the one in crashes: a level decision is exposed to a crash
for all its K levels, and a restarted member may not resume. What the engine buys is fewer splits in tower-dark, and
1/R where two-phase commit splits every time.

The textbook level protocol on 160 stations at storm density gave GO 3.1%, 18 splits in 1,393, 2,119 kB a
decision and 95% loss.

## Adversaries for the layered network

Two adversaries lost their strength when levels became one bit in a shared frame.

`watch-silence` learned which datagram sizes are always answered. A level and an acknowledgement now have the same size, and it split
an engine that stops at K in only 21 of 80 decisions. It now delays each datagram to the victim, and drops it unless a third station
has sent something meanwhile. Splits of that broken engine in 200 decisions at R = 10, by delay and required silence: 400 and 600 ms, 48;
200 and 350 ms, 193; 150 and 250 ms, 200 (kept); 100 and 200 ms, 200. The production engine had none in any of them.

`scheduled-cut` used the shortest plan and cut 1.3 s after opening. The relays refused 60 to 80% of such a burst, and the rest split
3.5% at R = 10. Smaller bursts and earlier cuts gave 2.8 to 4.6%. A fixed deadline with the cut 4 s before it gave 6.8% (R = 10) and
0.8% (R = 50); adding 0.1 s a round to that lead gave 7.8% and 1.1% (kept).

The non-interference test compared only datagram sizes, but relays now forward control messages that they can read. It now compares
ciphertexts, which differ exactly where the plaintexts do. A threshold added to `retryAfter` in a reconciliation answer changes one
byte and no size; the test fails on it. Seals also differ, and travel late after a failover, so a run of 8 differing bytes is allowed.
