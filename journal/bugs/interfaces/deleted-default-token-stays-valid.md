# A deleted default token kept every scope after a reload

Found by an independent model's test of f96d07f. `node check` and `systemctl reload` succeeded, and the old secret still worked.

**Cause.** The check accepts an absent token file because a start generates one. A reload took the absence for a bad file, and kept the old content.

**Fix.** A start and a reload share one function. If the file is absent, it revokes the token and only then generates another, so a disk that
cannot write does not keep the old one valid.

**Cost.** A reload while the token's directory is unmounted revokes the token too, until the next reload with the directory in place.

**Tests.** `TestReloadReplacesADeletedDefaultToken`, `TestReloadRevokesADeletedDefaultTokenThatCannotBeReplaced`.
