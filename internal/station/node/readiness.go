package node

import (
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// IsCloned reports whether another live process holds the station's key.
func (n *Node) IsCloned(now clock.Now) bool { return n.Sessions.IsCloned(now.Mono, n.Self.ID) }

// FindNotReadyReason returns why the station opens no decision, or the empty string.
func (n *Node) FindNotReadyReason(now clock.Now) string {
	switch clockError := n.Timing.GetClockError(now); {
	case clockError != 0:
		return fmt.Sprintf("its clock is %v from its peers' clocks, beyond max_clock_error of %v", clockError.Round(time.Millisecond), n.MaxClockError)
	case n.IsCloned(now):
		return "another live process holds its key; stop one of the two"
	case n.Records.Writer.IsFaulty(now):
		return "its disk is stalled or failing"
	case !n.Reconciler.IsCaughtUp():
		return "it is catching up with its neighbours"
	case n.IsDraining:
		return "it is draining"
	case now.Mono <= n.JoinAfterMono+time.Millisecond:
		return "it has just started"
	case n.MayHaveOldFleet():
		return "it is checking for a newer fleet file"
	case !n.Records.HasRecentIDs():
		return "it is reading its recent decisions from its disk"
	case !n.Network.IsMeasured(now.Mono) || n.Cells != nil && !n.Cells.IsMeasured(now):
		return "its links are being measured"
	case n.Timing.IsAwaitingRemoteClock(now):
		return "it is comparing its clock with another tower's"
	case !now.Wall.After(n.Origin.JoinAfter.Add(time.Millisecond)):
		// A decision dated before the start would be taken for one of the previous process.
		return fmt.Sprintf("its clock has stepped back to before its start at %s, and no peer has confirmed the new time", n.Origin.JoinAfter.UTC().Format(time.RFC3339))
	default:
		return ""
	}
}

// MayHaveOldFleet reports whether the station must stay out of new decisions, since its fleet may list a key that has been removed.
func (n *Node) MayHaveOldFleet() bool { return n.FleetSync != nil && !n.FleetSync.HasCaughtUp() }

// CanVoteYes reports whether the station has caught up, and its clock is not known to be wrong.
func (n *Node) CanVoteYes(now clock.Now) bool {
	return n.Reconciler.IsCaughtUp() && n.Timing.GetClockError(now) == 0
}
