# A long wait failed behind a reverse proxy

**Found by.** An independent model's test of 6799bc9.

**Symptom.** Behind nginx with its default settings, `gonogo propose` on a decision of 270 s exited with 5 after 241 s.

**Cause.** Each waiting request asked for `MaxWait`, 60 s, which is also nginx's default `proxy_read_timeout`. The proxy answered 504, and the client gave up after four attempts.

**Fix.** The Go client divides every wait into requests of at most 20 s. The total is unchanged, also for a decision that has yet to arrive, and so are `MaxWait` and what the API accepts.

**Cost.** Three requests a minute for each waiting caller, instead of one.

**Test.** `TestWaitsOutlastTheReadTimeoutOfAProxy`.
