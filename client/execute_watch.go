package client

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"
)

// A firewall or a NAT can lose its connections without a sign to either end. The heartbeats show that after HeartbeatTimeout,
// which is longer than an execution window. This file lets the delivery of an execute outlast such a loss.

const (
	// hedgeDelay is how long a request inside a window waits for a pooled connection, before a new one races it.
	hedgeDelay = 100 * time.Millisecond
	// executeGraceTime is how long an execute may follow its time, or the station's statement that it is due.
	executeGraceTime = 40 * time.Millisecond
	// minWatchInterval applies while an execute may be due at any moment. maxWatchInterval bounds the effect of a step of the station's clock.
	minWatchInterval = 150 * time.Millisecond
	maxWatchInterval = 5 * time.Second
	// receiptLifetime outlasts the window of an execute, in which alone a watch would reconnect.
	receiptLifetime = 10 * time.Second
	// maxWatchRequests bounds the concurrent requests of all watches. If many decisions execute together, a request for each
	// would delay the others beyond hedgeDelay, and each hedge opens a connection.
	maxWatchRequests = 8
)

var errExecuteOverdue = errors.New("the station has an execute that this connection has not delivered")

// executeWatches is the part of a Stream that other goroutines use.
type executeWatches struct {
	// watchedIDs and receivedIDs have decision IDs as their keys.
	watchedIDs, receivedIDs sync.Map
	// requestSlots has an element for each watch that is making requests.
	requestSlots chan struct{}

	mutex sync.Mutex
	// interruptRead is nil unless Next has been waiting for a message since readStartedAt.
	interruptRead context.CancelCauseFunc
	readStartedAt time.Time
}

func (w *executeWatches) setPendingRead(interrupt context.CancelCauseFunc) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.interruptRead, w.readStartedAt = interrupt, time.Now()
}

// interruptSilentRead ends a connection that has delivered nothing since dueAt. One that the caller of Next is not reading is left alone.
func (w *executeWatches) interruptSilentRead(dueAt time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.interruptRead != nil && w.readStartedAt.Before(dueAt) {
		w.interruptRead(errExecuteOverdue)
	}
}

func (w *executeWatches) recordReceipt(decisionID string) {
	w.receivedIDs.Store(decisionID, true)
	time.AfterFunc(receiptLifetime, func() { w.receivedIDs.Delete(decisionID) })
}

func (w *executeWatches) hasReceived(decisionID string) bool {
	_, isReceived := w.receivedIDs.Load(decisionID)
	return isReceived
}

func (d Decision) mayStillExecute() bool {
	return !d.Test && (d.Outcome == OutcomePending || d.Execution == ExecutionScheduled || d.Execution == ExecutionDue)
}

// WatchExecute makes the stream reconnect within about 0.3 s if the execute of decision is due and does not arrive. Pass it the
// decision of every event, and after a restart those that hold equipment. It ignores one that cannot execute or is watched already,
// returns at once, and may be called from any goroutine. With earliest execution it polls the station from commit_at until the outcome.
func (s *Stream) WatchExecute(decision Decision) {
	if !decision.mayStillExecute() {
		return
	}
	if _, isWatched := s.watches.watchedIDs.LoadOrStore(decision.ID, true); isWatched {
		return
	}
	go func() {
		defer s.watches.watchedIDs.Delete(decision.ID)
		for {
			delay, isOpen := s.checkDelivery(decision.ID)
			if !isOpen || sleep(s.ctx, min(max(delay, minWatchInterval), maxWatchInterval)) != nil {
				return
			}
		}
	}()
}

// checkDelivery returns the time until the decision's execute can be overdue, unless none can arrive any more.
func (s *Stream) checkDelivery(decisionID string) (delay time.Duration, isOpen bool) {
	select {
	case s.watches.requestSlots <- struct{}{}:
		defer func() { <-s.watches.requestSlots }()
	case <-s.ctx.Done():
		return 0, false
	}
	if s.watches.hasReceived(decisionID) {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(s.ctx, HeartbeatTimeout)
	defer cancel()
	decision, _, err := fetchHedged[Decision](ctx, s.client, newGetCall(decisionID))
	answeredAt := time.Now()
	if err == nil && !decision.mayStillExecute() && decision.Execution != ExecutionExecuted {
		return 0, false
	}
	var reading ClockReading
	if err == nil {
		reading, _, err = s.client.readClockHedged(ctx)
	}
	switch {
	case err != nil:
		return 0, !isPermanent(err)
	case decision.Outcome == OutcomePending && decision.ExecutionMode == ExecutionEarliest:
		return decision.CommitAt.Sub(reading.Time), true
	case decision.Outcome == OutcomePending || decision.Execution == ExecutionScheduled:
		return decision.ExecuteAt.Sub(reading.Time) + executeGraceTime, true
	case reading.Time.After(decision.ExecuteNotAfter):
		return 0, false
	}
	if sleep(ctx, executeGraceTime-time.Since(answeredAt)) == nil && !s.watches.hasReceived(decisionID) {
		s.watches.interruptSilentRead(answeredAt)
	}
	return 0, true
}

func (c *Client) readClockHedged(ctx context.Context) (_ ClockReading, requestedAt time.Time, _ error) {
	return fetchHedged[ClockReading](ctx, c, clockCall)
}

// fetchHedged makes request, and does so again on a new connection if hedgeDelay brings no response. It returns the first success, and
// the start of its request. If that is the second one, the pooled connections are closed.
func fetchHedged[T any](ctx context.Context, c *Client, request call) (_ T, requestedAt time.Time, _ error) {
	type result struct {
		response    T
		requestedAt time.Time
		err         error
		isHedge     bool
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, 2)
	sendRequest := func(sender *Client) {
		requestedAt := time.Now()
		response, err := fetch[T](ctx, sender, request)
		if results <- (result{response, requestedAt, err, sender != c}); err == nil {
			cancel()
		}
	}
	hedge := time.AfterFunc(hedgeDelay, func() { sendRequest(c.cloneWithoutPool()) })
	sendRequest(c)
	first := <-results
	if hasHedged := !hedge.Stop(); hasHedged && first.err != nil {
		first = <-results
	}
	if first.isHedge && first.err == nil {
		c.Close()
	}
	return first.response, first.requestedAt, first.err
}

// cloneWithoutPool returns a client that connects anew for each request, unless Config.HTTPClient has a transport of another type.
func (c *Client) cloneWithoutPool() *Client {
	httpClient := *c.httpClient
	if pooled, isStandard := httpClient.Transport.(*http.Transport); isStandard {
		transport := pooled.Clone()
		transport.DisableKeepAlives, httpClient.Transport = true, transport
	}
	return &Client{baseURL: c.baseURL, token: c.token, httpClient: &httpClient}
}
