package wire_test

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/session"
	"github.com/pelham-grid/gonogo/internal/wire"
)

func drawEntries(t *rapid.T, count int) (entries []wire.Entry) {
	handle := wire.Handle(rapid.Uint64Range(0, 1<<61).Draw(t, "first handle"))
	for range count {
		handle += wire.Handle(rapid.Uint64Range(1, 1<<31).Draw(t, "handle step"))
		update := wire.Update{Kind: wire.UpdateKind(rapid.IntRange(int(wire.UpdateLevel), int(wire.UpdateResults)).Draw(t, "kind"))}
		if update.Kind <= wire.UpdateState {
			update.Level = protocol.Level(rapid.IntRange(0, protocol.MaxRounds+1).Draw(t, "level"))
		}
		if update.Kind == wire.UpdateCover || update.Kind == wire.UpdateState || update.Kind == wire.UpdateVeto || update.Kind >= wire.UpdateVoted {
			update.Members = protocol.MemberSet(rapid.Uint64().Draw(t, "members"))
		}
		switch update.Kind {
		case wire.UpdateResults:
			update.Failed = protocol.MemberSet(rapid.Uint64().Draw(t, "failed"))
		case wire.UpdateVeto:
			update.Veto = decision.Veto{Kind: decision.VetoKindCount - 1, Note: rapid.StringN(0, -1, decision.MaxNoteBytes).Draw(t, "note")}
		}
		entries = append(entries, wire.Entry{Handle: handle, Update: update})
	}
	return entries
}

func drawFrame(t *rapid.T) wire.Frame {
	drawBool := func(label string) bool { return rapid.Bool().Draw(t, label) }
	frame := wire.Frame{NeedsAck: drawBool("needs ack"), Overdue: drawBool("overdue"), Draining: drawBool("draining"), HasAck: drawBool("ack"), HasClock: drawBool("clock")}
	if frame.HasAck {
		frame.Ack = rapid.Make[wire.Ack]().Draw(t, "ack")
	}
	if frame.HasClock {
		frame.Clock = rapid.Make[wire.ClockSample]().Draw(t, "clock")
	}
	for range rapid.IntRange(0, 3).Draw(t, "message count") {
		frame.Messages = append(frame.Messages, wire.Message{
			Handle: wire.Handle(rapid.Uint64Range(0, 1<<62).Draw(t, "handle")), Body: rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "body"),
		})
	}
	frame.Entries = drawEntries(t, rapid.IntRange(0, 40).Draw(t, "entry count"))
	return frame
}

func TestFrameRoundTripsWithinItsSizeBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		frame := drawFrame(t)
		encoded := frame.Append(nil)
		var decoded wire.Frame
		if err := decoded.Decode(encoded); err != nil || !reflect.DeepEqual(decoded, frame) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, frame)
		}
		limit, previous := wire.MaxHeaderBytes, wire.Entry{}
		for _, message := range frame.Messages {
			limit += len(message.Body) + wire.MaxMessageOverhead
		}
		for _, entry := range frame.Entries {
			limit, previous = limit+entry.EstimateBytes(previous), entry
		}
		if len(encoded) > limit {
			t.Fatalf("the frame has %d bytes, above its bound of %d", len(encoded), limit)
		}
	})
}

func TestEntryEstimateIsAnUpperBound(t *testing.T) {
	const entryCount = 200
	for _, kind := range []wire.UpdateKind{wire.UpdateLevel, wire.UpdateState} {
		for _, step := range []wire.Handle{1, 15, 16, 1 << 31} {
			var frame wire.Frame
			limit, previous := wire.MaxHeaderBytes, wire.Entry{}
			for index := range entryCount {
				entry := wire.Entry{Handle: previous.Handle + step, Update: wire.Update{Kind: kind, Level: protocol.Level(index % 2 * (protocol.MaxRounds + 1))}}
				frame.Entries, limit, previous = append(frame.Entries, entry), limit+entry.EstimateBytes(previous), entry
			}
			if length := len(frame.Append(nil)); length > limit {
				t.Errorf("kind %d, handle step %d: %d bytes, above the estimate of %d", kind, step, length, limit)
			}
		}
	}
}

func TestFrameCarriesOver255Entries(t *testing.T) {
	var frame, decoded wire.Frame
	for index := range 1000 {
		frame.Entries = append(frame.Entries, wire.Entry{Handle: wire.Handle(index + 1), Update: wire.Update{Kind: wire.UpdateLevel, Level: protocol.Level(protocol.MaxRounds + index%2)}})
	}
	encoded := frame.Append(nil)
	if err := decoded.Decode(encoded); err != nil || !slices.Equal(decoded.Entries, frame.Entries) || len(encoded) > len(frame.Entries) {
		t.Errorf("%d entries in %d bytes decoded to %d entries with error %v", len(frame.Entries), len(encoded), len(decoded.Entries), err)
	}
}

func TestFrameRejectsLevelAboveLimit(t *testing.T) {
	frame := wire.Frame{Entries: []wire.Entry{{Handle: 1, Update: wire.Update{Kind: wire.UpdateLevel, Level: protocol.MaxRounds + 2}}}}
	if err := new(wire.Frame).Decode(frame.Append(nil)); err == nil {
		t.Errorf("level %d was accepted", protocol.MaxRounds+2)
	}
}

