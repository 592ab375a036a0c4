# The many-host testbed accepted datagrams from anyone, on all interfaces

**Found by.** An independent model's test of f96d07f.

**Symptom.** Anyone who could reach a host could inject packets into a run.

**Cause.** It bound the wildcard address, and checked only the run's ID.

**Fix.** It binds its listed address, and accepts a bundle only from the listed address and port of the host that the bundle names.

**Attempts and alternatives.** A MAC needs a secret that the hosts do not have: everything that they share follows from the scenario. So a sender that can forge addresses is still accepted, and the documents still ask for a private network.

**Cost.** Hosts behind NAT must be listed by addresses that are local to them.

**Test.** `TestBundleFromAnUnlistedAddressIsDropped`. No test covers the binding, which needs a second interface.
