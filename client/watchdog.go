package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"
)

// healthCheckInterval applies during a call that may rightly be silent for long.
const healthCheckInterval = 5 * time.Second

// watchStation returns a context that ends with a timeout once the station stops answering health checks.
// A frozen station's connections stay open, so its silence would otherwise look like a long wait.
func (c *Client) watchStation(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(healthCheckInterval+responseTimeout, func() { cancel(context.DeadlineExceeded) })
	go func() {
		defer timer.Stop()
		for sleep(ctx, healthCheckInterval) == nil {
			if !IsTimeout(c.attemptJSON(ctx, call{method: http.MethodGet, path: "/healthz"}, &struct{}{})) {
				timer.Reset(healthCheckInterval + responseTimeout)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// IsTimeout reports whether err means that no response arrived in time.
func IsTimeout(err error) bool {
	var netError net.Error
	return errors.As(err, &netError) && netError.Timeout()
}

// isResponseTimeout leaves out the shorter timeout of a connection attempt, which a few lost packets can cause.
func isResponseTimeout(err error) bool { return IsTimeout(err) && !isDialError(err) }
