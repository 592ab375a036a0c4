# `--ca-file` sent the token in cleartext

**Found by.** An independent model's test of f96d07f.

**Symptom.** `--api HOST:PORT --ca-file FILE` used plain HTTP. So did the controller's `ca_file`, and a redirect to `http`.

**Cause.** An address with no scheme always meant HTTP.

**Fix.** With TLS configured, such an address means HTTPS, and `http://` is an error. No redirect leaves TLS.

**Cost.** A needless `ca_file` beside a plain address must be removed.

**Test.** `TestTokenIsNeverSentInCleartextOnceTLSIsConfigured`.
