package modbus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

const (
	// idleTimeout closes a connection before a firewall or a restarted server can silently forget it.
	idleTimeout = 5 * time.Second
	// repeatInterval follows a repeatable request that the server has refused as busy.
	repeatInterval = 20 * time.Millisecond
	// slowSetupTime is the set-up time above which a new connection for each command may exceed the plan.
	slowSetupTime = 20 * time.Millisecond
	// maxGatewayTimeout is how long a gateway is assumed to hold its bus for a poll that has timed out. It is the limit of request_timeout.
	maxGatewayTimeout = 2 * time.Second
	// maxConnectionErrors is how many connections one repeatable request may find closed.
	maxConnectionErrors = 3
)

var (
	errPreempted      = equipment.ErrPreempted
	errDeferred       = errors.New("the request was deferred")
	errUnacknowledged = errors.New("the server has not acknowledged the request's TCP segment")
)

// unitState is what a connection has observed of one unit.
type unitState struct {
	equipment.UnitStatus
	responseTimes latency.Window
	// configuredReads has the reads of all of the unit's devices, and is constant after AddDevices.
	configuredReads []message
	// isSpareBarrierTested means that the unit has answered the read of findSpareBarrier, or has ignored it while it answered others.
	isSpareBarrierTested atomic.Bool
	// openRequests belongs to the active request of the connection.
	openRequests openRequests
}

// request is one request to one device.
type request struct {
	message
	priority equipment.Priority
	timeout  time.Duration
	// gap is the least time from the connection's last response to this request.
	gap time.Duration
	// times has the response times of this kind of request, and recordTime takes that of this one.
	times      *latency.Window
	recordTime func(time.Duration)
	// assumedTime stands in for the response times of a unit that has none.
	assumedTime time.Duration
	// onTimeout is called if the unit has not answered within timeout, or a gateway says so.
	onTimeout func()
	// successor, if set, follows the response with no other request between them, unless that is a refusal as busy or of a gateway.
	successor *successor
	// checkPermitted is set for a command, and is called last before it is written.
	checkPermitted func() error
	// onWrite follows the write, and is set by sendInTurn.
	onWrite func(equipment.Socket)
	// checkTurn, if set, is called once the request has the connection. Its error must wrap equipment.ErrNotExecuted.
	checkTurn func() error
	// hasLostConnection means that an earlier attempt has found its connection closed.
	hasLostConnection bool
	// needsNewConnection means that the server closes one on which the request follows a response this soon.
	needsNewConnection bool
	// isBarrier means that only the arrival of the response matters.
	isBarrier bool
}

// successor is a request with its result.
type successor struct {
	request
	response frame
	err      error
	// actualGap is from the response before it to its start.
	actualGap time.Duration
}

// connection sends one request at a time to one server, and connects on demand.
type connection struct {
	// drivers is constant after AddDevices.
	drivers []*driver
	times   *timing.Connection
	queue   equipment.RequestQueue
	units   [math.MaxUint8 + 1]unitState
	// setupTimes has the estimateSetupTime of the last connections.
	setupTimes latency.Window
	// requestLimit is that of closings, for readers that do not hold the queue.
	requestLimit atomic.Int64
	// busyReadCount is the number of reads that the server has refused as busy.
	busyReadCount atomic.Int64

	// The active request of queue owns the remaining fields.
	dialer         *equipment.Dialer
	transaction    uint16
	lastResponseAt time.Time
	// busHeldUntil is how long a gateway may still be busy with a request that was preempted, or with the set-up of a connection. Any response clears it.
	busHeldUntil time.Time
	// abandonedUntil is the timeout of the last request that got no response. A gateway may go on serving it, also after a preempted check.
	abandonedUntil time.Time
	// pollHeldUntil is how long a gateway may still be busy with a poll that has timed out. Any response clears it.
	pollHeldUntil time.Time
	// startedAt is the start of the active request.
	startedAt time.Time
	// socket may be nil. idleTimer, unless nil, closes it.
	socket    *lingeringSocket
	idleTimer *time.Timer
	// isReusable means that the server has lately answered more than one request on a connection.
	isReusable bool
	// wasReusable outlasts isReusable by one failed reuse, since a single lost connection does not show a server that closes each one.
	// It is set at first, since a new process may start in a window.
	wasReusable bool
	closings    closingHistory
	// followsSilentUnit means that the unit of the previous request was silent at its end.
	followsSilentUnit bool
	// firstResponseTime is that of the latest first request on a connection, and firstResponseTimes has those of its kind of request.
	firstResponseTime  time.Duration
	firstResponseTimes *latency.Window
}

