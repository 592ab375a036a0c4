package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// The initiator stands in for a later release. Its offer passes two relays that do not know the field either.
func TestMemberVotesNoOnAnUnknownFieldOfASpec(t *testing.T) {
	for name, isSealed := range map[string]bool{"from the initiator": true, "added on the way": false} {
		t.Run(name, func(t *testing.T) {
			f := startFleetFrom(t, "stations: 60, towers: 2", nil)
			_, others := f.splitByRole()
			initiator, member := others[0], others[len(others)-1]
			require.NotEqual(t, f.world.Stations[initiator].Tower, f.world.Stations[member].Tower)
			var id decision.ID
			f.callEngine(initiator, func(now clock.Now, e *engine.Engine) {
				call := e.Open(now, f.buildRequest(initiator, member))
				require.NoError(t, call.Err)
				id = call.ID
				e.ExtendUnsentSpec(id, codec.Fields("").With(60_000, []byte("later")), isSealed)
			})
			f.advance(2 * testDeadline)
			require.Empty(t, f.executeTimes)
			require.Zero(t, f.countEvents(member, id, decision.EventProposed), "proposals to the member's controller")
			if isSealed {
				f.requireNoGo(member, id, decision.ReasonUnsupported, member)
				f.requireNoGo(initiator, id, decision.ReasonVetoed, member)
			} else {
				require.Positive(t, f.getStatus(member).Counters.SpecsRejected)
			}
		})
	}
}
