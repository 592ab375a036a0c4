package iec104

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// repeatInterval follows an interrogation that was deferred, or refused while the outstation serves another master's.
const repeatInterval = 20 * time.Millisecond

var (
	errPreempted = equipment.ErrPreempted
	errDeferred  = errors.New("the request was deferred")
	errBusy      = errors.New("the outstation refused it")
)

// interrogation reads one group, or all points, of one common address. Readers that wait together share one request.
// No value is kept between requests, so none can be stale, or come from an event that the outstation had buffered.
type interrogation struct {
	connection    *connection
	unit          *equipment.UnitStatus
	commonAddress asdu.CommonAddr
	qualifier     asdu.QOI
	// devices and addresses are those that it serves, and are constant after AddDevices.
	devices   []*driver
	addresses map[config.ObjectAddress]bool
	times     latency.Window

	// The active request of the connection owns lastRequest, which may be nil, and oldResponseCount.
	lastRequest *exchange
	// oldResponseCount has one for an earlier process, and one for each request that an earlier link has left unanswered.
	// A gateway may have a queue for each common address, so the responses to other interrogations do not clear it.
	oldResponseCount int

	mutex   sync.Mutex
	readers []*reader
}

// reader is one caller that waits for an interrogation which has yet to be sent.
type reader struct {
	onSend func()
	// leaveQueue ends its wait for the connection.
	leaveQueue func()
	results    chan interrogationResult
}

type interrogationResult struct {
	values readings
	err    error
}

// readValues returns the response to an interrogation that was sent after the call.
func (i *interrogation) readValues(ctx context.Context, priority equipment.Priority) (readings, error) {
	var busyTime time.Duration
	for hasLostConnection := false; ; {
		values, err := i.joinRequest(ctx, priority)
		switch {
		case err == nil || ctx.Err() != nil:
			return values, err
		case errors.Is(err, errDeferred):
			time.Sleep(repeatInterval)
		case errors.Is(err, errBusy) && busyTime < i.getTimeout():
			busyTime += repeatInterval
			time.Sleep(repeatInterval)
		case errors.Is(err, errPreempted) && !priority.FailsIfPreempted:
		case errors.Is(err, errConnectionLost) && !hasLostConnection:
			hasLostConnection = true
		default:
			return nil, fmt.Errorf("interrogation of common address %d: %w", i.commonAddress, err)
		}
	}
}

// getTimeout returns the longest request_timeout of the devices.
func (i *interrogation) getTimeout() (timeout time.Duration) {
	for _, device := range i.devices {
		timeout = max(timeout, device.settings.RequestTimeout)
	}
	return timeout
}

