# A relay crashed while a new fleet file was being distributed

Found by an independent model's test of f96d07f.

**Symptom.** A nil dereference at a relay whose file lacked a relay of the route, and another when a reload added one during a decision.

**Cause.** `EnsureLink` returned nil for an unknown station, only some callers allowed for that, and live decisions kept the nil after a reload.

**Fix.** It returns a link that is never reachable, and `RefreshLinks` looks links up again after a reload. `PredictLevelTime` had the same mistake for a station that became `relay_only`.

**Tests.** `TestRelayThatReloadsDuringDecisionReachesAddedStations`; `TestRandomFleetRevisionsUnderLoadCrashNoStation`, which also passed with `-revision-seeds 300`.
