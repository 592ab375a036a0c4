package linkstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

func TestFewSamplesOfTheOwnClassDoNotHideTheJitterOfAnother(t *testing.T) {
	c := newCluster(t)
	relay, secondaryRelay := c.cells[0][0], c.cells[0][1]
	var stations []fleet.Station
	for _, s := range c.stations {
		station := *s.self
		relay.ensurePeer(station.ID).delay.usual = moments{variance: 0.05, weight: 16}
		if s != relay && s != secondaryRelay {
			station.Link.Class, relay.ensurePeer(station.ID).delay.usual.variance = "other", 0.023
		}
		stations = append(stations, station)
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	relay.config.Transport.SetFleet(relay.self, f, nil)
	relay.conditions.Placement = placement.Get(f)
	if deviation := relay.delays.measureClasses()[1].Deviation.Seconds(); deviation < 0.066 {
		t.Errorf("the deviation of the other class is %g s, expected at least the true 0.066 s", deviation)
	}
}

// For a moment such round trips would give each level of a plan seconds.
func TestFramesThatAnOutageHasHeldAreNoDelayOfTheLink(t *testing.T) {
	c := startCluster(t)
	relay, member := c.cells[0][0], c.cells[0][2]
	getHighestDelay := func(duration time.Duration) (delay time.Duration) {
		for range duration / monitorPeriod {
			c.advance(monitorPeriod)
			delay = max(delay, relay.conditions.GetAnomaly(member.self.ID).Delay)
		}
		return delay
	}
	member.addedDelay = 1500 * time.Millisecond
	relay.config.Transport.FindLink(member.self.ID).Announce(c.now)
	shortDelay := getHighestDelay(4 * time.Second)
	member.addedDelay = 0
	require.Zero(t, max(shortDelay, getHighestDelay(20*time.Second)), "the anomaly of a delay that lasts 4 s")
	member.addedDelay = 1500 * time.Millisecond
	require.Greater(t, getHighestDelay(30*time.Second), 1400*time.Millisecond, "the anomaly of a lasting delay")
}
