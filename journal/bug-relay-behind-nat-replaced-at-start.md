# Just after a fleet's start, a member behind a NAT was never asked for its vote

Found by a model in a sweep of `field`, seeds 30006 and 30015; f96d07f has it too.

**Cause.** A relay behind a NAT answers another only after its own first handshake, which it staggers. The other took it for lost and routed through its deputy, which could not pass the
members' NATs.

**Fix.** A relay of another cell that has never had a session does not count as lost until the first measurement times out. If it really is down, decisions of those first seconds fail over;
that cost is not measured.

**Test.** `TestRelayIsNotReplacedBeforeItsFirstContactIsDue`.
