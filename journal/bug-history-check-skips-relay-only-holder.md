# The history check does not ask a station that has become `relay_only`

**Found by.** An independent model's test of d69f144 and e5698e4, on real processes.

**Symptom.** A station's disk is replaced after its partner was marked `relay_only`. With no centre that holds their decisions, its export lacks them and exits with 0, although the partner is up and has them.

**Cause.** The check asks the centres and `ListStations`, which has only the stations that can be members now. The gap then closes for good.

**Not fixed.** It was found at the end of the last session. The relay still exports those decisions.

**Fix to try.** Ask the `relay_only` stations too.

**Test.** `TestKnownIssueHistoryCheckSkipsARelayOnlyHolder`.
