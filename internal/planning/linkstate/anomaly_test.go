package linkstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/require"
)

const (
	faultDelay = 300 * time.Millisecond
	// detectionTime is enough for idle stations to notice a change, and to tell each other.
	detectionTime = 3 * keepaliveInterval
)

func (c *cluster) requireUsualClass() {
	c.Helper()
	for _, s := range c.stations {
		class, name := s.conditions.Classes[0], fmt.Sprint(" of the class at station ", s.self.ID)
		require.Near(c, "the mean"+name, class.Mean.Seconds(), maxJitter.Seconds()/2, 0.002)
		require.Near(c, "the deviation"+name, class.Deviation.Seconds(), 0.3*maxJitter.Seconds(), 0.002)
		require.Near(c, "the sync"+name, class.Sync.Seconds(), usualSync.Seconds(), 0.001)
	}
}

func (c *cluster) requireNoAnomaly() {
	c.Helper()
	for _, s := range c.stations {
		if len(s.conditions.Anomalies) > 0 {
			c.Fatalf("station %d has the anomalies %+v", s.self.ID, s.conditions.Anomalies)
		}
	}
}

// requireRelay checks the relay that each of observers chooses for the first cell.
func (c *cluster) requireRelay(observers []*station, expected *station) {
	c.Helper()
	for _, s := range observers {
		require.Equal(c, fmt.Sprint("the relay at station ", s.self.ID), s.conditions.ChooseRelay(c.cells[0][2].self).ID, expected.self.ID)
	}
}

func TestSlowLinkIsAnAnomalyOfItsStationAndNotOfItsClass(t *testing.T) {
	// With a longer delay the link would time out, and miss the first measurement.
	const delay = 40 * time.Millisecond
	for name, start := range map[string]func(testing.TB) *cluster{"from the start": newCluster, "after the first measurement": startCluster} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			slow, healthy := c.cells[0][2], c.cells[0][3]
			slow.addedDelay = delay
			c.advance(2 * time.Minute)
			c.requireUsualClass()
			for _, s := range []*station{healthy, c.cells[1][2]} {
				require.Near(t, "the delay of the slow station", s.conditions.GetAnomaly(slow.self.ID).Delay.Seconds(), delay.Seconds(), 0.008)
				require.Equal(t, "the anomaly of a healthy station", s.conditions.GetAnomaly(healthy.self.ID), wire.Anomaly{})
			}
			slow.addedDelay = 0
			c.advance(detectionTime)
			c.requireNoAnomaly()
		})
	}
}

func TestSlowDiskIsAnAnomalyOfItsStationAndNotOfItsClass(t *testing.T) {
	c := startCluster(t)
	slow := c.cells[0][2]
	for range 10 * syncMemory {
		slow.RecordSync(usualSync + faultDelay)
	}
	c.advance(detectionTime)
	c.requireUsualClass()
	require.Near(t, "the added sync time", c.cells[1][2].conditions.GetAnomaly(slow.self.ID).Sync.Seconds(), faultDelay.Seconds(), 0.03)
}

func TestAnomalyNeedsLastingOutliersAndEndsWithOneUsualSample(t *testing.T) {
	c := startCluster(t)
	relay, member := c.cells[0][0], c.cells[0][2]
	for _, step := range []struct {
		after, excess time.Duration
		anomalyCount  int
	}{{0, time.Second, 0}, {minSlowTime / 2, time.Second, 0}, {minSlowTime / 2, time.Second, 1}, {time.Minute, time.Second, 1}, {0, 2 * maxJitter, 0}} {
		c.now.Mono += step.after
		relay.RecordRoundTrip(c.now, relay.config.Transport.FindLink(member.self.ID), transport.RoundTrip{Elapsed: step.excess, IsUndisturbed: true})
		require.Equal(t, fmt.Sprintf("the number of anomalies after %+v", step), len(relay.listOwnAnomalies()), step.anomalyCount)
	}
}

func TestSecondaryRelayReplacesALostOrSlowRelayUntilItRecovers(t *testing.T) {
	for name, fault := range map[string]*station{"lost": {isCut: true}, "slow": {addedDelay: faultDelay}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			relay, secondaryRelay := c.cells[0][0], c.cells[0][1]
			relay.isCut, relay.addedDelay = fault.isCut, fault.addedDelay
			c.advance(detectionTime)
			c.requireRelay(c.cells[0][1:], secondaryRelay)
			c.requireRelay(c.cells[1], secondaryRelay)
			c.requireUsualClass()
			relay.isCut, relay.addedDelay = false, 0
			c.advance(detectionTime)
			c.requireRelay(c.stations, relay)
			c.requireNoAnomaly()
		})
	}
}

func TestFaultOfAWholeCellKeepsItsRelayAndSparesOtherCells(t *testing.T) {
	for name, fault := range map[string]*station{"lost": {isCut: true}, "slow": {addedDelay: faultDelay}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			for _, s := range c.cells[0] {
				s.isCut, s.addedDelay = fault.isCut, fault.addedDelay
			}
			c.advance(detectionTime)
			c.requireRelay(c.stations, c.cells[0][0])
			c.requireUsualClass()
			observer := c.cells[1][2]
			anomaly := observer.conditions.GetAnomaly(c.cells[0][2].self.ID)
			require.Equal(t, "IsUnreachable in the faulty cell", anomaly.IsUnreachable, fault.isCut)
			require.Near(t, "the delay in the faulty cell", anomaly.Delay.Seconds(), fault.addedDelay.Seconds(), 0.03)
			require.Equal(t, "the anomaly in the other cell", observer.conditions.GetAnomaly(observer.self.ID), wire.Anomaly{})
		})
	}
}
