package wire

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Pace is the part of a plan that affects speed only.
type Pace struct {
	// IsLossy means that the links lose frames, so a late offer or a missing answer is no sign of overload.
	IsLossy bool
	// A level is planned to take LevelTime when the slowest members get a frame every Interval, and
	// FixedTime at any frame rate.
	LevelTime, FixedTime, Interval time.Duration
	// Hub, unless zero, is the member to which the others send their claims from HubLevel on, with a frame every HubInterval.
	Hub         fleet.StationID
	HubLevel    protocol.Level
	HubInterval time.Duration
	// Period, unless zero, is the spacing of the times at which relays release levels together. With a hub it is the
	// least mean time per level, which bounds the traffic, and only then does it reach the members.
	Period time.Duration

	// The fields below reach relays only.

	IsUrgent bool
	// HasRoot means that the relays exchange their reports through that of the initiator.
	HasRoot bool
	// AreaInterval is the interval that the relays reserve for the slowest members, and RelayFactor
	// multiplies it between relays. They lengthen it toward Interval if level 1 comes early.
	AreaInterval time.Duration
	RelayFactor  float64
	// WaitTime is the part of a loss-free level that grows in proportion to AreaInterval.
	WaitTime time.Duration
	// RoundTrip is what the plan allows a member from a relay's frame to its answer, sync included.
	RoundTrip time.Duration
	// OfferTime is by when a relay must have sent its invitations. It counts from the decision's creation, so that
	// an offer that comes too late is refused. While a lossy plan meets loss, it counts from the offer's arrival.
	OfferTime time.Duration
	// Reserve is how long before the settle period the last level is due.
	Reserve time.Duration
}

// A lossy decision that would miss its last cutoff may multiply its intervals by CatchUpIntervalRatio, in the
// last CatchUpRoundShare of its rounds.
const CatchUpIntervalRatio, CatchUpRoundShare = 0.5, 0.5

// MaxOfferTime limits Pace.OfferTime.
const MaxOfferTime = 2 * time.Minute

// paceUnit scales the durations of a Pace into the range of a scalar: from 2 ms to 2 minutes.
const paceUnit = 4

// levelTimeUnit is the step to which Pace.LevelTime is rounded up. It is multiplied by the rounds, so a scalar is too coarse.
const levelTimeUnit = 250 * time.Microsecond

// GetHubShare returns the share of the levels up to rounds that the hub creates.
func (p *Pace) GetHubShare(rounds int) float64 {
	if p.Hub == 0 {
		return 0
	}
	return float64(max(rounds+1-int(p.HubLevel), 1)) / float64(max(rounds, 1))
}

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
	w.writeBool(p.IsLossy)
	w.writeSized(uint64(max(p.LevelTime-1, 0) / levelTimeUnit))
	w.writeBytes([]byte{compress(p.FixedTime), compressPositive(p.Interval)})
	w.writeBool(p.Hub != 0)
	if p.Hub != 0 {
		writeStation(w, p.Hub-1)
		w.writeSized(uint64(p.HubLevel - 1))
		w.writeBytes([]byte{compressPositive(p.HubInterval)})
	}
	if isForRelay || p.Hub != 0 {
		w.writeBytes([]byte{compress(p.Period)})
	}
	if isForRelay {
		w.writeBool(p.IsUrgent)
		w.writeBool(p.HasRoot)
		w.writeBytes([]byte{compressPositive(p.AreaInterval), max(compressScalar(p.RelayFactor), scalarCodeOfOne), compress(p.RoundTrip), compress(p.Reserve), compressPositive(p.WaitTime)})
		writeSpan(w, min(p.OfferTime, decision.MaxDeadline).Truncate(time.Millisecond))
	}
}

func readPace(r *bitReader, isForRelay bool) Pace {
	read := func() time.Duration { return paceUnit * expandDuration(r.readByte()) }
	readPositive := func() time.Duration { return paceUnit * expandDuration(max(r.readByte(), 1)) }
	p := Pace{IsLossy: r.readBool()}
	p.LevelTime = levelTimeUnit * time.Duration(1+min(r.readSized(), uint64(decision.MaxDeadline/levelTimeUnit)))
	p.FixedTime, p.Interval = read(), readPositive()
	if r.readBool() {
		p.Hub, p.HubLevel, p.HubInterval = readStation(r)+1, protocol.Level(1+min(r.readSized(), protocol.MaxRounds)), readPositive()
	}
	if isForRelay || p.Hub != 0 {
		p.Period = read()
	}
	if isForRelay {
		p.IsUrgent, p.HasRoot = r.readBool(), r.readBool()
		p.AreaInterval, p.RelayFactor = readPositive(), expandScalar(max(r.readByte(), scalarCodeOfOne))
		p.RoundTrip, p.Reserve, p.WaitTime, p.OfferTime = read(), read(), readPositive(), readSpan(r)
	}
	return p
}
