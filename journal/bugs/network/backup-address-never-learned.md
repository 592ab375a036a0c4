# A station on its backup link got no answer from a wired relay's process or a centre

Found by an independent model's test of 5ae720cf. With its primary interface down and no `backup_address`, a station decided over its backup link. It missed published revisions, and stayed not ready after a restart.

**Cause.** Linux kept the primary address, and routed its datagrams through the backup interface. So each frame reached the peer from the primary address first, and the copy from the backup address was a duplicate, which
teaches no address. Only a path probe does. A link without a role sent none, and no link sends one while its peer is silent. The simulator's outages drop both directions, and did not show it.

**Fix.** A handshake response that arrives on an unconfirmed backup path is followed by a path probe there. That adds nothing toward a peer that is really down.

**Test.** `TestLinkWithoutRoleStartsWhileThePrimaryLinkOnlySends`.
