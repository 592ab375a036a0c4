package dissemination

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/session"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
)

const (
	stationCount = 12
	hopTime      = 20 * time.Millisecond
	testDeadline = 20 * time.Second
	// maxStepsPerInstant is far above what twelve stations do at one instant, unless a timer loops.
	maxStepsPerInstant = 10_000
)

var testEpoch = time.Unix(1_800_000_000, 0)

// path is a sender and a receiver.
type path [2]fleet.StationID

type datagram struct {
	path
	payload []byte
}

// cluster is real nodes and transports on a simulated network, in virtual time.
type cluster struct {
	testing.TB
	fleet  *fleet.Fleet
	random *rand.Rand
	keys   *rand.ChaCha8
	now    clock.Now
	// stations is indexed by ID, and nil for one that is stopped.
	stations [stationCount + 1]*station
	inFlight clock.Queue[datagram]
	isCut    map[path]bool
	loss     float64
	jitter   time.Duration
	trials   map[decision.ID]*trial
	// secondaries maps a relay to its secondary relay.
	secondaries map[fleet.StationID]fleet.StationID
	// levelLimit is the highest level that members claim.
	levelLimit protocol.Level
	// observe, unless nil, sees each event before its node does.
	observe func(receiver *station, event transport.Event)
}

// trial is what is true of one decision, whatever the nodes believe.
type trial struct {
	offer     wire.Offer
	threshold protocol.Level
	answer    wire.Kind
	// members is indexed like the spec's.
	members []trialMember
}

// trialMember stands in for an engine whose disk takes no time.
type trialMember struct {
	trial *trial
	index int
	// handle is nil until the member joins, and after it has closed or restarted.
	handle    *Member
	hasJoined bool
	// claimedEnd is one above the highest level that the member has claimed.
	level, claimedEnd protocol.Level
	votesNo, isVetoed bool
	switched          protocol.MemberSet
}

// station is one process. It is the Host of both its transport and its node.
type station struct {
	id                                   fleet.StationID
	transport                            *transport.Transport
	timers                               clock.Timers
	node                                 *Node
	members                              []*trialMember
	isFull, isQueueing, holdsInvitations bool
	reservationCount                     int
	// skewedPeer, unless zero, is known to keep another time.
	skewedPeer fleet.StationID
	// clockSampleAt is when CheckCreationTime has a sample of every peer's clock.
	clockSampleAt time.Duration
	// secondaries is that of the cluster.
	secondaries map[fleet.StationID]fleet.StationID
	// mayBeMisdated is that of the last NoticeInvited.
	mayBeMisdated bool
}

func (*station) GetAdvert(*transport.Link) ([]byte, uint32)          { return nil, 0 }
func (*station) GetBusyShare() float64                               { return 0 }
func (*station) ToMono(_ clock.Now, wall time.Time) time.Duration    { return wall.Sub(testEpoch) }
func (s *station) SharesTime(_ clock.Now, peer fleet.StationID) bool { return peer != s.skewedPeer }
func (*station) IsClockSkewed(clock.Now, fleet.StationID) bool       { return false }
func (*station) GetSyncTime(*transport.Link) time.Duration           { return 0 }

func (s *station) CheckCreationTime(now clock.Now, _ fleet.StationID, _ *decision.Spec) (isMisdated, isKnown bool) {
	return false, now.Mono >= s.clockSampleAt
}

func (*station) RecordRefusal(clock.Now, *wire.Offer, int) {}

func (s *station) Release(*wire.Offer, *admission.Reservation) { s.reservationCount-- }

func (*station) RecordVoteTime(clock.Now, time.Duration) {}

func (*station) RecordLevelTime(clock.Now, *wire.Offer, time.Duration, time.Duration, bool) {}
func (*station) Relax(*admission.Reservation, float64)                                      {}

func (*station) RecordRoundTrip(clock.Now, *transport.Link, transport.RoundTrip) bool { return false }

func (*station) ListCellNodes(fleet.StationID) []fleet.StationID { return nil }

func (s *station) FindSecondaryRelay(relay fleet.StationID) fleet.StationID {
	return s.secondaries[relay]
}

func (*station) ComputeKeyDigest([]fleet.StationID) wire.KeyDigest { return 0 }

func (*station) ListFieldRelays(fleet.StationID) []fleet.StationID { return nil }

