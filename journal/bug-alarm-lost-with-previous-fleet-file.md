# A member with the previous fleet file never learned of missed

Found by an independent model's test of f96d07f.

**Cause.** Control messages went through a relay that one end did not know. Its request was also refused as `busy`: the former relay judged it by another relay's measurements,
and a flood's plan had no time for a first handshake.

**Fix.** After 10 s without an answer a message also goes directly. Only a cell's relay checks members against their class, and a free plan allows its offer one level of the area route.

**Dropped.** Going directly after 3 s: a dark tower got 24,475 datagrams, against 16,934.

**Cost.** During the distribution of a fleet file an alarm can be up to 30 s late, or over a minute if a cell seems dark.

**Tests.** `TestAlarmReachesMemberWithAnotherFleetFile`, `TestFormerRelayAdmitsRequestOfMemberWithPreviousFleetFile`. `TestDeputyLowersItsIntervalScaleAfterItsLastDecision` covers a related lead:
only a cell's relay ever lowered its interval floor.
