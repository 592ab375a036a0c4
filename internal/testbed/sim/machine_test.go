package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const quietScenario = "fleet: {stations: 4, towers: 2}\nnetwork: {loss: 0}\nload: {rate: 0}"

func TestScheduleDoesNotChangeResult(t *testing.T) {
	const text = `fleet: {stations: 60, towers: 6, wired_relays: 1, tower_rate: 450kbit}
network: {burst: 50ms, duplicate: 0.1}
load: {rate: 0}
faults:
  - {kind: kill, at: 0s, for: 200ms, every: 500ms, disk: stale}
  - {kind: pause, at: 0s, for: 700ms, every: 400ms}
  - {kind: disk_stall, at: 0s, for: 300ms, every: 700ms}
  - {kind: tower_outage, at: 1s, for: 100ms}`
	for _, overrides := range [][]string{nil, {"fleet.links=[{delay: 0s, jitter: 0s}]"}} {
		getDigests := func(config Config, lookaheadDivisor time.Duration) (digests []uint64) {
			config.World = expandScenario(t, text, overrides...)
			f := startFakeFleet(t, config)
			f.lookahead /= lookaheadDivisor
			f.runUntil(4 * time.Second)
			for _, e := range slices.Concat(f.starts...) {
				if e.isOutOfOrder {
					t.Errorf("time went backward at station %d", e.config.Self)
				}
				digests = append(digests, e.digest)
			}
			return digests
		}
		expected := getDigests(Config{Workers: 1}, 1)
		var lastHookAt time.Duration
		serial := Hooks{OnSend: func(now time.Duration, _ Datagram) Verdict {
			if now < lastHookAt {
				t.Errorf("hook called at %v after %v", now, lastHookAt)
			}
			lastHookAt = now
			return Verdict{}
		}}
		for name, actual := range map[string][]uint64{
			"8 workers": getDigests(Config{Workers: 8}, 1),
			"serial":    getDigests(Config{Hooks: serial}, 1),
			// A datagram that met a queue out of order would make the result depend on the window.
			"short windows": getDigests(Config{Workers: 1}, 7),
		} {
			if !slices.Equal(actual, expected) {
				t.Errorf("overrides %v: %s and 1 worker differ", overrides, name)
			}
		}
	}
}

// applyFault starts a fleet whose station 0 has a fault from 2 s to 3 s, and runs it to 2 s.
func applyFault(t *testing.T, spec scenario.FaultSpec, hooks Hooks) (*fakeFleet, *fakeEngine) {
	f := startFakeFleet(t, Config{World: expandScenario(t, quietScenario), Hooks: hooks})
	spec.At, spec.For = 2*time.Second, time.Second
	f.ApplyFault(scenario.Fault{FaultSpec: spec, Stations: []int{0}})
	f.runUntil(2 * time.Second)
	return f, f.starts[0][0]
}

func TestKillRestartsWithChosenDisk(t *testing.T) {
	// The load starts at 1 s, so the stale copy is from 1.5 s; the fake writes 50 times a second.
	for disk, expectedLevel := range map[scenario.Disk]int{scenario.DiskKeep: 100, scenario.DiskStale: 75, scenario.DiskEmpty: 0} {
		var kinds []history.Kind
		f, first := applyFault(t, scenario.FaultSpec{Kind: scenario.FaultKill, Disk: disk},
			Hooks{OnEntry: func(_ time.Duration, entry *history.Entry) { kinds = append(kinds, entry.Kind) }})
		f.runUntil(5 * time.Second)
		second := f.starts[0][1]
		recovered, level := second.config.Recovered, 0
		if len(recovered.Unfinished) > 0 {
			level = int(recovered.Unfinished[0].Level)
		}
		if !first.config.Recovered.DiskLost || recovered.DiskLost != (disk != scenario.DiskKeep) || level != expectedLevel || !second.startedAt.Equal(Epoch.Add(3*time.Second)) {
			t.Errorf("disk %s: restarted at %v with %+v, expected level %d", disk, second.startedAt, recovered, expectedLevel)
		}
		expectedKinds := []history.Kind{history.KindDisk, history.KindDiskRead, history.KindRestart, history.KindReady}
		if disk == scenario.DiskKeep {
			expectedKinds = expectedKinds[2:]
		}
		if !slices.Equal(kinds, expectedKinds) {
			t.Errorf("disk %s: entries %v, expected %v", disk, kinds, expectedKinds)
		}
	}
}

func TestUnsyncedWriteLandsOrIsLost(t *testing.T) {
	landedCount := 0
	const seedCount = 40
	for seed := range uint64(seedCount) {
		world := expandScenario(t, quietScenario)
		world.Scenario.Seed = seed
		var f *fakeFleet
		f = startFakeFleet(t, Config{World: world, Hooks: Hooks{OnBatch: func(now time.Duration, station int, _ *decision.Batch) {
			if station == 0 && now > time.Second {
				f.Kill(station, time.Hour, scenario.DiskKeep)
			}
		}}})
		f.runUntil(2 * time.Second)
		record, _ := f.ReadRecord(0, getFakeID(1))
		landedCount += int(record.Level) - f.starts[0][0].syncedCount
	}
	if landedCount < seedCount/4 || landedCount > 3*seedCount/4 {
		t.Errorf("%d of %d unsynced writes landed, expected about half", landedCount, seedCount)
	}
}

