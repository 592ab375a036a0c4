# Flaky tests

One test failed in CI under the race detector. To find the rest, the packages that use real time, sockets or processes ran in a loop,
five or six at once on two cores, with and without `-race`.

| Symptom | Cause | Change |
|---|---|---|
| `Open` answered before its sync, with a full disk | The station's write that times an idle disk met the fault first, so `Open` was rightly refused | The fault starts at the write that holds the decision |
| `infeasible` for 10 rounds in 6 or 8 s, in 6 of 12 race runs of `daemon` and the example; refusals in 3 of 6 of `runner` | The second sync of a process set the estimate with no limit. A starved process also really measures 130 to 185 ms | A later sync now limits the first five. Tests take twice the offered deadline; the runner's use 14 s |
| Two hosts were not ready at their start time | 6 s is too short under the race detector | 14 s |
| A read of an old decision did not stall | The test assumed that background archiving had moved it out of the log, and that no block of it was cached. Ensuring only the first left 1 failure in 60 | It stores decisions until they have left the log, and asks for 250 of them |
| A vote failed with "no response" in `TestCommandKeepsTheGapThatItsDeviceNeeds` | A probe that the host had delayed was answered, and the repeat of that pair sent its first read after the gap under test | The first read follows a gap that has worked, and a gap counts after two answers |
| None seen | Tests released an ephemeral port before its station bound it | Each fleet has its own loopback address and fixed ports |
| None seen in 30,000 or more cases each | Property tests drew a new seed in every run | A fixed seed |

The first guess for the refusals was the delay's variance. Printing the planner's inputs showed deviations of 0 to 11 ms, and syncs with a median of 2 ms
and single values above 100 ms. Clamping to a multiple of the median was rejected without a trial: it would underestimate a disk that is slow for a third of its writes.

| Code | Runs of `daemon`, `runner` and the example | Failed |
|---|---|---|
| Before | 36 | 9 |
| The estimate and the derived deadlines | 35 | 4 |
| Also the runner's times, and a planned deadline in the curl walk-through | 97 | 0 |

A stall of more than about 1.5 s during the levels can still make a real-time test's decision NO-GO.

## Refusals in the runner's tests

In 360 further runs of ten packages, three to six at once on two cores, one failed: a station of the runner's tests refused its decision.
The stations ran at niceness +5 on the shared disk, and planned for the syncs that they measured at their start.

| Four race runs and four busy loops on two cores, 12 runs | Shortest deadline offered: median, worst | At least the tests' 14 s |
|---|---|---|
| Before | 6.0 s, 19.6 s | 4 of 48 |
| Data in `/dev/shm`, and normal priority | 2.9 s, 8.0 s | 0 of 48 |

In 2 of 84 such runs a call was still refused. The one whose message was read was `busy`, for a member 182 ms slower than planned. These refusals are
right, and a caller repeats its request. The checker allows one decision for each request, so these tests repeat the run, at most twice.
A NO-GO or a violation in an admitted run is never repeated.

The curl walk-through failed in 1 of 44 runs: it started its event streams in the background, and one connected after the vote, so it had no
`proposed`. Delaying that stream by 1.5 s reproduced it. The walk-through now waits until both stations count a controller.

## The curl walk-through on an overloaded machine

`TestCurlWalkThrough` failed once, while a station needed 4 s to start. The opening call got `busy`, and the walk-through did not repeat it as
every client should. It now passes `--retry`.

## `unsaved` in a test of approvals

`TestReturnedControllerMustApproveAgain` got `unsaved` on an overloaded machine. A station gives that answer when the write of its outcome takes longer than planned, and a member
below its threshold has only 100 ms for it. The first change blamed the shared disk, and moved the data of the daemon's tests to `/dev/shm`. That was not enough: in CI two tests then got `unsaved`
within 16 ms of each other, at all four of their stations, so the whole test process had stalled.

The answer was right, and the tests were wrong to take it as final. Tests that expect NO-GO at the deadline now wait past `unsaved`, and still require `no_go`.
`TestNoGoFollowsUnsavedOnceALateSyncEnds` forces that sequence. These tests no longer show that NO-GO is saved by the deadline; the simulator's runs check that on the virtual clock. CI also runs the race tests of real stations before the packages that saturate the machine.

