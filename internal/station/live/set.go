// Package live runs the decisions in which a station takes part, from the invitation through votes, levels and execution until
// the group's results are known or overdue. Their records belong to the lifecycle.Table.
//
// A Set is a deterministic state machine and is not safe for concurrent use.
package live

import (
	"container/list"
	"iter"
	"maps"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
	"github.com/pelham-grid/gonogo/internal/station/node"
)

const (
	// MaxDecisions bounds memory. It exceeds maxEndedDecisions plus the decisions that the ledgers admit on a member's links.
	MaxDecisions = 1 << 14
	// maxEndedDecisions without a level stay live before their time of execution, and repeat their NO to a relay that has lost it.
	maxEndedDecisions = 1 << 10
)

// Set is the live decisions of one station, and what they need to know of its controller.
type Set struct {
	*node.Node
	decisions map[decision.ID]*Decision
	// executed holds the retired decisions whose execution window is open, for further listeners.
	executed map[decision.ID]*execution
	// ended has the *Decision values that maxEndedDecisions limits, oldest first.
	ended list.List
	// unannounced waits for the station to catch up before its controller is asked to vote.
	unannounced   []*Decision
	unsavedChecks unsavedChecks
	hasAnswer     bool

	isControllerConnected, isApprovalRequired bool
	approvalGeneration                        uint64
	confirmController                         func() bool
}

// NewSet returns an empty set. confirmController, unless nil, is asked before each claim whether SetControllerConnected still holds.
func NewSet(station *node.Node, confirmController func() bool) *Set {
	return &Set{Node: station, decisions: map[decision.ID]*Decision{}, executed: map[decision.ID]*execution{}, confirmController: confirmController}
}

// Get returns the live decision id, or nil.
func (s *Set) Get(id decision.ID) *Decision { return s.decisions[id] }

// Len returns the number of live decisions.
func (s *Set) Len() int { return len(s.decisions) }

// All yields the live decisions, in no fixed order.
func (s *Set) All() iter.Seq[*Decision] { return maps.Values(s.decisions) }

func (s *Set) addDecision(now clock.Now, record decision.Record, isRestored bool) *Decision {
	m := &Decision{set: s, hasProposed: isRestored}
	m.participant = participant{node: s.Node, member: protocol.NewMember(record.Threshold, record.GetSchedule()), isRestored: isRestored}
	m.route.participant, m.execution.participant = &m.participant, &m.participant
	if isRestored {
		m.member = protocol.RestoreMember(record.Threshold, record.GetSchedule(), record.Durable)
	}
	m.Driver, m.timer.Fire = m, m.Advance
	s.Records.StartLive(&m.Entry, &record, isRestored, &m.member)
	s.decisions[record.Spec.ID] = m
	m.acquireAction()
	m.startTimers(now)
	m.route.link = s.Network.AddMember(now, &m.Latest.Spec, m.CreatedAt, m)
	m.Advance(now)
	return m
}

// ApplyChanges takes what the table and the reconciler have done to the live entries.
func (s *Set) ApplyChanges(now clock.Now) {
	for change := range s.Records.TakeLiveChanges {
		m := change.Entry.Driver.(*Decision)
		switch change.Kind {
		case lifecycle.ChangeSynced:
			m.route.sendOffer(now, m.start)
			m.Advance(now)
			continue
		case lifecycle.ChangeResult:
			m.execution.inferFromResult(now)
			m.Advance(now)
			continue
		case lifecycle.ChangeOthersResults:
			m.execution.watchResults(now, change.Members)
		case lifecycle.ChangeNeedsReconciling:
			m.execution.isHandOverRequested = true
		}
		s.Timers.Expedite(&m.timer, now.Mono) // The messages of one batch share the work.
	}
}

// listInOrder returns the live decisions in order of ID, which keeps runs deterministic.
func (s *Set) listInOrder() []*Decision {
	return slices.SortedFunc(maps.Values(s.decisions), func(a, b *Decision) int {
		return decision.CompareIDs(a.GetID(), b.GetID())
	})
}

// AnnounceWaiting asks the controller for its votes, once the station has caught up after a disk loss.
func (s *Set) AnnounceWaiting(now clock.Now) {
	if len(s.unannounced) == 0 || !s.Reconciler.IsCaughtUp() {
		return
	}
	for _, m := range s.unannounced {
		// An initiator that opened with its own NO is still told, like every initiator.
		if !m.member.IsClosed() || m.GetPhase() == lifecycle.PhaseDeciding && m.GetID().Initiator() == s.Self.ID {
			s.Records.Emit(decision.Event{Type: decision.EventProposed, View: m.BuildView(now)})
		}
	}
	clear(s.unannounced)
	s.unannounced = s.unannounced[:0]
}

// Refresh runs a live decision's timers and returns it, or nil.
func (s *Set) Refresh(now clock.Now, id decision.ID) *Decision {
	if m := s.decisions[id]; m != nil && now.Mono >= min(m.getCloseAt(), m.getExecuteAt()) {
		m.Advance(now)
	}
	return s.decisions[id]
}
