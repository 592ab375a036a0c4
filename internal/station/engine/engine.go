// Package engine is one station as a deterministic state machine: time, randomness, datagrams, API
// calls and sync results go in; datagrams, events and batches to save come out. The daemon and the
// simulator run the same Engine.
//
// An Engine is not safe for concurrent use. After one or more input calls, and at Output.WakeAt,
// call Advance once. Refusals are *decision.Error. What may have to wait is a Call, which the
// engine drives to its end. Get and Inspect return decision.ErrPending while they read the disk; RunQuery waits for that.
package engine

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/session"
	"github.com/pelham-grid/gonogo/internal/overlay/network"
	"github.com/pelham-grid/gonogo/internal/station/actionsync"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
	"github.com/pelham-grid/gonogo/internal/station/live"
	"github.com/pelham-grid/gonogo/internal/station/node"
	"github.com/pelham-grid/gonogo/internal/station/operations"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

const (
	neighborCount = 8
	// minQuorumFleetSize is the smallest fleet in which peers can outvote a station's clock.
	minQuorumFleetSize = 3
)

// Engine is one station. It builds the components, passes each input to the one that it concerns, and runs them in order.
// No component calls it back.
type Engine struct {
	Operations
	Controller

	node       node.Node
	live       *live.Set
	operations *operations.Service
	clockWatch clockWatch
	syncProbe  syncProbe
	wired      wiredRelay
	centre     centreFeed
	drain      drainState
	// now is the time of the last Advance.
	now clock.Now
}

// New starts a station from what its disk holds.
func New(now clock.Now, config Config) (*Engine, error) {
	self := config.Fleet.FindByID(config.Self)
	if self == nil {
		return nil, fmt.Errorf("station ID %d is not in the fleet", config.Self)
	}
	sessions, err := session.New(config.Self, config.Key, config.Fleet, config.Random)
	if err != nil {
		return nil, err
	}
	var seed [32]byte
	if _, err := io.ReadFull(config.Random, seed[:]); err != nil {
		return nil, fmt.Errorf("read random seed: %w", err)
	}
	e := &Engine{now: now, node: node.Node{
		Settings: config.Settings, Self: self, Fleet: config.Fleet, Random: config.Random, ThresholdRandom: config.ThresholdRandom,
		Sessions: mux.New(sessions), JoinAfterMono: now.Mono + 2*config.MaxClockError,
	}}
	n := &e.node
	e.live = live.NewSet(n, config.ConfirmController)
	startLowerLayers(now, n, &config, seed)
	e.operations = operations.New(n, e.live)
	e.Operations, e.Controller = e.operations, e.live
	for _, record := range config.Recovered.Unfinished {
		e.live.Restore(now, record)
	}
	e.clockWatch = clockWatch{node: n, live: e.live, quorumTimer: clock.Timer{Fire: e.clockWatch.applyClockSamples}}
	n.Timers.Set(&e.clockWatch.quorumTimer, n.JoinAfterMono)
	e.centre = centreFeed{Service: e.operations, live: e.live, version: config.Version}
	e.centre.updateCentres(now)
	e.centre.reportRecords(now, config.Recovered.Unfinished)
	e.syncProbe = syncProbe{node: n, live: e.live}
	e.syncProbe.start(now)
	e.wired = wiredRelay{node: n, seed: binary.LittleEndian.Uint64(seed[8:]), hasOwnWorkers: config.HasCellWorkers && self.RelayOnly}
	e.wired.startCells(now)
	e.startFleetSync(now, config.Snapshot)
	return e, nil
}

func startLowerLayers(now clock.Now, n *node.Node, config *Config, seed [32]byte) {
	jitter := rand.New(rand.NewChaCha8(seed))
	clockID := cmp.Or(config.ClockID, decision.ClockID(binary.LittleEndian.Uint64(seed[:])|1))
	n.Network = network.New(now, network.Config{
		Self: n.Self, Fleet: n.Fleet, Sessions: n.Sessions.GetRoot(), Clocks: &n.Clocks, Random: jitter, MaxClockError: n.MaxClockError, ToMono: n.ToMono,
		RPCRandom:            rand.New(rand.NewChaCha8(sha256.Sum256(seed[:]))),
		MayLackOpenDecisions: func() bool { return n.Origin.MayLackOpenDecisions() },
	})
	n.Timing = timing.New(now, timing.Config{Self: n.Self, Fleet: n.Fleet, Clocks: &n.Clocks, RPC: n.RPC(), ClockID: clockID, MaxClockError: n.MaxClockError})
	recordsConfig := lifecycle.Config{
		Self: n.Self.ID, Archive: config.Archive, Recovered: config.Recovered, UnsavedAlarms: config.UnsavedAlarms, Dater: n.Timing, MaxClockError: n.MaxClockError,
		Retention: n.Retention, ConfirmTimeout: n.ConfirmTimeout, IsStartProvisional: len(n.Fleet.Stations()) >= minQuorumFleetSize,
	}
	n.Records = lifecycle.New(now, recordsConfig)
	n.Origin, n.Reconciler = &n.Records.Origin, recovery.New(now, recovery.Config{
		Config: recordsConfig, Records: n.Records, Directory: n, Neighbors: n.Network.ListNeighbors(neighborCount), Random: jitter, ClockID: clockID, RPC: n.RPC(),
	})
	n.Actions = actionsync.NewTable(n.Self.ID, n.Fleet, n.RPC())
}

