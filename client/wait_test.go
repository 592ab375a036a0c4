package client

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// timeoutProxy is a station behind a proxy with nginx's default read timeout. The station answers with pendingStatus and
// pendingBody until doneAt.
type timeoutProxy struct {
	doneAt        time.Time
	pendingStatus int
	pendingBody   string
}

func (p timeoutProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	const readTimeout = time.Minute
	wait, _ := time.ParseDuration(request.URL.Query().Get("wait")) // A health check has no wait.
	delay := min(wait, time.Until(p.doneAt))
	time.Sleep(min(delay, readTimeout))
	status, body := http.StatusOK, `{"outcome":"go","confirmation":"completed","complete":true}`
	if delay >= readTimeout {
		status, body = http.StatusGatewayTimeout, "<html>"
	} else if time.Now().Before(p.doneAt) {
		status, body = p.pendingStatus, p.pendingBody
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestWaitsOutlastTheReadTimeoutOfAProxy(t *testing.T) {
	const decisionTime = 270 * time.Second
	const pendingBody, notFoundBody = `{"outcome":"pending"}`, `{"code":"not_found"}`
	waitForOutcome := func(c *Client) error { _, err := c.WaitForOutcome(context.Background(), "d"); return err }
	for name, test := range map[string]struct {
		call          func(*Client) error
		pendingStatus int
		pendingBody   string
		expectedTime  time.Duration
		expectedCode  ErrorCode
	}{
		"WaitForOutcome":      {waitForOutcome, http.StatusOK, pendingBody, decisionTime, ""},
		"WaitForConfirmation": {func(c *Client) error { _, err := c.WaitForConfirmation(context.Background(), "d"); return err }, http.StatusOK, pendingBody, decisionTime, ""},
		"Get":                 {func(c *Client) error { _, err := c.Get(context.Background(), "d", 50*time.Second); return err }, http.StatusOK, pendingBody, 50 * time.Second, ""},
		"Inspect":             {func(c *Client) error { _, err := c.Inspect(context.Background(), "d", MaxWait); return err }, http.StatusOK, `{}`, MaxWait, ""},
		"unknown decision":    {waitForOutcome, http.StatusNotFound, notFoundBody, MaxWait, CodeNotFound},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			c, _ := New(Config{Address: "127.0.0.1:1", HTTPClient: &http.Client{Transport: timeoutProxy{startedAt.Add(decisionTime), test.pendingStatus, test.pendingBody}}})
			err := test.call(c)
			if (err == nil) != (test.expectedCode == "") || GetErrorCode(err) != test.expectedCode || time.Since(startedAt) != test.expectedTime {
				t.Errorf("%s returned %v after %v, expected code %q after %v", name, err, time.Since(startedAt), test.expectedCode, test.expectedTime)
			}
		})
	}
}
