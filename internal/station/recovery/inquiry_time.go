package recovery

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// GetKeyInquiryTime returns for how long the opening call that created id at createdAt has waited for the members'
// answers about its key. A call that finds the result of an earlier one has not waited.
func (r *Reconciler) GetKeyInquiryTime(id decision.ID, createdAt time.Duration) time.Duration {
	for _, q := range r.inquiries {
		if q.kind != inquiryKey || !q.isDone || !q.spec.ID.HasSuffixOf(id) {
			continue
		}
		// finishInquiry has set the timer to the end of the result's lifetime.
		if finishedAt := r.timers.GetTime(&q.timer) - readTimeout - resultLifetime; createdAt-finishedAt < minRetryDelay/2 {
			return createdAt - (q.doneAt - inquiryTimeout)
		}
	}
	return 0
}
