package transport

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

func makeLevel(level int) wire.Value {
	return wire.Value{Kind: wire.KindLevel, Level: protocol.Level(level)}
}

func (p *pair) openChannels(count int) (opened, accepted []*Channel) {
	for range count {
		first, second := p.openChannel()
		opened, accepted = append(opened, first), append(accepted, second)
	}
	p.advance(time.Second)
	return opened, accepted
}

func TestOneFrameCarriesManyValuesAndTheNextLevelCostsABit(t *testing.T) {
	const channelCount = 100
	p := newPair(t, 1, cellularLink, conditions{})
	opened, accepted := p.openChannels(channelCount)
	for level, maxBytesPerValue := range []float64{4, 1.0 / 8} {
		before := p.ends[0].GetCounters()
		for _, c := range opened {
			c.Set(p.now, makeLevel(level), scheduler.Demand{Interval: time.Millisecond})
		}
		p.advance(time.Second)
		for _, c := range accepted {
			require.Equal(t, makeLevel(level), c.GetReceived(), "the received value")
		}
		after := p.ends[0].GetCounters()
		require.EqualValues(t, 1, after.DatagramsSent-before.DatagramsSent, "the number of datagrams")
		if size, limit := after.BytesSent-before.BytesSent, 80+maxBytesPerValue*channelCount; float64(size) > limit {
			t.Errorf("level %d took %d bytes, expected at most %g", level, size, limit)
		}
	}
}

func TestWithdrawnValueFreesItsSlotForTheNextChannel(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	opened, accepted := p.openChannels(2)
	for level, c := range opened {
		c.Set(p.now, makeLevel(10*level), testDemand)
		require.Zero(t, c.out.slot, "the slot")
		p.advance(time.Second)
		c.Set(p.now, makeLevel(10*level+1), testDemand)
		p.advance(time.Second)
		c.Withdraw()
	}
	require.Equal(t, []wire.Value{makeLevel(1), makeLevel(11)}, []wire.Value{accepted[0].GetReceived(), accepted[1].GetReceived()}, "the received values")
}

func TestMessagesAreSentOnceWhileTheyFillMuchOfTheLink(t *testing.T) {
	const messageBytes, duration = 100, 10 * time.Second
	for interval, expectedCopies := range map[time.Duration]float64{100 * time.Millisecond: 3, 4 * time.Millisecond: 1} {
		p := newPair(t, 1, cellularLink, conditions{})
		p.openChannels(1)
		p.ends[0].SetLoss(scheduler.Loss{Probability: 0.2})
		var before Counters
		for elapsed := -duration; elapsed < duration; elapsed += interval {
			if elapsed == 0 {
				before = p.ends[0].GetCounters()
			}
			p.ends[0].link.SendMessage(p.now, make([]byte, messageBytes), scheduler.Demand{Interval: 10 * time.Millisecond, Assurance: 4}, 0)
			p.advance(interval)
		}
		after := p.ends[0].GetCounters()
		payloadBytes := float64(after.BytesSent-before.BytesSent) - float64(after.DatagramsSent-before.DatagramsSent)*scheduler.FrameBytes
		require.InDelta(t, expectedCopies, payloadBytes/messageBytes/float64(duration/interval), 0.3, "the copies of a message")
	}
}

func TestRepeatsInAFadeAreRareUntilTheAcknowledgementIsOverdue(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	opened, _ := p.openChannels(1)
	p.ends[0].SetLoss(scheduler.Loss{Probability: 0.1, Fade: 300 * time.Millisecond})
	p.ends[0].isCut = true
	opened[0].Set(p.now, makeLevel(1), scheduler.Demand{Interval: 10 * time.Millisecond, Assurance: 4})
	countFrames := func(duration time.Duration) uint64 {
		before := p.ends[0].countFrames()
		p.advance(duration)
		return p.ends[0].countFrames() - before
	}
	if count := countFrames(p.ends[0].link.GetTimeout() - time.Millisecond); count > 2 {
		t.Errorf("%d frames were sent before the timeout, expected at most 2", count)
	}
	p.advance(200 * time.Millisecond)
	require.InDelta(t, 30, float64(countFrames(600*time.Millisecond)), 1, "the number of frames in a later 600 ms")
}

func TestFramesInFlightStayWithinTheAcknowledgedRange(t *testing.T) {
	p := newPair(t, 1, fleet.Link{Rate: 10_000_000, Delay: 150 * time.Millisecond}, conditions{})
	opened, _ := p.openChannels(1)
	for level := range 500 {
		opened[0].Set(p.now, makeLevel(level), scheduler.Demand{})
		p.advance(2 * minSpacing)
		if count := p.ends[0].countFrames() - p.ends[0].link.ackedEnd; count > 64 {
			t.Fatalf("%d frames are in flight, expected at most 64", count)
		}
	}
}

