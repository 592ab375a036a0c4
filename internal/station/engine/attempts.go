package engine

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
)

// An action switches at most once, because GO needs every member's YES, and a member never has a YES in
// two attempts that may both switch. Only votes and closed outcomes enter that test, so it reveals no threshold.

// proofPollInterval is the time between the checks of a deferred YES.
const proofPollInterval = 100 * time.Millisecond

// tagIndex holds the live decisions under each of their Record.ListIndexTags.
type tagIndex map[decision.Tag][]*liveDecision

func (index tagIndex) addLiveDecision(m *liveDecision) {
	for _, tag := range m.record.ListIndexTags() {
		index[tag] = append(index[tag], m)
	}
}

func (index tagIndex) removeLiveDecision(m *liveDecision) {
	for _, tag := range m.record.ListIndexTags() {
		index[tag] = slices.DeleteFunc(index[tag], func(other *liveDecision) bool { return other == m })
		if len(index[tag]) == 0 {
			delete(index, tag)
		}
	}
}

func (h *host) ListLiveTagged(tag decision.Tag) (records []*decision.Record) {
	for _, m := range h.liveByTag[tag] {
		records = append(records, new(m.buildRecord()))
	}
	return records
}

// deferredYes is a controller's YES that waits for the proof that another attempt switches nothing.
type deferredYes struct {
	conflict decision.ID
	timer    clock.Timer
}

// voteYesUnlessDuplicate takes the controller's YES. If another attempt of the action may switch, it
// votes NO instead, or defers the YES. After an error nothing has changed.
func (m *liveDecision) voteYesUnlessDuplicate(now clock.Now) error {
	e, id := m.engine, m.record.Spec.ID
	if isBlocked, err := m.voteNoIfBlocked(now); isBlocked || err != nil {
		return err
	}
	if former, err := e.findDecisionUnderFormerID(&m.record.Spec); err != nil {
		return err
	} else if former != nil {
		m.voteNoAsDuplicate(now, former.Spec.ID)
		return nil
	}
	conflicts, err := e.reconciler.ListConflicts(&m.record.Spec)
	if err != nil {
		return err
	}
	// A live attempt without a YES has this test still ahead.
	conflicts = slices.DeleteFunc(conflicts, func(other *decision.Record) bool {
		return e.live[other.Spec.ID] != nil && other.Vote != protocol.VoteYes
	})
	for _, other := range conflicts {
		// Of two open attempts every member prefers the later, so that they do not wait for each other. A later send of a retry is the
		// exception, since the initiator of the earlier one votes NO in it.
		isPreferred := other.Outcome == protocol.OutcomeNone && decision.CompareIDs(other.Spec.ID, id) > 0 && !recovery.IsEarlierSend(&m.record.Spec, &other.Spec)
		if isPreferred || other.Outcome == protocol.OutcomeGo || other.Group == protocol.GroupSplit || other.VoidsRetries() {
			m.voteNoAsDuplicate(now, other.Spec.ID)
			return nil
		}
	}
	var awaited decision.ID
	for _, other := range conflicts {
		switch live := e.live[other.Spec.ID]; {
		case live == nil:
			awaited = other.Spec.ID
			// An inspection asks every member for its outcome. The next poll repeats one that fails.
			_, _ = e.reconciler.Inspect(e.correctClock(now), awaited)
		case live.member.CanCancel():
			live.voteNoAsDuplicate(now, id)
		default:
			awaited = other.Spec.ID
		}
	}
	if awaited.IsZero() {
		m.endUnvotedSmallerRetries(now)
		m.castVote(now, protocol.VoteYes, "")
	} else {
		m.deferYes(now, awaited)
	}
	return nil
}

// endUnvotedSmallerRetries runs before a YES, which may let a member cancel m without a quorum. The check of a retry
// without that member may have been cleared before m arrived.
func (m *liveDecision) endUnvotedSmallerRetries(now clock.Now) {
	for _, other := range m.engine.listLiveAttempts(&m.record.Spec) {
		isLeftOut := func(station fleet.StationID) bool { return !slices.Contains(other.record.Spec.Members, station) }
		if other.retry.check != nil && other.member.CanCancel() && other.member.GetLatest().Vote == protocol.VoteNone && slices.ContainsFunc(m.record.Spec.Members, isLeftOut) {
			other.voteNoAsDuplicate(now, m.record.Spec.ID)
		}
	}
}

func (m *liveDecision) voteNoAsDuplicate(now clock.Now, other decision.ID) {
	m.voteNo(decision.ReasonDuplicate, other.String())
	m.advance(now)
}

func (m *liveDecision) deferYes(now clock.Now, conflict decision.ID) {
	if m.deferredYes == nil {
		m.deferredYes = &deferredYes{timer: clock.Timer{Fire: m.resumeDeferredYes}}
	}
	m.deferredYes.conflict = conflict
	m.engine.timers.Set(&m.deferredYes.timer, min(now.Mono+proofPollInterval, m.getVoteBy()))
}

func (m *liveDecision) resumeDeferredYes(now clock.Now) {
	switch conflict := m.deferredYes.conflict; {
	case m.member.IsClosed() || m.member.GetLatest().Vote != protocol.VoteNone:
	case now.Mono >= m.getVoteBy():
		m.voteNoAsDuplicate(now, conflict)
	case !m.engine.canVoteYes(now) || m.voteYesUnlessDuplicate(now) != nil:
		m.deferYes(now, conflict)
	}
}
