package api_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/server/api"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// addObserver adds a token with only the scope observe to the default one, and returns its header value.
func addObserver(t *testing.T, station *apitest.Station) string {
	token, secret, err := access.GenerateToken("monitor", []access.Scope{access.ScopeObserve})
	require.NoError(t, err)
	station.Guard.SetTokens([]access.Token{token, access.NewDefaultToken(apitest.Token)})
	return "Bearer " + secret
}

// sendText writes text to a new connection, which stays open until the test ends.
func sendText(t *testing.T, address, text string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, _ = io.WriteString(connection, text) // The server may close a connection above a limit.
	return connection
}

func formatPostHeader(path, authorization string, bodyBytes int) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n", path, authorization, bodyBytes)
}

func TestScopeIsCheckedBeforeTheBodyIsRead(t *testing.T) {
	station := apitest.Start(t)
	connection := sendText(t, station.Address, formatPostHeader("/v1/equipment", addObserver(t, station), 1_000_000))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusForbidden, response.StatusCode, "status")
}

func TestNoTokenLocksOutACancellation(t *testing.T) {
	testutil.SkipIfShort(t)
	const connectionCount = 2100
	for name, test := range map[string]struct {
		isObserver bool
		path, body string
		repeats    int
	}{
		"forbidden requests":           {true, "/v1/heartbeat", "{}", 15},
		"an observer's stalled bodies": {true, "/v1/plan", "{", 1},
		"an operator's stalled bodies": {false, "/v1/decisions", "{", 1},
	} {
		t.Run(name, func(t *testing.T) {
			station, view := apitest.Start(t), apitest.NewView(time.Now(), 1, decision.StatusPending)
			station.Store(view)
			authorization := "Bearer " + apitest.Token
			if test.isObserver {
				authorization = addObserver(t, station)
			}
			for range connectionCount {
				sendText(t, station.Address, strings.Repeat(formatPostHeader(test.path, authorization, 2)+test.body, test.repeats))
				time.Sleep(100 * time.Microsecond) // The server starts each request before the next connection arrives.
			}
			path := "/v1/decisions/" + view.Spec.ID.String()
			require.Equal(t, http.StatusOK, sendRaw(t, station, http.MethodPost, path+"/cancel", "{}").status, "status of the cancellation")
			if test.isObserver {
				require.Equal(t, http.StatusOK, sendRaw(t, station, http.MethodGet, path, "").status, "status of an operator's read")
			}
		})
	}
}

func TestUnfinishedHeadersAreLimitedInTotal(t *testing.T) {
	const connectionCount, maxOpenCount = 300, 80
	station := apitest.Start(t)
	var header strings.Builder
	for index := range 2300 {
		fmt.Fprintf(&header, "a%x:\r\n", index)
	}
	var closedCount atomic.Int64
	var readers sync.WaitGroup
	for range connectionCount {
		connection := sendText(t, station.Address, "GET /v1/status HTTP/1.1\r\n"+header.String())
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(8*time.Second))) // The server's own timeout is 10 s.
		readers.Go(func() {
			if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				closedCount.Add(1)
			}
		})
	}
	testutil.WaitUntil(t, "the server has closed the oldest connections", func() bool { return closedCount.Load() >= connectionCount-maxOpenCount })
	require.Equal(t, http.StatusOK, sendRaw(t, station, http.MethodGet, "/v1/status", "").status, "status")
	station.Stop()
	readers.Wait()
}

func TestRequestsAboveASizeLimitAreRefusedWithIt(t *testing.T) {
	station := apitest.Start(t)
	response := sendRaw(t, station, http.MethodPost, "/v1/equipment", `{"devices":[`+strings.Repeat("0,", 500_000)+"0]}")
	require.Equal(t, http.StatusBadRequest, response.status, "status")
	require.Contains(t, string(response.body), "100000 JSON values")

	var headers []string
	for index := range 101 {
		headers = append(headers, fmt.Sprintf("A%d", index), "x")
	}
	response = sendRaw(t, station, http.MethodGet, "/v1/status", "", headers...)
	require.Equal(t, http.StatusBadRequest, response.status, "status")
	require.Contains(t, string(response.body), "limit of 100")
}