## `infeasible` after a move to new ports

`TestReloadMovesEveryStationToItsNewPort` asked for a plan, and then opened a decision with twice its deadline. The stations were still measuring their new paths, and with 30 copies of the test on one core
the plan more than doubled between the two calls in 2 of 60 runs. That refusal is right. The test now leaves the deadline to the station, and still requires every member to execute.

## Means of too few seeds

Any change in the size of the first datagrams changes a run's first measurements, and so all of its plans. Three tests failed by that alone when control messages moved to the RPC layer.

| Test | Its seeds, before and after | More seeds, before and after | Change |
|---|---|---|---|
| Bytes of `lossless/earliest` | 41,324 and 42,578, limit 42,500 | 43,440 and 43,408 on 8 | 8 seeds, with the same margin of 2.8% over the earlier code: 44,650 |
| GO rate behind a queue that does not overflow | 0.41 and 0.36, limit 0.4 | 0.434 and 0.459 on 24, each from 0.11 to 0.74 | 24 seeds, and the same limit |
| GO rate with a backup hub | 0.26 and 0.23, limit 0.25 | 0.274 and 0.278 on 16 | 8 seeds, and the same limit |

**Round trips that a waking modem has held** counted as the delay of the link. The relay then refused an offer, since its initiator had not heard of that delay. Of 360 simulated first decisions, 3 failed.
The transport now leaves those round trips out, and the one after them shows whether the path is slow. One of the 360 still fails (2 s of wake-up, seed 50), and was not traced.

## A search for tests that do not repeat

A store test failed once in CI, [from a bug](../bugs/storage/damaged-manifest-panics.md) that only a tick of real time exposed. Four methods then looked for other tests whose result is not a function of their seed.

| Method | Tests | Result |
|---|---|---|
| Two runs with coverage counters, which must be equal | Those under 1.5 s in 16 packages | The engine's and the adversaries' repeat, apart from sorts and pools. The centre's virtual fleet did not. The stores differ by pebble's background work |
| The whole process group stopped at random, for up to 0.2 to 1.1 s about every 2 s | The packages with real sockets or processes, except the centre, 1 to 3 runs; the stores, 5 | One failure of the controller's tests, with stops of 0.7 s |
| The race detector on one or two cores of a busy machine | The daemon, the API, the commands, the runner, the proxy, the stores, the centre's real-time tests and the controller's processes, once | The test of backup links was refused as `busy` |
| Repetition | Nearly all of the short suite 8 times; 10 tests that share state across the cases of a map, 20 to 1,000 times | No failure |

A second failure with stops came from the method: its `SIGCONT` resumed a server that the test had stopped.

**The controller's tests** measured the response times of real sockets, and one slow response can rightly change a vote. They now run under `testing/synctest`, on TCP in memory.
That needed the interface `equipment.Socket`, and a seam for a write that hangs, since a blocked system call stops the virtual clock. A run takes 4 s instead of 92 s, and 37 repeated runs passed.
Coverage stayed at 92%, and lost only the repeat of a failed report, which no test had asserted, and one now does. The kernel's sockets are still used by the Modbus driver's tests and by those of the processes.

Of five mutations of the product, one survived at first, which the real-time tests caught: an idle socket was never checked. A closing took 50 µs in memory, so the next request always crossed it.
A closing now arrives at once, as on a loopback interface.

**The centre's virtual fleet** has real goroutines, and the test's own raced with those that it had just started or woken. A hash of all datagrams differed between two runs in 33 of 411 cases,
one of them a seed of `TestRandomOperatorsAndFaults`, so CI could take a path that no earlier run had. The driver now waits for the other goroutines after each such step, and orders simultaneous inputs by their call site.
13 of those cases still differ, and 3 of all 637 random seeds. From reading, they have a random key, or several goroutines of the centre that call members at one instant.
Most of those tests then passed 30 runs, and the three seeds 100.

**Tests of real stations** shared the processors with simulations that saturate them, and most kept their data on the shared disk. Six packages that only compute now run at the lowest priority, and the data is in memory.
The two fleets of the backup test need 1.4 cores with the race detector, and now run in turn. That test then passed on two busy cores; it was not repeated on one.
