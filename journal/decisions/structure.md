# What to merge, split and delete next

This entry is a plan, from reading the code after the [actions](actions.md), the [timing component](pause-verification.md) and the
[RPC layer](rpc-layer.md) had landed. Counts are measured, without tests. Savings are estimates, and none has been tried.

## The problem

The three redesigns were expected to shorten the source by about 5,000 lines. Together with that round's bug fixes it grew from 85,200 lines to about 89,300.
The aim of at most about 60 methods for a type is also far off:

| Type | Methods before | Now | Largest groups |
|---|---|---|---|
| `recovery.Reconciler` | 258 | 195 | History check 25; lookup and fleet sweep 21; catch-up and evidence of a lost disk 21; records for actions 13; reads 10 |
| `engine.Engine` | 168 | 125 | Calls, opening and spec search 30; review of actions 11; timing 11 |
| `transport.Link` | 74 | 90 | Liveness 21; wake-up and bursts 11 |
| `database.Database` | 80 | 86 | Faults, instance, names and retention 27; earlier formats 8 |
| `engine.liveDecision` | 146 | 85 | Claims, start and route 24; confirmation and publication 13 |
| `centre.Centre` | 93 | 79 | Disk and completeness 13; calls and RPC 9 |
| `store.Store` | 70 | 78 | Losses and their recovery 27; maintenance 11 |
| `linkstate.Monitor` | 74 | 75 | Secondary relay 13 |
| `control.controller` | 67 | 72 | Supervision 12; state after a restart 15 |

## Why the estimates were wrong

- **Actions.** The estimate was 650 lines for the rules and 850 for the rest. The rules have 945, `actionsync` has 690, and the engine's driver about 1,630
  (`open_call`, `open_key`, `action_calls`, `action_review`, `predicate`, `calls`, `spec_search`). The model had neither keys nor specs, and assumed that a node
  holds what it is asked about. Finding a key's decision or a spec takes over 600 lines, and the upgrade of stored attempts about 370.
- **Timing.** The component replaced the request loops but kept every distinction of the earlier checks, and added the dating of pauses. It has 12 states, 4 scopes and
  7 sets of members for each decision, in 2,260 lines.
- **RPC.** The layer has about 1,000 lines, and each of its users still decides whom to ask and when to ask again.
- **The cause that none of them touched:** a record has two owners. `liveDecision` holds it until its results are gathered, and `recovery.entry` afterwards.
  Each new rule needs one path for each, and a test of `e.live[id]` to choose.

## One owner of each record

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

That is about 1,000 lines. `Reconciler` would still have about 80 methods, so lookups must then become a type too. `Engine` would have about 80, most of them one-line inputs.

Early execution changes step 5's code, because a member may then report a result before the others execute. Steps 4 and 5 should precede it, or it is written twice.

## Other changes

| Change | Lines that go | Condition |
|---|---|---|
| One storage layer under the store's archive and the centre's database: opening, faults, repair, names and retention | 400 | None |
| Delete the keys of disk format 1 from the opening call: `checkFormat1Keys`, the tag in `specRequest`, the second action ID in `store/side_values.go` | 150 | Only once no supported upgrade can bring a format 1 record that is within retention. Until then, move them to one file |
| Drop the search for renamed members from a refusal, and answer `timeout` for a possible repeat that names an unknown station | 40 | A misspelt name with a caller's key would no longer give `invalid`, which operators may not accept |
| One encoding of a spec for the disk, the feed and control messages. There are four, and a centre's lacks `SettleAt`, `CloseAt` and the extensions, so `Centre.FindSpec` invents two times | 80 | The old decoders stay for stored data, so the gain is that a new field is added once |
| Make liveness, wake-up and bursts parts of a `Path`, and not methods of `Link` | 0 | Before a second path |
| Merge `scopeTowers` and `scopeIsolated` into `scopeAll` in `timing` | 100 | Measure the messages after a cut first. Wired relays may make the scopes unnecessary, since one clock then covers many towers |

A search for repeated lines and for unreachable functions found almost nothing: import blocks, and single functions. The duplication above is of logic, not of text.

## Rules that the code relies on and no type enforces

- `actionsync.Action.state` may hold what an unsaved record implies, and a reply contains it. That is safe because a request's own state is compared with `saved`, so whatever
  a round requires is written before the reply. One table of records could pass on saved states only.
- An action state that cannot be decoded makes the store refuse the whole batch, at every retry. The engine's validation keeps such a state from arising.
- `bindKey` answers a repeat after 1 s without its sync, and `findKeyOwner` reads only the disk. If that write is then lost, the station accepts the key with another action text.
- `codec.Flags` rejects unknown bits, and an older node drops appended fields when it encodes a spec's links or an action state again. A field that must pass through
  older nodes needs `codec.Fields`.
