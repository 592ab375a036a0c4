package engine_test

import (
	"testing"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

func TestMemberClaimsOnlyWhileItsControllerIsConfirmed(t *testing.T) {
	isConfirmed := false
	f := startFleet(t, 4, func(station int, config *engine.Config) {
		if fixThreshold(1)(station, config); station == 1 {
			config.ConfirmController = func() bool { return isConfirmed }
		}
	})
	id := f.decide(0, 1, 2)
	f.requireNoGo(1, id, decision.ReasonNoController, 1)
	f.requireNoGo(0, id, decision.ReasonBelowThreshold, 1)
	isConfirmed = true
	f.requireExecuted(f.decide(0, 1, 2), 0, 1, 2)
}
