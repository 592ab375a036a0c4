package sim

import (
	"context"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const fakeInterval = 10 * time.Millisecond

// fakeEngine sends a datagram on every tick and writes a record on every second tick. Its
// destinations depend on a digest of all its inputs, so any difference between two runs spreads.
type fakeEngine struct {
	Engine
	config       engine.Config
	startedAt    time.Time
	nextTick     time.Duration
	tickCount    int
	digest       uint64
	lastInput    clock.Now
	isOutOfOrder bool

	receivedCount, syncedCount, failedCount int
	isWriting, isDraining                   bool
	datagram                                [1]engine.Datagram
	payload                                 [37]byte
	record                                  [1]decision.Record
	batch                                   decision.Batch
}

func (e *fakeEngine) observeInput(now clock.Now, input uint64) {
	e.isOutOfOrder = e.isOutOfOrder || now.Mono < e.lastInput.Mono
	e.lastInput, e.digest = now, scenario.Hash(e.digest^input, uint64(now.Mono))
}

func (e *fakeEngine) ReceiveOn(now clock.Now, _ fleet.UplinkID, _ netip.AddrPort, payload []byte) {
	e.receivedCount++
	e.observeInput(now, binary.LittleEndian.Uint64(payload))
	clear(payload)
}

func (e *fakeEngine) Advance(now clock.Now) engine.Output {
	e.observeInput(now, 0)
	if now.Mono < e.nextTick {
		return engine.Output{WakeAt: e.nextTick}
	}
	e.nextTick = now.Mono + fakeInterval
	e.tickCount++
	stations := e.config.Fleet.Stations()
	binary.LittleEndian.PutUint64(e.payload[:], e.digest)
	peer := scenario.Hash(e.digest, uint64(e.config.Self)) % uint64(len(stations))
	e.datagram[0] = engine.Datagram{Address: stations[peer].Address, Payload: e.payload[:]}
	output := engine.Output{Datagrams: e.datagram[:], WakeAt: e.nextTick}
	if !e.isWriting && e.tickCount%2 == 0 {
		e.isWriting = true
		e.record[0] = decision.Record{Spec: decision.Spec{ID: getFakeID(e.config.Self), Rounds: 1, Members: []fleet.StationID{e.config.Self}}, Durable: protocol.Durable{Level: protocol.Level(e.syncedCount + 1)}}
		e.batch = decision.Batch{Records: e.record[:], LostBefore: e.startedAt}
		output.Batch = &e.batch
	}
	return output
}

func getFakeID(station fleet.StationID) decision.ID {
	return decision.NewID(Epoch, station, [decision.IDRandomBytes]byte{})
}

func (e *fakeEngine) CompleteSync(now clock.Now, err error) {
	e.observeInput(now, 1)
	if e.isWriting = false; err != nil {
		e.failedCount++
	} else {
		e.syncedCount++
	}
}

func (e *fakeEngine) GetStatus(now clock.Now) engine.Status {
	return engine.Status{Ready: now.Mono >= time.Second}
}

func (e *fakeEngine) SetControllerConnected(clock.Now, bool) {}

func (e *fakeEngine) Drain(clock.Now) { e.isDraining = true }

func (e *fakeEngine) IsDrained() bool { return e.isDraining && e.tickCount >= 300 }

func expandScenario(t testing.TB, text string, overrides ...string) *scenario.World {
	t.Helper()
	parsed, err := scenario.Parse([]byte(text), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return parsed.Expand()
}

// fakeFleet is a started simulation of fake engines.
type fakeFleet struct {
	*Simulation
	t testing.TB
	// starts holds each station's engines in order of start.
	starts [][]*fakeEngine
}

func startFakeFleet(t testing.TB, config Config) *fakeFleet {
	t.Helper()
	f := &fakeFleet{t: t, starts: make([][]*fakeEngine, len(config.World.Stations))}
	config.NewEngine = func(station int, now clock.Now, engineConfig engine.Config) (Engine, error) {
		e := &fakeEngine{config: engineConfig, startedAt: now.Wall}
		f.starts[station] = append(f.starts[station], e)
		return e, nil
	}
	var err error
	if f.Simulation, err = New(config); err != nil {
		t.Fatal(err)
	}
	f.runUntil(0)
	return f
}

func (f *fakeFleet) runUntil(end time.Duration) {
	f.t.Helper()
	if err := f.RunUntil(context.Background(), end); err != nil {
		f.t.Fatal(err)
	}
}
