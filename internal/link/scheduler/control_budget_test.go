package scheduler

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

func TestRequestsAndAnswersShareOneBudget(t *testing.T) {
	const bytesPerSecond, burstBytes, wireBytes, duration = 2000, 4000, 200, 100 * time.Second
	for name, test := range map[string]struct {
		answerInterval                time.Duration
		minRequestRate, minAnswerRate float64
	}{
		"few answers are all sent":       {500 * time.Millisecond, 1550, 400},
		"many answers starve no request": {10 * time.Millisecond, 0.95 * minPacedControlShare * bytesPerSecond, 1300},
	} {
		t.Run(name, func(t *testing.T) {
			var budget ControlBudget
			var requestRate, answerRate float64
			budget.SetRate(clock.Now{}, bytesPerSecond, burstBytes)
			for now := (clock.Now{}); now.Mono < duration; now.Mono += time.Millisecond {
				if now.Mono%test.answerInterval == 0 && budget.Spend(now, wireBytes-FrameBytes) {
					answerRate += wireBytes / duration.Seconds()
				}
				if budget.GetPacingDelay(now) == 0 {
					budget.SpendPaced(now, wireBytes-FrameBytes)
					requestRate += wireBytes / duration.Seconds()
				}
			}
			maxRate := bytesPerSecond + (burstBytes+2*wireBytes)/duration.Seconds()
			if requestRate < test.minRequestRate || answerRate < test.minAnswerRate || requestRate+answerRate > maxRate {
				t.Errorf("%.0f B/s of requests and %.0f B/s of answers, expected at least %.0f and %.0f, and at most %.0f together",
					requestRate, answerRate, test.minRequestRate, test.minAnswerRate, maxRate)
			}
		})
	}
}
