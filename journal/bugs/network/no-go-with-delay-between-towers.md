# A delay between towers gave NO-GO without loss

Found by an independent model's test; ea77f21 has it too. With 100 ms more between two towers than within them, an idle fleet
admitted requests at a `predicted_go` of 1 that ended NO-GO. In the simulator that was all of 20.

**Cause.** A hop was the sum of two crossings, from classes that round trips within a cell dominate. The relays measured their slow
round trip to each other, and nothing used it.

**Fix.** What a relay's history of another relay exceeds both ends' anomalies by is a path anomaly. Plans add it to each hop between
those towers, and the opening call waits for it. An advert lists four paths, and the median stands for all other towers.

**Dropped on paper.** A cell-wide anomaly needs no new encoding, but also counts for both hops within that cell: three times the delay.

**Found by the new test.** Where half of a relay's links led to other towers, their delay entered the class. The class then jumped, and
relays refused offers for members that seemed slow. Far slower links to other towers now stay out of a class that the own tower has measured.

A path between two other towers needed [a further fix](no-go-on-slow-path-between-other-towers.md).

**Cost.** Up to 35 bytes of an advert. A member on ea77f21 reads an entry as a summary of that cell or ignores it, which can only lengthen its plans.

**Tests.** `TestGuaranteedPlansCoverDelayBetweenTowers`, `TestDelayBetweenTowersLengthensOnlyPlansThatCrossIt`.
