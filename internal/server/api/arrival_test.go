package api_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/server/api"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

// arrivalPause is long against the error of the kernel's receive times.
const arrivalPause = time.Second

func buildRetryRequest() client.OpenRequest {
	return client.OpenRequest{Members: []string{"east"}, Action: "close 7", RetryOf: apitest.NewView(time.Now(), 9, decision.StatusNoGo).Spec.ID.String()}
}

func getLastRequestArrival(station *apitest.Station) (arrivedAt time.Time) {
	station.Update(func(script *apitest.Script) {
		if count := len(script.Requests); count > 0 {
			arrivedAt = script.Requests[count-1].ArrivedAt
		}
	})
	return arrivedAt
}

// requireArrival allows half of arrivalPause on each side of the time from earliest to latest.
func requireArrival(t *testing.T, station *apitest.Station, earliest, latest time.Time) {
	t.Helper()
	if arrivedAt := getLastRequestArrival(station); arrivedAt.Before(earliest.Add(-arrivalPause/2)) || arrivedAt.After(latest.Add(arrivalPause/2)) {
		t.Errorf("the request is dated %v after its start, expected 0s to %v", arrivedAt.Sub(earliest), latest.Sub(earliest))
	}
}

// notifyingConnection records when each write has returned.
type notifyingConnection struct {
	net.Conn
	writeTimes chan time.Time
}

func (c notifyingConnection) Write(data []byte) (int, error) {
	defer func() { c.writeTimes <- time.Now() }()
	return c.Conn.Write(data)
}

// arrivalTest is a client of a server that can be paused.
type arrivalTest struct {
	t          *testing.T
	station    *apitest.Station
	connection net.Conn
	writeTimes chan time.Time
	// pause holds the server before it reads a connection's next request or TLS handshake.
	pause sync.Mutex
	// pausePoints gets an element each time that the server reaches pause.
	pausePoints chan struct{}
}

// startArrivalTest returns with the server paused, and the connection unread.
func startArrivalTest(t *testing.T, hasTLS bool) *arrivalTest {
	a := &arrivalTest{t: t, station: apitest.Start(t), writeTimes: make(chan time.Time, 64), pausePoints: make(chan struct{}, 64)}
	server, err := api.NewServer(api.Config{Backend: a.station, Hub: a.station.Hub, Guard: a.station.Guard, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	handleStateChange := server.ConnState
	server.ReadTimeout, server.ConnState = 0, func(connection net.Conn, state http.ConnState) {
		if handleStateChange(connection, state); state == http.StateNew || state == http.StateIdle {
			a.pausePoints <- struct{}{}
			a.pause.Lock()
			defer a.pause.Unlock()
		}
	}
	listener, err := net.Listen("tcp", netip.AddrPortFrom(fleettest.DrawHost(), 0).String())
	require.NoError(t, err)
	served := &httptest.Server{Listener: api.NewArrivalListener(listener), Config: server}
	a.pause.Lock()
	if hasTLS {
		served.StartTLS()
	} else {
		served.Start()
	}
	t.Cleanup(served.Close)
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	if a.connection = (notifyingConnection{socket, a.writeTimes}); hasTLS {
		a.connection = tls.Client(a.connection, &tls.Config{RootCAs: served.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"})
	}
	<-a.pausePoints
	return a
}

func (a *arrivalTest) sendRetry() {
	a.sendBody(fmt.Sprintf(`{"members": ["east"], "action": "close 7", "retry_of": %q}`, buildRetryRequest().RetryOf))
}

func (a *arrivalTest) sendBody(body string) {
	_, err := fmt.Fprintf(a.connection, "POST /v1/decisions HTTP/1.1\r\nHost: north\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", apitest.Token, len(body), body)
	if err != nil {
		a.t.Error(err)
	}
}

// readResponse returns once the server has reached its next pause.
func (a *arrivalTest) readResponse() {
	response, err := http.ReadResponse(bufio.NewReader(a.connection), nil)
	require.NoError(a.t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(a.t, err)
	require.Equal(a.t, http.StatusCreated, response.StatusCode, "status")
	<-a.pausePoints
}

func TestRetryThatWaitsForAPausedServerHasTheTimeOfItsArrival(t *testing.T) {
	t.Parallel()
	for _, hasTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", hasTLS), func(t *testing.T) {
			t.Parallel()
			a := startArrivalTest(t, hasTLS)
			time.Sleep(arrivalPause)
			var sender sync.WaitGroup
			startedAt := time.Now()
			sender.Go(a.sendRetry)
			firstWriteAt := <-a.writeTimes
			time.Sleep(arrivalPause)
			resumedAt := time.Now()
			a.pause.Unlock()
			sender.Wait()
			// The client's part of the handshake counts as a delay of the request.
			latest := firstWriteAt.Add(time.Since(resumedAt))
			a.readResponse()
			requireArrival(t, a.station, startedAt, latest)
		})
	}
}

func TestRetryOnAnIdleConnectionHasTheTimeOfItsArrival(t *testing.T) {
	t.Parallel()
	for _, hasTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", hasTLS), func(t *testing.T) {
			t.Parallel()
			a := startArrivalTest(t, hasTLS)
			a.pause.Unlock()
			a.sendRetry()
			a.readResponse()
			time.Sleep(arrivalPause)
			startedAt := time.Now()
			a.sendRetry()
			a.readResponse()
			requireArrival(t, a.station, startedAt, time.Now())
		})
	}
}

