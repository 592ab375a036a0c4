package wire

import (
	"encoding/binary"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// UpdateKind is the type of an Update.
type UpdateKind uint8

// Update kinds.
const (
	// UpdateNone is never sent.
	UpdateNone UpdateKind = iota
	// UpdateLevel depends on the stream. To a member: Level exists. From a member: it has a YES and
	// Level on disk. Between relays: so does every member assigned to the sender.
	UpdateLevel
	// UpdateCover is UpdateLevel from a relay that serves Members rather than its assigned members.
	UpdateCover
	// UpdateState is the sender's whole protocol.State, with Members as the seen set.
	UpdateState
	// UpdateAllGo says that level K+1 exists.
	UpdateAllGo
	// UpdateVeto says that the member in Members has a NO on disk.
	UpdateVeto
	// UpdateRelease tells a member that the sending relay no longer serves it.
	UpdateRelease
	// UpdateVoted says that Members have voted YES.
	UpdateVoted
	// UpdateResults says that Members have switched, and that Failed have not.
	UpdateResults

	updateKindLimit
)

func (k UpdateKind) hasLevel() bool { return k <= UpdateState }

func (k UpdateKind) hasMembers() bool {
	return k == UpdateCover || k == UpdateState || k == UpdateVeto || k >= UpdateVoted
}

// Update is the newest state of one stream. Its level is always absolute.
type Update struct {
	Kind            UpdateKind
	Level           protocol.Level
	Members, Failed protocol.MemberSet
	Veto            decision.Veto
}

// Handle names a stream. Its sender assigns it once and never reuses it. Zero is not a stream.
type Handle uint64

// Entry is an update of the stream that Handle is bound to.
type Entry struct {
	Handle Handle
	Update Update
}

const (
	kindBits = 4
	// Decisions with adjacent handles were created at about the same time, so their levels are
	// close. Order 2 gives three bits to a difference of at most 2.
	levelGolombOrder = 2
	// MaxEntryBytes bounds the size of one entry without its note.
	MaxEntryBytes = 30
)

// EstimateBytes returns an upper bound on the size of an entry that follows previous.
func (e Entry) EstimateBytes(previous Entry) int {
	if e.Update.Kind.hasMembers() || e.Handle-previous.Handle > 15 {
		return MaxEntryBytes + len(e.Update.Veto.Note)
	}
	return 5
}

// appendEntries encodes entries, whose handles increase, in about a byte each.
func appendEntries(out []byte, entries []Entry) []byte {
	if len(entries) == 0 {
		return out
	}
	handle, level := entries[0].Handle-1, 0
	writer := bitWriter{out: binary.AppendUvarint(out, uint64(handle))}
	for _, entry := range entries {
		update := entry.Update
		writer.writeGolomb(uint64(entry.Handle-handle-1), 0)
		handle = entry.Handle
		if update.Kind == UpdateLevel {
			writer.writeBits(1, 1)
		} else {
			writer.writeBits(uint64(update.Kind)<<1, 1+kindBits)
		}
		if update.Kind.hasLevel() {
			difference := int64(int(update.Level) - level)
			writer.writeGolomb(uint64(difference<<1^difference>>63), levelGolombOrder)
			level = int(update.Level)
		}
		if update.Kind.hasMembers() {
			writer.writeMembers(update.Members)
		}
		switch update.Kind {
		case UpdateResults:
			writer.writeMembers(update.Failed)
		case UpdateVeto:
			writer.writeBits(uint64(update.Veto.Kind)<<8|uint64(len(update.Veto.Note)), 16)
			for _, value := range []byte(update.Veto.Note) {
				writer.writeBits(uint64(value), 8)
			}
		}
	}
	return writer.finish()
}

// readEntries consumes the rest of input.
func readEntries(input *codec.Reader, entries []Entry) []Entry {
	if input.Len() == 0 {
		return entries
	}
	handle, level := Handle(input.ReadUvarint(1<<62)), int64(0)
	reader := bitReader{rest: input.ReadFixed(input.Len())}
	for !reader.isExhausted() {
		handle += Handle(reader.readGolomb(0)) + 1
		update := Update{Kind: UpdateLevel}
		if reader.readBits(1) == 0 {
			update.Kind = UpdateKind(reader.readBits(kindBits))
		}
		if update.Kind.hasLevel() {
			zigzag := reader.readGolomb(levelGolombOrder)
			level += int64(zigzag>>1) ^ -int64(zigzag&1)
			update.Level = protocol.Level(level)
		}
		if update.Kind.hasMembers() {
			update.Members = reader.readMembers()
		}
		switch update.Kind {
		case UpdateResults:
			update.Failed = reader.readMembers()
		case UpdateVeto:
			header := reader.readBits(16)
			note := make([]byte, min(header&0xff, decision.MaxNoteBytes))
			for index := range note {
				note[index] = byte(reader.readBits(8))
			}
			update.Veto = decision.Veto{Kind: decision.VetoKind(header >> 8), Note: string(note)}
		}
		if reader.failed || update.Kind == UpdateNone || update.Kind >= updateKindLimit || level < 0 || level > protocol.MaxRounds+1 {
			input.Fail(codec.ErrOutOfRange)
			break
		}
		entries = append(entries, Entry{Handle: handle, Update: update})
	}
	return entries
}

func (w *bitWriter) writeMembers(members protocol.MemberSet) {
	w.writeBits(uint64(members), 32)
	w.writeBits(uint64(members)>>32, 32)
}

func (r *bitReader) readMembers() protocol.MemberSet {
	low := r.readBits(32)
	return protocol.MemberSet(low | r.readBits(32)<<32)
}
