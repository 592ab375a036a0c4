package recovery

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// This file applies a NO-GO or a cancellation of one decision to its whole action.

// FindBlockingAttempt returns the attempt that rules out a YES in spec although it may have switched nothing, or nil.
// That is one with a cancellation that covers spec, or else the closed decision of spec's key, or its earlier send.
func (r *Reconciler) FindBlockingAttempt(spec *decision.Spec) (blocking *decision.Record, isCancellation bool, err error) {
	if spec.Test || spec.RetryOf.IsZero() && !spec.ID.HasKey() {
		return nil, false, nil
	}
	attempts, err := r.listLinkedAttempts(spec)
	if err != nil {
		return nil, false, err
	}
	for _, attempt := range attempts {
		switch {
		case attempt.Spec.Test:
		case attempt.IsCancelled() && CoversAttempt(attempt, spec, attempts):
			return attempt, true, nil
		case spec.FollowsRefusal && !isRefused(attempt) && attempt.Spec.ID.Initiator() == spec.ID.Initiator():
			// This member closed the decision before it learned of the refusal.
		case blocking == nil && attempt.Outcome != protocol.OutcomeNone && attempt.Reason != decision.ReasonDuplicate && attempt.HasKeyOf(spec):
			blocking = attempt
		case blocking == nil && IsEarlierSend(&attempt.Spec, spec),
			blocking == nil && attempt.Spec.ID.Initiator() == r.config.Self && retriesLaterSend(spec, &attempt.Spec, attempts):
			blocking = attempt
		}
	}
	return blocking, false, nil
}

// IsEarlierSend reports whether attempt is an earlier decision of the key of spec, a caller's retry. Only the earliest has the time of
// the first send, so a later one could pass a cancellation or denial that this station has not heard of.
func IsEarlierSend(attempt, spec *decision.Spec) bool {
	if spec.FollowsRefusal && attempt.ID.Initiator() == spec.ID.Initiator() {
		return false
	}
	return isRequestedRetry(spec) && isRequestedRetry(attempt) && attempt.SharesKey(spec) && decision.CompareIDs(attempt.ID, spec.ID) < 0
}

// retriesLaterSend reports whether spec is an automatic retry that has inherited the request time of a later decision of the key
// of attempt, a caller's retry, whatever its own action text and group. attempts has the known records of the action.
func retriesLaterSend(spec, attempt *decision.Spec, attempts []*decision.Record) bool {
	requested := spec.RequestedRetry
	if !spec.IsAutomaticRetry() || !isRequestedRetry(attempt) || attempt.RequestedRetry.IsZero() || !requested.HasSuffixOf(attempt.ID) ||
		!attempt.RequestedRetry.CreatedAt().Before(requested.CreatedAt()) {
		return false
	}
	// The decision with the lowest ID counts as the first send, even if its request time is the later one.
	return !slices.ContainsFunc(attempts, func(other *decision.Record) bool {
		return IsEarlierSend(&other.Spec, attempt) && other.Spec.RequestedRetry.CreatedAt().Equal(requested.CreatedAt())
	})
}

func isRequestedRetry(spec *decision.Spec) bool {
	return !spec.RetryOf.IsZero() && !spec.IsAutomaticRetry()
}

// findRequestedRetry returns spec's own ID if it is a caller's retry, and else its Spec.RequestedRetry as far as spec or attempts shows it.
func findRequestedRetry(spec *decision.Spec, attempts []*decision.Record) decision.ID {
	ownID := spec.ID
	// The bound ends a cycle, which wrong clocks could produce.
	for range attempts {
		index := slices.IndexFunc(attempts, func(attempt *decision.Record) bool { return attempt.Spec.ID == spec.RetryOf })
		if index < 0 || !spec.IsAutomaticRetry() || !spec.RequestedRetry.IsZero() {
			break
		}
		spec = &attempts[index].Spec
	}
	switch {
	case spec.RetryOf.IsZero() || spec.IsAutomaticRetry():
		return spec.RequestedRetry
	case spec.ID == ownID:
		return ownID
	case spec.RequestedRetry.IsZero():
		return decision.ID{} // A fetched record lacks the time of the request, which can precede that of its ID by any wait.
	default:
		return decision.NewID(spec.RequestedRetry.CreatedAt(), spec.RequestedRetry.Initiator(), [decision.IDRandomBytes]byte(spec.ID[len(spec.ID)-decision.IDRandomBytes:]))
	}
}

