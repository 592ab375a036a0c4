package reconcile

import (
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// An initiator can lose its idempotency keys with its disk, and need not know it. A decision that
// executes is on every member's disk, under an ID that holds a digest of the key. So each member refuses
// a second decision with that key, which is the guarantee. An initiator that suspects a loss also asks
// the members first, so that the repeated call returns the first decision instead of a NO-GO.

// inquiry asks the members of a request whether one holds a decision with its key.
type inquiry struct {
	tag decision.KeyTag
	// unasked is in random order, and asked holds the members that have not answered.
	unasked, asked []fleet.StationID
	denialCount    int
	// first is the decision that a member holds, or nil.
	first  *decision.Spec
	isDone bool
	doneAt time.Duration
	timer  clock.Timer
}

// isAttempt is false for a decision that did not take its key: its opening call failed, or it repeated another.
func isAttempt(record *decision.Record) bool {
	return record.Reason != decision.ReasonRefused && record.Reason != decision.ReasonDuplicate
}

// listAttempts returns the unexpired records that hold tag's key, oldest first.
func (r *Reconciler) listAttempts(now clock.Now, tag decision.KeyTag) ([]*decision.Record, error) {
	records, err := loadResult(r, query{kind: queryKeyTag, tag: tag}, func(archive decision.Archive) (records []*decision.Record, err error) {
		ids, err := archive.ListSameKey(tag.ToID())
		for i := 0; i < len(ids) && err == nil; i++ {
			var record *decision.Record
			if record, err = fetchRecord(archive, ids[i]); record != nil {
				records = append(records, record)
			}
		}
		return records, err
	})
	return slices.DeleteFunc(slices.Clone(records), func(record *decision.Record) bool {
		return !isAttempt(record) || r.isExpired(now, record.Spec.ID)
	}), err
}

// findAttempt returns the first record with tag's key that may have executed, else the last one, else nil.
func (r *Reconciler) findAttempt(now clock.Now, tag decision.KeyTag) (attempt *decision.Record, err error) {
	attempts, err := r.listAttempts(now, tag)
	for _, attempt = range attempts {
		if attempt.Group != protocol.GroupAllNoGo {
			break
		}
	}
	return attempt, err
}

// ListDuplicates returns the other decisions with the initiator and idempotency key of id that have
// executed or still may. While there is one, the station must not vote YES in id.
func (r *Reconciler) ListDuplicates(now clock.Now, id decision.ID) (duplicates []decision.ID, err error) {
	if !id.HasKey() {
		return nil, nil
	}
	attempts, err := r.listAttempts(now, id.GetKeyTag())
	for _, attempt := range attempts {
		if attempt.Spec.ID != id && attempt.Group != protocol.GroupAllNoGo {
			duplicates = append(duplicates, attempt.Spec.ID)
		}
	}
	return duplicates, err
}

// FindRepeat returns the decision that this station opened with key, or nil. members are those of the
// repeated request. A record that was lost with the disk has no IdempotencyKey, and may have only its Spec.
func (r *Reconciler) FindRepeat(now clock.Now, key string, members []fleet.StationID) (*decision.Record, error) {
	own, err := loadResult(r, query{kind: queryKey, text: key}, func(archive decision.Archive) (*decision.Record, error) {
		id, found, err := archive.FindIdempotencyKey(key)
		if err != nil || !found {
			return nil, err
		}
		return fetchRecord(archive, id)
	})
	if err != nil || own != nil && isAttempt(own) {
		return own, err
	}
	if own != nil && own.Reason == decision.ReasonRefused {
		own = nil
	}
	tag := decision.NewKeyTag(r.config.Self, key)
	if recovered, err := r.findAttempt(now, tag); err != nil || recovered != nil {
		return recovered, err
	}
	if own == nil && (!r.hasEarlierDisk || now.Wall.Sub(r.lostBefore) > inquiryPeriod) {
		return nil, nil
	}
	switch q := r.inquiries[tag]; {
	case q == nil && len(r.inquiries) >= maxInquiries:
		return nil, newBusyError("checked for a repeated idempotency key", maxInquiries)
	case q == nil:
		r.startInquiry(now, tag, members)
	case q.first != nil:
		return &decision.Record{Spec: *q.first}, nil
	case q.isDone:
		return own, nil
	}
	return nil, decision.ErrPending
}

func (r *Reconciler) startInquiry(now clock.Now, tag decision.KeyTag, members []fleet.StationID) {
	q := &inquiry{tag: tag, doneAt: now.Mono + inquiryTimeout}
	q.unasked = slices.DeleteFunc(slices.Clone(members), func(station fleet.StationID) bool { return station == r.config.Self })
	r.config.Random.Shuffle(len(q.unasked), func(i, j int) { q.unasked[i], q.unasked[j] = q.unasked[j], q.unasked[i] })
	q.timer.Fire = func(now clock.Now) { r.advanceInquiry(now, q) }
	r.inquiries[tag] = q
	r.timers.Set(&q.timer, now.Mono)
}

func (r *Reconciler) advanceInquiry(now clock.Now, q *inquiry) {
	switch {
	case q.isDone:
		delete(r.inquiries, q.tag)
	case now.Mono >= q.doneAt:
		r.finishInquiry(now, q)
	default:
		count := min(targetCount, len(q.unasked))
		q.asked, q.unasked = append(q.asked, q.unasked[:count]...), q.unasked[count:]
		for _, station := range q.asked {
			r.host.Send(station, encodeKeyMessage(messageKeyRequest, keyMessage{tag: q.tag}))
		}
		r.timers.Set(&q.timer, min(now.Mono+minRetryDelay, q.doneAt))
	}
}

func (r *Reconciler) finishInquiry(now clock.Now, q *inquiry) {
	q.isDone, r.reads.isRetryDue = true, true
	// The repeated call may have to wait for a read first.
	r.timers.Set(&q.timer, now.Mono+readTimeout+resultLifetime)
}

// answerKeyRequest discloses only a spec, and only to its initiator.
func (r *Reconciler) answerKeyRequest(now clock.Now, from fleet.StationID, tag decision.KeyTag) error {
	if tag.ToID().Initiator() != from {
		return nil
	}
	first, err := r.findAttempt(now, tag)
	if err != nil {
		return err
	}
	answer := keyMessage{tag: tag}
	if first != nil {
		answer.spec = &first.Spec
	}
	r.host.Send(from, encodeKeyMessage(messageKeyAnswer, answer))
	return nil
}

func (r *Reconciler) receiveKeyAnswer(now clock.Now, from fleet.StationID, answer keyMessage) {
	q := r.inquiries[answer.tag]
	if q == nil || q.first != nil || !slices.Contains(q.asked, from) {
		return
	}
	q.asked = slices.DeleteFunc(q.asked, func(station fleet.StationID) bool { return station == from })
	if q.first = answer.spec; q.first == nil {
		q.denialCount++
	} else {
		// The initiator saves a decision before it proposes it, so the disk has lost that write.
		if id := q.first.ID; r.predatesStart(id) && !r.predatesLoss(id) {
			r.declareDiskLost(now)
		}
		r.addFetchedSpec(now, from, &memberState{spec: q.first})
		r.addListSource(now, from)
	}
	if q.first != nil || q.denialCount >= targetCount || len(q.asked)+len(q.unasked) == 0 {
		r.finishInquiry(now, q)
	}
}

// checkFirstRecord looks, once, for a record from before the loss. A station's first disk has none.
func (r *Reconciler) checkFirstRecord() {
	if r.isFirstRecordChecked {
		return
	}
	page, err := loadResult(r, query{kind: queryFirst}, idScan{maxScanned: 1, maxIDs: 1}.fetchPage)
	r.isFirstRecordChecked = !errors.Is(err, decision.ErrPending)
	r.hasEarlierDisk = r.hasEarlierDisk || len(page.ids) > 0 && r.predatesLoss(page.ids[0])
}
