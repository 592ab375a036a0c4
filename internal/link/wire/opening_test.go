package wire

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// drawStations returns count IDs in increasing order.
func (g generator) drawStations(count int) (stations []fleet.StationID) {
	var id fleet.StationID
	for range count {
		id += 1 + fleet.StationID(g.drawNumber(uint64(fleet.MaxStationID)/protocol.MaxMembers-1))
		stations = append(stations, id)
	}
	return stations
}

func (g generator) drawRoute(memberCount int) (route Route) {
	for _, relay := range g.drawStations(1 + int(g.drawNumber(MaxRelays-1))) {
		if g.drawBool() {
			relay = fleet.NewCellID([]fleet.StationID{1, 2, fleet.MaxStationID}[g.IntN(3)], relay)
		}
		route = append(route, Assignment{Relay: relay})
	}
	for member := range memberCount {
		route[g.IntN(len(route))].Members |= protocol.OnlyMember(member)
	}
	return route
}

func (g generator) drawOffer() *Offer {
	members := g.drawStations(protocol.MinMembers + int(g.drawNumber(protocol.MaxMembers-protocol.MinMembers)))
	drawTime := func() time.Duration { return g.drawMillis(time.Minute) }
	deadline := g.drawMillis(decision.MaxDeadline)
	o := &Offer{
		Spec: decision.Spec{
			ID: decision.NewID(time.UnixMilli(g.Int64N(1<<42)), members[g.IntN(len(members))], [decision.IDRandomBytes]byte{1}), Members: members,
			Action: strings.Repeat("a", int(g.drawNumber(decision.MaxActionBytes))), Rounds: 1 + int(g.drawNumber(protocol.MaxRounds-1)),
			SettleAt: deadline, CloseAt: deadline, Deadline: deadline, PredictedGo: 1,
		},
		Pace: Pace{
			IsLossy: g.drawBool(), LevelTime: drawTime(), FixedTime: drawTime(), Interval: drawTime(), Period: drawTime(),
			AreaInterval: drawTime(), RelayFactor: 4 * g.Float64(), RoundTrip: drawTime(), OfferTime: drawTime(), Reserve: drawTime(), WaitTime: drawTime(),
			IsUrgent: g.drawBool(), HasRoot: g.drawBool(),
		},
		Route: g.drawRoute(len(members)), Seals: make([]Seal, len(members)), Sealed: g.drawSet() & protocol.AllMembers(len(members)),
	}
	spec := &o.Spec
	if g.drawBool() {
		spec.Action, spec.Test, spec.PredictedGo = spec.Action[:len(spec.Action)/2]+"é", true, float64(g.IntN(decision.ProbabilitySteps))/decision.ProbabilitySteps
		spec.CloseAt -= g.drawMillis(deadline)
		spec.SettleAt = spec.CloseAt.Truncate(roundSpan)
		spec.VoteBy, spec.CommitAt = g.drawMillis(spec.SettleAt), g.drawMillis(spec.SettleAt)
	}
	if g.drawBool() {
		spec.RetryOf, spec.PriorBound = decision.NewID(time.UnixMilli(g.Int64N(1<<42)), 7, [decision.IDRandomBytes]byte{5: 9}), 0.02
		spec.Lineage = decision.Lineage{ActionID: decision.ActionID{8: 1}, Number: 2, Listed: []decision.CancellationID{{3}}, FirstGroup: decision.FirstGroup{Members: spec.Members}}
	}
	if g.drawBool() {
		spec.KeyScope = decision.KeyScopeCentres
	}
	if g.drawBool() {
		o.Pace.Hub, o.Pace.HubLevel, o.Pace.HubInterval = members[g.IntN(len(members))], protocol.Level(1+g.IntN(spec.Rounds)), drawTime()
	}
	o.Pace.Quantize()
	for index := range o.Sealed.Indexes() {
		o.Seals[index] = Seal{byte(index), 5: 1}
	}
	return o
}

func (g generator) drawOpening() Opening {
	offer := g.drawOffer()
	offer.Spec.Extensions = g.drawFields()
	o := Opening{Role: Role(g.IntN(int(RoleInitiator) + 1)), IsConfirmed: g.drawBool(), ID: offer.Spec.ID}
	o.IsResumed = o.Role != RoleRelay && g.drawBool()
	if o.Role == RolePeer && g.drawBool() {
		o.Coverage = &Coverage{Served: g.drawSet(), Forwarded: g.drawSet(), Requested: g.drawSet()}
	}
	switch pace := offer.Pace; {
	case o.Role == RoleRelay:
		i := &o.Invitation
		i.Pace = Pace{IsLossy: pace.IsLossy, LevelTime: pace.LevelTime, FixedTime: pace.FixedTime, Interval: pace.Interval}
		if pace.Hub != 0 {
			i.Pace.Hub, i.Pace.HubLevel, i.Pace.HubInterval, i.Pace.Period = pace.Hub, pace.HubLevel, pace.HubInterval, pace.Period
		}
		i.Slack = expandDuration(byte(g.Uint32()))
		if g.drawBool() {
			i.Spec, i.Seal = &offer.Spec, Seal{1, 5: 2}
		}
	case o.Role == RoleInitiator || g.drawBool():
		o.Offer = offer
	}
	return o
}

