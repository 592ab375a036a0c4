package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsTimeOutOnAFrozenStation(t *testing.T) {
	requireCallsTimeOut(t, func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		return near, nil
	}, func() {})
}

// A frozen machine completes no handshake, so every connection but the call's own times out.
func TestCallsTimeOutOnAFrozenMachine(t *testing.T) {
	var isFrozen atomic.Bool
	requireCallsTimeOut(t, func(context.Context, string, string) (net.Conn, error) {
		if isFrozen.Swap(true) {
			time.Sleep(5 * time.Second)
			return nil, &net.OpError{Op: "dial", Err: context.DeadlineExceeded}
		}
		near, far := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		return near, nil
	}, func() {
		time.Sleep(time.Minute) // The last attempt to connect must end inside the bubble.
		isFrozen.Store(false)
	})
}

func requireCallsTimeOut(t *testing.T, dial func(context.Context, string, string) (net.Conn, error), resetStation func()) {
	for name, call := range map[string]func(context.Context, *Client) error{
		"GetStatus":           func(ctx context.Context, c *Client) error { _, err := c.GetStatus(ctx); return err },
		"WaitForOutcome":      func(ctx context.Context, c *Client) error { _, err := c.WaitForOutcome(ctx, "d"); return err },
		"WaitForConfirmation": func(ctx context.Context, c *Client) error { _, err := c.WaitForConfirmation(ctx, "d"); return err },
		"Export":              func(ctx context.Context, c *Client) error { return c.Export(ctx, Filter{}, FormatCSV, io.Discard) },
	} {
		synctest.Test(t, func(t *testing.T) {
			defer resetStation()
			transport := &http.Transport{DialContext: dial}
			c, _ := New(Config{Address: "127.0.0.1:1", HTTPClient: &http.Client{Transport: transport}})
			startedAt := time.Now()
			if err := call(t.Context(), c); !IsTimeout(err) || time.Since(startedAt) > healthCheckInterval+responseTimeout {
				t.Errorf("%s returned %v after %v of virtual time, expected a timeout", name, err, time.Since(startedAt))
			}
		})
	}
}

// waitingTransport answers a health check at once, and any other request after its wait and after the first timeout of watchStation.
type waitingTransport struct{}

func (waitingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != "/healthz" {
		if err := sleep(request.Context(), maxWaitPerRequest+healthCheckInterval); err != nil {
			return nil, err
		}
	}
	return cannedTransport{body: strings.NewReader(`{"outcome":"go"}`)}.RoundTrip(request)
}

func TestWaitLastsWhileTheStationIsHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := New(Config{Address: "127.0.0.1:1", HTTPClient: &http.Client{Transport: waitingTransport{}}})
		if decision, err := c.WaitForOutcome(t.Context(), "d"); err != nil || decision.Outcome != OutcomeGo {
			t.Errorf("WaitForOutcome = %+v, %v", decision, err)
		}
	})
}
