package centre

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
)

// collector queues the stations' reports and requests, and answers each once what it carries is on disk.
type collector struct {
	node         Node
	db           *database.Database
	readClock    func() time.Time
	stations     *StationMonitor
	copies       *resolutionCopies
	logger       *slog.Logger
	malformedLog rate.Sometimes

	alarmReports, otherReports      chan ReceivedReport
	requests                        chan rpc.Event
	livenessRequests                chan livenessRequest
	reportCount, droppedReportCount atomic.Uint64
}

// HandleEvent takes each of engine.Output.CentreEvents. It never blocks, and does not call the Node.
func (c *Centre) HandleEvent(event rpc.Event) {
	if replies, isCall := event.Owner.(replyQueue); isCall {
		replies.addEvent(&event)
	} else if event.Type == rpc.EventRequest && event.Kind == rpc.KindReport {
		c.collector.queueReport(&event)
	} else if event.Type == rpc.EventRequest && event.Kind == rpc.KindLiveness {
		tryEnqueue(c.collector.livenessRequests, livenessRequest{event, c.contacts.findEarliestArrival()})
	} else if event.Type == rpc.EventRequest {
		tryEnqueue(c.collector.requests, event)
	}
}

// queueReport drops a report that is malformed, or finds its queue full.
func (c *collector) queueReport(event *rpc.Event) {
	report, err := DecodeReport(event)
	if err != nil {
		c.droppedReportCount.Add(1)
		c.malformedLog.Do(func() {
			c.logger.Error("cannot decode a report; its station repeats it, and may run a later release", "station_id", event.Peer, "error", err)
		})
		return
	}
	report.arrivedAt = c.stations.contacts.findEarliestArrival()
	c.stations.contacts.recordContact(report.From, report.arrivedAt)
	if report.Traffic != nil {
		c.stations.traffic.Store(report.From, report.Traffic)
	}
	queue := c.otherReports
	if report.hasAlarm() || len(report.Entries) == 0 {
		queue = c.alarmReports
	}
	if !tryEnqueue(queue, report) {
		c.droppedReportCount.Add(1)
	}
}

// storeReports runs until ctx ends.
func (c *collector) storeReports(ctx context.Context, publishEvents func([]decision.Event)) {
	takeReports := func() []ReceivedReport { return takeBatch(ctx, maxReportsPerSync, c.alarmReports, c.otherReports) }
	for reports, isFailing := takeReports(), false; reports != nil; reports = takeReports() {
		acknowledgements, events, err := SaveReports(c.db, c.readClock(), reports)
		if err != nil && !isFailing {
			c.logger.Error("cannot store reports; stations keep them", "error", err)
		}
		if isFailing = err != nil; isFailing {
			c.droppedReportCount.Add(uint64(len(reports)))
			continue
		}
		c.reportCount.Add(uint64(len(reports)))
		// Such a report may have shown that the database is a replacement.
		if slices.ContainsFunc(acknowledgements, func(sent *feed.Acknowledgement) bool { return sent.MustResume }) && !c.stations.Catalogue.IsAwaitingGroup() {
			c.stations.updateRefills()
		}
		for index, report := range reports {
			acknowledgements[index].NeedsEquipment = c.stations.Catalogue.ApplyUpdate(report.From, report.Equipment)
		}
		c.node.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) {
			SendAcknowledgements(now, endpoint, reports, acknowledgements)
		})
		publishEvents(events)
	}
}

// takeBatch waits for an element and returns up to limit queued ones, those of urgent first, or nil once ctx has ended. other may be nil.
func takeBatch[T any](ctx context.Context, limit int, urgent, other <-chan T) (batch []T) {
	select {
	case element := <-urgent:
		batch = append(batch, element)
	case element := <-other:
		batch = append(batch, element)
	case <-ctx.Done():
		return nil
	}
	for _, queue := range []<-chan T{urgent, other} {
		for range min(len(queue), limit-len(batch)) {
			batch = append(batch, <-queue)
		}
	}
	return batch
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

// serveRequests answers the queued requests until ctx ends.
func (c *collector) serveRequests(ctx context.Context) {
	for {
		select {
		case event := <-c.requests:
			if event.Kind == rpc.KindCentreCall {
				c.receiveResolutionCopy(&event)
			} else if !recovery.IsKind(event.Kind) {
				c.node.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) { endpoint.Reject(now, event.Request) })
			} else if body := AnswerRecoveryRequest(c.db, &event); body != nil {
				c.node.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) { endpoint.Reply(now, event.Request, body) })
			}
		case <-ctx.Done():
			return
		}
	}
}
