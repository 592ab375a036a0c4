# A repeat at another member switched a smaller group

**Found by.** An independent model's test of 5ae720cf.

**Symptom.** A request omitted the station that took it, as the manual's examples did. Its repeat at another member was a `conflict`. If that member lacked the proposal,
a pair got `invalid` and then switched, and a larger group switched without its initiator.

**Cause.** Each station adds itself to the names, so one request was a different group at each.

**Fix.** A repeat is compared with the initiator added. That cannot help a member without the proposal: it has the same input as for a true request of the smaller group, which must
reach GO. So the first station refuses a request with a caller's key that omits it. A pair needs no such rule, since its other member refuses a group of one, and that refusal now stops the proposal.

**Rejected.** Adding the station's name in the command or the Go client brings the bug back, since the same command then differs between members. They add it only for a key that they have generated.

**Cost.** Programs that followed the old examples with three or more members must add one name. The error gives it.

**Tests.** The scripts "a request with a key names the station that takes it" and "the repeat of a pair ahead of its proposal stops that", and `TestOpenNamesItsStationAfterALostSend`.
