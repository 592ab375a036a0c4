# A burst of offers overflowed a narrow relay, and an admitted decision ended NO-GO

**Found by.** A sweep of 2,000 simulated `extreme` fleets at 25a93a2 (seed 930270), and again in 120 further ones (seed 951008).

**Symptom.** Twelve stations get 95 requests a second. The third decision ends NO-GO, although every yes was accepted and no loss was injected.
f96d07f passes the first seed, although it has no rule against the cause.

**Cause.** Two relays have 19 kbit/s links. Seven others sent them offers, and each paced that link as if it were the only sender: 12 kB/s for a link of 2.4 kB/s.
Its queue dropped three of four datagrams for 30 s, and with them the values of admitted decisions. A ledger sees an offer only once it has arrived, and the lease covered only
the initiator's own relay. The first guess, that votes wait behind invitations, was wrong: all had arrived after 0.25 s.

**Fix.** The initiator's relay holds a lease at each other relay of a guaranteed route. Unacknowledged messages and recently refused offers count against its share of that relay, and
a full lease refuses at once.

| Simulated, before; after | Datagrams dropped | Admitted | `busy` p99 |
|---|---|---|---|
| Seed 930270 | 1,115; 52 | 160; 211 | 2.2 s; 0.26 s |
| Seed 951008 | 467; 26 | 214; 212 | |

**Cost.** The mean GO rate of 120 `extreme` fleets went from 56.49% to 56.24%. The first offers of a burst can still coincide and overflow a short queue.

**A surge on wider links.** `lossless` seed 920106 still had about 183 such decisions. Twelve leases, overbooked like those of a cell, brought 177 kB/s to two relays of 87 kB/s for three seconds.
While a relay is queueing, the leases now add up to one round trip and 50 ms of the other relay's rate. In the first seconds of a shortened run, a sum of 250 ms still dropped about 320
datagrams, one of 120 ms about 90, and one of 60 ms too few to show. The whole run now has no drop and no breach, and admits 2,060 requests where dbb088a admitted 2,059.

**Tests.** `TestBurstOfOffersDoesNotOverflowANarrowRelay`, `TestSurgeOfOffersFitsTheQueueOfASlowerRelay`.
