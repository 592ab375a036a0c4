# One relay crash ended every decision of a member behind a NAT

Found by an independent model's test of f96d07f.

**Cause.** Only helpers started a takeover, and the NAT dropped their invitations.

**Fix.** A waiting member without a reachable relay contacts the likely helpers, which it derives from the spec and its fleet file. The cost is not measured alone.

**Test.** `TestMemberBehindNATSurvivesLossOfItsRelay`, with a `ride_through` of 2 s. Without one, the reserve for a failover may be too short for a crash during the levels.
