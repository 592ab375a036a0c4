# A closing just before the commands made each of them reconnect

**Found by.** An independent model's test of f9d6c1e. 74edac2 had it too.

**Symptom.** A 40 ms server closed each connection after seven responses, and needed 300 ms to set up the next. Six breakers got a yes, their commands arrived 340 ms apart, and one or two got none while the other member switched. Each such run raised `failed`. It depends on where in the window the closing falls: in two variants 8 and 10 of 11 runs failed, and at 74edac2 10 and 1 of 11.

**Cause.** A closing cleared `isReusable`, which only an answer on a reused connection sets again. A command never tests reuse. If only commands followed the closing, each got a new connection, and the plan has [at most a share of the set-up for each request](request-limit-with-slow-setup-costs-commands.md).

**Fix.** `isReusable` outlasts the closing of a connection that had answered more than one request, [if the set-up is slow](server-that-starts-closing-loses-command.md). With that change 10 of 10 runs completed.

**Cost.** More commands may cross a closing at a new count. With a limit that varied from 5 to 9, 2 of 8 actions lost a command, and 2 of 11 without the change, which is too few runs to compare.
With a second master that evicted the connection about every 150 ms, 29 of 197 actions with GO failed, and 32 of 190 without the change. In a separate comparison 74edac2 had 24 of 239, and f9d6c1e 51 of 268; that rise is not traced.

**Test.** `TestCommandsShareTheConnectionThatFollowsAClosing`.
