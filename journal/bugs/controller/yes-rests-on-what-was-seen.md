# A yes rested on what had failed, or was never tried

**Found by.** An independent model's test of 4e98aa9.

**Symptoms.** A command that the device had refused as illegal got a yes again. A device that needs 10 ms of silence passed every check and lost its command. Each switched only the other members.

## Failed commands

A refusal is saved in `state.json` for the scope of its exception, and a command with no effect from its second failure in a row. One failure would make every lost request or repaired breaker need a visit to the station.
A release does not clear the record, since an operator releases after every alarm. A timer was rejected because it repeats the partial switch. The new fields are optional, so the file has no new version.

A device in position gets its command too, and some refuse that with exception 01 or 03. The first version then vetoed a command that works, and after 01 its reverse too: closing a closed tie blocked it from opening.
Ignoring every refusal in position would let a wrong command pass its commissioning. So the state also records that a command has worked, and only then is such a refusal ignored (`TestRefusalInPositionKeepsACommandThatHasWorkedUsable`).

## The rehearsal

A write needs a GO, so the controller tries the rest with reads: each command's point, and two requests with nothing between them. It does so at its start, and at a vote for a device that has not passed since its last timeout.

| Question | Choice |
|---|---|
| Exception 02 for a read of the point | A veto, unless the command has `write_only`. Accepting it would keep files for write-only devices working, and let a wrong address split its first decision |
| A fixed gap for all devices | 10 ms would take a seventh of a 60 ms gateway, and fails a device that needs 20 |
| A key for the gap | The default would still lose the command |
| **Measure it:** 0, 20, 50, 100, 200 ms, and add a half | Chosen. On real processes, devices that need 3, 40 and 150 ms, and one that answers busy for 10 ms, each completed three operations |

The first version trusted the gap that it had asked for. After a timeout, the wait for a late response lengthened the real gap, so 20 ms passed for a device that needs 70. It now uses the gap that it measures.

## Busy refusals

[A vote that met no refusal](random-busy-refusals-cost-commands.md) planned for none, and [one that met a single refusal](one-busy-refusal-vetoes-default-proposal.md) planned for 32%. Both had too few samples.
A vote now reads one device at a time until the plan fits at 2.5 standard deviations of the share, even with no refusal so far, or until 32 responses, 1 s, or 200 ms before `vote_by`.
It then plans for the observed share after one run of refusals, and for the bound at one standard deviation after more. Polling the gateway all the time was rejected: it occupies one of a server's few connections, and meets dead units.

Real processes on a loaded host, default proposals about 6 s after the last, one run for each cell: completed, vetoed, partial.

| Gateway and action | Before | After |
|---|---|---|
| 80 ms, 40% refused, four breakers | 0, 23, 1 | 0, 24, 0 |
| 60 ms, 30% refused, six breakers | 1, 23, 0 | 0, 23, 0, and 1 `unconfirmed` with all switched |
| 60 ms, 10% refused, six breakers | 15, 9, 0 | 14, 10, 0 |
| 60 ms, 30% refused, one breaker | 24, 0, 0 | 24, 0, 0 |
| 60 ms, no refusal, eight breakers | 24, 0, 0 | 24, 0, 0 |
| 60 ms, one refusal in each vote, seven breakers | 0, 5, 0 | 5, 0, 0 |
| 70 ms, the same, six breakers | 0, 5, 0 | 5, 0, 0 |

One partial switch against none is no significant difference. The deterministic test shows the mechanism.

**Cost.** The vote on a large action at a slow gateway takes up to 1 s more after 5 s of idleness, which its levels lose.

**Not covered.** A run of refusals in the window itself, and a server that refuses only writes.

**Tests.** `TestFailedCommandGetsNoFurtherYes`, `TestCommandWhosePointDoesNotExistGetsNoYes`, `TestCommandKeepsTheGapThatItsDeviceNeeds`, `TestVoteReadsUntilTheShareOfBusyRefusalsDecidesIt`.
