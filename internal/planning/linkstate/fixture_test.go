package linkstate

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/session"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

const (
	cellSize = 8
	// Each crossing of a link adds a uniform delay of up to maxJitter.
	maxJitter = 10 * time.Millisecond
	usualSync = 4 * time.Millisecond
)

var testLink = fleet.Link{Rate: 1_000_000, Delay: 20 * time.Millisecond}

// station is one process, and the Host of its transport.
type station struct {
	*Monitor
	timers clock.Timers
	wakeAt time.Duration
	// addedDelay, and a uniform delay of up to addedJitter, apply to each crossing of the station's link.
	addedDelay, addedJitter time.Duration
	isCut                   bool
}

func (*station) GetBusyShare() float64 { return 0 }

type datagram struct {
	sender, receiver *station
	payload          []byte
}

// cluster is real surveys and transports on a simulated network, in virtual time.
type cluster struct {
	testing.TB
	random *rand.Rand
	now    clock.Now
	// stations is in order of ID. Each of the two cells lists its relay, its secondary relay and then its other members.
	stations []*station
	cells    [2][]*station
	inFlight clock.Queue[datagram]
}

func makeKey(id fleet.StationID) fleet.PrivateKey { return fleet.PrivateKey{1: byte(id)} }

// newCluster returns two towers with one cell each, which have yet to measure.
func newCluster(t testing.TB) *cluster {
	entries := make([]fleet.Station, 2*cellSize)
	for index := range entries {
		id := fleet.StationID(index + 1)
		entries[index] = fleet.Station{
			ID: id, Name: fmt.Sprint("s", id), PublicKey: makeKey(id).DerivePublicKey(), Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(id)),
			Link: testLink, Tower: fleet.Tower{Name: fmt.Sprint("t", index/cellSize), Rate: 4_000_000},
		}
	}
	f, err := fleet.New(entries)
	require.NoError(t, err)
	c := &cluster{TB: t, random: rand.New(rand.NewPCG(1, 0)), now: clock.Now{Wall: time.Unix(1_800_000_000, 0)}}
	p, keys := placement.Get(f), rand.NewChaCha8([32]byte{})
	for _, entry := range entries {
		self, s := f.FindByID(entry.ID), &station{}
		sessions, err := session.New(self.ID, makeKey(self.ID), f, keys)
		require.NoError(t, err)
		config := Config{Scheduler: scheduler.New(p.GetCapacity(self)), Timers: &s.timers, Random: c.random, AddLoad: func(time.Duration, *wire.Advert) {}}
		config.Transport = transport.New(transport.Config{
			Self: self, Fleet: f, Sessions: mux.New(sessions).GetRoot(), Scheduler: config.Scheduler, Clocks: &clockoffset.Estimator{}, Random: c.random, Host: s,
		})
		s.Monitor = New(c.now, config)
		s.SetFleet(c.now, self, p)
		s.RecordSync(usualSync)
		c.stations = append(c.stations, s)
	}
	for index := range c.cells {
		cell := c.stations[index*cellSize].home
		relay, secondaryRelay := c.stations[cell.Relay.ID-1], c.stations[cell.SecondaryRelay.ID-1]
		others := slices.DeleteFunc(slices.Clone(c.stations), func(s *station) bool { return s.home != cell || s == relay || s == secondaryRelay })
		c.cells[index] = append([]*station{relay, secondaryRelay}, others...)
	}
	return c
}

// startCluster is newCluster after the first measurement.
func startCluster(t testing.TB) *cluster {
	c := newCluster(t)
	c.advance(time.Minute)
	for _, s := range c.stations {
		require.True(t, s.conditions.IsMeasured, "IsMeasured")
		require.Zero(t, len(s.conditions.Anomalies), "the number of anomalies")
	}
	return c
}

func (c *cluster) drawCrossing(s *station) time.Duration {
	return s.addedDelay + clock.Scale(maxJitter+s.addedJitter, c.random.Float64())
}

func (c *cluster) step(s *station) {
	t := s.config.Transport
	for event, found := t.TakeEvent(); found; event, found = t.TakeEvent() {
		switch event.Kind {
		case transport.EventAdvert:
			require.True(c, s.ReceiveAdvert(c.now, event.Link, event.Message), "the validity of an advert")
		case transport.EventConnected:
			s.MeasureLink(c.now, event.Link)
		case transport.EventReachability:
			s.HandleReachability(c.now, event.Link)
		}
	}
	s.timers.FireDue(c.now)
	datagrams, wakeAt := t.Transmit(c.now)
	for _, sent := range datagrams {
		if receiver := c.stations[sent.Peer-1]; !s.isCut && !receiver.isCut {
			delay := testLink.GetHopTime(testLink, len(sent.Payload)+transport.HeaderBytes) + c.drawCrossing(s) + c.drawCrossing(receiver)
			c.inFlight.Push(c.now.Mono+delay, datagram{s, receiver, slices.Clone(sent.Payload)})
		}
	}
	s.wakeAt = min(wakeAt, s.timers.GetNext())
	if t.HasEvent() {
		s.wakeAt = c.now.Mono
	}
}

func (c *cluster) advance(duration time.Duration) {
	for end := c.now.Mono + duration; c.now.Mono < end; {
		at := end
		for _, s := range c.stations {
			if s.wakeAt <= c.now.Mono {
				c.step(s)
			}
			at = min(at, s.wakeAt)
		}
		at = max(min(at, c.inFlight.GetNextTime()), c.now.Mono)
		c.now = clock.Now{Mono: at, Wall: c.now.Wall.Add(at - c.now.Mono)}
		for c.inFlight.GetNextTime() <= at {
			_, next := c.inFlight.Pop()
			next.receiver.config.Transport.ReceiveOn(c.now, fleet.Primary, next.sender.self.Address, next.payload)
			c.step(next.receiver)
		}
	}
}