// FindRequestedRetry returns the Spec.RequestedRetry of a draft whose request arrived at receivedAt. hasCentreTime is that of the request.
func (r *Reconciler) FindRequestedRetry(draft *decision.Spec, receivedAt time.Time, hasCentreTime bool) (decision.ID, error) {
	if draft.RetryOf.IsZero() || draft.Test {
		return decision.ID{}, nil
	}
	attempts, err := r.listLinkedAttempts(draft)
	if draft.IsAutomaticRetry() {
		return findRequestedRetry(draft, attempts), err
	}
	if hasCentreTime {
		attempts = nil
	}
	return decision.NewRequestedRetry(receivedAt, r.config.MaxClockError, decision.CollectCancellations(attempts)), err
}

// CoversAttempt reports whether the cancellation of cancelled applies to spec. It applies to everything but a retry that a
// caller has requested afterwards, and the automatic retries of that. attempts has the known records of the action.
func CoversAttempt(cancelled *decision.Record, spec *decision.Spec, attempts []*decision.Record) bool {
	requested := findRequestedRetry(spec, attempts)
	switch {
	case requested.IsZero() || cancelled.Spec.SharesKey(spec):
		return true
	case requested == spec.ID:
		// A retry of an earlier version has only the time of its ID.
		requested = cmp.Or(spec.RequestedRetry, decision.GetLowestID(requested.CreatedAt()))
	case requested.HasSuffixOf(cancelled.Spec.ID) || spec.RetryOf == cancelled.Spec.ID,
		cancelled.Spec.IsAutomaticRetry() && cancelled.CancelledAt.IsZero() && decision.CompareIDs(requested, cancelled.Spec.ID) < 0:
		return true
	}
	own := cancelled.ListCancellations()
	return !decision.FollowsCancellations(requested, own) &&
		!decision.FollowsCancellations(requested, slices.Concat(own, decision.CollectCancellations(attempts)))
}

// ListSwitchingAttempts returns the attempts of spec's action that have switched or still may, as far as this
// station knows. It takes spec itself for a NO-GO, and lists it only with evidence of the opposite.
func (r *Reconciler) ListSwitchingAttempts(spec *decision.Spec) ([]*decision.Record, error) {
	retry := decision.Spec{Members: spec.Members, Action: spec.Action, Test: spec.Test}
	retry.SetRetryOf(spec)
	return r.ListConflicts(&retry)
}

// findFailedAttempt returns an unresolved attempt of spec's action in which a member took execute and failed, or zero. It permits
// a retry, but may have moved devices. An attempt that includes receiver is left to receiver's own record, unless isReceiverLost.
func (r *Reconciler) findFailedAttempt(spec *decision.Spec, receiver fleet.StationID, isReceiverLost bool) (decision.ID, error) {
	if spec.Test {
		return decision.ID{}, nil
	}
	records, err := r.ListActionRecords(spec.ListTags(), []decision.ID{spec.ID, spec.RetryOf})
	for _, record := range records {
		view, isHeld := decision.NewView(record, r.config.Self), getMember(&record.Spec, receiver) != 0 && !isReceiverLost
		if !isHeld && len(view.FailedBy) > len(view.MissedBy) && view.Resolution == nil && !view.Spec.Test {
			return view.Spec.ID, nil
		}
	}
	return decision.ID{}, err
}

