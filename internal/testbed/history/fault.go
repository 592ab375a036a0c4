package history

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// FaultKind is a fault's kind, as scenario files spell it.
type FaultKind string

// Fault kinds.
const (
	FaultTowerOutage      FaultKind = "tower_outage"
	FaultStationOutage    FaultKind = "station_outage"
	FaultLinkCut          FaultKind = "link_cut"
	FaultPartition        FaultKind = "partition"
	FaultLoss             FaultKind = "loss"
	FaultDelay            FaultKind = "delay"
	FaultTowerRate        FaultKind = "tower_rate"
	FaultKill             FaultKind = "kill"
	FaultPause            FaultKind = "pause"
	FaultDiskStall        FaultKind = "disk_stall"
	FaultDiskFull         FaultKind = "disk_full"
	FaultClockSkew        FaultKind = "clock_skew"
	FaultControllerOutage FaultKind = "controller_outage"
	FaultSwitchFailure    FaultKind = "switch_failure"
	// FaultDrain ends when its stations are ready again, which may be after Fault.End.
	FaultDrain FaultKind = "drain"
)

// IsNetwork reports whether the link model applies the fault; the others act on processes.
func (k FaultKind) IsNetwork() bool {
	return k.TargetsTowers() || k == FaultStationOutage || k == FaultLinkCut || k == FaultPartition || k == FaultLoss
}

// TargetsTowers reports whether count and select choose towers.
func (k FaultKind) TargetsTowers() bool {
	return k == FaultTowerOutage || k == FaultDelay || k == FaultTowerRate
}

// Disk says which disk a killed station restarts with. The empty value means DiskKeep.
type Disk string

// Disks.
const (
	DiskKeep  Disk = "keep"
	DiskEmpty Disk = "empty"
	DiskStale Disk = "stale"
)

// OutageMode says how a controller fails.
type OutageMode string

// Outage modes.
const (
	// OutageDisconnect closes the controller's event stream, so its station knows.
	OutageDisconnect OutageMode = "disconnect"
	// OutageHang leaves the stream open and unread.
	OutageHang OutageMode = "hang"
)

// Fault is one application of a fault. It lasts from Entry.Time to End.
type Fault struct {
	Kind FaultKind `json:"kind"`
	// End is on the scale of Entry.Time, and may be after the end of the run.
	End time.Duration `json:"end_ns"`
	// Stations holds the indexes of the target stations; for a partition, those on one side.
	Stations []int `json:"stations,omitempty"`
	// Towers holds the names of the target towers.
	Towers []string   `json:"towers,omitempty"`
	Disk   Disk       `json:"disk,omitempty"`
	Mode   OutageMode `json:"mode,omitempty"`
	// IsPrimaryOnly means that a station outage spares backup links.
	IsPrimaryOnly bool `json:"primary_only,omitempty"`
	// IsCrash marks a kill that the scenario did not ask for: the process exited by itself.
	IsCrash bool `json:"crash,omitempty"`
	// Offset is what clock_skew adds to the targets' clocks.
	Offset time.Duration `json:"offset_ns,omitempty"`
	// The next fields are the parameters of network faults. Rate is in bits a second.
	Loss   float64       `json:"loss,omitempty"`
	Delay  time.Duration `json:"delay_ns,omitempty"`
	Rate   fleet.BitRate `json:"rate,omitempty"`
	Share  float64       `json:"share,omitempty"`
	OneWay bool          `json:"one_way,omitempty"`
	// PairSeed selects the pairs of a link cut. One with neither PairSeed nor Stations may cut any pair.
	PairSeed uint64 `json:"pair_seed,omitempty"`
}
