package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	// socketCapacity is the number of datagrams that wait for a paused station.
	socketCapacity = 512
	// maxImmediateWakes detects an engine whose WakeAt stays in the past.
	maxImmediateWakes = 1000
)

type eventKind uint8

const (
	eventDatagram eventKind = iota
	// eventSync has the number of the batch in index.
	eventSync
	eventStart
	eventPollReady
	// These three have an index into Simulation.faults.
	eventSnapshot
	eventFaultStart
	eventFaultEnd
	eventLiftFaults
	eventHeartbeatTimeout
	eventSubmit
	// These three have an index into controller.known.
	eventVote
	eventCancel
	eventReport
	eventQuery
)

type event struct {
	kind   eventKind
	index  int
	packet *packet
}

// station is one machine: an engine, its disk and its controller.
type station struct {
	events clock.Queue[event]
	// wakeAt is outside events because nearly every Advance changes it.
	wakeAt time.Duration
	now    time.Duration
	// engine is nil while the station is down.
	engine Engine
	// unsavedAlarms outlasts a process, but no boot.
	unsavedAlarms []engine.UnsavedAlarm
	// startedAt is the origin of the monotonic clock. The next start moves it unless isBooted.
	startedAt time.Duration
	clockID   decision.ClockID
	isBooted  bool
	sim       *Simulation
	shard     *shard
	index     int

	usage, loadUsage   history.Usage
	sentCount          uint64
	immediateWakeCount int
	engineEvents       []decision.Event

	// batch is the write in progress. batchNumber tells its eventSync from one of before a crash.
	batch       *decision.Batch
	batchNumber int
	// hasSyncResult means that the batch has ended, and that the engine has not been told. syncErr is
	// fixed when the batch starts, since a full disk fails the write and not the sync.
	hasSyncResult bool
	syncErr       error
	// read waits for the end of a disk stall. Otherwise a read takes no time.
	read *engine.Read
	disk *disk

	faultState
	controller controller
	// centre is nil unless the node is a control centre.
	centre *centreState

	machineRandom                 *rand.Rand
	engineRandom, thresholdRandom io.Reader
}

func newStation(s *Simulation, owner *shard, index int) *station {
	seed := s.world.Scenario.Seed
	machineSeed := scenario.NewSource(seed, "machine", index)
	st := &station{
		sim: s, shard: owner, index: index, wakeAt: clock.Never, disk: newDisk(),
		machineRandom:   rand.New(rand.NewPCG(machineSeed.Uint64(), machineSeed.Uint64())),
		engineRandom:    scenario.NewSource(seed, "engine", index),
		thresholdRandom: scenario.NewSource(seed, "threshold", index),
	}
	st.controller = controller{station: st, world: s.world, indexByID: map[decision.ID]int{}}
	st.schedule(0, event{kind: eventStart})
	return st
}

func (st *station) schedule(at time.Duration, e event) { st.events.Push(at, e) }

func (st *station) getNextTime() time.Duration { return min(st.events.GetNextTime(), st.wakeAt) }

func (st *station) isRunning() bool { return st.engine != nil && st.pauseCount == 0 }

func (st *station) readClock() clock.Now {
	return clock.Now{Mono: st.now - st.startedAt, Wall: Epoch.Add(st.now + st.clockOffset)}
}

// readStatus may be called between windows, with a time after the station's last step. The status of
// a station that is not running is the zero value.
func (st *station) readStatus(now time.Duration) engine.Status {
	if st.now = now; !st.isRunning() {
		return engine.Status{}
	}
	return st.engine.GetStatus(st.readClock())
}

// fail ends the run at the end of the window.
func (st *station) fail(err error) {
	if st.shard.err == nil {
		st.shard.err = fmt.Errorf("seed %d, station %s, %v after the stations started: %w",
			st.sim.world.Scenario.Seed, st.sim.world.Stations[st.index].Name, st.now, err)
	}
	st.engine, st.wakeAt, st.events = nil, clock.Never, clock.Queue[event]{}
}

func (st *station) record(entry history.Entry) {
	entry.Station, entry.Time = st.index, st.now-st.sim.loadStart
	sh := st.shard
	sh.entries = append(sh.entries, entry)
	if hook := st.sim.config.Hooks.OnEntry; hook != nil {
		hook(st.now, &sh.entries[len(sh.entries)-1])
	}
}