// FindSwitchingAttempt returns one of the ListSwitchingAttempts of this station or of another member of spec, that member's
// findFailedAttempt, or zero. A retry can leave this station out, so its own records are not enough.
// If a member is silent, zero holds only after Host.DenyRetries at a quorum. It rests on no answer from before the monotonic time since.
func (r *Reconciler) FindSwitchingAttempt(now clock.Now, spec *decision.Spec, since time.Duration) (id decision.ID, err error) {
	attempts, err := r.ListSwitchingAttempts(spec)
	if len(attempts) > 0 {
		return attempts[0].Spec.ID, nil
	}
	if err != nil || spec.Test {
		return id, err
	}
	if r.host.HasRetryDraft(spec) {
		return spec.ID, nil
	}
	known, err := r.listKnownAttempts(spec)
	if err != nil {
		return id, err
	}
	answer, err := r.askMembers(now, inquiry{kind: inquiryAction, spec: spec, attempts: includeAttempt(known, spec), startedAt: since})
	if err == nil && answer.id.IsZero() && answer.responders != nil {
		r.host.DenyRetries(now, spec, answer.responders)
	}
	return answer.id, err
}

// includeAttempt returns attempts, or spec alone if there is none, as when spec was refused.
func includeAttempt(attempts []decision.Attempt, spec *decision.Spec) []decision.Attempt {
	if len(attempts) == 0 {
		return []decision.Attempt{decision.NewAttempt(spec)}
	}
	return attempts
}

// listKnownAttempts returns the attempts of spec's action, including those that are only in Record.Retries.
func (r *Reconciler) listKnownAttempts(spec *decision.Spec) (attempts []decision.Attempt, err error) {
	records, err := r.ListActionRecords(spec.ListTags(), []decision.ID{spec.ID, spec.RetryOf})
	for _, record := range records {
		if attempts = append(attempts, record.Retries...); !isRefused(record) && !record.Spec.Test {
			attempts = append(attempts, decision.NewAttempt(&record.Spec))
		}
	}
	return attempts, err
}

// ListAddedMembers returns the stations outside spec that a known attempt of its action includes, in order of ID. Each can open
// a retry, even of an attempt that was refused.
func (r *Reconciler) ListAddedMembers(spec *decision.Spec) ([]fleet.StationID, error) {
	known, err := r.listKnownAttempts(spec)
	var members []fleet.StationID
	for _, attempt := range known {
		members = append(members, attempt.Members...)
	}
	for _, tag := range r.ListActionTags(spec) {
		stored, loadErr := r.loadTagged(tag)
		err = cmp.Or(err, loadErr)
		for _, record := range slices.Concat(stored, r.host.ListLiveTagged(tag)) {
			if isRefused(record) {
				members = append(members, record.Spec.Members...)
				for _, retry := range r.getLatest(record).Retries {
					members = append(members, retry.Members...)
				}
			}
		}
	}
	slices.Sort(members)
	return slices.DeleteFunc(slices.Compact(members), func(member fleet.StationID) bool { return getMember(spec, member) != 0 }), err
}

// ListActionTags returns the tags of spec and of the known first attempts of its action. Each retry has one of them.
func (r *Reconciler) ListActionTags(spec *decision.Spec) []decision.Tag {
	tags := spec.ListTags()
	known, _ := r.listKnownAttempts(spec) // The search for a switching attempt has returned any error.
	for _, first := range decision.ListEarliestAttempts(known) {
		tags = append(tags, first.Tags...)
	}
	return tags
}

