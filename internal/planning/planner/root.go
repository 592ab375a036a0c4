package planner

const (
	// minRootRelays is the shortest route on which a root halves the channels between relays.
	minRootRelays = 4
	// minRootMessageShare is about half of the share at which a relay refuses. Below it, the time of the
	// root's hop is worth more as a margin for faults.
	minRootMessageShare = 0.2
	// From minSharing decisions on a link, they share most frames.
	minSharing = 0.5
)

// solveWithRoot returns the schedule of c with a root, and whether to prefer it. A root trades a hop of each level
// for the capacity of field relays, so it needs relays that are short of that, or a route whose links it halves.
func (c *candidate) solveWithRoot() (s schedule, isBetter bool) {
	edgeCount := c.countRootEdges()
	halvesEdges := 2*edgeCount < c.edgeCount
	if c.hasWiredRelay || c.conditions.Loss == 0 || len(c.relays) < minRootRelays || !halvesEdges && c.conditions.MessageShare < minRootMessageShare {
		return s, false
	}
	rooted := *c
	rooted.setRoot()
	s = rooted.solve()
	if !s.isFeasible || halvesEdges && c.conditions.Sharing >= minSharing {
		// On shared links, what such a route gains without a root is taken from every other decision.
		return s, s.isFeasible
	}
	// The hop must fit at a storm's load. Judged at the present one, a rising load would select the route that adds to it.
	return s, s.predictGoByDeadline(s.expected.ScaleIntervals(s.getSharedInterval(1-stormMessageShare)/s.expectedInterval)) >= spareTimeGo
}

func (c *candidate) countRootEdges() float64 {
	return float64(2*len(c.memberIDs) + 2*(len(c.relays)-1))
}

func (c *candidate) setRoot() {
	c.hasRoot, c.hop, c.edgeCount, c.lossyEdgeCount = true, 2*c.hop, c.countRootEdges(), c.countRootEdges()
}
