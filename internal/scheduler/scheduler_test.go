package scheduler

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/require"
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
			if s.RecordSent(now.Mono, FrameBytes, isInCell); isInCell {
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
			require.Near(t, "the used share", sumBytes(frameCounts)/duration.Seconds()/c.limit, 0.95, 0.06)
			for _, count := range frameCounts {
				require.Near(t, "a flow's frame count", float64(count), float64(frameCounts[0]), 0.05*float64(frameCounts[0])+1)
			}
		})
	}
}

func TestWaitingFlowsGoInOrderOfDueTimePlusSpacing(t *testing.T) {
	s := New(Capacity{Link: 9600})
	s.RecordSent(0, 1200, false)
	var order []int
	flows := make([]Flow, 5)
	for index, milliseconds := range [][2]time.Duration{{10, 500}, {300, 10}, {20, 100}, {5, 900}, {1, 1}} {
		flows[index].Send = func(now clock.Now) {
			if order = append(order, index); now.Mono < time.Second-linkBurst {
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
	require.Equal(t, "the order", order, []int{3, 2, 1, 0})
}

func TestIntervalScaleSettlesWhereTheBottleneckIsFull(t *testing.T) {
	const flowCount, rate = 40, 1_000_000
	for _, reservedShare := range []float64{0.01, 0.5, 1, 3} {
		s := New(Capacity{Link: rate})
		addFlows(s, flowCount, getSendTime(flowCount*FrameBytes, reservedShare*GetUsableRate(rate)), false)
		runUntil(s, 0, 20*time.Second)
		expected := max(reservedShare, minIntervalScale)
		require.Near(t, "the interval scale", s.GetIntervalScale(), expected, 0.15*expected)
		s.Run(clock.Now{Mono: time.Minute})
		require.Equal(t, "the interval scale after an idle time", s.GetIntervalScale(), minIntervalScale)
	}
}

func TestFloorLimitsTheIntervalScaleAtOnce(t *testing.T) {
	s := New(Capacity{Link: 1_000_000})
	s.SetFloor(0.8)
	require.Equal(t, "the interval scale", s.GetIntervalScale(), 0.8)
}

func TestQueueingDelayLowersTheRateUntilItEnds(t *testing.T) {
	s := New(Capacity{Link: 1_000_000})
	frameCounts := addFlows(s, 40, 20*time.Millisecond, false)
	var now time.Duration
	measureRate := func(hasQueued bool) float64 {
		var before float64
		for step := range 2000 {
			if step == 1900 {
				before = sumBytes(frameCounts)
			}
			s.RecordRoundTrip(hasQueued)
			runUntil(s, now, now+10*time.Millisecond)
			now += 10 * time.Millisecond
		}
		return (sumBytes(frameCounts) - before) / GetUsableRate(1_000_000)
	}
	require.Near(t, "the share without queues", measureRate(false), 1, 0.05)
	if share := measureRate(true); share > 0.6 || share < minHealth/2 {
		t.Errorf("the share with queues is %g", share)
	}
	require.Near(t, "the share after the queues", measureRate(false), 1, 0.05)
}

func TestQueueOfReceivedTrafficDoesNotSlowGuaranteedFrames(t *testing.T) {
	const step = 10 * time.Millisecond
	for floor, expectedHealth := range map[float64]float64{0: minHealth, 0.5: 1} {
		s := New(Capacity{Link: 1_000_000})
		s.SetFloor(floor)
		for now := time.Duration(0); now < 10*time.Second; now += step {
			s.RecordReceived(int(s.linkRate*step.Seconds()), false)
			s.RecordRoundTrip(now > time.Second)
			s.Run(clock.Now{Mono: now})
		}
		require.Near(t, fmt.Sprint("the health at a floor of ", floor), s.health, expectedHealth, 0.02)
	}
}

func TestSpareTowerRateFallsWithTheLoadAndIsZeroInASurgeOfMessagesOrAfterAQueue(t *testing.T) {
	const towerShare, frameRate = 200_000, 500
	s := New(Capacity{Link: 1_000_000, TowerShare: towerShare, TowerRate: towerShare})
	var now time.Duration
	measureSpareRate := func(messageBytes int) float64 {
		for end := now + 10*meanWindow; now < end; now += time.Second / frameRate {
			s.RecordMessage(messageBytes)
			s.RecordSent(now, 100, false)
			s.Run(clock.Now{Mono: now})
		}
		return s.GetSpareTowerRate()
	}
	require.Near(t, "the spare rate", measureSpareRate(0), spareTowerShare*(towerShare-100*frameRate), 1000)
	require.Equal(t, "the spare rate in a surge", measureSpareRate(50), 0)
	measureSpareRate(0)
	for range minQueueSamples {
		s.RecordRoundTrip(true)
	}
	s.Run(clock.Now{Mono: now + minControlPeriod})
	require.Equal(t, "the spare rate after a queue", s.GetSpareTowerRate(), 0)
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
		require.Equal(t, "the number of copies", count, int(min(max(math.Ceil(5/-math.Log(probability)), 1), maxCopyCount)))
	}
}

func TestGuaranteedIntervalShrinksButNeverGrows(t *testing.T) {
	r, demand := NewRedundancy(Loss{}), Demand{Interval: time.Second, IsGuaranteed: true}
	require.Equal(t, "the spacing at a interval scale of 0.5", r.GetSpacing(&demand, 0, 0.5), time.Second/2)
	require.Equal(t, "the spacing at a interval scale of 2", r.GetSpacing(&demand, 0, 2), time.Second)
}

func TestOnlySmallValuesRepeatWithoutLimitInFades(t *testing.T) {
	r, demand := NewRedundancy(Loss{Probability: 0.1, Fade: time.Second}), Demand{Assurance: 1}
	require.Equal(t, "NeedsCopy of a value, a fragment and a value without assurance",
		[]bool{r.NeedsCopy(&demand, 100, true), r.NeedsCopy(&demand, 1, false), r.NeedsCopy(&Demand{}, 1, true)}, []bool{true, false, false})
	if spacing := r.GetSpacing(&demand, 100, 1); spacing < minFadeRepeat || spacing > r.Fade {
		t.Errorf("the spacing of repeats is %v", spacing)
	}
}
