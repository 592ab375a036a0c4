package scada

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// State is the value of an action's state point. The numbers are documented.
type State int16

// States.
const (
	StateNone State = iota
	StatePending
	StateGo
	StateSwitched
	StateNoGo
	// StateFailed means that a member did not switch, or not on time, and that others may have.
	StateFailed
	// StateUnknown means that the centre lacks the outcome or the result of a member.
	StateUnknown
	// StateResolved follows the last two, once an operator has checked the equipment.
	StateResolved
)

// resultTimeout after the deadline, a decision with no result has StateUnknown. It exceeds the time of the centre's own alarms
// with the longest confirm_timeout.
const resultTimeout = 12 * time.Minute

func (s State) isInProgress() bool { return s == StatePending || s == StateGo }

func (s State) needsResolution() bool { return s == StateFailed || s == StateUnknown }

func (s State) mayHaveSwitched() bool { return s != StateNone && s != StatePending && s != StateNoGo }

// classifyView returns StateSwitched only if every member has switched and nothing puts that in doubt.
func classifyView(view *decision.View, now time.Time) State {
	switch {
	case view.Status == decision.StatusExpired:
		return StateNone
	case view.IsResolutionInDoubt:
		return StateFailed
	case view.Resolution != nil:
		return StateResolved
	case view.Group == protocol.GroupSplit || view.Confirmation == decision.ConfirmationFailed || len(view.MissedBy)+len(view.ConflictingResultBy)+len(view.TimeUnverifiedBy) > 0:
		return StateFailed
	case view.Confirmation == decision.ConfirmationCompleted:
		return StateSwitched
	case view.Status == decision.StatusNoGo:
		return StateNoGo
	case view.Confirmation == decision.ConfirmationUnconfirmed || view.Status == decision.StatusUnknown || now.Sub(view.Spec.ExecuteAt()) > resultTimeout:
		return StateUnknown
	case view.Status == decision.StatusGo:
		return StateGo
	default:
		return StatePending
	}
}
