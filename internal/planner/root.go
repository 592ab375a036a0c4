package planner

const (
	// minRootRelays is the shortest route on which a root halves the channels between relays.
	minRootRelays = 4
	// minRootMessageShare is about half of the share at which a relay refuses. Below it, the time of the
	// root's hop is worth more as a margin for faults.
	minRootMessageShare = 0.2
)

// solveWithRoot returns the schedule of the area candidate c with a root, and whether to prefer it. A root
// trades a hop of each level for the relays' capacity, so it needs spare time and relays that are short of it.
func (c *candidate) solveWithRoot() (s schedule, isBetter bool) {
	if c.conditions.Loss == 0 || len(c.hubs) < minRootRelays || c.conditions.MessageShare < minRootMessageShare {
		return s, false
	}
	rooted := *c
	rooted.area, rooted.hasRoot, rooted.hop = &rooted, true, 2*c.hop
	rooted.edgeCount = float64(2*len(c.memberIDs) + 2*(len(c.hubs)-1))
	s = rooted.solve()
	// The hop must fit at a storm's load. Judged at the present one, a rising load would select the route that adds to it.
	return s, s.isFeasible && s.predictGoByDeadline(s.expected.ScaleIntervals(s.getSharedInterval(1-stormMessageShare)/s.expectedInterval)) >= spareTimeGo
}
