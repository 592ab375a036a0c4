// Package equipment is the part of a switching device that no protocol affects, and the interface of the protocols' drivers.
package equipment

import (
	"context"
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

// CommandRepeatInterval is the time to wait after ErrNotExecuted.
const CommandRepeatInterval = 50 * time.Millisecond

// MaxCommandDelay is how long a gateway is assumed to hold a command that it has accepted and not answered.
const MaxCommandDelay = 5 * time.Second

// Errors of a write that provably had no effect.
var (
	// ErrNotExecuted permits a repeat.
	ErrNotExecuted = errors.New("not executed")
	// ErrOutputInUse accompanies ErrNotExecuted while another command holds a shared output.
	ErrOutputInUse = errors.New("another command is in progress")
	// ErrUnsupported means that a repeat would fail too.
	ErrUnsupported = errors.New("not supported by the device")
)

// ErrPulseSet means that an output holds a command with a Pulse.
var ErrPulseSet = errors.New("the pulse of an earlier command has not ended")

// ErrPreempted means that a request with FailsIfPreempted was overdue, and has yielded before its timeout.
var ErrPreempted = errors.New("a more urgent request needed the connection")

// RefusalError says that the device has rejected a command for a cause that does not pass by itself.
type RefusalError struct {
	// Scope is the element of Command.Scopes that the refusal applies to.
	Scope string
	Err   error
}

func (e *RefusalError) Error() string { return e.Err.Error() }

func (e *RefusalError) Unwrap() error { return e.Err }

// State is one reading of a device.
type State struct {
	// Position is empty if the device is in none of its positions.
	Position string
	// NotReady is why the device must not be operated, or nil.
	NotReady error
	// AcknowledgedAt, unless zero, is when the device last acknowledged a command. That may follow the return of SendCommand.
	AcknowledgedAt time.Time
}

// Command describes the command for one position.
type Command struct {
	// Pulse is the time from the command until EndCommand is due, or zero if it has no pulse.
	Pulse time.Duration
	// Output identifies, among all devices, the point that the command writes.
	Output string
	// Scopes identify the command among all devices, and then ever larger sets of commands that a device may refuse together.
	// The last two are those of its point and of its function. They are saved.
	Scopes []string
}

// OutputReader is a Driver whose commands can have a Pulse.
type OutputReader interface {
	// ReadOutput reports whether the output holds the command for position. It returns ErrUnsupported if no read can show that.
	ReadOutput(ctx context.Context, priority Priority, position string) (isSet bool, err error)
	// WasOutputSet reports whether the last read of that output, also by Rehearse, has shown a pulse that no reset has ended.
	WasOutputSet(position string) bool
}

// Driver speaks one protocol to one device, and records its response times in a timing.Device. It is safe for concurrent use.
type Driver interface {
	// ReadState fails unless the reading shows a device that is alive. It sets State.NotReady only if includesReady.
	ReadState(ctx context.Context, priority Priority, includesReady bool) (State, error)
	// Rehearse tries, without operating, whatever a check and the command for position need that has not been seen to work.
	// It returns ErrPulseSet while WasOutputSet. position may be empty. It sends nothing while an earlier success holds.
	Rehearse(ctx context.Context, priority Priority, position string) error
	// SendCommand sends the command for position at most once, right after checkPermitted has returned nil, and not after
	// the deadline of ctx. After an error other than ErrNotExecuted and ErrUnsupported the device may have executed it.
	SendCommand(ctx context.Context, position string, checkPermitted func() error) error
	// ResetOutput ends the command for the position commanded, without moving the device from the position actual.
	// A pulse needs no actual. It may be repeated, and returns the error of checkTurn, which it calls right before each write.
	ResetOutput(ctx context.Context, priority Priority, commanded, actual string, checkTurn func() error) error
	// DescribeCheck returns the requests of one ReadState.
	DescribeCheck(includesReady bool) timing.Check
}
