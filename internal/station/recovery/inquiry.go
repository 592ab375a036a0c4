package recovery

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

const (
	// extraQuorumTime follows inquiryTimeout while a needed answer is missing. It allows for slow and lossy links.
	extraQuorumTime = 7 * minRetryDelay
	// maxUrgentInquiries at once are exempt from the budget for control messages, which one round in a large group exceeds.
	maxUrgentInquiries = 8
	// maxAnswerAttempts keeps an answer within MaxMessageBytes.
	maxAnswerAttempts = 2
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
	// inquiryCancellation is an inquiryAction that looks only for the attempts that leave this station out.
	inquiryCancellation
	// inquiryKeyQuorum is an inquiryKey whose denial needs a quorum, since a retry of the decision may have left this station out.
	inquiryKeyQuorum
	// inquiryDigest is an inquiryID at the initiator, for the digest of the request.
	inquiryDigest
)

func (k inquiryKind) isForAction() bool { return k == inquiryAction || k == inquiryCancellation }

func (k inquiryKind) isForKey() bool { return k == inquiryKey || k == inquiryKeyQuorum }

// inquiry asks the members of spec about it.
type inquiry struct {
	// tag identifies the question in its messages.
	tag  decision.Tag
	spec *decision.Spec
	kind inquiryKind
	// attempts has all that this station has heard of the action.
	attempts []decision.Attempt
	// wasOpen means that the cancellation has ended spec, and isLone that it needs no quorum.
	wasOpen, isLone bool
	// cancelledAt is set for inquiryCancellation.
	cancelledAt time.Time
	// memberStartTime, unless zero, is the latest time that the answers prove a member's clock to have reached at startedAt.
	memberStartTime time.Time
	// hasRetry means that this station holds a retry of a decision of the key, so it does not count in a quorum.
	hasRetry bool
	// lackingSpec holds the members that have no record of spec.
	lackingSpec []fleet.StationID
	isUrgent    bool
	// unasked is in random order, and asked holds the members that have not answered.
	unasked, asked []fleet.StationID
	// nonMembers has the stations beside the members that may hold the decision of a key, and have not answered. Their denial proves nothing.
	nonMembers []fleet.StationID
	// isIntact has each station that has answered, with false if it has lost its disk since the decision.
	isIntact map[fleet.StationID]bool
	// responders, unless nil, has the stations that answered the first round, in order of ID. The second round is then running.
	responders []fleet.StationID
	// firstRound, unless nil, is the isIntact of a first round that every target has answered. The second round is then
	// only for an initiator that nobody has named, and its silence, as that of an earlier version, is no error.
	firstRound map[fleet.StationID]bool
	// mayLackTargets means that an attempt may have a member which this station cannot ask, or has not been told of.
	mayLackTargets bool
	// denialCount counts only the denials with keyMessage.isComplete.
	denialCount int
	// found is the first answer that names a decision.
	found  keyMessage
	isDone bool
	// hasLaterCall means that a call waits for the end of the result's lifetime.
	hasLaterCall bool
	// startedAt is in a question the earliest start of an inquiry whose denial the caller accepts.
	startedAt time.Duration
	doneAt    time.Duration
	timer     clock.Timer
}

// inquiryResult is the answer that an inquiry has found, and inquiry.responders.
type inquiryResult struct {
	keyMessage
	responders []fleet.StationID
	// memberTime, unless zero, is the present time by a member's clock that was over MaxClockError ahead of inquiry.cancelledAt.
	memberTime time.Time
}

// mayLackAttempts reports whether the station knows of a disk loss that may have erased a record within retention.
func (r *Reconciler) mayLackAttempts(now clock.Now) bool {
	return r.hasEarlierDisk && r.isDiskRecent(now) || r.hasDroppedRecords(now)
}

// MayLackAttemptsOf is mayLackAttempts for the action of spec, unless that is nil.
func (r *Reconciler) MayLackAttemptsOf(now clock.Now, spec *decision.Spec) bool {
	if spec == nil {
		return r.mayLackAttempts(now)
	}
	known, _ := r.listKnownAttempts(spec) // The search for a switching attempt returns the same error.
	return r.mayHaveLostAttempt(spec.ID, append(known, decision.NewAttempt(spec)))
}

