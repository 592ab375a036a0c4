// Package history is the record of a test run: what each controller sent and got back, the faults
// applied, and the state of the network and the test machine. docs/reference/reports.md describes the format.
//
// Each host writes one part: a KindHeader entry, any other entries, and a KindEnd entry. The
// entries of one station are in order of time; no other order is required.
package history

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Kind is the type of an Entry.
type Kind string

// Entry kinds, with the fields that each sets besides Time.
const (
	// KindHeader (Header) is the first entry. Its Time is when this host began to record.
	KindHeader Kind = "header"
	// KindOpen (Station, Request, Open) is recorded before the opening call is made.
	KindOpen Kind = "open"
	// KindLostOpen (Station, Request, Open) is recorded by a host that rejoins, for each opening call that
	// was due earlier and that its earlier parts lack. The call may have been made, and its entry lost.
	KindLostOpen Kind = "lost_open"
	// KindOpened (Station, Request; Error, or Decision and View) is the answer to the opening call.
	KindOpened Kind = "opened"
	// KindVote (Station, Decision, Vote) is recorded before the voting call is made. A vote inside
	// the opening call needs none.
	KindVote Kind = "vote"
	// KindVoted (Station, Decision, Vote, Error) is the answer to the voting call.
	KindVoted Kind = "voted"
	// KindCancel (Station, Decision) is recorded before a cancelling call, and KindCancelled (Error too) is its answer.
	KindCancel    Kind = "cancel"
	KindCancelled Kind = "cancelled"
	// KindReport (Station, Decision, Result) is recorded before a call that reports what the equipment
	// did, and KindReported (Error too) is its answer.
	KindReport   Kind = "report"
	KindReported Kind = "reported"
	// KindEvent (Station, Request, Decision, Event, EventID, View) is an event that a controller received.
	KindEvent Kind = "event"
	// KindResult (Station, Decision; Error or View) is the answer to a query. At the end of a run,
	// controllers query every decision that their station is a member of and that has an ID, at
	// least where the station had a fault or gave no decided event. CodeNotFound is an answer too:
	// it is the evidence that a member was never reached.
	KindResult Kind = "result"
	// KindDisk (Station, Decision, View.Status) is one record that the test harness read from a disk
	// that it was about to replace, or from a station that is down at the end of the run or after a crash of its host. Status is
	// StatusGo for a level at or above the threshold, and any other status otherwise. See GetDiskStatus.
	KindDisk Kind = "disk"
	// KindDiskRead (Station) follows the KindDisk entries of one disk, even if there are none. It
	// says that the disk held no GO besides those listed.
	KindDiskRead Kind = "disk_read"
	// KindFault (Fault) is recorded when a fault is applied. Several hosts may record the same one.
	KindFault Kind = "fault"
	// KindRestart (Station) says that the process of a killed or drained station has started.
	KindRestart Kind = "restart"
	// KindReady (Station) says that a killed station has restarted, reports ready, and has its
	// controller connected. Without it, the station counts as running from Fault.End.
	KindReady Kind = "ready"
	// KindTraffic (Traffic) is recorded about once a second, and once at the end.
	KindTraffic Kind = "traffic"
	// KindHealth (Health) is recorded about once a second, on real processes only.
	KindHealth Kind = "health"
	// KindUsage (Station, Usage) is recorded at the end. A station's entries from all hosts are summed.
	KindUsage Kind = "usage"
	// KindCeiling (Request, Ceiling) is recorded for each request at the end of a simulation.
	KindCeiling Kind = "ceiling"
	// KindCentreAlarm (Station, Decision, Event) is an alarm that a control centre raised.
	KindCentreAlarm Kind = "centre_alarm"
	// KindCentreRecord (Station, Decision, Members, View.Status, View.Group) is one decision that a control centre held at the end of
	// the run. Event is one of its open alarms, if it has any. KindCentreRead (Station) follows the last one, even if there are none.
	KindCentreRecord Kind = "centre_record"
	KindCentreRead   Kind = "centre_read"
	// KindEnd is the last entry of a run that finished. An interrupted run writes none.
	KindEnd Kind = "end"
)

// GetAnswerKind returns the kind of the entry that answers a KindVote, KindCancel or KindReport.
func (k Kind) GetAnswerKind() Kind {
	switch k {
	case KindVote:
		return KindVoted
	case KindCancel:
		return KindCancelled
	default:
		return KindReported
	}
}

