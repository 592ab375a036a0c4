package engine

import (
	"io"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/cellhost"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// Settings are the operator's choices.
type Settings struct {
	// MaxClockError is the largest offset from its peers' clocks at which the station votes YES.
	MaxClockError time.Duration
	// RiskCeiling is the highest split bound of a decision that the station joins.
	RiskCeiling float64
	// DefaultRisk applies to a request with no rounds, max_risk or deadline.
	DefaultRisk float64
	// Retention is the age at which a decision is reported as expired.
	Retention time.Duration
	// ConfirmTimeout is the time from the end of the execution window to the unconfirmed alarm.
	ConfirmTimeout time.Duration
}

// DefaultSettings returns the documented defaults.
func DefaultSettings() Settings {
	return Settings{
		MaxClockError: 400 * time.Millisecond, RiskCeiling: 0.1, DefaultRisk: 0.01,
		Retention: 90 * 24 * time.Hour, ConfirmTimeout: 10 * time.Second,
	}
}

// Config is everything that an Engine starts from.
type Config struct {
	Settings
	Self  fleet.StationID
	Key   fleet.PrivateKey
	Fleet *fleet.Fleet
	// Snapshot, unless nil, is that of Fleet, and makes the node spread and fetch signed revisions.
	Snapshot *fleetsync.Snapshot
	// Random supplies session keys, decision IDs and timer jitter.
	Random io.Reader
	// ThresholdRandom supplies thresholds only, so that two runs can differ in nothing else.
	ThresholdRandom io.Reader
	// Archive, unless nil, is in memory and is read at once. A real disk is read through Output.Read.
	Archive   decision.Archive
	Recovered decision.Recovered
	// ConfirmController, unless nil, is asked before each claim whether SetControllerConnected still holds. It must not call the Engine.
	ConfirmController func() bool
	// UnsavedAlarms is the last Output.UnsavedAlarms of this boot.
	UnsavedAlarms []UnsavedAlarm
	// ClockID identifies the monotonic clock. With zero, each start counts as a reboot.
	ClockID decision.ClockID
	// Version is reported to control centres.
	Version string
	// HasCellWorkers means that the caller runs the cells of a wired relay; see Engine.GetCellHost. Otherwise Advance does.
	HasCellWorkers bool
}

// UnsavedAlarm is an alarm that the caller keeps for the next process of this boot.
type UnsavedAlarm = lifecycle.UnsavedAlarm

// Output is the work that Advance hands to the caller. Datagrams, their payloads and Events are
// valid until the next call of any Engine method. They depend only on writes that are already
// synced, so the caller sends them without waiting for Batch.
type Output struct {
	Datagrams []Datagram
	Events    []decision.Event
	// Calls have ended. The caller may keep them.
	Calls []*Call
	// UnsavedAlarms, if not nil, must replace the stored ones before Events or any view reach a client.
	UnsavedAlarms *[]UnsavedAlarm
	// CentreEvents holds the events of Engine.RPC whose kinds the engine does not handle, if this node is a control centre. The caller may keep them.
	CentreEvents []rpc.Event
	// Batch, if not nil, must be written and synced, and the result passed to CompleteSync. It is
	// valid until then. At most one batch is outstanding.
	Batch *decision.Batch
	// Read, if not nil, must be run on the archive, and CompleteRead called afterwards. Other calls may
	// go on meanwhile. At most one Read is outstanding.
	Read *Read
	// FleetUpdate is fleetsync.Output.Update. The caller may keep it.
	FleetUpdate *fleetsync.Update
	// WakeAt is the monotonic time by which Advance must be called again, or clock.Never.
	WakeAt time.Duration
}

// Counters only increase.
type Counters struct {
	TrafficCounters
	Opened, Busy, Infeasible uint64
	// SpecsRejected counts decisions whose threshold did not unseal, as when fleet files differ.
	SpecsRejected uint64
	// LevelsRefused counts received levels and group results that the member's own state proves false.
	// Only a defect, a clone or a disk that lost writes causes one.
	LevelsRefused uint64
}

// Status is a snapshot for operators. Nothing in it depends on a live threshold.
type Status struct {
	Ready bool
	// NotReadyReason is empty when Ready.
	NotReadyReason string
	Draining       bool
	IsRelay        bool
	// ControllerConnected is the last value passed to SetControllerConnected.
	ControllerConnected bool
	OpenAlarms          alarm.Counts
	// ClonedStations lists the stations, possibly this one, whose key has two live holders.
	ClonedStations []fleet.StationID
	// ClockOffset is the proven part of this station's clock minus its peers' clocks.
	ClockOffset time.Duration
	// BusyShare is the share of requests that the station refuses at once because its area is overloaded.
	BusyShare        float64
	LiveDecisions    int
	RelayedDecisions int
	// UnresolvedDecisions counts decisions that are still being reconciled or recovered.
	UnresolvedDecisions int
	Counters            Counters
	Peers               []PeerStatus
	// Cells is the zero value unless the station is a wired relay.
	Cells cellhost.Status
	// Uplinks is unknown for a station without a backup link. HasBackup tells the two apart.
	Uplinks   UplinkStatuses
	HasBackup bool
}
