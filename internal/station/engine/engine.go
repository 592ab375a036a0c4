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
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/session"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
	"github.com/pelham-grid/gonogo/internal/overlay/network"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/actionsync"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

const (
	// maxLiveDecisions bounds memory. Admission refuses far below it.
	maxLiveDecisions = 1 << 14
	// clockProbeInterval is the time between requests for neighbours' clocks.
	clockProbeInterval = 30 * time.Second
	neighborCount      = 8
	// minQuorumFleetSize is the smallest fleet in which peers can outvote a station's clock.
	minQuorumFleetSize = 3
)

// Engine is one station.
type Engine struct {
	settings        Settings
	self            *fleet.Station
	fleet           *fleet.Fleet
	random          io.Reader
	thresholdRandom io.Reader

	sessions   *mux.Mux
	network    *network.Network
	wired      wiredRelay
	records    *lifecycle.Table
	origin     *lifecycle.Origin
	directory  directory
	reconciler *recovery.Reconciler
	actions    *actionsync.Table
	// hasNewEvidence has the actions whose review is to spread a switch.
	hasNewEvidence map[*actionsync.Action]bool
	calls          callQueue
	timers         clock.Timers
	clocks         clockoffset.Estimator
	// clockProbeAt is the earliest time of the next request for clock samples.
	clockProbeAt time.Duration
	// usedSampleCount clock samples have been applied to the timers.
	usedSampleCount uint64
	quorumTimer     clock.Timer
	clockID         decision.ClockID
	timing          *timing.Monitor
	unsavedChecks   unsavedChecks

	live map[decision.ID]*liveDecision
	// notices is oldest first.
	notices []rpc.CallID
	// executed holds the retired decisions whose execution window is open, for further listeners.
	executed map[decision.ID]*liveDecision
	// unannounced waits for the station to catch up before its controller is asked to vote.
	unannounced []*liveDecision
	syncProbe   syncProbe

	// joinAfterMono is origin.JoinAfter on the monotonic clock. The station joins only decisions created later by both.
	joinAfterMono time.Duration
	// isStartDated is the opposite of origin.IsStartProvisional, except that in a fleet too small for a quorum one peer must agree.
	isStartDated bool
	// areEarlierDecisionsDated means that the timers of all decisions from before the start are final.
	areEarlierDecisionsDated bool
	drain                    drainState
	approvalGeneration       uint64
	isApprovalRequired       bool
	isControllerConnected    bool
	confirmController        func() bool
	centre                   centreState
	// fleetSync is nil at a node that accepts no fleet from the network.
	fleetSync *fleetsync.Node

	// now is the time of the current call, for callbacks that have none.
	now      clock.Now
	counters Counters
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
	jitter := rand.New(rand.NewChaCha8(seed))
	e := &Engine{
		settings: config.Settings, self: self, fleet: config.Fleet,
		random: config.Random, thresholdRandom: config.ThresholdRandom, sessions: mux.New(sessions), now: now, confirmController: config.ConfirmController,
		live: make(map[decision.ID]*liveDecision), executed: make(map[decision.ID]*liveDecision),
		joinAfterMono: now.Mono + 2*config.MaxClockError,
		clockID:       cmp.Or(config.ClockID, decision.ClockID(binary.LittleEndian.Uint64(seed[:])|1)),
	}
	e.network = network.New(now, network.Config{
		Self: self, Fleet: config.Fleet, Sessions: e.sessions.GetRoot(), Clocks: &e.clocks, Random: jitter, MaxClockError: config.MaxClockError, ToMono: e.toMono,
		RPCRandom:            rand.New(rand.NewChaCha8(sha256.Sum256(seed[:]))),
		MayLackOpenDecisions: func() bool { return e.origin.MayLackOpenDecisions() },
	})
	e.timing = timing.New(now, timing.Config{Self: self, Fleet: config.Fleet, Clocks: &e.clocks, RPC: e.RPC(), ClockID: e.clockID, MaxClockError: config.MaxClockError})
	recordsConfig := lifecycle.Config{
		Self: self.ID, Archive: config.Archive, Recovered: config.Recovered, UnsavedAlarms: config.UnsavedAlarms, Dater: e.timing, MaxClockError: config.MaxClockError,
		Retention: config.Retention, ConfirmTimeout: config.ConfirmTimeout, IsStartProvisional: len(config.Fleet.Stations()) >= minQuorumFleetSize,
	}
	e.records, e.directory = lifecycle.New(now, recordsConfig), directory{self.ID, config.Fleet, e.network}
	e.origin, e.reconciler = e.records.Origin, recovery.New(now, recovery.Config{
		Config: recordsConfig, Records: e.records, Directory: &e.directory, Neighbors: e.network.ListNeighbors(neighborCount), Random: jitter, ClockID: e.clockID, RPC: e.RPC(),
	})
	e.actions, e.hasNewEvidence = actionsync.NewTable(self.ID, config.Fleet, e.RPC()), map[*actionsync.Action]bool{}
	e.calls = callQueue{byKey: map[scopedKey][]*Call{}, drafts: map[decision.ID]bool{}, timer: clock.Timer{Fire: func(clock.Now) { e.calls.isDue = true }}}
	for _, record := range config.Recovered.Unfinished {
		e.restore(now, record)
	}
	e.quorumTimer.Fire = e.applyClockSamples
	e.timers.Set(&e.quorumTimer, e.joinAfterMono)
	e.startCentreFeed(now, &config)
	e.startSyncProbe(now)
	e.wired.seed, e.wired.hasOwnWorkers = binary.LittleEndian.Uint64(seed[8:]), config.HasCellWorkers && self.RelayOnly
	e.startCells(now)
	e.startFleetSync(now, config.Snapshot)
	return e, nil
}

