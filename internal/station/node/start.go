package node

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

// CorrectClock returns now with the peers' time, if a quorum of them proves the own clock wrong.
func (n *Node) CorrectClock(now clock.Now) clock.Now { return n.Timing.CorrectClock(now) }

// ToMono converts a time of a spec to the monotonic clock, by the peers' clocks if the own one is wrong.
func (n *Node) ToMono(now clock.Now, wall time.Time) time.Duration {
	return n.CorrectClock(now).ToMono(wall)
}

// CheckStartTime dates the start by the peers' clocks: at the first quorum, and again if they confirm a
// step back to before it. No other step moves it, so that the time of a disk loss cannot pass
// decisions of this process.
func (n *Node) CheckStartTime(now clock.Now) {
	state, offset := n.Timing.ClassifyClock(now)
	if state != timing.ClockConfirmed && state != timing.ClockWrong {
		return
	}
	isFirstCheck := !n.IsStartDated && (offset.HasQuorum || !n.Origin.IsStartProvisional)
	isBeforeStart := state == timing.ClockConfirmed && offset.IsFresh && now.Wall.Before(n.Origin.JoinAfter)
	if !isFirstCheck && !isBeforeStart {
		return
	}
	corrected := n.CorrectClock(now)
	joinAfter := corrected.Wall.Add(n.JoinAfterMono - now.Mono)
	if isFirstCheck || joinAfter.Sub(n.Origin.JoinAfter).Abs() > n.MaxClockError {
		n.IsStartDated = true
		n.Reconciler.ConfirmStart(corrected, joinAfter)
	}
}

// MayPredateStart reports whether an earlier process of this station may have run since the creation of id.
func (n *Node) MayPredateStart(now clock.Now, id decision.ID) bool {
	return n.ToMono(now, id.CreatedAt()) <= n.JoinAfterMono || !id.CreatedAt().After(n.Origin.JoinAfter)
}

// UpdateOrigin tells the Monitor what the station has learned of its start.
func (n *Node) UpdateOrigin() {
	origin := timing.Origin{IsDated: n.IsStartDated}
	if n.Origin.MayLackOpenDecisions() {
		if origin.Disk = timing.DiskNew; n.Origin.HasEarlierDisk() {
			origin.Disk = timing.DiskReplaced
		}
	}
	n.Timing.SetOrigin(origin)
}
