# A file hid a hung program

**Found by.** [An earlier entry](filter-hides-hung-program.md), which left it uncovered.

**Symptom.** A program that follows the output file of `gonogo events --controller` counted as alive while it hung.

**Cause.** Only a pipe or a socket required answers.

**Fix.** Every output but a character device, such as a terminal, does.

**Cost.** A program that follows a file must answer.

**Test.** `TestProgramThatFollowsAFileMustAnswerHeartbeats`.