// AlarmTimeout is the time after execute_at by which a member that switched must have an alarm, if
// another member did not switch.
const AlarmTimeout = 15 * time.Second

// CodeTransport is the Error of a call that got no answer, and that may have taken effect.
const CodeTransport decision.ErrorCode = "transport"

// Entry is one line of a history.
type Entry struct {
	Kind Kind
	// Time is the time since Header.Start on the test machine's clock, which clock_skew does not affect.
	Time time.Duration
	// Station is an index into Header.Stations.
	Station int
	// Request numbers the scenario's decisions from 1, identically on all hosts. It ties a decision
	// to its KindOpen even if the opening call got no answer. It is 0 where it is not known.
	Request  int
	Decision decision.ID
	Vote     protocol.Vote
	Result   decision.Result
	// Error is empty if the call succeeded.
	Error decision.ErrorCode
	Event decision.EventType
	// EventID is required for EventExecute, and is not stored for other events.
	EventID string
	View    View
	// Ceiling is the GO probability of the level protocol on idealized links in this run.
	Ceiling float64
	Members []MemberRecord

	Header  *Header
	Open    *Open
	Fault   *Fault
	Traffic *Traffic
	Health  *Health
	Usage   *Usage
}

// View is what a station told its controller about a decision.
type View struct {
	Status       decision.Status
	Reason       decision.Reason
	Group        protocol.Group
	Execution    decision.Execution
	Confirmation decision.Confirmation
	Rounds       int
	SplitBound   float64
	// ExecuteAt and ExecuteNotAfter are as stated, so on the stations' clocks. They are zero if the
	// station does not have the spec. With earliest execution they are the latest possible times, until Status is GO.
	ExecuteAt       time.Time
	ExecuteNotAfter time.Time
	// VoteBy is stored for EventProposed only.
	VoteBy time.Time
	// CommitAt, PredictedGo and UnreachableCount are stored for KindOpened only.
	CommitAt         time.Time
	PredictedGo      float64
	UnreachableCount int
}

// NewView converts an engine's view.
func NewView(view *decision.View) View {
	converted := View{Status: view.Status, Reason: view.Reason, Group: view.Group, Execution: view.Execution, Confirmation: view.Confirmation}
	converted.UnreachableCount = len(view.Unreachable)
	if spec := &view.Spec; spec.Rounds > 0 {
		converted.Rounds, converted.SplitBound, converted.PredictedGo = spec.Rounds, spec.SplitBound(), spec.PredictedGo
		converted.ExecuteAt, converted.ExecuteNotAfter = view.ExecuteAt(), view.ExecuteNotAfter()
		converted.VoteBy, converted.CommitAt = spec.ID.CreatedAt().Add(spec.VoteBy), spec.ID.CreatedAt().Add(spec.CommitAt)
	}
	return converted
}

// GetDiskStatus returns the View.Status of the KindDisk entry for record.
func GetDiskStatus(record *decision.Record) decision.Status {
	switch {
	case record.Outcome != protocol.OutcomeNone:
		return decision.Status(record.Outcome)
	case record.Threshold > 0 && record.Level >= record.Threshold:
		return decision.StatusGo
	default:
		return decision.StatusPending
	}
}

// MemberRecord is what a control centre holds of one member's part in a decision.
type MemberRecord struct {
	Station int `json:"s"`
	// Status is empty unless it is a saved outcome.
	Status decision.Status `json:"st,omitempty"`
	Vote   protocol.Vote   `json:"vote,omitempty"`
	Result decision.Result `json:"result,omitempty"`
}

// Open is an opening call. Rounds, MaxRisk and Deadline are zero where the planner chooses.
type Open struct {
	// Members holds indexes into Header.Stations, and includes the initiator.
	Members     []int             `json:"members"`
	Vote        protocol.Vote     `json:"vote,omitempty"`
	Rounds      int               `json:"rounds,omitempty"`
	MaxRisk     float64           `json:"max_risk,omitempty"`
	Deadline    time.Duration     `json:"deadline_ns,omitempty"`
	RideThrough time.Duration     `json:"ride_through_ns,omitempty"`
	VoteTime    time.Duration     `json:"vote_time_ns,omitempty"`
	Test        bool              `json:"test,omitempty"`
	Timing      decision.Timing   `json:"execution,omitempty"`
	MaxSkew     time.Duration     `json:"max_skew_ns,omitempty"`
	Priority    decision.Priority `json:"priority,omitempty"`
	CancelTime  *time.Duration    `json:"cancel_time_ns,omitempty"`
	MinGo       float64           `json:"min_go,omitempty"`
	// Dissent means that the scenario has a controller vote NO or stay silent, which takes the
	// decision out of the GO rate.
	Dissent bool `json:"dissent,omitempty"`
}

