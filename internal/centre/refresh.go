package centre

import (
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
	// refreshInterval is the least time between the questions about one decision for GetRecent, and between requests for its reports.
	refreshInterval = 800 * time.Millisecond
	// minQuestionInterval is the least time between any two questions about one decision, however many clients read it.
	minQuestionInterval = 100 * time.Millisecond
	// refreshTimeout lets a question reach a second member.
	refreshTimeout = 1500 * time.Millisecond
	// maxReportRequests bounds the decisions whose reports are requested at once. The others' arrive in their turn.
	maxReportRequests = 4096
)

// refresher asks members about the decisions that clients read, at a bounded rate. It is safe for concurrent use.
type refresher struct {
	caller *caller
	mutex  sync.Mutex
	// refreshes has the newest question about each decision, and requestedAt the time of its last requestReports.
	refreshes   map[decision.ID]*refresh
	requestedAt map[decision.ID]time.Time
}

// refresh is a question to a member about a decision, and the parts of the answer that are not stored.
type refresh struct {
	// askedAt is zero while the question waits for the previous one. It requires refresher.mutex.
	askedAt time.Time
	// done is closed once the following fields are set.
	done     chan struct{}
	progress feed.Progress
	// isAbandoned means that the context of the caller that asked has ended.
	isUnknown, isAbandoned bool
}

func (r *refresher) expireRefreshes(context.Context) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.refreshes, func(_ decision.ID, last *refresh) bool {
		return !last.askedAt.IsZero() && time.Since(last.askedAt) > 2*refreshTimeout
	})
	maps.DeleteFunc(r.requestedAt, func(_ decision.ID, at time.Time) bool { return time.Since(at) >= refreshInterval })
	return nil
}

// refreshDecision returns the end of a question that was sent less than maxAge before the call, or after it. Concurrent calls share one.
func (r *refresher) refreshDecision(ctx context.Context, id decision.ID, summary *database.Summary, maxAge time.Duration) *refresh {
	for ctx.Err() == nil {
		r.mutex.Lock()
		previous := r.refreshes[id]
		if previous == nil || !previous.askedAt.IsZero() && time.Since(previous.askedAt) >= maxAge {
			next := &refresh{done: make(chan struct{})}
			r.refreshes[id] = next
			r.mutex.Unlock()
			r.askMembers(ctx, id, summary, next, previous)
			return next
		}
		r.mutex.Unlock()
		select {
		case <-previous.done:
			if !previous.isAbandoned {
				return previous
			}
			maxAge = 0
		case <-ctx.Done():
		}
	}
	return &refresh{}
}

// askMembers runs next after previous, which is nil or has been sent.
func (r *refresher) askMembers(ctx context.Context, id decision.ID, summary *database.Summary, next, previous *refresh) {
	defer close(next.done)
	if previous != nil {
		select {
		case <-previous.done:
			next.progress = previous.progress
			time.Sleep(time.Until(previous.askedAt.Add(minQuestionInterval)))
		case <-ctx.Done():
		}
	}
	r.mutex.Lock()
	next.askedAt = time.Now()
	r.mutex.Unlock()
	peers := r.caller.listPeers(id, summary)
	reply, err := r.caller.callStations(ctx, refreshTimeout, feed.Call{Operation: feed.OperationGet, Decision: id}, peers...)
	if next.isUnknown = len(peers) == 0 || decision.GetErrorCode(err) == decision.CodeNotFound; reply != nil {
		next.progress = reply.Progress
	}
	next.isAbandoned = reply == nil && ctx.Err() != nil
}

// beginReportRequest reports whether it is time to request the reports of the decision again.
func (r *refresher) beginReportRequest(id decision.ID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.requestedAt[id]) < refreshInterval || len(r.requestedAt) >= maxReportRequests {
		return false
	}
	r.requestedAt[id] = time.Now()
	return true
}

// requestReports asks the members whose state isMissing to send their queued entries now. It does not wait for them.
func (r *refresher) requestReports(summary *database.Summary, isMissing func(decision.MemberState) bool) {
	var members []fleet.StationID
	for index, state := range summary.States {
		if isMissing(state) {
			members = append(members, summary.Stations[index])
		}
	}
	if len(members) == 0 || !r.beginReportRequest(summary.ID) {
		return
	}
	body := (&feed.Call{Operation: feed.OperationGet, Decision: summary.ID}).Encode()
	r.caller.node.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) {
		for _, member := range members {
			endpoint.Notify(now, member, rpc.KindCentreCall, body, rpc.PriorityNormal)
		}
	})
}
