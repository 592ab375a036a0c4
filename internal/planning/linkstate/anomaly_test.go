package linkstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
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
		require.InDelta(c, maxJitter.Seconds()/2, class.Mean.Seconds(), 0.002, "the mean"+name)
		require.InDelta(c, 0.3*maxJitter.Seconds(), class.Deviation.Seconds(), 0.002, "the deviation"+name)
		require.InDelta(c, usualSync.Seconds(), class.Sync.Seconds(), 0.001, "the sync"+name)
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
		require.Equal(c, expected.self.ID, s.conditions.ChooseRelay(c.cells[0][2].self).ID, fmt.Sprint("the relay at station ", s.self.ID))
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
				require.InDelta(t, delay.Seconds(), s.conditions.GetAnomaly(slow.self.ID).Delay.Seconds(), 0.008, "the delay of the slow station")
				require.Equal(t, wire.Anomaly{}, s.conditions.GetAnomaly(healthy.self.ID), "the anomaly of a healthy station")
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
	require.InDelta(t, faultDelay.Seconds(), c.cells[1][2].conditions.GetAnomaly(slow.self.ID).Sync.Seconds(), 0.03, "the added sync time")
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
		require.Equal(t, step.anomalyCount, len(relay.listOwnAnomalies()), fmt.Sprintf("the number of anomalies after %+v", step))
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
			require.Equal(t, fault.isCut, anomaly.IsUnreachable, "IsUnreachable in the faulty cell")
			require.InDelta(t, fault.addedDelay.Seconds(), anomaly.Delay.Seconds(), 0.03, "the delay in the faulty cell")
			require.Equal(t, wire.Anomaly{}, observer.conditions.GetAnomaly(observer.self.ID), "the anomaly in the other cell")
		})
	}
}