// selectLastAttemptsWithout returns those of attempts that leave station out and have no retry in attempts, newest first.
func selectLastAttemptsWithout(station fleet.StationID, attempts []decision.Attempt) []decision.Attempt {
	selected := slices.DeleteFunc(slices.Clone(attempts), func(attempt decision.Attempt) bool {
		return slices.Contains(attempt.Members, station) || slices.ContainsFunc(attempts, func(other decision.Attempt) bool {
			// The chain from a retry to the first attempt can have a gap.
			return other.RetryOf == attempt.ID || attempt.RetryOf.IsZero() && !other.RetryOf.IsZero() && len(attempt.Tags) > 0 && slices.Contains(other.Tags, attempt.Tags[0])
		})
	})
	slices.SortFunc(selected, func(a, b decision.Attempt) int { return decision.CompareIDs(b.ID, a.ID) })
	return selected
}

// selectRetriesWithout returns the retries of attempts that have none of stations as a member.
func selectRetriesWithout(attempts []decision.Attempt, stations ...fleet.StationID) []decision.Attempt {
	return slices.DeleteFunc(slices.Clone(attempts), func(attempt decision.Attempt) bool {
		return attempt.RetryOf.IsZero() || slices.ContainsFunc(attempt.Members, func(member fleet.StationID) bool { return slices.Contains(stations, member) })
	})
}

// appendWiderAttempts appends to named those of known that have a member outside spec and the attempts before them.
func appendWiderAttempts(named, known []decision.Attempt, spec *decision.Spec) []decision.Attempt {
	isUnnamed := func(station fleet.StationID) bool {
		return getMember(spec, station) == 0 && !slices.ContainsFunc(named, func(attempt decision.Attempt) bool { return slices.Contains(attempt.Members, station) })
	}
	for _, attempt := range slices.Backward(known) {
		if slices.ContainsFunc(attempt.Members, isUnnamed) {
			named = append(named, attempt)
		}
	}
	return named
}

// FindRetryWithoutSelf returns a known attempt of spec's action that leaves this station out, or zero. That attempt may
// switch or be retried automatically, which this station's vote cannot prevent.
func (r *Reconciler) FindRetryWithoutSelf(spec *decision.Spec) (decision.ID, error) {
	if spec.Test {
		return decision.ID{}, nil
	}
	known, err := r.listKnownAttempts(spec)
	return selectFirstID(selectLastAttemptsWithout(r.config.Self, known), err)
}

// AskForRetryWithoutSelf is FindRetryWithoutSelf that also asks the members, and finds an attempt that this station has lost.
// They save the caller's cancellation, with the time at. wasOpen means that it
// has ended spec. The silence of a quorum is an error, unless isLone holds and spec includes the first group.
// An EarlyCancellationError replaces a success if at is too early by a member's clock.
func (r *Reconciler) AskForRetryWithoutSelf(now clock.Now, spec *decision.Spec, at time.Time, wasOpen, isLone bool) (decision.ID, error) {
	if id, err := r.FindRetryWithoutSelf(spec); !id.IsZero() || err != nil || spec.Test {
		return id, err
	}
	known, err := r.listKnownAttempts(spec)
	if err != nil {
		return decision.ID{}, err
	}
	answer, err := r.askMembers(now, inquiry{
		kind: inquiryCancellation, spec: spec, attempts: append(known, decision.NewAttempt(spec)), cancelledAt: at,
		wasOpen: wasOpen, isLone: isLone && spec.KeepsFirstGroup(known),
	})
	if len(answer.lastAttempts) == 0 && !answer.id.IsZero() {
		return answer.id, nil
	}
	if len(answer.lastAttempts) == 0 && err == nil && !answer.memberTime.IsZero() {
		return decision.ID{}, &EarlyCancellationError{Replacement: r.IssueCancellation(clock.Now{Wall: answer.memberTime})}
	}
	return selectFirstID(answer.lastAttempts, err)
}

// selectFirstID prefers an element of attempts to any err but decision.ErrPending.
func selectFirstID(attempts []decision.Attempt, err error) (decision.ID, error) {
	if len(attempts) == 0 || errors.Is(err, decision.ErrPending) {
		return decision.ID{}, err
	}
	return attempts[0].ID, nil
}

