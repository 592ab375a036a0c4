package engine_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func TestInvalidRequestNamesItsField(t *testing.T) {
	f := startFleet(t, 3, nil)
	for field, requests := range map[string][]decision.Request{
		"action":    {{Action: " \t\r\n"}, {Action: "\u00a0\u3000"}, {Action: "\ufeff\u200b\x00"}},
		"execution": {{Action: "a", Timing: "soon"}},
		"max_skew": {
			{Action: "a", MaxSkew: time.Second}, {Action: "a", Timing: decision.TimingEarliest, MaxSkew: -1},
			{Action: "a", Timing: decision.TimingEarliest, MaxSkew: decision.MaxSkewLimit + 1},
		},
		"priority":    {{Action: "a", Priority: "high"}},
		"min_go":      {{Action: "a", MinGo: new(90.0)}, {Action: "a", MinGo: new(-0.1)}, {Action: "a", MinGo: new(math.NaN())}},
		"cancel_time": {{Action: "a", CancelTime: new(-time.Second)}, {Action: "a", CancelTime: new(2 * time.Hour)}},
	} {
		for _, request := range requests {
			request.Members = f.buildRequest(0, 1, 2).Members
			_, err := f.tryOpen(0, request)
			require.Equal(t, field, requireCode(t, field, err, decision.CodeInvalid).Field, "field")
		}
	}
}

func TestIdempotencyKeyCoversEveryOption(t *testing.T) {
	f := startFleet(t, 3, nil)
	first := f.buildRequest(0, 1, 2)
	first.IdempotencyKey = "key"
	id := f.open(0, first)
	explicit := first
	explicit.Timing, explicit.Priority, explicit.MinGo = decision.TimingFixed, decision.PriorityNormal, new(decision.DefaultMinGo)
	require.Equal(t, id, f.open(0, explicit), "decision of a repeat with explicit defaults")
	for field, change := range map[string]func(*decision.Request){
		"execution":   func(r *decision.Request) { r.Timing = decision.TimingEarliest },
		"priority":    func(r *decision.Request) { r.Priority = decision.PriorityUrgent },
		"cancel_time": func(r *decision.Request) { r.CancelTime = new(time.Duration) },
		"min_go":      func(r *decision.Request) { r.MinGo = new(0.0) },
	} {
		changed := first
		change(&changed)
		_, err := f.tryOpen(0, changed)
		requireCode(t, "the key with another "+field, err, decision.CodeConflict)
	}
}

func TestTimeThatExceedsTheDeadlineIsInfeasible(t *testing.T) {
	f := startFleet(t, 3, nil)
	for _, request := range []decision.Request{
		{VoteTime: 100 * time.Second, Deadline: time.Minute},
		{VoteTime: time.Minute - time.Millisecond, Deadline: time.Minute, Rounds: 10},
		{VoteTime: time.Minute, ExecuteAt: sim.Epoch.Add(time.Minute)},
		{CancelTime: new(time.Minute), Deadline: time.Minute},
		{CancelTime: new(time.Minute), ExecuteAt: sim.Epoch.Add(time.Minute)},
	} {
		request.Members, request.Action = f.buildRequest(0, 1, 2).Members, "close tie"
		_, err := f.tryOpen(0, request)
		refusal := requireCode(t, fmt.Sprintf("%+v", request), err, decision.CodeInfeasible)
		require.True(t, refusal.Nearest != nil, "presence of the nearest plan")
	}
}
