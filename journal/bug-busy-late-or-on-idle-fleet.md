# busy came late, or from an idle fleet

Found by an independent model's test of f96d07f.

**Cause.** The wait for the route included the initiator's own sync, and ignored the time that a long route's offers need on a slow link.

**Fix.** After a slow sync the route still gets its time, and a refusal is `unavailable`. A long route gets the time of its offers.

**Cost.** On such a route a true `busy` can take that long too.

**Tests.** `TestSlowSyncAtInitiatorIsNotBusy`, `TestIdleFleetAdmitsLongRouteOnSlowLinks`.

**Open.** A tower that is steadily far slower than the fleet file states gets `busy` from an idle fleet (`TestKnownIssueIdleFleetIsBusyForSlowTower`), as another model found. The wait ignores measured
delay, so that no fault lengthens a refusal. No fix was tried.

**Not reproduced.** Slow refusals under load with no fault at a member, and the machine-fault run. A centre's call adds its pings and writes to the station's wait.

**Left alone.** 79 simultaneous requests with a free deadline on 2 ms links: 2 are admitted at 1 Mbit/s, as in f96d07f, and all with a deadline of 20 s. The shortest plan has no time to queue.
