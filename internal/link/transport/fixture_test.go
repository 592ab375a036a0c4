package transport

import (
	"fmt"
	"math"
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
)

const maxPayloadBytes = 548

var (
	cellularLink = fleet.Link{Rate: 1_000_000, Delay: 25 * time.Millisecond}
	testDemand   = scheduler.Demand{Interval: 50 * time.Millisecond, Assurance: 4}
)

// conditions describes the path between the two stations, in each direction.
type conditions struct {
	loss scheduler.Loss
	// A datagram is delayed by up to jitter. With the probability replayShare a copy follows within replayDelay.
	jitter, replayDelay time.Duration
	replayShare         float64
	// lateShare of the datagrams are themselves delayed by up to replayDelay.
	lateShare float64
}

// lossProcess is a two-state Markov chain in continuous time.
type lossProcess struct {
	isFading  bool
	sampledAt time.Duration
}

func (p *lossProcess) isLost(random *rand.Rand, loss scheduler.Loss, now time.Duration) bool {
	probability := loss.Probability
	if loss.Fade > 0 {
		correlation := math.Exp(-float64(now-p.sampledAt) / (float64(loss.Fade) * (1 - loss.Probability)))
		probability *= 1 - correlation
		if p.isFading {
			probability += correlation
		}
	}
	p.isFading, p.sampledAt = random.Float64() < probability, now
	return p.isFading
}

// endpoint is one process of a station.
type endpoint struct {
	*Transport
	link *Link
	// isCut drops every datagram that the endpoint sends.
	isCut bool
	// isSourceDropped does so for one Source.
	isSourceDropped [3]bool
	loss            lossProcess
	advert          []byte
	version         uint32
	// excessDelays holds the seconds by which each undisturbed round trip exceeded its nominal time.
	excessDelays []float64
	lastSample   RoundTrip
	hasQueued    bool
	mux          *mux.Mux
}

func (e *endpoint) GetAdvert(*Link) ([]byte, uint32) { return e.advert, e.version }

func (e *endpoint) GetBusyShare() float64 { return 0 }

func (e *endpoint) RecordRoundTrip(_ clock.Now, _ *Link, sample RoundTrip) (hasQueued bool) {
	e.lastSample = sample
	if sample.IsUndisturbed {
		e.excessDelays = append(e.excessDelays, (sample.Elapsed - sample.Nominal).Seconds())
	}
	return e.hasQueued
}

func (e *endpoint) countFrames() uint64 { return e.sessions.GetNextCounter(e.link.peer.ID) }

// testUplink is one link of a station, which outlasts its processes.
type testUplink struct {
	// address is what the other side sees. With a natTimeout, datagrams pass inward only for that long after one has passed outward.
	address              netip.AddrPort
	natTimeout, sentAt   time.Duration
	isDown, dropsInbound bool
	fades                lossProcess
}

type delivery struct {
	side    int
	uplink  fleet.UplinkID
	from    netip.AddrPort
	payload []byte
}

// pair is two real transports on a simulated path, in virtual time.
type pair struct {
	testing.TB
	conditions
	fleet   *fleet.Fleet
	random  *rand.Rand
	keys    *rand.ChaCha8
	now     clock.Now
	ends    [2]*endpoint
	uplinks [2][fleet.UplinkCount]testUplink
	// uplinkLoss is that of each link by itself, in both directions.
	uplinkLoss scheduler.Loss
	inFlight   clock.Queue[delivery]
	// handleEvent, unless nil, takes the events of both sides.
	handleEvent    func(side int, event Event)
	longestPayload int
	// observe, unless nil, takes the datagrams of each call of Transmit.
	observe func(side int, datagrams []Datagram)
}

func makeKey(side int) fleet.PrivateKey { return fleet.PrivateKey{1: byte(side + 1)} }

func newPair(t testing.TB, seed uint64, link fleet.Link, path conditions) *pair {
	return newPairWithBackups(t, seed, link, [2]fleet.Uplink{}, path)
}

func newPairWithBackups(t testing.TB, seed uint64, link fleet.Link, backups [2]fleet.Uplink, path conditions) *pair {
	stations := make([]fleet.Station, 2)
	for side := range stations {
		stations[side] = fleet.Station{
			ID: fleet.StationID(side + 1), Name: fmt.Sprint("s", side), PublicKey: makeKey(side).DerivePublicKey(),
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(side+1)), Link: link, Backup: backups[side],
		}
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	p := &pair{
		TB: t, conditions: path, fleet: f, random: rand.New(rand.NewPCG(seed, 0)), keys: rand.NewChaCha8([32]byte{byte(seed)}),
		now: clock.Now{Mono: time.Second, Wall: time.Unix(1_800_000_000, 0)},
	}
	for side, station := range stations {
		p.uplinks[side] = [...]testUplink{{address: station.Address}, {address: station.Backup.Address}}
		p.start(side)
	}
	return p
}