// blockingLister holds each call of List until released is closed.
type blockingLister struct {
	*apitest.Station
	released    chan struct{}
	activeCount atomic.Int64
}

func (b *blockingLister) List(context.Context, decision.ID, int, bool) ([]decision.View, error) {
	b.activeCount.Add(1)
	<-b.released
	return nil, nil
}

func TestLargeResponsesOfOneTokenTakeTurns(t *testing.T) {
	const requestCount, maxActiveCount = 40, 4
	station := apitest.Start(t)
	observer, backend := addObserver(t, station), &blockingLister{Station: station, released: make(chan struct{})}
	server, err := api.NewServer(api.Config{Backend: backend, Hub: station.Hub, Station: "north", Guard: station.Guard, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	address := listener.Addr().String()

	var connections []net.Conn
	for range requestCount {
		connections = append(connections, sendText(t, address, "GET /v1/decisions HTTP/1.1\r\nHost: node\r\nAuthorization: "+observer+"\r\n\r\n"))
	}
	testutil.WaitUntil(t, "the first lists have started", func() bool { return backend.activeCount.Load() >= maxActiveCount })
	require.Equal(t, http.StatusOK, sendRaw(t, &apitest.Station{Address: address}, http.MethodGet, "/v1/status", "").status, "status for another token")
	assert.EqualValues(t, maxActiveCount, backend.activeCount.Load(), "concurrent lists")
	close(backend.released)
	for _, connection := range connections {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode, "status of a list")
	}
}

func TestNullIsRefusedWhereAnAbsentFieldChangesTheSwitching(t *testing.T) {
	station := apitest.Start(t)
	for _, field := range []string{"test", "execute_at", "cancel_time", "max_risk", "rounds", "retry_of", "idempotency_key"} {
		response := sendRaw(t, station, http.MethodPost, "/v1/decisions", `{"members":["east"],"action":"a","`+field+`":null}`)
		assert.Equal(t, http.StatusBadRequest, response.status, field)
		assert.Contains(t, string(response.body), `"field":"`+field+`"`)
	}
	station.Update(func(script *apitest.Script) { require.Empty(t, script.Requests, "opened decisions") })
}

func TestIDAfterTheYear9999IsInvalid(t *testing.T) {
	station, view := apitest.Start(t), apitest.NewView(time.Date(10500, 1, 1, 0, 0, 0, 0, time.UTC), 1, decision.StatusRecovering)
	station.Store(view)
	require.Equal(t, http.StatusBadRequest, sendRaw(t, station, http.MethodGet, "/v1/decisions/"+view.Spec.ID.String(), "").status, "status")
}

func TestSimultaneousHealthChecksWithLargeHeadersAreAllAnswered(t *testing.T) {
	const requestCount = 300
	station, released := apitest.Start(t), make(chan struct{})
	server, err := api.NewServer(api.Config{
		Backend: station, Hub: station.Hub, Station: "north", Guard: station.Guard, Logger: slog.New(slog.DiscardHandler),
		GetStatus: func(context.Context) (engine.Status, error) {
			<-released
			return engine.Status{}, nil
		},
	})
	require.NoError(t, err)
	var startedCount atomic.Int64
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		startedCount.Add(1)
		handler.ServeHTTP(writer, request)
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	var connections []net.Conn
	for range requestCount {
		connections = append(connections, sendText(t, listener.Addr().String(), "GET /healthz HTTP/1.1\r\nHost: node\r\nCookie: "+strings.Repeat("x", 8000)+"\r\n\r\n"))
		if len(connections)%50 == 0 {
			testutil.WaitUntil(t, "each request has started", func() bool { return startedCount.Load() == int64(len(connections)) })
		}
	}
	close(released)
	for _, connection := range connections {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		response.Body.Close()
	}
}