// step handles the station's next event.
func (st *station) step() {
	st.shard.stepCount++
	if st.wakeAt < st.events.GetNextTime() {
		st.now = st.wakeAt
		st.advance()
		return
	}
	var e event
	st.now, e = st.events.Pop()
	if st.handleEvent(e) && st.isRunning() {
		st.advance()
	}
}

// handleEvent reports whether the engine may have had input.
func (st *station) handleEvent(e event) bool {
	switch e.kind {
	case eventDatagram:
		return st.deliver(e.packet)
	case eventSync:
		if e.index != st.batchNumber {
			return false
		}
		st.finishSync()
	case eventStart:
		st.start()
	case eventPollReady:
		st.pollReady()
	case eventSnapshot:
		st.takeSnapshot(e.index)
	case eventFaultStart:
		st.startFault(e.index)
	case eventFaultEnd:
		st.endFault(e.index)
	case eventHeartbeatTimeout:
		st.controller.updateConnection()
	case eventLiftFaults:
		st.liftFaults()
	case eventSubmit:
		st.controller.submit()
	case eventVote, eventCancel, eventReport:
		st.controller.startCall(e)
	case eventQuery:
		st.controller.runQueries()
	}
	return true
}

func (st *station) start() {
	s := st.sim
	declared := &s.world.Stations[st.index]
	recovered, err := st.disk.recoverState()
	if err != nil {
		st.fail(fmt.Errorf("read the disk: %w", err))
		return
	}
	config := engine.Config{
		Settings: s.config.Settings, Self: declared.ID, Key: declared.Key, Fleet: s.fleet,
		Random: st.engineRandom, ThresholdRandom: st.thresholdRandom, Recovered: recovered,
	}
	st.loadSnapshot(&config)
	if s.config.NewThresholdRandom != nil {
		config.ThresholdRandom = s.config.NewThresholdRandom(st.index)
	}
	if !st.isBooted {
		st.startedAt, st.clockID, st.isBooted = st.now, st.clockID+1, true
		st.unsavedAlarms = nil
	}
	config.ClockID, config.UnsavedAlarms = st.clockID, st.unsavedAlarms
	if s.config.NewEngine != nil {
		config.Archive = st.disk
		st.engine, err = s.config.NewEngine(st.index, st.readClock(), config)
	} else {
		st.engine, err = engine.New(st.readClock(), config)
	}
	if err != nil {
		st.fail(fmt.Errorf("start engine: %w", err))
		return
	}
	st.controller.hasStream, st.controller.isConnected = false, false
	st.controller.updateConnection()
}

func (st *station) deliver(p *packet) (isReceived bool) {
	if hook := st.sim.config.Hooks.OnDeliver; hook != nil {
		from, _ := st.sim.world.SplitLinkIndex(p.From)
		switch verdict := hook(st.now, Datagram{from, st.index, p.payload}); {
		case verdict.Drop:
			st.shard.hookDropCount++
			p.release()
			return false
		case verdict.Delay > 0:
			st.schedule(st.now+verdict.Delay, event{kind: eventDatagram, packet: p})
			return false
		}
	}
	switch {
	case st.isRunning():
		st.receive(p)
		return true
	case st.engine == nil:
		p.release()
	case len(st.socketBuffer) < socketCapacity:
		st.socketBuffer = append(st.socketBuffer, p)
	default:
		st.shard.socketDropCount++
		p.release()
	}
	return false
}

func (st *station) receive(p *packet) {
	_, uplink := st.sim.world.SplitLinkIndex(p.To)
	st.engine.ReceiveOn(st.readClock(), uplink, GetAddress(p.From), p.payload)
	p.release()
}

// advance runs the engine and carries out its output, until the controller has no further input.
func (st *station) advance() {
	for hasInput := true; hasInput; {
		output := st.engine.Advance(st.readClock())
		// A hook sees that a vote is saved before it sees the datagram that carries it.
		st.controller.handleAnswers()
		if err := st.applyOutput(&output); err != nil {
			st.fail(err)
			return
		}
		if output.UnsavedAlarms != nil {
			st.unsavedAlarms = *output.UnsavedAlarms
		}
		if output.Read != nil {
			st.read = output.Read
		}
		// The controller's calls invalidate output.
		st.engineEvents = append(st.engineEvents[:0], output.Events...)
		hasInput = st.serveRequests(output.CentreEvents)
		hasInput = st.applyFleetUpdate(output.FleetUpdate) || hasInput
		for index := range st.engineEvents {
			if hook := st.sim.config.Hooks.OnEvent; hook != nil {
				hook(st.now, st.index, &st.engineEvents[index])
			}
			hasInput = st.controller.handleEvent(&st.engineEvents[index]) || hasInput
		}
		if st.read != nil && st.diskStallCount == 0 {
			st.read.Run(st.disk)
			st.read, hasInput = nil, true
			st.engine.CompleteRead(st.readClock())
		}
	}
	if st.isDraining && st.batch == nil && st.engine.IsDrained() {
		st.exitDrained()
	}
}

