// Package wire encodes the plaintext of a datagram, and the messages that it carries. The session
// header holds the version. docs/reference/wire.md describes the format.
package wire

import (
	"encoding/binary"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
)

// Ack reports which frames arrived. It only stops repeats; it never attests a level.
type Ack struct {
	// Largest is the highest counter received. A short acknowledgement has only its low 8 bits.
	Largest uint64
	// Earlier has bit i set if counter Largest-1-i was received. A short acknowledgement has 8 bits.
	Earlier uint32
	// The fields below are in a full acknowledgement only. Delay is the time since Largest arrived.
	Delay time.Duration
	// HostDelay is how long Largest waited for a processor at the sender of the acknowledgement, before Delay began.
	HostDelay time.Duration
	Load      Load
}

// Load is the part of a relay's state that changes too quickly for its Advert.
type Load struct {
	// IntervalScale multiplies the frame intervals of the sender's links.
	IntervalScale float64
	// BusyShare is the share of new decisions through the sender that should be refused. To a member,
	// it also covers the relays that the sender exchanges with.
	BusyShare float64
}

// Widths of Ack.Earlier, in bits.
const (
	ShortAckWidth = 8
	FullAckWidth  = 32
)

// Fragment is a part of a reliable message. Fragments of one message have consecutive sequence
// numbers. Sequence zero marks a whole message that is sent once.
type Fragment struct {
	Sequence        uint64
	IsFirst, IsLast bool
	// IsOpening means that the message opens a channel.
	IsOpening bool
	Body      []byte
}

// Frame is the plaintext of one datagram.
type Frame struct {
	// AckSoon asks for an acknowledgement even if the receiver has nothing else to send. AckNow asks
	// for a full one without delay.
	AckSoon, AckNow   bool
	HasAck, IsFullAck bool
	// NeedsClock asks for a clock sample in the next frame. It requires HasAck, and excludes HasClock.
	HasClock, NeedsClock bool
	Ack                  Ack
	Clock                clockoffset.Sample
	// Advert is an encoded Advert, or empty.
	Advert    []byte
	Fragments []Fragment
	Entries   []Entry
	Parities  Parities
	Paths     Paths
	// Extensions are ignored by a receiver that does not know them. They are not counted in MaxHeaderBytes.
	Extensions codec.Fields
}

const (
	flagAckSoon = 1 << iota
	flagAckNow
	flagAck
	// Without flagAck, flagFullAck marks a full acknowledgement that has a HostDelay.
	flagFullAck
	flagClock
	flagAdvert
	flagFragments
	// flagPaused marks a clock sample with pauses. With an acknowledgement and no sample it is Frame.NeedsClock.
	flagPaused

	// extensionsPrefix is no valid set of flags. Frame.Extensions follow it, and then the flags.
	extensionsPrefix = flagPaused
)

// Size bounds for filling a frame.
const (
	// MaxHeaderBytes covers the paths, the flags, the acknowledgement, the clock sample and the counts.
	MaxHeaderBytes = maxPathsBytes + 1 + (8 + 4 + 4 + 3) + 6*maxMillisBytes + 10
	// maxMillisBytes holds the milliseconds of any time.Duration as a signed varint.
	maxMillisBytes = 8
	// MaxFragmentOverhead covers a fragment's sequence number, flags and length.
	MaxFragmentOverhead = binary.MaxVarintLen64 + 2
	// MaxAckDelay is the largest Ack.Delay.
	MaxAckDelay   = time.Hour
	maxFrameBytes = 1200
	// maxAckCounter takes 8 bytes. Counters start at zero, and no link sends that many frames.
	maxAckCounter = 1<<56 - 1
)

func packFlags(flags ...bool) (packed uint64) {
	for bit, isSet := range flags {
		if isSet {
			packed |= 1 << bit
		}
	}
	return packed
}

