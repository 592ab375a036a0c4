package wire

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Topology says how a decision's levels travel. Everything else always travels through the area relays.
type Topology uint8

// Topologies.
const (
	// TopologyArea uses each member's area relay. A level takes three hops, but a station has one link
	// however many decisions it is in, so the cost barely grows with load.
	TopologyArea Topology = iota
	// TopologyWired uses each member's wired relay. A level takes two slow hops.
	TopologyWired
	// TopologyStar uses the member with the best link. A level takes two hops.
	TopologyStar
	// TopologyFlood lets every member tell every other. A level takes one hop, the least possible,
	// and the cost grows with the square of the group.
	TopologyFlood
)

func (t Topology) String() string { return [...]string{"area", "wired", "star", "flood"}[t] }

// Pace is the part of a plan that affects speed only.
type Pace struct {
	Topology Topology
	// IsLossy means that the links lose frames, so a late offer or a missing answer is no sign of overload.
	IsLossy bool
	// A level is planned to take LevelTime when the slowest members get a frame every Interval, and
	// FixedTime at any frame rate.
	LevelTime, FixedTime, Interval time.Duration
	// Period, unless zero, is the spacing of the times at which area relays release levels together.
	// For a star or a flood it is the least mean time per level, which bounds their traffic.
	Period time.Duration
	// Backup is zero unless the area route has a backup hub.
	Backup Backup

	// The fields below reach relays only.

	// HasRoot means that the area relays exchange their reports through the initiator's relay.
	HasRoot  bool
	IsUrgent bool
	// AreaInterval is the interval that the area relays reserve for the slowest members, and RelayFactor
	// multiplies it between relays. On the area route they lengthen it toward Interval if level 1 comes early.
	AreaInterval time.Duration
	RelayFactor  float64
	// WaitTime is the part of a loss-free level that grows in proportion to AreaInterval.
	WaitTime time.Duration
	// RoundTrip is what the plan allows a member from a relay's frame to its answer, sync included.
	RoundTrip time.Duration
	// OfferTime is by when a relay must have sent its invitations. It counts from the decision's creation if
	// that is guaranteed, so that an offer that comes too late is refused, and else from the offer's arrival.
	OfferTime time.Duration
	// Reserve is how long before the settle period the last level is due.
	Reserve time.Duration
}

// A lossy decision that would miss its last cutoff may multiply its intervals by CatchUpIntervalRatio, in the
// last CatchUpRoundShare of its rounds.
const CatchUpIntervalRatio, CatchUpRoundShare = 0.5, 0.5

// Backup is the pace of a star that takes over the last levels of the area route if they are late.
type Backup struct {
	// FirstLevel is the level before which it does not start.
	FirstLevel          protocol.Level
	LevelTime, Interval time.Duration
}

// BackupLeadLevels is how many levels ahead of its need a backup hub starts, since it has to invite the members.
const BackupLeadLevels = 2

// HasBackup reports whether the area route has a backup hub.
func (p *Pace) HasBackup() bool { return p.Backup.FirstLevel > 0 }

// HasStar reports whether one member is the hub of all others, for all levels or as a backup.
func (p *Pace) HasStar() bool { return p.Topology == TopologyStar || p.HasBackup() }

// MaxOfferTime limits Pace.OfferTime, and so how long a hub's channel may precede a member's invitation.
const MaxOfferTime = 2 * time.Minute

// paceUnit scales the durations of a Pace into the range of a scalar: from 2 ms to 2 minutes.
const paceUnit = 4

// levelTimeUnit is the step to which Pace.LevelTime is rounded up. It is multiplied by the rounds, so a scalar is too coarse.
const levelTimeUnit = 250 * time.Microsecond

// Quantize rounds the pace as its encoding does, so that all stations use the same values.
func (p *Pace) Quantize() {
	var writer bitWriter
	p.write(&writer, true)
	*p = readPace(&bitReader{rest: writer.finish()}, true)
}

// QuantizePeriod rounds a Pace.Period as its encoding does.
func QuantizePeriod(period time.Duration) time.Duration {
	return paceUnit * expandDuration(compressDuration(period/paceUnit))
}

func (p *Pace) write(w *bitWriter, isForRelay bool) {
	compress := func(value time.Duration) byte { return compressDuration(value / paceUnit) }
	compressPositive := func(value time.Duration) byte { return max(compress(value), 1) }
	w.writeBits(uint64(p.Topology), 2)
	w.writeBool(p.IsLossy)
	w.writeSized(uint64(max(p.LevelTime-1, 0) / levelTimeUnit))
	w.writeBytes([]byte{compress(p.FixedTime), compressPositive(p.Interval)})
	if isForRelay || p.Topology != TopologyArea {
		w.writeBytes([]byte{compress(p.Period)})
	}
	if p.Topology == TopologyArea {
		w.writeBool(p.HasBackup())
	}
	if p.HasBackup() {
		w.writeSized(uint64(p.Backup.FirstLevel - 1))
		w.writeBytes([]byte{compressPositive(p.Backup.LevelTime), compressPositive(p.Backup.Interval)})
	}
	if isForRelay {
		w.writeBool(p.HasRoot)
		w.writeBool(p.IsUrgent)
		w.writeBytes([]byte{compressPositive(p.AreaInterval), max(compressScalar(p.RelayFactor), scalarCodeOfOne), compress(p.RoundTrip), compress(p.Reserve), compressPositive(p.WaitTime)})
		writeSpan(w, min(p.OfferTime, decision.MaxDeadline).Truncate(time.Millisecond))
	}
}

func readPace(r *bitReader, isForRelay bool) Pace {
	read := func() time.Duration { return paceUnit * expandDuration(r.readByte()) }
	readPositive := func() time.Duration { return paceUnit * expandDuration(max(r.readByte(), 1)) }
	p := Pace{Topology: Topology(r.readBits(2)), IsLossy: r.readBool()}
	p.LevelTime = levelTimeUnit * time.Duration(1+min(r.readSized(), uint64(decision.MaxDeadline/levelTimeUnit)))
	p.FixedTime, p.Interval = read(), readPositive()
	if isForRelay || p.Topology != TopologyArea {
		p.Period = read()
	}
	if p.Topology == TopologyArea && r.readBool() {
		p.Backup = Backup{FirstLevel: protocol.Level(1 + min(r.readSized(), protocol.MaxRounds)), LevelTime: readPositive(), Interval: readPositive()}
	}
	if isForRelay {
		p.HasRoot, p.IsUrgent = r.readBool(), r.readBool()
		p.AreaInterval, p.RelayFactor = readPositive(), expandScalar(max(r.readByte(), scalarCodeOfOne))
		p.RoundTrip, p.Reserve, p.WaitTime, p.OfferTime = read(), read(), readPositive(), readSpan(r)
	}
	return p
}
