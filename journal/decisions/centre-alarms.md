# Alarms at the centre: its own timer, and a history

## Problem

The centre derived its alarms from the members' reports alone, and stored one acknowledgement bit for each type. Three faults followed.

- If every member lost contact after GO, nobody could report `unconfirmed`, and a half-switched decision showed as awaiting results.
- An acknowledgement closed whatever was open when it arrived, such as a `failed` that had replaced the `unconfirmed` on the screen.
  A second member's failure after the acknowledgement raised nothing.
- An alarm that had ended left no onset, end or index entry.

## The timer

| Option | Verdict |
|---|---|
| Compare with the clock on each read, as `uncertain` did | Not built. It gives no event, log line or onset |
| Alarm when the final report is `confirm_timeout` late | Not built. Reports are batched, and take up to 30 s in a storm, so it is either false or 40 s late |
| Make every final report urgent | Not built. It costs a datagram for each decision and centre, and is still wrong after the centre's own outage |
| At `confirm_timeout`, ask the members for 2.4 s, then alarm | Chosen |

Measured on real processes at 20% loss, one run each:

| Case | Result |
|---|---|
| One member killed and two isolated, after GO | Alarm 14.7 s after execution |
| The same before any outcome | Alarm 14.7 s after the deadline. It ended 0.3 s after the links returned, with NO-GO |
| `storm` with 60 stations, 805 decisions, the centre killed for 20 s | No alarm about a decision |

The first idea covered only decisions with a reported GO. With earliest execution GO comes just before switching, so the likely loss of
contact is before that report. A decision with no outcome therefore has a timer too. It must count from the latest possible time, since
the real one is as secret as the threshold. An `uncertain` group need not wait that long: a member closes as uncertain only just before
the real time.

Timers are a map in memory, loaded from an index by ID. An index by due time would put each decision's tombstone at the start of every scan.

## Which alarm was shown

Naming the type is not enough, because `failed` at one station and `failed` at two are different news. Each occurrence is now a numbered
entry in the decision's summary, and a cause that reaches a further member starts a new one. The same entries are the history.

A request with no numbers had to stay valid. It covers the alarms that the decision raised first, which anyone who knows of an alarm has
seen or been too late for. The price is a refusal for a script that acknowledges a `failed` that followed an `unconfirmed`.

Storing reports, alternately with the previous build on a shared machine: 2,355, 2,604 and 2,618 decisions a second before, and 2,173,
1,920 and 2,451 after. A storm has 300.

## Migration

Rewriting 90 days of summaries would stop a centre for minutes. The new fields follow the old ones, so an old summary is read as it is,
and the first start writes only index entries. A database that 0.2.0 wrote on real processes, with 936 decisions and 39 open alarms about
them, opened with all of both. Its export differed only in `execution_mode`, and in 358 NO-GOs that now name the member that restarted.
