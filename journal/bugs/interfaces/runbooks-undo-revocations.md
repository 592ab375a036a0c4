# The runbooks brought back revoked tokens, and left steps out

- **Found by:** an independent model that followed the manual of 5ae720cf.
- **Symptom:** After "Restore a centre", a revoked token closed two breakers. Copying `tokens.yaml` stopped every controller. A site that returned after a stolen key stayed interlocked. A redirected secret was readable by all.
- **Cause:** The restore overwrote `/etc/gonogo` and the default token. The other procedures lacked steps.
- **Fix:** A backup and a restore leave both token files out, and a restore keeps each existing file, such as `scada.yaml` and a replaced key. Tokens are shared by entry. `token create` restricts the file that it writes to. The procedures for a stolen key, a lost signer, a rename, a replaced key, a removed backup link and scraping have their missing steps.
- **Cost:** A centre on a new machine needs its named tokens again.
- **Tests:** `TestRunbooks`, which runs the page's commands, and `TestTokenCreateRestrictsTheFileOfItsSecret`.
