# The history check does not ask a station that has become `relay_only`

**Found by.** An independent model's test of d69f144 and e5698e4, on real processes.

**Symptom.** A station's disk is replaced after its partner was marked `relay_only`. With no centre that holds their decisions, its export lacks them and exits with 0, although the partner is up and has them.

**Cause.** The check asks the centres and `ListStations`, which has only the stations that can be members now. The gap then closes for good.

**Fix.** The check asks the `relay_only` stations too, last. The search of `get` omits them as well, so it now adds those that have listed a lacking ID.

**Cost.** After a proven loss, a `relay_only` station that is down fails exports over the gap, as any other node does.

**Test.** `TestDecisionOfARelayOnlyHolderIsReportedAndFetched`.
