package api_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

// connectUpgradedController sends firstCalls in the same write as the request.
func connectUpgradedController(t *testing.T, station *apitest.Station, firstCalls string) plainController {
	t.Helper()
	connection, err := net.Dial("tcp", station.Address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	fmt.Fprintf(connection, "GET /v1/events?role=controller HTTP/1.1\r\nHost: station\r\nAuthorization: Bearer %s\r\nGonogo-Heartbeat: true\r\nGonogo-Interlock: true\r\nGonogo-Recheck: true\r\n"+
		"Connection: keep-alive, upgrade\r\nUpgrade: gonogo-events\r\n\r\n%s", apitest.Token, firstCalls)
	controller := plainController{connection, bufio.NewScanner(connection)}
	require.True(t, controller.lines.Scan())
	require.Equal(t, "HTTP/1.1 101 Switching Protocols", controller.lines.Text())
	return controller
}

// readReply returns the number of the next reply, and its second line.
func (c plainController) readReply(t *testing.T) (number, content string) {
	t.Helper()
	number = c.readField(t, "reply")
	require.True(t, c.lines.Scan(), "second line of the reply")
	return number, c.lines.Text()
}

func (c plainController) makeCall(t *testing.T, format string, arguments ...any) string {
	t.Helper()
	fmt.Fprintf(c, "call: 7\n"+format+"\n\n", arguments...)
	number, content := c.readReply(t)
	require.Equal(t, "7", number, "number of the reply")
	return content
}

func storePendingView(station *apitest.Station) (id string) {
	view := apitest.NewView(time.Now(), 1, decision.StatusPending)
	station.Store(view)
	return view.Spec.ID.String()
}

// stallUpdates blocks the votes and results of station until resume is called.
func stallUpdates(t *testing.T, station *apitest.Station) (stalledCount *atomic.Int32, resume func()) {
	stalledCount, resumed := new(atomic.Int32), make(chan struct{})
	station.Update(func(script *apitest.Script) {
		script.BeforeUpdate = func() {
			stalledCount.Add(1)
			<-resumed
		}
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	return stalledCount, resume
}

func TestCallOnEventConnectionAnswersAsItsHTTPOperation(t *testing.T) {
	station := apitest.Start(t)
	id, unknownID := storePendingView(station), decision.ID{}.String()
	controller := connectUpgradedController(t, station, "")
	for _, test := range []struct{ operation, id, body string }{
		{"vote", id, `{"vote":"yes"}`},
		{"vote", id, `{"vote":"yes"}`},
		{"vote", id, `{"vote":"no","note":"Q1 <open>"}`},
		{"vote", id, `{"vote":"yes","max_skew":"1s","note":null}`},
		{"vote", id, `{"vote":"yes","max_skew":1}`},
		{"vote", id, `{"vote":"no","vote":"yes"}`},
		{"vote", id, `{"vote":"no","vote":"yes"}`},
		{"vote", id, `{"Vote":"yes"}`},
		{"vote", id, `{"vote":"maybe"}`},
		{"vote", id, `{"vote":"no"} {"vote":"yes"}`},
		{"vote", id, "{\"vote\":\"no\",\"note\":\"\xff\"}"},
		{"vote", id, `{}`},
		{"vote", id, `null`},
		{"vote", "xyz", `{"vote":"yes"}`},
		{"vote", unknownID, `{"vote":"yes"}`},
		{"result", id, `{"result":"switched"}`},
		{"result", id, `{"result":"done"}`},
		{"result", id, `{"vote":"yes"}`},
		{"get", id, ""},
		{"get", unknownID, ""},
		{"heartbeat", "", `{"stream":"other","elapsed":"1s"}`},
		{"heartbeat", "", `{"stream":"other"}`},
	} {
		actual := controller.makeCall(t, "operation: %s\ndecision: %s\ndata: %s", test.operation, test.id, test.body)
		method, path := http.MethodPost, "/v1/decisions/"+test.id+"/"+test.operation
		switch test.operation {
		case "get":
			method, path = http.MethodGet, "/v1/decisions/"+test.id
		case "heartbeat":
			path = "/v1/heartbeat"
		}
		expected, field := sendRaw(t, station, method, path, test.body), "error: "
		if expected.status == http.StatusOK {
			field = "data: "
		}
		require.JSONEq(t, string(expected.body), strings.TrimPrefix(actual, field), "%+v", test)
	}
}

func TestMalformedCallIsRefusedWithoutEffect(t *testing.T) {
	station := apitest.Start(t)
	id := storePendingView(station)
	controller := connectUpgradedController(t, station, "\r\ncall: 1\r\noperation: clock\r\n\r\n")
	_, reading := controller.readReply(t)
	require.Contains(t, reading, "uptime")
	vote := "operation: vote\ndecision: " + id + "\ndata: {\"vote\":\"yes\"}"
	for call, message := range map[string]string{
		vote + "\ndata: {\"vote\":\"no\"}": "given twice",
		vote + "\ninterlok: true":          "unknown field",
		vote + "\ninterlock: maybe":        "invalid value",
		"operation: vote\ndecision: " + id: "invalid JSON",
		"operation: drain":                 "is not one of",
	} {
		require.Regexp(t, `^error: \{"code":"invalid".*`+message, controller.makeCall(t, "%s", call))
	}
	fmt.Fprintf(controller, "%s\nnote: %s\n\n", vote, strings.Repeat("x", 40_000))
	waitForControllerCount(t, station, 0)
	truncated := connectUpgradedController(t, station, vote+"\n")
	require.NoError(t, truncated.Conn.(*net.TCPConn).CloseWrite())
	_, _ = io.Copy(io.Discard, truncated) // The station may reset the connection.
	current, err := station.Client.Get(t.Context(), id, 0)
	require.NoError(t, err)
	require.Empty(t, current.Vote)
}

func TestOnlyACurrentInterlockCallApproves(t *testing.T) {
	station := apitest.Start(t)
	id := storePendingView(station)
	stale, err := station.Client.ReadClock(t.Context())
	require.NoError(t, err)
	controller := connectUpgradedController(t, station, "")
	var current client.ClockReading
	require.NoError(t, json.Unmarshal([]byte(strings.TrimPrefix(controller.makeCall(t, "operation: clock"), "data: ")), &current))
	for fields, expectedCount := range map[string]int{
		"interlock: false": 0, "interlock: true": 1,
		fmt.Sprintf("interlock: true\nchecked_at: %s %s", stale.Process, stale.Uptime):     0,
		fmt.Sprintf("interlock: true\nchecked_at: %s %s", current.Process, current.Uptime): 1,
	} {
		require.Empty(t, controller.makeCall(t, "operation: vote\ndecision: %s\nbrief: true\ndata: {\"vote\":\"yes\"}\n%s", id, fields), "content of a brief reply")
		station.Update(func(script *apitest.Script) {
			require.Equal(t, expectedCount, script.ApprovalCount, "approval count after %q", fields)
			script.ApprovalCount = 0
		})
	}
}

func TestControllerThatConnectsDuringACallOfTheEngineIsNotConfirmed(t *testing.T) {
	station := apitest.Start(t)
	connectPlainController(t, station)
	assumed := station.Hub.GetControllerState()
	connectUpgradedController(t, station, "")
	require.False(t, station.Hub.ConfirmController(assumed), "confirmation of a state that requires no approval")
	require.True(t, station.Hub.ConfirmController(station.Hub.GetControllerState()))
}

func TestStalledCallsAreBoundedAndAnsweredBeforeShutdown(t *testing.T) {
	station := apitest.Start(t)
	vote := "operation: vote\nbrief: true\ndecision: " + storePendingView(station) + "\ndata: {\"vote\":\"yes\"}"
	_, resume := stallUpdates(t, station)
	controller := connectUpgradedController(t, station, strings.Repeat(vote+"\n\n", client.MaxStreamCalls))
	require.Contains(t, controller.makeCall(t, "%s", vote), `"code":"busy"`)
	require.Contains(t, controller.makeCall(t, "operation: clock"), "uptime")
	stopped := make(chan error, 1)
	go func() { stopped <- station.Shutdown(t.Context()) }()
	time.Sleep(50 * time.Millisecond)
	require.Empty(t, stopped, "result of Shutdown")
	resume()
	for range client.MaxStreamCalls {
		_, content := controller.readReply(t)
		require.Empty(t, content, "content of a brief reply")
	}
	require.NoError(t, <-stopped)
}

func TestRevocationEndsAnUpgradedConnection(t *testing.T) {
	station := apitest.Start(t)
	controller := connectUpgradedController(t, station, "")
	station.Guard.SetTokens(nil)
	_, err := io.Copy(io.Discard, controller)
	require.NoError(t, err)
}

// startProxy returns a client of station, and the count of its requests other than for events. filter reports whether to forward a request.
func startProxy(t *testing.T, station *apitest.Station, filter func(*http.Request) bool) (*client.Client, *atomic.Int32) {
	forward, requestCount := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: station.Address}), new(atomic.Int32)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/events" {
			requestCount.Add(1)
		}
		if filter(request) {
			forward.ServeHTTP(writer, request)
		} else {
			writer.WriteHeader(http.StatusForbidden)
		}
	}))
	t.Cleanup(proxy.Close)
	proxied, err := client.New(client.Config{Address: proxy.URL, Token: apitest.Token})
	require.NoError(t, err)
	return proxied, requestCount
}

