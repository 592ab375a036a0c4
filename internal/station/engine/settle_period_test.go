package engine_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

func TestMemberVetoesASettlePeriodBelowTwiceItsClockError(t *testing.T) {
	const imprecise = 2
	f := startFleet(t, 4, func(station int, config *engine.Config) {
		if station == imprecise {
			config.MaxClockError = 2 * time.Second
		}
	})
	id := f.decide(0, 1, imprecise)
	f.requireNoGo(imprecise, id, decision.ReasonClockOffset, imprecise)
	f.requireNoGo(0, id, decision.ReasonVetoed, imprecise)
}
