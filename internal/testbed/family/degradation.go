package family

import (
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

var (
	degradingFaults = []scenario.FaultKind{scenario.FaultTowerRate, scenario.FaultLoss, scenario.FaultDelay}
	outageFaults    = []scenario.FaultKind{scenario.FaultTowerOutage, scenario.FaultStationOutage, scenario.FaultKill, scenario.FaultDiskStall}
)

// drawKinds returns one or two distinct elements of kinds.
func (d *draft) drawKinds(kinds []scenario.FaultKind) (drawn []scenario.FaultKind) {
	for _, index := range d.random.Perm(len(kinds))[:1+d.random.IntN(2)] {
		drawn = append(drawn, kinds[index])
	}
	return drawn
}

func drawIncident(d *draft) {
	for _, kind := range d.drawKinds(slices.Concat(outageFaults, degradingFaults)) {
		d.addFault(kind, d.drawDuration(10*time.Second, 20*time.Second), d.drawDuration(5*time.Second, 30*time.Second), d.drawSevereParameters(kind, 1))
	}
}

func drawDegradation(d *draft) {
	const start, end = 10 * time.Second, 50 * time.Second
	rate := float64(d.fleet.Stations) * span[float64]{0.04, 0.2}.draw(d)
	d.duration = 85 * time.Second
	d.load.Steps = []scenario.RateStep{{Rate: rate}, {At: start, Rate: rate * drawChoice(d, 1.0, 1, 3, 8)}, {At: end, Rate: rate}}
	for _, kind := range d.drawKinds(degradingFaults) {
		d.addFault(kind, start, end-start, d.drawSevereParameters(kind, d.fleet.Towers))
	}
}

func (d *draft) drawSevereParameters(kind scenario.FaultKind, maxSlowTowerCount int) string {
	switch kind {
	case scenario.FaultTowerRate:
		rate := roundRate(fleet.BitRate(float64(d.fleet.TowerRate) * span[float64]{0.15, 0.5}.draw(d)))
		return fmt.Sprintf("count: %d, select: busiest, rate: %v", 1+d.random.IntN(maxSlowTowerCount), rate)
	case scenario.FaultLoss:
		return fmt.Sprintf("loss: %g", d.drawFraction(0.35, 0.6))
	case scenario.FaultDelay:
		return fmt.Sprintf("count: 1, select: random, delay: %v", d.drawDuration(80*time.Millisecond, 800*time.Millisecond))
	default:
		return "count: 1, select: busiest"
	}
}
