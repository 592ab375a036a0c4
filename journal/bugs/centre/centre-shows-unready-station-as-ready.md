# A centre showed a station as ready while its certificate had expired or its directory was gone

Found by an independent model's test. The station's own status said not ready, and the centre raised no `not_ready`.

**Cause.** The daemon added these faults only to its own API's answers. The heartbeat had the engine's readiness alone.

**Fix.** The daemon's readiness poll passes the same faults to the engine, which reports them to the centres.

**Cost.** Not measured. The poll runs every 5 s, which adds up to that much to the time until a centre learns.

**Test.** `TestCentreShowsAStationsCertificateAndDirectoryFaults`.
