package centre_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/server/api"
)

func TestReplacedDatabaseIsIncompleteUntilEveryStationHasRefilledIt(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, restartsOthers := range map[string]bool{"a receipt shows the loss": false, "an old decision shows the loss": true} {
		t.Run(name, func(t *testing.T) {
			runVirtualFleet(t, 4, func(f *virtualFleet) {
				reachable, cutOff := f.stations[:2], f.stations[2:]
				f.openDecision(reachable[0], buildOrder(reachable...))
				f.openDecision(cutOff[0], buildOrder(cutOff...))
				f.runFor(orderDuration + 20*time.Second)
				for index := range 2 {
					if cutOff[index].cutLink(2 * time.Minute); restartsOthers {
						reachable[index].startProcess()
					}
				}
				f.startCentre(f.nodes[4])
				intact, replaced := f.centres[1], f.centres[2]
				require.ErrorIs(t, replaced.CheckHistory(decision.ID{}, decision.ID{}), decision.ErrHistoryCheckPending, "before any report")

				f.runFor(20 * time.Second)
				err := replaced.CheckHistory(decision.ID{}, decision.ID{})
				require.ErrorIs(t, err, decision.ErrHistorySweepPending, "before any station is silent")
				require.ErrorContains(t, err, "new or restored")
				f.runFor(70 * time.Second)
				require.ErrorContains(t, intact.CheckHistory(decision.ID{}, decision.ID{}), "2 stations (s3,s4) are silent")
				err = replaced.CheckHistory(decision.ID{}, decision.ID{})
				require.ErrorContains(t, err, "2 stations (s3,s4)")
				require.NotErrorIs(t, err, decision.ErrHistoryCheckPending)
				require.ErrorContains(t, replaced.CheckHistory(decision.GetLowestID(time.Now().Add(-time.Minute)), decision.ID{}), "are silent", "a range after the loss")

				f.runFor(time.Minute)
				require.NoError(t, replaced.CheckHistory(decision.ID{}, decision.ID{}), "after the refill")
				views, err := replaced.List(t.Context(), decision.ID{}, 10, false)
				require.NoError(t, err)
				require.Len(t, views, 2)
			})
		})
	}
}

func TestCentreThatIsCutOffIsIncomplete(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		require.NoError(t, f.centres[0].CheckHistory(decision.ID{}, decision.ID{}), "a new fleet")
		f.nodes[2].cutLink(time.Minute)
		f.runFor(50 * time.Second)
		require.ErrorContains(t, f.centres[0].CheckHistory(decision.ID{}, decision.ID{}), "every station is silent")
		f.runFor(time.Minute)
		require.NoError(t, f.centres[0].CheckHistory(decision.ID{}, decision.ID{}), "after the outage")
	})
}

func TestListShowsMembersOfADecisionWhoseInitiatorTheFleetFileLacks(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		initiator := f.stations[0]
		older, err := fleet.New(f.fleet.Stations()[1:])
		require.NoError(t, err)
		f.mutex.Lock()
		f.fleet = older
		f.mutex.Unlock()
		f.nodes[3].startProcess()
		f.openDecision(initiator, buildOrder(f.stations...))
		var views []decision.View
		for range orderDuration/time.Second + 10 {
			f.runFor(time.Second)
			views, err = f.centres[0].List(t.Context(), decision.ID{}, 10, false)
			require.NoError(t, err)
			for _, view := range views {
				require.Len(t, view.Spec.Members, 3)
			}
		}
		require.Len(t, views, 1)
	})
}

// streamRecorder takes the write deadlines of an export.
type streamRecorder struct{ *httptest.ResponseRecorder }

func (streamRecorder) SetWriteDeadline(time.Time) error { return nil }

func TestExportHasItsRowsWhileAStationNeverEndsItsRefill(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		id := f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(orderDuration + 20*time.Second)
		f.stations[2].isReadStalled = true
		node, logger := f.nodes[3], slog.New(slog.DiscardHandler)
		f.startCentre(node)
		f.runFor(2 * time.Minute)
		server, err := api.NewServer(api.Config{Backend: node.centre, Hub: api.NewHub(time.Now), Guard: access.NewGuard(logger, access.NewDefaultToken(testToken)), Logger: logger})
		require.NoError(t, err)
		request, response := httptest.NewRequestWithContext(f.t.Context(), http.MethodGet, "/v1/export", nil), streamRecorder{httptest.NewRecorder()}
		request.Header.Set("Authorization", "Bearer "+testToken)
		var abort any
		f.runCall(func(context.Context) {
			defer func() { abort = recover() }()
			server.Handler.ServeHTTP(response, request)
		})
		rows, failure, _ := strings.Cut(response.Body.String(), client.ExportFailurePrefix)
		require.Contains(t, rows, id.String())
		require.Contains(t, failure, "1 stations (s3)")
		require.Equal(t, http.ErrAbortHandler, abort)
	})
}
