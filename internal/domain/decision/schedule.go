package decision

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// GetSchedule returns the cutoffs, given Record.FirstCutoff.
func (s *Spec) GetSchedule(firstCutoff time.Duration) protocol.Schedule {
	return protocol.Schedule{
		First: firstCutoff, Span: s.CutoffSpan, Last: s.SettleAt, Rounds: s.Rounds,
		Settle: s.CloseAt - s.SettleAt, Margin: s.Deadline - s.CloseAt, MaxSkew: s.GetMaxSkew(),
	}
}

// GetSchedule returns the cutoffs, which are the latest permitted ones while FirstCutoff is zero.
func (r *Record) GetSchedule() protocol.Schedule { return r.Spec.GetSchedule(r.FirstCutoff) }

// getLeadAt returns how long before the spec's latest times a member at level closes and executes.
func (r *Record) getLeadAt(level protocol.Level) time.Duration {
	return r.Spec.CloseAt - r.GetSchedule().GetCloseTime(level, r.Threshold)
}

// GetLead returns how long before the deadline the members with GO execute at the latest. It is as secret as Threshold.
func (r *Record) GetLead() time.Duration { return r.getLeadAt(r.Threshold) }

// ExecuteAt returns when the members with GO execute at the latest. It is as secret as Threshold.
func (r *Record) ExecuteAt() time.Time { return r.Spec.ExecuteAt().Add(-r.GetLead()) }

// GetEarliestExecuteAt returns from when any member may have executed, whatever this record's level.
func (r *Record) GetEarliestExecuteAt() time.Time { return r.ExecuteAt().Add(-r.Spec.GetMaxSkew()) }

// EndAt returns when the decision is over for this member: ExecuteAt, or earlier with a Skew or a Level below Threshold.
func (r *Record) EndAt() time.Time { return r.Spec.ExecuteAt().Add(-r.getLeadAt(r.Level) - r.Skew) }
