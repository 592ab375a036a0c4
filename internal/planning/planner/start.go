package planner

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// Start tells the initiator how to start the levels. Its times count from the decision's creation.
type Start struct {
	// PlannedAt is zero, except in a retry, whose ID precedes its round and so its plan.
	PlannedAt time.Duration
	// RouteTime is how long an idle route needs for its answer.
	RouteTime time.Duration
	// AnswerBy is when the wait for the route's answer ends at the latest.
	AnswerBy time.Duration
	// TimeoutAt is when a YES that was given at vote_by would have arrived.
	TimeoutAt time.Duration
	// The first cutoff is Slack after the initiator's claim.
	Slack    time.Duration
	forecast forecast
	// backupDelay is the part of each level that the plan allows for slower backup links, in seconds.
	backupDelay float64
	// capacityShare is what a guaranteed plan counts on. It is zero under loss, where no tower limits moved traffic.
	capacityShare float64
}

// forecast holds the inputs of a plan's predicted GO probability. It is zero for a plan that is not predicted again.
type forecast struct {
	levelTime       prediction.LevelTime
	cutoffs         prediction.Cutoffs
	rounds          int
	slowdown, minGo float64
}

// MeetsMinGo reports whether the plan still reaches its request's MinGo under conditions.
func (s *Start) MeetsMinGo(conditions *prediction.Conditions) bool {
	f := &s.forecast
	return f.slowdown == 0 || conditions.Slowdown < minSlowdownRise*f.slowdown || f.levelTime.Scale(conditions.Slowdown/f.slowdown).PredictGo(f.rounds, f.cutoffs) >= f.minGo
}

// GetFirstCutoff returns the first cutoff of a schedule whose initiator claims level 0 at claimedAt. The step is fixed, so
// the slack covers all that the members which have since moved to slower backup links add to the levels, and the capacity that they lack there.
func (s *Start) GetFirstCutoff(claimedAt time.Duration, spec *decision.Spec, conditions *prediction.Conditions) time.Duration {
	shortage := max(s.capacityShare/conditions.GetMovedCapacityShare(spec.Members)-1, 0)
	return toDuration((claimedAt + s.Slack).Seconds() + shortage*spec.CutoffSpan.Seconds() + float64(spec.Rounds)*max(conditions.GetBackupDelay(spec.Members)-s.backupDelay, 0))
}
