package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// maxInterlockWait limits how long a proposal waits for the decision that holds its equipment.
	maxInterlockWait = 10 * time.Second
	// A pending holder may have ended at another member, so a proposal first waits for that event: up to maxGraceTime,
	// which spans a few retries on a radio link, and a part of the time to vote that leaves enough for a veto.
	maxGraceTime = 500 * time.Millisecond
	graceDivisor = 4
	// voteMargin is the time before vote_by that is kept for the check, the save and the vote.
	voteMargin   = 100 * time.Millisecond
	maxNoteBytes = 120

	interlockHeader = "Gonogo-Interlock"
	recheckHeader   = "Gonogo-Recheck"
	checkedAtHeader = "Gonogo-Checked-At"
)

// TruncateNote shortens text to the longest note that a station accepts.
func TruncateNote(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxNoteBytes)], "")
}

// Precedes reports whether d has priority over other when both need the same equipment. The lower ID, and so the
// earlier creation, wins. Every station sees the same order.
func (d Decision) Precedes(other Decision) bool { return d.ID < other.ID }

// IsSettled reports whether d needs its equipment no longer: all members have switched, none will, or an
// operator has resolved it.
func (d Decision) IsSettled() bool {
	return d.Confirmation == ConfirmationCompleted || d.Group == GroupAllNoGo || d.Resolution != nil || d.Test
}

// Interlocks reserves equipment for one decision at a time, and votes so that one of two crossing proposals
// succeeds. It is safe for concurrent use.
type Interlocks struct {
	client *Client
	save   func(holders map[string]string) error

	mutex sync.Mutex
	// holders is replaced and never changed, so save may retain it.
	holders map[string]string
	// changed is closed and replaced when a holder changes state.
	changed chan struct{}
}

// NewInterlocks starts from holders, which maps names of equipment to decision IDs. save must make its argument
// durable for the next start, and must not call the Interlocks.
//
// From then on, while a controller stream of c is connected, the station acts on a YES only once c has cast it too.
func (c *Client) NewInterlocks(holders map[string]string, save func(holders map[string]string) error) *Interlocks {
	c.hasInterlocks.Store(true)
	return &Interlocks{client: c, save: save, holders: maps.Clone(holders), changed: make(chan struct{})}
}

// DeclareRechecks promises that the program checks each pending holder about once a second, and then calls Approve
// or cancels. After an absence of the controller, the station then waits for that. Call it before the stream connects.
func (l *Interlocks) DeclareRechecks() { l.client.hasRechecks.Store(true) }

// Approve votes YES for a check that began no earlier than checkedAt. If the controller has been absent since then,
// the station saves the vote and still waits for a later check.
func (l *Interlocks) Approve(ctx context.Context, id string, checkedAt ClockReading) (Decision, error) {
	return l.ApproveWithSkew(ctx, id, 0, checkedAt)
}

// ApproveWithSkew is Approve for equipment that allows a Decision.MaxSkew of up to maxSkew.
func (l *Interlocks) ApproveWithSkew(ctx context.Context, id string, maxSkew time.Duration, checkedAt ClockReading) (Decision, error) {
	request := newUpdateCall(id, "vote", VoteRequest{Vote: VoteYes, MaxSkew: Duration(maxSkew)})
	request.header = http.Header{checkedAtHeader: {fmt.Sprintf("%s %dns", checkedAt.Process, int64(checkedAt.Uptime))}}
	return fetch[Decision](ctx, l.client, request)
}

// Vote answers a proposal. It reserves equipment, calls check, and votes YES if both succeed. Otherwise it votes NO,
// or cancels a YES from the opening request or an operator, and returns the note that it gave. Call it for every
// proposal, also one that has a vote. A test reserves nothing, and a decision that has closed gets no vote.
//
// If proposal precedes the decision that holds the equipment, Vote cancels that one or, if it is too late, waits for
// another member's veto. It also waits for the confirmation of a holder that has executed. So call it from a goroutine
// of its own, and keep passing events to Update. check may be called more than once. A proposal with a MaxSkew gets NO.
func (l *Interlocks) Vote(ctx context.Context, proposal Decision, equipment []string, check func(context.Context) error) (refusal string, err error) {
	return l.VoteWithSkew(ctx, proposal, 0, equipment, check)
}

