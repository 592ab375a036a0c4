package transport

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

var seedCount = flag.Uint64("seeds", 3, "seeds of each random workload")

// trackedChannel is both ends of a channel. Its arrays are indexed by side.
type trackedChannel struct {
	ends [2]*Channel
	// history is the values that each side has set, and deliveredEnd one above the index of the last delivered.
	history      [2][]wire.Value
	deliveredEnd [2]int
	levels       [2]protocol.Level
	isFinished   [2]bool
	// isWithdrawn means that the last value of history need not arrive.
	isWithdrawn [2]bool
}

type trackedMessage struct {
	body []byte
	// channel is nil unless the message is an opening.
	channel *trackedChannel
	// isOptional means that the message may be lost.
	isOptional, isDelivered bool
}

// workload makes random calls on both sides of a pair, and checks every event.
type workload struct {
	*pair
	channelLimit, maxMessageBytes int
	messages                      []*trackedMessage
	channels, active              []*trackedChannel
	flipCount, valueCount         int
}

func newWorkload(p *pair, channelLimit, maxMessageBytes int) *workload {
	w := &workload{pair: p, channelLimit: channelLimit, maxMessageBytes: maxMessageBytes}
	p.handleEvent = w.checkEvent
	w.setRoles()
	return w
}

// setRoles gives frames the longest advert. Like a station, each side connects when it starts.
func (w *workload) setRoles() {
	for _, e := range w.ends {
		e.advert, e.version = make([]byte, wire.MaxAdvertBytes), 1
		e.link.SetRole(w.now, Role{HasAdvert: true})
		e.link.Announce(w.now)
	}
}

func areValuesEqual(a, b wire.Value) bool {
	if a.Veto != nil && b.Veto != nil && *a.Veto == *b.Veto {
		a.Veto = b.Veto
	}
	return a == b
}

func (w *workload) checkEvent(side int, event Event) {
	switch event.Kind {
	case EventOpened, EventMessage:
		index := int(binary.BigEndian.Uint32(event.Message))
		if index >= len(w.messages) || !bytes.Equal(event.Message, w.messages[index].body) {
			w.Fatalf("a delivered message of %d bytes was never sent", len(event.Message))
		}
		m := w.messages[index]
		if m.isDelivered || (event.Kind == EventOpened) != (m.channel != nil) {
			w.Fatalf("message %d was delivered twice, or as the wrong kind", index)
		}
		m.isDelivered = true
		if m.channel != nil {
			m.channel.ends[side], event.Channel.Owner = event.Channel, m.channel
		}
	case EventValue:
		c, value := event.Channel.Owner.(*trackedChannel), event.Channel.GetReceived()
		history, index := c.history[1-side], max(c.deliveredEnd[1-side]-1, 0)
		for index < len(history) && !areValuesEqual(history[index], value) {
			index++
		}
		if index == len(history) {
			w.Fatalf("delivered %+v, expected one of %+v", value, history[max(c.deliveredEnd[1-side]-1, 0):])
		}
		c.deliveredEnd[1-side] = index + 1
		w.valueCount++
	}
}

func (w *workload) addMessage(maxBytes int) *trackedMessage {
	m := &trackedMessage{body: make([]byte, 4+w.random.IntN(60))}
	if w.random.IntN(8) == 0 {
		m.body = make([]byte, min(4+w.random.IntN(2*maxBytes), maxBytes))
	}
	_, _ = w.keys.Read(m.body)
	binary.BigEndian.PutUint32(m.body, uint32(len(w.messages)))
	w.messages = append(w.messages, m)
	return m
}

func (w *workload) drawDemand() scheduler.Demand {
	demand := scheduler.Demand{Interval: w.drawDuration(80 * time.Millisecond), Assurance: float32(w.random.IntN(3) * 3)}
	if w.random.IntN(4) == 0 {
		demand.DueAt, demand.AckDelay = w.now.Mono+w.drawDuration(20*time.Millisecond), w.drawDuration(300*time.Millisecond)
	}
	return demand
}

func (w *workload) drawValue(level *protocol.Level) wire.Value {
	switch draw := w.random.IntN(100); {
	case draw < 2:
		return wire.Value{Kind: wire.KindResults, Members: protocol.MemberSet(w.random.Uint64()), Failed: math.MaxUint64}
	case draw < 4:
		return wire.Value{Kind: wire.KindVoted}
	case draw < 6:
		*level -= min(*level, protocol.Level(w.random.IntN(4)))
	case draw < 10:
		*level += 2
	default:
		*level++
	}
	return wire.Value{Kind: wire.KindLevel, Level: *level}
}

