// Package actionsync holds the states of the actions that a node is working on, and exchanges them with other nodes in
// rounds. Package action has the rules.
//
// A Table is a deterministic state machine. It takes events and returns values, and never calls its user. It is not safe for
// concurrent use. After any change its user reviews the action, which is where a member votes no. A state leaves the
// node only once it has been reviewed and is on disk.
package actionsync

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

const (
	// maxActions bounds the memory that other nodes' requests can take. It is above the engine's limit of live decisions.
	maxActions = 1 << 15
	// maxBatchActions keeps a backlog from delaying the levels that share its sync.
	maxBatchActions = 128
)

// Action is the state of one action in memory. It stays there while it has a user, a request to answer or a change to save.
type Action struct {
	id decision.ActionID
	// state is all that the node knows. saved is the part that the stored state and the stored records imply.
	state, saved action.State
	// loadID identifies the read that is needed, or is zero. loadError is the result of the last one.
	loadID    uint64
	loadError error
	isLoaded  bool
	// isDirty means that state has a change which no record implies, and which is in no batch yet.
	isDirty, isWriting bool
	// isDeferred means that the last review waits for a read.
	needsReview, isDeferred bool
	userCount               int
	requests                []heldRequest
	rounds                  []*Round
}

// ID names the action.
func (a *Action) ID() decision.ActionID { return a.id }

// State returns all that the node knows, saved or not. It may lack what is stored until CheckLoaded succeeds.
func (a *Action) State() *action.State { return &a.state }

// CheckLoaded returns decision.ErrPending until the stored state has been read, and the error of a read that has failed.
func (a *Action) CheckLoaded() error {
	if a.loadID != 0 {
		return decision.ErrPending
	}
	return a.loadError
}

// CheckReviewed is CheckLoaded, and also returns decision.ErrPending while a change awaits its review.
func (a *Action) CheckReviewed() error {
	if a.needsReview || a.isDeferred {
		return decision.ErrPending
	}
	return a.CheckLoaded()
}

// GetLoadID returns a number that is unique to the read which the action waits for, or zero.
func (a *Action) GetLoadID() uint64 { return a.loadID }

// isSettled reports whether the node has done all that state requires, and would know the same after a crash.
func (a *Action) isSettled() bool {
	return a.CheckReviewed() == nil && !a.isDirty && !a.isWriting
}

// Table is the actions and rounds of one node.
type Table struct {
	self     fleet.StationID
	fleet    *fleet.Fleet
	endpoint *rpc.Endpoint
	timers   clock.Timers
	actions  map[decision.ActionID]*Action
	// These have the actions with needsReview, isDeferred and isDirty.
	unreviewed, deferred, dirty []*Action
	// touched has the actions, possibly repeated, that Advance must visit.
	touched []*Action
	writing []actionWrite
	// background has the rounds that no caller waits for, oldest first.
	background []*Round
	lastLoadID uint64
	recent     recentWrites
	refusals   refusalTimes
	// repliedAt has the time of each node's latest reply to any round.
	repliedAt map[fleet.StationID]time.Duration
}

type actionWrite struct {
	action *Action
	state  action.State
}

// NewTable returns the table of the node self. Its user passes the events of rpc.KindActionState to HandleEvent.
func NewTable(self fleet.StationID, stations *fleet.Fleet, endpoint *rpc.Endpoint) *Table {
	return &Table{self: self, fleet: stations, endpoint: endpoint, actions: map[decision.ActionID]*Action{}, repliedAt: map[fleet.StationID]time.Duration{}}
}

// SetFleet replaces the fleet.
func (t *Table) SetFleet(stations *fleet.Fleet) { t.fleet = stations }

// Acquire keeps an action in memory until Release, and starts to load it.
func (t *Table) Acquire(id decision.ActionID) *Action {
	a := t.hold(id)
	// A centre's reports change without its table's knowledge.
	if !a.isLoaded || t.fleet.FindByID(t.self).IsCentre {
		t.Reload(a)
	}
	return a
}

// AcquireNew is Acquire for an action whose random ID has been drawn since the start of this process, and within
// decision.MaxDeadline. It needs no read unless this process has saved a state of it.
func (t *Table) AcquireNew(id decision.ActionID) *Action {
	if t.actions[id] != nil || t.recent.mayContain(id) {
		return t.Acquire(id)
	}
	a := t.hold(id)
	a.isLoaded = true
	return a
}

func (t *Table) hold(id decision.ActionID) *Action {
	a := t.actions[id]
	if a == nil {
		a = &Action{id: id}
		t.actions[id] = a
	}
	a.userCount++
	return a
}

// Release ends one Acquire.
func (t *Table) Release(a *Action) {
	a.userCount--
	t.touched = append(t.touched, a)
}

// Reload reads the stored state again, unless a read is outstanding.
func (t *Table) Reload(a *Action) {
	if a.loadID == 0 {
		t.lastLoadID++
		a.loadID = t.lastLoadID
		t.RequestReview(a)
	}
}

// CompleteLoad takes the result of the read for GetLoadID: the stored state, merged with what the stored records imply.
func (t *Table) CompleteLoad(a *Action, stored action.State, err error) {
	if a.loadID, a.loadError = 0, err; err == nil {
		a.isLoaded = true
		a.saved.Merge(stored)
		a.state.Merge(stored)
	}
}

