# Refusals that the members save

This adds to [one state for each action](actions.md).

## Problem

`invalid` and `infeasible` tell a caller that nothing switches under its key. An earlier send can wait in a paused node for any time, and arrives looking like a new request. A later
caller must still be able to use the key, so that a switching script can be run again.

## Options

| Option | Verdict (by reasoning, unless chosen) |
|---|---|
| Close the key for good | A script cannot be rerun |
| A refusal is a cancellation | 16 refusals would end the action, and each would enlarge its rounds |
| A refusal closes the attempt's number | A first attempt with a number above 1 runs no round, and a refused retry would close every other key |
| Only initiators check it | An initiator with a new disk has lost it |
| One round that saves at once | It would end a pending attempt of the key, which the caller should get as its repeat |
| One increasing ID for each key, saved by a second round, and checked in every vote | Chosen |

The first round finds the attempts and the highest ID. The second saves a higher one, which is at least the time in seconds. An attempt carries the ID that its request names among the
cancellations that it lists, where 0.5.0 ignores it. The state has it in a block that 0.5.0 skips. So no format changes, and one upgraded member suffices to stop a delayed send.

## Naming a refusal unasked

A rerun must not need a flag, and a delayed `propose` must not override what was refused meanwhile. The conflict therefore has a lower bound of the refusal's age, and the client compares
that with the time since its own start. Both are durations on monotonic clocks, so no wall clock matters.

The node that gave the answer knows its time. Any other knows only when it first saw the refusal, and adds the 5 s within which an answer must follow. A rerun works at once at the first, and after 5 s elsewhere.

Two refusals of one key that overlap in time count as one: a request that names either may pass both.

## Limits that no design removes

| Limit | Two runs that no node can tell apart |
|---|---|
| [One key with two groups](../bugs/actions/two-groups-look-like-success.md) | In that entry |
| A controller reports `failed`, and `switched` only after the retry has GO somewhere | Until that report, the run equals one in which `failed` is true, where the retry must switch. After it, stopping one member splits the group, since another may be cut off with GO. Before any member shows GO, one may already have level K |
| A release before 0.4.0 answered `cancel` after a NO-GO with success, and stored nothing | The disks are the same with and without that call, and without it the retry must run |
| A centre with a new disk fills in no group while two stations are dead | `TestNewDiskFillsInNoGroupWhileAnotherCanBeSilent` gives it the same messages, and there the two have another group for that text |
