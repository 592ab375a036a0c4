# Just after a fleet's start, a member behind a NAT was never asked for its vote

Found by a model in a sweep of `field`, seeds 30006 and 30015; f96d07f has it too.

**Cause.** A relay waited over 9 s for its members to make contact. Behind a NAT it could hear none, so they replaced it by the deputy, which could not pass the other members' NATs.

**Fix.** The relay contacts them after 1.5 s and two start windows, within its first measurement. The cost is not measured.

**Wrong guess.** That other cells' relays had replaced it. Delaying their verdict changed neither seed, and was reverted.

**Test.** `TestRelayBehindNATContactsItsMembersSoonAfterItsStart`.