// Receive is ReceiveOn for the primary link.
func (e *Engine) Receive(now clock.Now, from netip.AddrPort, payload []byte) {
	e.ReceiveOn(now, fleet.Primary, from, payload)
}

// ReceiveOn takes one datagram that has arrived on a local link. It does not retain payload.
func (e *Engine) ReceiveOn(now clock.Now, uplink fleet.UplinkID, from netip.AddrPort, payload []byte) {
	if e.node.Cells != nil {
		e.node.Cells.Receive(now, from, payload, e.wired.receiveDelay)
		return
	}
	e.node.Network.ReceiveOn(now, uplink, from, payload)
	e.handleInput(now)
}

func (e *Engine) handleInput(now clock.Now) {
	if e.node.Clocks.CountSamples() != e.clockWatch.usedSampleCount {
		e.clockWatch.applyClockSamples(now)
	}
	e.pollNetwork(now)
}

// Advance runs timers and returns the pending work.
func (e *Engine) Advance(now clock.Now) Output {
	n := &e.node
	e.now = now
	hasRead := n.Records.Reader.TakeRetrySignal(now)
	if hasRead {
		n.Reconciler.ResumeMessages(n.CorrectClock(now))
	}
	e.takeCellOutput(now)
	n.CheckStartTime(now)
	e.clockWatch.probeClocks(now)
	e.centre.advance(now)
	e.live.ApplyChanges(now)
	for n.Timers.FireNext(now, now.Mono) {
	}
	e.clockWatch.advanceTiming(now)
	n.Network.SetDiskFault(n.Records.Writer.IsFaulty(now))
	n.Network.RunTimers(now)
	corrected := n.CorrectClock(now)
	n.Records.Advance(corrected)
	n.Reconciler.Advance(corrected)
	e.live.AnnounceWaiting(now)
	e.pollNetwork(now)
	if hasRead {
		e.operations.ResumeAfterRead(now)
		if e.centre.station != nil {
			e.centre.station.RetryCalls()
		}
	}
	calls := e.operations.Advance(now)
	e.live.ApplyChanges(now)
	n.Reconciler.ApplyChanges(corrected)
	fleetOutput := e.advanceFleetSync(now)
	output := Output{Batch: e.takeBatch(now), Calls: calls, FleetUpdate: fleetOutput.Update}
	output.Datagrams, output.WakeAt = n.Network.Transmit(now)
	e.wired.advanceCells(now, &output)
	output.Read = n.Records.Reader.TakeRead(now)
	output.WakeAt = min(output.WakeAt, fleetOutput.WakeAt, n.Reconciler.GetWakeTime(), n.Records.GetWakeTime(now), n.Timers.GetNext(), max(min(n.Actions.GetWakeTime(), n.Timing.GetWakeTime()), now.Mono))
	output.UnsavedAlarms = n.Records.TakeUnsavedAlarms()
	output.Events = n.Records.TakeEvents()
	e.centre.completeOutput(now, &output)
	return output
}

// SetFleet replaces the fleet and this station's key. On an error nothing changes.
func (e *Engine) SetFleet(now clock.Now, f *fleet.Fleet, key fleet.PrivateKey) error {
	n := &e.node
	self := f.FindByID(n.Self.ID)
	switch {
	case self == nil || self.Name != n.Self.Name:
		return fmt.Errorf("the fleet has no station %q with ID %d", n.Self.Name, n.Self.ID)
	case self.PublicKey != key.DerivePublicKey():
		return fmt.Errorf("the private key does not match the fleet's public key of station %q", self.Name)
	}
	previous := n.Fleet
	n.Self, n.Fleet = self, f
	n.Network.SetFleet(now, self, f, e.wired.replaceKeys(now, key))
	e.wired.startCells(now)
	n.Reconciler.SetNeighbors(n.CorrectClock(now), n.Network.ListNeighbors(neighborCount))
	n.Actions.SetFleet(f)
	n.Timing.SetFleet(self, f)
	e.centre.updateCentres(now)
	e.live.WithdrawFromRevokedGroups(now, previous)
	return nil
}
