package equipment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/grid-x/modbus"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

const (
	// idleTimeout closes a connection before a firewall or a restarted server can silently forget it.
	idleTimeout = 5 * time.Second
	// A unit counts as silent once a response takes twice its longest recent time plus silenceMargin.
	silenceMargin = 50 * time.Millisecond
	// stallMargin is the further time after which a request counts as stalled, which jitter should not cause.
	stallMargin = 200 * time.Millisecond
	// preemptionPollInterval is how long an urgent request may wait for a request to a silent unit.
	preemptionPollInterval = 5 * time.Millisecond
	// repeatInterval follows a repeatable request that the server has refused as busy.
	repeatInterval = 20 * time.Millisecond
	// busyHistoryLifetime is how long after the last refusal as busy the server counts as recovered.
	busyHistoryLifetime = 5 * time.Second
	// slowSetupTime is the set-up time above which a new connection for each command may exceed the plan.
	slowSetupTime = 20 * time.Millisecond
	// maxConnectionErrors is how many connections one repeatable request may find closed.
	maxConnectionErrors = 3
)

var (
	errPreempted = errors.New("a more urgent request needed the connection")
	errDeferred  = errors.New("the request was deferred")
)

// unitState is what a connection has observed of one unit.
type unitState struct {
	responseTimes latency.Window
	isSilent      atomic.Bool
	// wasBehindHeldBus means that its last request may have got no response only because a gateway was busy with an abandoned one.
	wasBehindHeldBus atomic.Bool
}

// modbusRequest is one request to one device.
type modbusRequest struct {
	device   *config.Modbus
	priority Priority
	// times has the response times of this kind of request, and recordTime takes that of this one.
	times      *latency.Window
	recordTime func(time.Duration)
	// assumedTime stands in for the response times of a unit that has none.
	assumedTime time.Duration
	send        func(context.Context, modbus.Client) ([]byte, error)
	// checkPermitted is set for a command, and is called last before it is written.
	checkPermitted func() error
	// checkTurn, if set, is called once the request has the connection. Its error must wrap ErrNotExecuted.
	checkTurn func() error
	// hasLostConnection means that an earlier attempt has found its connection closed.
	hasLostConnection bool
}

