# A member with the previous fleet file never learned of missed

Found by an independent model's test of f96d07f.

**Cause.** Control messages went through a relay that one end did not know. Its request was also refused as `busy`: the former relay judged it by another relay's measurements,
and a flood's plan had no time for a first handshake.

**Fix.** After 10 s without an answer a message also goes directly. Only a cell's relay checks members against their class, and a free plan allows its offer one level of the area route.

**Dropped.** Going directly after 3 s: a dark tower got 24,475 datagrams, against 16,934.

**The alarm was then 11 to 15 s late** in 9 of 24 simulated mixes of two fleet files. Three signs now start the direct copies within 1 s: the destination's relay cannot reach it, the
own relay has stopped sending adverts, or a station that is no relay here has delivered the peer's message. The slowest mix takes 4.3 s (`TestAlarmIsPromptBetweenFleetFiles`).
A fourth sign, a message through an unexpected relay, changed nothing and was dropped.

**Cost.** A member that is down gets direct attempts sooner, at the same limited rate.

**Tests.** `TestAlarmReachesMemberWithAnotherFleetFile`, `TestFormerRelayAdmitsRequestOfMemberWithPreviousFleetFile`. `TestDeputyLowersItsIntervalScaleAfterItsLastDecision` covers a related lead:
only a cell's relay ever lowered its interval floor.