func requireOpeningRoundTrip(t *testing.T, opening Opening) (encoded []byte) {
	t.Helper()
	encoded = opening.Encode()
	input := slices.Clone(encoded)
	decoded, err := DecodeOpening(input)
	require.NoError(t, err)
	clear(input)
	require.Equal(t, opening, decoded, "the decoded opening")
	return encoded
}

func TestOpeningRoundTripsAndRejectsEveryTruncation(t *testing.T) {
	testutil.SkipIfShort(t)
	g := newGenerator()
	for range 500 {
		opening := g.drawOpening()
		extended := opening
		extended.Extensions = g.drawFields()
		requireOpeningRoundTrip(t, extended)
		encoded := requireOpeningRoundTrip(t, opening)
		for length := range len(encoded) + 2 {
			if _, err := DecodeOpening(append(encoded, 0)[:length]); (err == nil) != (length == len(encoded)) {
				t.Fatalf("%d of the %d bytes of %x gave the error %v", length, len(encoded), encoded, err)
			}
		}
	}
}

// Admission reserves these sizes, so one that is too small breaks its guarantee.
func TestEstimatedSizesCoverTheEncodingClosely(t *testing.T) {
	const maxExcessBytes = 8
	g := newGenerator()
	for range 500 {
		offer := g.drawOffer()
		spec := &offer.Spec
		spec.Rounds, spec.PredictedGo, offer.Pace.OfferTime = 50, 0.9991, 1234*time.Millisecond
		spec.CommitAt, spec.VoteBy, spec.SettleAt, spec.CloseAt, spec.Deadline = 5001*time.Millisecond, 9001*time.Millisecond, 29_400*time.Millisecond, 29_900*time.Millisecond, 30*time.Second
		offer.Sealed = offer.Route[0].Members
		for _, c := range []struct {
			opening  Opening
			estimate int
		}{
			{Opening{Role: RolePeer, ID: spec.ID, Offer: offer}, offer.GetOfferBytes(offer.Sealed.Count())},
			{Opening{Role: RoleRelay, ID: spec.ID, Invitation: Invitation{Pace: offer.Pace, Spec: spec}}, offer.GetInvitationBytes()},
		} {
			if size := len(c.opening.Encode()); c.estimate < size || c.estimate > size+maxExcessBytes {
				t.Fatalf("%+v has %d bytes, and the estimate is %d", c.opening, size, c.estimate)
			}
		}
	}
}

func TestTypicalInvitationIsShort(t *testing.T) {
	const stationCount, memberCount, maxBytes = 2000, 27, 73
	spec := decision.Spec{Action: "switch-12345", Rounds: 50, VoteBy: 9001 * time.Millisecond, PredictedGo: 1}
	spec.SettleAt, spec.CloseAt, spec.Deadline = 29_400*time.Millisecond, 29_900*time.Millisecond, 30*time.Second
	for _, index := range newGenerator().Perm(stationCount)[:memberCount] {
		spec.Members = append(spec.Members, fleet.StationID(index+1))
	}
	slices.Sort(spec.Members)
	spec.ID = decision.NewID(time.UnixMilli(1<<41-1), spec.Members[3], [decision.IDRandomBytes]byte{})
	if size := len((&Opening{ID: spec.ID, Invitation: Invitation{Spec: &spec}}).Encode()); size > maxBytes {
		t.Errorf("the invitation has %d bytes, expected at most %d", size, maxBytes)
	}
}

