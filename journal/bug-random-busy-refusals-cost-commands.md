# A gateway that is busy at random gets a yes and loses commands

**Found by.** An independent model's test of 6799bc9. 74edac2 has it too.

**Symptom.** A 60 or 80 ms gateway refused 30 or 40% of all requests with exception 06, at random. Of 19 default proposals with GO, on four or six breakers, 7 lacked a command while the other member switched. Each raised `failed`.

**Cause.** From the code: the plan takes the share of refusals from the vote's few responses, and plans its mean. It dilutes one or two refusals by 32 responses, and forgets all after 5 s without one.

**Fix to try.** Once a vote has met a refusal, read until the share is known, and plan with an upper bound. That costs vote time and vetoes. There was no time for an attempt.

**Test.** `TestKnownIssueVoteUnderestimatesRandomBusyRefusals`, which passes while two refusals in eight responses are diluted.