func (r *Reconciler) isDiskRecent(now clock.Now) bool {
	return now.Wall.Sub(r.lostBefore) <= r.config.Retention
}

// askMembers returns the answer that names a decision, or else one that names none. Silence is no proof: see checkDenial.
func (r *Reconciler) askMembers(now clock.Now, question inquiry) (inquiryResult, error) {
	encoded := append([]byte{byte(question.kind), encodeFlag(question.wasOpen, byte(1)), encodeFlag(question.isLone, byte(1))}, question.spec.ID[:]...)
	digest := sha256.Sum256(appendTime(question.spec.AppendBody(encoded), question.cancelledAt))
	question.tag, question.spec = decision.Tag(digest[:]), new(*question.spec)
	q := r.inquiries[question.tag]
	switch {
	case q == nil && len(r.inquiries) >= maxInquiries && question.isLone:
		return inquiryResult{}, nil
	case q == nil && len(r.inquiries) >= maxInquiries:
		return inquiryResult{}, decision.NewRetryError(decision.CodeUnavailable, "the limit of %d actions being looked up at their members at once is reached", maxInquiries)
	case q == nil:
		r.startInquiry(now, &question)
		return inquiryResult{}, decision.ErrPending
	case !q.isDone:
		return inquiryResult{}, decision.ErrPending
	case q.startedAt < question.startedAt && q.found.id.IsZero():
		// The members may have answered before the call began, so it waits for the next inquiry.
		q.hasLaterCall = true
		r.timers.Expedite(&q.timer, now.Mono+batchingDelay)
		return inquiryResult{}, decision.ErrPending
	}
	if q.responders != nil {
		q.attempts = append(q.attempts, question.attempts...) // This station may have saved a retry during the inquiry.
	}
	answer, err := inquiryResult{keyMessage: q.found, responders: q.responders}, r.checkDenial(now, q)
	if r.isCancellationEarly(q.cancelledAt, q.memberStartTime) {
		answer.memberTime = q.memberStartTime.Add(now.Mono - q.startedAt)
	}
	if !q.kind.isForKey() || err != nil {
		// Only the calls that are waiting now may share a result that the next inquiry can change.
		r.timers.Expedite(&q.timer, now.Mono+batchingDelay)
	}
	if q.kind == inquiryID {
		answer.isLost = slices.ContainsFunc(q.spec.Members, func(station fleet.StationID) bool {
			isIntact, hasAnswered := q.isIntact[station]
			return hasAnswered && !isIntact
		})
	}
	if answer.lastAttempts = selectLastAttemptsWithout(r.config.Self, q.attempts); q.isLone {
		return answer, nil
	}
	return answer, err
}

// checkDenial returns an error if q has found no decision, and a silent station may hold one.
func (r *Reconciler) checkDenial(now clock.Now, q *inquiry) error {
	isSilent := func(station fleet.StationID) bool {
		_, hasAnswered := q.isIntact[station]
		return !hasAnswered
	}
	isIntact := func(station fleet.StationID) bool { return q.isIntact[station] }
	switch {
	case q.found.id.IsZero() && q.kind == inquiryKeyQuorum && len(q.nonMembers) > 0 && !slices.ContainsFunc(q.spec.Members, isIntact):
		return decision.NewError(decision.CodeTimeout, "", "no known member answers from an intact disk, and a silent station may be a renamed member with an earlier decision of its key")
	case !q.found.id.IsZero() || len(q.asked)+len(q.unasked) == 0:
		return nil
	case q.kind == inquiryID && slices.Contains(q.asked, q.spec.ID.Initiator()):
		return decision.NewRetryError(decision.CodeUnavailable, "the proposal of decision %s has not arrived, and its initiator does not answer", q.spec.ID)
	case q.kind != inquiryID && q.denialCount == 0 && r.mayLackAttempts(now):
		// GO needs every member's YES, so one complete disk proves that the group has no other GO.
		return decision.NewError(decision.CodeTimeout, "", "the station has lost its disk, and the members that may hold an earlier decision of this action do not answer")
	case q.kind == inquiryKeyQuorum && !decision.HasKeyQuorum(q.spec.Members, countUnknownMembers(q.spec), isIntact):
		return decision.NewError(decision.CodeTimeout, "", "too few members answer to rule out an earlier decision with its key")
	}
	if err := decision.CheckQuorum(q.attempts, func(station fleet.StationID) bool { return isSilent(station) && r.host.HasStation(station) }, isIntact); err != nil {
		return err
	}
	for _, retry := range selectLastAttemptsWithout(r.config.Self, q.attempts) {
		if len(slices.DeleteFunc(slices.Clone(retry.Members), isSilent)) == 0 {
			return decision.NewError(decision.CodeTimeout, "", "no member of the retry %s answers; it may have switched", retry.ID)
		}
	}
	for _, retry := range selectRetriesWithout(q.attempts, r.config.Self) {
		// An attempt that has failed at every member can be retried, and may still have moved devices.
		if q.kind == inquiryAction && slices.ContainsFunc(retry.Members, r.host.HasStation) && len(slices.DeleteFunc(slices.Clone(retry.Members), isSilent)) == 0 {
			return decision.NewError(decision.CodeTimeout, "", "no member of the retry %s answers; it may have moved equipment", retry.ID)
		}
	}
	for _, retry := range selectOwnRetries(r.config.Self, q.spec.ID, q.attempts) {
		if r.predatesLoss(retry.ID) && !slices.ContainsFunc(retry.Members, isIntact) && slices.ContainsFunc(retry.Members, isSilent) {
			return decision.NewError(decision.CodeTimeout, "", "the station has lost its record of the retry %s, and no other member of it answers; it may have switched", retry.ID)
		}
	}
	return nil
}

