# A slow path between two other towers was not in the plan

Found by an independent model's test. With 100 ms between the second and third tower of a group, all of 20 simulated decisions that a station of
the first opened ended NO-GO without loss.

**Cause.** A relay measured only the paths from its own tower, and told only its members.

**Fix.** Relays report their slow paths to each other. A relay lists both ends of each reported path that its own paths do not already cover, and a
hop between two listed towers takes the lower of their delays. That needs one entry for each tower, where pairs would need their square.

**Found by the new test.** An advert has room for four towers of each kind. A further slow path counted only after its first use, so that
decision failed, also for a path from the initiator's own tower. The relay now refuses a guaranteed offer across such a path, and announces the path.

**Found by an independent model's test.** A report expired a minute after its relay had stopped, and a deputy makes none. It now stands until the relay returns (`TestGuaranteedPlansKeepThePathBetweenTwoLostRelays`).

**Dropped on paper.** Counting the slowest unlisted path for every tower needs no refusal, but a few distant towers would lengthen all plans.

**Cost.** Up to 35 bytes of each advert. With over four slow paths, the first requests across an unused one can get `busy` for about a second. The delay is in a byte
that dbb088a ignores, and that ea77f21 reads as a slow disk. Such a relay passes the entries on, so with many slow paths they can displace a lost relay from its advert, which cost up to 5 of 24 decisions.

**Tests.** `TestGuaranteedPlansCoverDelayBetweenOtherTowers`, `TestDelayBetweenOtherTowersLengthensOnlyPlansThatCrossIt`, `TestGuaranteedPlansCoverMoreSlowPathsThanAnAdvertLists`.
