# Drain without abstentions

A rolling restart under load produced 14 abstentions in 969 member results (simulated; 60 stations, three drained every
4 s). None was in a decision with the station's YES. They were decisions created while it was down or starting:
with no record, recovery could not tell a clean exit from a crash.

| Option | Verdict |
|---|---|
| No record on a current disk means NO-GO, after any restart | Sound, since the station cannot have voted, and needs no mark. But a node that crashed before deciding must report abstained. Not built |
| A mark written as the last act before the exit | Needs a final sync with nothing after it, while proposals keep arriving. Not built |
| A mark written when the drain starts, and cleared at the next start | Chosen. From that moment the station declines everything new, so even a crash during the drain changes nothing for a decision without its vote |

Safety does not rest on the mark. It only chooses between two outcomes that are both not GO, for a decision without this
station's YES, and a lost disk overrides it.

The first drain also waited for an idle writer, and for a silent controller until its deadline. Now a drain votes NO
wherever there is no vote, and waits for no refusal, so its length depends only on the decisions that already have its YES.

The same run now has no abstention. `rolling-restart` (15 drain faults, 228 decisions) gave no abstention, split or
execution split, and GO in every unaffected decision, both simulated and on real processes. Its overall GO rate is 47.8%
in both, because a group with a drained member cannot be GO.

The history at first left drains out, so that they could excuse nothing. That also hid them from the charts, counted their
NO-GOs as unaffected, and still let the abstentions pass, since no rule forbade them. They are now recorded, and `unclean_drain` is a rule.