func TestDiskFaults(t *testing.T) {
	for kind, expectedFailures := range map[scenario.FaultKind]int{scenario.FaultDiskStall: 0, scenario.FaultDiskFull: 50} {
		f, e := applyFault(t, scenario.FaultSpec{Kind: kind}, Hooks{})
		syncedBefore := e.syncedCount
		f.runUntil(3 * time.Second)
		if record, _ := f.ReadRecord(0, getFakeID(1)); e.syncedCount != syncedBefore || int(record.Level) != syncedBefore || e.failedCount != expectedFailures {
			t.Errorf("%s: %d syncs, %d failures and level %d, expected %d, %d and %[5]d", kind, e.syncedCount, e.failedCount, record.Level, syncedBefore, expectedFailures)
		}
		if f.runUntil(4 * time.Second); e.syncedCount < syncedBefore+50 {
			t.Errorf("%s: %d syncs in the second after the fault", kind, e.syncedCount-syncedBefore)
		}
	}
}

func TestPauseFillsBoundedSocketBuffer(t *testing.T) {
	f, e := applyFault(t, scenario.FaultSpec{Kind: scenario.FaultPause}, Hooks{})
	f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultPause, For: 10 * time.Second}, Stations: []int{0}})
	digest, receivedBefore := e.digest, e.receivedCount
	if f.runUntil(12 * time.Second); e.digest != digest {
		t.Error("the engine ran during two overlapping pauses")
	}
	f.runUntil(12*time.Second + 1)
	if received, dropped := e.receivedCount-receivedBefore, f.GetStatistics().SocketDropCount; received != socketCapacity || dropped == 0 {
		t.Errorf("%d datagrams waited and %d were dropped, expected %d and more than 0", received, dropped, socketCapacity)
	}
}

func TestClockSkewMovesWallClockOnly(t *testing.T) {
	f, e := applyFault(t, scenario.FaultSpec{Kind: scenario.FaultClockSkew, Offset: -time.Minute}, Hooks{})
	for _, expected := range []time.Duration{-time.Minute, 0} {
		f.runUntil(f.Now() + time.Second)
		if offset := e.lastInput.Wall.Sub(Epoch) - e.lastInput.Mono; offset != expected || e.isOutOfOrder {
			t.Errorf("offset at %v is %v, expected %v", f.Now(), offset, expected)
		}
	}
}

func TestDrainRestartsAfterExit(t *testing.T) {
	f, first := applyFault(t, scenario.FaultSpec{Kind: scenario.FaultDrain}, Hooks{})
	f.runUntil(5 * time.Second)
	if len(f.starts[0]) != 2 || first.tickCount != 300 || first.isWriting || f.starts[0][1].startedAt.Sub(first.lastInput.Wall) != time.Second {
		t.Errorf("%d starts; the first ended after %d ticks", len(f.starts[0]), first.tickCount)
	}
}

func TestHooksDropAndDelay(t *testing.T) {
	var firstDeliveryAt time.Duration
	f := startFakeFleet(t, Config{World: expandScenario(t, quietScenario), Hooks: Hooks{
		OnSend: func(_ time.Duration, d Datagram) Verdict { return Verdict{Drop: d.To == 0, Delay: time.Second} },
		OnDeliver: func(now time.Duration, d Datagram) Verdict {
			if firstDeliveryAt == 0 {
				firstDeliveryAt = now
			}
			return Verdict{Drop: d.To == 1}
		},
	}})
	var receivedCounts []int
	for station := range 3 {
		f.Call(2*time.Second, station, func(_ clock.Now, e Engine) { receivedCounts = append(receivedCounts, e.(*fakeEngine).receivedCount) })
	}
	f.runUntil(3 * time.Second)
	if len(receivedCounts) != 3 || receivedCounts[0]+receivedCounts[1] != 0 || receivedCounts[2] == 0 || firstDeliveryAt < time.Second {
		t.Errorf("received counts %v, first delivery at %v", receivedCounts, firstDeliveryAt)
	}
}

func TestPanicBecomesError(t *testing.T) {
	_, err := Run(context.Background(), Config{
		World:     expandScenario(t, quietScenario),
		NewEngine: func(int, clock.Now, engine.Config) (Engine, error) { panic("defect") },
	})
	if failure, ok := errors.AsType[*PanicError](err); !ok || failure.Cause != "defect" {
		t.Errorf("error is %v, expected the panic", err)
	}
}

// BenchmarkStormTraffic measures the simulator alone: one operation is a simulated second of 2,000
// stations, with 200,000 datagrams and 100,000 syncs.
func BenchmarkStormTraffic(b *testing.B) {
	f := startFakeFleet(b, Config{World: expandScenario(b, "fleet: {stations: 2000, towers: 50}\nload: {rate: 0}")})
	b.ReportAllocs()
	b.ResetTimer()
	for range b.N {
		f.runUntil(f.Now() + time.Second)
	}
}
