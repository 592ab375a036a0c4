# What to merge, split and delete next

This entry is a plan, from reading the code. Counts are measured, without tests, and savings are estimates. [One owner of each record](record-owner.md) has the result of its first part, which saved no lines.

## The problem

Wired relays, early execution, backup links, fleet publishing, IEC 104, the catalogue and SCADA took the source from 89,300 lines at 742104a to about 103,500.
The aim of at most about 60 methods for a type is further off:

| Type | Methods at 742104a | Now | Largest groups |
|---|---|---|---|
| `recovery.Reconciler` | 195 | 195 | History check 24; lookup 18; records for actions 13; catch-up 11 |
| `engine.Engine` | 125 | 141 | Review of actions 11; calls 10; spec search 9; centre 9; wired relay and fleet sync 11 |
| `transport.Link` | 90 | 95, and 60 since | The pacer, the outbox, liveness, and a path's wake-up and burst samples are now types. The source address is still chosen for the whole link: as a path it would double the frames of a station with one link in each timeout |
| `centre.Centre` | 79 | 92 | Disk and completeness 13; calls and RPC 9 |
| `linkstate.Monitor` | 75 | 96 | Ranks of relays 11; secondary relay 10; roles of links 8 |
| `database.Database` | 86 | 89 | Faults, instance, names and retention 27; earlier formats 8 |
| `dissemination.relay` | 53 | 90 | It absorbed the exchange of levels, and is also the secondary relay and the hub |
| `engine.liveDecision` | 85 | 86 | Claims, start and route 24; confirmation and publication 13 |
| `store.Store` | 78 | 78 | Losses and their recovery 27; maintenance 11 |
| `control.controller` | 72 | 77 | Supervision 12; state after a restart 15 |
| `api.server` | 60 | 73 | One handler for each call, which is acceptable |
| `timing.Timers` | 60 | 62 | 12 states and 4 scopes |

Earlier redesigns ([actions](actions.md), [timing](pause-verification.md), [RPC](rpc-layer.md)) were expected to save 5,000 lines and saved none. Each kept
every distinction of the code that it replaced, and left the cause alone: a record has two owners. `liveDecision` holds it until its results are gathered,
and `recovery.entry` afterwards. Each new rule needs one path for each, and early execution was written twice for that reason.
So each step below must name what it deletes, and one that leaves the source longer should not land.

## First: one owner of each record

| Logic | For a live decision | For an entry |
|---|---|---|
| Write queue, with `isDirty`, `isQueued` and `isWriting` | `engine/writer.go` | `recovery/writes.go` |
| Saved and published state, its events, and an alarm whose write is late | `published_facts.go` | `publish.go` |
| The controller's result, and confirmation | `confirmation.go` | `ReportResult`, and `live.go`, which wraps a live record in a temporary entry |
| The view | `buildView` | `describeEntry` |
| A change to a NO-GO record | `amendNoGo` | `AmendNoGo` |
| A second switch of one action | `checkAction` | `MarkRepeatedSwitch` |
| A check of the execution's time | `saveTimeCheck` | `ApplyTimeCheck`, with a retry queue in the engine |
| Alarms that a faulty disk could not save | `unsaved_alarms.go` | `unsaved_alarms.go` |

The proposal is a package `station/lifecycle` with one table of records. Each has its latest, saved and published state, one write queue, and a named phase:
voting, levels, executing, gathering, reconciling, alarm only, finished. A live decision then keeps only its `protocol.Member`, its route and its timers, and
ends at its execution. Recovery proposes facts to the table and owns no record.

These steps can each land alone, and each should leave the simulated history of a fixed seed unchanged:

| Step | Lines that go | Methods that move or go |
|---|---|---|
| 1. Move the read queue (`read.go`, `recent.go`, the loads in `action_records.go`) to a type of its own. The engine reaches the disk through the reconciler only because that holds the queue | 40 | 15 of `Reconciler` |
| 2. Move what is known of a lost disk (`catchup.go`, `earlier_disk.go`, `earlier_process.go`, `dropped_records.go`) to one type, with one query: may this ID have been erased? `MayHaveErasedRecord`, `MayLackOpenDecisions`, `HasEarlierDisk`, `GetDiskLoss` and `mayPredateStart` now answer parts of it, and `vetoUninvited`, `addCancellation` and `join` each combine them differently | 80 | 25 of `Reconciler` |
| 3. Make the history check a component. It needs only reads, RPC and the answer of step 2 | 20 | 25 of `Reconciler` |
| 4. One write queue, then one function that derives events from two published states | 250 | 15 |
| 5. One path for results, amendments and time checks. `live.go`, `deferAdvance`, `unsavedChecks` and the five `Host` methods about live decisions go | 350 | 35 |
| 6. One search for a spec. `spec_search.go` and `lookup.go` both ask the initiator, the neighbours and the centres, and `findSpec` polls the second through `Get` | 150 | 10 |
| 7. Move the calls to `station/operations`, which gets the table of records and `actionsync`. Make `Get`, `CastVote` and `ReportResult` calls too, so that `ErrPending` no longer replays whole requests | 100 | 30 of `Engine` |

