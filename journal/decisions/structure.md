# What to merge, split and delete next

Counts are measured, without tests. Savings that have not been tried are estimates from reading, and such estimates have so far been too high.

## The state

The source had 89,300 lines at 742104a and 104,100 at ab612971, and now has 106,700, of which the testbed is 18,100. The aim of at most about 60 methods for a type is met. The aim of a shorter source is not.

| Type | At 742104a | Before its split | Now | Account |
|---|---|---|---|---|
| `recovery.Reconciler` | 195 | 195 | 48 | [One owner of each record](record-owner.md) |
| `engine.Engine` | 125 | 141 | 27, and 21 that it passes on | The same. `operations.Service` has 59 |
| `engine.liveDecision` | 85 | 86 | 48, as `live.Decision` | The same |
| `linkstate.Monitor` | 75 | 101 | 55 | [The relay, the link state and the timers](relay-structure.md) |
| `dissemination.relay` | 53 | 94 | 61 | The same |
| `timing.Timers` | 60 | 63 | 60 | The same |
| `database.Database` | 86 | 89 | 56 | [One storage layer](storage-layer.md) |
| `store.Store` | 78 | 78 | 60 | The same |
| `transport.Link` | 90 | 95 | 59 | The pacer, the outbox, liveness, and a path's wake-up and burst samples are types |
| `centre.Centre` | 79 | 92 | 49 | Six types own the stations' state and alarms, the decisions' alarms, the queues of reports, the calls, the refreshes and the writes |
| `control.controller` | 72 | 77 | 52 | The restoration after a start, the station's times and the shutdown gate are types |
| `api.server` | 60 | 73 | 52 | A centre's handlers and the conversion of views are types |
| `network.Network` | | 67 | 42 | `controlRouter` has the budgets and paths of control messages |

## What the plan expected, and what it got

The plan expected to remove about 2,300 lines. Its diagnosis was that a record had two owners, so that each rule was written twice. That held, but the cure removed no lines.
The redesigns before it ([actions](actions.md), [timing](pause-verification.md), [RPC](rpc-layer.md)) were expected to save 5,000, and saved none either.

| Change | Expected | Result |
|---|---|---|
| One owner of each record | -1,000 | About +190. One search for a spec, and ending a live decision at its execution, were left out |
| One storage layer | -400 | +236, with the fixes of three faults |
| The splits of the centre, the controller and the link | | -7, -3 and -20. The new structs add about 20 lines to each, and expose as much repetition |
| The splits of the API and the network | | +15 and +11 |
| One takeover in `linkstate` | -150 | One rule confirms every loss. A field secondary relay still only measures |
| Merging the scopes of `timing` | -150, with clocks counted by domain | Rejected: about -20, and a lower GO rate |
| An advert's optional parts as `codec.Fields` | -30 | Done, but for paths and quiet cells |
| The choice of a source address as a choice among paths | -60 | Rejected: it would double the frames of a station with one link in each timeout |

A split gives each part a constructor, a comment and a way to reach what it shares. What was thought to be a second copy mostly had rules of its own.

## How well the parts are separated

| Question | Answer |
|---|---|
| Does a record have one owner? | Its writes, its saved and published states, and its events do, in `lifecycle`. `Entry.Latest` is exported, and `live` and `recovery` change it directly. Only convention makes them call `MarkDirty`, and keeps `operations` to reading it |
| Do the parts own their state? | Each has fields that no other uses. But most embed one shared struct: `node.Node`, `recovery.environment`, `linkstate.view` or `network.layers`. Through `node.Node`, `live` and `operations` reach every lower component |
| Do components call back? | `lifecycle` and `recovery` only ask questions, through `Dater` and `Directory`. `feed` calls `operations` through 7 methods. `dissemination` calls `network` through 17, some of which reserve capacity, and `transport` through 3 |
| Is the layout enforced? | Depguard rejects an import of a later group. Within `station`, the documented order is enforced only where the reverse import would be a cycle |

## What is left to delete

A search for repeated lines, for unreachable functions, and for methods and fields that only tests use found about 30 lines, which are gone. Among them was a second rule for `may_switch`, which tests
checked in place of the one that stations apply. No large deletion is both safe and free of a change in behaviour.

| Change | Lines, estimated | Condition |
|---|---|---|
| Delete the keys of disk format 1 from the opening call: `checkFormat1Keys`, the tag in `specRequest`, the second action ID in `store/side_values.go` | 150 | Only once no supported upgrade can bring a format 1 record that is within retention |
| Run a wired relay without an `Engine`. That removes `wired_relay.go`, `HasCellWorkers`, and the second network loop in `daemon/bootstrap.go` | 150 | The simulator needs a node interface that is smaller than `sim.Engine` |
| End a live decision at its execution | 130 | It changes the checks of execution times |
| One way to accept a fleet. A start, a reload and a check now share `chooseFleet`, which saved 10 lines. Signed and unsigned files still have a branch each, since an absent or older file is an error only without signers | 80 | Those rules would have to agree |
| One encoding of a spec for the disk, the feed and control messages. There are four, and a centre's lacks `SettleAt`, `CloseAt` and the extensions | 80 | The old decoders stay for stored data, so the gain is that a new field is added once |
| One search for a spec, in place of `operations/spec_search.go` and `recovery/lookup.go` | 50 | The proofs of refusals need checking again |
| A `NodeID` type apart from `fleet.StationID`. 17 packages test `RelayOnly` | 50 | Each use needs a decision. The shared type once let any station send as a cell node |
| Drop the search for renamed members from a refusal, and answer `timeout` instead | 40 | A misspelt name with a caller's key would no longer give `invalid` |

The largest mechanisms that serve one purpose side by side are the three routes of field relays: all pairs, the root and the star. The last two were [deleted once, and came back](one-route.md) with the requests that they carry.

## Rules that the code relies on and no type enforces

- `actionsync.Action.state` may hold what an unsaved record implies, and a reply contains it. That is safe because a request's own state is compared with `saved`, so whatever
  a round requires is written before the reply.
- An action state that cannot be decoded makes the store refuse the whole batch, at every retry. The engine's validation keeps such a state from arising.
- `codec.Flags` rejects unknown bits, and an older node drops appended fields when it encodes a spec's links or an action state again. A field that must pass through
  older nodes needs `codec.Fields`.
- An input of `lifecycle.Table` can add an entry that `recovery` does not track yet. `Reconciler.ApplyChanges` must therefore precede each message and each batch.
- `Entry.DueAt` and `UnsavedAt` of a live decision are as of its last `Advance`, so a call must start with `Set.Refresh`.
- A centre's resolution at a member with a faulty disk is a call without a timeout. Each repeat adds one until the disk works or the process ends.

The [loose bounds](loose-bounds.md) that the first reading found are fixed.
