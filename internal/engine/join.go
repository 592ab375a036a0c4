package engine

import (
	"crypto/sha256"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// maxCreationLead rejects a decision from a clock so far ahead that it would hold memory for long.
const maxCreationLead = time.Minute

// digestSpec returns what a threshold's seal is bound to. It includes the members' names, so that
// stations whose fleet files give one ID to different names cannot decide together.
func (e *Engine) digestSpec(spec *decision.Spec) (digest [sha256.Size]byte, ok bool) {
	encoded := spec.AppendBody(append(make([]byte, 0, 1024), spec.ID[:]...))
	for _, id := range spec.Members {
		station := e.fleet.FindByID(id)
		if station == nil {
			return digest, false
		}
		encoded = codec.AppendBytes(encoded, []byte(station.Name))
	}
	return sha256.Sum256(encoded), true
}

// join takes part in a decision that a relay offers, or returns nil. Staying out equals a cut link.
func (e *Engine) join(now clock.Now, offer *wire.Offer) *membership {
	spec := &offer.Spec
	createdAt := e.toMono(now, spec.ID.CreatedAt())
	_, isMember := spec.FindMember(e.self.ID)
	if !isMember || len(e.live) >= maxLiveDecisions || createdAt <= e.joinAfterMono || !spec.ID.CreatedAt().After(e.joinAfter) ||
		createdAt+spec.CloseAt <= now.Mono || createdAt > now.Mono+maxCreationLead {
		return nil
	}
	// A slow clock dates an old decision after the start. An offer that arrives this early is old by
	// any clock, and the catch-up after a disk loss gives the peers time to check this one.
	if now.Mono <= e.joinAfterMono || e.isStartProvisional && !e.reconciler.IsCaughtUp() {
		return nil
	}
	digest, isKnown := e.digestSpec(spec)
	threshold, isAuthentic := e.sessions.UnsealThreshold(spec.ID.Initiator(), digest[:], offer.Seals[0])
	if !isKnown || !isAuthentic || threshold < 1 || int(threshold) > spec.Rounds {
		e.counters.SpecsRejected++
		return nil
	}
	// A wall clock that stepped back could make a finished decision look current.
	if _, found, err := e.archive.FindRecord(spec.ID); found || err != nil || e.reconciler.IsTracked(spec.ID) {
		return nil
	}
	m := e.addMembership(now, decision.Record{Spec: *spec, Threshold: protocol.Level(threshold)}, false)
	if reason := e.findObjection(now, spec); reason != decision.ReasonNone {
		m.refuse(now, reason)
	}
	return m
}

// findObjection returns why the station votes NO without asking its controller, if it does. A saved
// NO, unlike silence, releases the other members at once.
func (e *Engine) findObjection(now clock.Now, spec *decision.Spec) decision.Reason {
	switch {
	case spec.Rounds < toRounds(e.settings.RiskCeiling):
		return decision.ReasonRiskCeiling
	case e.getClockError(now) != 0 || spec.CloseAt-spec.SettleAt < 2*e.settings.MaxClockError:
		return decision.ReasonClockOffset
	case e.sessions.IsCloned(now.Mono, e.self.ID):
		return decision.ReasonCloned
	case e.drain.isActive:
		return decision.ReasonDraining
	case e.planner.IsOvercommitted(now, spec):
		return decision.ReasonOverloaded
	default:
		return decision.ReasonNone
	}
}

// restore resumes an unfinished record after a restart.
func (e *Engine) restore(now clock.Now, record decision.Record) {
	isExecutionOpen := record.Outcome == protocol.OutcomeGo && record.Execution == decision.ExecutionNone && !record.Spec.Test
	if e.reconciler.IsSuspect(&record) || record.Outcome != protocol.OutcomeNone && !isExecutionOpen {
		e.reconciler.Track(now, record)
		return
	}
	e.addMembership(now, record, true)
}
