# Most of 1,000 simultaneous actions lost their commands

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptom.** A third or fewer were commanded, with over 1,700 connections to the station.

**Cause.** Each decision's watch made its own requests, and each slow request opened another connection. The plan counted only the devices' time.

**Fix.** The watches share 8 requests, and the reviews 64. That raised the count to 551 and 568 in two runs, on a host with a load near 45. So the controller also votes no beyond 256 actions within 1.6 s, and all 256 were then commanded.

**Cost.** The limit also applies on a host that could do more.

**Test.** `TestManyWatchesShareAFewConnections`, `TestVoteIsNoBeyondTheLimitOfCoincidingOperations`.
