package linkmodel

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// A payload of 972 bytes takes 8 ms on these links and 2 ms at these towers.
const (
	testPayloadBytes = 972
	testScenario     = `duration: 0s
network: {loss: 0}
fleet: {stations: 40, towers: 2, wired_relays: 1, queue: 20ms, links: [{delay: 20ms, jitter: 0s, rate: 1Mbit}]}`
	idleDelay  = 60 * time.Millisecond
	wiredRelay = 40
)

// newTestNetwork returns a network and the stations of its two towers.
func newTestNetwork(t *testing.T, overrides ...string) (n *Network, west, east []int) {
	t.Helper()
	parsed, err := scenario.Parse([]byte(testScenario), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	world := parsed.Expand()
	return New(world), world.Towers[0].Stations, world.Towers[1].Stations
}

func carryDatagram(n *Network, now time.Duration, from, to int) (Delivery, Drop) {
	d := Datagram{From: from, To: to, PayloadBytes: testPayloadBytes}
	sender := n.Shards()[n.GetShardIndex(from)]
	at, drop := sender.Send(now, d)
	if drop == NotDropped {
		at, drop = sender.CrossUp(at, d)
	}
	if drop != NotDropped {
		return Delivery{}, drop
	}
	return n.Shards()[n.GetShardIndex(to)].CrossDown(at, d)
}

func expectPath(t *testing.T, n *Network, now time.Duration, from, to int, expectedDelay time.Duration, expectedDrop Drop) {
	t.Helper()
	delivery, drop := carryDatagram(n, now, from, to)
	if drop != expectedDrop || drop == NotDropped && delivery.At-now != expectedDelay {
		t.Errorf("%d to %d at %v: delay %v and drop %v, expected %v and %v", from, to, now, delivery.At-now, drop, expectedDelay, expectedDrop)
	}
}

func TestIdlePathDelay(t *testing.T) {
	n, west, east := newTestNetwork(t)
	expectPath(t, n, 0, west[0], east[0], idleDelay, NotDropped)
	expectPath(t, n, time.Second, west[0], west[1], idleDelay, NotDropped)
	expectPath(t, n, 2*time.Second, west[0], wiredRelay, 35*time.Millisecond+8*time.Microsecond, NotDropped)
	if _, drop := n.Shards()[0].Send(3*time.Second, Datagram{west[0], east[0], MaxPayloadBytes + 1}); drop != DropOversize {
		t.Errorf("oversize datagram: drop %v", drop)
	}
	counters := n.Shards()[0].TakeCounters()
	if counters.Datagrams != 4 || counters.Bytes != 3000+1229 || counters.UplinkBusy != 6*time.Millisecond || counters.GetDropsByName()["oversize"] != 1 {
		t.Errorf("counters are %+v", counters)
	}
}

func TestQueuesDelayAndThenDrop(t *testing.T) {
	for expected, test := range map[Drop]struct {
		getPair      func(west, east []int, i int) (from, to int)
		spacing      time.Duration
		deliverCount int
	}{
		DropSenderQueue:   {func(w, e []int, i int) (int, int) { return w[0], e[i] }, 8 * time.Millisecond, 3},
		DropUplinkQueue:   {func(w, e []int, i int) (int, int) { return w[i], e[i] }, 2 * time.Millisecond, 11},
		DropDownlinkQueue: {func(_, e []int, i int) (int, int) { return wiredRelay, e[i] }, 2 * time.Millisecond, 11},
		DropReceiverQueue: {func(w, e []int, i int) (int, int) { return w[i], e[0] }, 8 * time.Millisecond, 4},
	} {
		n, west, east := newTestNetwork(t)
		from, to := test.getPair(west, east, 0)
		first, _ := carryDatagram(n, 0, from, to)
		for i := 1; i < test.deliverCount; i++ {
			from, to = test.getPair(west, east, i)
			expectPath(t, n, 0, from, to, first.At+time.Duration(i)*test.spacing, NotDropped)
		}
		from, to = test.getPair(west, east, test.deliverCount)
		expectPath(t, n, 0, from, to, 0, expected)
	}
}

func TestLossJitterAndDuplication(t *testing.T) {
	n, west, east := newTestNetwork(t, "network={loss: 0.2, duplicate: 0.1}", "fleet.links.0.jitter=10ms")
	const sendCount = 50_000
	var deliveredCount, duplicateCount, extraSeconds float64
	for i := range time.Duration(sendCount) {
		if delivery, drop := carryDatagram(n, i*time.Second, west[0], east[0]); drop == NotDropped {
			deliveredCount++
			extraSeconds += (delivery.At - i*time.Second - idleDelay).Seconds()
			if delivery.DuplicateAt != 0 {
				duplicateCount++
			}
		}
	}
	require.InDelta(t, 0.2, 1-deliveredCount/sendCount, 0.006, "loss")
	require.InDelta(t, 0.1, duplicateCount/deliveredCount, 0.006, "duplicate share")
	require.InDelta(t, 0.010, extraSeconds/deliveredCount, 0.0002, "mean jitter of two links")
}

func TestFadesAreExponential(t *testing.T) {
	const burst, loss, step, stepCount = 300 * time.Millisecond, 0.1, 2 * time.Millisecond, 5_000_000
	var l link
	var lengths []time.Duration
	var length, fadedTime time.Duration
	for i := range time.Duration(stepCount) {
		isFaded := l.drawLoss(&l.up, i*step, loss, burst) == DropFade
		// The other direction samples rarely, so it agrees only if the state has no memory.
		if i%997 == 0 && isFaded != (l.drawLoss(&l.down, i*step, loss, burst) == DropFade) {
			t.Fatalf("the directions disagree at %v", i*step)
		}
		if isFaded {
			length, fadedTime = length+step, fadedTime+step
		} else if length > 0 {
			lengths, length = append(lengths, length), 0
		}
	}
	slices.Sort(lengths)
	require.InDelta(t, loss, float64(fadedTime)/float64(stepCount*step), 0.007, "faded share")
	require.InDelta(t, burst.Seconds(), fadedTime.Seconds()/float64(len(lengths)), 0.02, "mean fade")
	require.InDelta(t, burst.Seconds()*math.Ln2, lengths[len(lengths)/2].Seconds(), 0.02, "median fade")
}

func TestFaults(t *testing.T) {
	_, west, east := newTestNetwork(t)
	a, b := west[0], east[0]
	type spec = scenario.FaultSpec
	for _, test := range []struct {
		fault             scenario.Fault
		delay             time.Duration
		forward, backward Drop
	}{
		{scenario.Fault{FaultSpec: spec{Kind: scenario.FaultTowerOutage}, Towers: []int{0}}, 0, DropTowerOutage, DropTowerOutage},
		{scenario.Fault{FaultSpec: spec{Kind: scenario.FaultStationOutage}, Stations: []int{b}}, 0, DropStationOutage, DropStationOutage},
		{scenario.Fault{FaultSpec: spec{Kind: scenario.FaultStationOutage}, Stations: west[1:]}, idleDelay, NotDropped, NotDropped},
		{scenario.Fault{FaultSpec: spec{Kind: scenario.FaultLinkCut, Share: 1}}, 0, DropLinkCut, DropLinkCut},
		{scenario.Fault{FaultSpec: spec{Kind: scenario.FaultLinkCut, OneWay: true}, Stations: []int{b, a}}, idleDelay, NotDropped, DropLinkCut},
		{scenario.Fault{FaultSpec: spec{Kind: scenario.FaultPartition}, Stations: west}, 0, DropPartition, DropPartition},
		{scenario.Fault{FaultSpec: spec{Kind: scenario.FaultPartition}, Stations: []int{a, b}}, idleDelay, NotDropped, NotDropped},
		{scenario.Fault{FaultSpec: spec{Kind: scenario.FaultPartition, OneWay: true}, Stations: west}, idleDelay, DropPartition, NotDropped},
		{scenario.Fault{FaultSpec: spec{Kind: scenario.FaultLoss, Loss: 1}}, 0, DropLoss, DropLoss},
		{scenario.Fault{FaultSpec: spec{Kind: scenario.FaultDelay, Delay: time.Second}, Towers: []int{1}}, idleDelay + time.Second, NotDropped, NotDropped},
		{scenario.Fault{FaultSpec: spec{Kind: scenario.FaultTowerRate, Rate: 400_000}, Towers: []int{1}}, idleDelay + 18*time.Millisecond, NotDropped, NotDropped},
	} {
		t.Run(string(test.fault.Kind), func(t *testing.T) {
			n, _, _ := newTestNetwork(t)
			test.fault.At, test.fault.For = 10*time.Second, 10*time.Second
			n.AddFault(test.fault)
			expectPath(t, n, 9*time.Second, a, b, idleDelay, NotDropped)
			expectPath(t, n, 10*time.Second, a, b, test.delay, test.forward)
			expectPath(t, n, 15*time.Second, b, a, test.delay, test.backward)
			expectPath(t, n, 20*time.Second, a, b, idleDelay, NotDropped)
		})
	}
}

func TestOverlappingFaultsAndRemoval(t *testing.T) {
	n, west, east := newTestNetwork(t, "faults=[{kind: delay, at: 0s, for: 4s, count: 2, delay: 1ms}, {kind: delay, at: 2s, for: 4s, count: 2, delay: 2ms}]")
	n.ScheduleFaults(10 * time.Second)
	for second, extra := range []time.Duration{0, 2, 2, 6, 6, 4, 4, 0} {
		expectPath(t, n, time.Duration(9+second)*time.Second, west[0], east[0], idleDelay+extra*time.Millisecond, NotDropped)
	}
	id := n.AddFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultTowerOutage, For: time.Hour}, Towers: []int{1}})
	expectPath(t, n, 20*time.Second, west[0], east[0], 0, DropTowerOutage)
	n.RemoveFaults(func(fault ScheduledFault) bool { return fault.ID == id })
	expectPath(t, n, 21*time.Second, west[0], east[0], idleDelay, NotDropped)
}

func TestNATAdmitsOnlyRecentPeers(t *testing.T) {
	n, west, east := newTestNetwork(t, "fleet.links.0.nat_timeout=30s")
	expectPath(t, n, 0, west[0], east[0], 0, DropNAT)
	// That datagram opened the sender's NAT for its receiver, and for no other peer.
	expectPath(t, n, time.Second, east[1], west[0], 0, DropNAT)
	expectPath(t, n, 29*time.Second, east[0], west[0], idleDelay, NotDropped)
	expectPath(t, n, 30*time.Second, east[0], west[0], 0, DropNAT)
	expectPath(t, n, 31*time.Second, west[0], wiredRelay, 35*time.Millisecond+8*time.Microsecond, NotDropped)

	const datagramBytes = testPayloadBytes + HeaderBytes
	if sent, received := n.Shards()[0].TakeLinkBytes(west[0]); sent != 2*datagramBytes || received != datagramBytes {
		t.Errorf("the station sent %d and received %d bytes, expected 2 datagrams and 1", sent, received)
	}
}
