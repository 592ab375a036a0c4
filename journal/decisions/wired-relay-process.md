# One process for many towers

## Problem

A prototype showed that a wired relay should own each tower's cell. It ran one node, with its own row, key and port, for each tower and
another for each secondary: 1,000 nodes for the regional storm. An operator wants eight servers with one row each. So one process has to run
about 125 cells, on all its cores, with the code that the simulator runs deterministically. The prototype had also left open what it means that
many towers share one clock.

Unless a figure says otherwise, it is simulated.

## The identity of a cell

| Option | Result |
|---|---|
| An index into the fleet's towers | Rejected. It changes when a tower is added, so two fleet files would give one link two meanings |
| A 24-bit hash of process and tower name | Rejected. 1,000 cells collide with a probability of 3%, and a tower could not have two cells |
| No identity: routes name the process, and the member implies the cell | Rejected. Links between cells, and from field relays, need a name anyway |
| **The process's ID and the ID of one member, the anchor** | Chosen. It needs no agreement. `StationID` grew to 64 bits, and no other code had to change for that |

A cell node resolves for as long as its process is in the fleet, and a process never removes one. The first idea was to drop a cell at a reload. But the session would outlive the
link, a new link would reuse its handles, and a delayed entry would become a level of another decision. With the anchor of a tower moved in the relays' file only, in the members'
only, or in every second station's, 100 of 100 decisions reached GO.

## Sessions

A session for each pair of nodes would need no lock and no header. It would cost a handshake for each pair of cells, and rule out bundling.
With one session for each peer, links cannot use its counter, because a gap reads as a loss. So each stream has its own, and the handshake names a default stream that sends
none while both counters agree.

320 stations, 8 towers, 2 wired relays, 48 decisions a second, one seed. Each row changes one thing. The GO rate was 100% and the wait 5.9 to 6.0 s in all.

| kB per decision | Local groups | Groups from the whole fleet |
|---|---|---|
| As built | 77.2 | 90.7 |
| No default stream: a header on every member's frame | 84.3 | 97.6 |
| No bundling | 80.6 | 110.3 |
| Bundles wait 4 ms and not 1 ms | 76.2 | 89.5 |

Bundles were first 1,200 bytes long. They now keep to the 576 of every other packet, since a tunnel that drops longer ones would fail only under load.

Parallel cells add one danger. A cell can still be running, or queued, when another completes a handshake with the peer's next process. Its entries would reach that process with the handles of the earlier one.
Each stream therefore holds the generation of the peer that its link was reset for, and nothing is encrypted for an older one. Each of the three checks was removed in turn, and the property test of `link/mux` failed each time.

## Threads

| Option | Result |
|---|---|
| Fixed shards of cells | Not built. Primaries and secondaries alternate, and a storm's hot spot is a few towers, so shards would be uneven |
| All cells of a tick in parallel, with a barrier | Not built. One descheduled thread would stop every tower |
| A socket for each thread, with `SO_REUSEPORT` | Not built. The kernel's hash does not follow cells, and a second process could bind unnoticed |
| **One queue of ready cells, and any worker takes the next** | Chosen. One worker is deterministic, so the simulator runs the same code inside `Engine.Advance` |

The simulator runs each wired relay on one thread. A relay takes 7 µs for a datagram, which is 0.4 s for each simulated second of 500 storm stations, so the busiest relay
bounds the speed of a run. Parallel cells there would need a barrier for each simulated millisecond, and were not tried.

In the daemon one goroutine empties the socket each millisecond, runs cells, and wakes a further worker for each 0.5 ms of work in the last tick. The socket is outside Go's poller.

Real processes on a quiet 32-core EPYC VM: 520 stations, 13 towers, 78 decisions a second, 20% loss, data in memory. Two wired relays are confined to 4 cores together, and one is killed at the peak. Three seeds for each row.

| | Cores of the relay | Admitted decisions with GO |
|---|---|---|
| Each of two relays, before the kill | 0.62 to 0.81 | |
| The same, waking for each datagram | 0.76 to 0.85 | 100% in each run |
| The survivor, with all 520 stations | 1.32 to 1.39 | 100% in five of six runs, and all but one decision in the sixth |
| The same with a tick of 2 ms | 1.10 to 1.45 | 100% in each run |

The tick saves 12%, less than I expected: a busy relay batches by itself. With 120 stations on a loaded machine it saved 25% (0.30 to 0.35 cores against 0.40 to 0.44). A tick of 2 ms is within the noise.
The mean wait was 4.8 to 4.9 s in every run, and 0 to 10 of 3,000 requests were refused. I did not find why the one decision failed.

An idle relay that ticked took 7.8% of a core on a loaded machine. It now blocks on the socket when a tick has no input, and takes 4.6%, of which the runtime's monitor thread is 1.8.

### Roofline

| For each datagram, sent or received | µs | Source |
|---|---|---|
| Kernel, in full batches on loopback | 2.3 | `BenchmarkLoopback` in `base/udpbatch` |
| Encryption | 0.3 | `BenchmarkEncryptAndDecrypt` in `link/session` |
| **Roofline** | **2.6** | |
| Cells and encryption, on one thread | 6.9 | `BenchmarkWiredRelay` in `overlay/cellhost`, which replays a relay's recorded input |
| The real survivor above | 20 | 1.35 cores for 67,000 datagrams a second |

