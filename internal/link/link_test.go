package link

import (
	"math"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

func TestNewestValueArrivesOnItsOwnStream(t *testing.T) {
	const streamCount, levelsPerStream = 8, 1000
	for seed := range byte(40) {
		c := newTestChannel(t, seed)
		c.loss, c.duplication, c.jitter = float64(seed%5)*0.15, 0.2, time.Duration(seed%4)*100*time.Millisecond
		// The streams have disjoint level ranges, so a value on the wrong stream is detected.
		var streams [streamCount]*Stream
		for number := range streams {
			streams[number] = c.open(number, protocol.Level(number*levelsPerStream+1))
		}
		for range 200 {
			s := streams[c.random.IntN(streamCount)]
			c.setLevel(s, s.update.Level+1)
			if c.random.IntN(50) == 0 {
				c.restart(c.receiver)
			}
			c.run(time.Duration(c.random.IntN(100)) * time.Millisecond)
		}
		for number, s := range streams {
			c.waitForLevel(number, s.update.Level)
		}
	}
}

func TestReceiverRestartRebindsOpenStreamsOnly(t *testing.T) {
	c := newTestChannel(t, 1)
	c.open(0, 7)
	closed := c.open(1, 8)
	c.run(5 * time.Second)
	closed.Close()
	c.restart(c.receiver)
	c.waitForLevel(0, 7)
	c.run(5 * time.Second)
	if len(c.receiver.values) != 1 || c.sender.restartCount != 1 {
		t.Errorf("values %v after %d reported restarts, expected stream 0 alone and 1 restart", c.receiver.values, c.sender.restartCount)
	}
}

func TestSenderRestartDoesNotReuseBindings(t *testing.T) {
	for seed := range byte(30) {
		c := newTestChannel(t, seed)
		c.duplication, c.jitter = 0.5, time.Second
		c.sendContinuously(c.open(0, 1), 4*time.Second)
		c.restart(c.sender)
		// The new process uses handle 1 again while frames of the old one are in flight.
		c.open(1, 5000)
		c.waitForLevel(1, 5000)
		if level := c.receiver.values[0]; level == 0 || level == 5000 {
			t.Fatalf("seed %d: the stream of the old process has level %d", seed, level)
		}
	}
}

func TestOneWayCutIsSuspectedAndRecovers(t *testing.T) {
	for _, cutSource := range []fleet.StationID{1, 2} {
		c := newTestChannel(t, 1)
		s := c.open(0, 1)
		if c.runUntil(time.Minute, func() bool { return !c.getLink().IsReachable() }) {
			t.Fatal("the peer is suspected without a cut")
		}
		var reported []bool
		c.sender.onPeerChanged = func(clock.Now) { reported = append(reported, c.getLink().IsReachable()) }
		c.shouldDrop = func(from *testNode) bool { return from.id == cutSource }
		c.waitUntil("suspicion", func() bool { return len(reported) > 0 })
		c.setLevel(s, 2)
		c.run(time.Minute)
		c.shouldDrop = nil
		c.waitForLevel(0, 2)
		if len(reported) != 2 || reported[0] || !reported[1] {
			t.Errorf("cut from station %d: reachability %v, expected [false true]", cutSource, reported)
		}
	}
}

func TestDrainingPeerIsReachableAndCannotRelay(t *testing.T) {
	c := newTestChannel(t, 1)
	c.open(0, 1)
	c.waitForLevel(0, 1)
	c.receiver.Drain()
	c.waitUntil("the draining flag", func() bool { return !c.getLink().CanRelay() && c.getLink().IsReachable() })
	c.restart(c.receiver)
	c.waitUntil("a usable relay after the restart", c.getLink().CanRelay)
}

func TestIdleLinkSetsNoTimer(t *testing.T) {
	for _, loss := range []float64{0, 0.3, 1} {
		c := newTestChannel(t, 1)
		c.loss = loss
		s := c.open(0, 1)
		s.Finish(c.getNow(), wire.Update{Kind: wire.UpdateLevel, Level: 2}, testInterval)
		c.getLink().SendControl(c.getNow(), []byte("query"))
		c.run(30 * time.Second)
		if isDelivered := loss < 1; s.isClosed != isDelivered || (c.receiver.values[0] == 2) != isDelivered {
			t.Errorf("loss %v: stream closed %t, values %v", loss, s.isClosed, c.receiver.values)
		}
		s.Close()
		c.run(30 * time.Second)
		if c.sender.wakeAt != clock.Never || c.receiver.wakeAt != clock.Never || len(c.getLink().streams) != 0 {
			t.Errorf("loss %v: wakeups at %v and %v, %d streams", loss, c.sender.wakeAt, c.receiver.wakeAt, len(c.getLink().streams))
		}
	}
}

func TestMoreStreamsThanOneFrameArriveWithinNominalRate(t *testing.T) {
	const streamCount = 3000
	c := newTestChannel(t, 1)
	c.loss, c.jitter = 0.2, 30*time.Millisecond
	// A faster peer leaves the sender's own rate as the only limit.
	peer := *c.getLink().peer
	peer.Link.Rate = fleet.Gbit
	c.getLink().peer = &peer
	for number := range streamCount {
		c.open(number, protocol.Level(number*7919%protocol.MaxRounds+1))
	}
	const burstBytes = 1500
	for range 20 {
		before := c.sender.GetCounters().BytesSent
		c.run(time.Second)
		if sent := c.sender.GetCounters().BytesSent - before; float64(sent) > testRate.BytesPerSecond()+burstBytes {
			t.Fatalf("%d bytes in one second, above the nominal %v", sent, testRate.BytesPerSecond())
		}
	}
	for number := range streamCount {
		c.waitForLevel(number, protocol.Level(number*7919%protocol.MaxRounds+1))
	}
}

func TestIndependentLossIsMeasuredWithoutFade(t *testing.T) {
	for _, loss := range []float64{0, 0.1, 0.4} {
		c := newTestChannel(t, 1)
		c.loss, c.duplication, c.jitter = loss, 0.1, 30*time.Millisecond
		c.sendContinuously(c.open(0, 1), time.Minute)
		if usage := c.receiver.GetUsage(c.getNow()); math.Abs(usage.Loss-loss) > 0.04 || usage.Fade != 0 {
			t.Errorf("loss %v: measured loss %.3f and fade %v", loss, usage.Loss, usage.Fade)
		}
	}
}

func TestFadeIsMeasured(t *testing.T) {
	const meanFade = 300 * time.Millisecond
	c := newTestChannel(t, 1)
	isFading, changeAt := true, time.Duration(0)
	c.shouldDrop = func(*testNode) bool {
		for changeAt <= c.mono {
			mean := 4 * meanFade
			if isFading = !isFading; isFading {
				mean = meanFade
			}
			changeAt += clock.Scale(mean, c.random.ExpFloat64())
		}
		return isFading
	}
	c.sendContinuously(c.open(0, 1), 3*time.Minute)
	if fade := c.receiver.GetUsage(c.getNow()).Fade; fade < meanFade/3 || fade > 3*meanFade {
		t.Errorf("measured fade %v, expected about %v", fade, meanFade)
	}
}

func TestAckCounterWraps(t *testing.T) {
	c := newTestChannel(t, 1)
	c.loss, c.jitter = 0.1, 30*time.Millisecond
	c.sender.onPeerChanged = func(clock.Now) { t.Errorf("the peer was suspected at %v", c.mono) }
	s := c.open(0, 1)
	for c.sender.sessions.GetNextCounter(c.receiver.id) < math.MaxUint16+500 {
		c.sendContinuously(s, time.Second)
	}
	s.Finish(c.getNow(), wire.Update{Kind: wire.UpdateLevel, Level: 5000}, testInterval)
	c.waitForLevel(0, 5000)
	c.waitUntil("the last acknowledgement", func() bool { return s.isClosed })
}

// In a one-way cut the peer repeats one acknowledgement, whose 16 bits come to match a newer frame.
func TestStaleAckDoesNotConfirmValueAfterWrap(t *testing.T) {
	c := newTestChannel(t, 1)
	s := c.open(0, 1)
	c.openOn(c.receiver.GetLink(c.sender.id), 0, 1)
	c.run(5 * time.Second)
	c.shouldDrop = func(from *testNode) bool { return from == c.sender }
	c.setLevel(s, 2)
	for c.sender.sessions.GetNextCounter(c.receiver.id) < math.MaxUint16+500 {
		c.run(time.Minute)
	}
	c.shouldDrop = nil
	c.waitForLevel(0, 2)
}

func TestClosedStreamsOfDeadPeerAreFreed(t *testing.T) {
	c := newTestChannel(t, 1)
	c.loss = 1
	c.open(0, 1)
	for number := range 1000 {
		c.open(number, 1).Close()
		c.run(100 * time.Millisecond)
	}
	if l := c.getLink(); len(l.streams)+len(l.queued) > 100 {
		t.Errorf("%d listed and %d queued streams, with 1 open", len(l.streams), len(l.queued))
	}
}

func TestAckDoesNotDiscardQueuedControlMessages(t *testing.T) {
	const messageCount = 4
	c := newTestChannel(t, 1)
	for range messageCount {
		c.getLink().SendControl(c.getNow(), []byte(strings.Repeat("m", maxBodyBytes*2/3)))
	}
	c.waitUntil("every message on a lossless channel", func() bool { return len(c.receiver.messages) == messageCount })
}

func TestLocalStreamOpenedInTransmitIsDeliveredAtOnce(t *testing.T) {
	c := newTestChannel(t, 1)
	c.loss = 1
	var openedAt time.Duration
	c.sender.onPeerChanged = func(now clock.Now) {
		openedAt = now.Mono
		c.openOn(c.sender.GetLink(c.sender.id), 1, 9)
	}
	c.open(0, 1)
	c.waitUntil("the local value", func() bool { return c.sender.values[1] == 9 })
	if c.mono != openedAt {
		t.Errorf("the local value waited %v for an unrelated timer", c.mono-openedAt)
	}
}

func TestExpiredNATMappingFallsBackToFleetAddress(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c := newTestChannel(t, 1)
		c.receiver.natAddress = netip.MustParseAddrPort("127.0.0.1:9000")
		c.open(0, 1).Finish(c.getNow(), wire.Update{Kind: wire.UpdateLevel, Level: 2}, testInterval)
		c.run(time.Minute)
		if address := c.getLink().address; address != c.receiver.natAddress {
			t.Fatalf("learned address %v, expected %v", address, c.receiver.natAddress)
		}
		if c.receiver.natAddress = (netip.AddrPort{}); isRestarted {
			c.restart(c.receiver)
		}
		c.open(1, 3)
		c.waitForLevel(1, 3)
	}
}

func TestRemovedPeerIsForgottenAndMayRejoin(t *testing.T) {
	c := newTestChannel(t, 1)
	setFleet := func(f *fleet.Fleet) {
		c.sender.SetFleet(c.getNow(), f.FindByID(c.sender.id), f, c.sender.sessions.SetFleet(f, c.sender.key))
	}
	removedLink, removedStream := c.getLink(), c.open(0, 1)
	c.waitForLevel(0, 1)
	reduced, err := fleet.New(c.fleet.Stations()[:1])
	requireNoError(t, err)
	setFleet(reduced)
	if peers := c.sender.ListPeers(c.getNow()); len(peers) != 0 || removedLink.IsReachable() || c.getLink() != nil {
		t.Fatalf("the removed station is still a peer: %+v", peers)
	}
	setFleet(c.fleet)
	// Both streams have handle 1.
	c.open(1, 5)
	c.setLevel(removedStream, 9)
	c.run(10 * time.Second)
	if values := c.receiver.values; values[0] != 1 || values[1] != 5 {
		t.Errorf("values %v, expected level 1 on stream 0 and level 5 on stream 1", values)
	}
}
