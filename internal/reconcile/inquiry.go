package reconcile

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// inquiryKind says which decision an inquiry looks for.
type inquiryKind uint8

const (
	// inquiryKey looks for the decision of a key.
	inquiryKey inquiryKind = iota
	// inquiryAction looks for an attempt of an action that may switch.
	inquiryAction
	// inquiryID looks for the spec of an ID. The members of the question are only a guess.
	inquiryID
)

// inquiry asks the members of spec about it.
type inquiry struct {
	// tag identifies the question in its messages.
	tag  decision.Tag
	spec *decision.Spec
	kind inquiryKind
	// retries holds those of askMembers for which no member has answered.
	retries []decision.Attempt
	// unasked is in random order, and asked holds the members that have not answered.
	unasked, asked []fleet.StationID
	// denialCount counts only the denials with keyMessage.isComplete.
	denialCount int
	// found is the first answer that names a decision.
	found  keyMessage
	isDone bool
	doneAt time.Duration
	timer  clock.Timer
}

// mayLackAttempts reports whether the station knows of a disk loss that may have erased a record within retention.
func (r *Reconciler) mayLackAttempts(now clock.Now) bool {
	return r.hasEarlierDisk && r.isDiskRecent(now)
}

func (r *Reconciler) isDiskRecent(now clock.Now) bool {
	return now.Wall.Sub(r.lostBefore) <= r.config.Retention
}

// askMembers returns the answer that names a decision, or else the zero keyMessage. GO needs every member's
// YES, so one complete disk, this station's or another's, proves that the group has no other GO. Without
// that proof the error is decision.CodeTimeout. Each of retries leaves this station out, and needs an answer from its own group.
func (r *Reconciler) askMembers(now clock.Now, spec *decision.Spec, kind inquiryKind, retries ...decision.Attempt) (keyMessage, error) {
	digest := sha256.Sum256(spec.AppendBody(slices.Clone(spec.ID[:])))
	tag := decision.Tag(digest[:])
	q := r.inquiries[tag]
	switch {
	case q == nil && len(r.inquiries) >= maxInquiries:
		return keyMessage{}, decision.NewRetryError(decision.CodeUnavailable, "the limit of %d actions being looked up at their members at once is reached", maxInquiries)
	case q == nil:
		r.startInquiry(now, &inquiry{tag: tag, spec: new(*spec), kind: kind, retries: retries})
		return keyMessage{}, decision.ErrPending
	case !q.isDone:
		return keyMessage{}, decision.ErrPending
	}
	isUnproven := q.found.id.IsZero() && q.denialCount == 0 && len(q.asked)+len(q.unasked) > 0 && r.mayLackAttempts(now)
	if kind != inquiryKey || isUnproven {
		// Only the calls that are waiting now may share a result that the next inquiry can change.
		r.timers.Expedite(&q.timer, now.Mono+batchingDelay)
	}
	if kind == inquiryID && q.found.id.IsZero() && slices.Contains(q.asked, spec.ID.Initiator()) {
		return keyMessage{}, decision.NewRetryError(decision.CodeUnavailable, "the proposal of decision %s has not arrived, and its initiator did not answer within %v", spec.ID, inquiryTimeout)
	}
	if isUnproven && kind != inquiryID {
		return keyMessage{}, decision.NewError(decision.CodeTimeout, "",
			"the station has lost its disk, and the members that may hold an earlier decision of this action did not answer within %v; that decision may have switched", inquiryTimeout)
	}
	if q.found.id.IsZero() && len(q.retries) > 0 {
		return keyMessage{}, decision.NewError(decision.CodeTimeout, "", "no member of the retry %s answered within %v; it may have switched", q.retries[0].ID, inquiryTimeout)
	}
	return q.found, nil
}

func (r *Reconciler) startInquiry(now clock.Now, q *inquiry) {
	stations := slices.Clone(q.spec.Members)
	for _, retry := range q.retries {
		stations = append(stations, retry.Members...)
	}
	slices.Sort(stations)
	q.unasked = slices.DeleteFunc(slices.Compact(stations), func(station fleet.StationID) bool {
		return station == r.config.Self || !r.host.HasStation(station)
	})
	r.config.Random.Shuffle(len(q.unasked), func(i, j int) { q.unasked[i], q.unasked[j] = q.unasked[j], q.unasked[i] })
	q.timer.Fire = func(now clock.Now) { r.advanceInquiry(now, q) }
	q.doneAt, r.inquiries[q.tag] = now.Mono+inquiryTimeout, q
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
		if q.kind != inquiryKey || len(q.asked) > 0 && q.denialCount == 0 {
			count = len(q.unasked)
		}
		q.asked, q.unasked = append(q.asked, q.unasked[:count]...), q.unasked[count:]
		for index, station := range q.asked {
			request := keyMessage{tag: q.tag, isForAction: q.kind == inquiryAction, id: q.spec.ID, spec: q.spec}
			if q.kind == inquiryID || q.kind == inquiryAction && index >= targetCount && getMember(q.spec, station) != 0 {
				// A spec for each member of a large group would exceed the budget for control messages.
				request.spec = nil
			}
			r.host.Send(station, encodeKeyMessage(messageKeyRequest, request))
		}
		r.timers.Set(&q.timer, min(now.Mono+minRetryDelay, q.doneAt))
	}
}

