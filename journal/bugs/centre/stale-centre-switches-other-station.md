# After a swap of two names, a centre's order switched a station that it did not name

Found by an independent model's test. A centre that had not reloaded switched alder and cedar for an order that named alder and birch, and exited with 0.

**Cause.** Its call held only IDs. The seal covers the initiator's names, so nobody compared those that the operator typed.

**Fix.** The call carries a digest of the members' names, and the initiator refuses a mismatch as `invalid`. It still looks the key up first, with the
real members, so a repeat finds its decision. The digest that a centre stores for a key omits the names, so keys from before the upgrade still match.
Comparing fleet revisions would have refused every order during any distribution.

**Cost.** 8 bytes in a call that opens or plans. After a rename, orders for that member are refused until the centre reloads.

**Test.** `TestOrderIsRefusedWhileTheCentreNamesOtherStations`.