func (*station) HasWiredTower() bool         { return false }
func (*station) IsLost(fleet.StationID) bool { return false }

func (*station) ListHelpers(*decision.Spec) []fleet.StationID { return nil }

func (s *station) IsQueueing() bool { return s.isQueueing }

func (s *station) Reserve(_ clock.Now, _ *wire.Offer, _ int, isForced bool) admission.Grant {
	if s.isFull && !isForced {
		return admission.Grant{}
	}
	s.reservationCount++
	if s.holdsInvitations {
		return admission.Grant{Reservation: makeWaitingReservation()}
	}
	return admission.Grant{Reservation: &admission.Reservation{}}
}

// makeWaitingReservation returns a reservation that is queued behind another, and is never dispatched.
func makeWaitingReservation() *admission.Reservation {
	ledger := admission.NewLedger(admission.NewCapacity(1, scheduler.Capacity{Link: 1000}))
	cost := admission.Cost{Links: []admission.LinkCost{{Peer: &fleet.Station{ID: 2, Link: fleet.Link{Rate: 1000}}, Deferred: admission.Bytes{Sent: 100}}}}
	ledger.Reserve(0, decision.ID{}, cost, true)
	return ledger.Reserve(0, decision.ID{}, cost, true)
}

func makeKey(id fleet.StationID) fleet.PrivateKey { return fleet.PrivateKey{1: byte(id)} }

// startCluster returns stations that all have sessions with each other.
func startCluster(t testing.TB, seed uint64) *cluster {
	stations := make([]fleet.Station, stationCount)
	for index := range stations {
		id := fleet.StationID(index + 1)
		stations[index] = fleet.Station{
			ID: id, Name: fmt.Sprint("s", id), PublicKey: makeKey(id).DerivePublicKey(),
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(id)), Link: fleet.Link{Rate: 10_000_000, Delay: hopTime / 2},
		}
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	c := &cluster{
		TB: t, fleet: f, random: rand.New(rand.NewPCG(seed, 0)), keys: rand.NewChaCha8([32]byte{byte(seed)}), now: clock.Now{Wall: testEpoch},
		isCut: map[path]bool{}, trials: map[decision.ID]*trial{}, levelLimit: protocol.MaxRounds, secondaries: map[fleet.StationID]fleet.StationID{},
	}
	for index := range stations {
		c.start(stations[index].ID)
	}
	c.advance(2 * time.Second)
	return c
}

// start replaces the process of a station. Its members stay out of their decisions.
func (c *cluster) start(id fleet.StationID) {
	self := c.fleet.FindByID(id)
	sessions, err := session.New(id, makeKey(id), c.fleet, c.keys)
	require.NoError(c, err)
	s := &station{id: id, secondaries: c.secondaries}
	s.transport = transport.New(transport.Config{
		Self: self, Fleet: c.fleet, Sessions: mux.New(sessions).GetRoot(), Scheduler: scheduler.New(scheduler.Capacity{Link: self.Link.Rate}),
		Clocks: &clockoffset.Estimator{}, Random: c.random, Host: s,
	})
	s.transport.SetLoss(scheduler.Loss{Probability: c.loss})
	s.transport.SetProbeSpacing(hopTime)
	s.node, c.stations[id] = NewNode(id, s.transport, &s.timers, s), s
	for _, peer := range c.fleet.Stations() {
		if peer.ID != id {
			s.transport.EnsureLink(peer.ID).Announce(c.now)
		}
	}
}

// setSecondary also starts the keepalive by which the secondary relay watches its relay.
func (c *cluster) setSecondary(relay, secondary fleet.StationID) {
	c.secondaries[relay] = secondary
	c.stations[secondary].transport.EnsureLink(relay).SetRole(c.now, transport.Role{Keepalive: 5 * hopTime})
}

// setIsolated cuts or restores every path of a station.
func (c *cluster) setIsolated(id fleet.StationID, isIsolated bool) {
	for _, peer := range c.fleet.Stations() {
		c.isCut[path{id, peer.ID}], c.isCut[path{peer.ID, id}] = isIsolated, isIsolated
	}
}

// parameters is the part of a decision that tests vary.
type parameters struct {
	initiator fleet.StationID
	members   []fleet.StationID
	hub       fleet.StationID
	hubLevel  protocol.Level
	hasRoot   bool
	route     wire.Route
	threshold protocol.Level
	period    time.Duration
	commitAt  time.Duration
}