// In fades every frame repeats an unacknowledged entry, and these do not fit one frame.
func TestRepeatedEntriesStarveNeitherMessagesNorNewValues(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	opened, accepted := p.openChannels(200)
	p.ends[0].SetLoss(scheduler.Loss{Probability: 0.1, Fade: time.Second})
	isDelivered := false
	p.handleEvent = func(_ int, event Event) { isDelivered = isDelivered || event.Kind == EventMessage }
	p.ends[1].isCut = true
	value, slow := wire.Value{Kind: wire.KindVotes, Members: 1 << 63}, scheduler.Demand{Interval: 10 * time.Second, Assurance: 4}
	p.advance(slow.Interval)
	for _, c := range opened {
		c.Set(p.now, value, slow)
	}
	p.ends[0].link.SendMessage(p.now, make([]byte, 1000), slow, 0)
	p.advance(300 * time.Millisecond)
	require.True(t, isDelivered, "isDelivered")
	for _, c := range accepted {
		require.Equal(t, value, c.GetReceived(), "the received value")
	}
}

func TestBacklogOnASlowLinkUsesLongFragments(t *testing.T) {
	p := newPair(t, 1, fleet.Link{Rate: 9600, Delay: 100 * time.Millisecond}, conditions{})
	p.openChannels(1)
	before := p.ends[0].GetCounters().BytesSent
	p.ends[0].link.SendMessage(p.now, make([]byte, MaxMessageBytes), scheduler.Demand{Interval: 50 * time.Millisecond}, 0)
	p.advanceUntil("the message is acknowledged", time.Minute, func() bool { return p.ends[0].link.GetQueuedBytes() == 0 })
	if size := p.ends[0].GetCounters().BytesSent - before; size > MaxMessageBytes*4/3 {
		t.Errorf("%d bytes were sent for a message of %d", size, MaxMessageBytes)
	}
}

func TestBacklogFillsASlowLinkWhateverItsInterval(t *testing.T) {
	const rate, messageCount = 32_000, 4
	p := newPair(t, 1, fleet.Link{Rate: rate, Delay: 100 * time.Millisecond}, conditions{})
	p.openChannels(1)
	for range messageCount {
		p.ends[0].link.SendMessage(p.now, make([]byte, MaxMessageBytes), scheduler.Demand{Slack: time.Second}, 0)
	}
	// Headers and the first frame's wait take less than half as long as the messages.
	timeout := clock.FromSeconds(1.5 * messageCount * MaxMessageBytes / scheduler.GetPacedRate(rate))
	p.advanceUntil("the messages are acknowledged", timeout, func() bool { return p.ends[0].link.GetQueuedBytes() == 0 })
}

func TestMessageDoesNotInterruptOneThatStartedEarly(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	p.openChannels(1)
	var delivered [][]byte
	p.handleEvent = func(_ int, event Event) {
		if event.Kind == EventMessage {
			delivered = append(delivered, bytes.Clone(event.Message))
		}
	}
	l, messages := p.ends[0].link, [][]byte{bytes.Repeat([]byte{1}, 2000), {2}}
	l.SendMessage(p.now, messages[0], scheduler.Demand{DueAt: p.now.Mono + earlySend}, 0)
	l.Announce(p.now)
	p.advance(0)
	if l.outbox.queue[0].sentBytes == 0 {
		t.Fatal("the first message did not start before its DueAt")
	}
	l.SendMessage(p.now, messages[1], scheduler.Demand{}, 0)
	p.advance(5 * time.Second)
	slices.SortFunc(delivered, bytes.Compare)
	require.Equal(t, messages, delivered, "the delivered messages")
}

func TestCopiesFollowTheLoss(t *testing.T) {
	for probability, expected := range map[float64]int{0: 1, 0.1: 2, 0.3: 4} {
		p := newPair(t, 1, fleet.Link{Rate: 1_000_000, Delay: 200 * time.Millisecond}, conditions{})
		opened, _ := p.openChannels(1)
		p.advance(10 * time.Second)
		p.ends[0].SetLoss(scheduler.Loss{Probability: probability})
		before := p.ends[0].countFrames()
		opened[0].Set(p.now, makeLevel(1), testDemand)
		p.advance(10 * time.Second)
		require.Equal(t, expected, int(p.ends[0].countFrames()-before), "the number of copies for an assurance of 4")
	}
}

