// Package node has the components of a station that its live decisions and its operations share, and the questions that
// concern several of them: whether the station is ready, and what time it is.
package node

import (
	"io"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/overlay/cellhost"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
	"github.com/pelham-grid/gonogo/internal/overlay/network"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/actionsync"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

// Node is the lower layers of one station. The engine builds it, and passes each component its input.
type Node struct {
	Settings
	Self  *fleet.Station
	Fleet *fleet.Fleet
	// Random supplies decision IDs. ThresholdRandom supplies thresholds only.
	Random, ThresholdRandom io.Reader

	Sessions *mux.Mux
	Network  *network.Network
	// Cells is nil until the station is relay_only, and stays for the life of the process.
	Cells *cellhost.Host
	// FleetSync is nil at a node that accepts no fleet from the network.
	FleetSync  *fleetsync.Node
	Clocks     clockoffset.Estimator
	Timing     *timing.Monitor
	Records    *lifecycle.Table
	Origin     *lifecycle.Origin
	Reconciler *recovery.Reconciler
	Actions    *actionsync.Table
	// Timers serves the layers above these.
	Timers   clock.Timers
	Counters Counters

	// JoinAfterMono is Origin.JoinAfter on the monotonic clock. The station joins only decisions created later by both.
	JoinAfterMono time.Duration
	// IsStartDated is the opposite of Origin.IsStartProvisional, except that in a fleet too small for a quorum one peer must agree.
	IsStartDated bool
	IsDraining   bool
}

// RPC returns the endpoint for control messages.
func (n *Node) RPC() *rpc.Endpoint { return n.Network.RPC() }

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

// TrafficCounters is the transport's part of Counters.
type TrafficCounters = transport.Counters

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

// ToRounds returns the least R with 1/R at most risk, allowing for the rounding of a decimal like 0.02.
func ToRounds(risk float64) int {
	return int(math.Ceil(min(1/risk, 2*protocol.MaxRounds) * (1 - 1e-12)))
}

// IsMemberOf reports whether the group of spec includes this station.
func (n *Node) IsMemberOf(spec *decision.Spec) bool {
	_, isMember := spec.FindMember(n.Self.ID)
	return isMember
}

// HasStation reports whether the fleet includes station. It and the next two methods make a Node a recovery.Directory.
func (n *Node) HasStation(station fleet.StationID) bool { return n.Fleet.FindByID(station) != nil }

// ListStations returns the other stations that can be members, nearest first.
func (n *Node) ListStations() []fleet.StationID {
	return n.Network.ListNeighbors(len(n.Fleet.Stations()))
}

// ListRelayOnlyStations returns the other stations that are relay_only.
func (n *Node) ListRelayOnlyStations() (ids []fleet.StationID) {
	stations := n.Fleet.Stations()
	for index := range stations {
		if station := &stations[index]; station.RelayOnly && station.ID != n.Self.ID {
			ids = append(ids, station.ID)
		}
	}
	return ids
}
