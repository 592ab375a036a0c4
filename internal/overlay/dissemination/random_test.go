package dissemination

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

var seedCount = flag.Uint64("seeds", 16, "seeds of each random test")

// runSeeds calls run with a lossy cluster that reorders datagrams, and then checks for leaks. The
// cluster itself checks each level that a member learns. With an odd seed, each relay has a secondary relay.
func runSeeds(t *testing.T, run func(c *cluster)) {
	testutil.SkipIfShort(t)
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, seed)
			c.loss, c.jitter = 0.15, 2*hopTime
			for _, s := range c.stations[1:] {
				s.transport.SetLoss(scheduler.Loss{Probability: c.loss})
			}
			for relay := fleet.StationID(1); seed%2 == 1 && relay <= 3; relay++ {
				c.setSecondary(relay, relay+9)
			}
			run(c)
			c.requireEverythingFreed()
		})
	}
}

// openRandom opens a decision of stations 4 to 9, whose relays are 1 to 3.
func (c *cluster) openRandom() *trial {
	routes := []string{"1:45,2:67,3:89", "3:4,1:5678,2:9", "2:456,3:789,1:", "1:456789,2:"}
	p := parameters{threshold: 1 + protocol.Level(c.random.IntN(10)), commitAt: time.Duration(c.random.IntN(3)) * time.Second}
	p.route, p.members = parseRoute(routes[c.random.IntN(len(routes))])
	p.initiator = p.members[c.random.IntN(len(p.members))]
	switch kind := c.random.IntN(6); {
	case kind < 2 && p.initiator != 5:
		p.hub, p.hubLevel = 5, protocol.Level(1+7*kind)
	case kind == 2:
		p.period = 200 * time.Millisecond
	case kind == 3:
		p.hasRoot = len(p.route) > 2 && p.route[2].Members != 0 && c.secondaries[1] == 0
	}
	return c.open(p)
}

func (c *cluster) drawStation(count int) fleet.StationID {
	return fleet.StationID(1 + c.random.IntN(count))
}

func TestOneFaultAtAnyTimeCostsNoDecision(t *testing.T) {
	runSeeds(t, func(c *cluster) {
		// One decision starts each second, so the fault finds one in every phase.
		var trials []*trial
		for second := range 26 {
			trials = append(trials, c.openRandom())
			c.advance(time.Second)
			if second != 19 {
				continue
			}
			relay, faultKind := c.drawStation(3), c.random.IntN(4)
			switch faultKind {
			case 0:
				c.stations[relay] = nil
			case 1:
				c.start(relay)
			case 2:
				c.isCut[path{relay, c.drawStation(9)}] = true
			default:
				c.isCut[path{c.drawStation(9), relay}] = true
			}
			c.Logf("fault kind %d at relay %d, cuts %v", faultKind, relay, c.isCut)
		}
		c.advance(testDeadline + 10*time.Second)
		for number, trial := range trials {
			for _, m := range trial.members {
				// A member whose result is delivered, and that cannot hear its relay, asks the others itself.
				relay := trial.offer.Route[trial.offer.Route.FindAssignment(m.index)].Relay
				if c.isCut[path{relay, trial.offer.Spec.Members[m.index]}] && m.level >= trial.threshold {
					continue
				}
				name := fmt.Sprintf("results known to member %d of decision %d with route %v, at level %d of %d", m.index, number, trial.offer.Route, m.level, trial.threshold)
				require.Equal(c, protocol.AllMembers(len(trial.members)), m.switched, name)
			}
		}
	})
}

func TestChangingFaultsNeverCreateAnUnclaimedLevel(t *testing.T) {
	runSeeds(t, func(c *cluster) {
		var trials []*trial
		for range 40 {
			switch c.random.IntN(8) {
			case 0:
				c.start(c.drawStation(3))
			case 1:
				c.stations[c.drawStation(3)].node.AdvanceDrain(c.now, DrainHandingOver)
			case 2:
				c.stations[c.drawStation(3)].isFull = true
			case 3:
				c.setIsolated(c.drawStation(9), true)
			case 4, 5:
				clear(c.isCut)
			default:
				for range 8 {
					c.isCut[path{c.drawStation(3), c.drawStation(9)}] = true
				}
			}
			trials = append(trials, c.openRandom())
			c.advance(time.Duration(c.random.Int64N(int64(time.Second))))
		}
		clear(c.isCut)
		c.advance(testDeadline)
		var highest protocol.Level
		for _, trial := range trials {
			highest = max(highest, trial.members[0].level)
		}
		if highest < 2 {
			c.Fatalf("the highest level is %d, so the run has checked too little", highest)
		}
	})
}