func TestOpeningRejectsInvalidRolesAndRoutes(t *testing.T) {
	for name, corrupt := range map[string]func(o *Opening){
		"an unknown role":             func(o *Opening) { o.Role = RoleInitiator + 1 },
		"an initiator with no offer":  func(o *Opening) { o.Offer = nil },
		"no rounds":                   func(o *Opening) { o.Offer.Spec.Rounds = 0 },
		"a vote after the levels":     func(o *Opening) { o.Offer.Spec.VoteBy = o.Offer.Spec.SettleAt + time.Millisecond },
		"an action that is not UTF-8": func(o *Opening) { o.Offer.Spec.Action = "\xff" },
		"a repeated relay":            func(o *Opening) { o.Offer.Route = append(o.Offer.Route, Assignment{Relay: 1}) },
		"an unassigned member":        func(o *Opening) { o.Offer.Route[0].Members &^= 1 },
		"a seal of no member":         func(o *Opening) { o.Offer.Sealed, o.Offer.Seals = 4, make([]Seal, 3) },
	} {
		offer := newGenerator().drawOffer()
		offer.Spec.Members, offer.Route = offer.Spec.Members[:2], Route{{Relay: 1, Members: 3}, {Relay: 2}, {Relay: 3}}
		offer.Spec.ID = decision.NewID(time.UnixMilli(1), offer.Spec.Members[0], [decision.IDRandomBytes]byte{})
		offer.Seals, offer.Sealed = make([]Seal, 2), 0
		opening := Opening{Role: RoleInitiator, ID: offer.Spec.ID, Offer: offer}
		requireOpeningRoundTrip(t, opening)
		corrupt(&opening)
		if _, err := DecodeOpening(opening.Encode()); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

// The transport takes messages of twice this length, and cuts them into fragments.
func TestLargestOfferFitsOneMessage(t *testing.T) {
	const maxOfferBytes = 2048
	offer := newGenerator().drawOffer()
	spec := &offer.Spec
	spec.Members, offer.Route = nil, nil
	for index := range protocol.MaxMembers {
		spec.Members = append(spec.Members, fleet.StationID(index+1)*(fleet.MaxStationID/protocol.MaxMembers))
		offer.Route = append(offer.Route, Assignment{Relay: fleet.MaxStationID - fleet.StationID(index), Members: protocol.OnlyMember(index)})
	}
	spec.ID = decision.NewID(time.UnixMilli(1<<42), spec.Members[0], [decision.IDRandomBytes]byte{})
	spec.Action, spec.Rounds, spec.RetryOf, spec.PriorBound, spec.PredictedGo = strings.Repeat("a", decision.MaxActionBytes), protocol.MaxRounds, spec.ID, 1, 0
	const span = decision.MaxDeadline / 4
	spec.VoteBy, spec.CommitAt, spec.SettleAt, spec.CloseAt, spec.Deadline = span, 2*span, 2*span, 3*span, 4*span
	offer.Seals, offer.Sealed = make([]Seal, protocol.MaxMembers), math.MaxUint64
	coverage := &Coverage{Served: math.MaxUint64, Forwarded: math.MaxUint64, Requested: math.MaxUint64}
	if size := len(requireOpeningRoundTrip(t, Opening{Role: RolePeer, ID: spec.ID, Offer: offer, Coverage: coverage})); size > maxOfferBytes {
		t.Errorf("the largest offer has %d bytes, expected at most %d", size, maxOfferBytes)
	} else {
		t.Logf("the largest offer has %d bytes", size)
	}
}

func FuzzOpeningDecode(f *testing.F) {
	g := newGenerator()
	for range 50 {
		opening := g.drawOpening()
		f.Add(opening.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		opening, err := DecodeOpening(encoded)
		if err != nil {
			return
		}
		requireOpeningRoundTrip(t, opening)
		if offer := opening.Offer; offer != nil {
			for member := range offer.Spec.Members {
				if offer.Route.FindAssignment(member) < 0 {
					t.Fatalf("member %d of %+v has no relay", member, offer)
				}
			}
		}
	})
}

func FuzzEnvelopeDecode(f *testing.F) {
	f.Add((&Envelope{Source: 1, Destination: 2}).Encode(1, 3))
	f.Add((&Envelope{Source: fleet.MaxStationID + 1, Destination: 2}).Encode(1, 3))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if envelope, err := DecodeEnvelope(encoded, 1, 2); err == nil {
			if max(envelope.Source, envelope.Destination) > fleet.MaxStationID {
				t.Fatalf("accepted %+v", envelope)
			}
			requireEnvelopeRoundTrip(t, envelope)
		}
	})
}

func requireEnvelopeRoundTrip(t *testing.T, envelope Envelope) {
	t.Helper()
	decoded, err := DecodeEnvelope(envelope.Encode(1, 2), 1, 2)
	require.NoError(t, err)
	require.Equal(t, envelope, decoded, "the decoded envelope")
}

func TestEnvelopeRoundTrips(t *testing.T) {
	g := newGenerator()
	for range 100 {
		requireEnvelopeRoundTrip(t, Envelope{
			Source: g.drawStations(1)[0], Destination: g.drawStations(1)[0], Class: Class(g.IntN(4)), Extensions: g.drawFields(), Body: g.drawBytes(20),
		})
	}
	require.Equal(t, []byte{0, 9}, (&Envelope{Source: 1000, Destination: 2000, Body: []byte{9}}).Encode(1000, 2000), "an envelope on a direct path")
}
