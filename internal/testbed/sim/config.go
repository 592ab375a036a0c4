// Package sim runs production engines on a virtual clock, network and disk. A run is a function of
// its world alone: the number of workers changes only its speed. journal/decisions/simulator.md has the design.
//
// Times in this package count from the start of the stations. Times in the history and in the
// world count from the start of the load; see Simulation.GetLoadStart.
package sim

import (
	"io"
	"net/netip"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Epoch is what a correct wall clock shows at time zero.
var Epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Engine is the part of *engine.Engine that the simulator calls.
type Engine interface {
	ReceiveOn(now clock.Now, uplink fleet.UplinkID, from netip.AddrPort, payload []byte)
	Advance(now clock.Now) engine.Output
	CompleteSync(now clock.Now, err error)
	CompleteRead(now clock.Now)
	Open(now clock.Now, request decision.Request) *engine.Call
	CastVote(now clock.Now, id decision.ID, ballot decision.Ballot) *engine.Call
	Cancel(now clock.Now, subject engine.Subject, note, caller string) *engine.Call
	ReportResult(now clock.Now, id decision.ID, result decision.Result) *engine.Call
	SetControllerConnected(now clock.Now, isConnected bool)
	Get(now clock.Now, id decision.ID) (decision.View, error)
	ConfirmExecute(now clock.Now, id decision.ID) bool
	Drain(now clock.Now)
	IsDrained() bool
	GetStatus(now clock.Now) engine.Status
}

// Config describes one run. Only World is required.
type Config struct {
	World *scenario.World
	// Sink receives the history, in the same order on every run.
	Sink history.Sink
	// Settings defaults to engine.DefaultSettings.
	Settings engine.Settings
	// Workers is the most goroutines to use. It defaults to GOMAXPROCS.
	Workers int
	// NewThresholdRandom, if set, supplies a station's source of thresholds at each of its starts.
	// It and NewEngine are called concurrently unless a hook is set or Workers is 1.
	NewThresholdRandom func(station int) io.Reader
	// NewEngine, if set, replaces engine.New at each start of a station. Its config has an Archive, so
	// that a test's own calls never wait for a read.
	NewEngine func(station int, now clock.Now, config engine.Config) (Engine, error)
	// Protocol names what NewEngine runs, if that is a comparison protocol.
	Protocol history.Protocol
	Hooks    Hooks
}

// Hooks observe and steer a run. If any is set, the run uses one goroutine and calls them in order
// of time. A hook may call Now, Schedule, Call, ApplyFault, Kill and ReadRecord of the Simulation.
// It must not retain or modify what its arguments point to.
type Hooks struct {
	// OnSend sees each datagram that a station sends, before the network does.
	OnSend func(now time.Duration, datagram Datagram) Verdict
	// OnDeliver sees each datagram that reaches its receiver, running or not. A datagram that it
	// delays is shown to it again.
	OnDeliver func(now time.Duration, datagram Datagram) Verdict
	// OnBatch sees each batch that a station hands to its disk.
	OnBatch func(now time.Duration, station int, batch *decision.Batch)
	// OnSync sees the same batch once it is durable, or has failed with err, before the engine does.
	OnSync func(now time.Duration, station int, batch *decision.Batch, err error)
	// OnEvent sees each event that an engine emits.
	OnEvent func(now time.Duration, station int, event *decision.Event)
	// OnEntry sees each call of a scripted controller and each answer, as its history entry.
	OnEntry func(now time.Duration, entry *history.Entry)
}

func (h *Hooks) isEmpty() bool {
	return h.OnSend == nil && h.OnDeliver == nil && h.OnBatch == nil && h.OnSync == nil && h.OnEvent == nil && h.OnEntry == nil
}

// Datagram is what a hook sees of a datagram. From and To are station indexes.
type Datagram struct {
	From, To int
	Payload  []byte
}

// Verdict is a hook's choice for a datagram. The zero value leaves it to the link model.
type Verdict struct {
	Drop bool
	// Delay postpones the delivery.
	Delay time.Duration
}

const stationPort = 7400

// GetAddress returns the address of a link index in the simulated network. That of a primary link is its station index.
func GetAddress(link int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(link >> 16), byte(link >> 8), byte(link)}), stationPort)
}

// findLink inverts GetAddress.
func findLink(address netip.AddrPort, world *scenario.World) (link int, found bool) {
	bytes := address.Addr().As16()
	link = int(bytes[13])<<16 | int(bytes[14])<<8 | int(bytes[15])
	return link, world.HasLink(link) && GetAddress(link) == address
}
