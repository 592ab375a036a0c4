package recovery_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
)

const (
	linkDelay        = 10 * time.Millisecond
	diskDelay        = time.Millisecond
	decisionDeadline = 8 * time.Second
	// settleTime follows a deadline until every alarm is due.
	settleTime = 15 * time.Second
)

// process is an engine with a disk and a controller that votes YES and reports that it switched. Unlike
// in the simulator, several processes can hold one key, and a disk can be rolled back unnoticed.
type process struct {
	*engine.Engine
	network           *network
	station           *fleet.Station
	address           netip.AddrPort
	disk              *recovery.MemoryDisk
	isStopped, isDark bool
	isReadStalled     bool
	wakeTimer         clock.Timer
	events            []decision.Event
	// result, if set, replaces decision.ResultSwitched.
	result decision.Result
	// Datagrams pass only between processes of the same partition.
	partition int
}

type network struct {
	t         *testing.T
	fleet     *fleet.Fleet
	random    *rand.ChaCha8
	mono      time.Duration
	timers    clock.Timers
	processes []*process
	// deadline is that of every request.
	deadline time.Duration
	// wallOffset is added to every station's wall clock.
	wallOffset time.Duration
}

func makeKey(id fleet.StationID) fleet.PrivateKey { return fleet.PrivateKey{1: byte(id), 2: 7} }

// startNetwork returns once the stations, which stand in a row, are ready.
func startNetwork(t *testing.T, stationCount int) *network {
	n := &network{t: t, deadline: decisionDeadline, random: rand.NewChaCha8([32]byte{})}
	var stations []fleet.Station
	for index := range stationCount {
		id := fleet.StationID(index + 1)
		stations = append(stations, fleet.Station{
			ID: id, Name: fmt.Sprint("s", id), PublicKey: makeKey(id).DerivePublicKey(), Address: makeAddress(index + 1),
			Link: fleet.Link{Rate: 1_000_000, Delay: linkDelay / 2},
		})
	}
	var err error
	if n.fleet, err = fleet.New(stations); err != nil {
		t.Fatal(err)
	}
	for _, station := range stations {
		n.startProcess(station.ID, station.Address, recovery.NewEmptyDisk())
	}
	n.runFor(5 * time.Second)
	return n
}

func makeAddress(port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port))
}

func (n *network) getNow() clock.Now {
	return clock.Now{Mono: n.mono, Wall: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Add(n.mono + n.wallOffset)}
}

func (n *network) runFor(duration time.Duration) {
	end := n.mono + duration
	for next := n.timers.FireDue(n.getNow()); next <= end; next = n.timers.FireDue(n.getNow()) {
		n.mono = next
	}
	n.mono = end
}

// startProcess makes the new process the receiver at address.
func (n *network) startProcess(id fleet.StationID, address netip.AddrPort, disk *recovery.MemoryDisk) *process {
	p := &process{network: n, station: n.fleet.FindByID(id), address: address, disk: disk}
	var err error
	p.Engine, err = engine.New(n.getNow(), engine.Config{
		Settings: engine.DefaultSettings(), Self: id, Key: makeKey(id), Fleet: n.fleet,
		Random: n.random, ThresholdRandom: n.random, Recovered: disk.RecoverState(),
	})
	if err != nil {
		n.t.Fatal(err)
	}
	p.wakeTimer.Fire = func(clock.Now) { p.advance() }
	n.processes = append(n.processes, p)
	p.schedule(0, func(now clock.Now) { p.SetControllerConnected(now, true) })
	return p
}

func (p *process) restartOn(disk *recovery.MemoryDisk) *process {
	p.isStopped = true
	return p.network.startProcess(p.station.ID, p.address, disk)
}

// schedule runs input and then Advance, unless the process has stopped by then.
func (p *process) schedule(delay time.Duration, input func(now clock.Now)) {
	p.network.timers.Set(&clock.Timer{Fire: func(now clock.Now) {
		if !p.isStopped {
			input(now)
			p.advance()
		}
	}}, p.network.mono+delay)
}

// runCall returns the call that start makes, once that has ended or a minute has passed.
func (p *process) runCall(start func(now clock.Now) *engine.Call) *engine.Call {
	call := &engine.Call{}
	p.schedule(0, func(now clock.Now) { call = start(now) })
	for range time.Minute / diskDelay {
		if p.network.runFor(diskDelay); call.IsDone {
			return call
		}
	}
	return &engine.Call{Err: decision.ErrPending}
}

