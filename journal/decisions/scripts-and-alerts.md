# Exit codes, waiting and alerts

## Problem

`propose` exited with 0 for a split and with 3 for an uncertain NO-GO, so a script went on, or retried, while other members
may have switched. It also returned at GO, before anything had moved. Alerts were built on the increase of counters, and went off
after an hour whatever the state of the equipment. The options below were compared by reasoning, not measured.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which codes invite a retry | 3 and 4, only with `all_no_go`; new codes 13 to 16 for the rest | One code for every doubt: a script cannot tell "ask again" from "call an operator" |
| An uncertain group | A waiting command gives it 5 s to reconcile | Exit at once: with real processes, a station with no controller showed `uncertain` and a second later the group was `all_no_go`. Wait for ever: an isolated station hangs the script |
| Waiting for confirmation | A flag | The default: a decision an hour ahead is known at GO, and a fleet whose controllers do not report yet would fail every script |
| Alerts | Gauges of open alarms, read with `last_over_time` | The plain gauge: it vanishes, and the alert resolves, when the station that reported the alarm goes down |
| The example's interlock | Held until `completed` or `all_no_go`, and checked against the station at the next proposal | Expiry at the end of the window: it frees equipment in a split. Events alone: `reconciled` is not regenerated after a restart |

## Pitfalls

- The initiator can open the next step before another member has heard `completed`. That member would veto it, so the example
  waits for the confirmation until shortly before `vote_by`.
- Go's JSON packages change input on both sides: the server's takes the last of two equal keys, and the client's replaces invalid
  UTF-8 before the server can refuse it. `url.Values` drops a malformed parameter, which turned a filtered export into a full one.