// VoteWithSkew is Vote for equipment that allows a Decision.MaxSkew of up to maxSkew.
func (l *Interlocks) VoteWithSkew(ctx context.Context, proposal Decision, maxSkew time.Duration, equipment []string, check func(context.Context) error) (refusal string, err error) {
	// A resumed stream repeats old proposals, whose equipment may have been released since.
	if current, err := l.client.Get(ctx, proposal.ID, 0); err == nil && !current.Outcome.IsInProgress() {
		return "", l.Update(current)
	}
	if proposal.Test {
		equipment = nil
	}
	var cause error
	if proposed := time.Duration(proposal.MaxSkew); proposed > maxSkew {
		cause = fmt.Errorf("max_skew is %v, and the equipment allows %v", proposed, maxSkew)
	} else {
		cause = l.acquireEquipment(ctx, proposal, equipment, check)
	}
	var checkedAt ClockReading
	hasRechecks := l.client.hasRechecks.Load()
	if cause == nil && hasRechecks {
		// With no reading, the next recheck approves.
		checkedAt, _ = l.client.ReadClock(ctx)
	}
	if cause == nil {
		cause = check(ctx)
	}
	if cause != nil {
		refusal = TruncateNote(cause.Error())
	}
	var current Decision
	switch {
	case cause == nil && hasRechecks:
		current, err = l.ApproveWithSkew(ctx, proposal.ID, maxSkew, checkedAt)
	case cause == nil:
		current, err = l.client.CastVote(ctx, proposal.ID, VoteRequest{Vote: VoteYes, MaxSkew: Duration(maxSkew)})
	case proposal.Vote == VoteYes:
		current, err = l.client.Cancel(ctx, proposal.ID, refusal)
	default:
		current, err = l.client.VoteWithNote(ctx, proposal.ID, VoteNo, refusal)
		if GetErrorCode(err) == CodeConflict {
			// Another client has voted YES since the proposal.
			current, err = l.client.Cancel(ctx, proposal.ID, refusal)
		}
	}
	if err != nil {
		// A YES may still have been saved, so the equipment stays reserved.
		return refusal, err
	}
	return refusal, l.Update(current)
}

// Update takes the decision of each event, and releases its equipment if it IsSettled.
func (l *Interlocks) Update(decision Decision) error {
	return l.updateHolder(decision.ID, decision.IsSettled())
}

// Reserve takes equipment for the decision id with no vote, as for one that a station has recovered after a disk loss.
// It fails if another decision holds any of it.
func (l *Interlocks) Reserve(id string, equipment ...string) error {
	return l.tryAcquire(id, equipment)
}

// Release frees the equipment of a decision that is not settled. Call it only once a person has checked that equipment.
func (l *Interlocks) Release(id string) error { return l.updateHolder(id, true) }

// updateHolder wakes the proposals that wait for the decision id, whether or not it releases its equipment.
func (l *Interlocks) updateHolder(id string, shouldRelease bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isHolder(id) {
		return nil
	}
	return l.editHolders(func(holders map[string]string) {
		maps.DeleteFunc(holders, func(_, holderID string) bool { return shouldRelease && holderID == id })
	})
}

// ListHolders returns the IDs of the decisions that hold equipment, in order.
func (l *Interlocks) ListHolders() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.listHolders()
}

// GetHolder returns the ID of the decision that holds the named equipment, or the empty string.
func (l *Interlocks) GetHolder(name string) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.holders[name]
}

// IsHolder reports whether the decision id holds any equipment.
func (l *Interlocks) IsHolder(id string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isHolder(id)
}

func (l *Interlocks) isHolder(id string) bool {
	for _, holderID := range l.holders {
		if holderID == id {
			return true
		}
	}
	return false
}

func (l *Interlocks) listHolders() []string {
	return slices.Compact(slices.Sorted(maps.Values(l.holders)))
}

// editHolders changes nothing if the save fails. It requires the mutex.
func (l *Interlocks) editHolders(edit func(holders map[string]string)) error {
	edited := map[string]string{}
	maps.Copy(edited, l.holders)
	edit(edited)
	if !maps.Equal(edited, l.holders) {
		if err := l.save(edited); err != nil {
			return fmt.Errorf("save the interlocks: %w", err)
		}
	}
	close(l.changed)
	l.holders, l.changed = edited, make(chan struct{})
	return nil
}

