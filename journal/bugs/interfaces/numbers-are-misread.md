# `retention_days: 1.825` meant 1 day, `0365` meant 245, and `--rounds 050` meant 40

Found by an independent model's test of f96d07f. A token or a path named `0123`, and the host indexes in a list of faults, were misread too.

**Cause.** The YAML and flag libraries take the base from a prefix, and the former truncates a fraction to an integer.

**Fix.** `internal/base/decimal` keeps each YAML number as its text, and parses it in base 10 where a number is expected. One pass over the command tree does
the same for every numeric flag. Scenarios and coordinates no longer take hexadecimal fractions. The controller's file already read leading zeros
as decimal, and keeps its explicit `0x` and `0b`, which Modbus masks need.

**Cost.** `365.0`, `1_000` and `0x16d` are now refused.

**Tests.** `TestConfigNumbersAreDecimalOrRefused`, `TestConfigKeepsTextThatLooksNumeric`, `TestEveryNumericFlagIsDecimal`,
`TestUnquotedNumericNameKeepsItsDigits`, `TestHostIndexesAreDecimal`. Two tests of NaN now expect the parser's message.