func TestClientWorksThroughEachKindOfProxy(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		filter     func(*http.Request) bool
		isUpgraded bool
	}{
		"forwards the upgrade": {func(*http.Request) bool { return true }, true},
		"refuses the upgrade":  {func(request *http.Request) bool { return request.Header.Get("Upgrade") == "" }, false},
		"drops the upgrade": {func(request *http.Request) bool {
			request.Header.Del("Upgrade")
			request.Header.Del("Connection")
			return true
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			station := apitest.Start(t)
			var requestCount *atomic.Int32
			station.Client, requestCount = startProxy(t, station, test.filter)
			stream, id := connectStream(t, station, client.StreamOptions{Role: client.RoleController}), storePendingView(station)
			voted, err := station.Client.NewInterlocks(nil, nil).Approve(t.Context(), id, client.ClockReading{})
			require.NoError(t, err)
			require.Equal(t, client.VoteYes, voted.Vote)
			require.NoError(t, station.Client.SubmitResult(t.Context(), id, client.ResultFailed))
			require.Equal(t, client.CodeNotFound, client.GetErrorCode(station.Client.SubmitVote(t.Context(), decision.ID{}.String(), client.VoteRequest{Vote: client.VoteNo})))
			current, err := station.Client.Get(t.Context(), id, 0)
			require.NoError(t, err)
			require.Equal(t, client.ResultFailed, current.Result)
			require.Equal(t, test.isUpgraded, requestCount.Load() == 0, "absence of HTTP requests")

			view := newDueView(2)
			var controllerCount atomic.Int64
			time.AfterFunc(client.HeartbeatTimeout+100*time.Millisecond, func() {
				controllerCount.Store(int64(station.Hub.CountListeners(client.RoleController)))
				station.Store(view, decision.EventExecute)
			})
			requireEvents(t, stream, formatEventID(view, "execute"))
			require.EqualValues(t, 1, controllerCount.Load(), "controller count after the first heartbeats")
		})
	}
}

