package clock_test

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	_ "github.com/pelham-grid/gonogo/internal/testbed/fixedseed"
)

func TestTimersAgreeWithSliceModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue clock.Timers
		var timers [24]clock.Timer
		var dueTimes, slacks [len(timers)]time.Duration
		findEarliest := func() time.Duration {
			earliest := clock.Never
			for _, at := range dueTimes {
				earliest = min(earliest, at)
			}
			return earliest
		}
		for index := range timers {
			dueTimes[index] = clock.Never
			timers[index].Fire = func(clock.Now) {
				if dueTimes[index] != findEarliest() {
					t.Fatalf("a timer at %v fired before one at %v", dueTimes[index], findEarliest())
				}
				dueTimes[index] = clock.Never
			}
		}
		for range 200 {
			index, at := rapid.IntRange(0, len(timers)-1).Draw(t, "index"), time.Duration(rapid.IntRange(0, 50).Draw(t, "time"))
			switch rapid.IntRange(0, 5).Draw(t, "operation") {
			case 0:
				if isDue := findEarliest() <= at; queue.FireNext(clock.Now{}, at) != isDue {
					t.Fatalf("FireNext(%v) returned %t", at, !isDue)
				}
			case 1:
				at = clock.Never
				fallthrough
			case 2:
				dueTimes[index], slacks[index] = at, 0
				queue.Set(&timers[index], at)
			case 3:
				dueTimes[index], slacks[index] = min(dueTimes[index], at), max(min(slacks[index], at-dueTimes[index]), 0)
				queue.Expedite(&timers[index], at)
			default:
				dueTimes[index], slacks[index] = at, time.Duration(rapid.IntRange(0, 30).Draw(t, "slack"))
				queue.SetWithSlack(&timers[index], at, slacks[index])
			}
			expected := clock.Never
			for index, at := range dueTimes {
				expected = min(expected, max(at, at+slacks[index])) // The sum overflows for a stopped timer.
			}
			if queue.GetNext() != expected {
				t.Fatalf("GetNext() = %v, expected %v", queue.GetNext(), expected)
			}
		}
	})
}

func TestRateConvergesAndDecays(t *testing.T) {
	const end = 20 * time.Second
	rate := clock.Rate{Window: time.Second}
	for now := time.Duration(0); now < end; now += 10 * time.Millisecond {
		rate.Add(now, 3)
	}
	if steady := rate.Get(end); math.Abs(steady/300-1) > 0.05 {
		t.Errorf("steady rate = %v, expected 300 within 5%%", steady)
	}
	if ratio := rate.Get(end) / rate.Get(end+rate.Window); math.Abs(ratio-math.E) > 1e-9 {
		t.Errorf("the rate fell by a factor of %v in one window, expected e", ratio)
	}
}

func TestToMonoKeepsDistanceFromNow(t *testing.T) {
	now := clock.Now{Mono: time.Second, Wall: time.Unix(100, 0)}
	if mono := now.ToMono(time.Unix(97, 0)); mono != -2*time.Second {
		t.Errorf("ToMono of 3s before now = %v, expected -2s", mono)
	}
}
