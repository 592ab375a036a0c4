# `token delete NAME` exited with 0 and revoked nothing

Found by an independent model's test of f96d07f. `gonogo completion WORD`, `gonogo ""` and `gonogo -- drain` did the same.

**Cause.** Cobra prints the help of a command that has no `RunE`, whatever its arguments. Two groups had their own workaround.

**Fix.** One pass over the command tree makes every such command refuse arguments, with exit code 2. It has no cost.

**Test.** `TestEveryCommandGroupRefusesAnUnknownSubcommand`.

`gonogo help nosuch` still exited with 0, since cobra adds that command itself. It now exits with 2: `TestHelpRefusesAnUnknownTopic`.