func (w *workload) setValue(c *trackedChannel, side int, value wire.Value) {
	c.history[side], c.isWithdrawn[side] = append(c.history[side], value), c.isWithdrawn[side] && value == c.ends[side].GetSent()
	c.ends[side].Set(w.now, value, w.drawDemand())
	if c.ends[side].out.isFlip {
		w.flipCount++
	}
}

func (w *workload) makeCall() {
	side := w.random.IntN(2)
	l, draw := w.ends[side].link, w.random.IntN(100)
	switch {
	case draw < 2:
		l.SendMessage(w.now, w.addMessage(w.maxMessageBytes).body, w.drawDemand(), 0)
	case draw < 3:
		m := w.addMessage(MaxDatagramMessageBytes)
		m.isOptional = true
		l.SendDatagram(w.now, m.body, w.drawDemand(), 0)
	case len(w.active) < w.channelLimit:
		m := w.addMessage(w.maxMessageBytes)
		c := &trackedChannel{}
		m.channel, c.ends[side] = c, l.Open(w.now, m.body, w.drawDemand())
		c.ends[side].Owner, w.channels, w.active = c, append(w.channels, c), append(w.active, c)
	default:
		index := w.random.IntN(len(w.active))
		c := w.active[index]
		switch {
		case c.ends[side] == nil:
		case !c.ends[side].IsOpen() || c.isFinished[side]:
			c.ends[1-side].Close()
			w.active[index] = w.active[len(w.active)-1]
			w.active = w.active[:len(w.active)-1]
		case draw < 5:
			c.ends[side].Close()
		case draw < 7:
			w.setValue(c, side, wire.Value{Kind: wire.KindVeto, Members: 1 << 63, Veto: &decision.Veto{Note: strings.Repeat("n", decision.MaxNoteBytes)}})
			c.ends[side].Finish(clock.Never)
			c.isFinished[side] = true
		case draw < 10:
			c.ends[side].Withdraw()
			c.isWithdrawn[side] = true
		default:
			w.setValue(c, side, w.drawValue(&c.levels[side]))
		}
	}
}

func (w *workload) run(callCount int, meanGap time.Duration) {
	for range callCount {
		w.makeCall()
		w.advance(w.drawDuration(2 * meanGap))
	}
}

// restart replaces a process. Any message so far may be lost with it.
func (w *workload) restart(side int) {
	for _, c := range w.channels {
		c.ends[side].Close()
	}
	// Without a session with the old process, the other side's channels wait for the new one.
	hadSession := w.ends[1-side].sessions.IsEstablished(w.ends[side].self.ID)
	w.start(side)
	w.setRoles()
	// The other side sends the new process no frame before it has seen the restart.
	w.advanceUntil("the new process has a frame", time.Minute, w.ends[side].link.HasSession)
	for _, m := range w.messages {
		m.isOptional = true
	}
	for _, c := range w.channels {
		if hadSession && c.ends[1-side].IsOpen() {
			w.Fatal("a channel outlived the peer's restart")
		}
	}
}

// finish waits until both sides are idle, and checks that everything arrived and is freed.
func (w *workload) finish() {
	w.advanceUntil("both sides are idle", 30*time.Minute, func() bool { return w.advance(0) == clock.Never && w.inFlight.Len() == 0 })
	for index, m := range w.messages {
		isAbandoned := m.channel != nil && !m.channel.ends[0].IsOpen() && !m.channel.ends[1].IsOpen()
		if !m.isDelivered && !m.isOptional && !isAbandoned {
			w.Fatalf("message %d was not delivered", index)
		}
	}
	for _, c := range w.channels {
		for side, history := range c.history {
			isOwed := len(history) > 0 && !c.isWithdrawn[side] && c.ends[1-side].IsOpen() && (c.ends[side].IsOpen() || c.isFinished[side])
			if isOwed && !areValuesEqual(history[max(c.deliveredEnd[side]-1, 0)], history[len(history)-1]) || isOwed && c.deliveredEnd[side] == 0 {
				w.Fatalf("%d values were delivered of %+v", c.deliveredEnd[side], history)
			}
		}
		c.ends[0].Close()
		c.ends[1].Close()
	}
	for _, e := range w.ends {
		l := e.link
		counts := []int{len(l.channels), l.openCount, len(l.outbox.items), len(l.outbox.queue), l.GetQueuedBytes(), len(l.inbox.later), int(e.GetCounters().DatagramsUnknownVersion)}
		require.Equal(w, make([]int, len(counts)), counts, "the counts of retained state")
		require.Equal(w, [wire.MaxSlots / 64]uint64{}, l.outbox.writer.used, "the used slots")
		for slot, binding := range l.reader.slots {
			if binding.owner != nil {
				w.Fatalf("slot %d is still bound", slot)
			}
		}
	}
	if w.flipCount == 0 || w.valueCount == 0 {
		w.Fatalf("%d parity changes and %d delivered values, expected some of each", w.flipCount, w.valueCount)
	}
}

