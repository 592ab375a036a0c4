# The controller

The Modbus library is replaced by [the driver's own framing](../bugs/controller/response-of-another-request.md), and the driver is [split](equipment-driver.md).

## Crossing proposals

The example controller refused whichever proposal it got second. Two proposals that start together reach the members in different orders, so
both were vetoed. The first idea was that a member cancels the later decision and votes for the earlier one. That gained almost nothing: a default
request starts its levels at once, so a member that has voted can no longer cancel. The later decision still ends, by the veto of a member
that holds the earlier one, and the earlier one only has to wait for that. This is the wait-die rule of databases, with wounding where it is possible.

Real processes at 20% loss, 50 stations in groups of 5. Each group opens its next pair as soon as both initiators have an answer. The figures are the
pairs in which one decision switched; both never did.

| Rule | Default | Earliest |
|---|---|---|
| Refuse the second | 9 of 50 | 4 of 50 |
| The earlier one cancels the later one | 10 of 50 | 10 of 50 |
| It also waits if that is too late | 99, 100, 89 of 100 | 98, 90, 98 of 100 |
| **Both first wait 0.5 s** | 99, 100, 100 of 100 | 100, 100, 100 of 100 |

The third row passed its first complete run, and only the repeats showed its two faults:

- Relays invite members before admission has answered. An earlier proposal that was about to be refused as `busy` defeated the later one.
- The next pair then overtook those vetoes, was refused for a dead holder, and left dead holders of its own.

The short wait lets that news arrive, and delays only proposals that meet a conflict. Its one loss was a winner that ended `below_threshold`.

An order by a hash of the ID would be fair within a millisecond, but would let a new proposal cancel one that was scheduled long before. A lock inside
the stations was not built either, since they do not know which actions share equipment.

### A burst of floods filled the ledgers

At c1515c7 the same test missed its limit of 98. One run of each, on real processes on 4 cores:

| Workload | Default | Earliest |
|---|---|---|
| Unchanged | 92 of 100 | 89 of 100 |
| 20 s idle before the first pair | 97 of 100 | 90 of 100 |
| Each `busy` request repeated after 1 s | 100 of 100 | 100 of 100 |

Of the unchanged run's 19 lost pairs, 16 had both proposals refused as `busy`, 2 had one refused and one vetoed, and 1 had both vetoed. The first guess was
that links were not yet measured, which the second row rules out. There, all refusals came within 0.7 s of the first 20 proposals. A refused group opens its next
pair at once, so that burst costs it several pairs. The last two rows are diagnostics, and the test is unchanged.

The cause was the planner, at 95e6738 too. In a quiet area a request with a free deadline takes a flood because it is faster, and all initiators of a burst
see the same quiet area. Each flood of 5 reserves 4% to 21% of a relay's share of the tower (at 50 rounds), so the ledger is full after a few,
while the towers are 17% to 31% used. Nothing falls back to the area route, which has room for all. The simulator shows it with 50 stations on 2 towers, 20% loss, and
about 20 requests for 100 rounds and 5 members within 22 ms.

| Planner | Simulated: busy of 120, seeds 1 to 6 | Simulated: mean wait, seed 1 | Real: busy | Real: default | Real: earliest |
|---|---|---|---|---|---|
| 95e6738 | 91 | 15.2 s | 41 of 400 | 94 of 100 | 90 of 100 |
| No star or flood for a gain in time alone | 0 | 26.0 s | 0 of 2,200 | 100 of 100 | 99 of 100; 298, 300, 300 of 300 |
| **An optional star or flood needs room for a burst of them** (7e33053) | 0 | Not measured | 1 of 1,200 | 100, 100, 100 of 100 | 100, 100, 100 of 100 |

The 3 pairs that the second row lost were mutual vetoes. In the two that were traced, the later decision's veto reached four members within a second, and the fifth only
after the earlier one's `vote_by`, 1.8 to 1.9 s after its creation. That member cannot vote yes while the later decision might still switch. A shorter grace time would
leave it up to 0.45 s more, but would bring back the faults that the grace time removed, so it is unchanged.

## The Modbus library

A command that times out stays in the kernel's send queue, even after `close`, and would switch the breaker whenever the LAN returns. Only an
abortive close prevents that.

| Library | Verdict |
|---|---|
| simonvetter/modbus 1.6.4 (MIT) | Gives no access to the socket, and its connection timeout is fixed at 5 s, beyond the execution window |
| **grid-x/modbus 1.5.1 (BSD)** | Takes a dialer, and never repeats a write |

## Commands and results

| Question | Choice |
|---|---|
| After a crash, repeat a command whose window is open? | No, though the example did. A breaker that reads open may have closed onto a fault and tripped |
| Skip a device that is already in position? | The first draft did. The reversal of a stuck breaker then left its latched close command set. A ready device now always gets its command, so toggling commands are refused |
| Reset a latched command after a failure? | No. If only the status contact is broken, that would switch the breaker back unasked |
| Report `failed` for a device that cannot be read? | No. A result is final, and `unconfirmed` says what is known |
| One interlock for the station? | One for each device, or a decision that is scheduled an hour ahead would block every other bay |

## Suspicions about f96d07f

| Suspicion | Outcome |
|---|---|
| A late request body drops a result | [Fixed](../bugs/interfaces/late-request-body-drops-result.md) |
| Deleting `controller.lock` gives two controllers | [Fixed](../bugs/controller/two-active-controllers.md) |
| Writes of 0 during a lockout | [Fixed](../bugs/controller/write-during-lockout.md) |
| Devices overwrite a shared register | [Fixed](../bugs/controller/shared-register-overwritten.md) |
| Delay on the API link extends the window | [Fixed](../bugs/clocks/paused-controller-switches-late.md) |
| `release` suppresses a late read-back | [Fixed](../bugs/controller/release-without-effect.md) |
| A controller over TLS | `TestEachHandshakeUsesTheCurrentCAFile` covers its client, and [one bug](../bugs/interfaces/votes-fail-after-certificate-renewal.md) was fixed |
| Interlocks after a split or a resolution | `TestReleaseWaitsForTheStation` and `TestStuckBreakerIsReversedOnceResolved` show no fault |

## Suspicions about ea77f21

| Suspicion | Outcome |
|---|---|
| A delayed renewal approves an old check | [Fixed](../bugs/interfaces/delayed-yes-approves-old-check.md) together with the first yes |
| A check of over 2 s renews no approval | True by reading, and kept: it gives NO-GO, only after a reconnection, and an older station relies on that limit |
| A `require` reading is up to 1.6 s old at the command | True by reading, and kept: it is taken after `execute`, and reads and commands cannot be atomic. The read-back covers the position again |
| `completed` releases despite another alarm | As documented: every member has then read its positions back |
