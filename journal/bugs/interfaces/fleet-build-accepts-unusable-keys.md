# `fleet build` accepted a low-order key, and one key in two encodings

Found by an independent model's test.

**Cause.** Keys were compared as bytes, and only the zero key was refused. X25519 ignores the top bit, and reduces the rest.

**Fix.** The build derives a shared secret from each key with one fixed scalar. It refuses a key that gives none, or another key's. Loading a fleet
file does not check this, so every existing file still loads and can be built over.

**Cost.** A build of 100,000 stations, the limit, took 7.8 s in one run on a loaded machine. Checking its result took 0.6 s.

**Test.** `TestBuildRefusesLowOrderAndEquivalentKeys`. The package's fixtures used the low-order key 1, and now use other values.
