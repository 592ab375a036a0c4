package family

import (
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

var (
	agreementFaults = []scenario.FaultKind{
		scenario.FaultTowerOutage, scenario.FaultStationOutage, scenario.FaultLinkCut, scenario.FaultPartition, scenario.FaultTowerRate,
		scenario.FaultDelay, scenario.FaultKill, scenario.FaultKill, scenario.FaultPause, scenario.FaultDiskStall, scenario.FaultDiskFull,
	}
	executionFaults = []scenario.FaultKind{
		scenario.FaultKill, scenario.FaultKill, scenario.FaultControllerOutage, scenario.FaultControllerOutage, scenario.FaultSwitchFailure,
		scenario.FaultClockSkew, scenario.FaultPause, scenario.FaultStationOutage, scenario.FaultDrain,
	}
)

// drawFaults returns a step that adds 2 to 7 faults, which start while decisions are live.
func drawFaults(kinds []scenario.FaultKind) func(*draft) {
	return func(d *draft) {
		for range 2 + d.random.IntN(6) {
			kind := drawChoice(d, kinds...)
			at := scaleDuration(d.duration+d.load.Deadline/2, d.drawFraction(0.05, 1))
			length := d.drawDuration(500*time.Millisecond, 45*time.Second)
			d.addFault(kind, at, length, d.drawParameters(kind))
		}
	}
}

func (d *draft) addFault(kind scenario.FaultKind, at, length time.Duration, parameters string) {
	d.faults = append(d.faults, fmt.Sprintf("{kind: %s, at: %v, for: %v, %s}", kind, at, length, parameters))
}

func (d *draft) drawParameters(kind scenario.FaultKind) string {
	count := 1
	if !kind.TargetsTowers() {
		count += d.random.IntN(max(d.fleet.Stations/80, 1))
	}
	targets := fmt.Sprintf("count: %d, select: %s", count, drawChoice(d, scenario.SelectRandom, scenario.SelectBusiest, scenario.SelectAdjacent))
	switch kind {
	case scenario.FaultLinkCut:
		return fmt.Sprintf("share: %.3f, one_way: %t", span[float64]{0.003, 0.06}.draw(d), d.drawChance(0.5))
	case scenario.FaultPartition:
		return fmt.Sprintf("share: %g, one_way: %t", d.drawFraction(0.05, 0.5), d.drawChance(0.25))
	case scenario.FaultTowerRate:
		return fmt.Sprintf("%s, rate: %v", targets, roundRate(fleet.BitRate(float64(d.fleet.TowerRate)*d.drawFraction(0.25, 0.75))))
	case scenario.FaultDelay:
		return fmt.Sprintf("%s, delay: %v", targets, d.drawDuration(20*time.Millisecond, 300*time.Millisecond))
	case scenario.FaultKill:
		return fmt.Sprintf("%s, disk: %s", targets, drawChoice(d, scenario.DiskKeep, scenario.DiskKeep, scenario.DiskEmpty, scenario.DiskStale))
	case scenario.FaultControllerOutage:
		return fmt.Sprintf("%s, mode: %s", targets, drawChoice(d, history.OutageDisconnect, history.OutageHang))
	case scenario.FaultClockSkew:
		return fmt.Sprintf("%s, offset: %v", targets, drawChoice[time.Duration](d, -1, 1)*d.drawDuration(100*time.Millisecond, time.Minute))
	default:
		return targets
	}
}