// Traffic is what the modelled network counted since the previous Traffic from the same counters.
// All Traffic entries are summed, so each shard may record its own.
type Traffic struct {
	// Datagrams and Bytes count what stations sent. Bytes includes IP and UDP headers.
	Datagrams uint64 `json:"datagrams"`
	Bytes     uint64 `json:"bytes"`
	// BackupBytes is the part of Bytes that was sent from or to a backup link.
	BackupBytes uint64 `json:"backup_bytes,omitempty"`
	// Drops counts the datagrams that the model dropped, by cause.
	Drops map[string]uint64 `json:"drops,omitempty"`
	// LostPaths has the paths on which injected loss dropped datagrams. It is empty if that dropped over MaxLostPaths.
	LostPaths []Path `json:"lost_paths,omitempty"`
}

// Path holds the indexes of a sender and a receiver.
type Path [2]int

// MaxLostPaths bounds a Traffic entry. With more loss, nearly every decision meets some.
const MaxLostPaths = 256

// Usage is what one station consumed during the load.
type Usage struct {
	// BytesSent and BytesReceived include IP and UDP headers.
	BytesSent     uint64 `json:"bytes_sent,omitempty"`
	BytesReceived uint64 `json:"bytes_received,omitempty"`
	// BackupBytes is the part of both that crossed the station's backup link.
	BackupBytes uint64 `json:"backup_bytes,omitempty"`
	Syncs       uint64 `json:"syncs,omitempty"`
	// CPUTime, RunQueueTime and SyncTime are measured on real processes only. They are the times for which the
	// station's threads ran, waited for a core, and wrote and synced batches.
	CPUTime      time.Duration `json:"cpu_ns,omitempty"`
	RunQueueTime time.Duration `json:"run_queue_ns,omitempty"`
	SyncTime     time.Duration `json:"sync_ns,omitempty"`
	// IsRelay is the station's role when the load started.
	IsRelay bool `json:"relay,omitempty"`
}

// AddBackupBytes adds the traffic of the station's backup link.
func (u *Usage) AddBackupBytes(sent, received uint64) {
	u.Add(&Usage{BytesSent: sent, BytesReceived: received, BackupBytes: sent + received})
}

// Add adds the counts of other to u.
func (u *Usage) Add(other *Usage) {
	u.BytesSent += other.BytesSent
	u.BytesReceived += other.BytesReceived
	u.BackupBytes += other.BackupBytes
	u.Syncs += other.Syncs
	u.CPUTime += other.CPUTime
	u.RunQueueTime += other.RunQueueTime
	u.SyncTime += other.SyncTime
	u.IsRelay = u.IsRelay || other.IsRelay
}

// Health is the state of the test machine since the previous Health of the same part.
type Health struct {
	// KernelDrops counts datagrams lost outside the model, as in a full socket buffer.
	KernelDrops uint64 `json:"kernel_drops,omitempty"`
	// LateDatagrams counts datagrams that the proxy sent more than LateThreshold after the modelled time.
	LateDatagrams uint64        `json:"late_datagrams,omitempty"`
	MaxLateness   time.Duration `json:"max_lateness_ns,omitempty"`
	// CPU is the busy share of all cores, from 0 to 1.
	CPU float64 `json:"cpu,omitempty"`
	// StolenTime is the longest time for which the hypervisor has withheld any one core.
	StolenTime time.Duration `json:"stolen_time_ns,omitempty"`
	// MaxNodeRSS is the resident size of the largest station process, in bytes.
	MaxNodeRSS uint64 `json:"max_node_rss,omitempty"`
	// MaxNodePSS is the largest proportional set size in bytes. Unlike the RSS, it divides the
	// executable's pages among the processes that map them.
	MaxNodePSS uint64 `json:"max_node_pss,omitempty"`
}

// LateThreshold is the lateness from which a datagram counts in Health.LateDatagrams.
const LateThreshold = 10 * time.Millisecond
