package wire

import (
	"math"
	"math/bits"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// A relay sends a spec to each of its members, which is most of its traffic at high rates. The encoding
// here is therefore shorter than the canonical one of package decision.

// lowTimeBits of a creation time are sent as they are. The rest is a small number for centuries.
const lowTimeBits = 40

// writeID codes the initiator as an index into members, unless that is nil.
func writeID(w *bitWriter, id decision.ID, members []fleet.StationID) {
	createdAt := uint64(id.CreatedAt().UnixMilli())
	w.writeGolomb(createdAt>>lowTimeBits, 1)
	w.writeBits(createdAt, lowTimeBits)
	if members != nil {
		index, _ := (&decision.Spec{Members: members}).FindMember(id.Initiator())
		w.writeIndex(index, len(members))
	} else {
		writeStation(w, id.Initiator())
	}
	w.writeBytes(id[len(id)-decision.IDRandomBytes:])
}

func readID(r *bitReader, members []fleet.StationID) decision.ID {
	createdAt := r.readGolomb(1, math.MaxUint8)<<lowTimeBits | r.readBits(lowTimeBits)
	var initiator fleet.StationID
	if len(members) > 0 {
		initiator = members[r.readIndex(len(members))]
	} else {
		initiator = readStation(r)
	}
	var random [decision.IDRandomBytes]byte
	r.readBytes(random[:])
	return decision.NewID(time.UnixMilli(int64(createdAt)), initiator, random)
}

// stationOrder suits fleets of a few thousand stations.
const stationOrder = 11

func writeStation(w *bitWriter, station fleet.StationID) {
	w.writeGolomb(uint64(station), stationOrder)
}

func readStation(r *bitReader) fleet.StationID {
	return fleet.StationID(r.readGolomb(stationOrder, uint64(fleet.MaxStationID)))
}

const (
	memberCountOrder = 4
	riceOrderBits    = 5
)

// writeMembers codes the gaps between the IDs. A Rice code is close to the entropy of a
// random subset, and its order follows the mean gap, which bounds the length for any other.
func writeMembers(w *bitWriter, members []fleet.StationID) {
	order := bits.Len(uint(members[len(members)-1]) / uint(2*len(members)))
	w.writeGolomb(uint64(len(members)), memberCountOrder)
	w.writeBits(uint64(order), riceOrderBits)
	var previous fleet.StationID
	for _, member := range members {
		w.writeRice(uint64(member-previous-1), order)
		previous = member
	}
}

func readMembers(r *bitReader) []fleet.StationID {
	members := make([]fleet.StationID, r.readGolomb(memberCountOrder, protocol.MaxMembers))
	order := int(r.readBits(riceOrderBits))
	var previous fleet.StationID
	for index := range members {
		previous += 1 + fleet.StationID(r.readRice(order, uint64(fleet.MaxStationID)))
		members[index] = previous
	}
	return members
}

// roundSpan divides most of the times that callers and settings give.
const roundSpan = 100 * time.Millisecond

func writeSpan(w *bitWriter, span time.Duration) {
	w.writeBool(span%roundSpan == 0)
	if span%roundSpan == 0 {
		w.writeGolomb(uint64(span/roundSpan), 3)
	} else {
		w.writeGolomb(uint64(span.Milliseconds()), 12)
	}
}

func readSpan(r *bitReader) time.Duration {
	if r.readBool() {
		return roundSpan * time.Duration(r.readGolomb(3, uint64(decision.MaxDeadline/roundSpan)))
	}
	return time.Millisecond * time.Duration(r.readGolomb(12, uint64(decision.MaxDeadline.Milliseconds())))
}

const roundsOrder = 6

func writeSpec(w *bitWriter, spec *decision.Spec) {
	writeMembers(w, spec.Members)
	writeID(w, spec.ID, spec.Members)
	if spec.Extensions != "" {
		w.writeGolomb(0, roundsOrder) // No spec has zero rounds, so the common case pays no bit.
		writeFields(w, spec.Extensions)
	}
	w.writeGolomb(uint64(spec.Rounds), roundsOrder)
	w.writeBool(spec.Test)
	writeLinks(w, spec)
	for _, span := range [...]time.Duration{spec.Deadline, spec.Deadline - spec.CloseAt, spec.CloseAt - spec.SettleAt, spec.VoteBy, spec.CommitAt, spec.CutoffSpan} {
		writeSpan(w, span)
	}
	w.writeGolomb(uint64(math.Round((1-spec.PredictedGo)*decision.ProbabilitySteps)), 2)
	writeText(w, spec.Action)
}

func readSpec(r *bitReader) *decision.Spec {
	spec := &decision.Spec{Members: readMembers(r)}
	spec.ID, spec.Rounds = readID(r, spec.Members), int(r.readGolomb(roundsOrder, protocol.MaxRounds))
	if spec.Rounds == 0 {
		spec.Extensions = readFields(r, decision.MaxExtensionBytes)
		spec.Rounds = int(r.readGolomb(roundsOrder, protocol.MaxRounds))
	}
	spec.Test = r.readBool()
	readLinks(r, spec)
	spec.Deadline = readSpan(r)
	spec.CloseAt = spec.Deadline - readSpan(r)
	spec.SettleAt = spec.CloseAt - readSpan(r)
	spec.VoteBy, spec.CommitAt, spec.CutoffSpan = readSpan(r), readSpan(r), readSpan(r)
	spec.PredictedGo = float64(decision.ProbabilitySteps-r.readGolomb(2, decision.ProbabilitySteps)) / decision.ProbabilitySteps
	spec.Action = readText(r, decision.MaxActionBytes)
	r.require(spec.IsValid())
	return spec
}
