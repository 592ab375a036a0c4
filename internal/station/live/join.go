package live

import (
	"crypto/sha256"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/planner"
)

// maxCreationLead rejects a decision from a clock so far ahead that it would hold memory for long.
const maxCreationLead = time.Minute

// digestSpec returns what a threshold's seal is bound to. It includes the members' names and public keys, so that
// stations whose fleet files differ in either cannot decide together. A lagging initiator and relay would otherwise pass the
// vote of a revoked key to a member that has the revision.
func (s *Set) digestSpec(spec *decision.Spec) (digest [sha256.Size]byte, ok bool) {
	encoded := spec.AppendBody(append(make([]byte, 0, 4096), spec.ID[:]...))
	for _, id := range spec.Members {
		station := s.Fleet.FindByID(id)
		if station == nil {
			return digest, false
		}
		encoded = append(codec.AppendBytes(encoded, []byte(station.Name)), station.PublicKey[:]...)
	}
	return sha256.Sum256(encoded), true
}

// join takes part in a decision that a relay offers, if it can. Staying out equals a cut link.
func (s *Set) join(now clock.Now, invitation *wire.Invitation, mayBeMisdated bool) {
	s.CheckStartTime(now)
	s.UpdateOrigin()
	s.Timing.NoteInvitation(now, invitation.Spec.ID, mayBeMisdated)
	if s.CanJoin(now, invitation.Spec) && s.Timing.AdmitInvitation(now, invitation) {
		s.acceptInvitation(now, invitation)
	}
}

func (s *Set) acceptInvitation(now clock.Now, invitation *wire.Invitation) {
	spec := invitation.Spec
	digest, isKnown := s.digestSpec(spec)
	threshold, isAuthentic := s.Sessions.UnsealThreshold(spec.ID.Initiator(), digest[:], invitation.Seal)
	if !isKnown || !isAuthentic || threshold < 1 || int(threshold) > spec.Rounds {
		s.Counters.SpecsRejected++
		return
	}
	m := s.addDecision(now, decision.Record{Spec: *spec, Threshold: protocol.Level(threshold)}, false)
	if reason := s.findVetoReason(now, spec); reason != decision.ReasonNone && m.member.CanCancel() {
		m.voteNoForStation(reason)
		m.Advance(now)
	}
}

// CanJoin reports whether spec is current, and this station provably has not voted in it.
func (s *Set) CanJoin(now clock.Now, spec *decision.Spec) bool {
	createdAt := s.ToMono(now, spec.ID.CreatedAt())
	_, isMember := spec.FindMember(s.Self.ID)
	switch {
	case !isMember || len(s.decisions) >= MaxDecisions || createdAt+spec.CloseAt <= now.Mono || createdAt > now.Mono+maxCreationLead:
		return false
	case s.MayPredateStart(now, spec.ID) || s.MayHaveOldFleet():
		return false
	case now.Mono <= s.JoinAfterMono || s.Origin.IsStartProvisional && !s.Reconciler.IsCaughtUp():
		// A slow clock dates an old decision after the start. An offer that arrives this early is old by
		// any clock, and the catch-up after a disk loss gives the peers time to check this one.
		return false
	default:
		// A clock that stepped back can make a finished decision look current.
		return !s.Records.MayHaveRecord(spec.ID)
	}
}

// Restore resumes an unfinished record after a restart.
func (s *Set) Restore(now clock.Now, record decision.Record) {
	needsWrite := s.Records.ApplyUnsavedAlarm(&record)
	isExecutionOpen := record.Outcome == protocol.OutcomeGo && record.Execution == decision.ExecutionNone && !record.Spec.Test
	// A record that was copied from a peer may lack the threshold or the level.
	member := protocol.RestoreMember(record.Threshold, record.GetSchedule(), record.Durable)
	isComplete := record.Threshold > 0 && member.CheckInvariants() == nil
	if !isComplete || s.Origin.IsSuspect(&record) || record.Outcome != protocol.OutcomeNone && !isExecutionOpen {
		s.Timing.ObserveRecord(now, &record)
		s.Reconciler.Track(now, record)
	} else {
		s.addDecision(now, record, true)
	}
	if entry := s.Records.GetEntry(record.Spec.ID); entry != nil && needsWrite {
		s.Records.Save(entry)
	}
}

// Initiate draws the threshold of a planned decision and makes it live. It claims nothing until the route has answered, or it
// has ended by a NO or a timeout. waitedTime is how long the caller has waited so far.
func (s *Set) Initiate(now clock.Now, record decision.Record, plan *planner.Plan, waitedTime time.Duration) (m *Decision, err error) {
	offer := &plan.Offer
	if record.Threshold, err = protocol.DrawThreshold(s.ThresholdRandom, record.Spec.Rounds); err != nil {
		return nil, err
	}
	if offer.Seals, err = s.SealThreshold(&record); err != nil {
		return nil, err
	}
	offer.Spec, offer.Sealed = record.Spec, protocol.AllMembers(len(offer.Seals))
	offer.KeyDigest = s.Network.ChooseKeyDigest(record.Spec.Members)
	s.Network.Debit(offer)
	m = s.addDecision(now, record, false)
	m.route.unsentOffer, m.route.waitedTime = offer, waitedTime
	m.start, m.plannedUnreachable, m.isAwaitingReservation = &plan.Start, plan.Unreachable, !m.member.IsClosed()
	return m, nil
}

// SealThreshold returns the threshold of record, sealed for each member.
func (s *Set) SealThreshold(record *decision.Record) ([]wire.Seal, error) {
	spec := &record.Spec
	digest, _ := s.digestSpec(spec)
	seals := make([]wire.Seal, len(spec.Members))
	for index, member := range spec.Members {
		var ok bool
		if seals[index], ok = s.Sessions.SealThreshold(member, digest[:], uint16(record.Threshold)); !ok {
			return nil, decision.NewError(decision.CodeInvalid, "members", "the public key of station %q is unusable", s.Fleet.FindByID(member).Name)
		}
	}
	return seals, nil
}