func sharesTag(attempt *decision.Attempt, spec *decision.Spec) bool {
	return slices.ContainsFunc(spec.ListTags(), func(tag decision.Tag) bool { return slices.Contains(attempt.Tags, tag) })
}

// selectOwnRetries returns the last retries of attempts, other than ended, that include station.
func selectOwnRetries(station fleet.StationID, ended decision.ID, attempts []decision.Attempt) []decision.Attempt {
	// No attempt includes the station ID zero.
	return slices.DeleteFunc(selectLastAttemptsWithout(0, attempts), func(attempt decision.Attempt) bool {
		return attempt.ID == ended || attempt.RetryOf.IsZero() || !slices.Contains(attempt.Members, station)
	})
}

func (r *Reconciler) countUrgentInquiries() (count int) {
	for _, q := range r.inquiries {
		count += encodeFlag(q.isUrgent && !q.isDone, 1)
	}
	return count
}

// mayHaveLostAttempt reports whether the disk may have lost writes since the creation of id, or of an attempt that attempts names.
func (r *Reconciler) mayHaveLostAttempt(id decision.ID, attempts []decision.Attempt) bool {
	mayBeLost := func(id decision.ID) bool { return r.predatesLoss(id) || id.CreatedAt().Before(r.reads.droppedUntil) }
	return mayBeLost(id) || slices.ContainsFunc(attempts, func(attempt decision.Attempt) bool {
		return mayBeLost(attempt.ID) || !attempt.RetryOf.IsZero() && mayBeLost(attempt.RetryOf)
	})
}

func (r *Reconciler) startInquiry(now clock.Now, q *inquiry) {
	q.isIntact = map[fleet.StationID]bool{r.config.Self: !r.mayHaveLostAttempt(q.spec.ID, q.attempts)}
	if q.kind.isForKey() {
		q.isIntact[r.config.Self] = !r.mayLackAttempts(now) && !q.hasRetry
	}
	if q.kind == inquiryKey {
		q.nonMembers = slices.Clone(r.config.Centres)
	} else if q.kind == inquiryKeyQuorum && countUnknownMembers(q.spec) > 0 {
		q.nonMembers = r.listRenamingCandidates(q.spec)
	}
	r.addInquiryTargets(q, q.spec.Members)
	for _, attempt := range q.attempts {
		r.addInquiryTargets(q, attempt.Members)
	}
	r.config.Random.Shuffle(len(q.unasked), func(i, j int) { q.unasked[i], q.unasked[j] = q.unasked[j], q.unasked[i] })
	if q.kind == inquiryAction {
		r.host.LogActionAnswer(now, q.spec)
	}
	q.timer.Fire = func(now clock.Now) { r.advanceInquiry(now, q) }
	q.startedAt, q.doneAt, r.inquiries[q.tag] = now.Mono, now.Mono+inquiryTimeout, q
	r.timers.Set(&q.timer, now.Mono)
}

