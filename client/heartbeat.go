package client

import (
	"context"
	"net/http"
	"time"
)

const (
	// HeartbeatInterval is the time between the heartbeats of a controller's stream.
	HeartbeatInterval = time.Second
	// HeartbeatTimeout is how long after sending a heartbeat the station counts the controller that
	// answered it. A controller may thus stay outside Stream.Next for one execution window of 2 s.
	HeartbeatTimeout = HeartbeatInterval + 2*time.Second
	// HeartbeatEvent is the Server-Sent Events type of a message whose data is a Heartbeat.
	HeartbeatEvent = "heartbeat"

	heartbeatHeader = "Gonogo-Heartbeat"
)

// Heartbeat is a message that a controller reads from its event stream and sends back unchanged, which
// proves that the program is running. Stream does that by itself.
type Heartbeat struct {
	Stream  string   `json:"stream" doc:"Identifies the event stream."`
	Elapsed Duration `json:"elapsed" format:"duration" doc:"The time of sending, counted from the start of the stream."`
}

// heartbeatQueue holds the newest heartbeat that has been read and not answered.
type heartbeatQueue chan Heartbeat

// replacePending never blocks. Only one goroutine may call it.
func (q heartbeatQueue) replacePending(heartbeat Heartbeat) {
	select {
	case <-q:
	default:
	}
	q <- heartbeat
}

// startHeartbeatSender answers on its own goroutine until ctx ends, so that a slow request cannot delay an execute.
func (c *Client) startHeartbeatSender(ctx context.Context) heartbeatQueue {
	queue := make(heartbeatQueue, 1)
	go func() {
		for {
			select {
			case heartbeat := <-queue:
				callCtx, cancel := context.WithTimeout(ctx, HeartbeatTimeout)
				// The next heartbeat replaces one that fails.
				_ = c.attemptJSON(callCtx, call{method: http.MethodPost, path: "/v1/heartbeat", body: heartbeat}, &struct{}{})
				cancel()
			case <-ctx.Done():
				return
			}
		}
	}()
	return queue
}