// SaveCancellation applies mark to a decision that has ended and is not live. The caller answers once IsSaved(id).
func (r *Reconciler) SaveCancellation(now clock.Now, id decision.ID, mark func(*decision.Record) (isChanged bool)) error {
	e, err := r.findEntry(now, id)
	switch {
	case err != nil:
		return err
	case e == nil || e.saved == nil && !e.latest.IsCancelled():
		return newRecoveringError(id)
	case !r.retainEntry(now, e):
		return newBusyError("reconciled or inspected", maxEntries)
	case mark(&e.latest):
		// The whole group has NO-GO, so a write before dueAt reveals no threshold.
		e.isDirty = true
		r.queueWrite(e)
	}
	return nil
}

// FetchSpec asks the initiator and the nearest stations for a decision whose proposal has not arrived. It returns
// nil if there is no such decision with this station as a member.
func (r *Reconciler) FetchSpec(now clock.Now, id decision.ID) (*decision.Spec, error) {
	neighbors := r.getNeighbors()
	stations := append([]fleet.StationID{id.Initiator()}, neighbors[:min(len(neighbors), targetCount)]...)
	slices.Sort(stations)
	answer, err := r.askMembers(now, inquiry{kind: inquiryID, spec: &decision.Spec{ID: id, Members: slices.Compact(stations)}})
	return answer.spec, err
}

// AddVetoedRecord saves the NO of a station that has no record of the decision, and will not join it. The caller answers once IsSaved(id).
func (r *Reconciler) AddVetoedRecord(now clock.Now, record decision.Record) error {
	record.Vote, record.HeldUpBy = protocol.VoteNo, getMember(&record.Spec, r.config.Self)
	return r.addEndedRecord(now, record)
}

// addEndedRecord saves record as NO-GO for the whole group, which it is because this station never votes YES in it.
func (r *Reconciler) addEndedRecord(now clock.Now, record decision.Record) error {
	record.Outcome, record.Group, record.Finished = protocol.OutcomeNoGo, protocol.GroupAllNoGo, true
	e := r.newEntry(now, record)
	if e.saved, e.published, e.isDirty = nil, nil, true; !r.retainEntry(now, e) {
		return newBusyError("reconciled or inspected", maxEntries)
	}
	r.queueWrite(e)
	return nil
}

// FindRecord returns the latest state of a decision that is not live, or nil. Unlike Get it starts no work.
func (r *Reconciler) FindRecord(now clock.Now, id decision.ID) (*decision.Record, error) {
	e, err := r.findEntry(now, id)
	if e == nil {
		return nil, err
	}
	return new(e.latest), nil
}

// AmendNoGo applies what the member from says of a decision that is not live, once the whole group has NO-GO.
// amend reports whether it changed the record. AmendNoGo must be repeated until it returns true.
func (r *Reconciler) AmendNoGo(now clock.Now, from fleet.StationID, id decision.ID, amend func(*decision.Record) bool) (isDone bool, err error) {
	e, err := r.findEntry(now, id)
	switch {
	case err != nil:
		return false, err
	case e == nil:
		r.addLookupSource(now, id, from)
		return false, nil
	case getMember(&e.latest.Spec, from) == 0:
		return true, nil
	case e.saved == nil || e.latest.Group != protocol.GroupAllNoGo:
		return e.saved != nil && isGroupKnown(e.latest.Group), nil
	case !amend(&e.latest):
		return !e.isDirty && !e.isWriting, nil
	case r.retainEntry(now, e):
		e.isDirty = true
		r.queueWrite(e)
	}
	return false, nil
}

// IsCancellationSaved reports whether the last SaveCancellation of id, if there is one, is on disk.
func (r *Reconciler) IsCancellationSaved(id decision.ID) bool {
	e := r.entries[id]
	return e == nil || e.latest.CancelledAt.IsZero() || e.saved != nil && e.saved.CancelledAt.Equal(e.latest.CancelledAt)
}
