# Faults known from other software

Kinds of fault that have broken other network and storage software, what a station does about each, and the tests that
show it. Run one with `go test ./internal/PACKAGE -run NAME`. [Recovery](../../docs/operating/recovery.md) covers crashes and lost disks.

| Fault | What the station does | Tests |
|---|---|---|
| The kernel caps the UDP buffer, so bursts are lost inside the machine | Treats it as link loss. Exports `udp_receive_buffer_bytes` and `udp_kernel_drops_total` | daemon `TestSocketCountsKernelDrops` |
| A batch counter overflows at scale | Carries more than 255 entries in a frame. The largest offer fits one message | wire `TestFrameCarriesOver255Entries`, `TestLargestOfferFitsOneMessage` |
| One kind of traffic starves another in shared datagrams | Reserves capacity for admitted decisions and for control messages, and refuses new decisions with `busy` | engine `TestOfferBurstStarvesNeitherLevelsNorAlarms`, `TestDecisionRefusedByRouteNeverRunsAndFreesItsKey` |
| A torn log tail blocks the restart | Discards the unconfirmed last write. Damage that could hide a confirmed write [marks the disk lost or refuses the start](../../docs/operating/storage.md) | store `TestTornWriteIsDiscardedSilently`, `TestLogDamageNeverPassesAsTornTail`, `TestWritesNeverEndangerConfirmedData`, `TestRandomFaultsAndPowerLosses` |
| A reply precedes its sync | Answers, advertises and reports only what is on disk | daemon `TestOpenWaitsForTheDiskWhileTheStationAnswers`; engine `TestInitiatorSendsNoOfferBeforeItsSync`; testbed/adversary `TestRule1EveryLevelIsSynced` |
| A sync reports success and loses data | Never serves a damaged block, and marks the disk lost when a member proves it behind. **Outside the bound**, and [not always detected](../../docs/operating/recovery.md#what-cannot-be-detected) | store `TestArchiveDamageIsNeverServed`; reconcile `TestPeerExposesUndetectedRollback` |
| A stalled read blocks the event loop | Reads on another goroutine. Calls that need the read are `unavailable` after 2 s; the rest goes on | reconcile `TestStalledReadsStopNoDecision`, `TestReadThatAWriteOvertakesIsRepeated` |
| A snapshot is restored in place | Claims nothing about the group until a member answers | reconcile `TestIsolatedStationOnARolledBackLogIsUncertain` |
| A request is repeated after its server lost its disk | Never executes it twice while a member holds the first decision | reconcile `TestRepeatedKeyAfterDiskLossExecutesOnce`, `TestMembersStopARepeatThatARollbackHides` |
| Two clients retry one request, in turn or at once, at different servers | Lets [at most one attempt](../../docs/integrating/retries.md) switch | reconcile `TestExactlyOneOfSimultaneousAttemptsSwitches`, `TestRandomAttemptsAndFaultsSwitchAtMostOnce` |
| A spare starts from a cloned image | Cuts both holders of the key off, and [raises an alarm](../../docs/operating/recovery.md#two-holders-of-one-key) | reconcile `TestClonedStationGivesNoGoAndAnAlarm`, `TestCloneAtOriginalsAddressGivesNoGo`; session `TestRestartsRebindingAndReplaysAreNoConflict` |
| A sync fails, also during initialisation | Never trusts a partial directory. Is not ready until writes work again | store `TestFailedInitialisationIsNeverTrusted`, `TestStoreWorksAgainAfterFullDisk` |
| A restart with an earlier clock trips the replay defence | Reconnects: sessions use no wall clock | engine `TestRestartWithEarlierClockReconnects` |
| NAT changes a station's address | Follows the source of the newest authentic datagram, and never of a replayed or corrupt one | engine `TestAddressChangeIsFollowedOnNewAuthenticDatagramsOnly` |
| A NAT or firewall forgets an idle path | Sends its relay a keepalive, and needs no other path | engine `TestStationsBehindNATDecideAfterIdlePeriod`, `TestStationThatReachesOnlyItsRelayDecidesAndReconciles` |
| A path silently drops large packets | Sends no IPv4 packet above 576 bytes, and fragments longer messages itself | engine `TestLargestDecisionFitsSmallestIPv4Path` |
| One area's time source is wrong | Relays whose areas disagree on the time create no level together | engine `TestAreasWithDifferentTimesNeverExecuteApart`, `TestRandomAreaStepNeverExecutesApart` |
| A reload discards state | Keeps its measurements and reservations | engine `TestReloadKeepsMeasurements`, `TestReloadKeepsReservations` |
| A parser reads past the end, or rejects the largest valid input | Drops and counts the datagram | wire `TestOpeningRoundTripsAndRejectsEveryTruncation`, `FuzzFrameDecode`; engine `TestCorruptAndReplayedDatagramsChangeNothing` |
| A nonce is reused after a restart | Makes fresh keys in every handshake, and stores none | session `TestModelWithLossReplayAndRestarts`, `TestCounterContinuesAcrossWrapRekeyAndPeerRestart` |
| Every peer reconnects at once, and retries sustain the overload | Paces handshakes and reconciliation, and goes on deciding meanwhile | engine `TestFleetWideRestartEndsIdle`; reconcile `TestBacklogIsProbedThenPaced`, `TestTrafficIsLinearInTheGroup`; session `TestRelayAcceptsAllPeersAtOnce` |
