package sim

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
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
	batch := c.queries[:min(len(c.queries), queryBatchSize)]
	c.queries = c.queries[len(batch):]
	for _, index := range batch {
		if !c.query(&c.known[index]) && st.now < c.retryUntil {
			c.retries = append(c.retries, index)
		}
	}
	switch {
	case len(c.queries) > 0:
		st.schedule(st.now+queryInterval, event{kind: eventQuery})
	case len(c.retries) > 0:
		c.queries, c.retries = c.retries, nil
		st.schedule(st.now+queryRetryInterval, event{kind: eventQuery})
	}
}

// query records a decision's result, and reports whether it is final.
func (c *controller) query(known *knownDecision) (isFinal bool) {
	st := c.station
	entry := history.Entry{Kind: history.KindResult, Request: known.getRequestNumber(), Decision: known.id, Error: history.CodeTransport}
	if st.isRunning() && !c.isOut() {
		if view, err := st.engine.Get(st.readClock(), known.id); err != nil {
			entry.Error = getErrorCode(err)
			isFinal = entry.Error == decision.CodeNotFound
		} else {
			entry.Error, entry.View, isFinal = "", history.NewView(&view), scenario.IsFinalStatus(view.Status)
		}
	}
	st.record(entry)
	return isFinal
}
