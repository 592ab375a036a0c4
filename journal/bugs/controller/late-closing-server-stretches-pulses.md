# A server that closed its connections late stretched pulses

**Found by.** An independent model's test of 36c9022.

**Symptom.** With a server that closes each connection 3 ms after its response, pulses of 200 ms lasted about 1 s, and votes failed with `connection reset by peer`.

**Cause.** Only commands avoided a socket that was not known to be reusable. Any other request took it before its FIN arrived, was reset and queued again, and could draw the next closing socket too.

**Fix.** Until the server has shown that it keeps connections open, only the first attempt of a background request reuses one.

**Cost.** Until then, each check in a window and each end of a pulse connects anew.

**Test.** `TestConcurrentReadsSurviveAServerThatClosesLate`.
