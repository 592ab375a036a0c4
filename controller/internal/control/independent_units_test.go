package control

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// backlogRun reads the meter of an outstation that gets a burst of events after 2 s.
type backlogRun struct {
	*drawnRun
	devices map[string]equipment.Device
	// restartDelay, unless 0, is when new drivers replace devices.
	restartDelay time.Duration
}

func startBacklogRun(t *testing.T, hasSecondUnit bool, seed uint64) *backlogRun {
	r := &backlogRun{drawnRun: startDrawnRun(t, bayTraits{usesIEC104: true, hasSecondUnit: hasSecondUnit, queuesMessages: true}, seed)}
	r.stopProcess(false)
	r.settings.Dial = r.network.DialContext
	r.devices = newSwitchgear(r.settings).devices
	r.runQueue(drawOne(r.random, 10*time.Millisecond, 20*time.Millisecond, 100*time.Millisecond), 4*time.Millisecond)
	eventCount := 200 + r.random.IntN(1500)
	time.AfterFunc(2*time.Second, func() { r.bay.update(func() { r.bay.enqueueEvents(eventCount) }) })
	return r
}

// countOldReadings changes the line before each reading, and returns how many readings show the other position.
func (r *backlogRun) countOldReadings() (oldCount int) {
	var err error
	for startedAt, isLive := time.Now(), false; time.Since(startedAt) < 25*time.Second; isLive = !isLive {
		if r.restartDelay > 0 && time.Since(startedAt) > r.restartDelay {
			r.devices, r.restartDelay = newSwitchgear(r.settings).devices, 0
		}
		r.bay.update(func() { r.bay.isFedRemotely = isLive })
		var state equipment.State
		if state, err = r.devices["line"].ReadState(r.ctx, equipment.Priority{Urgency: equipment.UrgencyCheck}, true); err == nil && isLive != (state.Position == "live") {
			oldCount++
		}
		time.Sleep(drawOne(r.random, readBackInterval, 4*readBackInterval))
	}
	require.NoError(r.t, err, "the reading after the backlog")
	return oldCount
}

// The common address 1 has a backlog, and the address 2 answers at once.
func TestNoOldResponseOfOneCommonAddressCountsAfterAResponseOfAnother(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := startBacklogRun(t, true, seed)
				go func() {
					for sleep(r.ctx, readBackInterval) == nil {
						_, _ = r.devices["Q3"].ReadState(r.ctx, equipment.Priority{Urgency: equipment.UrgencyCheck}, true) // Only its requests matter.
					}
				}()
				require.Zero(t, r.countOldReadings())
			})
		})
	}
}

func TestNoOldResponseOfARegularSeriesCountsAfterARestart(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := startBacklogRun(t, false, seed)
				r.restartDelay = 3*time.Second + time.Duration(r.random.IntN(5000))*time.Millisecond
				require.Zero(t, r.countOldReadings())
			})
		})
	}
}

// A further burst separates the responses to the requests that synchronize a link by more than the silence that ends it.
func TestKnownIssueRepeatedBurstsOfEventsPassAnOldResponse(t *testing.T) {
	t.Parallel()
	oldCount := 0
	for _, seed := range []uint64{31, 47, 48, 53, 60, 71, 74, 84} {
		synctest.Test(t, func(t *testing.T) {
			r := startBacklogRun(t, false, seed)
			for range 6 {
				eventCount := 50 + r.random.IntN(300)
				time.AfterFunc(time.Duration(2000+r.random.IntN(10000))*time.Millisecond, func() { r.bay.update(func() { r.bay.enqueueEvents(eventCount) }) })
			}
			oldCount += r.countOldReadings()
		})
		if oldCount > 0 {
			return
		}
	}
	t.Fatal("the known issue is fixed: invert this test, and remove its entry")
}

func TestKnownIssueIrregularOldResponsesPassAfterARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := startBacklogRun(t, false, 0)
		r.bay.update(func() {
			for _, eventCount := range []int{20, 1, 80} {
				r.bay.enqueueEvents(eventCount)
				r.bay.queue = append(r.bay.queue, r.bay.answerInterrogation(rawASDU{typeInterrogation, causeConfirmation - 1, 1, 0, []byte{causeInterrogated}})...)
			}
			r.bay.isFedRemotely = true
		})
		state, err := r.devices["line"].ReadState(r.ctx, equipment.Priority{}, true)
		require.NoError(t, err)
		require.Equal(t, "dead", state.Position, "the known issue is fixed: invert this test, and remove its entry")
	})
}

func TestOneBusyUnitDuringATravelLeavesAModbusServerParallel(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const slow = 3 * time.Second
		r := startDrawnRun(t, bayTraits{travelTimes: [...]time.Duration{0, slow, slow, slow, slow}}, 0)
		r.completeActions("energize", "open all")
		selfTest := drawnFault{"self-test of Q3", false, func(r *drawnRun, _, executeAt time.Time) {
			r.updateBayAt(executeAt, func(b *bay) { b.busyUnit = 3 })
			time.Sleep(time.Second)
			r.api.openDecision("self-test", "close 3", time.Now().Add(4*time.Second), time.Now().Add(8*time.Second))
			r.updateBayAt(executeAt.Add(5*time.Second), func(b *bay) { b.busyUnit = 0 })
		}}
		require.Equal(t, 1, r.runActions(selfTest, 0, "close 1"))
		time.Sleep(10 * time.Second)
		r.completeActions("open 1", "energize")
	})
}
