# A truncated export exited with 0 behind a proxy

**Found by.** An independent model's test of f96d07f.

**Symptom.** Behind a default nginx, a killed station or a damaged block gave a short file and no error.

**Cause.** Only the missing final chunk showed truncation, and the proxy spoke HTTP/1.0 to the station.

**Fix.** The client asks for a random end line, and requires it. A failure line is an error by itself.

**Attempts and alternatives.** Resetting the connection was rejected, since another proxy may turn that into a regular end too.

**Cost.** None known.

**Test.** `TestExportNeedsItsEndLine`, `TestWholeExportEndsWithTheRequestedLine`.
