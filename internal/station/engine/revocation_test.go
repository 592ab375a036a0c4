package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

var revocations = map[string]func(stations []fleet.Station, index int) []fleet.Station{
	"removed": func(stations []fleet.Station, index int) []fleet.Station {
		return slices.Delete(stations, index, index+1)
	},
	"re-keyed": func(stations []fleet.Station, index int) []fleet.Station {
		stations[index].PublicKey = fleet.PrivateKey{8: 1}.DerivePublicKey()
		return stations
	},
}

// Only one member has the revision, so the relay still carries the claims of the revoked key.
func TestRevokedKeyEndsItsDecisionsThroughALaggingRelay(t *testing.T) {
	for name, revoke := range revocations {
		for _, hasClaimed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", has claimed: ", hasClaimed), func(t *testing.T) {
				f := startFleet(t, 6, fixThreshold(10))
				_, others := f.splitByRole()
				revoked, updated := others[0], others[1]
				openDecision := func(members ...int) decision.ID {
					request := f.buildRequest(members...)
					request.Action, request.Deadline = fmt.Sprint(members), 30*time.Second
					id := f.open(members[0], request)
					require.NoError(t, f.waitForAnswer(id))
					return id
				}
				id, unaffectedID := openDecision(revoked, updated), openDecision(others[2], updated)
				if f.advance(2 * time.Second); hasClaimed {
					f.advanceToCommit(id, 100*time.Millisecond)
				}
				f.setFleet(editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return revoke(stations, revoked) }), updated)
				f.advance(time.Second)
				require.Equal(t, hasClaimed, f.getView(updated, id).Status == decision.StatusPending, "is pending")
				f.advanceToDeadline(unaffectedID, decision.ExecuteWindow)
				f.requireNoGo(updated, id, decision.ReasonKeyRevoked, updated)
				f.requireExecuted(unaffectedID, others[2], updated)
			})
		}
	}
}