// Append encodes the frame.
func (f *Frame) Append(out []byte) []byte {
	if f.Extensions != "" {
		out = f.Extensions.Append(append(out, extensionsPrefix))
	}
	out = f.Paths.appendTo(out)
	flagsIndex := len(out)
	out = append(out, byte(packFlags(f.AckSoon, f.AckNow, f.HasAck, f.IsFullAck, f.HasClock, len(f.Advert) > 0, len(f.Fragments) > 0, f.NeedsClock)))
	switch ack := &f.Ack; {
	case f.HasAck && f.IsFullAck:
		out = binary.LittleEndian.AppendUint32(binary.AppendUvarint(out, ack.Largest), ack.Earlier)
		out = append(appendMillis(out, ack.Delay), compressScalar(ack.Load.IntervalScale), compressShare(ack.Load.BusyShare))
		if code := compressDuration(ack.HostDelay); code != 0 {
			out[flagsIndex] &^= flagAck
			out = append(out, code)
		}
	case f.HasAck:
		out = append(out, byte(ack.Largest), byte(ack.Earlier))
	}
	if f.HasClock {
		for _, value := range [...]int64{f.Clock.UnixMillis, f.Clock.MinOffsetMillis, f.Clock.MaxOffsetMillis, f.Clock.StepMillis} {
			out = binary.AppendVarint(out, value)
		}
		if f.Clock.PausedMillis != 0 {
			out[flagsIndex] |= flagPaused
			out = binary.AppendVarint(binary.AppendVarint(out, f.Clock.PausedMillis), f.Clock.SuspectedMillis)
		}
	}
	if len(f.Advert) > 0 {
		out = codec.AppendBytes(out, f.Advert)
	}
	var previous uint64
	for index := range f.Fragments {
		fragment := &f.Fragments[index]
		out = binary.AppendVarint(out, int64(fragment.Sequence-previous))
		flags := packFlags(fragment.IsFirst, fragment.IsLast, fragment.IsOpening, index < len(f.Fragments)-1)
		out = append(binary.AppendUvarint(out, uint64(len(fragment.Body))<<4|flags), fragment.Body...)
		previous = fragment.Sequence
	}
	if len(f.Entries) == 0 && f.Parities.Count == 0 {
		return out
	}
	writer := bitWriter{out: out}
	writeEntries(&writer, f.Entries)
	f.Parities.write(&writer)
	return writer.finish()
}

// Reset empties the frame and keeps its buffers.
func (f *Frame) Reset() {
	f.AckSoon, f.AckNow, f.HasAck, f.IsFullAck, f.HasClock, f.NeedsClock = false, false, false, false, false, false
	f.Ack, f.Clock, f.Advert, f.Paths, f.Extensions = Ack{}, clockoffset.Sample{}, nil, Paths{}, ""
	f.Fragments, f.Entries, f.Parities.Count = f.Fragments[:0], f.Entries[:0], 0
}

// Decode replaces the frame, reusing its slices. Advert and the fragments' bodies alias plaintext.
func (f *Frame) Decode(plaintext []byte) error {
	reader := codec.NewReader(plaintext)
	f.Reset()
	flags := reader.ReadUint8()
	if flags == extensionsPrefix {
		f.Extensions, flags = reader.ReadFields(maxFrameBytes), reader.ReadUint8()
	}
	if flags == pathsPrefix {
		f.Paths = readPaths(&reader)
		flags = reader.ReadUint8()
	}
	f.AckSoon, f.AckNow, f.HasAck = flags&flagAckSoon != 0, flags&flagAckNow != 0, flags&(flagAck|flagFullAck) != 0
	f.IsFullAck, f.HasClock, f.NeedsClock = flags&flagFullAck != 0, flags&flagClock != 0, flags&(flagPaused|flagClock) == flagPaused
	if f.NeedsClock && !f.HasAck {
		reader.Fail(codec.ErrOutOfRange)
	}
	switch ack := &f.Ack; {
	case f.HasAck && f.IsFullAck:
		ack.Largest, ack.Earlier = reader.ReadUvarint(maxAckCounter), binary.LittleEndian.Uint32(reader.ReadFixed(4))
		ack.Delay = readMillis(&reader, MaxAckDelay)
		ack.Load = Load{IntervalScale: expandScalar(reader.ReadUint8()), BusyShare: expandShare(reader.ReadUint8())}
		if flags&flagAck == 0 {
			ack.HostDelay = expandDuration(reader.ReadUint8())
		}
	case f.HasAck:
		ack.Largest, ack.Earlier = uint64(reader.ReadUint8()), uint32(reader.ReadUint8())
	}
	if f.HasClock {
		f.Clock = clockoffset.Sample{
			UnixMillis: reader.ReadVarint(), MinOffsetMillis: reader.ReadVarint(), MaxOffsetMillis: reader.ReadVarint(), StepMillis: reader.ReadVarint(),
		}
		if flags&flagPaused != 0 {
			f.Clock.PausedMillis, f.Clock.SuspectedMillis = reader.ReadVarint(), reader.ReadVarint()
		}
	}
	if flags&flagAdvert != 0 {
		f.Advert = reader.ReadBytes(maxFrameBytes)
	}
	var sequence uint64
	for hasMore := flags&flagFragments != 0; hasMore && reader.Err() == nil; {
		sequence += uint64(reader.ReadVarint())
		header := reader.ReadUvarint(maxFrameBytes << 4)
		f.Fragments = append(f.Fragments, Fragment{
			Sequence: sequence, IsFirst: header&1 != 0, IsLast: header&2 != 0, IsOpening: header&4 != 0, Body: reader.ReadFixed(int(header >> 4)),
		})
		hasMore = header&8 != 0
	}
	if reader.Len() > 0 {
		bits := bitReader{rest: reader.ReadFixed(reader.Len())}
		f.Entries = readEntries(&bits, f.Entries)
		f.Parities.read(&bits)
		if bits.hasFailed || !bits.isExhausted() {
			reader.Fail(codec.ErrOutOfRange)
		}
	}
	return reader.Err()
}
