package api_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func connectStream(t testing.TB, station *apitest.Station, options client.StreamOptions) *client.Stream {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	stream := station.Client.NewStream(ctx, options)
	t.Cleanup(stream.Close)
	require.NoError(t, stream.Connect())
	return stream
}

func formatEventID(view decision.View, suffix string) string {
	return view.Spec.ID.String() + "." + suffix
}

func requireEvents(t *testing.T, stream *client.Stream, expectedIDs ...string) {
	t.Helper()
	for _, expected := range expectedIDs {
		event, err := stream.Next()
		require.NoError(t, err)
		require.Equal(t, expected, event.ID, "event ID")
	}
}

// requireNoPendingEvent publishes a marker and checks that it is the stream's next event.
func requireNoPendingEvent(t *testing.T, station *apitest.Station, stream *client.Stream) {
	t.Helper()
	marker := apitest.NewView(time.Now(), 0xffff, decision.StatusGo)
	station.Hub.Publish([]decision.Event{{Type: decision.EventReconciled, View: marker}})
	requireEvents(t, stream, formatEventID(marker, "reconciled"))
}

func newDueView(serial uint16) decision.View {
	view := apitest.NewView(time.Now(), serial, decision.StatusGo)
	view.Execution = decision.ExecutionDue
	return view
}

func requireConfirmed(t *testing.T, station *apitest.Station, expected ...decision.ID) {
	t.Helper()
	var confirmed []decision.ID
	station.Update(func(script *apitest.Script) { confirmed = script.Confirmed })
	require.Equal(t, expected, confirmed, "confirmed executes")
}

func TestDefaultRoleNeverTakesExecute(t *testing.T) {
	station := apitest.Start(t)
	stream := connectStream(t, station, client.StreamOptions{})
	view := newDueView(1)
	station.Store(view, decision.EventDecided, decision.EventExecute)
	requireEvents(t, stream, formatEventID(view, "decided"))
	requireNoPendingEvent(t, station, stream)
	requireConfirmed(t, station)
}

func TestControllerGetsExecuteOnlyIfTheEngineConfirms(t *testing.T) {
	station := apitest.Start(t)
	stream := connectStream(t, station, client.StreamOptions{Role: client.RoleController})
	closed, due := apitest.NewView(time.Now(), 1, decision.StatusGo), newDueView(2)
	station.Store(closed, decision.EventExecute)
	station.Store(due, decision.EventExecute)
	requireEvents(t, stream, formatEventID(due, "execute"))
	requireConfirmed(t, station, due.Spec.ID)
}

func TestNewListenerGetsWhatNeedsActionEvenBeyondTheRing(t *testing.T) {
	station := apitest.Start(t)
	now := time.Now()
	open, voted, due := apitest.NewView(now, 1, decision.StatusPending), apitest.NewView(now, 2, decision.StatusPending), newDueView(3)
	station.Store(open, decision.EventProposed)
	station.Store(voted, decision.EventProposed)
	voted.Vote = protocol.VoteYes
	station.Store(voted)
	station.Store(apitest.NewView(now.Add(-11*time.Second), 4, decision.StatusPending), decision.EventProposed) // Past vote_by.
	station.Store(due, decision.EventProposed, decision.EventDecided, decision.EventExecute)
	for i := range 1000 {
		station.Store(apitest.NewView(now, uint16(10+i), decision.StatusNoGo), decision.EventProposed, decision.EventDecided)
	}
	stream := connectStream(t, station, client.StreamOptions{Role: client.RoleController})
	requireEvents(t, stream, formatEventID(open, "proposed"), formatEventID(due, "execute"))
	requireNoPendingEvent(t, station, stream)
}

func TestCursorResumesInTheRingWithoutRepeatsOrStaleExecute(t *testing.T) {
	station := apitest.Start(t)
	first := connectStream(t, station, client.StreamOptions{})
	view := newDueView(1)
	station.Store(view, decision.EventProposed)
	requireEvents(t, first, formatEventID(view, "proposed"))
	first.Close()
	station.Store(view, decision.EventDecided, decision.EventExecute)
	view.Execution = decision.ExecutionMissed
	station.Store(view)
	second := connectStream(t, station, client.StreamOptions{Role: client.RoleController, State: first.GetState()})
	requireEvents(t, second, formatEventID(view, "decided"))
	requireNoPendingEvent(t, station, second)
	requireConfirmed(t, station)
}

