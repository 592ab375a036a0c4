package engine

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// A key can open a second decision while the holder of the first is silent. A member therefore makes what it
// says about a key true by its own vote, and needs no answer from the others:
//
//   - It reports NO-GO, other than as a duplicate, only if no other decision of the key has its YES. voteNoIfBlocked
//     withholds that YES from then on.
//   - After it has refused a request, it votes NO in each attempt of that action that was created earlier.
//   - After it has denied that an action may switch, or backed that denial, it votes NO in each earlier retry of a station
//     that has not answered. It does not count in the quorum of such a retry that leaves it out.

// maxLoggedRefusals bounds the memory of a refusalLog. A request has two entries, and a retry up to four.
const maxLoggedRefusals = 1 << 15

type loggedRefusal struct {
	tag decision.Tag
	at  time.Duration
}

// refusalLog holds the keys of refused requests. It needs no disk, because a station joins no decision from before its start.
type refusalLog struct {
	lastRefusalAt map[decision.Tag]time.Duration
	// deniedUntil has, under each of listDenialTags, the exceptions to lastRefusalAt: for each responder of the last
	// denial, the time of the last one that it did not answer.
	deniedUntil map[decision.Tag]map[fleet.StationID]time.Duration
	// entries is oldest first.
	entries []loggedRefusal
}

// listRefusalTags omits the own tag of a decision without a key, which no other request can have.
func listRefusalTags(spec *decision.Spec) []decision.Tag {
	if spec.ID.HasKey() {
		return spec.ListTags()
	}
	return spec.ListTags()[1:]
}

func (l *refusalLog) addRefusal(now clock.Now, spec *decision.Spec) {
	l.addTags(now, listRefusalTags(spec))
}

// listDenialTags returns tags in a form that no refused request has.
func listDenialTags(tags []decision.Tag) (denialTags []decision.Tag) {
	for _, tag := range tags {
		digest := sha256.Sum256(tag[:])
		denialTags = append(denialTags, decision.Tag(digest[:]))
	}
	return denialTags
}

func (l *refusalLog) addDenial(now clock.Now, actionTags []decision.Tag, responders []fleet.StationID) {
	if l.deniedUntil == nil {
		l.deniedUntil = map[decision.Tag]map[fleet.StationID]time.Duration{}
	}
	for _, tag := range listDenialTags(actionTags) {
		exceptions := map[fleet.StationID]time.Duration{}
		for _, responder := range responders {
			exceptions[responder] = l.getRefusalTime(tag, responder)
		}
		l.deniedUntil[tag] = exceptions
		l.addTags(now, []decision.Tag{tag})
	}
}

// getRefusalTime returns the monotonic time up to which the attempts of initiator with tag are refused, or math.MinInt64.
func (l *refusalLog) getRefusalTime(tag decision.Tag, initiator fleet.StationID) time.Duration {
	if deniedUntil, isResponder := l.deniedUntil[tag][initiator]; isResponder {
		return deniedUntil
	}
	if refusedAt, isRefused := l.lastRefusalAt[tag]; isRefused {
		return refusedAt
	}
	return math.MinInt64
}

func (l *refusalLog) addTags(now clock.Now, tags []decision.Tag) {
	if l.lastRefusalAt == nil {
		l.lastRefusalAt = map[decision.Tag]time.Duration{}
	}
	for _, tag := range tags {
		l.lastRefusalAt[tag], l.entries = now.Mono, append(l.entries, loggedRefusal{tag, now.Mono})
	}
	for ; len(l.entries) > maxLoggedRefusals; l.entries = l.entries[1:] {
		if oldest := l.entries[0]; l.lastRefusalAt[oldest.tag] == oldest.at {
			delete(l.lastRefusalAt, oldest.tag)
			delete(l.deniedUntil, oldest.tag)
		}
	}
}

// mayHaveRefused reports whether a request with the key of spec may have been refused after the monotonic time createdAt.
func (l *refusalLog) mayHaveRefused(spec *decision.Spec, createdAt time.Duration) bool {
	return len(l.entries) > 0 && l.mayHaveTag(listRefusalTags(spec), spec.ID.Initiator(), createdAt)
}

func (l *refusalLog) mayHaveTag(tags []decision.Tag, initiator fleet.StationID, createdAt time.Duration) bool {
	createdAt += time.Millisecond // An ID's time is rounded down.
	isForgotten := len(l.entries) == maxLoggedRefusals && createdAt <= l.entries[0].at
	return isForgotten || slices.ContainsFunc(tags, func(tag decision.Tag) bool { return createdAt <= l.getRefusalTime(tag, initiator) })
}

