package centre

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// HandleEvent takes each of engine.Output.CentreEvents. It never blocks, and does not call the Node.
func (c *Centre) HandleEvent(event rpc.Event) {
	if replies, isCall := event.Owner.(replyQueue); isCall {
		replies.addEvent(&event)
	} else if event.Type == rpc.EventRequest {
		c.queueRequest(event)
	}
}

// queueRequest drops a request that finds the queue full. Its caller repeats it.
func (c *Centre) queueRequest(event rpc.Event) {
	select {
	case c.requests <- event:
	default:
	}
}

// serveRequests answers the queued requests until done is closed.
func (c *Centre) serveRequests(done <-chan struct{}) {
	for {
		select {
		case event := <-c.requests:
			c.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) { endpoint.Reject(now, event.Request) })
		case <-done:
			return
		}
	}
}
