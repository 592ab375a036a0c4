# An export waited a minute after a restart of every node

**Symptom.** After a restart of all stations and the centre, an export waited 42 to 60 s, and sometimes failed. It was never wrong.

**Cause.** A restarted station does not know what it has delivered, and sends its last hour again. The centre cannot call its history whole before that has ended. The replay ran at 400 bytes a second, a rate
meant for the largest fleet, and its last entries filled no report, so they waited for the next heartbeat.

**Fix.** While a centre waits for a backlog, a station may use its part of 100 kB/s, or of a quarter of the centre's link. The control budget still applies. The rest of a backlog leaves as soon as no report is outstanding.

| 3 stations with 400 decisions, virtual time | Wait |
|---|---|
| Before | 70 s |
| The higher rate alone | 20 s |
| Both changes | 6 s |

**Not built.** From 250 stations on the rate is unchanged, so the wait there still grows with the last hour's decisions. To skip the replay, the centre would have to store up to when each station's writes
were delivered, which needs a new field in reports and in its database, and a rule for clocks that are set back.
