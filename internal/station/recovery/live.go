package recovery

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// A member with GO keeps a decision live while its route gathers the results. The Reconciler writes
// nothing of such a decision, but exchanges its results with members that the route does not serve.

// findLiveEntry wraps the saved state of a live decision that has executed, or returns nil.
func (r *Reconciler) findLiveEntry(now clock.Now, id decision.ID) *entry {
	if record, isSaved := r.host.GetLiveRecord(id); isSaved && record.Execution == decision.ExecutionExecuted {
		return r.newEntry(now, record)
	}
	return nil
}

// AskLiveResults starts one round of requests for the results that a live decision lacks. The
// initiator sums them, as it does for an uncertain group.
func (r *Reconciler) AskLiveResults(now clock.Now, id decision.ID) {
	e := r.findLiveEntry(now, id)
	if e == nil || now.Mono < e.discloseAt {
		return
	}
	spec, missing := &e.latest.Spec, e.latest.GetUnreported()&e.others
	targets := r.drawMembers(missing, targetCount)
	if initiator := getMember(spec, id.Initiator()); initiator != e.self && missing != 0 {
		targets = initiator | r.drawMembers(missing, 1)
	}
	for _, station := range spec.ListMembers(targets) {
		r.sendRequest(now, station, r.buildStateItem(now, e, station, &item{}), rpc.PriorityBulk, liveRequestTimeout, 0)
	}
}

// passToEngine gives a live decision the results in a member's state. Other alarms are for the
// Reconciler to raise, so it asks for the decision, and then hears of them again.
func (r *Reconciler) passToEngine(id decision.ID, state *memberState) {
	t := &state.memberStateSets
	r.host.LearnLiveResults(id, t.switched, t.failed)
	if t.missed|t.timeUnverified|t.savedNoGo|t.conflicting != 0 || state.report.Group == protocol.GroupSplit {
		r.host.RequestHandOver(id)
	}
}
