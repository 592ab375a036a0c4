package relay

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/session"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// idleHost is a station with a correct clock and no load, which acknowledges and ignores every stream.
type idleHost struct{ bindingCount int }

func (h *idleHost) Bind(clock.Now, link.Inbound, wire.Binding) link.Sink {
	h.bindingCount++
	return nil
}

func (*idleHost) ReceiveControl(clock.Now, fleet.StationID, []byte)    {}
func (*idleHost) NotePeerReturned(clock.Now, fleet.StationID)          {}
func (*idleHost) ToMono(now clock.Now, wall time.Time) time.Duration   { return now.ToMono(wall) }
func (*idleHost) GetAdvert(clock.Now) (wire.Advert, bool)              { return wire.Advert{}, false }
func (*idleHost) NoteLevelTime(*decision.Spec, time.Duration)          {}
func (*idleHost) NoteOffer(clock.Now, *wire.Offer, int, time.Duration) {}

var testNow = clock.Now{Mono: time.Hour, Wall: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}

func getTestKey(id fleet.StationID) fleet.PrivateKey { return fleet.PrivateKey{1: byte(id)} }

func newTestTransport(t *testing.T, f *fleet.Fleet, id fleet.StationID, host link.Host) *link.Transport {
	t.Helper()
	source := rand.NewChaCha8([32]byte{byte(id)})
	sessions, err := session.New(id, getTestKey(id), f, source)
	if err != nil {
		t.Fatal(err)
	}
	return link.NewTransport(f.FindByID(id), f, sessions, rand.New(source), host)
}

// newTestRelay returns the relay of station 1, and an offer in which it serves members 1 and 2,
// station 3 serves itself, and station 4 has no part.
func newTestRelay(t *testing.T) (*Relay, *wire.Offer) {
	t.Helper()
	var stations []fleet.Station
	for id := fleet.StationID(1); id <= 4; id++ {
		key := getTestKey(id)
		stations = append(stations, fleet.Station{ID: id, Name: fmt.Sprint("s", id), PublicKey: key.DerivePublicKey(), Address: netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:", 7400+id))})
	}
	f, err := fleet.New(stations)
	if err != nil {
		t.Fatal(err)
	}
	spec := decision.Spec{
		ID: decision.NewID(testNow.Wall, 1, [decision.IDRandomBytes]byte{}), Members: []fleet.StationID{1, 2, 3}, Rounds: 10,
		SettleAt: 50 * time.Second, CloseAt: 59 * time.Second, Deadline: time.Minute,
	}
	route := wire.Route{{Relay: 1, Members: 0b011}, {Relay: 3, Members: 0b100}}
	return New(1, newTestTransport(t, f, 1, &idleHost{}), &clock.Timers{}, &idleHost{}), &wire.Offer{Spec: spec, Seals: make([]wire.Seal, 3), Route: route}
}

func bindFrom(r *Relay, sender fleet.StationID, binding wire.Binding) link.Sink {
	return r.Bind(testNow, link.Inbound{Link: r.transport.GetLink(sender)}, binding)
}

func TestRepeatedFailoversDoNotExhaustInbounds(t *testing.T) {
	r, offer := newTestRelay(t)
	r.Originate(testNow, offer)
	for count := range 10 * maxInbounds {
		if bindFrom(r, 2, wire.Binding{Direction: wire.MemberToRelay, ID: offer.Spec.ID}) == nil {
			t.Fatalf("the member's stream was ignored after %d earlier ones", count)
		}
	}
}

func TestOfferFromOutsideTheRouteIsIgnored(t *testing.T) {
	r, offer := newTestRelay(t)
	if bindFrom(r, 4, wire.Binding{Direction: wire.RelayToRelay, ID: offer.Spec.ID, Offer: offer}) != nil || r.CountActive() != 0 {
		t.Error("the relay accepted an offer from a station that is not in its route")
	}
}

func TestPlaceholderExpires(t *testing.T) {
	r, offer := newTestRelay(t)
	for range 10 {
		bindFrom(r, 3, wire.Binding{Direction: wire.RelayToRelay, ID: offer.Spec.ID})
	}
	if count := len(r.decisions[offer.Spec.ID].early); count != 1 {
		t.Errorf("%d buffered streams from one relay, expected 1", count)
	}
	later := clock.Now{Mono: testNow.Mono + placeholderLifetime}
	if !r.timers.FireNext(later, later.Mono) || len(r.decisions) != 0 || r.CountActive() != 0 {
		t.Errorf("%d decisions and %d active ones remain", len(r.decisions), r.CountActive())
	}
}

func TestLevelRisesOnlyOnReportsOfEveryMember(t *testing.T) {
	r, offer := newTestRelay(t)
	r.Originate(testNow, offer)
	d, report := r.decisions[offer.Spec.ID], wire.Update{Kind: wire.UpdateLevel}
	memberBinding, relayBinding := wire.Binding{Direction: wire.MemberToRelay, ID: d.id}, wire.Binding{Direction: wire.RelayToRelay, ID: d.id}
	if bindFrom(r, 4, memberBinding) != nil {
		t.Error("the relay accepted claims from a station that is not a member")
	}
	bindFrom(r, 4, relayBinding).Deliver(testNow, wire.Update{Kind: wire.UpdateState, Members: d.all})
	sinks := []link.Sink{bindFrom(r, 1, memberBinding), bindFrom(r, 2, memberBinding), bindFrom(r, 3, relayBinding)}
	for _, sink := range sinks {
		if d.state.Level != 0 {
			t.Fatalf("level %d before every member has reported", d.state.Level)
		}
		sink.Deliver(testNow, report)
	}
	for _, sink := range sinks {
		sink.Deliver(testNow, report)
	}
	if d.state.Level != 1 || d.state.Seen != 0 {
		t.Errorf("state %+v after duplicated reports of level 0, expected level 1 with an empty seen set", d.state)
	}
}

// The other relay may have acknowledged the stream and then lost it, when its placeholder expired.
func TestRepeatedOfferReopensAcknowledgedStream(t *testing.T) {
	r, offer := newTestRelay(t)
	r.Originate(testNow, offer)
	now, host := testNow, &idleHost{}
	transports := map[fleet.StationID]*link.Transport{1: r.transport, 3: newTestTransport(t, r.transport.GetFleet(), 3, host)}
	exchangeFrames := func() {
		for end := now.Mono + 5*time.Second; now.Mono < end; now.Mono += time.Millisecond {
			for _, sender := range []fleet.StationID{1, 3} {
				datagrams, _ := transports[sender].Transmit(now)
				for _, datagram := range datagrams {
					if receiver := transports[datagram.Peer]; receiver != nil {
						receiver.Receive(now, receiver.GetFleet().FindByID(sender).Address, datagram.Payload)
					}
				}
			}
		}
	}
	exchangeFrames()
	before := host.bindingCount
	r.Bind(now, link.Inbound{Link: r.transport.GetLink(3)}, wire.Binding{Direction: wire.RelayToRelay, ID: offer.Spec.ID, Offer: offer})
	exchangeFrames()
	if before == 0 || host.bindingCount == before {
		t.Errorf("%d bindings before the repeated offer and %d after it", before, host.bindingCount)
	}
}
