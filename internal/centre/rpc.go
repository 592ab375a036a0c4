package centre

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
)

// HandleEvent takes each of engine.Output.CentreEvents. It never blocks, and does not call the Node.
func (c *Centre) HandleEvent(event rpc.Event) {
	if replies, isCall := event.Owner.(replyQueue); isCall {
		replies.addEvent(&event)
	} else if event.Type == rpc.EventRequest && event.Kind == rpc.KindReport {
		c.queueReport(&event)
	} else if event.Type == rpc.EventRequest && event.Kind == rpc.KindLiveness {
		tryEnqueue(c.livenessRequests, event)
	} else if event.Type == rpc.EventRequest {
		tryEnqueue(c.requests, event)
	}
}

// queueReport drops a report that is malformed, or finds its queue full.
func (c *Centre) queueReport(event *rpc.Event) {
	report, err := DecodeReport(event)
	if err != nil {
		return
	}
	c.contacts.recordContact(report.From)
	if report.Traffic != nil {
		c.contacts.traffic.Store(report.From, report.Traffic)
	}
	queue := c.otherReports
	if report.hasAlarm() || len(report.Entries) == 0 {
		queue = c.alarmReports
	}
	if !tryEnqueue(queue, report) {
		c.droppedReportCount.Add(1)
	}
}

// tryEnqueue drops an element that finds the queue full.
func tryEnqueue[T any](queue chan<- T, element T) (isQueued bool) {
	select {
	case queue <- element:
		return true
	default:
		return false
	}
}

// serveRequests answers the queued requests until done is closed.
func (c *Centre) serveRequests(done <-chan struct{}) {
	for {
		select {
		case event := <-c.requests:
			if !recovery.IsKind(event.Kind) {
				c.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) { endpoint.Reject(now, event.Request) })
			} else if body := AnswerRecoveryRequest(c.db, &event); body != nil {
				c.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) { endpoint.Reply(now, event.Request, body) })
			}
		case <-done:
			return
		}
	}
}