func newConnection(dialer *equipment.Dialer) *connection {
	return &connection{times: &timing.Connection{Address: dialer.Address}, dialer: dialer, wasReusable: true}
}

func (c *connection) openSocket(ctx context.Context, priority equipment.Priority) error {
	socket, err := c.dialer.OpenSocket(ctx, priority)
	if err == nil {
		c.socket, c.closings.answerCount = &lingeringSocket{Socket: socket}, 0
	}
	return err
}

func isClosedByServer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

func isTimeout(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
}

// sendRepeatable sends a request that may be executed more than once, until the device answers it or it times out.
func (c *connection) sendRepeatable(ctx context.Context, request request) (frame, error) {
	var busyTime time.Duration
	for errorCount := 0; ; {
		response, err := c.sendRequest(ctx, request)
		switch code := getException(err); {
		case err == nil || ctx.Err() != nil || errors.Is(err, equipment.ErrNotExecuted):
			return response, err
		case errors.Is(err, errDeferred):
			time.Sleep(repeatInterval)
		case errors.Is(err, errAmbiguousResponse): // The response has closed an open request.
		case errors.Is(err, errPreempted):
			if request.priority.FailsIfPreempted {
				return frame{}, err
			}
		case code == exceptionBusy && busyTime < request.timeout:
			busyTime += repeatInterval
			time.Sleep(repeatInterval)
		case code != 0 || isTimeout(err):
			return frame{}, err
		default:
			request.hasLostConnection = true
			if errorCount++; errorCount == maxConnectionErrors {
				return frame{}, err
			}
		}
	}
}

// sendRequest ends by the deadline of ctx. Nothing is sent after it has returned.
func (c *connection) sendRequest(ctx context.Context, request request) (frame, error) {
	unit := &c.units[request.unit]
	queued := &equipment.QueuedRequest{Priority: request.priority, Unit: &unit.UnitStatus}
	if err := c.queue.AcquireTurn(ctx, queued); err != nil {
		return frame{}, err
	}
	defer c.queue.ReleaseTurn(queued)
	if shouldDefer := request.priority.ShouldDefer; shouldDefer != nil && shouldDefer(c.times.Address, request.timeout) {
		return frame{}, errDeferred
	}
	if heldTime := time.Until(c.pollHeldUntil); heldTime > 0 && request.priority.IsPoll {
		return frame{}, errDeferred
	} else if heldTime > 0 && request.priority.Urgency == equipment.UrgencyBackground {
		request.timeout += heldTime
	}
	if request.checkTurn != nil {
		if err := request.checkTurn(); err != nil {
			return frame{}, err
		}
	}
	if c.idleTimer != nil && !c.idleTimer.Stop() {
		c.closeSocket()
	}
	if barrier, isFound := unit.openRequests.findBarrier(request.message); isFound {
		request.message, request.isBarrier, request.recordTime = barrier, true, func(time.Duration) {}
	}
	response, err := c.sendInTurn(ctx, request, queued)
	if next := request.successor; request.isBarrier && isResponseOfUnit(err) {
		response, err = frame{}, errAmbiguousResponse
	} else if next != nil && (err == nil || isIllegalRequest(err)) {
		next.response, next.err = c.sendInTurn(ctx, next.request, queued)
		next.actualGap = c.startedAt.Sub(response.receivedAt)
	}
	if c.idleTimer = nil; c.socket != nil {
		socket := c.socket
		c.idleTimer = time.AfterFunc(idleTimeout, func() { socket.Close() })
	}
	return response, err
}

