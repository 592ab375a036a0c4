# A deputy's first advert dropped delays that its relay had measured

**Found by.** An independent model's test of 50909fe, on real processes. It is a regression of the [deputy's survey](no-go-on-slow-path-while-relay-is-down.md).

**Symptom.** A path had 0 to 500 ms of jitter, and the initiator's relay was killed under load. About 20 s later the shortest deadline fell from about 30 s to 5.7 s, and 5 to 10 of about 170 admitted decisions ended NO-GO without loss.
Beside a tower of the earlier build, that tower's slow member left the plans, and every request with it was `busy`.

**Cause.** The deputy replaced all anomalies at a fixed time. Its busy links had few undisturbed samples by then, and an earlier relay sends a deputy no advert.

**Fix.** It keeps each inherited anomaly of another cell until it has that cell's advert, and a path until its history of that link is full too. It probes for those samples (`survey/inherited.go`).

**Cost.** A path that heals while the relay is down stays in the plans until the deputy's link has been idle for 32 probes.

**Tests.** `TestDeputyKeepsAJitteryPathUntilItHasMeasuredIt`, `TestDeputyKeepsTheSlowMembersOfACellThatItDoesNotHear`.
