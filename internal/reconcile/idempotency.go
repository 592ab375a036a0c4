package reconcile

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// This file finds the decision that a repeated request has already opened. The members' votes keep a repeat
// from switching twice in any case, but the caller then gets a NO-GO. So an initiator that may have lost
// keys with its disk asks the members first.

// inquiry asks the members of a request whether one holds a decision with its key.
type inquiry struct {
	tag decision.Tag
	// unasked is in random order, and asked holds the members that have not answered.
	unasked, asked []fleet.StationID
	denialCount    int
	// first is the decision that a member holds, or nil.
	first  *decision.Spec
	isDone bool
	doneAt time.Duration
	timer  clock.Timer
}

// selectAttempt returns, of the attempts opened with the key of tag, the first that may have GO, else the last, else nil.
func selectAttempt(attempts []*decision.Record, tag decision.Tag) (selected *decision.Record) {
	for _, attempt := range attempts {
		if slices.Contains(attempt.Spec.ListOwnTags(), tag) && (selected == nil || selected.Group == protocol.GroupAllNoGo) {
			selected = attempt
		}
	}
	return selected
}

// loadKeyOwner returns the attempt that this station stored with key, unless that is live. It finds what
// listAttempts does not: a record of disk format 1.
func (r *Reconciler) loadKeyOwner(key string) (*decision.Record, error) {
	if key == "" {
		return nil, nil
	}
	owner, err := loadResult(r, query{kind: queryKey, text: key}, func(archive decision.Archive) (*decision.Record, error) {
		id, found, err := archive.FindIdempotencyKey(key)
		if err != nil || !found {
			return nil, err
		}
		return fetchRecord(archive, id)
	})
	if owner == nil || isRefused(owner) || r.host.IsLive(owner.Spec.ID) {
		return nil, err
	}
	return owner, nil
}

// FindRepeat returns the decision that the key of draft has opened, or nil. draft needs its members and an
// ID with the key's digest. A result that came from another member may have only its Spec.
func (r *Reconciler) FindRepeat(now clock.Now, draft *decision.Record) (*decision.Record, error) {
	tag := draft.Spec.GetOwnTag()
	attempts, listErr := r.listAttempts(tag)
	owner, ownerErr := r.loadKeyOwner(draft.IdempotencyKey)
	known := cmp.Or(selectAttempt(attempts, tag), owner)
	switch err := cmp.Or(listErr, ownerErr); {
	case known != nil && known.Group != protocol.GroupAllNoGo:
		return known, nil
	case err != nil:
		return nil, err
	case known != nil && known.Reason != decision.ReasonDuplicate:
		return known, nil
	case known == nil && (!r.hasEarlierDisk || now.Wall.Sub(r.lostBefore) > inquiryPeriod):
		return nil, nil
	}
	switch q := r.inquiries[tag]; {
	case q == nil && len(r.inquiries) >= maxInquiries:
		return nil, newBusyError("checked for a repeated idempotency key", maxInquiries)
	case q == nil:
		r.startInquiry(now, tag, draft.Spec.Members)
	case q.first != nil:
		return &decision.Record{Spec: *q.first}, nil
	case q.isDone:
		return known, nil
	}
	return nil, decision.ErrPending
}

func (r *Reconciler) startInquiry(now clock.Now, tag decision.Tag, members []fleet.StationID) {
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

// answerKeyRequest discloses only a spec, and only to one of its members.
func (r *Reconciler) answerKeyRequest(from fleet.StationID, tag decision.Tag) error {
	attempts, err := r.listStoredAttempts(tag)
	if err != nil {
		return err
	}
	attempts = slices.DeleteFunc(attempts, func(attempt *decision.Record) bool {
		return attempt.Reason == decision.ReasonDuplicate || getMember(&attempt.Spec, from) == 0
	})
	answer := keyMessage{tag: tag}
	if first := selectAttempt(attempts, tag); first != nil {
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
		id := q.first.ID
		if id.Initiator() == r.config.Self && r.predatesStart(id) && !r.predatesLoss(id) {
			r.declareDiskLost(now)
		}
		if r.predatesStart(id) {
			r.addFetchedSpec(now, from, &memberState{spec: q.first})
		} else {
			// Only the member's state distinguishes a missed proposal from a lost record that a slow clock dates after the start.
			r.addLookupSource(now, id, from)
		}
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
