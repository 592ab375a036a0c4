package centre

import (
	"cmp"
	"slices"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/feed"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/reconcile"
)

// AnswerRecoveryRequest serves a station that has lost its disk. It returns nothing for any other message.
func AnswerRecoveryRequest(db *database.Database, received feed.Envelope) (messages []feed.Envelope) {
	if reconcile.IsCentreRequest(received.Payload) {
		for _, payload := range reconcile.AnswerAtCentre(recoveryHistory{db}, received.Peer, received.Payload) {
			// The station's budget has paced the request.
			messages = append(messages, feed.Envelope{Peer: received.Peer, Payload: payload, IsUrgent: true})
		}
	}
	return messages
}

// recoveryHistory implements reconcile.CentreHistory.
type recoveryHistory struct{ db *database.Database }

func (h recoveryHistory) FindClosedDecision(id decision.ID) (*decision.View, protocol.Level, error) {
	summary, err := h.db.FindSummary(id)
	if summary == nil || summary.Spec == nil || summary.Threshold == 0 && summary.Resolution == nil {
		return nil, 0, err
	}
	return &decision.View{Spec: *summary.Spec, Lead: summary.Lead, Members: summary.InferStates()}, summary.Threshold, err
}

func (h recoveryHistory) ListMemberSpecs(member fleet.StationID, from decision.ID, limit int) (specs []*decision.Spec, err error) {
	summaries, err := h.db.ListByMember(member, database.Span{From: from, Limit: limit})
	for _, summary := range summaries {
		specs = append(specs, summary.Spec)
	}
	return slices.DeleteFunc(specs, func(spec *decision.Spec) bool { return spec == nil }), err
}

// ListAlarmedSpecs gives a decision whose summary is damaged only its ID.
func (h recoveryHistory) ListAlarmedSpecs(from decision.ID, limit int) (specs []*decision.Spec, err error) {
	for alarmType := range database.AlarmTypeCount {
		summaries, err := h.db.ListAlarmed(alarmType, database.Span{From: from, Limit: limit})
		if err != nil {
			return nil, err
		}
		for _, summary := range summaries {
			specs = append(specs, cmp.Or(summary.Spec, &decision.Spec{ID: summary.ID}))
		}
	}
	slices.SortFunc(specs, func(a, b *decision.Spec) int { return decision.CompareIDs(a.ID, b.ID) })
	specs = slices.CompactFunc(specs, func(a, b *decision.Spec) bool { return a.ID == b.ID })
	return specs[:min(len(specs), limit)], nil
}

func (h recoveryHistory) HasOpenAlarm(id decision.ID) bool {
	summary, _ := h.db.FindSummary(id) // The caller has just read it.
	return summary != nil && summary.GetOpenAlarms() != 0
}
