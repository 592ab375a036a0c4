package protocol_test

import (
	"testing"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// The search shows that the assertions hold in every reachable state. This shows that they can fail.
func TestInvariantsRejectImpossibleStates(t *testing.T) {
	const threshold = 3
	fixed := protocol.Schedule{Last: 9, Rounds: 4}
	confirmOnNewMember := func(state protocol.Durable) protocol.Member {
		member := protocol.NewMember(threshold, fixed)
		member.ConfirmSaved(0, state)
		return member
	}
	lostYes := protocol.RestoreMember(threshold, fixed, protocol.Durable{Vote: protocol.VoteYes})
	lostYes.ConfirmSaved(0, protocol.Durable{})
	for name, member := range map[string]protocol.Member{
		"level without a vote":    protocol.RestoreMember(threshold, fixed, protocol.Durable{Level: 1}),
		"GO below the threshold":  protocol.RestoreMember(threshold, fixed, protocol.Durable{Vote: protocol.VoteYes, Level: threshold - 1, Outcome: protocol.OutcomeGo}),
		"NO-GO at the threshold":  protocol.RestoreMember(threshold, fixed, protocol.Durable{Vote: protocol.VoteYes, Level: threshold, Outcome: protocol.OutcomeNoGo}),
		"saved level not adopted": confirmOnNewMember(protocol.Durable{Vote: protocol.VoteYes, Level: 1}),
		"saved outcome forgotten": confirmOnNewMember(protocol.Durable{Outcome: protocol.OutcomeNoGo}),
		"level without a cutoff":  protocol.RestoreMember(threshold, protocol.Schedule{Span: 4, Last: 9, Rounds: 4}, protocol.Durable{Vote: protocol.VoteYes, Level: 1}),
		"skew without level K+1":  protocol.RestoreMember(threshold, protocol.Schedule{Last: 9, Rounds: 4, MaxSkew: 2}, protocol.Durable{Vote: protocol.VoteYes, Level: threshold, Skew: 1}),
		"claim without a YES":     lostYes,
	} {
		if member.CheckInvariants() == nil {
			t.Errorf("%s: the state passed", name)
		}
	}
}