// AddUnsaved adds what a record that is about to be written implies, so the state needs no write of its own.
func (t *Table) AddUnsaved(a *Action, state action.State) {
	if a.state.Merge(state) {
		t.RequestReview(a)
	}
}

// AddRecord adds what a record on disk implies.
func (t *Table) AddRecord(a *Action, record *decision.Record) {
	implied := action.FromRecord(record, t.self)
	if a.saved.Merge(implied); a.state.Merge(implied) {
		t.RequestReview(a)
	}
}

// Merge adds state, and saves it.
func (t *Table) Merge(a *Action, state action.State) {
	if a.state.Merge(state) {
		t.RequestReview(a)
	}
	if !a.isDirty && !a.saved.Covers(state) {
		a.isDirty, t.dirty = true, append(t.dirty, a)
	}
}

// Veto saves the no of a member that has no record of the attempt id, and whose disk cannot have lost one.
func (t *Table) Veto(a *Action, id decision.ID, reason decision.Reason) {
	if vetoed := a.state; vetoed.Veto(id, reason) {
		t.Merge(a, vetoed)
	}
}

// Abandon saves that the station will never propose its draft id.
func (t *Table) Abandon(a *Action, id decision.ID) {
	if abandoned := a.state; abandoned.Abandon(id) {
		t.Merge(a, abandoned)
	}
}

// RequestReview makes TakeUnreviewed return the action.
func (t *Table) RequestReview(a *Action) {
	if !a.needsReview {
		a.needsReview, t.unreviewed = true, append(t.unreviewed, a)
	}
}

// TakeUnreviewed returns the actions that have changed or must be loaded. Before the next Advance the caller must draw every
// consequence for its votes, or else call DeferReview.
func (t *Table) TakeUnreviewed() (actions []*Action) {
	actions, t.unreviewed = t.unreviewed, nil
	for _, a := range actions {
		a.needsReview = false
	}
	t.touched = append(t.touched, actions...)
	return actions
}

// DeferReview keeps the action unreviewed until ResumeReviews.
func (t *Table) DeferReview(a *Action) {
	if !a.isDeferred {
		a.isDeferred, t.deferred = true, append(t.deferred, a)
	}
}

// ResumeReviews follows a sync, and the end or the timeout of a read.
func (t *Table) ResumeReviews() {
	for _, a := range t.deferred {
		a.isDeferred = false
		t.RequestReview(a)
	}
	t.deferred = nil
}

// AppendWrites adds the changed states to batch. If batch is then written, CompleteSync must follow.
func (t *Table) AppendWrites(batch *decision.Batch) {
	t.dirty = slices.DeleteFunc(t.dirty, func(a *Action) bool {
		if a.CheckLoaded() != nil || len(t.writing) == maxBatchActions {
			return false
		}
		if a.isDirty = false; a.saved.Covers(a.state) || len(a.state.Attempts)+len(a.state.Refusals) == 0 {
			t.touched = append(t.touched, a)
			return true
		}
		t.recent.add(a.id)
		a.isWriting, t.writing = true, append(t.writing, actionWrite{a, a.state})
		batch.Actions = append(batch.Actions, action.NewSavedAction(a.id, a.state))
		return true
	})
}

// CompleteSync takes the result of a batch, with all its records. After an error the states are offered again.
func (t *Table) CompleteSync(batch *decision.Batch, err error) {
	for index := range batch.Records {
		if a := t.actions[batch.Records[index].Spec.GetActionID()]; a != nil && err == nil {
			t.AddRecord(a, &batch.Records[index])
		}
	}
	for _, write := range t.writing {
		a := write.action
		a.isWriting, t.touched = false, append(t.touched, a)
		if err == nil {
			a.saved.Merge(write.state)
		} else {
			t.Merge(a, write.state)
		}
	}
	t.writing = nil
	t.ResumeReviews()
}

// Advance answers the requests and continues the rounds of the actions that have changed. hasProgress means that
// some caller's round or load is worth another look.
func (t *Table) Advance(now clock.Now, loss decision.DiskLoss) (hasProgress bool) {
	t.timers.FireDue(now)
	t.recent.expire(now)
	for len(t.touched) > 0 {
		a := t.touched[0]
		t.touched, hasProgress = t.touched[1:], true
		t.answerRequests(now, a, loss)
		for _, round := range slices.Clone(a.rounds) {
			t.advanceRound(now, round, loss)
		}
		// A state that cannot be loaded cannot be saved. Nobody has been told otherwise.
		if a.userCount+len(a.requests) == 0 && !a.needsReview && !a.isDeferred && !a.isWriting && (!a.isDirty || a.loadError != nil) && t.actions[a.id] == a {
			delete(t.actions, a.id)
			t.dirty = slices.DeleteFunc(t.dirty, func(other *Action) bool { return other == a })
		}
	}
	return hasProgress
}

// GetWakeTime returns the monotonic time of the next Advance, or clock.Never.
func (t *Table) GetWakeTime() time.Duration {
	if len(t.touched)+len(t.unreviewed) > 0 {
		return 0
	}
	return t.timers.GetNext()
}