func TestEndOfTLSDoesNotMoveTheTimeOfAWaitingRetry(t *testing.T) {
	t.Parallel()
	a := startArrivalTest(t, true)
	a.pause.Unlock()
	secured := a.connection.(*tls.Conn)
	require.NoError(t, secured.HandshakeContext(t.Context()))
	a.pause.Lock()
	a.sendRetry()
	a.readResponse()
	a.station.Update(func(script *apitest.Script) { script.Requests = nil })

	a.sendRetry()
	sentAt := time.Now()
	time.Sleep(arrivalPause)
	require.NoError(t, secured.Close())
	time.Sleep(arrivalPause) // The end of the connection reaches the server's socket.
	a.pause.Unlock()
	testutil.WaitUntil(t, "the server has read the retry", func() bool { return !getLastRequestArrival(a.station).IsZero() })
	requireArrival(t, a.station, time.Time{}, sentAt)
}

// lossyTransport fails the first request after arrivalPause.
type lossyTransport struct{ hasFailed atomic.Bool }

func (l *lossyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if l.hasFailed.Swap(true) {
		return http.DefaultTransport.RoundTrip(request)
	}
	time.Sleep(arrivalPause)
	return nil, io.ErrUnexpectedEOF
}

func TestResentRetryHasTheTimeOfItsFirstSend(t *testing.T) {
	t.Parallel()
	station, transport := apitest.Start(t), &lossyTransport{}
	resending, err := client.New(client.Config{Address: station.Address, Token: apitest.Token, HTTPClient: &http.Client{Transport: transport}})
	require.NoError(t, err)
	startedAt := time.Now()
	_, err = resending.Open(t.Context(), buildRetryRequest())
	require.NoError(t, err)
	requireArrival(t, station, startedAt, time.Now().Add(-arrivalPause))

	for _, age := range []string{"-1s", "soon"} {
		response := sendRaw(t, station, http.MethodPost, "/v1/decisions", `{"members": ["east"], "action": "close 7"}`, "Gonogo-Request-Age", age)
		require.Equal(t, http.StatusBadRequest, response.status, "status for the age "+age)
	}
}

func TestRepeatOfARetryHasTheTimeOfTheFirstSendUntilThatIsAnswered(t *testing.T) {
	t.Parallel()
	for code, keepsTime := range map[decision.ErrorCode]bool{decision.CodeTimeout: true, decision.CodeBusy: true, decision.CodeConflict: false} {
		station := apitest.Start(t)
		body := fmt.Sprintf(`{"members": ["east"], "action": "close 7", "idempotency_key": "k", "retry_of": %q}`, buildRetryRequest().RetryOf)
		station.Update(func(script *apitest.Script) { script.Err = decision.NewError(code, "", "scripted") })
		sendRaw(t, station, http.MethodPost, "/v1/decisions", body, "Gonogo-Request-Age", "1h")
		station.Update(func(script *apitest.Script) { script.Err = nil })
		for _, expected := range []bool{keepsTime, false} {
			sendRaw(t, station, http.MethodPost, "/v1/decisions", body)
			require.Equal(t, expected, time.Since(getLastRequestArrival(station)) > time.Hour, "a repeat has the first time after "+string(code))
		}
	}
}

func TestRepeatOfARetryWhoseCallerHasGoneHasTheTimeOfTheFirstSend(t *testing.T) {
	t.Parallel()
	a := startArrivalTest(t, false)
	a.station.Update(func(script *apitest.Script) { script.Err = decision.NewError(decision.CodeConflict, "", "scripted") })
	body := fmt.Sprintf(`{"members": ["east"], "action": "close 7", "idempotency_key": "k", "retry_of": %q}`, buildRetryRequest().RetryOf)
	a.sendBody(body)
	sentAt := time.Now()
	require.NoError(t, a.connection.Close())
	time.Sleep(arrivalPause)
	a.pause.Unlock()
	testutil.WaitUntil(t, "the server has read the first send", func() bool { return !getLastRequestArrival(a.station).IsZero() })

	a.station.Update(func(script *apitest.Script) { script.Err = nil })
	var err error
	a.connection, err = net.Dial("tcp", a.connection.RemoteAddr().String())
	require.NoError(t, err)
	defer a.connection.Close()
	a.sendBody(body)
	a.readResponse()
	requireArrival(t, a.station, time.Time{}, sentAt)
}
