package engine

import (
	"crypto/sha256"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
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

// join takes part in a decision that a relay offers, if it can. Staying out equals a cut link.
func (e *Engine) join(now clock.Now, invitation *wire.Invitation, mayBeMisdated bool) {
	e.checkStartTime(now)
	e.updateOrigin()
	e.timing.NoteInvitation(now, invitation.Spec.ID, mayBeMisdated)
	if e.canJoin(now, invitation.Spec) && e.timing.AdmitInvitation(now, invitation) {
		e.acceptInvitation(now, invitation)
	}
}

func (e *Engine) acceptInvitation(now clock.Now, invitation *wire.Invitation) {
	spec := invitation.Spec
	digest, isKnown := e.digestSpec(spec)
	threshold, isAuthentic := e.sessions.UnsealThreshold(spec.ID.Initiator(), digest[:], invitation.Seal)
	if !isKnown || !isAuthentic || threshold < 1 || int(threshold) > spec.Rounds {
		e.counters.SpecsRejected++
		return
	}
	m := e.addLiveDecision(now, decision.Record{Spec: *spec, Threshold: protocol.Level(threshold)}, false)
	if reason := e.findVetoReason(now, spec); reason != decision.ReasonNone && m.member.CanCancel() {
		m.voteNoForStation(reason)
		m.advance(now)
	}
}

// mayPredateStart reports whether an earlier process of this station may have run since the creation of id.
func (e *Engine) mayPredateStart(now clock.Now, id decision.ID) bool {
	return e.toMono(now, id.CreatedAt()) <= e.joinAfterMono || !id.CreatedAt().After(e.origin.JoinAfter)
}

// canJoin reports whether spec is current, and this station provably has not voted in it.
func (e *Engine) canJoin(now clock.Now, spec *decision.Spec) bool {
	createdAt := e.toMono(now, spec.ID.CreatedAt())
	_, isMember := spec.FindMember(e.self.ID)
	switch {
	case !isMember || len(e.live) >= maxLiveDecisions || createdAt+spec.CloseAt <= now.Mono || createdAt > now.Mono+maxCreationLead:
		return false
	case e.mayPredateStart(now, spec.ID) || e.mayHaveOldFleet():
		return false
	case now.Mono <= e.joinAfterMono || e.origin.IsStartProvisional && !e.reconciler.IsCaughtUp():
		// A slow clock dates an old decision after the start. An offer that arrives this early is old by
		// any clock, and the catch-up after a disk loss gives the peers time to check this one.
		return false
	default:
		// A clock that stepped back can make a finished decision look current.
		return !e.records.MayHaveRecord(spec.ID)
	}
}

// restore resumes an unfinished record after a restart.
func (e *Engine) restore(now clock.Now, record decision.Record) {
	needsWrite := e.records.ApplyUnsavedAlarm(&record)
	isExecutionOpen := record.Outcome == protocol.OutcomeGo && record.Execution == decision.ExecutionNone && !record.Spec.Test
	// A record that was copied from a peer may lack the threshold or the level.
	member := protocol.RestoreMember(record.Threshold, record.GetSchedule(), record.Durable)
	isComplete := record.Threshold > 0 && member.CheckInvariants() == nil
	if !isComplete || e.origin.IsSuspect(&record) || record.Outcome != protocol.OutcomeNone && !isExecutionOpen {
		e.timing.ObserveRecord(now, &record)
		e.reconciler.Track(now, record)
	} else {
		e.addLiveDecision(now, record, true)
	}
	if entry := e.records.GetEntry(record.Spec.ID); entry != nil && needsWrite {
		e.records.Save(entry)
	}
}
