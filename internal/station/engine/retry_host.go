package engine

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
	"github.com/pelham-grid/gonogo/internal/station/retry"
)

// retryHost is the Engine as retry.Host.
type retryHost struct{ *Engine }

func (h retryHost) Send(peer fleet.StationID, message []byte, isUrgent bool) {
	h.network.SendControl(h.now, peer, message, isUrgent)
}

func (h retryHost) PredatesLoss(id decision.ID) bool { return h.reconciler.PredatesLoss(id) }

func (h retryHost) FetchAttempt(source fleet.StationID, id decision.ID) {
	h.reconciler.FetchAndSaveRecord(h.correctClock(h.now), id, source)
}

func (h retryHost) ListCentres() (centres []fleet.StationID) {
	for _, centre := range h.fleet.ListCentres() {
		if centre.CanOperate {
			centres = append(centres, centre.ID)
		}
	}
	return centres
}

func (h retryHost) ListStates(selector retry.Selector) (states []retry.State, err error) {
	records, err := h.reconciler.ListActionRecords(selector.Tags, selector.IDs)
	for _, record := range records {
		state := retry.NewRecordState(record, h.self.ID)
		state.LoneCancellers, state.EndedBy = h.getLoneCancellers(record)
		if state.LoneCancellers == 0 && record.Spec.IsFirstAtCentre() && record.Level == 0 && record.Reason != decision.ReasonRefused {
			state.LoneCancellers, state.NeedsCentre = protocol.AllMembers(len(record.Spec.Members)), true
		}
		state.LoneCancellationEnd = record.Spec.ID.CreatedAt().Add(record.Spec.CommitAt + 2*h.settings.MaxClockError)
		states = append(states, state)
		for _, attempt := range record.Retries {
			states = append(states, retry.State{Attempt: attempt})
		}
	}
	return states, err
}

// getLoneCancellers returns the members for which record does not rule out canCancelAlone, and the one that has withdrawn its YES.
func (h retryHost) getLoneCancellers(record *decision.Record) (cancellers, endedBy protocol.MemberSet) {
	all, isClosed := protocol.AllMembers(len(record.Spec.Members)), record.Outcome != protocol.OutcomeNone
	// A NO from a drain reaches the others as a veto, and can follow a YES.
	isDrain := record.Reason == decision.ReasonVetoed && record.Note == stationVetoNotes[decision.ReasonDraining]
	switch {
	case record.Spec.Test || record.Level > 0 || isClosed && record.Vote == protocol.VoteNone && !h.PredatesLoss(record.Spec.ID):
		return 0, 0
	case isDrain, record.Reason == decision.ReasonCancelled:
		return all, record.HeldUpBy
	case record.Reason == decision.ReasonVetoed, record.Reason == decision.ReasonRefused, record.Reason == decision.ReasonRiskCeiling:
		return 0, 0 // One member has never voted YES.
	default:
		return all, 0
	}
}

func (h retryHost) IsCancelled(selector retry.Selector, spec *decision.Spec) (bool, error) {
	records, err := h.reconciler.ListActionRecords(selector.Tags, selector.IDs)
	return slices.ContainsFunc(records, func(record *decision.Record) bool {
		return record.IsCancelled() && !record.Spec.Test && recovery.CoversAttempt(record, spec, records)
	}) || h.findRedatedCancellation(h.now, spec, records) != nil, err
}

func (h retryHost) SaveRetry(source fleet.StationID, selector retry.Selector, attempt *decision.Attempt, requested *decision.Spec) (isRegistered bool, err error) {
	now := h.correctClock(h.now)
	records, err := h.reconciler.ListActionRecords(selector.Tags, selector.IDs)
	if err != nil {
		return false, err
	}
	if len(records) == 0 {
		for _, id := range selector.IDs {
			if h.reconciler.FetchRecord(now, id, source) {
				err = decision.ErrPending
			}
		}
		return false, err
	}
	index := slices.IndexFunc(records, func(record *decision.Record) bool {
		return record.HasRetry(attempt.ID) || len(record.Retries) < decision.MaxRegisteredRetries
	})
	if index < 0 {
		return false, nil
	}
	switch m := h.live[records[index].Spec.ID]; {
	case m == nil:
		err = h.reconciler.SaveRetry(now, records[index].Spec.ID, attempt)
	case !m.record.HasRetry(attempt.ID):
		m.record.AddRetry(attempt)
		m.markRecordDirty()
		err = decision.ErrPending
	case m.isRecordDirty || m.isWriting:
		err = decision.ErrPending
	}
	// An earlier process may have denied the action too. The retry is saved all the same, so that a cancellation learns of it.
	return err == nil && !h.mayPredateStart(h.now, attempt.ID) && !h.mayHaveDenied(h.now, requested, selector.Tags) &&
		h.findUndatedCancellation(h.now, requested, records) == nil, err
}