That is about 1,000 lines. `Reconciler` would still have about 80 methods, so lookups must then become a type too. `Engine` would have about 95, most of them one-line inputs.

Steps 4 and 5 remove the most, so they should come as early as the read queue of step 1 allows.

## Then, in order of value

| Change | Lines that go | Condition |
|---|---|---|
| One storage layer under the store's archive and the centre's database: opening, faults, repair, names and retention | 400 | None |
| One takeover in `linkstate`. `secondary_relay.go` replaces a field relay, and `lost_relays.go` a wired one by ranks. A field secondary relay is one more rank | 150 | Compare the outage families first: a field secondary relay only measures, and does not serve |
| A `NodeID` type apart from `fleet.StationID`, and one place that says what a peer is. 17 packages test `RelayOnly`, and 10 test `IsCell` | 50 | None. The shared type once let any station send as a cell node |
| Run a wired relay without an `Engine`, from `network`, `fleetsync`, the feed and `cellhost`. That removes `wired_relay.go`, `HasCellWorkers`, and the second network loop in `daemon/bootstrap.go` | 150 | The simulator needs a node interface that is smaller than `sim.Engine` |
| One way to accept a fleet. `accepted_fleet.go` and `signed_fleet.go` each choose between a file and the accepted copy. An unsigned fleet is a revision without signers | 80 | None |
| Delete the keys of disk format 1 from the opening call: `checkFormat1Keys`, the tag in `specRequest`, the second action ID in `store/side_values.go` | 150 | Only once no supported upgrade can bring a format 1 record that is within retention |
| Merge `scopeTowers` and `scopeIsolated` into `scopeAll` in `timing`, and let `clockoffset.Estimator` count domains only, with a peer as a domain of one | 150 | Measure the messages after a cut first |
| Make the choice of a source address (`transport/source.go`) a choice among paths, and liveness, wake-up and bursts parts of a `Path` | 60 | None |
| One encoding of a spec for the disk, the feed and control messages. There are four, and a centre's lacks `SettleAt`, `CloseAt` and the extensions, so `Centre.FindSpec` invents two times | 80 | The old decoders stay for stored data, so the gain is that a new field is added once |
| Encode an advert's optional parts as `codec.Fields`. They are now disguised as anomalies with impossible flags | 30 | A new wire version |
| Drop the search for renamed members from a refusal, and answer `timeout` for a possible repeat that names an unknown station | 40 | A misspelt name with a caller's key would no longer give `invalid`, which operators may not accept |

With the first part that is about 2,300 lines. A search for repeated lines and for unreachable functions found almost nothing. The duplication is of logic, not of text.

## Bounds that are loose

Both have since been [fixed](loose-bounds.md).

- A wired relay never removes a cell, even one that its fleet file no longer assigns.
- All streams between two wired relays share one replay window of 1,024 datagrams, so reordering counts as loss sooner as their rate rises.

## Rules that the code relies on and no type enforces

- `actionsync.Action.state` may hold what an unsaved record implies, and a reply contains it. That is safe because a request's own state is compared with `saved`, so whatever
  a round requires is written before the reply. One table of records could pass on saved states only.
- An action state that cannot be decoded makes the store refuse the whole batch, at every retry. The engine's validation keeps such a state from arising.
- `codec.Flags` rejects unknown bits, and an older node drops appended fields when it encodes a spec's links or an action state again. A field that must pass through
  older nodes needs `codec.Fields`.

## The centre and the controller

`centre.Centre` now has 50 methods, beside six types with their own state: the stations' state and alarms, the alarms of decisions, the queues of reports, the calls, the refreshes and the writes.
`control.controller` has 52, beside the restoration after a start, the station's times and the shutdown gate. The splits alone made each source about 20 lines longer, for the new structs.
They ended 7 and 3 lines shorter through what they exposed as repeated: three sweeps of an index, two functions for events, three loops over pages, three timers before `commit_at` and two copies of the station's clock.
