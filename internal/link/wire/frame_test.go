package wire

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
)

// generator draws valid values, and favours the ends of each range.
type generator struct{ *rand.Rand }

func newGenerator() generator { return generator{rand.New(rand.NewPCG(1, 1))} }

func (g generator) drawNumber(limit uint64) uint64 {
	if g.IntN(4) == 0 {
		return limit
	}
	return min(g.Uint64()>>g.IntN(65), g.Uint64N(max(limit, 1)))
}

func (g generator) drawBool() bool { return g.IntN(2) == 0 }

func (g generator) drawSet() protocol.MemberSet {
	return protocol.MemberSet(g.drawNumber(math.MaxUint64))
}

func (g generator) drawBytes(maxLength uint64) []byte {
	out := make([]byte, g.drawNumber(maxLength))
	for index := range out {
		out[index] = byte(g.Uint32())
	}
	return out
}

func (g generator) drawFields() (fields codec.Fields) {
	for range g.IntN(3) {
		fields = fields.With(codec.FieldTag(g.drawNumber(math.MaxUint16)), g.drawBytes(20))
	}
	return fields
}

func (g generator) drawEntry() Entry {
	e := Entry{Handle: Handle(g.drawNumber(math.MaxUint64)), IsReply: g.drawBool(), Slot: NoSlot}
	v := &e.Value
	v.Kind = KindLevel + Kind(g.IntN(int(kindLimit-KindLevel)))
	if v.Kind.hasLevel() {
		v.Level = protocol.Level(g.drawNumber(maxLevel))
	}
	v.IsAllGo = v.Kind.IsResult() && g.drawBool()
	switch v.Kind {
	case KindLevel:
		e.Slot, e.Parity = int(g.drawNumber(MaxSlots))+NoSlot, g.drawBool()
	case KindState, KindVotes:
		v.Members = g.drawSet()
	case KindResults:
		v.Members, v.Failed = g.drawSet(), g.drawSet()
	case KindVeto:
		note := strings.Repeat("é", int(g.drawNumber(decision.MaxNoteBytes/2)))
		v.Members, v.Veto = g.drawSet(), &decision.Veto{Kind: decision.VetoKind(g.drawNumber(math.MaxUint8)), Note: note}
	}
	return e
}

func (g generator) drawFrame() *Frame {
	f := &Frame{AckSoon: g.drawBool(), AckNow: g.drawBool(), HasAck: g.drawBool(), HasClock: g.drawBool(), Extensions: g.drawFields()}
	f.IsFullAck = f.HasAck && g.drawBool()
	if f.IsFullAck {
		f.Ack = Ack{
			Largest: g.drawNumber(maxAckCounter), Earlier: g.Uint32(), Delay: g.drawMillis(MaxAckDelay), HostDelay: expandDuration(byte(g.IntN(2) * g.IntN(256))),
			Load: Load{IntervalScale: expandScalar(byte(g.Uint32())), BusyShare: expandShare(byte(g.Uint32()))},
		}
	} else if f.HasAck {
		f.Ack = Ack{Largest: g.Uint64N(256), Earlier: g.Uint32N(256)}
	}
	if kind := PathProbeKind(g.IntN(2) * g.IntN(int(PathAnswer)+1)); kind != NoPathProbe {
		f.Paths = Paths{ProbeKind: kind, ProbePath: PathID(g.IntN(int(PathCount)))}
	} else if g.drawBool() {
		f.Paths = Paths{HeardChange: PathSet(g.IntN(1 << PathCount)), BackupOnly: g.drawNumber(maxBackupOnly)}
	}
	if f.NeedsClock = f.HasAck && !f.HasClock && g.drawBool(); f.HasClock {
		drawMillis := func() int64 { return time.Duration(g.Int64()).Milliseconds() }
		f.Clock = clockoffset.Sample{
			UnixMillis: drawMillis(), MinOffsetMillis: -drawMillis(), MaxOffsetMillis: time.Duration(g.drawNumber(math.MaxInt64)).Milliseconds(),
			StepMillis: drawMillis(), PausedMillis: drawMillis(), SuspectedMillis: drawMillis(),
		}
	}
	if advert := g.drawBytes(MaxAdvertBytes); len(advert) > 0 {
		f.Advert = advert
	}
	for range g.IntN(3) {
		f.Fragments = append(f.Fragments, Fragment{
			Sequence: g.drawNumber(math.MaxUint64), IsFirst: g.drawBool(), IsLast: g.drawBool(), IsOpening: g.drawBool(), Body: g.drawBytes(500),
		})
	}
	for range g.IntN(4) {
		f.Entries = append(f.Entries, g.drawEntry())
	}
	p := &f.Parities
	if g.drawBool() {
		p.First = int(g.drawNumber(MaxSlots - 1))
		p.Count = 1 + int(g.drawNumber(uint64(MaxSlots-1-p.First)))
		for slot := p.First; slot < p.First+p.Count; slot++ {
			p.Words[slot/64] |= g.Uint64N(2) << (slot % 64)
		}
	}
	return f
}

func (g generator) drawMillis(limit time.Duration) time.Duration {
	return time.Duration(g.drawNumber(uint64(limit.Milliseconds()))) * time.Millisecond
}

func requireFrameRoundTrip(t *testing.T, frame *Frame) (encoded []byte) {
	t.Helper()
	var decoded Frame
	encoded = frame.Append(nil)
	require.NoError(t, decoded.Decode(encoded))
	require.Equal(t, frame, &decoded, "the decoded frame")
	return encoded
}