func TestStreamRegeneratesEventsAfterStationRestart(t *testing.T) {
	station := apitest.Start(t)
	stream := connectStream(t, station, client.StreamOptions{Role: client.RoleController})
	now := time.Now()
	handled := newDueView(1)
	station.Store(handled, decision.EventDecided, decision.EventExecute)
	requireEvents(t, stream, formatEventID(handled, "decided"), formatEventID(handled, "execute"))
	station.Stop()

	alarmed := apitest.NewView(now.Add(-3*time.Hour), 2, decision.StatusGo)
	alarmed.Group, alarmed.MissedBy = protocol.GroupSplit, []fleet.StationID{2}
	long := apitest.NewView(now.Add(-59*time.Minute), 3, decision.StatusNoGo)
	long.Spec.Deadline = decision.MaxDeadline
	finishedEarlier := apitest.NewView(now.Add(-10*time.Minute), 4, decision.StatusGo)
	for _, view := range []decision.View{alarmed, long, finishedEarlier} {
		station.Store(view)
	}
	station.Serve()
	station.Store(handled, decision.EventExecute) // The new process does not know that it was taken.
	requireEvents(t, stream, formatEventID(alarmed, "split"), formatEventID(alarmed, "missed.2"), formatEventID(long, "decided"))
	requireNoPendingEvent(t, station, stream)
}

func TestSlowListenerLosesNoOutcome(t *testing.T) {
	const decisionCount = 3000
	station := apitest.Start(t)
	disconnectCount := 0
	stream := connectStream(t, station, client.StreamOptions{OnDisconnect: func(error) { disconnectCount++ }})
	requireNoPendingEvent(t, station, stream)
	var events []decision.Event
	unseen := map[string]bool{}
	for i := range decisionCount {
		view := apitest.NewView(time.Now(), uint16(i), decision.StatusGo)
		station.Store(view)
		events, unseen[formatEventID(view, "decided")] = append(events, decision.Event{Type: decision.EventDecided, View: view}), true
	}
	// An observer gets no execute. These leave only the last 1,024 outcomes in the largest ring.
	executes := slices.Repeat([]decision.Event{{Type: decision.EventExecute, View: newDueView(decisionCount)}}, 1<<16-1024)
	station.Hub.Publish(slices.Insert(events, decisionCount-1024, executes...))
	for len(unseen) > 0 {
		event, err := stream.Next()
		require.NoError(t, err)
		require.True(t, unseen[event.ID], "first delivery of "+event.ID)
		delete(unseen, event.ID)
	}
	require.Equal(t, 1, disconnectCount, "disconnect count")
}

func TestObserversCannotLockOutTheController(t *testing.T) {
	station := apitest.Start(t)
	for range 64 {
		connectStream(t, station, client.StreamOptions{})
	}
	extra := station.Client.NewStream(t.Context(), client.StreamOptions{})
	defer extra.Close()
	require.Equal(t, client.CodeBusy, client.GetErrorCode(extra.Connect()), "code")
	connectStream(t, station, client.StreamOptions{Role: client.RoleController})
	status, err := station.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, []int{64, 1}, []int{status.Observers, status.Controllers}, "listeners")
}

func TestIdleStreamSendsKeepalivesAndCloseFlushes(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	station := apitest.Start(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+station.Address+"/v1/events", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+apitest.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var fields []string
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, _, _ := strings.Cut(lines.Text(), " ")
		if fields = append(fields, name); len(fields) == 8 {
			station.Store(newDueView(1), decision.EventDecided)
			station.Hub.Close()
		}
	}
	require.NoError(t, lines.Err())
	require.Equal(t, []string{":", "start:", "elapsed:", "id:", "", ":", "elapsed:", "id:", "", "elapsed:", "id:", "event:", "data:", ""}, fields, "fields")
}

func TestHeadRequestIsNoController(t *testing.T) {
	station := apitest.Start(t)
	station.Store(newDueView(1), decision.EventExecute)
	require.Equal(t, http.StatusMethodNotAllowed, sendRaw(t, station, http.MethodHead, "/v1/events?role=controller", "").status, "status")
	requireConfirmed(t, station)
}

