package scheduler

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func runUntil(s *Scheduler, start, end time.Duration) {
	for now := start; now < end; {
		now = s.Run(clock.Now{Mono: now})
	}
}

// addFlows starts count flows that each send a frame every interval, times the interval scale. It returns their frame counts.
func addFlows(s *Scheduler, count int, interval time.Duration, isInCell bool) []int {
	frameCounts := make([]int, count)
	for index := range count {
		flow := &Flow{}
		flow.Send = func(now clock.Now) {
			frameCounts[index]++
			s.RecordSent(now.Mono, FrameBytes, isInCell)
			if isInCell {
				s.RecordReceived(FrameBytes, true)
			}
			spacing := clock.Scale(interval, s.GetIntervalScale())
			s.Schedule(flow, now.Mono+spacing, spacing)
		}
		s.Schedule(flow, interval*time.Duration(index)/time.Duration(count), interval)
	}
	return frameCounts
}

func sumBytes(frameCounts []int) (total float64) {
	for _, count := range frameCounts {
		total += float64(count * FrameBytes)
	}
	return total
}

func TestUsableRateRisesWithTheRateAndStaysBelowIt(t *testing.T) {
	previousShare := 0.0
	for rate := fleet.BitRate(1200); rate < 1e10; rate *= 2 {
		share := GetUsableRate(rate) / rate.BytesPerSecond()
		if share < previousShare-1e-12 || share <= 0 || share >= 1 {
			t.Fatalf("the usable share of %v is %g, after %g", rate, share, previousShare)
		}
		previousShare = share
	}
}

func TestGreedyFlowsShareTheBottleneckAndNeverExceedIt(t *testing.T) {
	const duration = 10 * time.Second
	for _, c := range []struct {
		capacity Capacity
		isInCell bool
		limit    float64
	}{
		{Capacity{Link: 9600}, false, 1200},
		{Capacity{Link: 1_000_000}, false, 125_000},
		{Capacity{Link: 1_000_000, TowerShare: 40_000, TowerRate: 80_000}, false, 40_000},
		// A member's answer crosses the tower too.
		{Capacity{Link: 1_000_000, TowerShare: 40_000, TowerRate: 80_000}, true, 20_000},
		{Capacity{Link: 100_000_000, TowerShare: 40_000, TowerRate: 40_000, IsWired: true}, true, 40_000},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := New(c.capacity)
			frameCounts := addFlows(s, 10, 0, c.isInCell)
			for end := duration / 20; end <= duration; end += duration / 20 {
				before := sumBytes(frameCounts)
				runUntil(s, end-duration/20, end)
				if sent := sumBytes(frameCounts) - before; sent > c.limit*(duration/20+assumedQueue).Seconds()+FrameBytes {
					t.Fatalf("%g bytes were sent in the %v before %v", sent, duration/20, end)
				}
			}
			require.InDelta(t, 0.95, sumBytes(frameCounts)/duration.Seconds()/c.limit, 0.06, "the used share")
			for _, count := range frameCounts {
				require.InDelta(t, float64(frameCounts[0]), float64(count), 0.05*float64(frameCounts[0])+1, "a flow's frame count")
			}
		})
	}
}

func TestLinkBetweenWiredRelaysDoesNotWaitForAFullTower(t *testing.T) {
	const dueAt = 10 * time.Millisecond
	s := New(Capacity{Link: 100_000_000, TowerShare: 1000, TowerRate: 1000, IsWired: true})
	s.RecordSent(0, 1000, true)
	var memberSentAt, relaySentAt time.Duration
	s.Schedule(&Flow{Send: func(now clock.Now) { memberSentAt = now.Mono }}, 0, 0)
	s.Schedule(&Flow{Send: func(now clock.Now) { relaySentAt = now.Mono }, IsUnpaced: true}, dueAt, 0)
	runUntil(s, 0, clock.Never)
	require.Equal(t, dueAt, relaySentAt, "the send time to the other relay")
	require.Greater(t, memberSentAt, 900*time.Millisecond, "the send time to the member")
}

func TestWaitingFlowsGoInOrderOfDueTimePlusSpacing(t *testing.T) {
	s := New(Capacity{Link: 9600})
	s.RecordSent(0, 1200, false)
	var order []int
	flows := make([]Flow, 5)
	for index, milliseconds := range [][2]time.Duration{{10, 500}, {300, 10}, {20, 100}, {5, 900}, {1, 1}} {
		flows[index].Send = func(now clock.Now) {
			order = append(order, index)
			if now.Mono < time.Second-linkBurst {
				t.Errorf("flow %d was sent at %v, before the link was free", index, now.Mono)
			}
		}
		s.Schedule(&flows[index], milliseconds[0]*time.Millisecond, milliseconds[1]*time.Millisecond)
	}
	// A more urgent value on a link moves it forward, and a less urgent one does not move it back.
	s.Expedite(&flows[3], 30*time.Millisecond, 10*time.Millisecond)
	s.Expedite(&flows[2], time.Hour, time.Second)
	s.Schedule(&flows[4], clock.Never, 0)
	runUntil(s, 0, clock.Never)
	require.Equal(t, []int{3, 2, 1, 0}, order, "the order")
}