// sendInTurn requires that queued is active. It chooses the socket, and records what the exchange shows of the server and the unit.
func (c *connection) sendInTurn(ctx context.Context, request request, queued *equipment.QueuedRequest) (frame, error) {
	unit, isCommand := &c.units[request.unit], request.checkPermitted != nil
	time.Sleep(time.Until(c.lastResponseAt.Add(request.gap)))
	if err := ctx.Err(); err != nil {
		return frame{}, err
	}
	if request.priority.OnSend != nil {
		request.priority.OnSend()
	}
	startedAt, silenceTime := time.Now(), c.getSilenceTime(unit, request)
	c.startedAt = startedAt
	c.times.Stalls.StartRequest(silenceTime + equipment.StallMargin)
	defer func() { c.times.Stalls.EndRequest(queued.IsUnanswered) }()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(request.timeout, func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	request.onWrite = func(socket equipment.Socket) {
		if isCommand {
			go extendWhileUnacknowledged(ctx, socket, timeout, startedAt.Add(request.timeout), silenceTime+equipment.StallMargin)
		}
	}
	// A request may cross the server's closing of the connection. A command cannot then be repeated, and an urgent request would lose its
	// turn. So only the first attempt of a background request tests whether the server keeps connections open, unless it did so until now.
	mayTestReuse := !isCommand && !request.hasLostConnection && (request.priority.Urgency == equipment.UrgencyBackground || c.wasReusable)
	if c.socket != nil && (!c.isSocketIdle() || request.needsNewConnection || !mayTestReuse && !c.isReusable || c.closings.forbidsReuse(request.priority.Urgency, request.hasLostConnection)) {
		c.closeSocket()
	}
	isReused := c.socket != nil
	// Only a command's check must not rest on an older reading, and a wait in every read would starve a busy connection.
	wait := responseWait{
		quietTime: silenceTime, acceptsRepeat: request.isBarrier || request.priority.Urgency != equipment.UrgencyCheck,
		onStart: func() { timeout.Stop() }, isCommand: isCommand,
	}
	if !isCommand {
		preemption := c.allowPreemption(ctx, cancel, queued, silenceTime, isReused)
		defer preemption.Stop()
		if !wait.acceptsRepeat {
			// A unit that has answered is not silent, and a preempted check would follow all others.
			wait.onStart = func() { timeout.Stop(); preemption.Stop() }
		}
	}
	if socket := c.socket; !isCommand && isReused {
		// A firewall may have lost the connection, and a new one would then work at once.
		defer time.AfterFunc(silenceTime+equipment.StallMargin, func() {
			if socket.HasUnacknowledgedData() {
				cancel(errUnacknowledged)
			}
		}).Stop()
	}
	response, err := c.exchangeMessages(ctx, request, wait)
	isAnswered := err == nil || getException(err) != 0 || errors.Is(err, errAmbiguousResponse)
	// A server that closes each connection makes connecting a part of every request.
	responseTime := response.receivedAt.Sub(startedAt)
	if err == nil || errors.Is(err, errAmbiguousResponse) {
		unit.responseTimes.AddSample(responseTime)
		unit.IsSilent.Store(false)
	}
	if err == nil {
		if request.recordTime(responseTime); !isReused && !c.mayHaveWaitedForBus() {
			c.firstResponseTime, c.firstResponseTimes = responseTime, request.times
			c.setupTimes.AddSample(c.estimateSetupTime())
		}
	}
	if isBusy := getException(err) == exceptionBusy; err == nil || isBusy {
		if c.times.Busy.RecordResponse(isBusy); isBusy && !request.isWrite() {
			c.busyReadCount.Add(1)
			c.times.Running.RecordBusyRead()
		}
	}
	if isReused && (isAnswered || ctx.Err() == nil) {
		c.wasReusable, c.isReusable = isAnswered || c.isReusable, isAnswered || c.isReusable && c.keepsReuseAfterClosing()
	}
	if isAnswered {
		c.closings.recordAnswer()
	} else if isReused && ctx.Err() == nil && isClosedByServer(err) {
		c.closings.recordCrossing()
	}
	c.requestLimit.Store(int64(c.closings.requestLimit))
	if getException(err) == exceptionTargetSilent || !isAnswered && time.Since(startedAt) >= request.timeout {
		unit.IsSilent.Store(true)
		queued.IsUnanswered = true
		request.onTimeout()
	}
	unit.WasBehindHeldBus.Store(!isAnswered && c.mayHaveWaitedForBus())
	// A check is exempt, or several dead units in one window would each get their whole timeout. But if the first silence is on a new
	// connection, the set-up may have become slow, and would be so for every unit in turn.
	mayBeSlowSetup := !isReused && !c.followsSilentUnit
	c.followsSilentUnit = unit.IsSilent.Load()
	if isAnswered {
		c.busHeldUntil, c.abandonedUntil, c.pollHeldUntil, c.lastResponseAt = time.Time{}, time.Time{}, time.Time{}, response.receivedAt
		return response, err
	}
	c.abandonedUntil = startedAt.Add(request.timeout)
	if request.priority.IsPoll && queued.IsUnanswered {
		c.pollHeldUntil = startedAt.Add(maxGatewayTimeout)
	}
	if errors.Is(context.Cause(ctx), errPreempted) && (request.priority.Urgency != equipment.UrgencyCheck || mayBeSlowSetup) {
		c.busHeldUntil = c.abandonedUntil
	}
	c.closeSocket()
	if misfit, isFound := errors.AsType[*misfitError](err); isFound && ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", misfit, context.Cause(ctx))
	} else if ctx.Err() != nil {
		err = fmt.Errorf("no response: %w", context.Cause(ctx))
	}
	return frame{}, err
}

