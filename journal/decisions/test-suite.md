# The cost and the drivers of the tests

## Where the time goes

Each test ran alone with `GOMAXPROCS=2`, on a machine whose load was above its 32 cores, so an idle core is faster. The main module took about 3,100 CPU-seconds.

| Package | CPU-seconds | Most expensive tests |
|---|---|---|
| `station/engine` | 1,040 | 36 random tests, mostly of clock faults with 140 runs each, 720 in all |
| `testbed/sim` | 500 | `TestGoRateOnDegradedLinks` 87, `TestWiredCellsMeetTheirLimits` 82, `TestAdmittedGoRateFloors` 65 |
| `testbed/adversary` | 470 | The tests of non-interference 260, `TestBestAdversariesApproachBound` 70 |
| `testbed/sweep` | 350 | `TestGoRateCostAndPredictionStayWithinLimits` 174, `TestAdmittedDecisionsReachGoInASurge` 149 |
| `centre` | 290 | `TestRandomOperatorsAndFaults` 96; the tests in a browser 93 |
| `domain/protocol` | 110 | The exhaustive searches |

The guess was that set-up and idle time could be cut. The profiles are flat, and nearly all of them is product code:

| Candidate | Share | Verdict |
|---|---|---|
| Handshakes at a fleet's start | 17% of the engine's random tests | They already use the fewest multiplications. Sharing a started fleet needs a copy of an engine |
| A relay's periodic update in the minutes after a fault | 24% of those; its fit of the loss is 6% | The tests wait that long for a late alarm, so a shorter wait would assert less |
| Plans that the non-interference tests poll | 37% of one | They are part of what must not depend on the threshold |
| Garbage collection, with `GOGC=400` | 5% to 18% of five tests | Not worth up to 2.7 times the memory |

So the full suite costs what it did.

## The short suite

`-short` changed nothing but the tutorial. A test of over about 0.5 CPU-seconds or 1.5 s now begins with `testutil.SkipIfShort`, and the random tests of clock faults run one seed.
A few slower tests stay, so that one decision runs on real stations, and every kind of fault in the simulator. It runs 1,236 of 1,584 tests, some in every package that has any.
With `GOMAXPROCS=2` and a load of 70 to 100 it took 77 s and 127 CPU-seconds. Building and linking alone, with a warm cache, take about 57 of those.

## Drivers of the engine

There were three: the simulator, which the engine's and the adversaries' tests use; the centre's virtual fleet; and a near copy of that in `recovery`. The last is gone. Its 36 cases run on the virtual fleet without centres,
with the same delays and seeds. They cover the same statements of the product, and both of two mutations fail them. Their histories are not identical, since the two drivers differed in the date and in the order of simultaneous events.

The simulator still does not run the real centre, only its functions that store reports. A `Centre` is a dozen goroutines on the wall clock, which only `testing/synctest` can make virtual, and that is not available to `gonogo sim`.
The centre would first have to become a state machine like the engine. Putting the virtual fleet on the simulator's network was rejected without a trial: it changes the timing of 400 fault cases, and needs an adapter as long as the driver that it replaces.

## Scripts

17 functions of the centre's tests became scripts of `TestActionScripts`, which removed 180 lines. Each of their 45 runs sends the same datagrams at the same times as a script does.
That comparison is stricter than a list of cases, and needs a fleet [whose runs repeat](flaky-tests.md#a-search-for-tests-that-do-not-repeat). No statement lost its coverage, and three mutations fail the scripts.

The plan had estimated 3,500 lines. A regression test here has about 15 lines, and its script about 11. The next family, the engine's plans under delay, would by estimate save 30 lines and need 50 of interpreter.
Most others assert something of their own, or edit a disk.
