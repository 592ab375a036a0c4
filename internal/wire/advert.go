package wire

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/codec"
)

// MaxClasses is the number of link classes that are measured separately.
const MaxClasses = 8

// MaxAdvertBytes is the length of the longest advert.
const MaxAdvertBytes = 12 + 4*MaxClasses

// ClassDelay is what has been measured of the stations of one link class.
type ClassDelay struct {
	// Mean and Deviation describe what one crossing of such a link adds to its nominal delay.
	Mean, Deviation time.Duration
	// Sync is the mean time of a disk sync.
	Sync time.Duration
	// SampleCount is the number of round trips behind Mean, up to 255. Zero means no measurement.
	SampleCount int
}

// Advert is what a station has measured. A member tells its relay only Sync. A relay tells other
// relays about its own cell, and its members about all the cells that it knows.
type Advert struct {
	// Sync is the mean time of the sender's disk sync.
	Sync time.Duration
	// IsMeasured means that the relay's first measurements are complete.
	IsMeasured bool
	// IsLossy means that links have lately lost frames, and not because of the stations' own queues.
	IsLossy bool
	// IsQueueing means that invitations wait for their turn, so a plan should allow for that if it can.
	IsQueueing bool
	Loss       float64
	// Fade is the mean length of a loss burst, or zero for independent loss.
	Fade time.Duration
	// MessageShare of the relay's capacity goes to offers, and DirectShare of its tower share to
	// levels that bypass it.
	MessageShare, DirectShare float64
	// PeerCount is the number of relays that it exchanges with now, and Sharing the mean number of
	// decisions on a link to a member.
	PeerCount int
	Sharing   float64
	// Period is the most common Pace.Period among its decisions.
	Period time.Duration
	// Slowdown is the ratio of the time that its levels have lately taken to the time that their plans expected.
	Slowdown float64
	Classes  []ClassDelay
}

// sharingUnit scales Advert.Sharing into the range of a scalar.
const sharingUnit = 16

// Append encodes the advert.
func (a *Advert) Append(out []byte) []byte {
	out = append(out, compressDuration(a.Sync))
	if len(a.Classes) == 0 {
		return out
	}
	out = append(out, byte(packFlags(a.IsMeasured, a.IsLossy, a.IsQueueing)), compressScalar(a.Loss), compressDuration(a.Fade), compressShare(a.MessageShare),
		compressShare(a.DirectShare), byte(min(a.PeerCount, 255)), compressScalar(a.Sharing/sharingUnit), compressDuration(a.Period), compressShare(a.Slowdown))
	for _, class := range a.Classes {
		out = append(out, compressDuration(class.Mean), compressDuration(class.Deviation), compressDuration(class.Sync), byte(min(class.SampleCount, 255)))
	}
	return out
}

// Decode replaces the advert, reusing its slice.
func (a *Advert) Decode(encoded []byte) error {
	reader := codec.NewReader(encoded)
	readDuration := func() time.Duration { return expandDuration(reader.ReadUint8()) }
	*a = Advert{Sync: readDuration(), Classes: a.Classes[:0]}
	if reader.Len() == 0 {
		return reader.Err()
	}
	flags := reader.ReadUvarint(7)
	a.IsQueueing = flags&4 != 0
	a.IsMeasured, a.IsLossy, a.Loss, a.Fade = flags&1 != 0, flags&2 != 0, min(expandScalar(reader.ReadUint8()), 1), readDuration()
	a.MessageShare, a.DirectShare = expandShare(reader.ReadUint8()), expandShare(reader.ReadUint8())
	a.PeerCount, a.Sharing, a.Period = int(reader.ReadUint8()), sharingUnit*expandScalar(reader.ReadUint8()), readDuration()
	a.Slowdown = expandShare(reader.ReadUint8())
	for reader.Len() > 0 && len(a.Classes) < MaxClasses {
		a.Classes = append(a.Classes, ClassDelay{Mean: readDuration(), Deviation: readDuration(), Sync: readDuration(), SampleCount: int(reader.ReadUint8())})
	}
	if reader.Len() > 0 || len(a.Classes) == 0 {
		reader.Fail(codec.ErrOutOfRange)
	}
	return reader.Err()
}
