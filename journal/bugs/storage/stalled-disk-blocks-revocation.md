# A stalled disk blocked revocations and signals

Found twice, by independent models' tests. With a stalled sync, a revoked token still worked 30 s after a reload, and two SIGTERMs did not stop the node.

**Cause.** The goroutine that handles signals ran the reload, which syncs the station names and the certificate's copy, the names before it read the tokens.

**Fix.** A signal only requests a reload. The named tokens, the default token, the certificate and the fleet file each have a goroutine, and each of
the two writes has another. So a stall delays neither a token's revocation nor the removal of a station's key. Reading the tokens first would
have saved only the first reload.

**Cost.** Six idle goroutines. Each refused file has its own log line. `reloaded` is still logged only once the writes have ended.

**Tests.** `TestStalledSyncDelaysNoRevocationAndNoSignal`, `TestStalledReadOfTheDefaultTokenDelaysNoOtherRevocation`.
The fixture's stalled disk now stalls `fsync` as well as `fdatasync`.
