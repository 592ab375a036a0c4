package prediction

import "math"

const (
	// modelError is the relative error of a sample's mean that comes from its inputs and simplifications.
	// An estimate holds the fewer fades the longer they are, and with fades of a second adds fadeModelError.
	modelError, fadeModelError = 0.03, 0.25
	// errorDeviations is how many standard errors a bound adds to a mean level time.
	errorDeviations = 3
)

// LevelTime is the distribution of the time per level.
type LevelTime struct {
	Mean, Deviation float64
	// Waiting is the part of Mean that grows in proportion to the frame intervals.
	Waiting float64
	// Error is the standard error of Mean.
	Error float64
	// Stall is the mean of the exponential stalls that make up Deviation, or zero if the sum of the levels is normal.
	Stall float64
	// A level meets a rare stall with RareStallProbability. Its length is exponential with the mean RareStall, and no part of Deviation.
	RareStall, RareStallProbability float64
}

// ScaleIntervals returns the level time with every frame interval multiplied by factor.
func (l LevelTime) ScaleIntervals(factor float64) LevelTime {
	scaled := l.Scale(1 + (factor-1)*l.Waiting/l.Mean)
	scaled.Waiting = factor * l.Waiting
	return scaled
}

// Scale returns the level time multiplied by factor.
func (l LevelTime) Scale(factor float64) LevelTime {
	l.Mean, l.Deviation, l.Waiting, l.Error = factor*l.Mean, factor*l.Deviation, factor*l.Waiting, factor*l.Error
	return l
}

// Mix returns the mean level time of a run in which share of the levels take other, and the rest l.
func (l LevelTime) Mix(other LevelTime, share float64) LevelTime {
	mix := func(a, b float64) float64 { return a + share*(b-a) }
	l.Mean, l.Waiting, l.Error = mix(l.Mean, other.Mean), mix(l.Waiting, other.Waiting), mix(l.Error, other.Error)
	l.Deviation, l.Stall = math.Sqrt(mix(l.Deviation*l.Deviation, other.Deviation*other.Deviation)), max(l.Stall, other.Stall)
	return l
}

// BoundMean returns an upper bound on the true mean.
func (l LevelTime) BoundMean() float64 { return l.Mean + errorDeviations*l.Error }

// BoundSum returns an upper bound on the time of levelCount consecutive levels. It is concave in levelCount.
func (l LevelTime) BoundSum(levelCount float64) float64 {
	return levelCount*l.BoundMean() + runDeviations*l.Deviation*math.Sqrt(levelCount)
}

// Cutoffs is a level schedule in seconds from the start of the levels: level j must exist by
// Slack + j*Step, and by Last.
type Cutoffs struct {
	Slack, Step, Last float64
	// GetGain, unless nil, returns the time that the levels up to a threshold gain if Last requires it.
	GetGain func(threshold float64) float64
}

// GetBoundSlack returns the least Cutoffs.Slack with which step stays above BoundSum for rounds levels.
func (l LevelTime) GetBoundSlack(rounds int, step float64) float64 {
	levelCount := float64(rounds)
	if gain := step - l.BoundMean(); gain > 0 {
		root := runDeviations * l.Deviation / (2 * gain)
		levelCount = min(max(root*root, 1), levelCount)
	}
	return l.BoundSum(levelCount) - levelCount*step
}

// GetTangent returns the cutoffs that stay deviationCount standard deviations above the time of every
// level. They touch that curve at the mean threshold, so no other such line gives a shorter mean wait.
func (l LevelTime) GetTangent(rounds int, deviationCount float64) Cutoffs {
	middle, variance := float64(rounds+1)/2, l.Deviation*l.Deviation
	deviation := math.Sqrt(variance*middle + l.Error*l.Error*middle*middle)
	slope := (variance/2 + l.Error*l.Error*middle) / deviation
	slack := deviationCount * (deviation - slope*middle + l.Stall*deviationCount/2)
	if l.RareStall > 0 {
		slack = max(slack, l.RareStall*math.Log(middle*l.RareStallProbability/getNormalTail(deviationCount)))
	}
	return Cutoffs{Slack: slack, Step: l.Mean + deviationCount*slope, Last: math.Inf(1)}
}

// getNormalTail returns the probability that a standard normal value exceeds z.
func getNormalTail(z float64) float64 { return math.Erfc(z/math.Sqrt2) / 2 }

// getTailVariance returns the variance of a normal distribution that exceeds its mean by margin as often as the time of
// levelCount levels does. With a Poisson number of exponential stalls, the square root of their sum is nearly normal.
func (l LevelTime) getTailVariance(levelCount, margin float64) float64 {
	variance := max(l.Deviation*l.Deviation, 1e-12) * levelCount
	if l.Stall == 0 || margin <= 0 {
		return variance
	}
	deviation := (math.Sqrt(variance) + math.Sqrt(variance+2*l.Stall*margin)) / 2
	return deviation * deviation
}

// PredictGo returns the probability that every level up to a uniform threshold in 1..rounds meets its cutoff.
// The level times add up like a Brownian motion whose drift is itself normal.
func (l LevelTime) PredictGo(rounds int, cutoffs Cutoffs) float64 {
	const maxPointCount = 25
	pointCount := min(rounds, maxPointCount)
	var missed float64
	for point := range pointCount {
		threshold := (float64(point)+0.5)*float64(rounds)/float64(pointCount) + 0.5
		mean := threshold * l.Mean
		gap := cutoffs.Slack + threshold*cutoffs.Step - mean
		var gain float64
		if cutoffs.GetGain != nil {
			gain = cutoffs.GetGain(threshold)
		}
		margin := min(gap, cutoffs.Last-mean+gain)
		variance := l.getTailVariance(threshold, margin)
		deviation := math.Sqrt(variance + l.Error*l.Error*threshold*threshold)
		miss := getNormalTail(margin / deviation)
		if cutoffs.Slack < cutoffs.Last {
			// A path that ends x below the line has crossed it with probability exp(-rate*x), whatever its drift.
			rate := 2 * cutoffs.Slack / variance
			miss += integrateCrossings(gap/deviation, rate*deviation)
		}
		if l.RareStall > 0 {
			// On average it comes halfway to the threshold.
			miss += threshold * l.RareStallProbability * math.Exp(-max(min((cutoffs.Slack+gap)/2, margin), 0)/l.RareStall)
		}
		missed += min(miss, 1)
	}
	return 1 - missed/float64(pointCount)
}

// integrateCrossings returns the integral of exp(-rate*x) over the positive values of a normal x with unit variance.
func integrateCrossings(mean, rate float64) float64 {
	// Beyond this the exponential overflows, and the tail equals its asymptote.
	const maxExactDistance = 20
	if distance := rate - mean; distance > maxExactDistance {
		return math.Exp(-mean*mean/2) / (distance * math.Sqrt(2*math.Pi))
	}
	return math.Exp(rate*(rate/2-mean)) * getNormalTail(rate-mean)
}
