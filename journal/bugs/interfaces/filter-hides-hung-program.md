# A filter after `gonogo events --controller` hid a hung program

**Symptom.** The command counted as a controller while its first reader ran, so the other members switched alone when a program behind a filter hung. [The earlier entry](hung-controller-counts.md) shows that only answers can prove it alive.

**Fix.** With a pipe or a socket as its output, the command always waits for the number of each heartbeat on standard input. It connects only after the first answer, since a new stream counts for 3 s,
and a pipeline that is restarted often would otherwise count all the time. The count of unread bytes is deleted.

**Alternatives.** Exempting a reader that has no pipe of its own, by `/proc`, would keep direct readers working. It misses a filter that writes to a socket or a file, or that is a thread of the program.

**Cost.** Every program that reads the command from a pipe must answer. One that does not gets a message and NO-GO.

**Not covered.** A program that follows a file to which the command writes, unless the command has `--read-answers`.

**Test.** `TestFilterAfterEventsCommandCannotHideAHungProgram`.