func runSeeds(t *testing.T, name string, run func(t *testing.T, seed uint64)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

var reorderingPath = conditions{loss: scheduler.Loss{Probability: 0.2}, jitter: 300 * time.Millisecond, replayShare: 0.2, replayDelay: 5 * time.Second}

func TestRandomWorkloadDeliversOnlyAndAllThatWasSet(t *testing.T) {
	fades := conditions{loss: scheduler.Loss{Probability: 0.3, Fade: 300 * time.Millisecond}, jitter: 20 * time.Millisecond}
	for name, c := range map[string]struct {
		link                    fleet.Link
		path                    conditions
		channelLimit, callCount int
		meanGap                 time.Duration
	}{
		"no loss":                    {cellularLink, conditions{}, 20, 3000, 5 * time.Millisecond},
		"heavy loss":                 {cellularLink, conditions{loss: scheduler.Loss{Probability: 0.5}, jitter: 30 * time.Millisecond}, 20, 3000, 10 * time.Millisecond},
		"fades":                      {cellularLink, fades, 50, 3000, 5 * time.Millisecond},
		"reordering and replay":      {cellularLink, reorderingPath, 4, 3000, 40 * time.Millisecond},
		"late by hundreds of frames": {cellularLink, conditions{loss: scheduler.Loss{Probability: 0.3}, lateShare: 0.3, replayDelay: 20 * time.Second}, 20, 20_000, 3 * time.Millisecond},
		"slow link":                  {fleet.Link{Rate: 9600, Delay: 100 * time.Millisecond}, reorderingPath, 6, 600, 500 * time.Millisecond},
		"many frames in flight":      {fleet.Link{Rate: 10_000_000, Delay: 400 * time.Millisecond}, fades, 100, 6000, 3 * time.Millisecond},
		"more channels than slots":   {fleet.Link{Rate: 10_000_000, Delay: 5 * time.Millisecond}, fades, 2 * wire.MaxSlots, 20_000, time.Millisecond / 4},
	} {
		runSeeds(t, name, func(t *testing.T, seed uint64) {
			w := newWorkload(newPair(t, seed, c.link, c.path), c.channelLimit, 4096)
			w.run(c.callCount, c.meanGap)
			w.finish()
		})
	}
}

func TestRandomWorkloadSurvivesRestarts(t *testing.T) {
	runSeeds(t, "restarts", func(t *testing.T, seed uint64) {
		w := newWorkload(newPair(t, seed, cellularLink, reorderingPath), 4, 1000)
		for range 8 {
			w.run(w.random.IntN(400), 30*time.Millisecond)
			w.restart(w.random.IntN(2))
		}
		w.run(400, 30*time.Millisecond)
		w.finish()
	})
}

// A short acknowledgement wraps after 256 frames, and a datagram's counter after 65,536.
func TestRandomWorkloadSurvivesOutagesThatWrapTheCounters(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, isCut := range map[string][2]bool{"forward": {true, false}, "backward": {false, true}, "both": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorkload(newPair(t, 1, cellularLink, reorderingPath), 8, 1000)
			for _, frameCount := range []uint64{127, 250, 254, 255, 256, 257, 512, 1<<16 + 3} {
				w.run(200, 30*time.Millisecond)
				w.ends[0].isCut, w.ends[1].isCut = isCut[0], isCut[1]
				end := w.ends[0].countFrames() + frameCount
				w.ends[0].link.SendMessage(w.now, w.addMessage(1000).body, testDemand, 0)
				w.run(50, 30*time.Millisecond)
				for w.ends[0].countFrames() < end {
					if w.advance(maxProbeInterval) == clock.Never {
						t.Fatal("the sender stopped probing")
					}
				}
				w.ends[0].isCut, w.ends[1].isCut = false, false
				w.advanceUntil("the peer is reachable", 30*time.Second, w.ends[0].link.IsReachable)
			}
			w.run(200, 30*time.Millisecond)
			w.finish()
		})
	}
}