func (c *cluster) open(p parameters) *trial {
	t := &trial{threshold: p.threshold, members: make([]trialMember, len(p.members))}
	t.offer = wire.Offer{
		Spec: decision.Spec{
			ID: decision.NewID(c.now.Wall, p.initiator, [decision.IDRandomBytes]byte{byte(len(c.trials))}), Members: p.members, Rounds: 10,
			VoteBy: testDeadline / 2, CommitAt: p.commitAt, SettleAt: testDeadline - 2*time.Second, CloseAt: testDeadline, Deadline: testDeadline,
		},
		Pace: wire.Pace{
			Hub: p.hub, HubLevel: max(p.hubLevel, 1), HubInterval: hopTime, HasRoot: p.hasRoot, LevelTime: 8 * hopTime, FixedTime: 3 * hopTime, Interval: hopTime, AreaInterval: hopTime,
			RelayFactor: 1, RoundTrip: 2 * hopTime, OfferTime: 500 * time.Millisecond, Period: p.period,
		},
		Route: p.route, Seals: make([]wire.Seal, len(p.members)), Sealed: protocol.AllMembers(len(p.members)),
	}
	t.offer.Pace.Quantize()
	for index, member := range p.members {
		t.members[index], t.offer.Seals[index] = trialMember{trial: t, index: index}, wire.Seal{byte(member)}
	}
	c.trials[t.offer.Spec.ID] = t
	s, offer := c.stations[p.initiator], t.offer
	c.join(s, t)
	s.node.Originate(c.now, &offer, 900*time.Millisecond)
	return t
}

func (c *cluster) join(s *station, t *trial) {
	index, _ := t.offer.Spec.FindMember(s.id)
	if m := &t.members[index]; !m.hasJoined {
		m.hasJoined, s.members = true, append(s.members, m)
		m.handle = s.node.AddMember(c.now, &t.offer.Spec, s.ToMono(c.now, t.offer.Spec.ID.CreatedAt()), m)
	}
}

// learnLevel fails the test unless every member has claimed the level below.
func (c *cluster) learnLevel(m *trialMember, level protocol.Level) {
	for _, other := range m.trial.members {
		if other.claimedEnd < level {
			c.Fatalf("member %d learned level %d, and member %d has claimed only levels below %d", m.index, level, other.index, other.claimedEnd)
		}
	}
	m.level = max(m.level, level)
}

func (c *cluster) handleNotice(s *station, notice Notice) {
	switch notice.Kind {
	case NoticeInvited:
		require.Equal(c, wire.Seal{byte(s.id)}, notice.Invitation.Seal, "seal")
		s.mayBeMisdated = notice.MayBeMisdated
		c.join(s, c.trials[notice.Invitation.Spec.ID])
	case NoticeAnswer:
		c.trials[notice.Offer.Spec.ID].answer = notice.Value.Kind
	case NoticeValue:
		m, isLive := notice.Member.Owner.(*trialMember)
		switch value := notice.Value; {
		case !isLive:
		case value.Kind == wire.KindLevel || value.Kind == wire.KindState:
			c.learnLevel(m, value.Level)
		case value.Kind == wire.KindAllGo:
			c.learnLevel(m, m.trial.threshold+1)
		case value.Kind == wire.KindVeto:
			m.isVetoed = true
		case value.Kind == wire.KindSwitched:
			m.switched = protocol.AllMembers(len(m.trial.members))
		case value.Kind == wire.KindResults:
			m.switched |= value.Members
		}
	}
}

// publishClaim sends what an engine would claim now.
func (c *cluster) publishClaim(s *station, m *trialMember) {
	t, spec := m.trial, &m.trial.offer.Spec
	age, isInitiator := c.now.Wall.Sub(spec.ID.CreatedAt()), spec.ID.Initiator() == s.id
	switch {
	case m.handle == nil || isInitiator && t.answer == wire.KindNone:
	case age >= spec.Deadline+confirmationTime:
		m.handle.Close(c.now)
		m.handle = nil
	case m.votesNo || isInitiator && t.answer == wire.KindRefused:
		m.isVetoed = true
		if m.handle.GetClaim().Kind != wire.KindVeto {
			m.handle.SetClaim(c.now, wire.Value{Kind: wire.KindVeto, Members: protocol.OnlyMember(m.index), Veto: &decision.Veto{}})
		}
	case m.isVetoed || m.level > c.levelLimit:
	case age >= spec.Deadline && m.level >= t.threshold:
		m.handle.SetClaim(c.now, wire.Value{Kind: wire.KindSwitched})
	case m.level > t.threshold:
		m.handle.SetClaim(c.now, wire.Value{Kind: wire.KindAllGo})
	case age < spec.CommitAt:
		m.handle.SetClaim(c.now, wire.Value{Kind: wire.KindVoted})
	default:
		m.claimedEnd = m.level + 1
		m.handle.SetClaim(c.now, wire.Value{Kind: wire.KindLevel, Level: m.level})
	}
}

