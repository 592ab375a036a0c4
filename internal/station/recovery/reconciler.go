// Package recovery owns the decisions that are not live in the engine: it recovers outcomes after a
// restart or a disk loss, compares outcomes in uncertain groups, gathers late results and keeps
// alarms open. docs/operating/recovery.md states the rules.
//
// A Reconciler is a deterministic state machine and is not safe for concurrent use.
package recovery

import (
	"container/list"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// Host is the engine, as the Reconciler sees it. Its methods must not call the Reconciler.
type Host interface {
	Emit(event decision.Event)
	// EstimateCreationTime returns the monotonic creation time of a decision from before the start. Until peers
	// have confirmed the clock, that is the latest possible one.
	EstimateCreationTime(now clock.Now, spec *decision.Spec) time.Duration
	// IsLive reports whether the engine holds the decision in memory.
	IsLive(id decision.ID) bool
	// GetLiveRecord returns the record of a live decision past its deadline, unless it has an unsaved change.
	GetLiveRecord(id decision.ID) (record decision.Record, isSaved bool)
	// LearnLiveResults passes on the saved results that a member knows of a live decision.
	LearnLiveResults(id decision.ID, switched, failed protocol.MemberSet)
	// LearnLiveFirstCutoff passes on the first cutoff of a live decision, from a member that has closed.
	LearnLiveFirstCutoff(id decision.ID, firstCutoff time.Duration)
	// RequestHandOver asks for a Track of a live decision as soon as its execution is settled.
	RequestHandOver(id decision.ID)
	// HasStation reports whether the fleet includes station.
	HasStation(station fleet.StationID) bool
	// ListStations returns the other stations that can be members, nearest first.
	ListStations() []fleet.StationID
	// ListRelayOnlyStations returns the other stations that cannot be members now. They keep the decisions from when they could.
	ListRelayOnlyStations() []fleet.StationID
}

// Config is everything that a Reconciler starts from.
type Config struct {
	Self fleet.StationID
	// Archive, unless nil, is in memory and is read at once. Otherwise reads go through TakeRead.
	Archive decision.Archive
	// Recovered is the state of the disk. Its unfinished records must also be passed to Track.
	Recovered decision.Recovered
	// JoinAfter is the start time plus 2*MaxClockError. The engine joins only decisions created later.
	JoinAfter                time.Time
	MaxClockError, Retention time.Duration
	// ConfirmTimeout is the time from the end of the execution window to the unconfirmed alarm.
	ConfirmTimeout time.Duration
	// IsStartProvisional means that JoinAfter comes from an unchecked clock, and ConfirmStart will follow.
	IsStartProvisional bool
	// ClockID is that of the timers with which the engine can verify the time of an execution.
	ClockID decision.ClockID
	// Neighbors lists the stations most likely to share decisions with Self, nearest first.
	Neighbors []fleet.StationID
	Centres   []fleet.StationID
	Random    *rand.Rand
	RPC       Endpoint
}

// Reconciler is the recovery and reconciliation state of one station.
type Reconciler struct {
	config    Config
	host      Host
	timers    clock.Timers
	startedAt time.Duration

	// lostBefore is the creation time up to which this disk may lack writes. Zero means no loss.
	lostBefore time.Time
	// isLostSinceStart means that the disk may lack writes of the previous process.
	isLostSinceStart bool
	// hasEarlierDisk means that something suggests that the loss was not just the station's first boot.
	hasEarlierDisk, isFirstRecordChecked bool
	earlierDisk                          earlierDiskEvidence
	catchUp                              catchUp
	// history is nil without Recovered.HistoryGap.
	history *historyCheck
	// peerLosses holds the time of the first disk loss that each peer has shown in its catch-up.
	peerLosses map[fleet.StationID]time.Time

	entries map[decision.ID]*entry
	// alarmOnlyEntries holds the entries that only keep an alarm open, oldest first.
	alarmOnlyEntries list.List
	evicted          map[decision.ID]*evictedAlarm
	overflow         overflowScan
	recent           recentIndex
	lookups          map[decision.ID]*lookup
	// confirmedLookupCount is the number of lookups that a peer started.
	confirmedLookupCount int
	// stations holds Host.ListStations, from the first search of the fleet.
	stations []fleet.StationID

	writes writeQueue
	reads  readQueue
	// heldMessages wait for a read.
	heldMessages []message

	requests map[stateRequest]rpc.CallID
}

// New starts a Reconciler. It does not call host.
func New(now clock.Now, config Config, host Host) *Reconciler {
	r := &Reconciler{
		config: config, host: host, startedAt: now.Mono, lostBefore: config.Recovered.LostBefore, peerLosses: map[fleet.StationID]time.Time{},
		entries: map[decision.ID]*entry{}, evicted: map[decision.ID]*evictedAlarm{}, lookups: map[decision.ID]*lookup{},
		reads: readQueue{jobs: map[query]*readJob{}}, requests: map[stateRequest]rpc.CallID{},
	}
	r.config.Recovered.Unfinished = nil
	r.catchUp.timer.Fire, r.overflow.timer.Fire = r.advanceCatchUp, r.scanOverflow
	r.reads.stallTimer.Fire, r.reads.expiryTimer.Fire = r.declareReadStalled, r.expireResults
	r.earlierDisk.savedOrigin = config.Recovered.DiskOrigin
	r.noteEarlierDisk(config.Recovered.DiskOrigin == decision.DiskOriginReplacement)
	switch {
	case config.Recovered.DiskLost:
		r.declareDiskLost(now)
		r.hasEarlierDisk = !config.Recovered.LostBefore.IsZero()
	case now.Wall.Before(r.lostBefore.Add(catchUpTimeout)):
		// The previous process may have stopped in the middle of its catch-up.
		r.startCatchUp(now)
	}
	r.startHistoryCheck(now)
	return r
}

// Advance runs the timers that are due.
func (r *Reconciler) Advance(now clock.Now) {
	r.refreshRecent(now)
	r.checkFirstRecord()
	r.noteHistorySuspicion(now)
	r.timers.FireDue(now)
	r.evictAlarmOnlyEntries(now)
}

// GetWakeTime returns the monotonic time of the next Advance, or clock.Never.
func (r *Reconciler) GetWakeTime() time.Duration { return r.timers.GetNext() }

// SetNeighbors replaces Config.Neighbors after any change of the fleet. A catch-up that is still
// listing starts over with them.
func (r *Reconciler) SetNeighbors(now clock.Now, neighbors []fleet.StationID) {
	if r.stations != nil {
		r.stations = r.host.ListStations()
	}
	r.changeHistoryFleet(now)
	if slices.Equal(neighbors, r.config.Neighbors) {
		return
	}
	r.config.Neighbors = neighbors
	if slices.ContainsFunc(r.catchUp.cursors, func(cursor listCursor) bool { return !cursor.isDone }) {
		r.startCatchUp(now)
	}
}

// ConfirmStart takes Config.JoinAfter as a corrected clock dates it. If the clock was wrong at the start
// by more than MaxClockError, JoinAfter and the time of a disk loss move to joinAfter.
func (r *Reconciler) ConfirmStart(now clock.Now, joinAfter time.Time) {
	r.config.IsStartProvisional = false
	if joinAfter.Sub(r.config.JoinAfter).Abs() > r.config.MaxClockError {
		r.config.JoinAfter = joinAfter
	}
	// No loss can follow the start, so a later one was dated by the fast clock of an earlier process.
	if lead := r.lostBefore.Sub(r.config.JoinAfter); lead > r.config.MaxClockError || r.isLostSinceStart && lead < 0 {
		r.lostBefore = r.config.JoinAfter
		r.markDiskLost(now)
	}
	r.confirmHistoryClock(now)
}

// IsSuspect reports whether record is unfinished and predates a disk loss, so that later writes to it
// may be missing. Such a decision must never execute. The result can change to true while the
// station runs, when a peer shows the disk to be behind.
func (r *Reconciler) IsSuspect(record *decision.Record) bool {
	return !record.Finished && r.predatesLoss(record.Spec.ID)
}

func (r *Reconciler) predatesLoss(id decision.ID) bool { return !id.CreatedAt().After(r.lostBefore) }

// isLossTimeProvisional reports whether any decision may predate the loss, whatever its creation time.
func (r *Reconciler) isLossTimeProvisional() bool {
	return r.config.IsStartProvisional && r.isLostSinceStart
}

func (r *Reconciler) predatesStart(id decision.ID) bool {
	return !id.CreatedAt().After(r.config.JoinAfter) || r.predatesLoss(id)
}

func (r *Reconciler) isExpired(now clock.Now, id decision.ID) bool {
	return now.Wall.Sub(id.CreatedAt()) > r.config.Retention || r.wasPruned(id)
}

// declareDiskLost distrusts every record from before this start.
func (r *Reconciler) declareDiskLost(now clock.Now) {
	if r.config.JoinAfter.After(r.lostBefore) {
		r.lostBefore = r.config.JoinAfter
	}
	r.isLostSinceStart = true
	r.noteEarlierDisk(true)
	r.reopenHistoryGap(now)
	r.markDiskLost(now)
}

// markDiskLost saves lostBefore and starts the catch-up.
func (r *Reconciler) markDiskLost(now clock.Now) {
	r.writes.lostBefore = writeQueued
	r.startCatchUp(now)
	r.catchUp.isBlocking = true
}
