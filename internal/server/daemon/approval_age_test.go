package daemon

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestYesApprovesOnlyIfItsCheckBeganAfterTheControllersReturn(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, expected := range map[string]client.Outcome{"return before the check": client.OutcomeGo, "return during the check": client.OutcomeNoGo} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stations := startReadyFleet(t, 2)
			stations[1].runController(t)
			returning := stations[0]
			interlocks := returning.NewInterlocks(nil, func(map[string]string) error { return nil })
			interlocks.DeclareRechecks()
			stream := returning.NewStream(t.Context(), client.StreamOptions{Role: client.RoleController})
			connect := func() error {
				err := stream.Connect()
				go func() {
					defer stream.Close()
					for _, err := stream.Next(); err == nil; _, err = stream.Next() {
					}
				}()
				return err
			}
			opened, err := returning.Open(t.Context(), returning.makeOpenRequest(t, "s1"))
			require.NoError(t, err)
			if expected == client.OutcomeGo {
				require.NoError(t, connect())
				connect = func() error { return nil }
			}
			refusal, err := interlocks.Vote(t.Context(), opened, []string{"Q1"}, func(context.Context) error { return connect() })
			require.NoError(t, err)
			require.Zero(t, refusal, "refusal")
			ended := apitest.WaitForSavedOutcome(t, returning.Client, opened.ID)
			require.Equal(t, expected, ended.Outcome, "outcome")
		})
	}
}
