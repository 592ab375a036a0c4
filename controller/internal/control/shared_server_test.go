package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// runQueue adds an event to the bay's queue each eventInterval, and sends one message of the queue each sendInterval.
func (r *drawnRun) runQueue(eventInterval, sendInterval time.Duration) {
	go func() {
		for sleep(r.ctx, eventInterval) == nil {
			r.bay.update(func() { r.bay.enqueueEvents(1) })
		}
	}()
	go func() {
		for sleep(r.ctx, sendInterval) == nil {
			r.bay.update(func() {
				if b := r.bay; len(b.queue) > 0 && b.lastLink != nil {
					b.lastLink.sendMessages(b.queue[0])
					b.queue = b.queue[1:]
				}
			})
		}
	}()
}

func (b *bay) enqueueEvents(eventCount int) {
	b.queue = append(b.queue, slices.Repeat([]rawASDU{{typeFloatValue, causeSpontaneous, 1, 99, encodeFloat(0, 0)}}, eventCount)...)
}

// Each late response costs a link, so the backlog holds several old responses with events between them.
func TestNoOldResponseInABacklogOfEventsCountsAsAReading(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := startDrawnRun(t, bayTraits{usesIEC104: true, queuesMessages: true}, seed)
				random := rand.New(rand.NewPCG(seed, 0))
				r.stopProcess(false)
				r.settings.Dial = r.network.DialContext
				meter := newSwitchgear(r.settings).devices["line"]
				r.runQueue(drawOne(random, 10*time.Millisecond, 20*time.Millisecond, 100*time.Millisecond), 4*time.Millisecond)
				eventCount := 200 + random.IntN(1500)
				time.AfterFunc(2*time.Second, func() { r.bay.update(func() { r.bay.enqueueEvents(eventCount) }) })
				// The line changes between two readings, so that an old response shows the other position.
				var err error
				for deadline, isLive := time.Now().Add(25*time.Second), false; time.Now().Before(deadline); isLive = !isLive {
					r.bay.update(func() { r.bay.isFedRemotely = isLive })
					var state equipment.State
					if state, err = meter.ReadState(r.ctx, equipment.Priority{Urgency: equipment.UrgencyCheck}, true); err == nil {
						require.Equal(t, isLive, state.Position == "live", "the reading at %v", time.Now())
					}
					time.Sleep(drawOne(random, readBackInterval, 4*readBackInterval))
				}
				require.NoError(t, err, "the reading after the backlog")
			})
		})
	}
}

func TestOverlapOfTwoCommonAddressesShowsNothingOfCommandsAtOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const fast, slow = 300 * time.Millisecond, 3 * time.Second
		r := startDrawnRun(t, bayTraits{usesIEC104: true, isSerial: true, terminates: true, hasSecondUnit: true, travelTimes: [...]time.Duration{0, slow, slow, fast, fast}}, 0)
		r.completeActions("close 1", "close 2", "close 3", "open 1", "open 2", "open 3")
		require.Equal(t, 2, r.runActions(drawnFault{}, -time.Second/4, "close 1", "close 3"))
		r.completeActions("open 1", "open 3")
		r.stopProcess(false)
		r.startProcess()
		time.Sleep(2 * time.Second)
		require.Zero(t, r.runActions(drawnFault{}, 0, "energize"), "two slow commands at one common address")
		require.Equal(t, 2, r.runActions(drawnFault{}, 500*time.Millisecond, "close 1", "close 3"), "a command during a travel at the other common address")
	})
}

func TestOverlapAtOneCommonAddressShowsNothingOfAnother(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const fast, slow = 300 * time.Millisecond, 3 * time.Second
		r := startDrawnRun(t, bayTraits{usesIEC104: true, isSerial: true, terminates: true, isSecondUnitParallel: true, travelTimes: [...]time.Duration{0, slow, slow, fast, fast}}, 0)
		r.completeActions("close 1", "close 2", "open 1", "open 2")
		require.Equal(t, 2, r.runActions(drawnFault{}, 100*time.Millisecond, "close 3", "earth"))
		r.completeActions("unearth")
		require.Zero(t, r.runActions(drawnFault{}, 0, "energize"))
	})
}

func TestModbusServerThatHasRefusedReadsDuringATravelIsSerial(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const fast, slow = 100 * time.Millisecond, 3 * time.Second
		r := startDrawnRun(t, bayTraits{isSerial: true, refusesReads: true, travelTimes: [...]time.Duration{0, slow, fast, fast, fast}}, 0)
		// The refusals count in the share of busy responses for 5 s.
		completeAlone := func(actions ...string) {
			for _, action := range actions {
				r.completeActions(action)
				time.Sleep(10 * time.Second)
			}
		}
		r.mayBeUnforeseen = false
		completeAlone("close 3", "open 3", "close 1", "open 1")
		require.Equal(t, 1, r.runActions(drawnFault{}, 500*time.Millisecond, "close 1", "close 3"))
	})
}

// The plan covers the sending of the last command, and not its acknowledgement.
func TestKnownIssueSlowWritesThatFitThePlanRaiseUnconfirmed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := startDrawnRun(t, bayTraits{commandDelay: 650 * time.Millisecond}, 0)
		r.completeActions("close 1", "close 2", "close 3")
		completedCount := r.runActions(drawnFault{mayCostCommands: true}, 0, "open all")
		require.True(t, completedCount == 0 && r.api.getDecision("004").Outcome == client.OutcomeGo, "the known issue is fixed: invert this test, and remove its entry")
	})
}
