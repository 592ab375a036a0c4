# `node check` passed a change that the reload then refused

A lead from an independent model's test, reproduced by the test below for a change between station and centre, and for a new name in both
the fleet file and `node.yaml`. `systemctl reload`, which relies on the check, then reports success.

**Cause.** The check tested only whether a start would succeed.

**Fix.** It asks the running node for its name and role, and fails with "needs a restart" if either differs. With no node running it passes as before.

That still missed a new port that is in use, and a node that does not answer to the token now in the file. No check beforehand can foresee every refusal, so the
unit now runs `gonogo node reload $MAINPID` in place of `kill -HUP`. That asks the node over an abstract Unix socket, and fails with the node's own error.
The API would need the token that the reload may replace, a result file needs a working disk, and systemd's `Type=notify-reload` cannot report a failure.

**Cost.** The check makes two requests to the local API, for at most 5 s. The unit must allow `AF_UNIX`; with the earlier unit a node warns at its start, and reloads as before.

**Tests.** `TestNodeCheckRefusesWhatTheRunningNodeCannotReload`. `TestUnitReloadFailsIfTheNodeRefusesAFile` runs the unit's `ExecReload` lines against a real process; systemd itself was not run.
