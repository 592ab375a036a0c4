package report

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// The fleet is allowed detectionTime to notice that its links are worse, and recoveryTime to notice that a fault has ended.
const (
	detectionTime = 5 * time.Second
	recoveryTime  = 15 * time.Second
)

// phases divides a run by its faults.
type phases struct {
	degradations []check.Fault
	// recoveredAt is after the end of the run if that had no fault.
	recoveredAt time.Duration
}

func findPhases(result *check.Result) (p phases) {
	if len(result.Faults) == 0 {
		return phases{recoveredAt: history.MaxTime + 1}
	}
	for _, fault := range result.Faults {
		p.recoveredAt = max(p.recoveredAt, fault.End+recoveryTime)
		if fault.Kind == history.FaultDelay || fault.Kind == history.FaultTowerRate || fault.Loss > result.Header.Loss {
			p.degradations = append(p.degradations, fault)
		}
	}
	return p
}

func (p *phases) isDegraded(at time.Duration) bool {
	for index := range p.degradations {
		if fault := &p.degradations[index]; at >= fault.Start+detectionTime && at < fault.End {
			return true
		}
	}
	return false
}
