# `token revoke` left the token in a shared file

A lead from an independent model's test, reproduced by the test below. With `tokens.yaml` a symbolic link, the other nodes that used its target kept the token.

**Cause.** The new file was renamed over the link.

**Fix.** The token commands change the link's target, as `fleet build` does, and refuse a dangling link. They now need write access to the target's directory.

**Test.** `TestUpdateChangesTheTargetOfASymbolicLink`.

`fleet build --out` replaced a dangling link by a new fleet file, whose station IDs started again. It now refuses: `TestSaveRefusesADanglingSymbolicLink`.
