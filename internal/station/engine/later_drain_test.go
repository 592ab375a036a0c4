package engine_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func TestLaterDrainIsNotTheReasonOfAMissedProposal(t *testing.T) {
	f := startFleet(t, 6, nil)
	_, others := f.splitByRole()
	initiator, absent := others[0], others[1]
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
		return sim.Verdict{Drop: datagram.From == absent || datagram.To == absent}
	}
	id := f.open(initiator, f.buildRequest(initiator, absent))
	f.advance(time.Minute)
	f.hooks.OnSend = nil
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDrain, For: time.Second}, absent)
	f.advance(15 * time.Second)
	f.callEngine(absent, func(now clock.Now, e *engine.Engine) { _, _ = e.Get(now, id) })
	f.advance(10 * time.Second)
	f.requireNoGo(absent, id, decision.ReasonNoLocalVote)
}
