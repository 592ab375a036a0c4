package wire

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Limits of an advert.
const (
	// MaxClasses is the number of link classes that are measured separately.
	MaxClasses     = 8
	MaxSampleCount = 255
	// MaxAnomalies and MaxLostRelays keep an advert within half of a frame.
	MaxLostRelays, MaxSaturatedRelays = 8, 4
	// Only an advert without classes and anomalies has detached stations, so they add nothing to MaxAdvertBytes.
	MaxDetachedStations = MaxAnomalies
	MaxAnomalies        = 12
	// MaxDownLinks is several times the number of dark towers that one area has in a hurricane.
	MaxDownLinks   = 12
	MaxAdvertBytes = 27 + 4*MaxClasses + 4*MaxLostRelays + 7*MaxSaturatedRelays + 13*MaxAnomalies + omittedPathsBytes + 4*MaxDownLinks
)

// ClassDelay is what has been measured of the stations of one link class, outliers excluded.
type ClassDelay struct {
	// Mean and Deviation describe what one crossing of such a link adds to its nominal delay.
	Mean, Deviation time.Duration
	// Sync is the mean time of a disk sync.
	Sync time.Duration
	// SampleCount is the number of round trips behind Mean, up to MaxSampleCount. Zero means no measurement.
	SampleCount int
}

// Anomaly says how one station, or one cell, differs from its class and from the fleet file now.
type Anomaly struct {
	Station fleet.StationID
	// IsCellWide means that Station is a relay, and that the anomaly applies to every station of its cell.
	// IsReplaced means that it is a relay whose cell works without it, so new routes take the secondary relay. For a member
	// of a wired cell it means that a field relay hears the member, and no wired one does.
	IsCellWide, IsReplaced, IsUnreachable bool
	// IsSummary means that Station is a relay, and that Delay and Sync bound those of its members that the advert omits.
	IsSummary bool
	// IsPath means that Delay is added once to each hop between the sender's tower and that of the relay Station. With
	// the Station zero it applies to every other tower. No other flag may be set.
	IsPath bool
	// IsQuiet means that Station is a relay with no queue, although the advert IsQueueing. No other field may be set.
	IsQuiet bool
	// Delay is added to each crossing of the link, and Sync to each sync. If the anomaly IsCellWide, Sync is
	// the time for which a round trip waits in busy hosts.
	Delay, Sync time.Duration
	// RemoteDelay, if the anomaly IsPath, is that of a path that avoids the receiver's tower. In an advert for relays that is the path
	// from the sender's tower. In one for members it is any path between two towers that both have one, and the lower counts.
	RemoteDelay time.Duration
	// LostCapacity is the share of a cell's nominal capacity that is missing.
	LostCapacity float64
	// Loss and Fade, if the anomaly IsCellWide and they are set, replace those of the advert.
	Loss float64
	Fade time.Duration
}

// Anomaly.IsPath is encoded as an unreachable summary, and IsQuiet as a replaced one, which have no other meaning.
// A path has its RemoteDelay in the byte of Sync.
const pathFlags, quietFlags = 4 | 8, 2 | 8

// DownLink says that one link of a station with a backup link does not work.
type DownLink struct {
	Station fleet.StationID
	Uplink  fleet.UplinkID
	// IsTowerWide means that it stands for every link on the same tower.
	IsTowerWide bool
}

// slowdownSteps is the resolution of Advert.Slowdown. It multiplies the time of all rounds, so a scalar is too coarse.
const slowdownSteps = 64

// Advert is what a station has measured. A member tells its relay only of its disk. A relay
// tells other relays about its own cell, and its members about all the cells that it knows.
type Advert struct {
	// Sync is the mean time of the sender's disk sync.
	Sync time.Duration
	// HasDiskFault means that a member's disk is stalled or failing, so that it can save no vote.
	HasDiskFault bool
	// IsMeasured means that the relay's first measurements are complete.
	IsMeasured bool
	// IsQueueing means that invitations wait in a queue, so a plan should allow for that if it can. From a member it means
	// that its reports to a centre do.
	IsQueueing bool
	// IsDroppingControl means that the relay has lately had more control messages to forward than its budget allows.
	IsDroppingControl bool
	// ReportsLiveness means that every centre takes the relay's word for its members being alive.
	ReportsLiveness bool
	// IsIdle means that a wired cell has so few decisions that its members may send their keepalives rarely.
	IsIdle bool
	// WasHostBusy means that the relay or its members have lately waited for processors, so that load may explain any measured delay.
	WasHostBusy bool
	// Impairment, from 0 to 1, is how far a cell node lacks processor time or has a slow link. HasResigned means
	// that the sender has left its tower to the secondary relay for that reason.
	Impairment  float64
	HasResigned bool
	// OmittedPaths completes the anomalies with IsPath.
	OmittedPaths OmittedPaths
	// Loss leaves out outages and full queues.
	Loss float64
	// Fade is the mean length of a loss burst, or zero for independent loss.
	Fade time.Duration
	// MessageShare of the relay's nominal capacity goes to offers.
	MessageShare float64
	// PeerCount is the number of relays that it exchanges with now, and Sharing the mean number of
	// decisions on a link to a member.
	PeerCount int
	Sharing   float64
	// Period is the most common Pace.Period among its decisions.
	Period time.Duration
	// IntervalScale is the mean of its Load.IntervalScale.
	IntervalScale float64
	// Slowdown is the ratio of the time that its levels have lately taken to the time that the model gives them.
	Slowdown float64
	Classes  []ClassDelay
	// LostRelays is the wired relays that the sender takes for lost.
	LostRelays []fleet.StationID
	// SaturatedRelays is the relays whose budget for urgent control messages is running out: the sender, and for members its peers too.
	SaturatedRelays []fleet.StationID
	// DetachedStations, from a field relay that serves no cell, is the stations that it hears and that have lost their wired relays.
	DetachedStations []fleet.StationID
	Anomalies        []Anomaly
	// DownLinks says which stations with a backup link have only one that works.
	DownLinks []DownLink
	// ReservedShare is the part of its tower share that the relay's guaranteed decisions need. It is zero unless the tower carries
	// backup links of other towers.
	ReservedShare float64
	// Extensions are ignored by a receiver that does not know them. They are not counted in MaxAdvertBytes.
	Extensions codec.Fields
}