So the relay is 8 times its roofline, and well inside the target of 4 cores. Of the real relay's time, cells take 60%, socket calls 17%, the Go scheduler 9%, and contended locks 1.5%. Cells cost twice as much as in the benchmark,
probably because they move between cores and share caches with 520 other processes. The profile of the cells is flat, with no function above 5%: dissemination has 35%, the choice of what to send 25%, and reading frames 20%.
They allocate 0.6 objects for a datagram, mostly for the offers and channels of new decisions, and allocation and collection take under 2%. The next steps would be to keep a cell on one core, and to make `sweepItems` visit only the items that are due.

Receiving is on one goroutine, and takes 7% of the relay's time. That extrapolates to a limit of 5,500 storm stations, so `fleet check` asks for a relay for each 3,000. No real relay has carried more than 520.

The prototype estimated 14 cores for the storm of 2,000 stations, from 36 µs a datagram, and 0.3 for a cell. The figures above give 5.2, and 0.1.

One engine with the 125 cells of a fleet of 20,000 stations, whose peers never answered, held 200 MB and about 315 links for each cell. Its status took 9 ms, during which it holds the workers
up for one cell at a time. A reload stops all cells for 150 ms.

## Clocks

72 stations on 6 towers with 2 wired relays and 100 decisions, with one fault 5 s into the load. The first column of results has one estimator for the process, and otherwise the rules of a field relay.

| Fault | Before | After | Change |
|---|---|---|---|
| None | 55 kB a decision | 55 kB | |
| One or both relays are 5 s ahead or behind | 100% GO | 100% | |
| One tower is 5 s ahead | 100% of the unaffected | 100% | |
| One member reboots 1 minute ahead | 66 kB | 56 kB | A pause needs two towers |
| A relay's monotonic clock jumps 3 s | **174 early executions** | None | The reference includes the own clock after a step back |
| A relay's clocks stop for 3 s | 91% GO | 100% | Two changes, below |

**One station could alarm thousands.** A relay reports a pause of its own as soon as any peer's clock has gained, and each member that hears this compares its timers with all others. Among
5,000 stations some clock always gains. A wired relay now needs two witnesses, unless it hears fewer than four towers and wired relays.

The witnesses first had to be of two towers, so a relay missed a pause that it shared with all towers but one. That bought nothing: a tower shares a source of wall time and no oscillator, and two
faulty stations in two towers already confirmed each other. Any two stations now witness by their monotonic clocks. With both relays and five of six towers paused for 5 s, in 1,983 decisions of 12 seeds,
that took GO from 51% to 70%, and the groups that switched over 2.8 s apart, each with an alarm, from 66 to 42. With one tower and both relays paused, GO was 68% before and 64% after, which I did not separate from noise.

**The largest tower set the time.** A median over stations lets a tower of 40 outvote two of 5. Each tower now has two votes. The relay also uses the members' own clocks and not their references, which consist of
wired relays and would confirm an error that those share.

**A jump of the monotonic clock mistimed switches.** The relay carried its samples forward with it, so its reference was 3 s ahead, and members took that for a pause of their own. Field relays had the same defect, and have the same fix.
A member whose own monotonic clock jumps still executes early, and members that compare timers with it follow.

**A relay that resumed disputed its members' clocks.** It sends some samples before it knows of its pause. With 200 stations, 92% reached GO. My first guess was the traffic of the comparisons, but without those it was still 91%.
The second was that a relay which no longer serves never corrects its samples. Announcing the pause from every cell made it worse, 85%: the correction is a wide interval, and members keep a narrow sample for 15 s in preference to a wide one
that agrees with it. Taking the wide one when the reported pause has grown gave 88% by itself, and both changes together 100% of the admitted decisions.

Such a pause still makes all the relay's members compare their timers, which took that run from 80 to 125 kB a decision. A member could ignore the report once its other wired relay has answered. That was not built.

The next two findings have been [fixed](../bugs/clocks/group-paused-with-its-relays.md).

**A paused tower raises more false alarms than with field relays.** With one tower's clocks stopped for 3 s in a storm of 48 stations, 8 seeds gave 8 false `missed` alarms against 1, all for executions in the 1.7 s before the pause.
A field relay shares the pause and dates it from its many samples. A member of a wired relay has only its own, which are 4 s apart. Acknowledgements could date it more closely, but they show only pauses over 1.5 s, so two short ones
would be dated too late and could hide a late switch. That was not built. The same seeds gave 2 late executions with field relays, and none with wired ones.

In a second comparison, with 20 s of load and 4 seeds, a paused tower gave 31 false alarms with wired relays and 32 with field relays, and one paused member 16 and 11.

**A group that is paused as a whole with its relays switches late more often.** With four of six towers and both wired relays paused for 5 s, 26 of 642 groups switched late together and with no alarm,
against 3 with field relays, where most such decisions end in NO-GO. The relays report the pause within 0.1 s, but members move their timers only by their own samples or by another member's timers, and none of those kept running.

## A relay that resumes

Over 20 seeds of 48 stations, killing or restarting a relay cost none of 3,264 admitted decisions, and pausing it for 3 s cost 5 of 3,267. I suspected a disputed clock and then the traffic of the comparisons, and both were wrong.
The relay reads a frame that has waited in its socket, and acknowledges that one frame in each of its own until a newer one arrives. A sample may raise the round trip's estimate at most fourfold, but seven repeats
took a member's timeout from 0.15 s to 3.8 s. The member then lost all three copies of a claim, and repeated it after the cutoff. A repeated acknowledgement above the timeout is no longer a sample, and the same seeds lose none.
