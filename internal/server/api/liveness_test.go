package api_test

import (
	"bufio"
	"encoding/json"
	"fmt"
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
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

// plainController reads a controller's stream without the Go client.
type plainController struct {
	net.Conn
	lines *bufio.Scanner
}

func connectPlainController(t *testing.T, station *apitest.Station) plainController {
	t.Helper()
	connection, err := net.Dial("tcp", station.Address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	fmt.Fprintf(connection, "GET /v1/events?role=controller HTTP/1.0\r\nAuthorization: Bearer %s\r\nGonogo-Heartbeat: true\r\n\r\n", apitest.Token)
	controller := plainController{connection, bufio.NewScanner(connection)}
	controller.readField(t, "id")
	return controller
}

// readField returns the value of the next line with the field name.
func (c plainController) readField(t *testing.T, name string) string {
	t.Helper()
	for c.lines.Scan() {
		if value, found := strings.CutPrefix(c.lines.Text(), name+": "); found {
			return value
		}
	}
	t.Fatalf("the stream ended before the field %s: %v", name, c.lines.Err())
	return ""
}

func waitForControllerCount(t *testing.T, station *apitest.Station, expected int) {
	t.Helper()
	testutil.WaitUntil(t, fmt.Sprint("the controller count is ", expected), func() bool { return station.Hub.CountListeners(client.RoleController) == expected })
}

func TestControllerCountsOnlyWhileItReadsEvents(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	station := apitest.Start(t)
	connectPlainController(t, station)
	stream := connectStream(t, station, client.StreamOptions{Role: client.RoleController})
	waitForControllerCount(t, station, 0)
	received := make(chan client.Event)
	go func() {
		event, _ := stream.Next() // A failure shows in the event's ID.
		received <- event
	}()
	waitForControllerCount(t, station, 1)
	view := newDueView(1)
	station.Store(view, decision.EventExecute)
	require.Equal(t, formatEventID(view, "execute"), (<-received).ID, "first event after the heartbeats")
}

func TestControllerWithoutHeartbeatsIsRefused(t *testing.T) {
	station := apitest.Start(t)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+station.Address+"/v1/events?role=controller", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+apitest.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusBadRequest, response.StatusCode, "status")
	var refusal client.Error
	require.NoError(t, json.NewDecoder(response.Body).Decode(&refusal))
	require.ErrorContains(t, &refusal, "Gonogo-Heartbeat: true")
}

func TestOnlyARecentHeartbeatCounts(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	station := apitest.Start(t)
	var stale client.Heartbeat
	require.NoError(t, json.Unmarshal([]byte(connectPlainController(t, station).readField(t, "data")), &stale))
	time.Sleep(client.HeartbeatTimeout)
	for heartbeat, expected := range map[client.Heartbeat]int{
		stale: http.StatusOK, {Stream: "other"}: http.StatusNotFound, {Stream: stale.Stream, Elapsed: client.Duration(time.Hour)}: http.StatusBadRequest,
	} {
		body, err := json.Marshal(heartbeat)
		require.NoError(t, err)
		require.Equal(t, expected, sendRaw(t, station, http.MethodPost, "/v1/heartbeat", string(body)).status, "status for "+string(body))
		require.Zero(t, station.Hub.CountListeners(client.RoleController), "controller count")
	}
}

func TestClosedConnectionIsNoticedBeforeItsHandlerReturns(t *testing.T) {
	station := apitest.Start(t)
	startedAt := time.Now()
	controller, view := connectPlainController(t, station), newDueView(1)
	station.Store(view)
	station.Update(func(*apitest.Script) { // The lock blocks the handler in DeliverExecute, as a pause would.
		station.Hub.Publish([]decision.Event{{Type: decision.EventDecided, View: view}, {Type: decision.EventExecute, View: view}})
		controller.readField(t, "data")
		require.True(t, station.Hub.ConfirmController(station.Hub.GetControllerState()), "confirmation before the close")
		controller.Close()
		waitForControllerCount(t, station, 0)
		require.False(t, station.Hub.ConfirmController(station.Hub.GetControllerState()), "confirmation after the close")
		require.True(t, time.Since(startedAt) < client.HeartbeatTimeout, "noticed before the heartbeat timeout")
	})
	connectPlainController(t, station).readField(t, "data")
	requireConfirmed(t, station, view.Spec.ID)
}

func TestExecuteIsWrittenOnlyInsideItsWindow(t *testing.T) {
	station := apitest.Start(t)
	controller, inside := connectPlainController(t, station), newDueView(1)
	station.Update(func(script *apitest.Script) { script.WindowEnd = time.Now().Add(time.Hour) })
	var windowEnds []time.Duration
	for range 20 {
		station.Store(inside, decision.EventExecute)
		var elapsed time.Duration
		for controller.lines.Scan() && controller.lines.Text() != "event: execute" {
			if text, found := strings.CutPrefix(controller.lines.Text(), "elapsed: "); found {
				elapsed, _ = time.ParseDuration(text) // A failure shows in the sum.
			}
		}
		var event client.Event
		require.NoError(t, json.Unmarshal([]byte(controller.readField(t, "data")), &event))
		windowEnds = append(windowEnds, elapsed+time.Duration(event.ValidFor))
		time.Sleep(time.Millisecond)
	}
	if spread := slices.Max(windowEnds) - slices.Min(windowEnds); spread >= time.Millisecond {
		t.Errorf("elapsed plus valid_for varies by %v, expected only the rounding of elapsed to 1ms", spread)
	}
	station.Update(func(script *apitest.Script) { script.WindowEnd, script.Confirmed = time.Now(), nil })
	station.Store(newDueView(2), decision.EventExecute)
	for controller.lines.Scan() {
		require.False(t, controller.lines.Text() == "event: execute", "presence of a late execute")
	}
	requireConfirmed(t, station)
}
