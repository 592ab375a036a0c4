package control

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestRebuildOutlastsAFailingListAndReportsAnIncompleteOne(t *testing.T) {
	s := startSubstation(t, "50ms")
	var listCount atomic.Int64
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var response any = client.Page{Incomplete: "a damaged block", Decisions: []client.Decision{{ID: "d", Action: "only require", Vote: client.VoteYes}}}
		if r.URL.Path == "/v1/decisions" && listCount.Add(1) < 3 {
			w.WriteHeader(http.StatusServiceUnavailable)
			response = client.Error{Code: client.CodeUnavailable}
		}
		_ = json.NewEncoder(w).Encode(response)
	}))
	defer api.Close()
	station, err := client.New(client.Config{Address: api.URL})
	require.NoError(t, err)
	var log strings.Builder
	s.station, s.logger = station, slog.New(slog.NewTextHandler(&log, nil))
	require.NoError(t, s.rebuildState(s.ctx))
	require.Equal(t, map[string]string{"Q1": "d"}, s.file.state.Interlocks)
	require.Regexp(t, "ALARM.*a damaged block", log.String())
}

func TestDecisionThatIsRecoveredAfterTheRebuildGetsItsInterlockOnce(t *testing.T) {
	s := startSubstation(t, "50ms")
	require.NoError(t, s.rebuildState(s.ctx))
	deliverAlarm := func(action string, createdAt time.Time) {
		decision := client.Decision{ID: action, Action: action, CreatedAt: createdAt, Outcome: client.OutcomeGo, Confirmation: client.ConfirmationFailed}
		require.NoError(t, s.handleEvent(s.ctx, client.Event{Type: client.EventFailed, Decision: decision}, client.StreamState{}))
	}
	deliverAlarm("close 1", scriptedTime.Add(-time.Minute))
	deliverAlarm("close 3", scriptedTime.Add(time.Minute))
	require.Equal(t, []string{"close 1"}, s.interlocks.ListHolders())
	require.NoError(t, s.interlocks.Release("close 1"))
	deliverAlarm("close 1", scriptedTime.Add(-time.Minute))
	require.Empty(t, s.interlocks.ListHolders())
}
