package wire

import (
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Kind is the type of a Value. Common kinds come first, since they get the shortest codes.
type Kind uint8

// A kind that says something of "its members" speaks for the sender's scope: from a member, that
// member; from a relay to a relay, the members in the Coverage with which the sender
// opened the channel, or else those assigned to it; from a relay to a member,
// the whole group.
const (
	// KindNone is never sent.
	KindNone Kind = iota
	// KindLevel says that its members have a YES and Level on disk. To a member it says that Level exists.
	KindLevel
	// KindAllGo says that level K+1 exists.
	KindAllGo
	// KindSwitched says that its members have saved the result switched.
	KindSwitched
	// KindVoted says that its members have a YES on disk.
	KindVoted
	// KindAccepted confirms a reservation. It also says that Failed are unreachable.
	KindAccepted
	// KindState is a protocol.State, with Members as the seen set.
	KindState
	// KindVotes says that Members have a YES on disk, and to a member that Failed are unreachable.
	KindVotes
	// KindResults says that Members have switched and Failed have not.
	KindResults
	// KindVeto says that the member in Members has a NO on disk, as Veto explains.
	KindVeto
	// KindRefused denies a reservation.
	KindRefused
	// KindReleased tells a member that the sending relay no longer serves it.
	KindReleased

	// A kind from kindLimit on has a length in bits, as G(lengthOrder), before its fields. A receiver skips the entry of a
	// kind that it does not know, which equals a value whose frames are all lost.
	kindLimit
)

func (k Kind) hasLevel() bool { return k == KindLevel || k == KindState }

func (k Kind) hasMembers() bool { return k >= KindState && k <= KindResults }

// IsResult reports whether a value of the kind has Value.IsAllGo.
func (k Kind) IsResult() bool { return k == KindSwitched || k == KindResults }

// Value is the newest state of one direction of a channel. Its level is always absolute.
type Value struct {
	Kind Kind
	// IsAllGo adds to a result that level K+1 exists.
	IsAllGo         bool
	Level           protocol.Level
	Members, Failed protocol.MemberSet
	Veto            *decision.Veto
	// FirstCutoff is decision.Record.FirstCutoff, if the sender knows it. Set it with WithFirstCutoff.
	FirstCutoff time.Duration
}

// ShowsAllGo reports whether v says that level K+1 exists.
func (v Value) ShowsAllGo() bool { return v.Kind == KindAllGo || v.IsAllGo }

// hasFirstCutoff is false above level 1, since every member has then saved the first cutoff.
func (v *Value) hasFirstCutoff() bool {
	return v.Kind == KindLevel && v.Level <= 1 || v.Kind == KindState
}

// WithFirstCutoff returns v with firstCutoff, if its kind and level carry one.
func (v Value) WithFirstCutoff(firstCutoff time.Duration) Value {
	if v.hasFirstCutoff() {
		v.FirstCutoff = firstCutoff
	}
	return v
}

const maxLevel = protocol.MaxRounds + 1

// Handle names a channel. It is the sequence number of the message that opened the channel, so it
// is never reused within a session.
type Handle uint64

// MaxSlots is the number of parity bits of a link. Further channels send every level in full.
const MaxSlots = 1024

// NoSlot is the slot of an entry that binds none.
const NoSlot = -1

// Entry sets the value of a channel. A KindLevel entry may also bind Slot, whose bit is now
// Parity: from then on each change of that bit raises the level by one.
type Entry struct {
	Handle Handle
	// IsReply means that the receiver of the frame opened the channel.
	IsReply bool
	Value   Value
	Slot    int
	Parity  bool
}

// GetMaxBytes returns an upper bound on the size of the entry.
func (e *Entry) GetMaxBytes() int {
	const plainBytes, setBytes = 20, 10
	switch value := &e.Value; {
	case value.Veto != nil:
		return plainBytes + 2*setBytes + 4 + len(value.Veto.Note)
	case value.Kind.hasMembers() || value.Kind == KindAccepted:
		return plainBytes + 3*setBytes
	default:
		return plainBytes
	}
}

// Parities is the bits First to First+Count-1 of Words. The other bits have no meaning.
type Parities struct {
	First, Count int
	Words        [MaxSlots / 64]uint64
}

func (p *Parities) write(w *bitWriter) {
	if p.Count == 0 {
		return
	}
	w.writeGolomb(uint64(p.First), 2)
	w.writeGolomb(uint64(p.Count-1), 3)
	for slot, end := p.First, p.First+p.Count; slot < end; {
		width := min(64-slot%64, end-slot)
		w.writeBits(p.Words[slot/64]>>(slot%64), width)
		slot += width
	}
}

func (p *Parities) read(r *bitReader) {
	p.Count = 0
	if r.isExhausted() {
		return
	}
	p.First = int(r.readGolomb(2, MaxSlots-1))
	p.Count = 1 + int(r.readGolomb(3, uint64(MaxSlots-1-p.First)))
	for slot, end := p.First, p.First+p.Count; slot < end; {
		width := min(64-slot%64, end-slot)
		p.Words[slot/64] = r.readBits(width) << (slot % 64)
		slot += width
	}
}

// writeEntries codes each handle as a difference from the one before it, so entries of similar age
// should be adjacent.
func writeEntries(w *bitWriter, entries []Entry) {
	w.writeGolomb(uint64(len(entries)), 0)
	var previous [2]Handle
	for index := range entries {
		entry := &entries[index]
		last := &previous[0]
		if entry.IsReply {
			last = &previous[1]
		}
		difference := int64(entry.Handle - *last)
		*last = entry.Handle
		w.writeBool(entry.IsReply)
		w.writeSized(uint64(difference<<1 ^ difference>>63))
		entry.Value.write(w)
		if entry.Value.Kind == KindLevel {
			w.writeGolomb(uint64(entry.Slot-NoSlot), 4)
			w.writeBool(entry.Parity)
		}
	}
}

func readEntries(r *bitReader, entries []Entry) []Entry {
	var previous [2]Handle
	for count := r.readGolomb(0, maxFrameBytes); count > 0 && !r.hasFailed; count-- {
		entry := Entry{IsReply: r.readBool(), Slot: NoSlot}
		last := &previous[0]
		if entry.IsReply {
			last = &previous[1]
		}
		zigzag := r.readSized()
		*last += Handle(zigzag>>1 ^ -(zigzag & 1))
		entry.Handle, entry.Value = *last, readValue(r)
		if entry.Value.Kind == KindLevel {
			entry.Slot = int(r.readGolomb(4, MaxSlots)) + NoSlot
			entry.Parity = r.readBool()
		}
		if entry.Value.Kind < kindLimit {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (v *Value) write(w *bitWriter) {
	w.writeGolomb(uint64(v.Kind-KindLevel), 1)
	if v.Kind.hasLevel() {
		w.writeGolomb(uint64(v.Level), 2)
	}
	if v.hasFirstCutoff() {
		w.writeBool(v.FirstCutoff != 0)
		if v.FirstCutoff != 0 {
			writeSpan(w, v.FirstCutoff)
		}
	}
	if v.Kind.IsResult() {
		w.writeBool(v.IsAllGo)
	}
	if v.Kind.hasMembers() {
		w.writeSized(uint64(v.Members))
	}
	switch v.Kind {
	case KindResults, KindVotes, KindAccepted:
		w.writeSized(uint64(v.Failed))
	case KindVeto:
		w.writeSized(uint64(v.Members))
		w.writeGolomb(uint64(v.Veto.Kind), 1)
		writeText(w, v.Veto.Note)
		w.writeSized(uint64(v.Veto.HeldUpBy))
	}
}

func readValue(r *bitReader) Value {
	v := Value{Kind: KindLevel + Kind(r.readGolomb(1, uint64(math.MaxUint8-KindLevel)))}
	if v.Kind >= kindLimit {
		for bitCount := r.readGolomb(lengthOrder, 8*maxFrameBytes); bitCount > 0 && !r.hasFailed; bitCount-- {
			r.readBool()
		}
		return v
	}
	if v.Kind.hasLevel() {
		v.Level = protocol.Level(r.readGolomb(2, maxLevel))
	}
	if v.hasFirstCutoff() && r.readBool() {
		v.FirstCutoff = readSpan(r)
	}
	v.IsAllGo = v.Kind.IsResult() && r.readBool()
	if v.Kind.hasMembers() {
		v.Members = protocol.MemberSet(r.readSized())
	}
	switch v.Kind {
	case KindResults, KindVotes, KindAccepted:
		v.Failed = protocol.MemberSet(r.readSized())
	case KindVeto:
		v.Members = protocol.MemberSet(r.readSized())
		v.Veto = &decision.Veto{Kind: decision.VetoKind(r.readGolomb(1, math.MaxUint8)), Note: readText(r, decision.MaxNoteBytes)}
		v.Veto.HeldUpBy = protocol.MemberSet(r.readSized())
	}
	return v
}

// writeText takes 7 bits for each byte of an ASCII text.
func writeText(w *bitWriter, text string) {
	width := 7
	if strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf }) {
		width = 8
	}
	w.writeGolomb(uint64(len(text)), 4)
	w.writeBool(width == 8)
	for index := range len(text) {
		w.writeBits(uint64(text[index]), width)
	}
}

func readText(r *bitReader, maxBytes uint64) string {
	text := make([]byte, r.readGolomb(4, maxBytes))
	width := 7 + int(r.readBits(1))
	for index := range text {
		text[index] = byte(r.readBits(width))
	}
	r.require(utf8.Valid(text))
	return string(text)
}
