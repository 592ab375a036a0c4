# A YAML file lost keys silently, and loaded in quadratic time

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptoms.** A line `---` in `scada.yaml` dropped every later key, `tls` included. A key with no value, such as `max_risk:` or `publishing.signers:`, took the default.
2,000 SCADA actions took about 45 s to load. The token file had the first two faults too.

**Cause.** Each file had its own rules around the parser. For each number, the library formats all tokens that are linked to the number's.

**Fix.** `decimal.ParseYAML` reads the node's, SCADA's, the tokens', the host faults' and the scenarios' files. It refuses a second document and deep nesting. `DecodeYAMLNode` refuses
a key or list item with no value, and gives each scalar a token of its own. The special case for an empty `tls` and the scenarios' own checks are gone.
An empty `api:` or `log:` in `node.yaml` stays valid, since it omits nothing. A scenario keeps `null`, which `--set` uses to remove a key.

**Failed attempt.** Unlinking the tokens in place made `!!float 1.825` read as 0, since the library then formatted the tag without its value. An existing test caught it.

**Measured.** `BenchmarkUnmarshalYAML` with 1,000 items took 2.9 s, and now 41 ms. 10,000 take 0.38 s. One run each, on a shared machine.

**Tests.** `TestYAMLThatWouldLoseAValueIsRefused`, `TestYAMLAllocationsGrowLinearly`. `TestScadaFileErrorsNameTheCause` expects the new message for an empty `tls`, and the old one for `tls: {}`.
