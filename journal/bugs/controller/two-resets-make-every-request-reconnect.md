# Two connection resets made every request reconnect

**Found by.** An independent model's test of 6799bc9. A regression of ea49006.

**Symptom.** A 55 ms gateway with a set-up of 50 ms reset its connection about 1 s before `execute_at`, and again at it. All 19 requests then reconnected, and 5 commands arrived for 6 GO.

**Cause.** Any two lost connections within 2 s passed for [a server that limits its requests](command-crosses-request-limit.md).

**Fix.** The second loss counts only at a number of responses at which the server has closed a connection before.

**Cost.** A server whose limit varies is recognised later.

**Test.** `TestTwoResetsAtDifferentCountsDoNotForbidReuse`.
