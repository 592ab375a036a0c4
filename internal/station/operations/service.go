// Package operations serves what clients and centres ask of a station: opening, cancelling and reading an action, votes,
// results, resolutions and queries. It also applies each change of an action's state to the station's own decisions.
//
// A Service is a deterministic state machine and is not safe for concurrent use.
package operations

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/actionsync"
	"github.com/pelham-grid/gonogo/internal/station/live"
	"github.com/pelham-grid/gonogo/internal/station/node"
)

// Service holds the calls in progress at one node.
type Service struct {
	*node.Node
	live  *live.Set
	calls callQueue
	// hasNewEvidence has the actions whose review is to spread a switch.
	hasNewEvidence map[*actionsync.Action]bool
	// notices is oldest first.
	notices []rpc.CallID
	// findReportedSpec and loadActionState are nil at a station.
	findReportedSpec func(decision.ID) (*decision.Spec, error)
	loadActionState  func(decision.ActionID) (action.State, error)
}

// New returns a Service with no calls.
func New(station *node.Node, decisions *live.Set) *Service {
	s := &Service{Node: station, live: decisions, hasNewEvidence: map[*actionsync.Action]bool{}}
	s.calls = callQueue{byKey: map[scopedKey][]*Call{}, drafts: map[decision.ID]bool{}, timer: clock.Timer{Fire: func(clock.Now) { s.ResumeCalls() }}}
	return s
}

// ResumeCalls makes the next Advance run the waiting calls. It follows each sync.
func (s *Service) ResumeCalls() { s.calls.isDue = true }

// ActionHistory is what a centre's reports say of actions. Its methods are called in Read.Run.
type ActionHistory interface {
	// FindSpec returns nil for a decision that no station has reported.
	FindSpec(id decision.ID) (*decision.Spec, error)
	LoadActionState(id decision.ActionID) (action.State, error)
}

// SetActionHistory makes a centre's node answer from history too.
func (s *Service) SetActionHistory(history ActionHistory) {
	s.loadActionState, s.findReportedSpec = history.LoadActionState, history.FindSpec
}

// Advance runs the reviews, the rounds and the calls until none has more to do. It returns the calls that have ended since the last Advance.
func (s *Service) Advance(now clock.Now) (ended []*Call) {
	for hasRunCalls := true; hasRunCalls; {
		s.reviewActions(now)
		hasProgress := s.Actions.Advance(now, s.Origin.GetDiskLoss(s.CorrectClock(now)))
		s.calls.isDue = s.live.TakeAnswerSignal() || s.calls.isDue || hasProgress
		hasRunCalls = s.advanceCalls(now)
	}
	ended, s.calls.done = s.calls.done, nil
	return ended
}
