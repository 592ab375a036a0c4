# A standby that took over at `execute_at` preempted its own checks

**Found by.** An independent model's test of 74edac2.

**Symptom.** The active controller was killed 50 ms before `execute_at`. On a sound 60 ms gateway the standby sent its first command after about 1 s, and some of six ties got none. A single tie on a 340 ms gateway got none either.

**Cause.** A new process had no response times, so every unit counted as silent after 50 ms, while the gateway went on serving its request. It also connected anew for each request of the window.

**Fix.** Until a reserved device has answered, its [saved read time](restart-forgets-planned-windows.md) decides when it counts as silent. A new process lets an urgent read test the reuse of a connection. On real processes the first of six commands now left after 0.35 s, and the single tie switched.

**Cost.** With a server that closes each connection, one urgent read of a new process can lose its turn.

**Test.** `TestChecksOfANewProcessAreNotPreemptedAndShareAConnection`.
