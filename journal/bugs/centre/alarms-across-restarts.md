# Alarms that a restart kept open, or ended

**`unsaved` stayed open at the centre.** The member's only report came from memory. After a restart it had no record, so it never reported again.

| Option | Result |
|---|---|
| Keep the whole record in the file that outlasts the process | A bad disk is usually followed by a reboot or a replacement, which loses that file |
| End the alarm when the member reports that it is ready | The centre would still lack the member's outcome |
| The centre asks a ready member about the decision | Chosen. The member fetches the record from its group, saves an outcome and reports it. If no station has the decision, its outcome is `unknown` |

**Each alert, across a restart.**

| Rule | Finding |
|---|---|
| `GonogoConflictingResult` | It read a counter in memory: a crash before the scrape lost it, and it outlasted a resolution by a day. The saved mark is now an open alarm. A result for a decision with no record has no mark, and at first raised no alert. The rule now reads a counter of only those too |
| `GonogoConflictingPosition` | It ended while the centre was down. It now has `last_over_time`, like the other alarms about decisions |
| `GonogoUncertain` | The count was 0 for some seconds after a start, since a start postpones the time at which results are overdue |
| The other alarms about decisions | Counted from the unfinished records from the first scrape on |
| Alerts about a node's present state | Measured again after a start. `GonogoReloadFailed` holds for an older fleet file; other bad files prevent the start or have their own alert |
| A centre's alerts about stations | Restored from its database. They are absent while the centre is down, which `GonogoDown` reports |
| `GonogoLevelRefused` | It read a counter in memory, so a crash before the next scrape lost it. See [below](#counters-that-no-record-shows) |

**One table.** `domain/alarm` replaced the centre's type and set, the station's set, a struct of counts, the metric's labels, the log's messages and the page's texts. It adds about as many
lines as it removes, since the texts moved into it.

The file of [unsaved alarms](../station/execute-after-unsaved.md) was meant to go too, and stays. It is no form of an alarm: it is the only state that keeps a restarted station from executing after it has reported `unsaved`.
Writing it with `durable.ReplaceFile` saved 6 lines, and hung the engine under a fault that stalls every sync of the process.

**The page.** The map skipped a redraw when a tower fell silent and its stations were red already. "Showing 6 of 4 not ready, 5 no controller" lacked the total.

## Counters that no record shows

`levels_refused_total` and `unrecorded_conflicting_results_total` raise a critical alert for one event, and a restart set both to 0.

| Option | Result |
|---|---|
| A mark in the decision's record | A new disk format, and the second counter is about decisions with no record |
| Add them to `traffic.json` | It is saved every 10 minutes |
| Poll the engine's status each second | A wake-up in every idle station |
| **`faults.json`, written at each change, at most once a second** | Chosen. The counters continue across restarts, so the alert rules are unchanged |

A crash within that write, or during a disk fault, still loses the increase. No correct peer sends an impossible level, so the test lowers the driver's copy of the engine's count.