func (r *Reconciler) finishInquiry(now clock.Now, q *inquiry) {
	q.isDone, r.reads.isRetryDue = true, true
	// The repeated call may have to wait for a read first.
	r.timers.Set(&q.timer, now.Mono+readTimeout+resultLifetime)
}

func (r *Reconciler) answerKeyRequest(now clock.Now, from fleet.StationID, request keyMessage) (err error) {
	spec := request.spec
	if spec == nil {
		if record, err := r.loadRecord(request.id); err != nil {
			return err
		} else if record != nil {
			spec = &record.Spec
		}
	}
	answer := keyMessage{tag: request.tag}
	if spec != nil && getMember(spec, from) != 0 {
		answer.isComplete = !r.mayLackAttempts(now)
		switch {
		case request.isForAction:
			err = r.addSwitchingAttempt(&answer, spec, from)
		case request.spec == nil:
			answer.id, answer.spec = spec.ID, spec
		default:
			err = r.addKeyOwner(&answer, spec, from)
		}
	}
	if err == nil {
		r.host.Send(from, encodeKeyMessage(messageKeyAnswer, answer))
	}
	return err
}

func (r *Reconciler) addSwitchingAttempt(answer *keyMessage, spec *decision.Spec, receiver fleet.StationID) error {
	attempts, err := r.ListSwitchingAttempts(spec)
	for _, attempt := range attempts {
		if !answer.excludesReceiver {
			answer.id, answer.excludesReceiver = attempt.Spec.ID, getMember(&attempt.Spec, receiver) == 0
		}
	}
	return err
}

// addKeyOwner discloses only a saved spec, and only to one of its members.
func (r *Reconciler) addKeyOwner(answer *keyMessage, spec *decision.Spec, receiver fleet.StationID) error {
	owners, err := listKeyOwners(spec.ListOwnTags(), r.listStoredAttempts)
	owners = slices.DeleteFunc(owners, func(owner *decision.Record) bool {
		return owner.Reason == decision.ReasonDuplicate || getMember(&owner.Spec, receiver) == 0
	})
	if first := selectAttempt(owners); first != nil {
		answer.id, answer.spec = first.Spec.ID, &first.Spec
	}
	return err
}

func (r *Reconciler) receiveKeyAnswer(now clock.Now, from fleet.StationID, answer keyMessage) {
	q := r.inquiries[answer.tag]
	if q == nil || !q.found.id.IsZero() || !slices.Contains(q.asked, from) {
		return
	}
	q.asked = slices.DeleteFunc(q.asked, func(station fleet.StationID) bool { return station == from })
	q.retries = slices.DeleteFunc(q.retries, func(retry decision.Attempt) bool { return slices.Contains(retry.Members, from) })
	if !answer.id.IsZero() {
		q.found = answer
	} else if answer.isComplete {
		q.denialCount++
	}
	if answer.spec != nil && q.kind == inquiryKey {
		r.recoverKeyOwner(now, from, answer.spec)
	}
	if !answer.id.IsZero() || q.kind == inquiryKey && q.denialCount >= targetCount || len(q.asked)+len(q.unasked) == 0 {
		r.finishInquiry(now, q)
	}
}

// recoverKeyOwner fetches a decision that the member from holds, unless this station has it or may have pruned it.
func (r *Reconciler) recoverKeyOwner(now clock.Now, from fleet.StationID, spec *decision.Spec) {
	id := spec.ID
	if held, err := r.findEntry(now, id); held != nil || err != nil || r.host.IsLive(id) || r.isExpired(now, id) {
		return
	}
	// The initiator saves a decision before it proposes it, so the disk has lost that write.
	if id.Initiator() == r.config.Self && r.predatesStart(id) && !r.predatesLoss(id) {
		r.declareDiskLost(now)
	}
	if r.predatesStart(id) {
		r.addFetchedSpec(now, from, &memberState{spec: spec})
	} else {
		// Only the member's state distinguishes a missed proposal from a lost record that a slow clock dates after the start.
		r.addLookupSource(now, id, from)
	}
	r.addListSource(now, from)
}
