package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	// queryBatchSize queries every queryInterval bound the history entries of one window.
	queryBatchSize     = 16
	queryInterval      = 20 * time.Millisecond
	queryRetryInterval = 500 * time.Millisecond
)

// queryState is a controller's pass over the decisions that it knows of.
type queryState struct {
	// queries and retries hold indexes into controller.known. While either has any, an eventQuery is scheduled.
	queries, retries []int
	// retryUntil is zero before the final queries.
	retryUntil time.Duration
}

func (c *controller) isQuerying() bool { return len(c.queries)+len(c.retries) > 0 }

func (c *controller) startFinalQueries(now time.Duration) {
	c.retryUntil = now + scenario.FinalQueryTimeout
	c.queryAll(now)
}

// queryAll starts a query of every known decision, in place of any queries in progress.
func (c *controller) queryAll(now time.Duration) {
	if !c.isQuerying() && len(c.known) > 0 {
		c.station.schedule(now, event{kind: eventQuery})
	}
	c.queries, c.retries = make([]int, len(c.known)), nil
	for index := range c.queries {
		// Newest first: those may still be live after a restart.
		c.queries[index] = len(c.known) - 1 - index
	}
}

func (c *controller) runQueries() {
	st := c.station
	batchSize := min(len(c.queries), queryBatchSize)
	waiting := slices.DeleteFunc(slices.Clone(c.queries[:batchSize]), c.tryQuery)
	if len(waiting) > 0 {
		st.advance() // This runs the reads that they wait for.
		waiting = slices.DeleteFunc(waiting, c.tryQuery)
	}
	c.queries = c.queries[batchSize-len(waiting):]
	copy(c.queries, waiting)
	switch {
	case len(c.queries) > 0:
		st.schedule(st.now+queryInterval, event{kind: eventQuery})
	case len(c.retries) > 0:
		c.queries, c.retries = c.retries, nil
		st.schedule(st.now+queryRetryInterval, event{kind: eventQuery})
	}
}

// tryQuery records a decision's result, unless the station has yet to read it.
func (c *controller) tryQuery(knownIndex int) (isAnswered bool) {
	st, known := c.station, &c.known[knownIndex]
	entry := history.Entry{Kind: history.KindResult, Request: known.getRequestNumber(), Decision: known.id, Error: history.CodeTransport}
	if st.isRunning() && !c.isOut() {
		view, err := st.engine.Get(st.readClock(), known.id)
		if errors.Is(err, decision.ErrPending) {
			return false
		}
		if entry.Error = getErrorCode(err); err == nil {
			entry.View = history.NewView(&view)
		}
	}
	st.record(entry)
	isFinal := entry.Error == decision.CodeNotFound || entry.Error == "" && scenario.IsFinalStatus(entry.View.Status)
	if !isFinal && st.now < c.retryUntil {
		c.retries = append(c.retries, knownIndex)
	}
	return true
}
