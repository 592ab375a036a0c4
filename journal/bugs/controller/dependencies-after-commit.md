# After `commit_at`, a command depended on things that can fail

**Found by.** An independent model's test of 4e98aa9 found the first row. An audit of the path from `execute` to the write found the others.

Real processes, one run for each cell. The fault came 0.15 s before `execute_at`, or 7 s for the name. The time is that of the command after `execute_at`.

| Fault | Before | After | Fix |
|---|---|---|---|
| A firewall loses the connections to the station | No command | 0.17 s | The stream reconnects when the station has an `execute` that it has not delivered. Requests in the window race a new connection after 100 ms |
| It loses the connection to a server, with `request_timeout: 2s` | No command | 0.32 s | A read whose TCP segment is unacknowledged 200 ms after it is overdue is repeated on a new connection |
| The controller's disk fills | No command | 0.21 s | The commands wait for their record only 200 ms beyond the plan |
| The server's name stops resolving | No command | 0.01 s | Connections fall back to the last IP address |

## The station's connections

| Option | Verdict |
|---|---|
| A timeout of 1.3 s in place of 3 s | Leaves as little as 0.5 s of the window |
| Keepalives every 100 ms near a decision | Every stall of a busy host would reconnect and void the approvals, and every station would pay for the messages |
| A second stream | The same firewall loses both |
| **Ask the station when an `execute` can be due** | Chosen. It reconnects only on evidence. With earliest execution it polls every 150 ms from `commit_at`, so a program opts in with `WatchExecute` |

## The record

The record of an operation keeps the next process from repeating a command. Saving it at the vote cannot tell a crash before `execute` from one after it, and no write or rename is sure to return on a hung disk.
The station knows whether it has delivered `execute`, so a process that starts over 200 ms into a window asks it before connecting, and treats a delivered one as interrupted. A controller that was killed
just after an unrecorded command sent no second one after its restart, and ended the pulse.

**Cost.** If a process got `execute` and ended without acting, a successor that starts that late no longer switches in its place.

`TestNoCommandPrecedesItsRecord` demanded the old behaviour. `TestDiskThatFailsAfterTheVoteCostsNoCommand` and `TestNextProcessRepeatsNoCommandThatMayLackItsRecord` replace it.

## Faults of these fixes

An independent model's test found them, on real processes. 4e98aa9 has none of them.

| Fault | Fix |
|---|---|
| Votes used the last IP address too, for good if the name server takes over 100 ms or has dropped the name. After the gateway had moved, the controller closed the breaker of the server at the old address, with `completed` | Only requests after `commit_at` fall back |
| After a crash in an unrecorded pulse, a `release` file freed the interlock before the next process had adopted the operation. The close coil stayed set, with no alarm left | The first review waits for the adoption |
| With the station down too, that coil stays set until the station answers | At first none, since a write of 0 to every reserved device at each start would also reach locked-out ones. It is now sent only if the station has not answered after 0.5 s, and a lockout never stopped the end of a pulse (`TestUnrecordedPulseEndsWhileTheStationIsDown`) |
| A controller that is paused at `execute` and killed 0.4 s later leaves its standby no command, with `failed` | A token in a named pipe, described below |

Killing the station with the controller after an unrecorded command, also with both on the full disk, repeated no command.

For the last row the standby needs proof that no command was sent, and the first process must be able to void that proof with a hung disk.

| Option | Verdict |
|---|---|
| Write or delete a marker in the directory before an unrecorded command | It hangs with the disk, so either the command is lost or the marker is wrong |
| Trust the missing record if the standby's own disk works | The disk may have recovered |
| A marker in shared memory that says "no unrecorded command" | Its absence is safe, but it goes stale once a process in another container has run, and a full disk cannot record that |
| The controller acknowledges `execute` to the station before an unrecorded command | Sound, and only a failed disk pays for the request. It needs a new durable field at the station and in its API |
| **A byte in a named pipe in the directory, which the active process reads before an unrecorded command** | Chosen. A read with `O_NOATIME` needs no disk, every process of the directory shares the pipe, and its absence is safe. It lasts only while a process has the pipe open, so a restart with no standby keeps the cost above |

On real processes the late standby then switched in 2 of 2 runs, and one that took over after a command on a full disk repeated none in 3 (`TestLateStandbyTakesAnExecuteUnlessACommandMayLackItsRecord`).

## What remains

| Dependency | Why it stays |
|---|---|
| The station's `execute`, its clock and the token | Only the station knows the outcome, and only its clock shows a pause |
| The last reads, and `lockout` | They are the safety checks |
| The controller's directory | Without it a second controller could be active |
| The API's name and `ca_file` | They are needed only for a new connection, so after a second fault |

**Tests.** Those two, `TestExecuteArrivesInTimeAfterTheConnectionsAreLost`, `TestOnlyRequestsAfterCommitAtOutlastTheServersName`, `TestNextProcessEndsAnUnrecordedPulseBeforeItReleasesTheInterlock`,
and `TestReadIsRepeatedOnANewConnectionIfItsSegmentIsNotAcknowledged`, whose socket filter needs no privilege.
