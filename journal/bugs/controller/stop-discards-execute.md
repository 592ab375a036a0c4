# A stop just after an `execute` discarded it for the standby too

**Found by.** An independent model's test of the last round's fixes.

**Symptom.** On real processes, SIGTERM within one API round trip after an `execute` left both the controller and its standby without a command, and only the other member switched. After SIGKILL the standby switched.

**Cause.** The stop ended the stream's context while the station was confirming the window. `Stream.Next` took the missing confirmation for an expiry, and the controller saved the event as handled.

**Fix.** If the context has ended, `Next` returns its error in place of that `execute_expired`, and leaves the event out of the stream's cursor and handled executes. The next stream gets it again and judges the window itself.
No caller has seen the event, so it is still acted on at most once. The fix is in the client, so it covers every Go controller.

**Cost.** None. With no standby the member still misses, as after any stop just before `execute_at`.

**Test.** `TestExecuteStaysUnhandledIfTheContextEndsBeforeItsWindowIsConfirmed`.