func TestUnstartedMessagesAndFinishedChannelsExpire(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	opened, _ := p.openChannels(1)
	p.handleEvent = func(_ int, event Event) {
		if event.Kind == EventMessage || event.Kind == EventOpened {
			t.Errorf("delivered %q", event.Message)
		}
	}
	l, later := p.ends[0].link, scheduler.Demand{DueAt: p.now.Mono + 2*time.Second}
	p.ends[0].isCut = true
	l.SendMessage(p.now, []byte("expired"), later, p.now.Mono+time.Second)
	l.Open(p.now, []byte("closed"), later).Close()
	opened[0].Set(p.now, makeLevel(1), testDemand)
	opened[0].Finish(p.now.Mono + time.Second)
	p.advance(time.Minute)
	p.ends[0].isCut = false
	require.Equal(t, clock.Never, p.advance(time.Minute), "the next wakeup after the outage")
	require.Equal(t, []int{0, 0}, []int{len(l.channels), l.GetQueuedBytes()}, "the retained counts")
}

func TestQueueOfMessagesIsBounded(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	l, body := p.ends[0].link, make([]byte, MaxMessageBytes+1)
	if l.Open(p.now, body, testDemand) != nil {
		t.Error("Open accepted a message above MaxMessageBytes")
	}
	for l.Open(p.now, body[1:], testDemand) != nil && l.GetQueuedBytes() <= maxQueuedMessageBytes {
	}
	require.Equal(t, maxQueuedMessageBytes, l.GetQueuedBytes(), "the queued bytes")
}

func TestRemovedPeerResetsItsChannels(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	opened, _ := p.openChannels(1)
	e := p.ends[0]
	queued := e.link.Open(p.now, []byte("queued"), testDemand)
	opened[0].Owner, queued.Owner = "opened", "queued"
	var owners []any
	p.handleEvent = func(_ int, event Event) { owners = append(owners, event.Channel.Owner) }
	smaller, err := fleet.New(p.fleet.Stations()[:1])
	require.NoError(t, err)
	e.SetFleet(&smaller.Stations()[0], smaller, e.mux.SetFleet(smaller, makeKey(0)))
	require.Equal(t, clock.Never, p.advance(time.Minute), "the next wakeup")
	require.Equal(t, []any{"opened", "queued"}, owners, "the owners of the reset channels")
	if opened[0].IsOpen() || queued.IsOpen() || e.link.IsReachable() || len(e.ListLinks()) > 0 || e.link.Open(p.now, nil, testDemand) != nil {
		t.Error("the removed peer's link is still in use")
	}
}

func TestLoopbackDeliversWithoutDatagrams(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	e := p.ends[0]
	opened := e.EnsureLink(e.self.ID).Open(p.now, []byte("opening"), testDemand)
	event, _ := e.TakeEvent()
	require.Equal(t, "opening", string(event.Message), "the opening")
	opened.Set(p.now, makeLevel(1), testDemand)
	event.Channel.Set(p.now, makeLevel(2), testDemand)
	require.Equal(t, []wire.Value{makeLevel(1), makeLevel(2)}, []wire.Value{event.Channel.GetReceived(), opened.GetReceived()}, "the values")
	p.advance(time.Second)
	require.Equal(t, Counters{}, e.GetCounters(), "the counters")
}

func TestOpeningsAndOtherMessagesDoNotWaitForEachOthersBacklog(t *testing.T) {
	const messageCount, messageBytes = 60, 200
	demand := scheduler.Demand{Interval: 100 * time.Millisecond}
	p := newPair(t, 1, fleet.Link{Rate: 64_000, Delay: 25 * time.Millisecond}, conditions{})
	p.openChannels(1)
	l := p.ends[0].link
	l.transport.scheduler.SetFloor(scheduler.MinIntervalScale)
	for range messageCount {
		l.SendMessage(p.now, make([]byte, messageBytes), demand, 0)
	}
	opened := l.Open(p.now, make([]byte, messageBytes), demand)
	p.advanceUntil("the opening has been sent", 300*time.Millisecond, func() bool { return opened.handle != 0 })
	for range messageCount {
		l.Open(p.now, make([]byte, messageBytes), demand)
	}
	countMessages := func() int {
		return len(slices.DeleteFunc(slices.Clone(l.outbox.queue), func(m message) bool { return m.isOpening() }))
	}
	before := countMessages()
	p.advanceUntil("three messages have been sent", 600*time.Millisecond, func() bool { return countMessages() <= before-3 })
}
