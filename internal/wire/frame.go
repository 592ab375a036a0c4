// Package wire encodes the plaintext of a datagram. The session header carries the version.
// docs/architecture.md describes the format.
package wire

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/clockoffset"
	"github.com/pelham-grid/gonogo/internal/codec"
)

// Ack reports which datagrams arrived. It only stops repeats; it never attests a level.
type Ack struct {
	// Largest is the low 16 bits of the highest counter received.
	Largest uint16
	// Earlier has bit i set if counter Largest-1-i was received.
	Earlier uint8
	// DelayMillis is the time since Largest arrived, or UnknownAckDelay.
	DelayMillis uint8
}

// UnknownAckDelay marks an Ack that gives no round-trip sample.
const UnknownAckDelay = math.MaxUint8

// ClockSample lets the receiver measure its clock offset.
type ClockSample = clockoffset.Sample

// Advert is what a relay has measured of its area. Each field travels in one byte.
type Advert struct {
	// Utilization is the reserved share of the relay's capacity. AreaUtilization also covers the
	// relays that it exchanges with, since its members' decisions load those too.
	Utilization, AreaUtilization float64
	Loss                         float64
	// BaseLoss is the loss without congestion, and zero before any measurement.
	BaseLoss float64
	// Fade is the mean length of a loss burst, or zero for independent loss.
	Fade time.Duration
	// FloorInterval is the shortest frame interval that the relay's links and tower have capacity for now.
	FloorInterval time.Duration
	// DelayRatio is measured over nominal delay.
	DelayRatio float64
}

// Message is a Binding for Handle, or a control message if Handle is zero.
type Message struct {
	Handle Handle
	Body   []byte
}

// Frame is the plaintext of one datagram.
type Frame struct {
	// NeedsAck is false for a frame that only acknowledges.
	NeedsAck bool
	// Overdue asks for the acknowledgement without delay.
	Overdue bool
	// Draining says that the sender is about to exit, so other relays should take over.
	Draining  bool
	HasAck    bool
	HasClock  bool
	HasAdvert bool
	Ack       Ack
	Clock     ClockSample
	Advert    Advert
	Messages  []Message
	Entries   []Entry
}

const (
	flagNeedsAck = 1 << iota
	flagOverdue
	flagDraining
	flagAck
	flagClock
	flagAdvert
	flagMessages
	flagLimit
)

// Size bounds for filling a frame.
const (
	// MaxHeaderBytes covers everything but messages and entries.
	MaxHeaderBytes = 1 + 4 + 3*binary.MaxVarintLen64 + 7 + 2 + binary.MaxVarintLen64
	// MaxMessageOverhead covers a message's handle and length.
	MaxMessageOverhead = binary.MaxVarintLen64 + 2
	maxFrameBytes      = 1200
)

// Append encodes the frame.
func (f *Frame) Append(out []byte) []byte {
	var flags byte
	for bit, isSet := range [...]bool{f.NeedsAck, f.Overdue, f.Draining, f.HasAck, f.HasClock, f.HasAdvert, len(f.Messages) > 0} {
		if isSet {
			flags |= 1 << bit
		}
	}
	out = append(out, flags)
	if f.HasAck {
		out = append(binary.LittleEndian.AppendUint16(out, f.Ack.Largest), f.Ack.Earlier, f.Ack.DelayMillis)
	}
	if f.HasClock {
		for _, value := range [...]int64{f.Clock.UnixMillis, f.Clock.MinOffsetMillis, f.Clock.MaxOffsetMillis} {
			out = binary.AppendVarint(out, value)
		}
	}
	if f.HasAdvert {
		a := &f.Advert
		for _, value := range [...]float64{a.Utilization, a.AreaUtilization, a.Loss, a.BaseLoss, a.Fade.Seconds(), a.FloorInterval.Seconds(), a.DelayRatio} {
			out = append(out, compressScalar(value))
		}
	}
	if len(f.Messages) > 0 {
		out = binary.AppendUvarint(out, uint64(len(f.Messages)))
		for _, message := range f.Messages {
			out = codec.AppendBytes(binary.AppendUvarint(out, uint64(message.Handle)), message.Body)
		}
	}
	return appendEntries(out, f.Entries)
}

// Decode replaces the frame, reusing its slices. Message bodies alias plaintext.
func (f *Frame) Decode(plaintext []byte) error {
	reader := codec.NewReader(plaintext)
	flags := reader.ReadUvarint(flagLimit - 1)
	*f = Frame{
		NeedsAck: flags&flagNeedsAck != 0, Overdue: flags&flagOverdue != 0, Draining: flags&flagDraining != 0,
		HasAck: flags&flagAck != 0, HasClock: flags&flagClock != 0, HasAdvert: flags&flagAdvert != 0,
		Messages: f.Messages[:0], Entries: f.Entries[:0],
	}
	if f.HasAck {
		ack := reader.ReadFixed(4)
		f.Ack = Ack{Largest: binary.LittleEndian.Uint16(ack), Earlier: ack[2], DelayMillis: ack[3]}
	}
	if f.HasClock {
		f.Clock = ClockSample{UnixMillis: reader.ReadVarint(), MinOffsetMillis: reader.ReadVarint(), MaxOffsetMillis: reader.ReadVarint()}
	}
	if f.HasAdvert {
		readScalar := func() float64 { return expandScalar(reader.ReadUint8()) }
		readDuration := func() time.Duration { return time.Duration(readScalar() * float64(time.Second)) }
		f.Advert = Advert{
			Utilization: readScalar(), AreaUtilization: readScalar(), Loss: readScalar(), BaseLoss: readScalar(), Fade: readDuration(),
			FloorInterval: readDuration(), DelayRatio: readScalar(),
		}
	}
	if flags&flagMessages != 0 {
		for range reader.ReadUvarint(uint64(reader.Len() / 2)) {
			f.Messages = append(f.Messages, Message{Handle: Handle(reader.ReadUvarint(1 << 62)), Body: reader.ReadBytes(maxFrameBytes)})
		}
	}
	f.Entries = readEntries(&reader, f.Entries)
	return reader.Err()
}

// A scalar travels as a logarithm: 16 steps per octave from 2^-10 to about 60, and code 0 for less.
const (
	scalarStepsPerOctave = 16
	scalarCodeOfOne      = 10 * scalarStepsPerOctave
)

func compressScalar(value float64) byte {
	if !(value > 0) {
		return 0
	}
	return byte(min(max(math.Round(math.Log2(value)*scalarStepsPerOctave)+scalarCodeOfOne, 0), math.MaxUint8))
}

func expandScalar(code byte) float64 {
	if code == 0 {
		return 0
	}
	return math.Exp2((float64(code) - scalarCodeOfOne) / scalarStepsPerOctave)
}
