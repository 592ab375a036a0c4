package centre

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// refreshInterval is the least time between questions about one decision, however many clients follow it.
	refreshInterval = 800 * time.Millisecond
	// refreshTimeout lets a question reach a second member.
	refreshTimeout = 1500 * time.Millisecond
	// maxRefreshes bounds the decisions that are followed at once. Others still change by reports.
	maxRefreshes = 4096
)

// refresher asks members about the decisions that clients follow, at a bounded rate. It is safe for concurrent use.
type refresher struct {
	caller    *caller
	mutex     sync.Mutex
	refreshes map[decision.ID]*refresh
}

// refresh is the last question to a member about a decision, and the parts of the answer that are not stored.
type refresh struct {
	askedAt   time.Time
	progress  feed.Progress
	isUnknown bool
}

// beginRefresh reports whether it is time to ask about the decision again.
func (r *refresher) beginRefresh(id decision.ID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := r.refreshes[id]
	switch {
	case last == nil && len(r.refreshes) < maxRefreshes:
		r.refreshes[id] = &refresh{askedAt: time.Now()}
	case last != nil && time.Since(last.askedAt) >= refreshInterval:
		last.askedAt = time.Now()
	default:
		return false
	}
	return true
}

func (r *refresher) expireRefreshes(context.Context) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.refreshes, func(_ decision.ID, last *refresh) bool { return time.Since(last.askedAt) > 2*refreshTimeout })
	return nil
}

// refreshDecision asks a member, which is faster than its next report, unless a recent answer is still current.
func (r *refresher) refreshDecision(ctx context.Context, id decision.ID, summary *database.Summary) refresh {
	isAsked, peers := r.beginRefresh(id), r.caller.listPeers(id, summary)
	var reply *feed.Reply
	var err error
	if isAsked {
		reply, err = r.caller.callStations(ctx, refreshTimeout, feed.Call{Operation: feed.OperationGet, Decision: id}, peers...)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := cmp.Or(r.refreshes[id], &refresh{})
	if isAsked {
		if last.isUnknown = len(peers) == 0 || decision.GetErrorCode(err) == decision.CodeNotFound; reply != nil {
			last.progress = reply.Progress
		}
	}
	return *last
}

// requestReports asks the members whose state isMissing to send their queued entries now. It does not wait for them.
func (r *refresher) requestReports(summary *database.Summary, isMissing func(decision.MemberState) bool) {
	var members []fleet.StationID
	for index, state := range summary.States {
		if isMissing(state) {
			members = append(members, summary.Stations[index])
		}
	}
	if len(members) == 0 || !r.beginRefresh(summary.ID) {
		return
	}
	body := (&feed.Call{Operation: feed.OperationGet, Decision: summary.ID}).Encode()
	r.caller.node.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) {
		for _, member := range members {
			endpoint.Notify(now, member, rpc.KindCentreCall, body, rpc.PriorityNormal)
		}
	})
}