func finishCall[T any](p *process, query func(now clock.Now) (T, error)) (result T, err error) {
	call := p.runCall(func(now clock.Now) *engine.Call {
		return p.RunQuery(now, func(now clock.Now) (err error) {
			result, err = query(now)
			return err
		})
	})
	return result, call.Err
}

func (p *process) advance() {
	if p.isStopped {
		return
	}
	n := p.network
	output := p.Advance(n.getNow())
	n.timers.Set(&p.wakeTimer, output.WakeAt)
	for _, datagram := range output.Datagrams {
		p.sendDatagram(datagram.Address, slices.Clone(datagram.Payload))
	}
	for _, event := range output.Events {
		p.handleEvent(event)
	}
	if output.Batch != nil {
		p.schedule(diskDelay, func(now clock.Now) {
			p.disk.WriteBatch(output.Batch)
			p.CompleteSync(now, nil)
		})
	}
	if output.Read != nil && !p.isReadStalled {
		output.Read.Run(p.disk)
		p.schedule(diskDelay, p.CompleteRead)
	}
}

func (p *process) sendDatagram(to netip.AddrPort, payload []byte) {
	for _, receiver := range slices.Backward(p.network.processes) {
		if receiver.address == to && !receiver.isStopped {
			if !p.isDark && !receiver.isDark && p.partition == receiver.partition {
				receiver.schedule(linkDelay, func(now clock.Now) { receiver.Receive(now, p.address, payload) })
			}
			return
		}
	}
}

func (p *process) handleEvent(event decision.Event) {
	p.events = append(p.events, event)
	switch id := event.View.Spec.ID; event.Type {
	case decision.EventProposed:
		p.schedule(0, func(now clock.Now) { p.CastVote(now, id, decision.Ballot{Vote: protocol.VoteYes}) })
	case decision.EventExecute:
		p.schedule(0, func(now clock.Now) {
			p.ConfirmExecute(now, id)
			p.ReportResult(now, id, cmp.Or(p.result, decision.ResultSwitched))
		})
	default:
	}
}

func (p *process) countEvents(eventType decision.EventType) (count int) {
	for _, event := range p.events {
		if event.Type == eventType {
			count++
		}
	}
	return count
}

func (p *process) tryOpen(key, action string, members ...*process) (decision.ID, error) {
	request := decision.Request{Action: action, Vote: protocol.VoteYes, Rounds: 10, Deadline: p.network.deadline, IdempotencyKey: key}
	for _, member := range members {
		request.Members = append(request.Members, member.station.Name)
	}
	return p.runOpen(request)
}

// runOpen returns once the decision has an ID, or the call has failed.
func (p *process) runOpen(request decision.Request) (decision.ID, error) {
	call := &engine.Call{Err: errors.New("the process has stopped")}
	p.schedule(0, func(now clock.Now) { call = p.Open(now, request) })
	for p.network.runFor(diskDelay); call.Err == nil && call.ID.IsZero(); {
		p.network.runFor(diskDelay)
	}
	return call.ID, call.Err
}

func (p *process) openDecision(key string, members ...*process) decision.ID {
	p.network.t.Helper()
	id, err := p.tryOpen(key, "close Q1", members...)
	if err != nil {
		p.network.t.Fatalf("station %d: Open: %v", p.station.ID, err)
	}
	return id
}

func (p *process) getView(id decision.ID) decision.View {
	p.network.t.Helper()
	view, err := finishCall(p, func(now clock.Now) (decision.View, error) { return p.Get(now, id) })
	if err != nil {
		p.network.t.Fatalf("station %d: Get: %v", p.station.ID, err)
	}
	return view
}

func (p *process) getStatus() engine.Status { return p.GetStatus(p.network.getNow()) }

func (n *network) assertEventCounts(eventType decision.EventType, expected int, processes ...*process) {
	n.t.Helper()
	for _, p := range processes {
		if actual := p.countEvents(eventType); actual != expected {
			n.t.Errorf("station %d at %v: %d %s events, expected %d", p.station.ID, p.address, actual, eventType, expected)
		}
	}
}
