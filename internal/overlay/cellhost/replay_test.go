package cellhost_test

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// benchmarkScenario gives each of two wired relays 6 towers of the storm.
const benchmarkScenario = `
duration: 10s
fleet: {stations: 480, towers: 12, wired_relays: 2}
load: {rate: 72, zipf: 0.5, rounds: 50, deadline: 16s, max_skew: 2s}
`

// tick is the period of the daemon's poller.
const tick = time.Millisecond

type arrival struct {
	from    netip.AddrPort
	payload []byte
}

// step is the input of one tick.
type step struct {
	now        clock.Now
	arrivals   []arrival
	isSyncDone bool
}

func (s *step) apply(e *engine.Engine) engine.Output {
	for _, a := range s.arrivals {
		e.Receive(s.now, a.from, a.payload)
	}
	if s.isSyncDone {
		e.CompleteSync(s.now, nil)
	}
	return e.Advance(s.now)
}

// recorder runs a wired relay once in each tick, as the daemon does, and records its input. A new engine with the same
// seed repeats the run exactly, so the recorded peers' answers fit it.
type recorder struct {
	*engine.Engine
	startedAt clock.Now
	config    engine.Config
	steps     []step
	next      step
	sentCount int
}

func (r *recorder) startEngine() (*engine.Engine, error) {
	r.config.Random = rand.NewChaCha8([32]byte{})
	return engine.New(r.startedAt, r.config)
}

func (r *recorder) ReceiveOn(_ clock.Now, _ fleet.UplinkID, from netip.AddrPort, payload []byte) {
	r.next.arrivals = append(r.next.arrivals, arrival{from, slices.Clone(payload)})
}

func (r *recorder) CompleteSync(clock.Now, error) { r.next.isSyncDone = true }

func (*recorder) SetControllerConnected(clock.Now, bool) {}

func (*recorder) GetStatus(clock.Now) engine.Status { return engine.Status{Ready: true} }

func (r *recorder) Advance(now clock.Now) (output engine.Output) {
	dueAt := time.Duration(len(r.steps)) * tick
	if now.Mono >= dueAt {
		r.next.now = now
		output = r.next.apply(r.Engine)
		r.steps, r.next, r.sentCount, dueAt = append(r.steps, r.next), step{}, r.sentCount+len(output.Datagrams), dueAt+tick
	}
	output.WakeAt = dueAt
	return output
}

// BenchmarkWiredRelay replays the input of one wired relay in a storm on one processor, without sockets. A datagram is one
// that it sends or receives.
func BenchmarkWiredRelay(b *testing.B) {
	parsed, err := scenario.Parse([]byte(cmp.Or(os.Getenv("STORM"), benchmarkScenario)))
	require.NoError(b, err)
	var r recorder
	s, err := sim.New(sim.Config{World: parsed.Expand(), NewEngine: func(station int, now clock.Now, config engine.Config) (_ sim.Engine, err error) {
		if station != parsed.Fleet.Stations {
			return engine.New(now, config)
		}
		r.startedAt, r.config = now, config
		r.Engine, err = r.startEngine()
		return &r, err
	}})
	require.NoError(b, err)
	require.NoError(b, s.Start(b.Context()))
	// The measured time starts once the first decisions have ended, which is the steady state.
	require.NoError(b, s.RunUntil(b.Context(), s.GetLoadStart()+parsed.Duration/2))
	firstStep, sentBefore := len(r.steps), r.sentCount
	require.NoError(b, s.RunUntil(b.Context(), s.GetLoadStart()+parsed.Duration))
	datagramCount := r.sentCount - sentBefore
	for _, measured := range r.steps[firstStep:] {
		datagramCount += len(measured.arrivals)
	}

	var allocationCount uint64
	for b.Loop() {
		b.StopTimer()
		e, err := r.startEngine()
		require.NoError(b, err)
		sentCount := replaySteps(e, r.steps[:firstStep])
		allocationCount -= readAllocationCount()
		b.StartTimer()
		sentCount += replayMeasuredSteps(e, r.steps[firstStep:])
		allocationCount += readAllocationCount()
		require.Equal(b, r.sentCount, sentCount, "datagrams of the replay")
	}
	totalCount, seconds := float64(b.N*datagramCount), (parsed.Duration / 2).Seconds()
	b.ReportMetric(float64(b.Elapsed())/totalCount, "ns/datagram")
	b.ReportMetric(float64(allocationCount)/totalCount, "allocs/datagram")
	b.ReportMetric(float64(datagramCount)/seconds, "datagrams/s")
	b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)/seconds, "cores")
}

func replaySteps(e *engine.Engine, steps []step) (sentCount int) {
	for index := range steps {
		sentCount += len(steps[index].apply(e).Datagrams)
	}
	return sentCount
}

// replayMeasuredSteps is a name for pprof's -focus, since a profile also covers the simulation.
//
//go:noinline
func replayMeasuredSteps(e *engine.Engine, steps []step) (sentCount int) {
	return replaySteps(e, steps)
}

func readAllocationCount() uint64 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.Mallocs
}
