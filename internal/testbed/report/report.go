// Package report turns a checked history into figures, as JSON, as a printed summary and as HTML.
package report

import (
	"encoding/json"
	"io"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/audit"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// Version is the version of the JSON report.
const Version = 1

// LargeGroupSize is the smallest group that counts in GoRateLargeGroups.
const LargeGroupSize = 30

// Report is the JSON report. docs/reference/reports.md and the HTML report define its keys. A GO rate of no decision is nil, and any
// other rate or percentile of nothing is 0.
type Report struct {
	Version  int              `json:"version"`
	Scenario string           `json:"scenario"`
	Seed     uint64           `json:"seed"`
	Mode     history.Mode     `json:"mode"`
	Protocol history.Protocol `json:"protocol"`
	// HasBound is false for a comparison protocol that states no bound. Bounds and budgets are then 0.
	HasBound  bool    `json:"has_bound"`
	Stations  int     `json:"stations"`
	Hosts     int     `json:"hosts"`
	DurationS float64 `json:"duration_s"`

	Violations        int                `json:"violations"`
	ViolationsByRule  map[check.Rule]int `json:"violations_by_rule"`
	Warnings          []string           `json:"warnings"`
	LossFreeDecisions int                `json:"loss_free_decisions"`

	Submitted  int `json:"submitted"`
	Admitted   int `json:"admitted"`
	Busy       int `json:"busy"`
	Infeasible int `json:"infeasible"`
	// Failed counts the opening calls with any other error, or no answer.
	Failed int `json:"failed"`
	// NeverSubmitted counts the decisions of hosts that were down. They are part of Submitted and of Failed.
	NeverSubmitted int `json:"never_submitted"`

	GoRate            *float64 `json:"go_rate"`
	GoRateAdmitted    *float64 `json:"go_rate_admitted"`
	GoRateUnaffected  *float64 `json:"go_rate_unaffected"`
	GoRateLargeGroups *float64 `json:"go_rate_large_groups"`
	GoRateWorstTower  *float64 `json:"go_rate_worst_tower"`
	GoRateUrgent      *float64 `json:"go_rate_urgent"`
	GoRateDegraded    *float64 `json:"go_rate_degraded"`
	GoRateRecovered   *float64 `json:"go_rate_recovered,omitempty"`
	// GoRateCeiling is nil unless the history is of a simulation with an all-YES decision.
	GoRateCeiling *float64 `json:"go_rate_ceiling,omitempty"`
	WorstTower    string   `json:"worst_tower"`
	GoCounts      struct {
		All         Tally `json:"all"`
		Admitted    Tally `json:"admitted"`
		Unaffected  Tally `json:"unaffected"`
		LargeGroups Tally `json:"large_groups"`
		WorstTower  Tally `json:"worst_tower"`
		Urgent      Tally `json:"urgent"`
		Degraded    Tally `json:"degraded"`
		Recovered   Tally `json:"recovered"`
	} `json:"go_counts"`

	Splits                int     `json:"splits"`
	SplitBudget           float64 `json:"split_budget"`
	SplitTail             float64 `json:"split_tail"`
	SplitsAffected        int     `json:"splits_affected"`
	SplitBudgetAffected   float64 `json:"split_budget_affected"`
	SplitTailAffected     float64 `json:"split_tail_affected"`
	SplitsUndetermined    int     `json:"splits_undetermined"`
	ExecutionSplits       int     `json:"execution_splits"`
	SilentExecutionSplits int     `json:"silent_execution_splits"`
	SwitchFailures        int     `json:"switch_failures"`
	FalseAlarms           int     `json:"false_alarms"`
	Completed             int     `json:"completed"`
	CompletedP99S         float64 `json:"completed_p99_s"`
	MeanExposureS         float64 `json:"mean_exposure_s"`
	RepeatedExecutes      int     `json:"repeated_executes"`
	ExecuteSkewP99Ms      float64 `json:"execute_skew_p99_ms"`

	MaxSplitBound    float64     `json:"max_split_bound"`
	MedianSplitBound float64     `json:"median_split_bound"`
	DeadlineP50S     float64     `json:"deadline_p50_s"`
	DeadlineP99S     float64     `json:"deadline_p99_s"`
	WaitMeanS        float64     `json:"wait_mean_s"`
	WaitP99S         float64     `json:"wait_p99_s"`
	MeanPredictedGo  float64     `json:"mean_predicted_go"`
	Prediction       Prediction  `json:"prediction"`
	Milestones       []Milestone `json:"milestones"`
	ShortVoteWindows int         `json:"short_vote_windows"`

	BusyP99Ms   float64 `json:"busy_p99_ms"`
	VetoCount   int     `json:"vetoes"`
	VetoP50Ms   float64 `json:"veto_p50_ms"`
	VetoP99Ms   float64 `json:"veto_p99_ms"`
	EarlyGo     int     `json:"early_go"`
	EarlyGoP50S float64 `json:"early_go_p50_s"`
	EarlyGoP99S float64 `json:"early_go_p99_s"`

	WireBytesPerDecision float64           `json:"wire_bytes_per_decision"`
	BackupByteShare      float64           `json:"backup_byte_share"`
	InjectedLoss         float64           `json:"injected_loss"`
	ObservedLoss         float64           `json:"observed_loss"`
	QueueLoss            float64           `json:"queue_loss"`
	Datagrams            uint64            `json:"datagrams"`
	WireBytes            uint64            `json:"wire_bytes"`
	Drops                map[string]uint64 `json:"drops"`

	SyncsPerStationSecond float64 `json:"syncs_per_station_second"`
	// MemberUsage and RelayUsage are nil if the history has no usage of a station in that role.
	MemberUsage *Usage `json:"member_usage,omitempty"`
	RelayUsage  *Usage `json:"relay_usage,omitempty"`
	// Machine is nil for a simulation.
	Machine *Machine       `json:"machine,omitempty"`
	Centres []audit.Result `json:"centres,omitempty"`

	Outcomes      map[decision.Status]int `json:"outcomes"`
	Reasons       map[decision.Reason]int `json:"reasons"`
	Calibration   []CalibrationRow        `json:"calibration"`
	Towers        []Tower                 `json:"towers"`
	Faults        []Fault                 `json:"faults"`
	Series        []Second                `json:"series"`
	ViolationList []check.Violation       `json:"violation_list"`

	// stations is for the map, and too long for the JSON of a large fleet.
	stations []history.Station
}

// Tally is the numerator and denominator of a GO rate.
type Tally struct {
	Go       int `json:"go"`
	Eligible int `json:"eligible"`
}

// Add counts one eligible decision.
func (t *Tally) Add(isGo bool) {
	t.Eligible++
	if isGo {
		t.Go++
	}
}

// Rate returns the GO rate, or 0 if there was no eligible decision.
func (t Tally) Rate() float64 { return divide(float64(t.Go), float64(t.Eligible)) }

// getOptionalRate returns nil if there was no eligible decision.
func (t Tally) getOptionalRate() *float64 {
	if t.Eligible == 0 {
		return nil
	}
	return new(t.Rate())
}

// Usage is the mean consumption of the stations in one role, for each second of the load. It includes the
// work that the load's last decisions cause after its end.
type Usage struct {
	Stations               int     `json:"stations"`
	BytesSentPerSecond     float64 `json:"bytes_sent_per_second"`
	BytesReceivedPerSecond float64 `json:"bytes_received_per_second"`
	// BackupBytesPerSecond is the part of both that crossed the stations' own backup links.
	BackupBytesPerSecond float64 `json:"backup_bytes_per_second,omitempty"`
	SyncsPerSecond       float64 `json:"syncs_per_second"`
	// CPUShare, RunQueueShare and SyncShare are the times of history.Usage as shares of the load's duration.
	CPUShare      float64 `json:"cpu_share,omitempty"`
	RunQueueShare float64 `json:"run_queue_share,omitempty"`
	SyncShare     float64 `json:"sync_share,omitempty"`
}

// Machine says how far the test machines, and not the modelled network, shaped the run.
type Machine struct {
	// Interfered means that they dropped a datagram, or delayed more than LateShareLimit of them.
	Interfered       bool    `json:"interfered"`
	KernelDrops      uint64  `json:"kernel_drops"`
	LateDatagrams    uint64  `json:"late_datagrams"`
	MaxLatenessMs    float64 `json:"max_lateness_ms"`
	MaxCPU           float64 `json:"max_cpu"`
	MaxNodeRSSBytes  uint64  `json:"max_node_rss_bytes"`
	MaxNodePSSBytes  uint64  `json:"max_node_pss_bytes"`
	MemoryFileSystem bool    `json:"memory_file_system"`
	ToleranceMs      float64 `json:"tolerance_ms"`
}

// LateShareLimit is the share of late datagrams that ordinary scheduling explains.
const LateShareLimit = 0.001

// CalibrationRow compares prediction and outcome for the admitted, eligible decisions whose
// predicted GO probability is at least From and below the next row's.
type CalibrationRow struct {
	From      float64 `json:"from"`
	Decisions int     `json:"decisions"`
	Predicted float64 `json:"predicted"`
	Observed  float64 `json:"observed"`
}

// Prediction compares prediction and outcome for the decisions of check.PredictionCount.
type Prediction struct {
	Decisions int     `json:"decisions"`
	Predicted float64 `json:"predicted"`
	Observed  float64 `json:"observed"`
	IsFarOff  bool    `json:"far_off"`
}

// IsTooHigh reports whether far fewer decisions reached GO than predicted.
func (p Prediction) IsTooHigh() bool { return p.IsFarOff && p.Observed < p.Predicted }

// Tower is the GO rate of the decisions that a tower's stations opened.
type Tower struct {
	Name string `json:"name"`
	Tally
	GoRate float64 `json:"go_rate"`
}

// Fault is one applied fault. Tally and the counts after it cover the decisions that ran while it
// lasted and had a member that it touched. A decision may count under several faults.
type Fault struct {
	Kind         history.FaultKind  `json:"kind"`
	StartS       float64            `json:"start_s"`
	EndS         float64            `json:"end_s"`
	Stations     int                `json:"stations,omitempty"`
	StationNames []string           `json:"station_names,omitempty"`
	Towers       []string           `json:"towers,omitempty"`
	Disk         history.Disk       `json:"disk,omitempty"`
	Mode         history.OutageMode `json:"mode,omitempty"`
	OffsetS      float64            `json:"offset_s,omitempty"`
	// The next fields are the parameters of network faults. Loss is nil for other kinds, and in a history of format 1 or 2.
	Loss     *float64      `json:"loss,omitempty"`
	DelayMs  float64       `json:"delay_ms,omitempty"`
	Rate     fleet.BitRate `json:"rate_bit_s,omitempty"`
	Share    float64       `json:"share,omitempty"`
	OneWay   bool          `json:"one_way,omitempty"`
	External bool          `json:"external,omitempty"`
	Tally
	Splits          int `json:"splits"`
	ExecutionSplits int `json:"execution_splits"`
	SwitchFailures  int `json:"switch_failures"`
}

// Second describes the decisions submitted, and the datagrams sent, in one second of the run.
type Second struct {
	Second          int     `json:"second"`
	Submitted       int     `json:"submitted"`
	Admitted        int     `json:"admitted"`
	Busy            int     `json:"busy"`
	Eligible        int     `json:"eligible"`
	Go              int     `json:"go"`
	Splits          int     `json:"splits"`
	ExecutionSplits int     `json:"execution_splits"`
	SplitBudget     float64 `json:"split_budget"`
	Datagrams       uint64  `json:"datagrams"`
	Loss            float64 `json:"loss"`

	// refusedCount counts the eligible decisions that were neither admitted nor GO.
	refusedCount int
}

// WriteJSON writes the report, indented.
func (r *Report) WriteJSON(out io.Writer) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}