// extendWhileUnacknowledged keeps timeout from expiring until responseTime after TCP has delivered a command that it had to retransmit.
// Only the end of the window, which ends ctx, may discard the command.
func extendWhileUnacknowledged(ctx context.Context, socket equipment.Socket, timeout *time.Timer, expiresAt time.Time, responseTime time.Duration) {
	for delay := max(time.Until(expiresAt)-2*repeatInterval, time.Millisecond); ; delay = repeatInterval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if !socket.HasUnacknowledgedData() || !timeout.Stop() {
			return
		}
		timeout.Reset(responseTime)
	}
}

// exchangeMessages writes request and reads its response.
func (c *connection) exchangeMessages(ctx context.Context, request request, wait responseWait) (frame, error) {
	if c.socket == nil {
		if err := c.openSocket(ctx, request.priority); err != nil {
			return frame{}, err
		}
	}
	socket := c.socket
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	defer func() {
		if !stopClosing() {
			c.closeSocket()
		}
	}()
	if request.checkPermitted != nil {
		if err := request.checkPermitted(); err != nil {
			return frame{}, err
		}
	}
	// Unlike the timer of ctx, this cannot be late after a pause of the process.
	deadline, _ := ctx.Deadline()
	if err := socket.SetWriteDeadline(deadline); err != nil {
		return frame{}, err
	}
	c.transaction++
	if err := socket.writeMessage(request.message, c.transaction); err != nil {
		return frame{}, err
	}
	request.onWrite(socket)
	response, err := c.units[request.unit].openRequests.readResponse(socket, request.message, c.transaction, wait)
	if err == nil {
		err = response.getError()
	}
	return response, err
}

// getSilenceTime returns after how long a response of unit is overdue. Its own times may be from before the whole gateway became slow.
func (c *connection) getSilenceTime(unit *unitState, request request) time.Duration {
	_, longestResponse := unit.responseTimes.GetStatistics()
	_, longestOfKind := request.times.GetStatistics()
	return 2*max(cmp.Or(max(longestResponse, longestOfKind), request.assumedTime), c.times.GetReadTime()) + equipment.SilenceMargin
}

// mayHaveWaitedForBus reports whether the time of the active request may include the rest of an abandoned one.
func (c *connection) mayHaveWaitedForBus() bool { return c.startedAt.Before(c.abandonedUntil) }

// estimateSetupTime returns by how much the first response on a connection is later than the others.
func (c *connection) estimateSetupTime() time.Duration {
	if c.firstResponseTimes == nil {
		return 0
	}
	return max(c.firstResponseTime-c.firstResponseTimes.GetMedian(), 0)
}

// allowPreemption returns a timer that calls cancel, which ends ctx, once the request's unit is silent and a more urgent request waits.
func (c *connection) allowPreemption(ctx context.Context, cancel context.CancelCauseFunc, request *equipment.QueuedRequest, silenceTime time.Duration, isReused bool) *time.Timer {
	if !isReused {
		silenceTime += 2 * c.estimateSetupTime()
	}
	// The end of a pulse that jitter has preempted would find no gap in a dense stream of windows.
	if request.GetUrgency() == equipment.UrgencyPulseEnd {
		silenceTime += equipment.StallMargin
	}
	// Behind a held bus every unit seems silent, and each preempted request would stay in the gateway's queue.
	if request.GetUrgency() > equipment.UrgencySilentUnit {
		silenceTime += max(time.Until(c.busHeldUntil), 0)
	}
	return time.AfterFunc(silenceTime, func() {
		request.Unit.IsSilent.Store(true)
		for ctx.Err() == nil && !c.queue.HasMoreUrgentRequest(request) {
			time.Sleep(equipment.PreemptionPollInterval)
		}
		cancel(errPreempted)
	})
}

// keepsReuseAfterClosing reports whether isReusable outlasts the closing of the present connection. The server may close every
// connection from now on, so commands take that risk only if it has answered several requests and a new connection is slow.
func (c *connection) keepsReuseAfterClosing() bool {
	return c.closings.answerCount > 1 && max(c.estimateSetupTime(), c.setupTimes.GetMedian()) > slowSetupTime
}

// isSocketIdle reports whether the server has neither closed the connection nor sent anything since the last response.
func (c *connection) isSocketIdle() bool {
	input := c.socket.PeekInput()
	if input == equipment.InputClosedByServer {
		c.isReusable = c.isReusable && c.keepsReuseAfterClosing()
		c.closings.recordClosing()
	}
	return input == equipment.InputNone
}

func (c *connection) closeSocket() {
	if c.socket != nil {
		_ = c.socket.Close() // It may be closed already.
		c.socket = nil
	}
}
