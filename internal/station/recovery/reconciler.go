// Package recovery drives the records that are not live: it recovers outcomes after a restart or a disk loss, compares
// outcomes in uncertain groups, gathers late results and keeps alarms open. evidence.go has the rules of inference.
// The records belong to a lifecycle.Table, which saves and publishes what recovery concludes.
//
// A Reconciler is a deterministic state machine and is not safe for concurrent use. It has four parts, each of which uses
// only the earlier ones: a finder fetches single records that the disk lacks, a catchUp lists the recent ones after a disk
// loss, a historyCheck finds out whether older ones are missing, and each trackedEntry reconciles one record.
package recovery

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// Directory is the fleet, as seen from this station.
type Directory interface {
	// HasStation reports whether the fleet includes station.
	HasStation(station fleet.StationID) bool
	// ListStations returns the other stations that can be members, nearest first.
	ListStations() []fleet.StationID
	// ListRelayOnlyStations returns the other stations that cannot be members now. They keep the decisions from when they could.
	ListRelayOnlyStations() []fleet.StationID
}

// Config is everything that a Reconciler starts from.
type Config struct {
	// Config is that of Records.
	lifecycle.Config
	Records *lifecycle.Table
	// ClockID is that of the timers with which the station can verify the time of an execution.
	ClockID   decision.ClockID
	Directory Directory
	// Neighbors lists the stations most likely to share decisions with Self, nearest first.
	Neighbors []fleet.StationID
	Centres   []fleet.StationID
	Random    *rand.Rand
	RPC       Endpoint
}

// Reconciler is the recovery and reconciliation state of one station.
type Reconciler struct {
	environment
	finder  finder
	catchUp catchUp
	history historyCheck

	tracked map[decision.ID]*trackedEntry
	eviction
	// peerLosses holds the time of the first disk loss that each peer has shown in its catch-up.
	peerLosses map[fleet.StationID]time.Time
	// heldMessages wait for a read.
	heldMessages []message
}

// New starts a Reconciler. The caller passes each unfinished record that is not live to Track.
func New(now clock.Now, config Config) *Reconciler {
	config.Recovered.Unfinished = nil
	r := &Reconciler{
		environment: environment{config: config, records: config.Records, origin: &config.Records.Origin, requests: map[stateRequest]rpc.CallID{}},
		tracked:     map[decision.ID]*trackedEntry{}, peerLosses: map[fleet.StationID]time.Time{},
	}
	r.evicted, r.probed = map[decision.ID]*evictedEntry{}, map[fleet.StationID]bool{}
	r.finder = finder{environment: &r.environment, lookups: map[decision.ID]*lookup{}}
	r.catchUp = catchUp{environment: &r.environment, finder: &r.finder}
	r.catchUp.timer.Fire, r.reloadTimer.Fire = r.catchUp.advanceCatchUp, r.reloadEntries
	// The previous process may have stopped in the middle of its catch-up.
	if isLost := config.Recovered.DiskLost; isLost || now.Wall.Before(r.origin.GetLossTime().Add(catchUpTimeout)) {
		r.catchUp.startCatchUp(now, isLost)
	}
	r.history = historyCheck{environment: &r.environment, catchUp: &r.catchUp}
	r.history.start(now)
	return r
}

// Advance runs the timers that are due.
func (r *Reconciler) Advance(now clock.Now) {
	r.ApplyChanges(now)
	r.history.noteHistorySuspicion(now)
	r.timers.FireDue(now)
	r.evictWaitingEntries(now)
}

// GetWakeTime returns the monotonic time of the next Advance, or clock.Never.
func (r *Reconciler) GetWakeTime() time.Duration { return r.timers.GetNext() }

// IsCaughtUp reports whether the station may vote: any disk loss is recorded on disk, and the
// listing of recent decisions is complete or has timed out.
func (r *Reconciler) IsCaughtUp() bool { return r.origin.IsLossSaved() && !r.catchUp.isBlocking }

// AppendWrites adds the state of the history check to the table's batch.
func (r *Reconciler) AppendWrites(batch *decision.Batch) { r.history.appendHistoryGap(batch) }

// CompleteSync follows Table.CompleteSync.
func (r *Reconciler) CompleteSync(now clock.Now, batch *decision.Batch, err error) {
	if err == nil && batch.HistoryGap != nil {
		r.history.savedGap = *batch.HistoryGap
	}
	r.ApplyChanges(now)
}

// SetNeighbors replaces Config.Neighbors after any change of the fleet. A catch-up that is still
// listing starts over with them.
func (r *Reconciler) SetNeighbors(now clock.Now, neighbors []fleet.StationID) {
	if r.finder.stations != nil {
		r.finder.stations = r.config.Directory.ListStations()
	}
	r.history.changeHistoryFleet(now)
	if slices.Equal(neighbors, r.config.Neighbors) {
		return
	}
	r.config.Neighbors = neighbors
	if slices.ContainsFunc(r.catchUp.cursors, func(cursor listCursor) bool { return !cursor.isDone }) {
		r.catchUp.startCatchUp(now, false)
	}
}

// ConfirmStart is Origin.ConfirmStart, with a new catch-up if that moves the time of a loss.
func (r *Reconciler) ConfirmStart(now clock.Now, joinAfter time.Time) {
	if r.origin.ConfirmStart(joinAfter) {
		r.catchUp.startCatchUp(now, true)
	}
	r.history.confirmHistoryClock(now)
}

// DeclareEarlierDisk follows a centre's proof that the station has run on another disk since this one's last loss.
func (r *Reconciler) DeclareEarlierDisk(now clock.Now) { r.declareDiskLost(now, time.Time{}) }

// declareDiskLost follows a peer's proof that the disk lacks a write of a decision created at createdAt.
func (r *Reconciler) declareDiskLost(now clock.Now, createdAt time.Time) {
	r.origin.DeclareLoss(createdAt)
	r.history.reopenHistoryGap(now)
	r.catchUp.startCatchUp(now, true)
}
