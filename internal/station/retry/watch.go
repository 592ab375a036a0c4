package retry

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// watch is the latest query of another station's check. It is kept until it is answered and its watchTime has passed.
type watch struct {
	from  fleet.StationID
	query *Query
	// tags is those of the query and of the attempts that this station holds.
	tags       []decision.Tag
	isAnswered bool
	receivedAt time.Duration
	timer      clock.Timer
}

func (w *watch) isLinked(attempt *decision.Attempt) bool {
	return slices.Contains(w.query.IDs, attempt.ID) || slices.ContainsFunc(attempt.Tags, func(tag decision.Tag) bool { return slices.Contains(w.tags, tag) })
}

func (k *Checker) receiveQuery(now clock.Now, from fleet.StationID, query *Query) {
	index := slices.IndexFunc(k.watches, func(w *watch) bool { return w.from == from && w.query.checkID == query.checkID })
	w := &watch{from: from}
	switch {
	case index >= 0 && k.watches[index].query.isOpen && !query.isOpen:
		return // A later query has overtaken this one.
	case index >= 0:
		w = k.watches[index]
	case len(k.watches) >= maxWatches:
		// The repeat of the query finds the read done, and also brings any evidence.
		w.query = query
		_ = k.answerQuery(w)
		return
	default:
		w.timer.Fire = func(now clock.Now) { k.advanceWatch(now, w) }
		k.watches, w.tags = append(k.watches, w), query.Tags
	}
	w.query, w.isAnswered, w.receivedAt = query, false, now.Mono
	k.timers.Set(&w.timer, now.Mono)
}

func (k *Checker) advanceWatch(now clock.Now, w *watch) {
	w.isAnswered = w.isAnswered || k.answerQuery(w) == nil
	switch {
	case !w.isAnswered && now.Mono < w.receivedAt+diskTimeout:
		k.timers.Set(&w.timer, now.Mono+diskPollInterval)
	case now.Mono < w.receivedAt+w.query.watchTime:
		k.timers.Set(&w.timer, w.receivedAt+w.query.watchTime)
	default:
		k.watches = slices.DeleteFunc(k.watches, func(other *watch) bool { return other == w })
	}
}

// answerQuery lists the attempts only once the retry is on disk, so of two retries at least one learns of the other.
// Evidence does not wait for that write.
func (k *Checker) answerQuery(w *watch) error {
	query := w.query
	states, err := k.host.ListStates(query.Selector)
	if err != nil {
		return err
	}
	k.fetchMissingAttempts(w, states)
	reply := answer{isLost: k.mayHaveLost(query.Selector, states)}
	if query.retry != nil && findEvidence(states) == nil {
		retry := decision.Spec{ID: query.retry.ID, RetryOf: query.retry.RetryOf, RequestedRetry: query.requestedRetry}
		if reply.isRegistered, err = k.host.SaveRetry(w.from, query.Selector, query.retry, &retry); err != nil {
			return err
		}
		// A cancellation that has asked this station before the retry did could not learn of it.
		if reply.isCancelled, err = k.host.IsCancelled(query.Selector, &retry); err != nil {
			return err
		}
	}
	linked := action{tags: slices.Clone(query.Tags)}
	for index := range states {
		linked.addTags(states[index].Tags)
	}
	w.tags = linked.tags
	k.sendAnswer(w, reply, states)
	return nil
}

func (k *Checker) sendAnswer(w *watch, template answer, states []State) {
	k.lastSerial++
	template.serial = k.lastSerial
	for _, message := range w.query.encodeParts(template, states) {
		k.host.Send(w.from, message, true)
	}
}
