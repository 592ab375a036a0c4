package api

import (
	"context"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// This file decides which listeners count as connected. An open socket is not enough, because the kernel
// of a frozen program still acknowledges data.

// CountListeners returns the number of event streams with role that are open and not overdue with a heartbeat.
// It does not block, so the engine loop calls it directly.
func (h *Hub) CountListeners(role client.Role) (count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, l := range h.listeners {
		if l.role == role && !l.isOverdue() && l.isOpen() {
			count++
		}
	}
	return count
}

// ControllerState is what the engine must know of the controllers.
type ControllerState struct {
	// IsConnected means that a controller counts as connected, and HasInterlock that any has an interlock.
	IsConnected, HasInterlock bool
	// ApprovalGeneration is the argument for Engine.SetApprovalGeneration.
	ApprovalGeneration uint64
}

// GetControllerState makes no system call, and so counts a closed connection until its handler has run. It does not block.
func (h *Hub) GetControllerState() ControllerState {
	return h.summarizeControllers(func(*listener) bool { return true })
}

// ConfirmController reports whether a controller is connected by the kernel's account, and needs no approval beyond those
// of assumed, a result of GetControllerState. It does not block.
func (h *Hub) ConfirmController(assumed ControllerState) bool {
	actual := h.summarizeControllers((*listener).isOpen)
	return actual.IsConnected && (assumed.HasInterlock || !actual.HasInterlock) && actual.ApprovalGeneration == assumed.ApprovalGeneration
}

func (h *Hub) summarizeControllers(isOpen func(*listener) bool) ControllerState {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := ControllerState{ApprovalGeneration: h.approvalGeneration}
	for _, l := range h.listeners {
		if l.role == client.RoleController && isOpen(l) {
			state.IsConnected, state.HasInterlock = state.IsConnected || !l.isOverdue(), state.HasInterlock || l.hasInterlock.Load()
		}
	}
	return state
}

// isOpen asks the kernel, because after a pause of this process the engine can run before the
// goroutine that reads the end of the connection.
func (l *listener) isOpen() bool { return l.socket == nil || !isClosedByPeer(l.socket) }

func (l *listener) isOverdue() bool {
	return l.role == client.RoleController && time.Since(l.startedAt) > time.Duration(l.lastAnswered.Load())+client.HeartbeatTimeout
}

// recordHeartbeat counts from when the heartbeat was sent, since the answer may have waited in a buffer.
func (h *Hub) recordHeartbeat(heartbeat client.Heartbeat, hasInterlock bool) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := slices.IndexFunc(h.listeners, func(l *listener) bool { return l.id == heartbeat.Stream })
	if index < 0 {
		return decision.NewError(decision.CodeNotFound, "stream", "no open event stream has the ID %.64q", heartbeat.Stream)
	}
	l := h.listeners[index]
	if age := client.Duration(time.Since(l.startedAt)); heartbeat.Elapsed < 0 || heartbeat.Elapsed > age {
		return decision.NewError(decision.CodeInvalid, "elapsed", "%v is outside the range 0s to the stream's age of %v", heartbeat.Elapsed, age)
	}
	if l.hasRechecks && l.isOverdue() {
		h.voidApprovals()
	}
	l.hasInterlock.CompareAndSwap(false, hasInterlock)
	l.lastAnswered.Store(max(l.lastAnswered.Load(), int64(heartbeat.Elapsed)))
	return nil
}

type heartbeatInput struct {
	InterlockInput
	Body client.Heartbeat
}

func (s *server) answerHeartbeat(_ context.Context, input *heartbeatInput) (*response[probeResult], error) {
	return &response[probeResult]{probeResult{Status: "ok"}}, s.Hub.recordHeartbeat(input.Body, input.HasInterlock)
}

// writeHeartbeat also logs when the controller stops or resumes answering.
func (e *eventStream) writeHeartbeat(ctx context.Context) error {
	isOverdue := e.isOverdue()
	switch address := getCaller(ctx).request.RemoteAddr; {
	case isOverdue && !e.wasOverdue:
		e.Logger.Warn("a controller does not answer heartbeats, and no longer counts as connected", "address", address, "token", getCallerName(ctx))
	case !isOverdue && e.wasOverdue:
		e.Logger.Info("a controller answers heartbeats again", "address", address, "token", getCallerName(ctx))
	}
	e.wasOverdue = isOverdue
	now := time.Now()
	return e.encodeMessage(now, client.HeartbeatEvent, client.Heartbeat{Stream: e.id, Elapsed: client.Duration(now.Sub(e.startedAt))})
}
