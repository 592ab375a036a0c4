// Package reconcile owns the decisions that are not live in the engine: it recovers outcomes after a
// restart or a disk loss, compares outcomes in uncertain groups, and delivers the missed and split
// alarms. docs/recovery.md states the rules.
//
// A Reconciler is a deterministic state machine and is not safe for concurrent use.
package reconcile

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// MaxMessageBytes is the length of the largest message passed to Host.Send.
const MaxMessageBytes = 900

// Host is the engine, as the Reconciler sees it. Its methods must not call the Reconciler.
type Host interface {
	// Send copies message and sends it authenticated and encrypted. It may be lost, duplicated or reordered.
	Send(peer fleet.StationID, message []byte)
	Emit(event decision.Event)
	// IsLive reports whether the engine holds the decision in memory.
	IsLive(id decision.ID) bool
}

// Config is everything that a Reconciler starts from.
type Config struct {
	Self    fleet.StationID
	Archive decision.Archive
	// Recovered supplies DiskLost, LostBefore and WasDrained. Unfinished records arrive through Track.
	Recovered decision.Recovered
	// JoinAfter is the start time plus 2*MaxClockError. The engine joins only decisions created later.
	JoinAfter                time.Time
	MaxClockError, Retention time.Duration
	// IsStartProvisional means that JoinAfter comes from an unchecked clock, and ConfirmStart will follow.
	IsStartProvisional bool
	// Neighbors lists the stations most likely to share decisions with Self, nearest first.
	Neighbors []fleet.StationID
	Random    *rand.Rand
}

// Reconciler is the recovery and reconciliation state of one station.
type Reconciler struct {
	config Config
	host   Host
	timers clock.Timers

	// lostBefore is the creation time up to which this disk may lack writes. Zero means no loss.
	lostBefore time.Time
	catchUp    catchUp

	entries map[decision.ID]*entry
	// unresolvedCount is the number of entries whose saved record is not finished.
	unresolvedCount int
	overflow        overflowScan
	lookups         map[decision.ID]*lookup
	// confirmedLookupCount is the number of lookups that a peer started.
	confirmedLookupCount int
	writes               writeQueue

	peers                       map[fleet.StationID]*peer
	requestBudget, answerBudget budget
}

// New starts a Reconciler. It does not call host.
func New(now clock.Now, config Config, host Host) *Reconciler {
	r := &Reconciler{
		config: config, host: host, lostBefore: config.Recovered.LostBefore,
		entries: map[decision.ID]*entry{}, lookups: map[decision.ID]*lookup{}, peers: map[fleet.StationID]*peer{},
		requestBudget: budget{bytesPerSecond: requestBytesPerSecond}, answerBudget: budget{bytesPerSecond: answerBytesPerSecond},
	}
	r.config.Recovered.Unfinished = nil
	r.catchUp.timer.Fire = r.advanceCatchUp
	r.overflow.timer.Fire = r.scanOverflow
	switch {
	case config.Recovered.DiskLost:
		r.declareDiskLost(now)
	case now.Wall.Before(r.lostBefore.Add(catchUpTimeout)):
		// The previous process may have stopped in the middle of its catch-up.
		r.startCatchUp(now)
	}
	return r
}

// Advance runs the timers that are due and returns the time of the next one, or clock.Never.
func (r *Reconciler) Advance(now clock.Now) (wakeAt time.Duration) {
	return r.timers.FireDue(now)
}

// Receive takes one message from an authenticated peer. A malformed message changes nothing.
func (r *Reconciler) Receive(now clock.Now, from fleet.StationID, encoded []byte) {
	received, err := decodeMessage(encoded)
	if err != nil || from == r.config.Self {
		return
	}
	r.NotePeerHeard(now, from)
	switch received.kind {
	case messageRequests:
		r.answerRequests(now, from, received.items)
	case messageAnswers:
		r.receiveAnswers(now, from, received.items)
	case messageListRequest:
		r.answerListRequest(now, from, received.list)
	case messageListPage:
		r.receiveListPage(now, from, received.list)
	}
}

// CountUnresolved returns the number of decisions in memory that are being reconciled or recovered.
func (r *Reconciler) CountUnresolved() int { return r.unresolvedCount }

// IsTracked reports whether the Reconciler holds the decision, possibly with a record not yet on disk.
func (r *Reconciler) IsTracked(id decision.ID) bool { return r.entries[id] != nil }

// SetNeighbors replaces Config.Neighbors. A catch-up that is still listing starts over with them.
func (r *Reconciler) SetNeighbors(now clock.Now, neighbors []fleet.StationID) {
	if slices.Equal(neighbors, r.config.Neighbors) {
		return
	}
	isListing := slices.ContainsFunc(r.catchUp.cursors, func(cursor listCursor) bool { return !cursor.isDone })
	r.config.Neighbors, r.catchUp.cursors = neighbors, nil
	if isListing {
		r.startCatchUp(now)
	}
}

// ConfirmStart takes Config.JoinAfter as the peers' clocks date it. If the clock was slow at the
// start by more than MaxClockError, JoinAfter and the time of a disk loss move forward to joinAfter.
func (r *Reconciler) ConfirmStart(now clock.Now, joinAfter time.Time) {
	r.config.IsStartProvisional = false
	if joinAfter.Sub(r.config.JoinAfter) <= r.config.MaxClockError {
		return
	}
	isLost := r.isLostSinceStart()
	r.config.JoinAfter = joinAfter
	if isLost {
		r.declareDiskLost(now)
	}
}

// IsSuspect reports whether record is unfinished and predates a disk loss, so that later writes to it
// may be missing. Such a decision must never execute. The result can change to true while the
// station runs, when a peer shows the disk to be behind.
func (r *Reconciler) IsSuspect(record *decision.Record) bool {
	return !record.Finished && r.predatesLoss(record.Spec.ID)
}

func (r *Reconciler) predatesLoss(id decision.ID) bool { return !id.CreatedAt().After(r.lostBefore) }

// isLostSinceStart reports whether the disk may lack writes of the previous process.
func (r *Reconciler) isLostSinceStart() bool { return !r.lostBefore.Before(r.config.JoinAfter) }

// isLossTimeProvisional reports whether any decision may predate the loss, whatever its creation time.
func (r *Reconciler) isLossTimeProvisional() bool {
	return r.config.IsStartProvisional && r.isLostSinceStart()
}

func (r *Reconciler) predatesStart(id decision.ID) bool {
	return !id.CreatedAt().After(r.config.JoinAfter) || r.predatesLoss(id)
}

func (r *Reconciler) isExpired(now clock.Now, id decision.ID) bool {
	return now.Wall.Sub(id.CreatedAt()) > r.config.Retention
}

// declareDiskLost distrusts every record from before this start.
func (r *Reconciler) declareDiskLost(now clock.Now) {
	if r.config.JoinAfter.After(r.lostBefore) {
		r.lostBefore = r.config.JoinAfter
	}
	r.writes.lostBefore = writeQueued
	r.startCatchUp(now)
	r.catchUp.isBlocking = true
}
