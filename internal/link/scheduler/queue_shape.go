package scheduler

import "time"

// queueShape tells a queue that does not overflow from jitter. A shared queue gives consecutive round trips nearly the
// same delay, and takes a while to build up. Jitter varies from one to the next, and is there at once.
type queueShape struct {
	// smoothCount measurements in a row were smooth.
	smoothCount int
	// In the last riseCount measurements the delay has risen from startDelay to lastDelay, by at most largestStep in one.
	riseCount                          int
	startDelay, lastDelay, largestStep time.Duration
}

// addMeasurement takes the excess of some round trips, in order of arrival.
func (s *queueShape) addMeasurement(delays []time.Duration, tolerance time.Duration) {
	var sum, changeSum time.Duration
	for index, delay := range delays[1:] {
		sum, changeSum = sum+delay, changeSum+(delay-delays[index]).Abs()
	}
	mean := sum / time.Duration(len(delays)-1)
	s.smoothCount, s.riseCount = s.smoothCount+1, s.riseCount+1
	if float64(changeSum) > maxSmoothChange*float64(sum) {
		s.smoothCount = 0
	}
	if s.largestStep = max(s.largestStep, mean-s.lastDelay); mean <= s.lastDelay || s.lastDelay <= tolerance {
		s.riseCount, s.startDelay, s.largestStep = 0, mean, 0
	}
	s.lastDelay = mean
	if s.riseCount == 0 && float64(changeSum) > maxRiseStartChange*float64(sum) {
		s.lastDelay = 0 // It may span the onset of jitter, whose full delay would then pass for a rise.
	}
}

func (s *queueShape) isQueue() bool {
	isGradual := float64(s.largestStep) <= maxRiseStepShare*float64(s.lastDelay-s.startDelay)
	return s.smoothCount >= minSmoothCount || s.riseCount >= minRiseCount && s.lastDelay >= minRiseRatio*s.startDelay && isGradual
}