// step runs a station until it has nothing to do, and returns when it next has.
func (c *cluster) step(s *station) (wakeAt time.Duration) {
	for range maxStepsPerInstant {
		for event, found := s.transport.TakeEvent(); found; event, found = s.transport.TakeEvent() {
			if c.observe != nil {
				c.observe(s, event)
			}
			require.True(c, s.node.HandleEvent(c.now, event), "validity of a message")
		}
		for _, notice := range s.node.TakeNotices(nil) {
			c.handleNotice(s, notice)
		}
		for _, m := range s.members {
			c.publishClaim(s, m)
		}
		if s.timers.FireNext(c.now, c.now.Mono) {
			continue
		}
		datagrams, wakeAt := s.transport.Transmit(c.now)
		for _, sent := range datagrams {
			if next := (datagram{path{s.id, sent.Peer}, slices.Clone(sent.Payload)}); !c.isCut[next.path] && c.random.Float64() >= c.loss {
				c.inFlight.Push(c.now.Mono+hopTime+time.Duration(c.random.Int64N(int64(c.jitter)+1)), next)
			}
		}
		if !s.transport.HasEvent() && !s.node.HasNotice() {
			return min(wakeAt, s.timers.GetNext())
		}
	}
	c.Fatalf("station %d is still busy after %d steps at %v", s.id, maxStepsPerInstant, c.now.Mono)
	return clock.Never
}

func (c *cluster) advance(duration time.Duration) {
	// Members look at the time at each multiple of claimInterval.
	const claimInterval = 50 * time.Millisecond
	for end := c.now.Mono + duration; ; {
		at := min(end, c.now.Mono.Truncate(claimInterval)+claimInterval)
		for _, s := range c.stations {
			if s != nil {
				at = min(at, c.step(s))
			}
		}
		if c.now.Mono == end {
			return
		}
		at = max(min(at, c.inFlight.GetNextTime()), c.now.Mono)
		c.now = clock.Now{Mono: at, Wall: testEpoch.Add(at)}
		for c.inFlight.GetNextTime() <= at {
			if _, next := c.inFlight.Pop(); c.stations[next.path[1]] != nil {
				s := c.stations[next.path[1]]
				s.transport.ReceiveOn(c.now, fleet.Primary, c.fleet.FindByID(next.path[0]).Address, next.payload)
				c.step(s)
			}
		}
	}
}

// requireEverythingFreed runs past the end of every decision, and checks that no station holds any state.
func (c *cluster) requireEverythingFreed() {
	c.observe = nil
	c.advance(testDeadline + confirmationTime + 2*placeholderLifetime)
	// Only a channel that still waits for its decision may last longer.
	for _, s := range c.stations {
		if s != nil {
			require.Equal(c, [2]int{}, [...]int{s.node.CountActive(), s.reservationCount}, fmt.Sprintf("active decisions and reservations of station %d", s.id))
			require.Zero(c, len(s.node.relays), "the number of remaining relays")
		}
	}
	c.advance(wire.MaxOfferTime)
	for _, s := range c.stations {
		if s == nil {
			continue
		}
		n := s.node
		require.Equal(c, [5]int{}, [...]int{len(n.relays), len(n.members), n.CountActive(), s.reservationCount, s.timers.Len()}, fmt.Sprintf("relays, members, active decisions, reservations and timers of station %d", s.id))
		for _, channels := range n.endpoints {
			if slices.ContainsFunc(channels, func(channel *transport.Channel) bool { return channel.Owner != nil && channel.IsOpen() }) {
				c.Fatalf("station %d still owns a channel", s.id)
			}
		}
	}
}
