# An idle fleet was `busy` after a station's `link_rate` was raised

Found by an independent model's test of 5ae720cf. A lowered rate was ignored too, so the relay admitted too much on that link.

**Cause.** An account of the ledger kept the station's row from its first reservation. The initiator planned for the new rate, and the relay tested that plan against the old one.

**Fix.** A reload replaces the row of every account, before the shares are computed again.

**Test.** `TestReloadAppliesALinkRateToTheLedger`.
