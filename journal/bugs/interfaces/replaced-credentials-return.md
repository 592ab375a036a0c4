# A replaced token or key came back without a word

- **Found by:** an independent model's test of 5ae720cf on real processes.
- **Symptom:** A restored data directory brought back a replaced default token. An earlier station list brought back a replaced key as `added`, and `publish` asked nothing.
- **Cause:** The token is a file of that directory. The fleet file recorded only the key that a station had at its removal.
- **Fix:** A node that finds its directory to be a copy replaces the token in it. The fleet file records each replaced key, and its return counts as a restoration.
- **Cost:** A program that uses the default token needs the new one after a restore or a move of the directory. The fleet file grows by about 30 bytes for each replaced key.
- **Tests:** `TestRestoredDataDirectoryGetsANewDefaultToken`, `TestReplacedKeyThatReturnsAsANewStationIsARestoration`.