// advertHasFields is the flag, in the second byte, that the optional parts follow.
const advertHasFields = 0x80

// sharingUnit scales Advert.Sharing into the range of a scalar.
const sharingUnit = 16

// Append encodes the advert.
func (a *Advert) Append(out []byte) []byte {
	out = append(out, compressDuration(a.Sync), byte(len(a.Classes)<<3)|byte(packFlags(a.IsMeasured, a.IsQueueing, a.HasDiskFault)))
	if fields := a.encodeFields(); fields != "" {
		out[len(out)-1] |= advertHasFields
		out = fields.Append(out)
	}
	if len(a.Classes) == 0 {
		return out
	}
	out = append(out, compressScalar(a.Loss), compressDuration(a.Fade), compressShare(a.MessageShare),
		byte(min(a.PeerCount, 255)), compressScalar(a.Sharing/sharingUnit), compressDuration(a.Period), compressScalar(a.IntervalScale), byte(min(math.Round(a.Slowdown*slowdownSteps), math.MaxUint8)))
	for _, class := range a.Classes {
		out = append(out, compressDuration(class.Mean), compressDuration(class.Deviation), compressDuration(class.Sync), byte(min(class.SampleCount, MaxSampleCount)))
	}
	for _, anomaly := range a.Anomalies[:min(len(a.Anomalies), MaxAnomalies)] {
		flags := packFlags(anomaly.IsCellWide, anomaly.IsReplaced, anomaly.IsUnreachable, anomaly.IsSummary)
		if anomaly.IsPath {
			flags, anomaly.Sync = pathFlags, anomaly.RemoteDelay
		} else if anomaly.IsQuiet {
			flags = quietFlags
		}
		out = binary.AppendUvarint(out, uint64(anomaly.Station)<<4|flags)
		out = append(out, compressDuration(anomaly.Delay), compressDuration(anomaly.Sync), compressShare(anomaly.LostCapacity))
		if anomaly.IsCellWide {
			out = append(out, compressScalar(anomaly.Loss), compressDuration(anomaly.Fade))
		}
	}
	return out
}

// Decode replaces the advert.
func (a *Advert) Decode(encoded []byte) error {
	reader := codec.NewReader(encoded)
	readDuration := func() time.Duration { return expandDuration(reader.ReadUint8()) }
	*a = Advert{Sync: readDuration()}
	header := reader.ReadUint8()
	if header&advertHasFields != 0 {
		for tag, value := range reader.ReadFields(len(encoded)).All() {
			if err := a.decodeField(tag, value); err != nil {
				return err
			}
		}
	}
	a.IsMeasured, a.IsQueueing, a.HasDiskFault = header&1 != 0, header&2 != 0, header&4 != 0
	if classCount := header &^ advertHasFields >> 3; classCount > MaxClasses {
		reader.Fail(codec.ErrOutOfRange)
	} else if classCount > 0 {
		a.Loss, a.Fade = min(expandScalar(reader.ReadUint8()), 1), readDuration()
		a.MessageShare = expandShare(reader.ReadUint8())
		a.PeerCount, a.Sharing, a.Period = int(reader.ReadUint8()), sharingUnit*expandScalar(reader.ReadUint8()), readDuration()
		a.IntervalScale, a.Slowdown, a.Classes = expandScalar(reader.ReadUint8()), float64(reader.ReadUint8())/slowdownSteps, make([]ClassDelay, classCount)
	}
	for index := range a.Classes {
		a.Classes[index] = ClassDelay{Mean: readDuration(), Deviation: readDuration(), Sync: readDuration(), SampleCount: int(reader.ReadUint8())}
	}
	for reader.Len() > 0 && len(a.Classes) > 0 && len(a.Anomalies) < MaxAnomalies {
		key := reader.ReadUvarint(uint64(fleet.MaxNodeID)<<4 | 15)
		anomaly := Anomaly{
			Station: fleet.StationID(key >> 4), IsCellWide: key&1 != 0, IsReplaced: key&2 != 0, IsUnreachable: key&4 != 0, IsSummary: key&8 != 0,
			Delay: readDuration(), Sync: readDuration(), LostCapacity: min(expandShare(reader.ReadUint8()), 1),
		}
		switch key & 15 {
		case pathFlags:
			anomaly = Anomaly{Station: anomaly.Station, IsPath: true, Delay: anomaly.Delay, RemoteDelay: anomaly.Sync}
		case quietFlags:
			anomaly = Anomaly{Station: anomaly.Station, IsQuiet: true, Delay: anomaly.Delay}
		}
		if anomaly.IsCellWide {
			anomaly.Loss, anomaly.Fade = min(expandScalar(reader.ReadUint8()), 1), readDuration()
		}
		a.Anomalies = append(a.Anomalies, anomaly)
	}
	if reader.Len() > 0 {
		reader.Fail(codec.ErrOutOfRange)
	}
	return reader.Err()
}
