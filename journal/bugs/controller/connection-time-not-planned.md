# The capacity plan omitted the time to connect

**Found by.** A model's reading of ea77f21.

**Symptom.** With 100 ms to connect and a server that closes each connection, a request counted as 0.2 ms.

**Cause.** The response time started after the connection was made.

**Fix.** It starts before. The median ignores the rare connection to a server that keeps it.

**Cost.** The first vote after a start counts one connection too many.

**Test.** `TestLoadIncludesTheTimeToConnect`.
