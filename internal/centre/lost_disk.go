package centre

import (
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
	if summary == nil || summary.Spec == nil || summary.Threshold == 0 {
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
