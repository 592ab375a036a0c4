# An idle fleet refused requests for minutes after a fault

Found by an independent model's test of f96d07f.

**Cause.** Sync and delay estimates aged by samples. An idle station wrote every 10 minutes, and an idle link had a sample every 8 s.

**Fix.** A disk that was slow is probed every 4 s. A round trip far below the estimate starts probes, and ten in a row replace the link's statistics. Only undisturbed samples
count: on a busy link the fastest frame is acknowledged, which would erase real jitter.

**Cost.** An idle station whose syncs always take over 25 ms writes every 4 s.

**Test.** `TestPlansOfIdleFleetRecoverAfterFault`.
