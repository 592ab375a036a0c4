# One master locked out the others, a failed accept stopped the centre, and `node check` passed a SCADA file that cannot work

**Found by.** An independent model's test of 5ae720cf, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| 32 connections of an observing master locked out the operating one | One limit for all masters | Each master has its own 32 |
| The centre exited when a master connected while it had no file descriptor | The library retries only a timeout | The listener fails only once it is closed |
| Failed TLS handshakes were not logged, and unlisted addresses without limit | The library had no logger | One log for both, at up to a line a second |
| `max_risk: 0` ran at 0.01. So did a zero `deadline` or `vote_time` take its default | Zero stood for an absent key | The three are optional values, and zero is refused |
| The check passed impossible terms, unknown members and an expired certificate | It compared nothing with the fleet or the clock | It does |

A start only logs the problems of the last row. A station that has been renamed or removed must not keep the centre from starting, with all its other actions.
A master above its limit is refused, and does not replace its oldest connection: that may be the one in use, and with TLS the new one has shown no certificate yet.

**Tests.** `TestConnectionsOfOneMasterLockOutNoOther`, `TestScadaServerSurvivesALackOfFileDescriptors`, `TestCheckRefusesAScadaFileThatCannotWork`.
