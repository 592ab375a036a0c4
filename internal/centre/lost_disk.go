package centre

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
)

// AnswerRecoveryRequest is recovery.AnswerAtCentre from db.
func AnswerRecoveryRequest(db *database.Database, event *rpc.Event) (body []byte) {
	return recovery.AnswerAtCentre(recoveryHistory{db}, event)
}

// recoveryHistory implements recovery.CentreHistory.
type recoveryHistory struct{ db *database.Database }

func (h recoveryHistory) FindClosedDecision(id decision.ID) (*decision.View, protocol.Level, error) {
	summary, err := h.db.FindSummary(id)
	if summary == nil || summary.Spec == nil || summary.Threshold == 0 && summary.Resolution == nil {
		return nil, 0, err
	}
	view := summary.BuildGroupView(time.Time{})
	view.Lead, view.Members = summary.Lead, summary.InferStates()
	return &view, summary.Threshold, err
}

func (h recoveryHistory) ListMemberSpecs(member fleet.StationID, from decision.ID, limit int) (specs []*decision.Spec, err error) {
	summaries, err := h.db.ListByMember(member, database.Span{From: from, Limit: limit})
	for _, summary := range summaries {
		specs = append(specs, summary.Spec)
	}
	return slices.DeleteFunc(specs, func(spec *decision.Spec) bool { return spec == nil }), err
}

func (h recoveryHistory) ListStoredIDs(member fleet.StationID, from decision.ID, limit int) (ids []decision.ID, next decision.ID, err error) {
	summaries, err := h.db.ListByMember(member, database.Span{From: from, Limit: limit + 1})
	if len(summaries) > limit {
		summaries, next = summaries[:limit], summaries[limit].ID
	}
	for _, summary := range summaries {
		// A GO needs every member's YES on disk.
		if summary.States[slices.Index(summary.Stations, member)].Status != "" || summary.GetStatus() == decision.StatusGo {
			ids = append(ids, summary.ID)
		}
	}
	return ids, next, err
}

func (h recoveryHistory) ListAlarmedSpecs(raisedAt time.Time, from decision.ID, limit int) (specs []*decision.Spec, err error) {
	ids, err := h.db.ListAlarmedSince(raisedAt, from, limit)
	if err != nil {
		return nil, err
	}
	for alarmType := range alarm.DecisionTypeCount {
		summaries, err := h.db.ListAlarmed(alarmType, database.Span{From: from, Limit: limit})
		if err != nil {
			return nil, err
		}
		for _, summary := range summaries {
			ids = append(ids, summary.ID)
		}
	}
	slices.SortFunc(ids, decision.CompareIDs)
	ids = slices.Compact(ids)
	for _, id := range ids[:min(len(ids), limit)] {
		specs = append(specs, cmp.Or(h.findAlarmedSpec(id), &decision.Spec{ID: id}))
	}
	return specs, nil
}

// findAlarmedSpec returns nil unless the cause of one of the decision's alarms still holds, acknowledged or not.
func (h recoveryHistory) findAlarmedSpec(id decision.ID) *decision.Spec {
	summary, _ := h.db.FindSummary(id) // A damaged summary must not hold back the others.
	if summary == nil || !slices.ContainsFunc(summary.Alarms, func(occurrence database.Alarm) bool { return occurrence.EndedAt.IsZero() }) {
		return nil
	}
	return summary.Spec
}

func (h recoveryHistory) HasAlarmCause(id decision.ID) bool { return h.findAlarmedSpec(id) != nil }
