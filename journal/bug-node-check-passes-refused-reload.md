# `node check` passed a change that the reload then refused

A lead from an independent model's test, reproduced by the test below for a change between station and centre, and for a new name in both
the fleet file and `node.yaml`. `systemctl reload`, which relies on the check, then reports success.

**Cause.** The check tested only whether a start would succeed.

**Fix.** It asks the running node for its name and role, and fails with "needs a restart" if either differs. With no node running it passes as before.

**Cost.** Two requests to the local API, for at most 5 s. A node that does not answer to the token now in the file is not compared, so then only its
log and `last_reload_successful` show the refusal.

**Tests.** `TestNodeCheckRefusesWhatTheRunningNodeCannotReload`. `TestKnownIssueNodeCheckPassesAFleetFileThatTheReloadRefuses` shows what remains:
that case, and a new port that is in use.
