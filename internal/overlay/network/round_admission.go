package network

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// CheckRoundLoad returns decision.CodeBusy unless the station's own budget, and that of each relay on the way, have room for an urgent
// request to each of members. New work asks before it sends anything. What ends work does not ask.
func (n *Network) CheckRoundLoad(now clock.Now, members []fleet.StationID) error {
	for _, id := range members {
		if member := n.config.Fleet.FindByID(id); member != nil && member.CanBeMember() && n.linkState.IsRelaySaturated(now.Mono, member) {
			return decision.NewRetryError(decision.CodeBusy, "the relay of member %q has no capacity for another retry now", member.Name)
		}
	}
	n.control.updateOwnBudgets(now)
	b := &n.control.budgets
	queuedCount, _ := n.rpc.MeasureQueue(rpc.PriorityUrgent)
	byteCount := (queuedCount + len(members) + len(n.config.Fleet.ListCentres())) * roundMessageBytes
	// A large group on a narrow link takes longer even alone.
	isIdle := queuedCount == 0 && b.own.GetBalance(now) >= urgentBurstBytes/2
	if !isIdle && (b.own.GetSendTime(now, byteCount) > maxRoundWait || b.peak.GetSendTime(now, byteCount) > 2*maxRoundWait) {
		return decision.NewRetryError(decision.CodeBusy, "the station's link has no capacity for another retry now")
	}
	return nil
}
