# Splitting the relay, the link state and the timers

This carries out part of [the plan](structure.md). Each split left the simulated histories of five fleets with faults unchanged. None made the source shorter.

| Type | Methods before | After | Parts |
|---|---|---|---|
| `dissemination.relay` | 94 | 61 | `memberTable`, `failover`, `partialReport`; what concerns one edge moved to that edge |
| `linkstate.Monitor` | 101 | 55, and 8 of its `view` | `delayMeter`, `pathTable`, `backupLinks`, `ranking`, `publisher`. They share one `view`, and cannot reach the `Monitor` |
| `timing.Timers` | 63 | 60 | `group` and `audit` |

| Row of the plan | Result |
|---|---|
| An advert's optional parts as `codec.Fields` | Done. It costs 2 bytes in an advert that has any. Paths and quiet cells are still anomalies with otherwise impossible flags |
| One takeover | In part. One rule, `ranking.confirmLoss`, now decides every takeover. A field secondary relay still only measures. Making it serve would change the placement at every neighbour, and would still need the inherited anomalies and the witness, which are most of that code |
| Merge the scopes of `timing` | Rejected after a trial. It changed nothing after cuts in a storm. Seeds 774001 and 774002 of `degraded` fell from 58.3% and 15.7% GO to 56.8% and 14.9%, and it saves about 20 lines |
| Count clocks by domain only | Not tried. A member needs its relay's reference, which a vote by domain ignores |
| A `NodeID` type | Not done. Routes, links and envelopes hold both kinds of ID, so each use needs a decision and the change is not mechanical |