func (st *station) applyOutput(output *engine.Output) error {
	for index := range output.Datagrams {
		datagram := &output.Datagrams[index]
		to, found := findLink(datagram.Address, st.sim.world)
		if !found && st.sim.publishing.initial != nil {
			continue // A revision may hold a wrong address.
		} else if !found {
			return fmt.Errorf("engine sent a datagram to %v, which is no station's address", datagram.Address)
		}
		st.send(datagram.Source.GetUplink(), to, datagram.Payload)
	}
	if output.Batch != nil {
		if st.batch != nil {
			return fmt.Errorf("engine returned a batch while batch %d was outstanding", st.batchNumber)
		}
		st.batch, st.syncErr = output.Batch, nil
		if st.diskFullCount > 0 {
			st.syncErr = errDiskFull
		}
		if hook := st.sim.config.Hooks.OnBatch; hook != nil {
			hook(st.now, st.index, st.batch)
		}
		st.scheduleSync()
	}
	mono := st.now - st.startedAt
	switch {
	case output.WakeAt >= clock.Never-max(st.startedAt, 0):
		st.wakeAt, st.immediateWakeCount = clock.Never, 0
	case output.WakeAt > mono:
		st.wakeAt, st.immediateWakeCount = st.startedAt+output.WakeAt, 0
	case st.immediateWakeCount < maxImmediateWakes:
		st.wakeAt = st.now + time.Microsecond
		st.immediateWakeCount++
	default:
		return fmt.Errorf("engine returned WakeAt %v at monotonic time %v, %d times in a row not in the future", output.WakeAt, mono, maxImmediateWakes)
	}
	return nil
}

// send takes the link index of the receiver.
func (st *station) send(uplink fleet.UplinkID, to int, payload []byte) {
	sh := st.shard
	var verdict Verdict
	if hook := st.sim.config.Hooks.OnSend; hook != nil {
		receiver, _ := st.sim.world.SplitLinkIndex(to)
		if verdict = hook(st.now, Datagram{st.index, receiver, payload}); verdict.Drop {
			sh.unmodelled.Add(linkmodel.Counters{Datagrams: 1, Bytes: uint64(len(payload) + linkmodel.HeaderBytes)})
			sh.hookDropCount++
			return
		}
	}
	st.sentCount++
	p := newPacket(st.sim.world.GetLinkIndex(st.index, uplink), to, payload)
	p.order, p.hookDelay = uint64(st.index)<<40|st.sentCount, max(verdict.Delay, 0)
	if uplink == fleet.Backup {
		st.sim.getShard(p.From).backupSends.postPacket(st.now, p)
	} else {
		sh.sendPacket(st.now, p)
	}
}

func (st *station) scheduleSync() {
	st.batchNumber++
	latency := scenario.ComputeSyncTime(st.sim.world.Stations[st.index].Link.SyncTime, st.machineRandom.ExpFloat64())
	st.schedule(st.now+latency, event{kind: eventSync, index: st.batchNumber})
}

// finishSync ends the write in progress, unless the disk is stalled. The disk works during a pause.
func (st *station) finishSync() {
	if st.diskStallCount > 0 {
		return
	}
	st.shard.syncCount++
	st.usage.Syncs++
	st.hasSyncResult = true
	if st.syncErr == nil {
		if err := st.disk.applyBatch(st.batch); err != nil {
			st.fail(err)
			return
		}
	}
	if hook := st.sim.config.Hooks.OnSync; hook != nil {
		hook(st.now, st.index, st.batch, st.syncErr)
	}
	if st.isRunning() {
		st.reportSync()
	}
}

func (st *station) reportSync() {
	st.batch, st.hasSyncResult = nil, false
	st.engine.CompleteSync(st.readClock(), st.syncErr)
}
