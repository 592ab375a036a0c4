package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

const lateRefusalDelay = 800 * time.Millisecond

// lateRefusingEngine answers its one opening call with busy, after the members have seen the decision.
type lateRefusingEngine struct {
	*engine.Engine
	// isHonest means that it also stops the decision.
	isHonest        bool
	opened, refused *engine.Call
	refuseAt        time.Duration
}

func (e *lateRefusingEngine) Open(now clock.Now, request decision.Request) *engine.Call {
	e.opened, e.refused, e.refuseAt = e.Engine.Open(now, request), &engine.Call{}, now.Mono+lateRefusalDelay
	return e.refused
}

func (e *lateRefusingEngine) Advance(now clock.Now) engine.Output {
	if now.Mono >= e.refuseAt {
		e.refused.IsDone, e.refused.Err, e.refuseAt = true, decision.NewError(decision.CodeBusy, "", "a relay is full"), clock.Never
		if e.isHonest {
			e.Cancel(now, engine.Subject{ID: e.opened.ID}, "", "") // A failure shows as a violation.
		}
	}
	output := e.Engine.Advance(now)
	output.WakeAt = min(output.WakeAt, e.refuseAt)
	return output
}

func TestLateRefusalIsAViolationOnlyIfTheDecisionRuns(t *testing.T) {
	for isHonest, expected := range map[bool]map[check.Rule]int{true: {}, false: {check.RuleRefusedRan: 1}} {
		world := expandScenario(t, "{duration: 0s, fleet: {stations: 3, towers: 1}, network: {loss: 0}, load: {execution: fixed}}")
		world.AddDecision(0, 0, []int{0, 1, 2}, world.Scenario.Loads[0].Terms).Deadline = time.Minute
		result := checkRun(t, Config{World: world, NewEngine: func(_ int, now clock.Now, config engine.Config) (Engine, error) {
			inner, err := engine.New(now, config)
			return &lateRefusingEngine{Engine: inner, isHonest: isHonest, refuseAt: clock.Never}, err
		}})
		r := report.New(result)
		require.Equal(t, expected, r.ViolationsByRule, "violations")
		require.Equal(t, []float64{0, 1, 800, 0}, []float64{float64(r.Admitted), float64(r.Busy), r.BusyP99Ms, r.SplitBudget}, "admitted, busy, its time and the budget")
		if isHonest {
			require.Equal(t, 3, r.Outcomes[decision.StatusNoGo], "members with NO-GO")
		}
	}
}
