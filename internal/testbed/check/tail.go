package check

import "gonum.org/v1/gonum/mathext"

// TailLimit is the tail probability below which a count of splits breaks the bound, and a prediction is far off.
const TailLimit = 1e-6

// SplitCount compares the splits among some decisions with their bounds.
type SplitCount struct {
	// Splits counts the decisions known to be split, and Undetermined those that may be.
	Splits, Undetermined int
	// Budget is the sum of the admitted decisions' bounds.
	Budget float64
	// trialCount and mean also cover decisions that ran although their opening call failed.
	trialCount int
	mean       float64
}

// ComputeTail bounds the probability of at least count splits if every decision keeps its bound.
func (s *SplitCount) ComputeTail(count int) float64 { return computeTail(count, s.trialCount, s.mean) }

// computeTail bounds the probability of at least count successes in independent trials whose probabilities sum to mean.
//
// The probabilities differ, so the count is not binomial. But from 1 above the mean, the tail of a sum of
// independent trials is at most that of the binomial with the same mean (Hoeffding, 1956).
func computeTail(count, trialCount int, mean float64) float64 {
	switch {
	case count > trialCount:
		return 0
	case float64(count) < mean+1:
		return 1
	}
	trials := float64(trialCount)
	return mathext.RegIncBeta(float64(count), trials-float64(count)+1, mean/trials)
}