// logRefusal takes the spec of buildDraftRecord.
func (e *Engine) logRefusal(now clock.Now, spec decision.Spec) {
	if !spec.RetryOf.IsZero() {
		if previous, err := e.Get(now, spec.RetryOf); err == nil && previous.Spec.Rounds > 0 {
			spec.SetRetryOf(&previous.Spec)
		}
	}
	e.refusals.addRefusal(now, &spec)
}

// listLiveRepeats returns the other live decisions of m's key that may still switch.
func (m *liveDecision) listLiveRepeats() []*liveDecision {
	spec := &m.record.Spec
	return slices.DeleteFunc(m.engine.listLiveAttempts(spec), func(other *liveDecision) bool {
		return other == m || other.isAllNoGo() || !other.record.Spec.SharesKey(spec)
	})
}

// settleRepeats runs when the member closes. Another decision of the key that already has this member's YES
// ends with a cancellation, if it still can, and otherwise makes this one its duplicate.
func (m *liveDecision) settleRepeats(now clock.Now) {
	if !m.isAllNoGo() {
		return
	}
	for _, other := range m.listLiveRepeats() {
		if record := &m.record; record.IsCancelled() && other.member.CanCancel() {
			other.voteNoAsCancelled(now, record)
		} else if other.member.GetLatest().Vote == protocol.VoteYes {
			record.Reason, record.Note, record.HeldUpBy = decision.ReasonDuplicate, other.record.Spec.ID.String(), protocol.OnlyMember(m.selfIndex)
		}
	}
}

// FindSwitchingAttempt returns an attempt of the decision's action, possibly id itself, that has switched equipment
// or still may, or zero. It also asks the other members.
func (e *Engine) FindSwitchingAttempt(now clock.Now, id decision.ID) (decision.ID, error) {
	return e.FindSwitchingAttemptSince(now, id, 0)
}

// FindSwitchingAttemptSince is FindSwitchingAttempt for a call that began at the monotonic time since. Zero then covers each retry that was requested before.
func (e *Engine) FindSwitchingAttemptSince(now clock.Now, id decision.ID, since time.Duration) (decision.ID, error) {
	view, err := e.Get(now, id)
	if err != nil || view.MaySwitch() {
		return id, err
	}
	return e.reconciler.FindSwitchingAttempt(e.correctClock(now), &view.Spec, since)
}

func (h *host) DenyRetries(now clock.Now, spec *decision.Spec, responders []fleet.StationID) {
	h.refusals.addDenial(now, h.reconciler.ListActionTags(spec), responders)
}

func (h centreHost) DenyRetries(now clock.Now, spec *decision.Spec, responders []fleet.StationID) {
	h.refusals.addDenial(now, h.reconciler.ListActionTags(spec), responders)
}

func (h centreHost) FindKeyOwner(tags []decision.Tag) (id decision.ID, maySwitch bool, err error) {
	owner, err := h.reconciler.FindKeyOwner(tags)
	if err == nil && (owner == nil || owner.Reason == decision.ReasonDuplicate) {
		owner, maySwitch, err = h.reconciler.FindRetriedKey(tags)
	}
	if owner == nil || err != nil {
		return decision.ID{}, maySwitch, err
	}
	return owner.Spec.ID, owner.Group != protocol.GroupAllNoGo, nil
}

func (h centreHost) FindLocalSwitchingAttempt(spec *decision.Spec) (id decision.ID, isHeld bool, err error) {
	attempts, err := h.reconciler.ListSwitchingAttempts(spec)
	if len(attempts) > 0 {
		return attempts[0].Spec.ID, true, nil
	} else if err == nil {
		id, err = h.reconciler.FindRetryWithoutSelf(spec)
	}
	if h.hasRetryDraft(spec) {
		return cmp.Or(id, spec.ID), true, err
	}
	return id, false, err
}

func (h centreHost) ListAddedMembers(spec *decision.Spec) ([]fleet.StationID, error) {
	return h.reconciler.ListAddedMembers(spec)
}

func (h centreHost) MayLackAttempts(now clock.Now, spec *decision.Spec) bool {
	return h.reconciler.MayLackAttemptsOf(h.correctClock(now), spec)
}