// listRenamingCandidates returns the nearest stations that may be a member of question under another name.
func (r *Reconciler) listRenamingCandidates(question *decision.Spec) []fleet.StationID {
	stations := slices.DeleteFunc(slices.Clone(r.host.ListStations()), func(station fleet.StationID) bool {
		return getMember(question, station) != 0 || r.isCentre(station)
	})
	return stations[:min(len(stations), protocol.MaxMembers)]
}

// awaitsNonMembers reports whether the answer of an outsider can still change the result of q.
func (q *inquiry) awaitsNonMembers() bool {
	return len(q.nonMembers) > 0 && (q.kind != inquiryKey || q.denialCount == 0)
}

// askNonMembers asks a centre about the group as it is, and any other station about the group with itself as an unknown member.
func (r *Reconciler) askNonMembers(q *inquiry) {
	for _, station := range q.nonMembers {
		spec := *q.spec
		if q.kind == inquiryKeyQuorum {
			spec.Members, spec.Rounds = slices.Sorted(slices.Values(append(slices.Clone(spec.Members), station))), spec.Rounds-1
		}
		r.sendKeyMessage(station, encodeKeyMessage(messageKeyRequest, keyMessage{tag: q.tag, id: spec.ID, spec: &spec, isUrgent: q.isUrgent}), q.isUrgent)
	}
}

// receiveOutsiderAnswer takes a centre's spec only for the comparison with the request. A read of the decision fetches it.
func (r *Reconciler) receiveOutsiderAnswer(now clock.Now, from fleet.StationID, q *inquiry, answer keyMessage) {
	q.nonMembers = slices.DeleteFunc(q.nonMembers, func(station fleet.StationID) bool { return station == from })
	if answer.spec != nil && (answer.id.Initiator() != r.config.Self || r.predatesStart(answer.id)) {
		if q.found = answer; !r.isCentre(from) {
			r.recoverKeyOwner(now, from, answer.spec)
		}
	}
	if !q.found.id.IsZero() || len(q.asked)+len(q.unasked) == 0 && !q.awaitsNonMembers() {
		r.finishInquiry(now, q)
	}
}

func (r *Reconciler) addInquiryTargets(q *inquiry, stations []fleet.StationID) {
	for _, station := range stations {
		if _, hasAnswered := q.isIntact[station]; !hasAnswered && r.host.HasStation(station) && !slices.Contains(q.asked, station) && !slices.Contains(q.unasked, station) {
			q.unasked = append(q.unasked, station)
		}
	}
}

func (r *Reconciler) advanceInquiry(now clock.Now, q *inquiry) {
	if q.firstRound != nil && now.Mono >= q.doneAt {
		q.isIntact, q.asked, q.unasked = q.firstRound, nil, nil
	}
	doneAt := q.doneAt
	if (q.kind.isForAction() || q.kind == inquiryKeyQuorum) && !q.isLone && q.firstRound == nil && r.checkDenial(now, q) != nil {
		doneAt += extraQuorumTime
	} else if q.kind == inquiryKey && r.checkDenial(now, q) != nil {
		// An opening call waits only as long as slow links need.
		doneAt += min(max(r.host.BoundRoundTrip(q.spec.Members)-minRetryDelay, 0), extraQuorumTime)
	}
	switch {
	case q.isDone:
		delete(r.inquiries, q.tag)
		r.reads.isRetryDue = r.reads.isRetryDue || q.hasLaterCall
	case now.Mono >= doneAt && q.kind == inquiryAction && q.responders == nil && len(q.asked)+len(q.unasked) > 0 && r.checkDenial(now, q) == nil:
		r.startDenialRound(now, q)
	case now.Mono >= doneAt, q.kind == inquiryKeyQuorum && len(q.unasked) == 0 && !q.awaitsNonMembers() && r.checkDenial(now, q) == nil:
		// A refusal waits one round for the members beyond a quorum, whose disks may all be new.
		r.finishInquiry(now, q)
	default:
		count := min(targetCount, len(q.unasked))
		if q.kind != inquiryKey || len(q.asked) > 0 && q.denialCount == 0 {
			count = len(q.unasked)
		}
		q.asked, q.unasked = append(q.asked, q.unasked[:count]...), q.unasked[count:]
		if r.sendKeyRequests(q, q.asked); q.kind == inquiryAction {
			// A centre may hold the only reachable evidence of a switch that a disk has lost unnoticed.
			r.sendKeyRequests(q, r.config.Centres)
		}
		if q.awaitsNonMembers() {
			r.askNonMembers(q)
		}
		r.timers.Set(&q.timer, min(now.Mono+minRetryDelay, doneAt))
	}
}