func TestFrameRoundTripsWithinItsSizeBounds(t *testing.T) {
	g := newGenerator()
	for range 10_000 {
		frame := g.drawFrame()
		limit := MaxHeaderBytes + len(frame.Extensions) + min(len(frame.Extensions), 2) + len(frame.Advert) + frame.Parities.Count/8
		for _, fragment := range frame.Fragments {
			limit += MaxFragmentOverhead + len(fragment.Body)
		}
		for _, entry := range frame.Entries {
			limit += entry.GetMaxBytes()
		}
		if size := len(requireFrameRoundTrip(t, frame)); size > limit {
			t.Fatalf("%+v has %d bytes, expected at most %d", frame, size, limit)
		}
	}
}

func TestEntryStaysWithinGetMaxBytes(t *testing.T) {
	g := newGenerator()
	for range 50_000 {
		// The first entry makes the difference of handles as wide as it can be.
		entry := g.drawEntry()
		first := Entry{Handle: entry.Handle + 1<<63, IsReply: entry.IsReply, Value: Value{Kind: KindVoted}}
		var one, both bitWriter
		writeEntries(&one, []Entry{first})
		writeEntries(&both, []Entry{first, entry})
		if bitCount := 8*(len(both.out)-len(one.out)) + both.bitCount - one.bitCount; bitCount > 8*entry.GetMaxBytes() {
			t.Fatalf("%+v has %d bits, expected at most %d bytes", entry, bitCount, entry.GetMaxBytes())
		}
	}
}

func TestFrameCarriesOver255Entries(t *testing.T) {
	var frame Frame
	for index := range 400 {
		frame.Entries = append(frame.Entries, Entry{Handle: Handle(70_000 + index), Value: Value{Kind: KindAllGo}, Slot: NoSlot})
	}
	requireFrameRoundTrip(t, &frame)
}

// The bytes are those of docs/reference/wire.md. A change to them needs a new wire version.
func TestFrameHasTheDocumentedBytes(t *testing.T) {
	frame := Frame{HasAck: true, Ack: Ack{Largest: 0x2a, Earlier: 0xfd}, Parities: Parities{Count: 8, Words: [MaxSlots / 64]uint64{0xa5}}}
	require.Equal(t, []byte{0x04, 0x2a, 0xfd, 0xf3, 0xa5}, requireFrameRoundTrip(t, &frame), "the encoded frame")
}

func TestDecodeLeavesNothingOfThePreviousFrame(t *testing.T) {
	g := newGenerator()
	var reused Frame
	for range 1000 {
		encoded := g.drawFrame().Append(nil)
		require.NoError(t, reused.Decode(encoded))
		require.Equal(t, encoded, reused.Append(nil), "the encoding of a reused frame")
	}
}

func TestFrameRejectsInvalidFields(t *testing.T) {
	encodeEntry := func(entry Entry) []byte { return (&Frame{Entries: []Entry{entry}}).Append(nil) }
	encodeVeto := func(veto decision.Veto) []byte { return encodeEntry(Entry{Value: Value{Kind: KindVeto, Veto: &veto}}) }
	parities := (&Frame{Parities: Parities{Count: 64}}).Append(nil)
	for name, encoded := range map[string][]byte{
		"no flags":                       {},
		"truncated extensions":           {0x80, 0x01},
		"half an acknowledgement":        {flagAck, 1},
		"a truncated fragment":           {flagFragments, 2, 5 << 4, 1},
		"a long advert":                  (&Frame{Advert: make([]byte, maxFrameBytes+1)}).Append(nil),
		"an unknown kind with no length": encodeEntry(Entry{Value: Value{Kind: kindLimit}}),
		"a level above the limit":        encodeEntry(Entry{Value: Value{Kind: KindLevel, Level: maxLevel + 1}}),
		"a slot above the limit":         encodeEntry(Entry{Value: Value{Kind: KindLevel}, Slot: MaxSlots}),
		"a note that is not UTF-8":       encodeVeto(decision.Veto{Note: "\xff"}),
		"a long note":                    encodeVeto(decision.Veto{Note: strings.Repeat("n", decision.MaxNoteBytes+1)}),
		"truncated parities":             parities[:len(parities)-1],
		"a byte after the parities":      append(parities, 0),
	} {
		if new(Frame).Decode(encoded) == nil {
			t.Errorf("%s: %x was accepted", name, encoded)
		}
	}
}

func TestFrameSkipsEntriesOfUnknownKinds(t *testing.T) {
	w := bitWriter{out: []byte{0}}
	w.writeGolomb(2, 0)
	w.writeBool(false)
	w.writeSized(7 << 1)
	w.writeGolomb(200, 1)
	w.writeGolomb(13, lengthOrder)
	w.writeBits(0x1fff, 13)
	w.writeBool(false)
	w.writeSized(1 << 1)
	(&Value{Kind: KindAllGo}).write(&w)
	parities := Parities{Count: 8, Words: [MaxSlots / 64]uint64{0xa5}}
	parities.write(&w)
	var frame Frame
	require.NoError(t, frame.Decode(w.finish()))
	require.Equal(t, Frame{Entries: []Entry{{Handle: 8, Value: Value{Kind: KindAllGo}, Slot: NoSlot}}, Parities: parities}, frame)
}

func FuzzFrameDecode(f *testing.F) {
	g := newGenerator()
	for range 50 {
		f.Add(g.drawFrame().Append(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var frame Frame
		if frame.Decode(encoded) != nil {
			return
		}
		if len(frame.Advert) == 0 {
			frame.Advert = nil
		}
		requireFrameRoundTrip(t, &frame)
		for _, entry := range frame.Entries {
			if entry.Slot < NoSlot || entry.Slot >= MaxSlots || entry.Value.Kind == KindNone || entry.Value.Kind >= kindLimit {
				t.Fatalf("accepted %+v", entry)
			}
		}
	})
}
