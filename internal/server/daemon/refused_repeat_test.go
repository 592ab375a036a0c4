package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// The other member is down, so nothing rules out an earlier decision of a caller's key. The test delivers the relay's refusal itself.
func TestRelaysBusyIsFollowedByALookupOfTheCallersKey(t *testing.T) {
	t.Parallel()
	for keyUse, expected := range map[decision.KeyUse]decision.ErrorCode{decision.KeyUseRepeat: decision.CodeTimeout, decision.KeyUseFirst: decision.CodeBusy} {
		t.Run(string(keyUse), func(t *testing.T) {
			t.Parallel()
			stations := startReadyFleet(t, 2)
			stations[1].cancel()
			require.NoError(t, stations[1].waitForExit(t))
			station, busy := stations[0], decision.NewError(decision.CodeBusy, "", "a relay has no capacity")
			request := decision.Request{Members: []string{"s1"}, Action: testAction, Rounds: 10, Deadline: testTimeout, IdempotencyKey: "order-1", KeyUse: keyUse}
			station.armedFault.Store(&station.isStalled)
			result := make(chan error, 1)
			go func() {
				_, _, err := station.driver.Open(t.Context(), request)
				result <- err
			}()
			testutil.WaitUntil(t, "the station writes the decision", station.isStalled.Load)
			require.NoError(t, station.driver.callEngine(func(clock.Now) error {
				for id := range station.driver.answers {
					station.driver.deliverAnswers([]engine.Answer{{ID: id, Err: busy}})
				}
				return nil
			}))
			station.isStalled.Store(false)
			err := <-result
			require.Equal(t, expected, decision.GetErrorCode(err), "error code")
			require.ErrorContains(t, err, "a relay has no capacity")
		})
	}
}