// conflictError says that equipment is held for another decision.
type conflictError struct {
	equipment, holderID string
	changed             <-chan struct{}
}

func (e *conflictError) Error() string {
	return "decision " + e.holderID + " holds the interlock of " + e.equipment
}

// tryAcquire takes all of equipment or none of it.
func (l *Interlocks) tryAcquire(id string, equipment []string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, name := range equipment {
		if holderID := l.holders[name]; holderID != "" && holderID != id {
			return &conflictError{equipment: name, holderID: holderID, changed: l.changed}
		}
	}
	return l.editHolders(func(holders map[string]string) {
		for _, name := range equipment {
			holders[name] = id
		}
	})
}

// acquireEquipment cannot deadlock across stations: after the grace time, only the earlier of two undecided actions waits.
func (l *Interlocks) acquireEquipment(ctx context.Context, proposal Decision, equipment []string, check func(context.Context) error) error {
	var conflict *conflictError
	if err := l.tryAcquire(proposal.ID, equipment); !errors.As(err, &conflict) {
		return err
	}
	// vote_by is on the station's wall clock, and this machine's may differ.
	startedAt := time.Now()
	stationClock, err := l.client.ReadClock(ctx)
	if err != nil {
		return err
	}
	timeoutAt := startedAt.Add(min(proposal.VoteBy.Sub(stationClock.Time)-voteMargin, maxInterlockWait))
	for {
		if err := l.tryAcquire(proposal.ID, equipment); !errors.As(err, &conflict) {
			return err
		}
		holder, err := l.client.Get(ctx, conflict.holderID, 0)
		graceEnd := startedAt.Add(getGraceTime(proposal, holder, stationClock.Time))
		isInGrace := time.Now().Before(graceEnd)
		if err == nil && !isInGrace && holder.Outcome == OutcomePending && proposal.Precedes(holder) {
			holder, err = l.cancelHolder(ctx, proposal, holder, check)
		}
		switch {
		case GetErrorCode(err) == CodeNotFound:
			// No resolution reaches a station that has come back under a new ID.
			err = fmt.Errorf("needs a release by hand, since the station does not know it: %w", conflict)
		case err != nil:
		case holder.IsSettled():
			err = l.Update(holder)
		case isInGrace:
			err = conflict.waitForChange(ctx, graceEnd)
		case shouldWait(proposal, holder) && time.Now().Before(timeoutAt):
			err = conflict.waitForChange(ctx, timeoutAt)
		default:
			err = conflict
		}
		if err != nil {
			return err
		}
	}
}

func (e *conflictError) waitForChange(ctx context.Context, until time.Time) error {
	select {
	case <-e.changed:
	case <-time.After(time.Until(until)):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func getGraceTime(proposal, holder Decision, startedAt time.Time) time.Duration {
	if holder.Outcome != OutcomePending || proposal.Vote == VoteYes {
		return 0
	}
	voteTime := proposal.VoteBy.Sub(startedAt)
	if holder.VoteBy.After(startedAt) {
		voteTime = min(voteTime, holder.VoteBy.Sub(startedAt))
	}
	return min(voteTime/graceDivisor, maxGraceTime)
}

// cancelHolder cancels holder if that is still possible and proposal could replace it, and returns its state.
func (l *Interlocks) cancelHolder(ctx context.Context, proposal, holder Decision, check func(context.Context) error) (Decision, error) {
	if current, err := l.client.Get(ctx, proposal.ID, 0); err != nil || current.Outcome != OutcomePending {
		return holder, err
	}
	if err := check(ctx); err != nil {
		return holder, err
	}
	cancelled, err := l.client.Cancel(ctx, holder.ID, "it crossed the earlier decision "+proposal.ID)
	if GetErrorCode(err) == CodeTooLate {
		return holder, nil
	}
	return cancelled, err
}

// shouldWait reports whether holder may be about to release the equipment to proposal.
func shouldWait(proposal, holder Decision) bool {
	switch {
	case proposal.Vote == VoteYes:
		// The opening request has voted, so the group expects no further delay from this station.
		return false
	case holder.Outcome == OutcomePending:
		// A retry can overtake the end of the attempt before it.
		return proposal.Precedes(holder) || proposal.RetryOf == holder.ID
	default:
		// The next step of an order can overtake the confirmation or the resolution of this one.
		return holder.Execution != ExecutionScheduled
	}
}
