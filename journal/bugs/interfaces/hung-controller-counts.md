# A hung controller counted as connected

The count of unread bytes is replaced: [a piped program must answer](filter-hides-hung-program.md).

**Found by.** An independent model's test of f96d07f.

**Symptom.** The other members switched alone when a controller without the heartbeat header hung, or the program that read `gonogo events --controller`.

**Cause.** Heartbeats were optional, and the command answered them whether or not its output was read.

**Fix.** A controller's stream without the header is refused. The command writes a heartbeat line to a pipe or socket, and answers only once the kernel shows it as read.

**Attempts and alternatives.** Watching the unread count alone fails, since an idle stream writes nothing.

**Cost.** Plain HTTP controllers must add heartbeats, and readers of the command get one more line a second.

**Behind a filter.** With `--read-answers` the command numbers each heartbeat, and answers it only once that number has come back on standard input. On real processes, behind `grep`, a stopped program
no longer counted after 3.2 s, and counted again once it ran. `TestFilterCannotHideTheHangOfAProgramThatAnswersHeartbeats`. Following the pipeline through `/proc` was rejected: a working program whose log is not read would count as hung.

**What no fix can cover.** A program that answers nothing. Take `gonogo events --controller | grep --line-buffered execute | PROGRAM`, which f96d07f supports, in two runs. In the first the program waits for input. In the second
it is deadlocked, while a thread of it waits in the same read. Until `execute`, `grep` reads every line and writes none, so the command and the kernel see the same in both, and the levels are claimed before that. A default that counts the
first run counts the second. One that counts neither gives NO-GO to every working reader that does not answer. Nor can the command refuse only filters: a switching program whose log goes to a pipe looks like one.
So the only safe default is `--read-answers`, which no program for f96d07f satisfies. `TestHungControllerIsUnconfirmedUntilItReports` shows the alarm.

**Test.** `TestControllerWithoutHeartbeatsIsRefused`, `TestEventsCommandCountsAsControllerOnlyWhileItsOutputIsRead`. `TestControllerCountsOnlyWhileItReadsEvents` no longer counts a silent plain controller.
