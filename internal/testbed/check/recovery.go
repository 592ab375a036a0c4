package check

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

const (
	// maxProbeTime is the longest backoff of a station toward a silent member, with recoveryTime for the exchange.
	maxProbeTime = 45*time.Second + recoveryTime
	// disturbedRecoveryTime replaces recoveryTime for an exchange under loss, or on a route with a fault.
	disturbedRecoveryTime = 3 * recoveryTime
)

// mayAwaitGroup reports whether a restarted member may have had no answer from another member's intact disk by the time
// at. It stays recovering until it has one.
func (m *memberCheck) mayAwaitGroup(deadline, at time.Duration) bool {
	g, span := m.group, interval{max(deadline, at-maxProbeTime), at}
	reachable := g.findMember(func(other *memberCheck) bool {
		isLinkCut := g.hasFault([]int{int(m.station), int(other.station)}, span, func(f *Fault) bool { return f.Kind == history.FaultLinkCut })
		return other.station != m.station && !isLinkCut && !other.isCutOff(span) && !other.hadCondition(diskLost, at) &&
			!other.timeline.hasCondition(down|paused|diskFaulty|skewed, span.start, span.end)
	})
	recent := interval{at - disturbedRecoveryTime, at}
	isRecent := deadline > recent.start || m.timeline.hasCondition(down|paused, recent.start, at)
	return m.isCutOff(span) || reachable == nil || isRecent && g.isDisturbed(recent)
}
