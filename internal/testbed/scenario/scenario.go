// Package scenario parses scenario files and expands them, deterministically, into a World: a fleet,
// a list of decisions and a fault schedule. docs/reference/scenarios.md describes the format.
package scenario

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// Scenario is a validated scenario file with its defaults applied.
type Scenario struct {
	// Text is the file, followed by a comment for each override.
	Text string
	Name string
	Seed uint64
	// Duration is the time for which decisions are submitted.
	Duration time.Duration
	Fleet    FleetSpec
	Network  Network
	Loads    []Load
	Faults   []FaultSpec
}

// FleetSpec describes the stations and towers to generate.
type FleetSpec struct {
	Stations    int
	Towers      int
	TowerRate   fleet.BitRate
	WiredRelays int
	Centres     int
	// Queue is the length of each drop-tail queue, in time at the queue's rate.
	Queue time.Duration
	Links []LinkClass
	// The shares of BackupLinks sum to at most 1, and the other stations have one link.
	BackupLinks  []LinkClass
	BackupTowers BackupTowers
}

// levelDatagramBytes is a datagram that carries a few levels, headers included.
const levelDatagramBytes = 80

// ComputeHopTime returns the mean time that a level takes between two stations of the slowest link class.
func (f *FleetSpec) ComputeHopTime() (hopTime time.Duration) {
	for _, link := range f.Links {
		if link.Share > 0 {
			hopTime = max(hopTime, 2*(link.Delay+link.Jitter/2+getTransmitTime(levelDatagramBytes, link.Rate)))
		}
	}
	return hopTime
}

func getTransmitTime(byteCount int, rate fleet.BitRate) time.Duration {
	return time.Duration(float64(byteCount) / rate.BytesPerSecond() * float64(time.Second))
}

// LinkClass describes a station's link to its tower.
type LinkClass struct {
	Class  string
	Share  float64
	Delay  time.Duration
	Jitter time.Duration
	Rate   fleet.BitRate
	// SyncTime is the mean duration of a disk sync at the class's stations.
	SyncTime time.Duration
	// NATTimeout, if above zero, is how long a station receives from a peer after it last sent to it.
	NATTimeout time.Duration
}

// DefaultSyncTime is the mean sync of a solid-state disk.
const DefaultSyncTime = time.Millisecond

// ComputeSyncTime returns the duration of one sync: 60% of mean, plus the rest scaled by
// exponentialDraw, a random number with mean 1.
func ComputeSyncTime(mean time.Duration, exponentialDraw float64) time.Duration {
	fixed := mean * 3 / 5
	return fixed + time.Duration(exponentialDraw*float64(mean-fixed))
}

// Network is the injected unreliability.
type Network struct {
	// Loss is station to station, before congestion.
	Loss float64
	// Burst is the mean length of a fade, or zero for independent loss.
	Burst     time.Duration
	Duplicate float64
}

// RateStep sets the number of decisions per second from At on.
type RateStep struct {
	At   time.Duration
	Rate float64
}

// Terms are the planning parameters of a request. The product chooses those that are zero.
type Terms struct {
	Rounds      int
	MaxRisk     float64
	Deadline    time.Duration
	RideThrough time.Duration
	VoteTime    time.Duration
	// Timing is the key execution. A file defaults to earliest, and the zero value means fixed, as in a request.
	Timing   decision.Timing
	MaxSkew  time.Duration
	Priority decision.Priority
	// CancelTime and MinGo are nil for the product's defaults.
	CancelTime *time.Duration
	MinGo      *float64
}

// Load is one Poisson stream of decisions.
type Load struct {
	// Steps is in increasing order of At. The rate before the first step is zero.
	Steps        []RateStep
	MinGroupSize int
	MaxGroupSize int
	Spread       float64
	HotspotArea  float64
	HotspotShare float64
	Zipf         float64
	NoVote       float64
	MissingVote  float64
	Cancel       float64
	VoteDelay    time.Duration
	Terms
}

// FaultKind names a kind of fault. Scenario files and histories share its values.
type FaultKind = history.FaultKind

// Fault kinds.
const (
	FaultTowerOutage      = history.FaultTowerOutage
	FaultStationOutage    = history.FaultStationOutage
	FaultLinkCut          = history.FaultLinkCut
	FaultPartition        = history.FaultPartition
	FaultLoss             = history.FaultLoss
	FaultDelay            = history.FaultDelay
	FaultTowerRate        = history.FaultTowerRate
	FaultKill             = history.FaultKill
	FaultPause            = history.FaultPause
	FaultDiskStall        = history.FaultDiskStall
	FaultDiskFull         = history.FaultDiskFull
	FaultClockSkew        = history.FaultClockSkew
	FaultControllerOutage = history.FaultControllerOutage
	FaultSwitchFailure    = history.FaultSwitchFailure
	// FaultDrain drains a station at At. It exits once drained, and restarts For after its exit.
	FaultDrain = history.FaultDrain
)

// Selection says how a fault's targets are chosen.
type Selection string

// Selections.
const (
	SelectBusiest  Selection = "busiest"
	SelectRandom   Selection = "random"
	SelectAdjacent Selection = "adjacent"
	// SelectCentres picks the first control centres.
	SelectCentres Selection = "centres"
	// SelectWiredRelays picks wired relays at random.
	SelectWiredRelays Selection = "wired_relays"
)

// Disk says which disk a killed station restarts with.
type Disk = history.Disk

// Disks.
const (
	DiskKeep  = history.DiskKeep
	DiskEmpty = history.DiskEmpty
	// DiskStale is the copy taken at Fault.GetSnapshotTime.
	DiskStale = history.DiskStale
)

// FaultSpec is one entry of the faults list. Parameters that its kind does not have are zero.
type FaultSpec struct {
	Kind FaultKind
	// At counts from the start of the load.
	At     time.Duration
	For    time.Duration
	Every  time.Duration
	Count  int
	Select Selection
	Share  float64
	OneWay bool
	Loss   float64
	Delay  time.Duration
	Rate   fleet.BitRate
	Disk   Disk
	Offset time.Duration
	Mode   history.OutageMode
	// IsPrimaryOnly means that a station outage spares backup links.
	IsPrimaryOnly bool
}
