# Invitations waited behind control messages

Found by an independent model's test on real processes, with 128 kbit/s links, two centres, bursts of 60 and many alarms.

**Symptom.** For some seconds every invitation to one member came up to 3 s late, some after `vote_by`. No datagram was lost.

**Cause.** A link sent its messages in order. Alarms and operators' calls are held to no budget, and a trace showed up to 16 KB of control messages ahead of an invitation at a saturated relay.

**Fix.** At a relay with a guaranteed decision, offers and invitations that are due alternate with the control messages. Strict priority was not tried, since a surge would then hold up cancellations.

| Two runs each, on a busy host | Controllers with less than `vote_time` | NO-GO without loss |
|---|---|---|
| Before | 69 of 3,725 | 13 of 510 |
| Alternating at every station, at the same time | None | None in one run, 6 of 269 in the other |
| Only with a guarantee (chosen), later and on a busier host | 6 of 1,895 | 31 of 320 |

Alternating at every station lowered `TestAdmittedGoRateFloors` under rising loss from over 70% to 66%. The NO-GO that remain are [not traced](../../untraced-leads.md).

**Test.** `TestOpeningsAndOtherMessagesDoNotWaitForEachOthersBacklog`.