// startDenialRound asks again, for Host.DenyRetries at a quorum. That meets the quorum of any retry that a silent station has opened.
func (r *Reconciler) startDenialRound(now clock.Now, q *inquiry) {
	self := r.config.Self
	q.responders = slices.Sorted(maps.Keys(q.isIntact))
	if q.doneAt = now.Mono; len(q.asked)+len(q.unasked) == 0 && !q.mayLackTargets {
		q.firstRound, q.doneAt = q.isIntact, now.Mono+inquiryTimeout
	}
	q.isIntact = map[fleet.StationID]bool{self: q.isIntact[self]}
	r.addInquiryTargets(q, q.responders)
	r.advanceInquiry(now, q)
}

func (r *Reconciler) sendKeyRequests(q *inquiry, stations []fleet.StationID) {
	q.isUrgent = q.isUrgent || q.kind != inquiryKey && r.countUrgentInquiries() < maxUrgentInquiries
	request := keyMessage{tag: q.tag, isForAction: q.kind.isForAction(), id: q.spec.ID, isUrgent: q.isUrgent, cancelledAt: q.cancelledAt}
	request.isLost = (q.kind.isForAction() || q.kind == inquiryKey) && !q.isIntact[r.config.Self]
	request.needsDetails = q.kind == inquiryDigest || slices.ContainsFunc(decision.ListEarliestAttempts(q.attempts), func(attempt decision.Attempt) bool { return !attempt.RetryOf.IsZero() })
	if q.responders != nil {
		request.first = &decision.Attempt{Members: q.responders[:min(len(q.responders), protocol.MaxMembers)]}
	}
	for _, station := range stations {
		request.spec = q.spec
		if q.kind == inquiryID || q.kind == inquiryDigest || q.kind.isForAction() && getMember(q.spec, station) != 0 && !slices.Contains(q.lackingSpec, station) {
			// A spec for each member of a large group would fill a slow link.
			request.spec = nil
		}
		r.sendKeyMessage(station, encodeKeyMessage(messageKeyRequest, request), q.isUrgent)
	}
}

func (r *Reconciler) sendKeyMessage(station fleet.StationID, message []byte, isUrgent bool) {
	if isUrgent {
		r.host.SendUrgent(station, message)
	} else {
		r.host.Send(station, message)
	}
}

func (r *Reconciler) finishInquiry(now clock.Now, q *inquiry) {
	q.isDone, r.reads.isRetryDue = true, true
	// The repeated call may have to wait for a read first.
	r.timers.Set(&q.timer, now.Mono+readTimeout+resultLifetime)
}

