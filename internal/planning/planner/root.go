package planner

const (
	// minRootRelays is the shortest route on which a root halves the channels between relays.
	minRootRelays = 4
	// minRootMessageShare is about half of the share at which a relay refuses. Below it, the time of the
	// root's hop is worth more as a margin for faults.
	minRootMessageShare = 0.2
)

// solveWithRoot returns the schedule of the area candidate c with a root, and whether to prefer it. A root trades a hop
// of each level for the relays' capacity, so it needs relays that are short of that, or a route whose links it halves.
func (c *candidate) solveWithRoot() (s schedule, isBetter bool) {
	edgeCount := float64(2*len(c.memberIDs) + 2*(len(c.hubs)-1))
	halvesEdges := 2*edgeCount < c.edgeCount
	if c.conditions.Loss == 0 || len(c.hubs) < minRootRelays || !halvesEdges && c.conditions.MessageShare < minRootMessageShare {
		return s, false
	}
	rooted := *c
	rooted.area, rooted.hasRoot, rooted.hop, rooted.edgeCount = &rooted, true, 2*c.hop, edgeCount
	s = rooted.solve()
	if !s.isFeasible || halvesEdges && c.conditions.Sharing >= quietSharing {
		// On shared links, what such a route gains without a root is taken from every other decision.
		return s, s.isFeasible
	}
	// The hop must fit at a storm's load. Judged at the present one, a rising load would select the route that adds to it.
	return s, s.predictGoByDeadline(s.expected.ScaleIntervals(s.getSharedInterval(1-stormMessageShare)/s.expectedInterval)) >= spareTimeGo
}