func TestAdvertKeepsThreePercentPrecision(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.Float64Range(0.002, 50).Draw(t, "value")
		frame := wire.Frame{HasAdvert: true, Advert: wire.Advert{Utilization: value}}
		var decoded wire.Frame
		if err := decoded.Decode(frame.Append(nil)); err != nil || math.Abs(decoded.Advert.Utilization/value-1) > 0.03 || decoded.Advert.Loss != 0 {
			t.Fatalf("decoded %+v with error %v, expected utilization %v", decoded.Advert, err, value)
		}
	})
}

// buildOffer returns a relay's offer with every field at its limit. Member i is served by relay i modulo relayCount.
func buildOffer(memberCount, relayCount int) wire.Binding {
	spec := decision.Spec{
		Action: strings.Repeat("a", decision.MaxActionBytes), Test: true, Rounds: protocol.MaxRounds,
		VoteBy: 15 * time.Minute, SettleAt: 30 * time.Minute, CloseAt: 45 * time.Minute, Deadline: decision.MaxDeadline,
		LevelTime: time.Minute, FrameInterval: time.Minute, PredictedGo: 0.5,
	}
	offer := &wire.Offer{Route: make(wire.Route, relayCount)}
	for index := range memberCount {
		// Even spacing over the whole ID range gives the longest encoding of the members.
		spec.Members = append(spec.Members, fleet.StationID(index+1)*(fleet.MaxStationID/protocol.MaxMembers))
		offer.Seals = append(offer.Seals, wire.Seal{byte(index), 1})
		assignment := &offer.Route[index%relayCount]
		assignment.Relay, assignment.Members = fleet.MaxStationID-fleet.StationID(index%relayCount), assignment.Members|protocol.OnlyMember(index)
	}
	spec.ID = decision.NewID(time.Unix(1<<31, 0), spec.Members[0], [decision.IDRandomBytes]byte{1})
	offer.Spec = spec
	return wire.Binding{Direction: wire.RelayToRelay, ID: spec.ID, Offer: offer}
}

func TestBindingRoundTripsAndRejectsEveryTruncation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		memberCount := rapid.IntRange(protocol.MinMembers, protocol.MaxMembers).Draw(t, "member count")
		binding := buildOffer(memberCount, rapid.IntRange(1, memberCount).Draw(t, "relay count"))
		binding.Direction = wire.Direction(rapid.IntRange(0, int(wire.RelayToRelay)).Draw(t, "direction"))
		switch binding.Direction {
		case wire.MemberToRelay:
			binding.Offer = nil
		case wire.RelayToMember:
			binding.Offer.Seals, binding.Offer.Route = binding.Offer.Seals[:1], nil
		}
		encoded := binding.Encode()
		if decoded, err := wire.DecodeBinding(encoded); err != nil || !reflect.DeepEqual(decoded, binding) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, binding)
		}
		for length := range len(encoded) {
			if _, err := wire.DecodeBinding(encoded[:length]); err == nil {
				t.Fatalf("the first %d of %d bytes were accepted", length, len(encoded))
			}
		}
		if _, err := wire.DecodeBinding(append(encoded, 0)); err == nil {
			t.Fatal("a trailing byte was accepted")
		}
	})
}

// Only station IDs that are both large and far apart can exceed the limit, and Open refuses those offers.
func TestLargestOfferFitsOneDatagram(t *testing.T) {
	binding := buildOffer(protocol.MaxMembers, wire.MaxRelays)
	offer := binding.Offer
	for index := range offer.Spec.Members {
		offer.Spec.Members[index] = fleet.StationID(127 * (index + 1))
		offer.Route[index].Relay = offer.Spec.Members[index]
	}
	body := binding.Encode()
	if length := wire.GetOfferBytes(&offer.Spec, offer.Route); length != len(body) || length > wire.MaxBindingBytes {
		t.Errorf("GetOfferBytes = %d for a binding of %d bytes; the limit is %d", length, len(body), wire.MaxBindingBytes)
	}
	frame := wire.Frame{
		HasAck: true, HasAdvert: true, HasClock: true, Clock: wire.ClockSample{UnixMillis: math.MinInt64, MinOffsetMillis: math.MinInt64, MaxOffsetMillis: math.MinInt64},
		Messages: []wire.Message{{Handle: 1 << 62, Body: make([]byte, wire.MaxBindingBytes)}},
		Entries:  []wire.Entry{{Handle: 1 << 62, Update: wire.Update{Kind: wire.UpdateState, Level: protocol.MaxRounds + 1}}},
	}
	if length := len(frame.Append(nil)) + session.Overhead; length > session.MaxDatagramBytes {
		t.Errorf("the longest binding needs a datagram of %d bytes, above the limit of %d", length, session.MaxDatagramBytes)
	}
}

func FuzzFrameDecode(f *testing.F) {
	for seed := range 8 {
		frame := rapid.Custom(drawFrame).Example(seed)
		f.Add(frame.Append(nil))
	}
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		var first, second wire.Frame
		if first.Decode(plaintext) != nil {
			return
		}
		if err := second.Decode(first.Append(nil)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v was encoded again and decoded to %+v with error %v", first, second, err)
		}
	})
}

func FuzzDecodeBinding(f *testing.F) {
	f.Add(buildOffer(3, 2).Encode())
	f.Add(buildOffer(protocol.MaxMembers, 4).Encode())
	f.Add(wire.Binding{Direction: wire.MemberToRelay}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		first, err := wire.DecodeBinding(body)
		if err != nil {
			return
		}
		encoded := first.Encode()
		if second, err := wire.DecodeBinding(encoded); err != nil || !reflect.DeepEqual(first, second) || !bytes.Equal(second.Encode(), encoded) {
			t.Fatalf("%+v was encoded again and decoded to %+v with error %v", first, second, err)
		}
	})
}
