package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// isRefused is true for a decision that is no attempt: its opening call failed, which left its key free. A cancellation takes the key.
func isRefused(record *decision.Record) bool {
	return record.Reason == decision.ReasonRefused && !record.IsCancelled() && !isWithdrawnRetry(record)
}

// isWithdrawnRetry is true for a caller's retry that was ended by another member than its initiator, so its opening call can have
// succeeded. It keeps its key: a repeat would have a new request time, and so pass the denial or cancellation that this one preceded.
func isWithdrawnRetry(record *decision.Record) bool {
	spec := &record.Spec
	return isRequestedRetry(spec) && record.HeldUpBy != 0 && record.HeldUpBy&getMember(spec, spec.ID.Initiator()) == 0
}

// listStoredAttempts returns the attempts with tag that are on disk, oldest first. It includes expired ones,
// since a step of the fleet's time source can make any record look expired.
func (r *Reconciler) listStoredAttempts(tag decision.Tag) ([]*decision.Record, error) {
	records, err := r.loadTagged(tag)
	return slices.DeleteFunc(slices.Clone(records), isRefused), err
}

// loadTagged returns the stored records with tag, which the caller must not modify.
func (r *Reconciler) loadTagged(tag decision.Tag) ([]*decision.Record, error) {
	return loadResult(r, query{kind: queryTag, tag: tag}, func(archive decision.Archive) (records []*decision.Record, err error) {
		ids, err := archive.ListTagged(tag)
		for i := 0; i < len(ids) && err == nil; i++ {
			var record *decision.Record
			if record, err = fetchRecord(archive, ids[i]); record != nil {
				records = append(records, record)
			}
		}
		return records, err
	})
}

// listAttempts is listStoredAttempts with the latest state of each, saved or not. It returns live decisions even with an error.
func (r *Reconciler) listAttempts(tag decision.Tag) ([]*decision.Record, error) {
	attempts, err := r.listStoredAttempts(tag)
	attempts = slices.DeleteFunc(attempts, func(record *decision.Record) bool { return r.host.IsLive(record.Spec.ID) })
	for index, stored := range attempts {
		attempts[index] = r.getLatest(stored)
	}
	attempts = slices.DeleteFunc(append(attempts, r.host.ListLiveTagged(tag)...), isRefused)
	slices.SortFunc(attempts, func(a, b *decision.Record) int { return decision.CompareIDs(a.Spec.ID, b.Spec.ID) })
	return attempts, err
}

// listRetriedRefusals returns the refused first attempts with tag that spec or a held attempt retries with another group or
// action text. Only that record links the key to such a retry, so the key is no longer free.
func (r *Reconciler) listRetriedRefusals(tag decision.Tag, spec *decision.Spec) (retried []*decision.Record, err error) {
	stored, err := r.loadTagged(tag)
	for _, record := range slices.Concat(stored, r.host.ListLiveTagged(tag)) {
		first := &record.Spec
		if !isRefused(record) || !first.RetryOf.IsZero() || !first.ID.HasKey() {
			continue
		}
		isChangedRetry := func(retry *decision.Spec) bool {
			return !retry.RetryOf.IsZero() && retry.GetActionTag() == first.GetOwnTag() && (retry.Action != first.Action || !slices.Equal(retry.Members, first.Members))
		}
		attempts, listErr := r.listAttempts(first.GetOwnTag())
		// A later decision of the key at that initiator has the same tag, and may be another request.
		isOnlyFirst := !slices.ContainsFunc(attempts, func(other *decision.Record) bool { return other.Spec.RetryOf.IsZero() })
		if err = cmp.Or(err, listErr); isChangedRetry(spec) && spec.RetryOf == first.ID || slices.ContainsFunc(attempts, func(other *decision.Record) bool {
			return isChangedRetry(&other.Spec) && (isOnlyFirst || other.Spec.RetryOf == first.ID)
		}) || len(r.getLatest(record).Retries) > 0 {
			retried = append(retried, record)
		}
	}
	return retried, err
}

// listLinkedAttempts returns the attempts that share a tag with spec, directly or through other attempts.
// An indirect link arises from a chain of retries of disk format 2, or from one key with two values of retry_of.
func (r *Reconciler) listLinkedAttempts(spec *decision.Spec) (linked []*decision.Record, err error) {
	isListed, isVisited := map[decision.ID]bool{spec.ID: true}, map[decision.Tag]bool{}
	for tags := spec.ListTags(); len(tags) > 0; tags = tags[1:] {
		if isVisited[tags[0]] {
			continue
		}
		isVisited[tags[0]] = true
		// Continuing after decision.ErrPending puts the other reads into the same batch.
		attempts, listErr := r.listAttempts(tags[0])
		retried, retriedErr := r.listRetriedRefusals(tags[0], spec)
		err = cmp.Or(err, listErr, retriedErr)
		for _, attempt := range append(attempts, retried...) {
			if !isListed[attempt.Spec.ID] {
				isListed[attempt.Spec.ID] = true
				linked, tags = append(linked, attempt), append(tags, attempt.Spec.ListTags()...)
			}
		}
	}
	return linked, err
}

// ListConflicts returns the other attempts of spec's action that have switched or still may.
func (r *Reconciler) ListConflicts(spec *decision.Spec) ([]*decision.Record, error) {
	// A first attempt without a key has no earlier attempts, so it needs no read.
	if spec.Test || spec.RetryOf.IsZero() && !spec.ID.HasKey() {
		return nil, nil
	}
	attempts, err := r.listLinkedAttempts(spec)
	if err != nil {
		return nil, err
	}
	// An initiator opens a retry only with the proof that the previous attempt switched nothing.
	isRetried := map[decision.ID]bool{spec.RetryOf: true}
	for _, attempt := range attempts {
		isRetried[attempt.Spec.RetryOf] = true
	}
	// Earlier versions indexed no tag for a first attempt without a key, and its proof may have become void.
	for _, id := range slices.SortedFunc(maps.Keys(isRetried), decision.CompareIDs) {
		if id.IsZero() || id.HasKey() {
			continue
		}
		if record, err := r.loadRecord(id); err != nil {
			return nil, err
		} else if record != nil && r.getLatest(record).VoidsRetries() {
			attempts = append(attempts, r.getLatest(record))
		}
	}
	return slices.DeleteFunc(attempts, func(attempt *decision.Record) bool {
		id, view := attempt.Spec.ID, decision.NewView(attempt, r.config.Self)
		mayHaveYes := attempt.Vote == protocol.VoteYes || r.host.IsLive(id) || r.predatesLoss(id)
		return !attempt.VoidsRetries() && (!mayHaveYes || isRetried[id] || !view.MaySwitch())
	}), nil
}
