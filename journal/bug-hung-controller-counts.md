# A hung controller counted as connected

**Found by.** An independent model's test of f96d07f.

**Symptom.** The other members switched alone when a controller without the heartbeat header hung, or the program that read `gonogo events --controller`.

**Cause.** Heartbeats were optional, and the command answered them whether or not its output was read.

**Fix.** A controller's stream without the header is refused. The command writes a heartbeat line to a pipe or socket, and answers only once the kernel shows it as read.

**Attempts and alternatives.** Watching the unread count alone fails, since an idle stream writes nothing.

**Cost.** Plain HTTP controllers must add heartbeats, and readers of the command get one more line a second. A filter between the command and the switching program still hides a hang.

**What no fix can cover.** Behind a filter that drops the heartbeat lines, a hung program and an idle one read and write nothing, so the command sees the same. Nor can it refuse filters: a switching program whose log goes to a pipe
looks like one. Only an answer from the program itself would do, which is the API's heartbeat, and requiring one would break every existing reader. `TestKnownIssueFilterAfterEventsCommandHidesAHungConsumer` keeps the case.

**Test.** `TestControllerWithoutHeartbeatsIsRefused`, `TestEventsCommandCountsAsControllerOnlyWhileItsOutputIsRead`. `TestControllerCountsOnlyWhileItReadsEvents` no longer counts a silent plain controller.