// modbusConnection sends one request at a time to one server, and connects on demand.
type modbusConnection struct {
	queue requestQueue
	units [math.MaxUint8 + 1]unitState
	// writeExcess stands in for that of a device that has had no command yet.
	writeExcess writeExcess
	// busyHistory has a bit for each of the last 32 responses, set if it was a refusal as busy.
	busyHistory atomic.Uint32
	stalls      stallCounter
	// readExcesses has by how much each of the last reads has exceeded the median of its addressRange.
	readExcesses latency.Window
	// readTimes has the last reads of all units.
	readTimes latency.Window
	// setupTimes has the estimateSetupTime of the last connections.
	setupTimes latency.Window
	// requestLimit is that of closings, for readers that do not hold the queue.
	requestLimit atomic.Int64
	refusals     refusalHistory

	// The active request of queue owns the remaining fields.
	handler    *modbus.TCPClientHandler
	lastBusyAt time.Time
	// busHeldUntil is how long a gateway may still be busy with a request that was preempted, or with the set-up of a connection. Any response clears it.
	busHeldUntil time.Time
	// abandonedUntil is the timeout of the last request that got no response. A gateway may go on serving it, also after a preempted check.
	abandonedUntil time.Time
	// startedAt is the start of the active request.
	startedAt time.Time
	// socket is the handler's connection, or nil.
	socket *net.TCPConn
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

func newModbusConnection(address string) *modbusConnection {
	c := &modbusConnection{wasReusable: true}
	c.handler = modbus.NewTCPClientHandler(address, modbus.WithDialer(c.dialWithoutLinger))
	c.handler.IdleTimeout = idleTimeout
	return c
}

// dialWithoutLinger makes Close discard unsent data. Otherwise the kernel would go on retransmitting a command
// that has timed out, and switch the device whenever the network returns.
func (c *modbusConnection) dialWithoutLinger(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c.socket, c.closings.answerCount = connection.(*net.TCPConn), 0
	if err := c.socket.SetLinger(0); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// getExceptionCode returns the code with which the server has refused a request, or 0.
func getExceptionCode(err error) byte {
	if exception, found := errors.AsType[*modbus.Error](err); found {
		return exception.ExceptionCode
	}
	return 0
}

// isUnanswered reports whether a request has failed with no response from its unit.
func isUnanswered(err error) bool {
	code := getExceptionCode(err)
	return err != nil && (code == 0 || code == modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond)
}

func isClosedByServer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// sendRepeatable sends a request that may be executed more than once, until the device answers it or it times out.
func (c *modbusConnection) sendRepeatable(ctx context.Context, request modbusRequest) ([]byte, error) {
	var busyTime time.Duration
	for errorCount := 0; ; {
		response, err := c.sendRequest(ctx, request)
		switch code := getExceptionCode(err); {
		case err == nil || ctx.Err() != nil || errors.Is(err, ErrNotExecuted):
			return response, err
		case errors.Is(err, errDeferred):
			time.Sleep(repeatInterval)
		case errors.Is(err, errPreempted):
			if request.priority.FailsIfPreempted {
				return nil, err
			}
		case code == modbus.ExceptionCodeServerDeviceBusy && busyTime < request.device.RequestTimeout:
			busyTime += repeatInterval
			time.Sleep(repeatInterval)
		case code != 0 || errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded):
			return nil, err
		default:
			request.hasLostConnection = true
			if errorCount++; errorCount == maxConnectionErrors {
				return nil, err
			}
		}
	}
}

// sendRequest ends by the device's request timeout or the deadline of ctx. Nothing is sent after it has returned.
func (c *modbusConnection) sendRequest(ctx context.Context, request modbusRequest) ([]byte, error) {
	unit, isCommand := &c.units[*request.device.Unit], request.checkPermitted != nil
	queued := &queuedRequest{Priority: request.priority, unit: unit}
	if err := c.queue.acquireTurn(ctx, queued); err != nil {
		return nil, err
	}
	defer c.queue.releaseTurn(queued)
	if shouldDefer := request.priority.ShouldDefer; shouldDefer != nil && shouldDefer(request.device.Address, request.device.RequestTimeout) {
		return nil, errDeferred
	}
	if request.checkTurn != nil {
		if err := request.checkTurn(); err != nil {
			return nil, err
		}
	}
	if request.priority.OnSend != nil {
		request.priority.OnSend()
	}
	startedAt := time.Now()
	c.startedAt = startedAt
	c.stalls.startRequest(getSilenceTime(unit, request) + stallMargin)
	defer func() { c.stalls.endRequest(queued.isUnanswered) }()
	ctx, cancel := context.WithTimeout(ctx, request.device.RequestTimeout)
	defer cancel()
	// A request may cross the server's closing of the connection. A command cannot then be repeated, and an urgent request would lose its
	// turn. So only the first attempt of a background request tests whether the server keeps connections open, unless it did so until now.
	mayTestReuse := !isCommand && !request.hasLostConnection && (request.priority.Urgency == UrgencyBackground || c.wasReusable)
	if c.socket != nil && (!c.isSocketOpen() || !mayTestReuse && !c.isReusable || c.closings.forbidsReuse(request.priority.Urgency, request.hasLostConnection)) {
		c.closeSocket()
	}
	isReused := c.socket != nil
	if !isCommand {
		ctx, cancel = c.allowPreemption(ctx, queued, getSilenceTime(unit, request), isReused)
		defer cancel()
	}
	response, err := c.exchangeMessages(ctx, request, unit)
	if err == nil && !isReused && !c.mayHaveWaitedForBus() {
		c.firstResponseTime, c.firstResponseTimes = time.Since(startedAt), request.times
		c.setupTimes.AddSample(c.estimateSetupTime())
	}
	isAnswered := err == nil || getExceptionCode(err) != 0
	if isReused && (isAnswered || ctx.Err() == nil) {
		c.wasReusable, c.isReusable = isAnswered || c.isReusable, isAnswered || c.isReusable && c.keepsReuseAfterClosing()
	}
	if isAnswered {
		c.closings.recordAnswer()
	} else if isReused && ctx.Err() == nil && isClosedByServer(err) {
		c.closings.recordCrossing()
	}
	c.requestLimit.Store(int64(c.closings.requestLimit))
	if isUnanswered(err) && (isAnswered || time.Since(startedAt) >= request.device.RequestTimeout) {
		unit.isSilent.Store(true)
		queued.isUnanswered = true
	}
	unit.wasBehindHeldBus.Store(!isAnswered && c.mayHaveWaitedForBus())
	// A check is exempt, or several dead units in one window would each get their whole timeout. But if the first silence is on a new
	// connection, the set-up may have become slow, and would be so for every unit in turn.
	mayBeSlowSetup := !isReused && !c.followsSilentUnit
	c.followsSilentUnit = unit.isSilent.Load()
	if isAnswered {
		c.busHeldUntil, c.abandonedUntil = time.Time{}, time.Time{}
	} else if errors.Is(context.Cause(ctx), errPreempted) && (request.priority.Urgency != UrgencyCheck || mayBeSlowSetup) {
		c.busHeldUntil = startedAt.Add(request.device.RequestTimeout)
	}
	if !isAnswered {
		c.abandonedUntil = startedAt.Add(request.device.RequestTimeout)
		c.closeSocket()
		if ctx.Err() != nil {
			err = fmt.Errorf("no response: %w", context.Cause(ctx))
		}
	}
	return response, err
}

func (c *modbusConnection) exchangeMessages(ctx context.Context, request modbusRequest, unit *unitState) ([]byte, error) {
	// A server that closes each connection makes connecting a part of every request.
	startedAt := time.Now()
	if err := c.handler.Connect(ctx); err != nil {
		return nil, err
	}
	// The library applies ctx only to connecting.
	socket := c.socket
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	defer func() {
		if !stopClosing() {
			c.closeSocket()
		}
	}()
	if request.checkPermitted != nil {
		if err := request.checkPermitted(); err != nil {
			return nil, err
		}
	}
	deadline, _ := ctx.Deadline()
	c.handler.SlaveID, c.handler.Timeout = byte(*request.device.Unit), time.Until(deadline)
	if c.handler.Timeout <= 0 {
		return nil, context.DeadlineExceeded
	}
	response, err := request.send(ctx, modbus.NewClient(c.handler))
	if err == nil {
		responseTime := time.Since(startedAt)
		unit.responseTimes.AddSample(responseTime)
		request.recordTime(responseTime)
		unit.isSilent.Store(false)
		c.refusals.recordResponse(false)
		if c.busyHistory.Store(c.busyHistory.Load() << 1); time.Since(c.lastBusyAt) > busyHistoryLifetime {
			c.busyHistory.Store(0)
		}
	} else if getExceptionCode(err) == modbus.ExceptionCodeServerDeviceBusy {
		c.busyHistory.Store(c.busyHistory.Load()<<1 | 1)
		c.lastBusyAt = time.Now()
		c.refusals.recordResponse(true)
	}
	return response, err
}

// getSilenceTime returns after how long a response of unit is overdue.
func getSilenceTime(unit *unitState, request modbusRequest) time.Duration {
	_, longestResponse := unit.responseTimes.GetStatistics()
	_, longestOfKind := request.times.GetStatistics()
	return 2*cmp.Or(max(longestResponse, longestOfKind), request.assumedTime) + silenceMargin
}

// mayHaveWaitedForBus reports whether the time of the active request may include the rest of an abandoned one.
func (c *modbusConnection) mayHaveWaitedForBus() bool { return c.startedAt.Before(c.abandonedUntil) }

// estimateSetupTime returns by how much the first response on a connection is later than the others.
func (c *modbusConnection) estimateSetupTime() time.Duration {
	if c.firstResponseTimes == nil {
		return 0
	}
	return max(c.firstResponseTime-getMedianTime(c.firstResponseTimes), 0)
}

// allowPreemption returns a context that ends once the request's unit is silent and a more urgent request waits.
func (c *modbusConnection) allowPreemption(ctx context.Context, request *queuedRequest, silenceTime time.Duration, isReused bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	if !isReused {
		silenceTime += 2 * c.estimateSetupTime()
	}
	// Behind a held bus every unit seems silent, and each preempted request would stay in the gateway's queue.
	if request.getUrgency() > urgencySilentUnit {
		silenceTime += max(time.Until(c.busHeldUntil), 0)
	}
	timer := time.AfterFunc(silenceTime, func() {
		request.unit.isSilent.Store(true)
		for ctx.Err() == nil && !c.queue.hasMoreUrgentRequest(request) {
			time.Sleep(preemptionPollInterval)
		}
		cancel(errPreempted)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// addRepeatTime extends the time of requests by that of the repeats which the recent share of busy refusals implies.
// With usesLatest, once slowdownReadCount requests have been refused, the share is that since the oldest of those refusals,
// and it is at least the upper bound of refusalHistory.
func (c *modbusConnection) addRepeatTime(requestTime time.Duration, usesLatest bool) time.Duration {
	history, historyLength := c.busyHistory.Load(), time.Duration(32)
	busyCount := time.Duration(bits.OnesCount32(history))
	// Consecutive refusals may be repeats of one request.
	if usesLatest && bits.OnesCount32(history&^(history>>1)) >= slowdownReadCount {
		historyLength = time.Duration(bits.Len32(history))
	}
	// A refused command also costs a new check.
	repeatTime := 2 * requestTime * busyCount / max(historyLength-busyCount, 1)
	if usesLatest {
		share := c.refusals.estimateShareBound()
		repeatTime = max(repeatTime, time.Duration(2*float64(requestTime)*share/(1-share)))
	}
	return requestTime + repeatTime
}

// keepsReuseAfterClosing reports whether isReusable outlasts the closing of the present connection. The server may close every
// connection from now on, so commands take that risk only if it has answered several requests and a new connection is slow.
func (c *modbusConnection) keepsReuseAfterClosing() bool {
	return c.closings.answerCount > 1 && max(c.estimateSetupTime(), getMedianTime(&c.setupTimes)) > slowSetupTime
}

// isSocketOpen asks the kernel whether the server has closed the idle connection.
func (c *modbusConnection) isSocketOpen() (isOpen bool) {
	raw, err := c.socket.SyscallConn()
	return err == nil && raw.Control(func(descriptor uintptr) {
		_, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		isOpen = errors.Is(err, syscall.EAGAIN)
		c.isReusable = c.isReusable && (isOpen || c.keepsReuseAfterClosing())
		if !isOpen {
			c.closings.recordClosing()
		}
	}) == nil && isOpen
}

func (c *modbusConnection) closeSocket() {
	_ = c.handler.Close() // The socket may be closed already.
	c.socket = nil
}