func TestStreamForbidsProxyBuffering(t *testing.T) {
	station := apitest.Start(t)
	go func() {
		for station.Hub.CountListeners(client.RoleObserver) == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		station.Hub.Close()
	}()
	require.Equal(t, "no", sendRaw(t, station, http.MethodGet, "/v1/events", "").header.Get("X-Accel-Buffering"), "X-Accel-Buffering")
}

func TestExecuteSurvivesAStepOfTheWallClock(t *testing.T) {
	station := apitest.Start(t)
	stream := connectStream(t, station, client.StreamOptions{Role: client.RoleController, Now: func() time.Time { return time.Now().Add(time.Hour) }})
	view := newDueView(1)
	station.Store(view, decision.EventExecute)
	requireEvents(t, stream, formatEventID(view, "execute"))
}

func TestConfirmationIsRegeneratedAfterStationRestart(t *testing.T) {
	station := apitest.Start(t)
	stream := connectStream(t, station, client.StreamOptions{})
	requireNoPendingEvent(t, station, stream)
	station.Stop()
	var expectedIDs []string
	for i, confirmation := range []decision.Confirmation{decision.ConfirmationFailed, decision.ConfirmationUnconfirmed} {
		view := apitest.NewView(time.Now().Add(-time.Hour), uint16(i), decision.StatusGo)
		view.Confirmation = confirmation
		station.Store(view)
		expectedIDs = append(expectedIDs, formatEventID(view, string(confirmation)))
	}
	completed := apitest.NewView(time.Now(), 2, decision.StatusGo)
	completed.Confirmation = decision.ConfirmationCompleted
	station.Store(completed)
	station.Serve()
	requireEvents(t, stream, append(expectedIDs, formatEventID(completed, "decided"), formatEventID(completed, "completed"))...)
}

func TestAbandonedControllerStreamsCannotLockOutTheController(t *testing.T) {
	station := apitest.Start(t)
	for range 70 {
		connectStream(t, station, client.StreamOptions{Role: client.RoleController})
	}
	requireNoPendingEvent(t, station, connectStream(t, station, client.StreamOptions{Role: client.RoleController}))
	require.Equal(t, 64, station.Hub.CountListeners(client.RoleController), "controller count")
}

func TestIdleConnectionsCannotLockOutTheController(t *testing.T) {
	testutil.SkipIfShort(t)
	const connectionCount = 2200
	for name, sent := range map[string]string{
		"silent":          "",
		"partial header":  "GET /v1/status HTTP/1.1\r\n",
		"partial body":    "POST /v1/plan HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n{",
		"after a request": "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			station := apitest.Start(t)
			earlier := connectStream(t, station, client.StreamOptions{OnDisconnect: func(err error) { t.Errorf("the stream in use was closed: %v", err) }})
			for range connectionCount {
				connection, err := net.Dial("tcp", station.Address)
				require.NoError(t, err)
				defer connection.Close()
				_, err = io.WriteString(connection, sent)
				require.NoError(t, err)
			}
			connectStream(t, station, client.StreamOptions{Role: client.RoleController})
			requireNoPendingEvent(t, station, earlier)
		})
	}
}

func TestUnreadableHistoryDelaysOnlyTheReplay(t *testing.T) {
	station := apitest.Start(t)
	first := connectStream(t, station, client.StreamOptions{})
	requireNoPendingEvent(t, station, first)
	station.Stop()
	stored := apitest.NewView(time.Now(), 1, decision.StatusNoGo)
	station.Store(stored)
	station.Update(func(script *apitest.Script) { script.Err = errors.New("corrupt block") })
	station.Serve()
	stream := connectStream(t, station, client.StreamOptions{
		Role: client.RoleController, State: first.GetState(), OnDisconnect: func(err error) { t.Errorf("disconnected: %v", err) },
	})
	due := newDueView(2)
	station.Store(due, decision.EventExecute)
	requireEvents(t, stream, formatEventID(due, "execute"))
	station.Update(func(script *apitest.Script) { script.Err = nil })
	requireEvents(t, stream, formatEventID(stored, "decided"))
}