func TestUnansweredCallBecomesAnHTTPRequest(t *testing.T) {
	t.Parallel()
	station := apitest.Start(t)
	id := storePendingView(station)
	connectStream(t, station, client.StreamOptions{Role: client.RoleController})
	stalledCount, _ := stallUpdates(t, station)
	voted := make(chan error, 1)
	go func() { voted <- station.Client.SubmitVote(t.Context(), id, client.VoteRequest{Vote: client.VoteYes}) }()
	testutil.WaitUntil(t, "the first attempt has stalled", func() bool { return stalledCount.Load() > 0 })
	station.Update(func(script *apitest.Script) { script.BeforeUpdate = nil })
	require.NoError(t, <-voted)
}

func TestCallsWorkWhileNobodyReadsTheEvents(t *testing.T) {
	station := apitest.Start(t)
	id := storePendingView(station)
	stream := connectStream(t, station, client.StreamOptions{Role: client.RoleController})
	var expectedIDs []string
	for serial := range uint16(200) {
		view := apitest.NewView(time.Now(), 2+serial, decision.StatusGo)
		station.Store(view, decision.EventDecided)
		expectedIDs = append(expectedIDs, formatEventID(view, "decided"))
		require.NoError(t, station.Client.SubmitVote(t.Context(), id, client.VoteRequest{Vote: client.VoteYes}))
	}
	requireEvents(t, stream, expectedIDs...)
}
