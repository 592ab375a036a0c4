package centre

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
	"github.com/pelham-grid/gonogo/internal/station/retry"
)

// A centre can make a lone cancellation of a first attempt that it has opened, even if no member knows of every vote. A
// quorum has denied the key at the opening, and until commit_at a retry without a silent member needs this centre's answer.

// maxWitnessedTags bounds memory. A decision beyond it needs a quorum, or a member that knows of every vote.
const maxWitnessedTags = 1 << 16

// witnessLog holds the actions that this process has begun to open, and for which no retry has asked since.
type witnessLog struct {
	mutex    sync.Mutex
	byTag    map[decision.Tag]*witnessedOpening
	prunedAt time.Time
}

type witnessedOpening struct {
	// id is zero until the decision is open.
	id       decision.ID
	endsAt   time.Time
	hasRetry bool
}

// addOpening returns nil if the log is full, or already has one of tags.
func (l *witnessLog) addOpening(now time.Time, tags []decision.Tag) *witnessedOpening {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byTag == nil {
		l.byTag = map[decision.Tag]*witnessedOpening{}
	}
	if now.Sub(l.prunedAt).Abs() > writeTimeout {
		l.prunedAt = now
		maps.DeleteFunc(l.byTag, func(_ decision.Tag, opening *witnessedOpening) bool { return now.After(opening.endsAt) })
	}
	if len(l.byTag) >= maxWitnessedTags || slices.ContainsFunc(tags, func(tag decision.Tag) bool { return l.byTag[tag] != nil && !l.byTag[tag].id.IsZero() }) {
		return nil
	}
	opening := &witnessedOpening{endsAt: now.Add(2 * writeTimeout)}
	for _, tag := range tags {
		l.byTag[tag] = opening
	}
	return opening
}

func (l *witnessLog) completeOpening(opening *witnessedOpening, spec *decision.Spec) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	opening.id, opening.endsAt = spec.ID, spec.ID.CreatedAt().Add(spec.CommitAt)
}

// addRetry must precede the read for the answer to its query.
func (l *witnessLog) addRetry(tags []decision.Tag) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, tag := range tags {
		if opening := l.byTag[tag]; opening != nil {
			opening.hasRetry = true
		}
	}
}

// isWithoutRetry reports whether every retry of spec that was requested before now has yet to ask this centre.
func (l *witnessLog) isWithoutRetry(now time.Time, spec *decision.Spec) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	opening := l.byTag[spec.GetOwnTag()]
	return opening != nil && opening.id == spec.ID && !opening.hasRetry && now.Before(opening.endsAt)
}

// findStoredCancellation returns when a member cancelled id, if a centre has opened that as a first attempt, or else zero.
func (c *Centre) findStoredCancellation(id decision.ID) (spec *decision.Spec, at time.Time, err error) {
	summary, err := c.db.FindSummary(id)
	if summary == nil || summary.Spec == nil || !summary.Spec.IsFirstAtCentre() {
		return nil, at, err
	}
	for _, state := range summary.States {
		if state.Reason == decision.ReasonCancelled && state.Vote == protocol.VoteNo && (at.IsZero() || state.VotedAt.Before(at)) {
			at = state.VotedAt
		}
	}
	return summary.Spec, at, err
}

// isCancelledAsWitness reports whether the stored cancellation of spec stops every retry. startedAt is that of the caller's request.
func (c *Centre) isCancelledAsWitness(startedAt time.Time, spec *decision.Spec) bool {
	// A retry that asks after this read gets the cancellation in its answer.
	_, at, _ := c.findStoredCancellation(spec.ID)
	return !at.IsZero() && !at.Before(startedAt) && c.witnessed.isWithoutRetry(at, spec)
}

// buildCancelledRecord describes the cancellations of spec, in which a member voted NO at votedAt. A retry needs to learn only
// of the centre's own lone ones. Unless the log may lack that, votedAt is moved before every later request.
func (c *Centre) buildCancelledRecord(spec *decision.Spec, votedAt time.Time) *decision.Record {
	margin := 2 * c.config.Settings.MaxClockError
	if votedAt.After(c.startedAt.Add(margin)) && c.config.ReadClock().Sub(votedAt) < cancellationLifetime {
		votedAt = votedAt.Add(-2*margin - time.Second)
	}
	record := &decision.Record{Spec: *spec, CancelledAt: votedAt}
	for _, held := range c.cancellations.listCancellations(spec.ID) {
		record.AddCancellation(held.LearnedAt, held.Cancellation)
	}
	return record
}

// isRetryCancelled reports whether a stored cancellation of one of states covers the retry of query.
func (c *Centre) isRetryCancelled(query *retry.Query, states []retry.State) (bool, error) {
	asking := query.GetRetry()
	for _, state := range states {
		if asking == nil || !state.RetryOf.IsZero() {
			continue
		}
		spec, at, err := c.findStoredCancellation(state.ID)
		if err != nil || !at.IsZero() && recovery.CoversAttempt(c.buildCancelledRecord(spec, at), asking, nil) {
			return err == nil, err
		}
	}
	return false, nil
}