// joinRequest waits for the next request, and sends it if no other reader gets the connection first.
func (i *interrogation) joinRequest(ctx context.Context, priority equipment.Priority) (readings, error) {
	queueCtx, leaveQueue := context.WithCancel(ctx)
	defer leaveQueue()
	own := &reader{priority.OnSend, leaveQueue, make(chan interrogationResult, 1)}
	i.updateReaders(func() { i.readers = append(i.readers, own) })
	defer i.updateReaders(func() { i.readers = slices.DeleteFunc(i.readers, func(other *reader) bool { return other == own }) })
	queue, queued := &i.connection.queue, &equipment.QueuedRequest{Priority: priority, Unit: i.unit}
	if queue.AcquireTurn(queueCtx, queued) == nil {
		if queueCtx.Err() != nil {
			queue.ReleaseTurn(queued)
		} else if priority.ShouldDefer != nil && priority.ShouldDefer(i.connection.times.Address, i.getTimeout()) {
			queue.ReleaseTurn(queued)
			return nil, errDeferred
		} else {
			// The request outlasts ctx, since other readers may share it and the next one would wait for its response.
			go i.serveReaders(queued)
		}
	}
	select {
	case result := <-own.results:
		return result.values, result.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (i *interrogation) updateReaders(edit func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	edit()
}

// serveReaders requires that queued is active, and releases it.
func (i *interrogation) serveReaders(queued *equipment.QueuedRequest) {
	var readers []*reader
	// With the mutex, so that onSend cannot follow the return of its reader.
	i.updateReaders(func() {
		readers, i.readers = i.readers, nil
		for _, waiting := range readers {
			if waiting.leaveQueue(); waiting.onSend != nil {
				waiting.onSend()
			}
		}
	})
	values, err := i.sendRequest(queued)
	i.connection.queue.ReleaseTurn(queued)
	for _, waiting := range readers {
		waiting.results <- interrogationResult{values, err}
	}
}

// sendRequest requires that queued is active. It records what the exchange shows of the outstation.
func (i *interrogation) sendRequest(queued *equipment.QueuedRequest) (readings, error) {
	times := i.connection.times
	_, longestTime := i.times.GetStatistics()
	for _, device := range i.devices {
		longestTime = cmp.Or(longestTime, device.times.GetAssumedReadTime())
	}
	silenceTime := 2*max(longestTime, times.GetReadTime()) + equipment.SilenceMargin
	times.Stalls.StartRequest(silenceTime + equipment.StallMargin)
	defer func() { times.Stalls.EndRequest(queued.IsUnanswered) }()
	values, answered, err := i.interrogate(queued, silenceTime)
	if err != nil {
		if queued.IsUnanswered = errors.Is(err, context.DeadlineExceeded); queued.IsUnanswered {
			i.unit.IsSilent.Store(true)
		}
		return nil, err
	}
	response := answered.response
	i.unit.IsSilent.Store(false)
	if response.Cause.IsUnknown() {
		return nil, fmt.Errorf("the outstation answered %v", response.Cause)
	}
	if times.Busy.RecordResponse(response.Negative); response.Negative {
		return nil, errBusy
	}
	responseTime := time.Since(answered.sentAt)
	i.times.AddSample(responseTime)
	for _, device := range i.devices {
		device.times.RecordRead(i, responseTime)
	}
	return values, nil
}

// interrogate returns the values of a response that the outstation has sent after the call.
func (i *interrogation) interrogate(queued *equipment.QueuedRequest, silenceTime time.Duration) (readings, *exchange, error) {
	server, timeout := i.connection, i.getTimeout()
	if server.getLink() == nil {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		if err := server.replaceLink(ctx, queued.Priority); err != nil && ctx.Err() != nil {
			return nil, nil, fmt.Errorf("no connection: %w", ctx.Err())
		} else if err != nil {
			i.unit.IsSilent.Store(false)
			return nil, nil, err
		}
	}
	link := server.link
	if last := i.lastRequest; last != nil && last.link != link && !last.isAnswered() {
		i.lastRequest, i.oldResponseCount = nil, min(i.oldResponseCount+1, maxOldResponseCount)
	}
	waitForResponse := func(open *exchange) error {
		ctx, cancel := context.WithCancelCause(context.Background())
		defer cancel(nil)
		ctx, stopTimeout := context.WithTimeout(ctx, timeout)
		defer stopTimeout()
		defer i.watchForSilence(ctx, cancel, queued, silenceTime)()
		return server.waitOrReconnect(ctx, queued.Priority, open, silenceTime+equipment.StallMargin, timeout)
	}
	if earlier := link.findExchange(i); earlier != nil {
		if err := waitForResponse(earlier); err != nil {
			return nil, nil, err
		}
	}
	// An outstation may begin a link with its responses to earlier links. If it sends nothing else, those follow each other closely.
	// Among events, only more responses than it can have queued show that one belongs to this call. The responses to the
	// call's other requests then follow at the intervals of those requests.
	var longestInterval time.Duration
	for responseCount := 1; ; responseCount++ {
		values, started, err := i.startRequest(link, timeout)
		if err == nil {
			i.lastRequest, err = started, waitForResponse(started)
		}
		oldResponseCount := max(server.oldResponseCount, i.oldResponseCount)
		if err != nil || oldResponseCount == 0 {
			return values, started, err
		}
		isSynchronized := !link.hasSentEvents.Load() && link.waitForSilence(i.times.GetMedian()+equipment.SilenceMargin, timeout) && !link.hasSentEvents.Load()
		if longestInterval = max(longestInterval, time.Since(started.sentAt)); !isSynchronized && responseCount > oldResponseCount {
			isSynchronized = link.waitForSilence(longestInterval+equipment.SilenceMargin, time.Duration(responseCount)*longestInterval) || oldResponseCount == maxOldResponseCount
			// Further responses show that the count was too low, as after a restart during a backlog.
			i.oldResponseCount = maxOldResponseCount
		}
		if isSynchronized {
			link.isSynchronized, server.oldResponseCount, i.oldResponseCount = true, 0, 0
		} else if i.unit.IsSilent.Store(false); link.isSynchronized && server.queue.HasMoreUrgentRequest(queued) {
			// A common address that returns from an outage must not delay the commands of the others.
			return nil, nil, errPreempted
		}
	}
}

// watchForSilence marks the unit as silent after silenceTime, and then calls cancel once a more urgent request waits.
// A check keeps its turn unless the unit was silent before: an outstation that is only late would otherwise lose every check in turn.
func (i *interrogation) watchForSilence(ctx context.Context, cancel context.CancelCauseFunc, queued *equipment.QueuedRequest, silenceTime time.Duration) (stop func()) {
	ctx, stopWatching := context.WithCancel(ctx)
	mayYield := queued.GetUrgency() <= equipment.UrgencySilentUnit
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for delay := silenceTime; ; delay = equipment.PreemptionPollInterval {
			select {
			case <-ctx.Done():
				return
			case <-time.After(delay):
			}
			if i.unit.IsSilent.Store(true); mayYield && i.connection.queue.HasMoreUrgentRequest(queued) {
				cancel(errPreempted)
			}
		}
	})
	return func() {
		stopWatching()
		watcher.Wait()
	}
}

// startRequest returns the exchange whose response is the request's termination or a refusal. By then values has what followed the confirmation.
func (i *interrogation) startRequest(link *link, timeout time.Duration) (readings, *exchange, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	values, isConfirmed := readings{}, false
	request := asdu.New(asdu.CauseActivation, i.commonAddress, asdu.Interrogation{Qualifier: i.qualifier})
	started, err := link.startExchange(ctx, i, request, func(message *asdu.ASDU) bool {
		if message.First() == request.First() {
			if message.Cause == asdu.CauseActivationCon {
				isConfirmed = true
				clear(values)
			}
			return isRefusal(message) || isConfirmed && message.Cause == asdu.CauseActivationTerm
		}
		if isConfirmed && message.Cause == i.qualifier.Cause() && !message.Negative {
			for _, object := range message.Objects {
				if address := config.ObjectAddress(object.Address()); i.addresses[address] {
					values[address] = convertObject(object)
				}
			}
		}
		return false
	})
	return values, started, err
}
