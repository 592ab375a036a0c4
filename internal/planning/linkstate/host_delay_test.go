package linkstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// usualExcess is the mean of a round trip's four crossings.
const usualExcess = 2 * maxJitter

// runBusyRelay has the relay of the first cell fill half of its link for 3 s, with round trips that are longer by delay.
// hostDelay is the part of that in the hosts. It returns the relay's lowest estimate of its capacity.
func (c *cluster) runBusyRelay(delay, hostDelay time.Duration) (lowestShare float64) {
	relay, lowestShare := c.cells[0][0], 1.0
	relay.config.AddLoad = func(_ time.Duration, advert *wire.Advert) { advert.Sharing = 1 }
	for step := range 600 {
		l := relay.config.Transport.FindLink(c.cells[0][1+step%(cellSize-1)].self.ID)
		relay.config.Scheduler.RecordSent(c.now.Mono, 300, true)
		relay.RecordRoundTrip(c.now, l, transport.RoundTrip{Elapsed: usualExcess + delay, HostDelay: hostDelay})
		c.step(relay)
		c.advance(5 * time.Millisecond)
		lowestShare = min(lowestShare, relay.config.Scheduler.GetCapacityShare())
	}
	return lowestShare
}

func TestBusyHostLengthensPlansAndLowersNoCapacity(t *testing.T) {
	const delay = 100 * time.Millisecond
	require.Less(t, startCluster(t).runBusyRelay(delay, 0), 0.6, "the capacity with that delay on the links")

	c := startCluster(t)
	require.EqualValues(t, 1, c.runBusyRelay(delay, delay), "the capacity with that delay in the hosts")
	member := c.cells[0][2]
	for _, s := range []*station{member, c.cells[1][2]} {
		anomaly := s.conditions.GetAnomaly(member.self.ID)
		require.InDelta(t, delay.Seconds(), anomaly.Sync.Seconds(), delay.Seconds()/3, "the host delay in the anomaly")
		require.Zero(t, anomaly.Delay, "the link delay in the anomaly")
		require.True(t, s.conditions.IsHostBusy(member.self.ID))
		require.False(t, s.conditions.IsHostBusy(c.cells[1][3].self.ID), "IsHostBusy of the other cell")
	}
	c.advance(busyHostMemory / 2)
	require.True(t, member.conditions.WasHostBusy, "WasHostBusy soon after the load")
	require.False(t, c.cells[1][2].conditions.WasHostBusy, "WasHostBusy in the other cell")
	c.advance(time.Minute - busyHostMemory/2)
	c.requireNoAnomaly()
	require.False(t, member.conditions.WasHostBusy, "WasHostBusy a minute after the load")
}

func TestStallsOfAnIdleHostStartNoProbes(t *testing.T) {
	countDatagrams := func(stall time.Duration) uint64 {
		c := startCluster(t)
		relay := c.cells[0][0]
		before := relay.config.Transport.GetCounters().DatagramsSent
		for step := range 6 {
			l := relay.config.Transport.FindLink(c.cells[0][1+step%2].self.ID)
			relay.RecordRoundTrip(c.now, l, transport.RoundTrip{Elapsed: usualExcess + stall, HostDelay: stall, IsQuiet: true, IsUndisturbed: true})
			c.advance(10 * time.Second)
		}
		return relay.config.Transport.GetCounters().DatagramsSent - before
	}
	require.InEpsilon(t, countDatagrams(0), countDatagrams(2*time.Second), 0.2, "the datagrams of a minute")
}

func TestRisingHostDelayPredictsSlowerLevelsUntilItIsSteady(t *testing.T) {
	const delay = 4 * time.Millisecond
	c := startCluster(t)
	relay := c.cells[0][0]
	c.runBusyRelay(minHostDelayRise, minHostDelayRise)
	require.Zero(t, relay.conditions.HostGrowth, "HostGrowth on an idle host")
	c.runBusyRelay(delay, delay)
	require.Greater(t, relay.conditions.HostGrowth, 0.25, "HostGrowth 3 s after the rise")
	relay.config.Scheduler.SetLoss(0.2)
	require.InDelta(t, 0.2, relay.config.Scheduler.GetHostScale(25*delay), 0.05, "the host scale")
	for range 4 {
		c.runBusyRelay(delay, delay)
	}
	require.Zero(t, relay.conditions.HostGrowth, "HostGrowth 15 s after the rise")
}
