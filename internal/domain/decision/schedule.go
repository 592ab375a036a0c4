package decision

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// GetSchedule returns the cutoffs, given Record.FirstCutoff.
func (s *Spec) GetSchedule(firstCutoff time.Duration) protocol.Schedule {
	return protocol.Schedule{First: firstCutoff, Span: s.CutoffSpan, Last: s.SettleAt, Rounds: s.Rounds, Settle: s.CloseAt - s.SettleAt}
}

// GetSchedule returns the cutoffs, which are the latest permitted ones while FirstCutoff is zero.
func (r *Record) GetSchedule() protocol.Schedule { return r.Spec.GetSchedule(r.FirstCutoff) }

// getLeadAt returns how long before the spec's latest times a member at level closes and executes.
func (r *Record) getLeadAt(level protocol.Level) time.Duration {
	return r.Spec.CloseAt - r.GetSchedule().GetCloseTime(level, r.Threshold)
}

// GetLead returns how long before the deadline the members with GO execute. It is as secret as Threshold.
func (r *Record) GetLead() time.Duration { return r.getLeadAt(r.Threshold) }

// ExecuteAt returns when the members with GO execute. It is as secret as Threshold.
func (r *Record) ExecuteAt() time.Time { return r.Spec.ExecuteAt().Add(-r.GetLead()) }

// EndAt returns when the decision is over for this member: ExecuteAt, or earlier if Level is below Threshold.
func (r *Record) EndAt() time.Time { return r.Spec.ExecuteAt().Add(-r.getLeadAt(r.Level)) }