func (r *Reconciler) answerKeyRequest(now clock.Now, from fleet.StationID, request keyMessage) (err error) {
	spec, record := request.spec, (*decision.Record)(nil)
	if spec == nil {
		if record, err = r.loadRecord(request.id); err != nil {
			return err
		} else if record != nil {
			spec = &record.Spec
		}
	}
	answer := keyMessage{tag: request.tag, isLost: r.predatesLoss(request.id), needsDetails: spec == nil && request.isForAction}
	if spec != nil && getMember(spec, from) != 0 {
		answer.isComplete = !r.mayLackAttempts(now)
		switch {
		case request.isForAction:
			// The attempts are listed once the cancellation is on disk, so it meets each retry here in one order or the other.
			isSaved, saveErr := r.learnCancellation(now, from, spec, decision.Cancellation{Origin: from, At: request.cancelledAt})
			if !isSaved {
				return saveErr // Every answer counts as a saved copy. The sender repeats its request.
			}
			err = r.addSwitchingAttempt(&answer, spec, from, &request)
			if err == nil && answer.id.IsZero() && request.cancelledAt.IsZero() && request.first == nil {
				r.host.LogActionAnswer(now, spec)
			}
			if answer.isForAction = request.first != nil; answer.isForAction && err == nil && answer.id.IsZero() {
				r.host.DenyRetries(now, spec, request.first.Members)
			}
			if r.isCancellationEarly(request.cancelledAt, now.Wall) {
				answer.isForAction, answer.cancelledAt = true, decision.TruncateTime(now.Wall)
			}
		case request.spec == nil && request.needsDetails:
			answer.id, answer.first = spec.ID, encodeRequestDigest(record)
		case request.spec == nil:
			answer.id, answer.spec = spec.ID, spec
		default:
			if err = r.addKeyOwner(&answer, spec, from); err == nil && request.isLost && answer.id.IsZero() {
				answer.id, err = r.findFormat1Decision(spec, from)
			}
		}
	}
	if err == nil {
		r.sendKeyMessage(from, encodeKeyMessage(messageKeyAnswer, answer), request.isUrgent)
	}
	return err
}

func (r *Reconciler) addSwitchingAttempt(answer *keyMessage, spec *decision.Spec, receiver fleet.StationID, request *keyMessage) error {
	attempts, err := r.ListSwitchingAttempts(spec)
	if len(attempts) > 0 {
		answer.id = attempts[0].Spec.ID
	} else if err == nil && request.cancelledAt.IsZero() {
		if answer.id, err = r.findFailedAttempt(spec, receiver, request.isLost); answer.id.IsZero() && r.host.HasRetryDraft(spec) {
			answer.id = spec.ID
		}
	}
	known, listErr := r.listKnownAttempts(spec)
	answer.isLost = r.mayHaveLostAttempt(spec.ID, known)
	if earliest := decision.ListEarliestAttempts(known); request.needsDetails && len(earliest) > 0 {
		answer.first = &earliest[0]
	}
	last := selectLastAttemptsWithout(receiver, known)
	if len(attempts) > 0 && !request.cancelledAt.IsZero() {
		// The receiver may lack the attempt that links the two.
		if switching := decision.NewAttempt(&attempts[0].Spec); !sharesTag(&switching, spec) {
			last = append([]decision.Attempt{switching}, last...)
		}
	}
	if request.isLost {
		last = append(last, selectOwnRetries(receiver, spec.ID, known)...)
	}
	if request.cancelledAt.IsZero() {
		for _, retry := range selectRetriesWithout(known, receiver, r.config.Self) {
			if !slices.ContainsFunc(last, func(named decision.Attempt) bool { return named.ID == retry.ID }) {
				last = append(last, retry)
			}
		}
		// A member of any attempt can open a retry, so the receiver must ask them all.
		last = appendWiderAttempts(last, known, spec)
	}
	answer.lastAttempts = last[:min(len(last), maxAnswerAttempts)]
	return cmp.Or(err, listErr)
}

// addKeyOwner discloses only a saved spec, and only to one of its members.
func (r *Reconciler) addKeyOwner(answer *keyMessage, spec *decision.Spec, receiver fleet.StationID) error {
	owners, err := listKeyOwners(spec.ListOwnTags(), r.listStoredAttempts)
	if unknownCount := countUnknownMembers(spec); unknownCount > 0 {
		others, listErr := listKeyOwners(r.host.ListPossibleOwnTags(spec), r.listStoredAttempts)
		owners, err = append(owners, slices.DeleteFunc(others, func(other *decision.Record) bool {
			isMissing := func(station fleet.StationID) bool { return getMember(&other.Spec, station) == 0 }
			return other.Spec.Action != spec.Action || len(other.Spec.Members) != len(spec.Members)+unknownCount || slices.ContainsFunc(spec.Members, isMissing)
		})...), cmp.Or(err, listErr)
	}
	owners = slices.DeleteFunc(owners, func(owner *decision.Record) bool {
		return owner.Reason == decision.ReasonDuplicate || getMember(&owner.Spec, receiver) == 0
	})
	first := selectAttempt(owners)
	if first == nil && err == nil {
		var hasRetry bool
		first, hasRetry, err = r.FindRetriedKey(spec.ListOwnTags())
		answer.isComplete = answer.isComplete && !hasRetry
	}
	if first != nil && getMember(&first.Spec, receiver) != 0 {
		answer.id, answer.spec = first.Spec.ID, &first.Spec
	}
	return err
}