func TestIntervalScaleSettlesWhereTheBottleneckIsFull(t *testing.T) {
	const flowCount, rate = 40, 1_000_000
	for _, reservedShare := range []float64{0.01, 0.5, 1, 3} {
		s := New(Capacity{Link: rate})
		s.SetLoss(0.2)
		addFlows(s, flowCount, getSendTime(flowCount*FrameBytes, reservedShare*GetUsableRate(rate)), false)
		runUntil(s, 0, 20*time.Second)
		expected := max(reservedShare, MinIntervalScale)
		require.InDelta(t, expected, s.GetIntervalScale(), 0.15*expected, "the interval scale")
		s.Run(clock.Now{Mono: time.Minute})
		require.Equal(t, MinIntervalScale, s.GetIntervalScale(), "the interval scale after an idle time")
	}
}

func TestFloorLimitsTheIntervalScaleAtOnce(t *testing.T) {
	s := New(Capacity{Link: 1_000_000})
	s.SetFloor(0.8)
	require.Equal(t, 0.8, s.GetIntervalScale(), "the interval scale")
}

func TestQueueLowersTheCapacityShareOnlyBelowTheNominalRate(t *testing.T) {
	const step, queue = 10 * time.Millisecond, 200 * time.Millisecond
	for usedShare, expectsDecrease := range map[float64]bool{0.5: true, 1: false} {
		s := New(Capacity{Link: 1_000_000})
		for now := time.Duration(0); now < 3*time.Second; now += step {
			s.RecordReceived(int(usedShare*s.linkRate*step.Seconds()), false)
			if now > time.Second {
				s.RecordDelay(2*queue, queue, queue/8)
			}
			s.Run(clock.Now{Mono: now})
		}
		require.Equal(t, expectsDecrease, s.GetCapacityShare() < 1, fmt.Sprint("whether the capacity share fell at a used share of ", usedShare))
	}
}

func TestCopiesAreTheFewestThatGiveTheAssurance(t *testing.T) {
	for _, probability := range []float64{0, 0.01, 0.2, 0.5, 0.99} {
		r, demand := NewRedundancy(Loss{Probability: probability}), Demand{Interval: time.Second, Slack: time.Millisecond, Assurance: 5}
		count := 0
		for previous := time.Duration(0); r.NeedsCopy(&demand, count, true); count++ {
			spacing := r.GetSpacing(&demand, count, 0.5)
			if spacing < previous || count == 0 && spacing != demand.Interval/2+demand.Slack {
				t.Fatalf("loss %g: the spacing of copy %d is %v, after %v", probability, count, spacing, previous)
			}
			previous = spacing
		}
		require.Equal(t, int(min(max(math.Ceil(5/-math.Log(probability)), 1), maxCopyCount)), count, "the number of copies")
	}
}

func TestOverloadWithoutLossNeverLengthensAReservedInterval(t *testing.T) {
	const flowCount, rate = 40, 1_000_000
	s := New(Capacity{Link: rate})
	addFlows(s, flowCount, getSendTime(flowCount*FrameBytes, 3*GetUsableRate(rate)), false)
	runUntil(s, 0, 20*time.Second)
	require.EqualValues(t, 1, s.GetIntervalScale(), "the interval scale")
}

func TestOnlySmallValuesRepeatWithoutLimitInFades(t *testing.T) {
	r, demand := NewRedundancy(Loss{Probability: 0.1, Fade: time.Second}), Demand{Assurance: 1}
	require.Equal(t, []bool{true, false, false}, []bool{r.NeedsCopy(&demand, 100, true), r.NeedsCopy(&demand, 1, false), r.NeedsCopy(&Demand{}, 1, true)}, "NeedsCopy of a value, a fragment and a value without assurance")
	if spacing := r.GetSpacing(&demand, 100, 1); spacing < minFadeRepeat || spacing > r.Fade {
		t.Errorf("the spacing of repeats is %v", spacing)
	}
}

func TestDiagnosticsAreLimitedOnlyOnASaturatedLink(t *testing.T) {
	const offeredCount = 1000
	countAllowed := func(s *Scheduler) (count int) {
		for count < offeredCount && s.AllowDiagnostic() {
			count++
		}
		return count
	}
	s := New(Capacity{Link: 1_000_000})
	require.Equal(t, offeredCount, countAllowed(s), "the diagnostic values of an idle link")
	addFlows(s, 40, 40*time.Millisecond, false)
	runUntil(s, 0, 5*time.Second)
	require.InDelta(t, 60, float64(countAllowed(s)), 2, "the diagnostic values of a saturated link in one control period")
}
