package centre_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// openingLoad is the answers to a series of requests.
type openingLoad struct {
	counts map[decision.ErrorCode]int
	// maxBusyTime is the longest time of a decision.CodeBusy.
	maxBusyTime time.Duration
}

// runOpenings opens count decisions of all stations at the centres in turn, one in each interval. With isFollowed, each caller
// then polls its decision, as gonogo propose does.
func runOpenings(f *virtualFleet, count int, interval time.Duration, isFollowed bool) openingLoad {
	errs, times := make([]error, count), make([]time.Duration, count)
	var calls sync.WaitGroup
	for index := range errs {
		request := buildOrder(f.stations...)
		request.IdempotencyKey = fmt.Sprint("overload-", count, "-", index)
		if isFollowed {
			request.Deadline, request.VoteTime, request.CancelTime, request.Timing, request.KeyUse = 0, 0, nil, decision.TimingEarliest, decision.KeyUseFirst
		}
		calls.Go(func() {
			startedAt := time.Now()
			centre := f.centres[index%len(f.centres)]
			view, _, err := centre.Open(f.t.Context(), request)
			errs[index], times[index] = err, time.Since(startedAt)
			for isFollowed && err == nil && view.Confirmation != decision.ConfirmationCompleted && time.Since(startedAt) < 20*time.Second {
				time.Sleep(time.Second)
				view, err = centre.GetRecent(f.t.Context(), view.Spec.ID)
			}
		})
		f.runFor(interval)
	}
	f.runFor(orderDuration)
	calls.Wait()
	load := openingLoad{counts: map[decision.ErrorCode]int{}}
	for index, err := range errs {
		if load.counts[decision.GetErrorCode(err)]++; decision.GetErrorCode(err) == decision.CodeBusy {
			load.maxBusyTime = max(load.maxBusyTime, times[index])
		}
	}
	return load
}

func runNarrowFleet(t *testing.T, stationCount, centreCount int, rate fleet.BitRate, test func(f *virtualFleet)) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runNodes(t, stationCount, centreCount, fleet.Link{Rate: rate, Delay: virtualLinkDelay / 2}, func(f *virtualFleet) {
		f.runFor(15 * time.Second)
		test(f)
	})
}

func TestOverloadAtACentreIsBusyAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		stationCount, centreCount int
		rate                      fleet.BitRate
		count, minAdmittedCount   int
		interval                  time.Duration
		isFollowed                bool
	}{
		"light load":        {4, 1, 64 * fleet.Kbit, 20, 20, time.Second, false},
		"short burst":       {2, 1, 256 * fleet.Kbit, 40, 40, time.Millisecond, false},
		"long burst":        {4, 1, 64 * fleet.Kbit, 100, 10, time.Millisecond, false},
		"steady excess":     {4, 1, 64 * fleet.Kbit, 400, 60, 50 * time.Millisecond, false},
		"two centres":       {4, 2, 64 * fleet.Kbit, 400, 40, 50 * time.Millisecond, false},
		"callers that poll": {4, 2, 128 * fleet.Kbit, 300, 50, 50 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			runNarrowFleet(t, test.stationCount, test.centreCount, test.rate, func(f *virtualFleet) {
				load := runOpenings(f, test.count, test.interval, test.isFollowed)
				require.Equal(f.t, test.count, load.counts[""]+load.counts[decision.CodeBusy], "the answers %v", load.counts)
				require.GreaterOrEqual(f.t, load.counts[""], test.minAdmittedCount, "the admitted requests")
				require.LessOrEqual(f.t, load.maxBusyTime, 900*time.Millisecond, "the slowest busy")
				require.Len(f.t, f.hasGo, load.counts[""], "the decisions with GO")
			})
		})
	}
}

func TestDeadMemberTakesNoSlots(t *testing.T) {
	runNarrowFleet(t, 4, 1, 256*fleet.Kbit, func(f *virtualFleet) {
		f.stations[3].stopProcess()
		require.Equal(f.t, map[decision.ErrorCode]int{"": 100}, runOpenings(f, 100, 200*time.Millisecond, false).counts)
	})
}

func TestCancellationIsPromptInAnOverloadOfOpenings(t *testing.T) {
	runNarrowFleet(t, 4, 1, 64*fleet.Kbit, func(f *virtualFleet) {
		id := f.openDecision(f.centres[0], buildOrder(f.stations...))
		var err error
		var elapsed time.Duration
		time.AfterFunc(10*time.Second, func() {
			startedAt := time.Now()
			_, _, err = f.centres[0].Cancel(f.t.Context(), id, "crew on the line", "")
			elapsed = time.Since(startedAt)
		})
		runOpenings(f, 300, 50*time.Millisecond, false)
		require.NoError(f.t, err)
		require.Positive(f.t, elapsed)
		require.Less(f.t, elapsed, 2*time.Second)
	})
}