func (r *Reconciler) receiveKeyAnswer(now clock.Now, from fleet.StationID, answer keyMessage) {
	q := r.inquiries[answer.tag]
	switch {
	case q == nil || !q.found.id.IsZero():
		return
	case q.kind == inquiryAction && r.isCentre(from) && !answer.id.IsZero():
		q.found = answer
		r.finishInquiry(now, q)
		return
	case slices.Contains(q.nonMembers, from):
		r.receiveOutsiderAnswer(now, from, q, answer)
		return
	case !slices.Contains(q.asked, from):
		return
	case q.kind == inquiryKey && answer.spec == nil && !r.mayHaveLostAttempt(answer.id, nil):
		answer.id = decision.ID{} // This station has kept the key of that decision of disk format 1.
	case q.kind == inquiryKeyQuorum && answer.id.Initiator() == r.config.Self && !r.predatesStart(answer.id):
		return // This process has opened that decision and refused it, which the member has yet to learn.
	case answer.needsDetails:
		// The member may hold other attempts, which only the tags of the spec find.
		if !slices.Contains(q.lackingSpec, from) {
			q.lackingSpec = append(q.lackingSpec, from)
			r.sendKeyRequests(q, []fleet.StationID{from})
		}
		return
	case q.responders != nil && !answer.isForAction && answer.id.IsZero():
		return // This is an answer of the first round, or of an earlier version.
	case q.kind == inquiryCancellation:
		if startTime := answer.cancelledAt.Add(q.startedAt - now.Mono); startTime.After(q.memberStartTime) {
			q.memberStartTime = startTime
		}
		// This station's own votes cover an attempt that includes it, whatever the member has heard of them, unless it has lost them
		// or cannot tell that the attempt is of this action.
		if !r.predatesLoss(answer.id) && !slices.ContainsFunc(answer.lastAttempts, func(attempt decision.Attempt) bool {
			isLinked := sharesTag(&attempt, q.spec) || slices.ContainsFunc(q.attempts, func(known decision.Attempt) bool { return known.ID == attempt.ID })
			return attempt.ID == answer.id && (!isLinked || !slices.Contains(attempt.Members, r.config.Self))
		}) {
			answer.id = decision.ID{}
		}
	}
	if answer.first != nil {
		q.attempts = append(q.attempts, *answer.first)
		r.addInquiryTargets(q, answer.first.Members)
	}
	q.asked = slices.DeleteFunc(q.asked, func(station fleet.StationID) bool { return station == from })
	q.isIntact[from], q.attempts = !answer.isLost, append(q.attempts, answer.lastAttempts...)
	if q.kind.isForKey() {
		q.isIntact[from] = answer.isComplete // The question has no time to compare with that of a loss.
	}
	for _, attempt := range answer.lastAttempts {
		r.addInquiryTargets(q, attempt.Members)
		q.mayLackTargets = q.mayLackTargets || len(answer.lastAttempts) == maxAnswerAttempts ||
			slices.ContainsFunc(attempt.Members, func(station fleet.StationID) bool { return !r.host.HasStation(station) })
	}
	if !answer.id.IsZero() {
		q.found = answer
	} else if answer.isComplete {
		q.denialCount++
	}
	if answer.spec != nil && q.kind.isForKey() {
		r.recoverKeyOwner(now, from, answer.spec)
	}
	if q.kind == inquiryAction && q.responders == nil && !q.isDone && answer.id.IsZero() && len(q.asked)+len(q.unasked) == 0 {
		r.startDenialRound(now, q)
		return
	}
	needsOnlyQuorum := q.wasOpen && q.spec.RetryOf.IsZero() || q.responders != nil
	if !answer.id.IsZero() || q.kind == inquiryKey && q.denialCount >= targetCount || len(q.asked)+len(q.unasked) == 0 && !q.awaitsNonMembers() || needsOnlyQuorum && r.checkDenial(now, q) == nil {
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
	r.addListSource(now, from, !r.predatesLoss(id))
}