// start replaces the process of one side.
func (p *pair) start(side int) {
	self := &p.fleet.Stations()[side]
	sessions, err := session.New(self.ID, makeKey(side), p.fleet, p.keys)
	require.NoError(p, err)
	e := &endpoint{mux: mux.New(sessions)}
	e.Transport = New(Config{
		Self: self, Fleet: p.fleet, Sessions: e.mux.GetRoot(), Scheduler: scheduler.New(scheduler.Capacity{Link: self.Link.Rate}),
		Clocks: &clockoffset.Estimator{}, Random: p.random, Host: e,
	})
	e.SetLoss(p.loss)
	e.SetProbeSpacing(20 * time.Millisecond)
	e.link = e.EnsureLink(p.fleet.Stations()[1-side].ID)
	e.link.SetRole(p.now, Role{MeasuresLoss: true})
	p.ends[side] = e
}

func (p *pair) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(p.random.Int64N(int64(limit) + 1))
}

func (p *pair) takeEvents(side int) {
	for event, found := p.ends[side].TakeEvent(); found; event, found = p.ends[side].TakeEvent() {
		if p.handleEvent != nil {
			p.handleEvent(side, event)
		}
	}
}

func (p *pair) transmit(side int) (wakeAt time.Duration) {
	e := p.ends[side]
	datagrams, wakeAt := e.Transmit(p.now)
	if p.observe != nil {
		p.observe(side, datagrams)
	}
	for _, datagram := range datagrams {
		p.longestPayload = max(p.longestPayload, len(datagram.Payload))
		if p.longestPayload > maxPayloadBytes {
			p.Fatalf("a datagram has %d bytes, expected at most %d", p.longestPayload, maxPayloadBytes)
		}
		if e.loss.isLost(p.random, p.loss, p.now.Mono) || e.isCut || e.isSourceDropped[datagram.Source] {
			continue
		}
		local := datagram.Source.GetUplink()
		remote, isDelivered := p.crossUplinks(side, local, datagram.Address)
		if !isDelivered {
			continue
		}
		at := p.now.Mono + e.self.GetUplink(local).Link.GetHopTime(e.link.peer.GetUplink(remote).Link, len(datagram.Payload)+HeaderBytes) + p.drawDuration(p.jitter)
		if p.random.Float64() < p.lateShare {
			at += p.drawDuration(p.replayDelay)
		}
		next := delivery{1 - side, remote, p.uplinks[side][local].address, slices.Clone(datagram.Payload)}
		p.inFlight.Push(at, next)
		if p.random.Float64() < p.replayShare {
			p.inFlight.Push(at+p.drawDuration(p.replayDelay), next)
		}
	}
	p.takeEvents(side)
	return wakeAt
}

// crossUplinks returns the link of the other side that has the address to.
func (p *pair) crossUplinks(side int, local fleet.UplinkID, to netip.AddrPort) (remote fleet.UplinkID, isDelivered bool) {
	isWorking := func(u *testUplink) bool {
		return !u.isDown && (p.uplinkLoss.Probability == 0 || !u.fades.isLost(p.random, p.uplinkLoss, p.now.Mono))
	}
	if !isWorking(&p.uplinks[side][local]) {
		return 0, false
	}
	p.uplinks[side][local].sentAt = p.now.Mono
	for remote := range fleet.UplinkCount {
		if u := &p.uplinks[1-side][remote]; u.address == to {
			return remote, isWorking(u) && !u.dropsInbound && (u.natTimeout == 0 || p.now.Mono-u.sentAt < u.natTimeout)
		}
	}
	return 0, false
}

// advance runs both sides for duration, and returns when either next needs to run.
func (p *pair) advance(duration time.Duration) (wakeAt time.Duration) {
	for end := p.now.Mono + duration; ; {
		wakeAt = min(p.transmit(0), p.transmit(1))
		if p.now.Mono == end {
			return wakeAt
		}
		at := max(min(wakeAt, p.inFlight.GetNextTime(), end), p.now.Mono)
		p.now = clock.Now{Mono: at, Wall: p.now.Wall.Add(at - p.now.Mono)}
		if p.inFlight.GetNextTime() <= at {
			_, next := p.inFlight.Pop()
			p.ends[next.side].ReceiveOn(p.now, next.uplink, next.from, next.payload)
			p.takeEvents(next.side)
		}
	}
}

// advanceUntil runs until isMet, which must be within timeout.
func (p *pair) advanceUntil(description string, timeout time.Duration, isMet func() bool) {
	p.Helper()
	start := p.now.Mono
	for !isMet() {
		if p.now.Mono-start > timeout {
			p.Fatalf("timeout of %v waiting until %s", timeout, description)
		}
		p.advance(max(timeout/2000, time.Millisecond))
	}
}

// openChannel returns both ends of a new channel from side 0.
func (p *pair) openChannel() (opened, accepted *Channel) {
	p.Helper()
	opened = p.ends[0].link.Open(p.now, []byte("opening"), testDemand)
	p.advanceUntil("the channel is accepted", time.Minute, func() bool {
		accepted = p.ends[1].link.channels[newChannelKey(opened.handle, true)]
		return accepted != nil && accepted.isOpen
	})
	return opened, accepted
}