// probeClocks asks for new samples when only old ones speak against the clock.
func (e *Engine) probeClocks(now clock.Now) {
	offset := e.clocks.GetOffset(now)
	isDoubtful := offset.Proven.Abs() > e.settings.MaxClockError || now.Mono > e.joinAfterMono && now.Wall.Before(e.origin.JoinAfter)
	// The relay may be down, and decisions from before the start wait for a sample.
	isDoubtful = isDoubtful || !offset.HasSample && now.Mono >= e.joinAfterMono && len(e.live) > 0
	if isDoubtful && !offset.IsFresh && now.Mono >= e.clockProbeAt {
		e.clockProbeAt = now.Mono + clockProbeInterval
		e.network.ProbeNeighbors(now, minQuorumFleetSize)
	}
}

// Receive is ReceiveOn for the primary link.
func (e *Engine) Receive(now clock.Now, from netip.AddrPort, payload []byte) {
	e.ReceiveOn(now, fleet.Primary, from, payload)
}

// ReceiveOn takes one datagram that has arrived on a local link. It does not retain payload.
func (e *Engine) ReceiveOn(now clock.Now, uplink fleet.UplinkID, from netip.AddrPort, payload []byte) {
	e.now = now
	if e.wired.host != nil {
		e.wired.host.Receive(now, from, payload, e.wired.receiveDelay)
		return
	}
	e.network.ReceiveOn(now, uplink, from, payload)
	e.handleInput(now)
}

func (e *Engine) handleInput(now clock.Now) {
	if e.clocks.CountSamples() != e.usedSampleCount {
		e.applyClockSamples(now)
	}
	e.pollNetwork(now)
}

// Advance runs timers and returns the pending work.
func (e *Engine) Advance(now clock.Now) Output {
	e.now = now
	hasRead := e.records.Reader.TakeRetrySignal(now)
	if hasRead {
		e.reconciler.ResumeMessages(e.correctClock(now))
	}
	e.takeCellOutput(now)
	e.checkStartTime(now)
	e.probeClocks(now)
	e.advanceCentreFeed(now)
	e.applyLiveChanges(now)
	for e.timers.FireNext(now, now.Mono) {
	}
	e.advanceTiming(now)
	e.network.SetDiskFault(e.records.Writer.IsFaulty(now))
	e.network.RunTimers(now)
	e.records.Advance(e.correctClock(now))
	e.reconciler.Advance(e.correctClock(now))
	e.announceWaiting(now)
	e.pollNetwork(now)
	if hasRead {
		e.resumeAfterRead(now)
	}
	e.advanceActions(now)
	e.applyLiveChanges(now)
	e.reconciler.ApplyChanges(e.correctClock(now))
	fleetOutput := e.advanceFleetSync(now)
	output := Output{Batch: e.takeBatch(now), FleetUpdate: fleetOutput.Update}
	e.observeRecords(now, output.Batch)
	output.Datagrams, output.WakeAt = e.network.Transmit(now)
	e.advanceCells(now, &output)
	output.Read = e.records.Reader.TakeRead(now)
	output.WakeAt = min(output.WakeAt, fleetOutput.WakeAt, e.reconciler.GetWakeTime(), e.records.GetWakeTime(now), e.timers.GetNext(), max(min(e.actions.GetWakeTime(), e.timing.GetWakeTime()), now.Mono))
	output.Calls, e.calls.done = e.calls.done, nil
	output.UnsavedAlarms = e.records.TakeUnsavedAlarms()
	output.Events = e.records.TakeEvents()
	e.completeCentreOutput(now, &output)
	return output
}

// SetFleet replaces the fleet and this station's key. On an error nothing changes.
func (e *Engine) SetFleet(now clock.Now, f *fleet.Fleet, key fleet.PrivateKey) error {
	self := f.FindByID(e.self.ID)
	switch {
	case self == nil || self.Name != e.self.Name:
		return fmt.Errorf("the fleet has no station %q with ID %d", e.self.Name, e.self.ID)
	case self.PublicKey != key.DerivePublicKey():
		return fmt.Errorf("the private key does not match the fleet's public key of station %q", self.Name)
	}
	previous := e.fleet
	e.now, e.self, e.fleet, e.directory.fleet = now, self, f, f
	e.network.SetFleet(now, self, f, e.replaceKeys(now, key))
	e.startCells(now)
	e.reconciler.SetNeighbors(e.correctClock(now), e.network.ListNeighbors(neighborCount))
	e.actions.SetFleet(f)
	e.timing.SetFleet(self, f)
	e.updateCentres(now)
	e.withdrawFromRevokedGroups(now, previous)
	return nil
}
