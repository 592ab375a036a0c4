package engine

import (
	"io"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/overlay/cellhost"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
	"github.com/pelham-grid/gonogo/internal/station/node"
	"github.com/pelham-grid/gonogo/internal/station/operations"
)

// These types are defined by the components that use them.
type (
	Datagram       = transport.Datagram
	PeerStatus     = transport.PeerStatus
	UplinkStatuses = transport.UplinkStatuses
	Read           = lifecycle.Read
	Settings       = node.Settings
	Counters       = node.Counters
	Call           = operations.Call
	Subject        = operations.Subject
	ActionHistory  = operations.ActionHistory
	UnsavedAlarm   = lifecycle.UnsavedAlarm
)

// Operations is what clients ask of a station. operations.Service documents the methods.
type Operations interface {
	Open(now clock.Now, request decision.Request) *Call
	ConfirmRefusal(now clock.Now, request decision.Request, previous *decision.Spec, refusal error) *Call
	Cancel(now clock.Now, subject Subject, note, caller string) *Call
	ReadAction(now clock.Now, subject Subject) *Call
	CastVote(now clock.Now, id decision.ID, ballot decision.Ballot) *Call
	ReportResult(now clock.Now, id decision.ID, result decision.Result) *Call
	RunQuery(now clock.Now, query func(now clock.Now) error) *Call
	AbandonCall(now clock.Now, call *Call)

	Plan(now clock.Now, request decision.Request) (decision.PlanTable, error)
	Get(now clock.Now, id decision.ID) (decision.View, error)
	Describe(now clock.Now, record *decision.Record) (decision.View, error)
	Inspect(now clock.Now, id decision.ID) (decision.Inspection, error)
	IsSaved(id decision.ID) bool
	SetActionHistory(history ActionHistory)
}

// Controller is what the station must know of its controller's connection. live.Set documents the methods.
type Controller interface {
	SetControllerConnected(now clock.Now, isConnected bool)
	SetApprovalRequired(isRequired bool)
	SetApprovalGeneration(generation uint64)
	ApproveVote(now clock.Now, id decision.ID, maxSkew time.Duration)
	ConfirmExecute(now clock.Now, id decision.ID) bool
	BeginExecuteDelivery(now clock.Now, id decision.ID) time.Duration
	FinishExecuteDelivery(now clock.Now, id decision.ID, isWritten bool)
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

// Status is a snapshot for operators. Nothing in it depends on a live threshold.
type Status struct {
	Ready bool
	// NotReadyReason is empty when Ready.
	NotReadyReason string
	Draining       bool
	IsRelay        bool
	OpenAlarms     alarm.Counts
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
