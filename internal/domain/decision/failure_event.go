package decision

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// ListRenewedFailures returns FailedBy if an earlier failed alarm may have ended, because a member that missed execution has
// switched after all. Listeners drop a second event with that alarm's ID, so each of these members needs an event of its own.
func (v *View) ListRenewedFailures() []fleet.StationID {
	hasSwitchedLate := func(member fleet.StationID) bool { return !slices.Contains(v.FailedBy, member) }
	if v.Confirmation != ConfirmationFailed || !slices.ContainsFunc(v.MissedBy, hasSwitchedLate) {
		return nil
	}
	return v.FailedBy
}
