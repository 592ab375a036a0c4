package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// cannedTransport answers with body after delay.
type cannedTransport struct {
	delay time.Duration
	body  io.Reader
}

func (c cannedTransport) RoundTrip(*http.Request) (*http.Response, error) {
	time.Sleep(c.delay)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(c.body)}, nil
}

// delayedReader blocks for its duration and then ends, which delays the next part of an io.MultiReader.
type delayedReader time.Duration

func (d delayedReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(d))
	return 0, io.EOF
}

func TestExecuteExpiresByMonotonicTimeOnly(t *testing.T) {
	const keepalive = ": keepalive\nelapsed: 0.000s\n\n"
	for name, test := range map[string]struct {
		// The station sends the execute at elapsed, and the stream reads it readDelay after connecting.
		connectDelay, elapsed, readDelay time.Duration
		expected                         EventType
	}{
		"read at once":                  {0, 10 * time.Second, 10 * time.Second, EventExecute},
		"read inside the window":        {0, 10 * time.Second, 11900 * time.Millisecond, EventExecute},
		"read after the window":         {0, 10 * time.Second, 12100 * time.Millisecond, EventExecuteExpired},
		"caller paused when connecting": {5 * time.Second, time.Second, 0, EventExecuteExpired},
		"station slow to accept":        {5 * time.Second, 10 * time.Second, 10 * time.Second, EventExecute},
		"clocks drift for a day":        {0, 24 * time.Hour, 24*time.Hour + 10*time.Second, EventExecute},
	} {
		for _, wallStep := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				data, _ := json.Marshal(Event{
					ID: "d.execute", Type: EventExecute, ValidFor: Duration(2 * time.Second), Decision: Decision{ID: "d", ExecuteNotAfter: time.Now().Add(wallStep)},
				})
				body := io.MultiReader(strings.NewReader(keepalive), delayedReader(test.readDelay), strings.NewReader(fmt.Sprintf("elapsed: %v\ndata: %s\n\n", test.elapsed, data)))
				c, _ := New(Config{Address: "127.0.0.1:1", HTTPClient: &http.Client{Transport: cannedTransport{test.connectDelay, body}}})
				stream := c.NewStream(context.Background(), StreamOptions{Role: RoleController})
				defer stream.Close()
				if event, err := stream.Next(); err != nil || event.Type != test.expected {
					t.Errorf("%s, wall clock off by %v: %s, %v; expected %s", name, wallStep, event.Type, err, test.expected)
				}
			})
		}
	}
}

func TestStationPauseShowsAcrossAReconnection(t *testing.T) {
	const pause, lastElapsed = time.Minute, 10 * time.Second
	for name, test := range map[string]struct {
		// start is the station's clock at the second connection.
		start        ClockReading
		expectsPause bool
	}{
		"just before": {ClockReading{Process: "first", Uptime: Duration(lastElapsed)}, true},
		"long before": {ClockReading{Process: "first", Uptime: Duration(2 * lastElapsed)}, false},
		"restart":     {ClockReading{Process: "second", Uptime: Duration(lastElapsed)}, false},
	} {
		startedAt := time.Now()
		first := newStreamClock(startedAt, startedAt)
		first.inheritSamples(streamClock{}, ClockReading{Process: "first"})
		first.recordMessage(lastElapsed, startedAt.Add(lastElapsed), false)
		reconnectedAt := startedAt.Add(time.Duration(test.start.Uptime) + pause)
		second := newStreamClock(reconnectedAt, reconnectedAt)
		second.inheritSamples(first, test.start)
		if age := reconnectedAt.Sub(second.recordMessage(0, reconnectedAt, true)); (age > pause/2) != test.expectsPause {
			t.Errorf("%s: the age of a message is %v, expected a pause to show: %t", name, age, test.expectsPause)
		}
	}
}

func TestSilentControllerStreamReconnectsAfterTheHeartbeatTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := New(Config{Address: "127.0.0.1:1", HTTPClient: &http.Client{Transport: idleStreamTransport{}}})
		ctx, cancel := context.WithCancel(t.Context())
		stream, startedAt := c.NewStream(ctx, StreamOptions{Role: RoleController, OnDisconnect: func(error) { cancel() }}), time.Now()
		defer stream.Close()
		if _, err := stream.Next(); err == nil || time.Since(startedAt) != HeartbeatTimeout {
			t.Errorf("the connection ended after %v with %v, expected %v", time.Since(startedAt), err, HeartbeatTimeout)
		}
	})
}

// idleStreamTransport answers with a body that has no data until the request ends.
type idleStreamTransport struct{}

func (idleStreamTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.Close() })
	return cannedTransport{body: body}.RoundTrip(request)
}
