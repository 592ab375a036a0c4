# `systemctl reload` revoked no token while another file was bad

**Found by.** An independent model's test of dbb088a, which ran the unit's `ExecReload` lines by systemd's rules.

**Symptom.** With a truncated fleet file or a read-only data disk the command failed, and a revoked token kept its scopes. The node logged nothing, and `gonogo_last_reload_successful` stayed 1.

**Cause.** `gonogo node check` was the first line, and systemd runs no line after a failure.

**Fix.** The reload comes first. It applies each file by itself, and refuses the bad ones. The check follows, for what only the next start reads.

**Cost.** A bad `node.yaml` still fails the command, but no longer holds back the other files.

**Test.** `TestUnitReloadRevokesATokenDespiteAnotherBadFile`. systemd itself was not run.
