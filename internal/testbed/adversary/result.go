package adversary

import (
	"fmt"
	"sync"

	"gonum.org/v1/gonum/mathext"

	"github.com/pelham-grid/gonogo/internal/testbed/check"
)

// Confidence is the two-sided coverage of Result.Lower and Result.Upper.
const Confidence = 0.95

// Result is the outcome of an Experiment.
type Result struct {
	Adversary string `json:"adversary"`
	Rounds    int    `json:"rounds"`
	// Trials counts the admitted decisions, and Refused the others.
	Trials  int `json:"trials"`
	Refused int `json:"refused"`
	// Go counts the trials in which every member executed on time.
	Go int `json:"go"`
	// Splits includes the trials whose history does not exclude a split.
	Splits          int `json:"splits"`
	ExecutionSplits int `json:"execution_splits"`
	// MaxExecuteSkewMilliseconds is the longest time from the first to the last execute of a trial.
	MaxExecuteSkewMilliseconds int64 `json:"max_execute_skew_ms"`
	// Lower and Upper are the Clopper-Pearson interval of SplitRate.
	SplitRate float64 `json:"split_rate"`
	Lower     float64 `json:"lower"`
	Upper     float64 `json:"upper"`
	// ExceedsBound means that so many splits have a probability below check.TailLimit at a rate of 1/Rounds.
	ExceedsBound bool `json:"exceeds_bound"`
	// Violations counts the other broken promises. FirstViolation describes one of them.
	Violations     map[check.Rule]int `json:"violations"`
	FirstViolation string             `json:"first_violation,omitempty"`
}

// tally sums the results of concurrent worlds.
type tally struct {
	mutex  sync.Mutex
	result Result
}

func (t *tally) addWorld(checked *check.Result) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := &t.result
	for _, d := range checked.Decisions {
		if !d.Admitted {
			r.Refused++
			continue
		}
		r.Trials++
		r.MaxExecuteSkewMilliseconds = max(r.MaxExecuteSkewMilliseconds, d.ExecuteSkew.Milliseconds())
		if d.Go {
			r.Go++
		}
		if d.Split || d.Undetermined {
			r.Splits++
		}
		if d.ExecutionSplit {
			r.ExecutionSplits++
		}
	}
	for rule, count := range checked.ViolationsByRule {
		r.Violations[rule] += count
	}
	// The rate is judged once, over all worlds.
	delete(r.Violations, check.RuleSplitRate)
	for _, violation := range checked.Violations {
		// The least text is independent of the order in which worlds finish.
		text := fmt.Sprintf("world seed %d: %v", checked.Header.Seed, violation)
		if violation.Rule != check.RuleSplitRate && (r.FirstViolation == "" || text < r.FirstViolation) {
			r.FirstViolation = text
		}
	}
}

func (t *tally) computeResult() (*Result, error) {
	r := &t.result
	if r.Trials == 0 {
		return nil, fmt.Errorf("%s: none of %d decisions with %d rounds was admitted", r.Adversary, r.Refused, r.Rounds)
	}
	r.SplitRate = float64(r.Splits) / float64(r.Trials)
	r.Lower, r.Upper = computeInterval(r.Splits, r.Trials)
	r.ExceedsBound = r.Splits > 0 && mathext.RegIncBeta(float64(r.Splits), float64(r.Trials-r.Splits+1), 1/float64(r.Rounds)) < check.TailLimit
	return r, nil
}

// computeInterval returns the Clopper-Pearson interval, whose ends are quantiles of beta distributions.
func computeInterval(successCount, trialCount int) (lower, upper float64) {
	const tail = (1 - Confidence) / 2
	successes, failures := float64(successCount), float64(trialCount-successCount)
	lower, upper = 0, 1
	if successes > 0 {
		lower = mathext.InvRegIncBeta(successes, failures+1, tail)
	}
	if failures > 0 {
		upper = mathext.InvRegIncBeta(successes+1, failures, 1-tail)
	}
	return lower, upper
}
