package recovery

import (
	"cmp"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// This file finds the decision that a repeated request has already opened. The members' votes keep a repeat
// from switching twice in any case, but the caller then gets a NO-GO. So an initiator that may have lost
// keys with its disk asks the members first.

// listKeyOwners returns those results of list that have one of tags as an own tag, even with an error.
func listKeyOwners(tags []decision.Tag, list func(decision.Tag) ([]*decision.Record, error)) (owners []*decision.Record, err error) {
	for _, tag := range tags {
		attempts, listErr := list(tag)
		err = cmp.Or(err, listErr)
		for _, attempt := range attempts {
			if slices.Contains(attempt.Spec.ListOwnTags(), tag) {
				owners = append(owners, attempt)
			}
		}
	}
	return owners, err
}

// selectAttempt returns, of the decisions of one key, the first that may have GO, else the first that is no
// duplicate, else the first, else nil.
func selectAttempt(owners []*decision.Record) *decision.Record {
	if len(owners) == 0 {
		return nil
	}
	getRank := func(owner *decision.Record) int {
		return encodeFlag(owner.Group == protocol.GroupAllNoGo, 1) + encodeFlag(owner.Reason == decision.ReasonDuplicate, 1)
	}
	return slices.MinFunc(owners, func(a, b *decision.Record) int {
		return cmp.Or(getRank(a)-getRank(b), decision.CompareIDs(a.Spec.ID, b.Spec.ID))
	})
}

// FindKeyOwner returns the decision that this station holds for the key with the given Spec.ListOwnTags, or nil.
// With an error it considers live decisions only.
func (r *Reconciler) FindKeyOwner(tags []decision.Tag) (*decision.Record, error) {
	owners, err := listKeyOwners(tags, r.listAttempts)
	return selectAttempt(owners), err
}

// FindMatchingKeyOwner is FindKeyOwner among the decisions that isMatch accepts.
func (r *Reconciler) FindMatchingKeyOwner(tags []decision.Tag, isMatch func(*decision.Spec) bool) (*decision.Record, error) {
	owners, err := listKeyOwners(tags, r.listAttempts)
	return selectAttempt(slices.DeleteFunc(owners, func(owner *decision.Record) bool { return !isMatch(&owner.Spec) })), err
}

// FindRetriedKey follows a FindKeyOwner that found nothing. hasRetry means that a decision of the key has a retry all the same,
// so this station must not deny the key. refused is that decision, unless the station has missed it.
func (r *Reconciler) FindRetriedKey(tags []decision.Tag) (refused *decision.Record, hasRetry bool, err error) {
	isRetry := func(attempt *decision.Record) bool { return !attempt.Spec.RetryOf.IsZero() && !attempt.Spec.Test }
	for _, tag := range tags {
		stored, loadErr := r.loadTagged(tag)
		err = cmp.Or(err, loadErr)
		for _, record := range slices.Concat(stored, r.host.ListLiveTagged(tag)) {
			if record = r.getLatest(record); !slices.Contains(record.Spec.ListOwnTags(), tag) {
				hasRetry = hasRetry || isRetry(record) && !isRefused(record)
			} else if isRefused(record) && record.Spec.RetryOf.IsZero() && !record.Spec.Test {
				attempts, listErr := r.listAttempts(record.Spec.GetOwnTag())
				if err = cmp.Or(err, listErr); len(record.Retries) > 0 || slices.ContainsFunc(attempts, func(attempt *decision.Record) bool {
					return isRetry(attempt) && attempt.Spec.GetActionTag() == record.Spec.GetOwnTag()
				}) {
					return record, true, nil
				}
			}
		}
	}
	return nil, hasRetry, err
}

// HasRefusedKey reports whether this station has opened a decision with the key of draft that ended as refused.
func (r *Reconciler) HasRefusedKey(draft *decision.Spec) (bool, error) {
	if !draft.ID.HasKey() {
		return false, nil
	}
	stored, err := r.loadTagged(draft.GetOwnTag())
	return slices.ContainsFunc(slices.Concat(stored, r.host.ListLiveTagged(draft.GetOwnTag())), func(record *decision.Record) bool {
		return isRefused(record) && record.Spec.ID.Initiator() == r.config.Self && record.Spec.SharesKey(draft)
	}), err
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
	return r.findRepeat(now, draft, false)
}

// FindRepeatOfNewKey is FindRepeat for a key that was generated for the request. No lost record can have that key, so the
// members are not asked for one.
func (r *Reconciler) FindRepeatOfNewKey(now clock.Now, draft *decision.Record) (*decision.Record, error) {
	return r.findRepeat(now, draft, true)
}

func (r *Reconciler) findRepeat(now clock.Now, draft *decision.Record, isNewKey bool) (*decision.Record, error) {
	tagged, listErr := r.FindKeyOwner(draft.Spec.ListOwnTags())
	owner, ownerErr := r.loadKeyOwner(draft.IdempotencyKey)
	_, _ = r.loadTagged(draft.Spec.GetFormat1Tag()) // This queues the read of checkFormat1Initiators with the others.
	known := cmp.Or(tagged, owner)
	if owner != nil && known.Reason == decision.ReasonDuplicate && !owner.Spec.ID.HasSuffixOf(draft.Spec.ID) {
		known = owner // tagged is another node's repeat of this record of disk format 1.
	}
	switch err := cmp.Or(listErr, ownerErr); {
	case known != nil && known.Group != protocol.GroupAllNoGo:
		return known, nil
	case err != nil:
		return nil, err
	case known != nil && known.Reason != decision.ReasonDuplicate:
		return known, nil
	case known == nil && isNewKey:
		return nil, nil
	}
	if known == nil {
		if err := r.checkFormat1Initiators(now, &draft.Spec); err != nil || !r.mayLackAttempts(now) {
			return nil, err
		}
	}
	first, err := r.askForRepeat(now, inquiryKey, &draft.Spec, 0)
	if code := decision.GetErrorCode(err); code != "" && code != decision.CodeConflict && !r.hasDroppedRecords(now) && now.Wall.Sub(r.lostBefore) > inquiryPeriod {
		err = nil // The votes of the silent members stop a repeat.
	}
	if first == nil && known != nil && !errors.Is(err, decision.ErrPending) {
		return known, nil
	}
	return first, err
}

// FindLostRepeat follows a FindRepeat that found nothing. It also asks the members if the disk's start, which may
// have been an unnoticed loss, is anywhere within retention.
func (r *Reconciler) FindLostRepeat(now clock.Now, draft *decision.Record) (*decision.Record, error) {
	if !r.isDiskRecent(now) {
		return nil, nil
	}
	return r.askForRepeat(now, inquiryKey, &draft.Spec, 0)
}

// FindMissedRepeat follows a FindRepeat that found nothing. It asks a quorum, because this station may have missed
// the decision, whose retry then left it out. The group has unknownCount members beside those of draft.
func (r *Reconciler) FindMissedRepeat(now clock.Now, draft *decision.Record, unknownCount int) (*decision.Record, error) {
	return r.askForRepeat(now, inquiryKeyQuorum, &draft.Spec, unknownCount)
}

// countUnknownMembers returns how many members of its group the question about a key does not list. A question has no
// rounds, so that field holds the count, plus one to be valid.
func countUnknownMembers(question *decision.Spec) int { return question.Rounds - 1 }

func (r *Reconciler) askForRepeat(now clock.Now, kind inquiryKind, draft *decision.Spec, unknownCount int) (*decision.Record, error) {
	// The question has no creation time, so that the repeated call finds its inquiry.
	suffix := [decision.IDRandomBytes]byte(draft.ID[idBytes-decision.IDRandomBytes:])
	question := decision.Spec{
		ID:      decision.NewID(time.Time{}, r.config.Self, suffix),
		Members: draft.Members, Action: draft.Action, Test: draft.Test, KeyScope: draft.KeyScope, Rounds: 1 + unknownCount,
	}
	// The station can be the only known member.
	if len(question.Members)+unknownCount < protocol.MinMembers || getMember(&question, r.config.Self) == 0 || !utf8.ValidString(question.Action) ||
		len(question.Members)+unknownCount > protocol.MaxMembers || len(question.Action) > decision.MaxActionBytes {
		return nil, nil
	}
	_, hasRetry, _ := r.FindRetriedKey(question.ListOwnTags()) // The caller has made these reads.
	answer, err := r.askMembers(now, inquiry{kind: kind, spec: &question, hasRetry: hasRetry && kind == inquiryKeyQuorum})
	if answer.spec == nil && !answer.id.IsZero() {
		return nil, checkFormat1Scope(draft, answer.id)
	} else if answer.spec == nil {
		return nil, err
	}
	return &decision.Record{Spec: *answer.spec}, nil
}

// checkFirstRecord looks, once, for a record from before the loss. A station's first disk has none.
func (r *Reconciler) checkFirstRecord() {
	if r.isFirstRecordChecked {
		return
	}
	page, err := loadResult(r, query{kind: queryFirst}, idScan{maxScanned: 1, maxIDs: 1}.fetchPage)
	r.isFirstRecordChecked = !errors.Is(err, decision.ErrPending)
	r.noteEarlierDisk(len(page.ids) > 0 && r.predatesLoss(page.ids[0]))
}
