# An independent check of upgrades

**Problem.** Five formats had changed since 4e98aa9, and the migrations had met only fixtures. No data of an earlier release had been opened on real processes since.
A model that wrote none of the product ran this check with its own client, Modbus mock and checker.

## Method

A fleet has 12 stations on 3 towers, 2 wired relays (none in one run), 2 centres and a controller at each station. It runs on loopback with 5% loss and no added delay, on 3 shared cores.
From 0.3.0 on, each order has a Modbus device of its own at each member, so a second switch is a second command. Earlier releases use their example controllers.

1. The old release takes 2 orders a second with R = 10, among kills, cuts and stuck breakers. They include vetoes, cancellations and retries. A third of the incidents stay open.
2. The fleet is upgraded under that load, as the [upgrade page](../../docs/operating/upgrade.md) says. Two runs then roll back, and upgrade again.
3. Every key is repeated at its opener, a member and a centre. Each switched or cancelled action gets a retry that must be refused, and each cancellation is then overridden.
4. Exports, alarms, tokens and interlocks of all stations and centres are compared field by field between the steps, and after a last restart.

The checker reported each of 8 corruptions of a record, such as a dropped row, a flipped outcome and a repeated command.

**A mistake.** The first runs left every record in the stations' logs, since the archive takes 256 at a time. Later runs open test decisions until each archive has a table.

## Results on 06b5663c

Seven runs: one from each release, one through all four, and two with a rollback from the new build to 4e98aa9.

| Check | Result |
|---|---|
| Stored records, counted at each node and step | 209,201 compared. None was lost, and no outcome, vote or result changed |
| Decisions opened during an upgrade to the new build or a rollback | 1,140, of which 452 had GO. No split, and no partial switch |
| Repeats of keys | 7,758. No order switched twice |
| Retries of switched or cancelled actions under a new key | 828, all `conflict` |
| Cancellations | None of 627 was followed by a switch without an override. With Modbus devices, all 295 overrides switched |
| Keys, retries and cancellations of 0.4.0, with some of their holders cut off or on a new disk | None of 7 cases switched again. A GO that was open when every process was killed and upgraded switched once |
| A renamed and a removed station, from 0.2.0 to 0.4.0 | Every export kept the names of the time |
| 20 histories of the four releases | The same verdicts. Those of 0.3.0 and 0.4.0 give equal reports. Those of 0.2.0 differ in the counts for each fault, and those of 0.1.0 in one empty rate |
| Three kills at random times of the first start | 1 of 275 trials failed, [at a centre of 0.2.0](#what-it-found) |
| The release builds, with ARMv7 and arm64 under qemu-user | They switch together in one fleet, and read the same decisions from old directories as amd64 |
| The commands of 0.4.0 at new nodes | The same exit codes for GO, a repeat, a veto, a cancellation and a retry |

Not exercised: systemd itself (the units pass `systemd-analyze verify`), power loss, and histories of more than 1,500 decisions.

## What it found

| Finding | Cause | Result |
|---|---|---|
| Three members switched and one did not | The page replaced controllers after their tower was back. One took 3 s to restart, just after a GO | The page now replaces a controller while its station is stopped |
| Centres dropped `held_up_by` from stored timeouts, in up to 33 decisions of a run | A new rule names nobody without a timely report, and old summaries have no times | Fixed in a29a9ba6 |
| A centre of 0.2.0 never started again after a kill in its first start, in 5 of 225 trials | The first migration writes the key of sequence number 1, and a header of format 2 does not store that number | Fixed after 06b5663c: only a header of format 3 or later is compared with the key. 0 of 400 trials fail, and the failed directories open whole. `TestFormat1OpensAfterACrashBetweenItsMigrations` |
| `North` and `north` in a station list made two towers without a message | Towers were compared as typed | Refused since a8042c0a; `north.` is still another tower. The other variants of seven kinds of input file, 266 in all, showed no misread outside the generated fleet file, whose towers are compared as written |

## Differences that stay

The checker first reported these too. Each was traced, is now on the upgrade page or in the changelog, and has a narrow exception in the checker.

- A centre corrects some causes from its members' reports. In one group of four, the old centre had blamed the three members that were not cut off.
- The export of an upgraded centre can fail after its rows while old towers owe it reports.
- Before 0.4.0, a `cancel` of a decision that was already NO-GO stored nothing. An automatic retry of one such order switched after the upgrade.
- The release file of the example controller of 0.2.0 also frees a running decision's interlock. The load touches that file, which gave one partial switch between two old releases. The checker still reports it.

## The group that stayed uncertain

An earlier check had seen a group with no GO stay `uncertain` in a fleet mixed with 4e98aa9. That run was not kept. Two paths give the observation:

| Path | Measured |
|---|---|
| A cut stops the levels just below the threshold, and a member is upgraded before the outcomes are compared | 2 of 300 pairs. Both were still `uncertain` 40 s after the links had healed, and neither 40 s after the second member's upgrade |
| An initiator before 0.4.0 does not cancel for a missing vote. With a threshold of 1 it is `uncertain`, and the other member's missing record [proves nothing](undetectable-faults.md) | 1 to 3 decisions in three of four direct upgrades from 0.1.0. They stay until they are resolved |

## The reproducers without their triggers

On b329a390, 176 of 178 control runs passed. The other two looked for an ID in the text of `gonogo alarms`, which now also lists acknowledged incidents.
Copies that read `/v1/alarms` pass with and without the trigger, and on f96d07f fail only with it. A second model read them, and found them as strict.
