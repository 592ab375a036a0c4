package family

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// drawBackups returns a step that, with the given probability, gives some or all stations a backup link and then takes links out.
// It is a family's last step, so it changes no other draw. A fleet of the user's keeps its own links.
func drawBackups(probability float64, technologies []technology) func(*draft) {
	return func(d *draft) {
		if !d.hasGivenFleet && d.drawChance(probability) {
			d.drawBackupLinks(technologies[:2])
		}
		if len(d.fleet.BackupLinks) == 0 {
			return
		}
		for range 1 + d.random.IntN(2) {
			kind := drawChoice(d, scenario.FaultTowerOutage, scenario.FaultTowerOutage, scenario.FaultStationOutage)
			parameters := d.drawParameters(kind)
			if kind == scenario.FaultStationOutage {
				parameters += ", link: primary"
			}
			d.addFault(kind, scaleDuration(d.duration, d.drawFraction(0, 0.9)), d.drawDuration(2*time.Second, 2*time.Minute), parameters)
		}
	}
}

func (d *draft) drawBackupLinks(technologies []technology) {
	remainingShare := drawChoice(d, 1, 1, d.drawFraction(0.1, 0.9))
	for index, kind := range technologies {
		link := d.drawLinkClass(kind)
		link.Class, link.Share, link.NATTimeout = "backup-"+kind.class, remainingShare, drawChoice(d, 0, 0, 30*time.Second)
		if index < len(technologies)-1 {
			link.Share = d.drawFraction(0, remainingShare)
		}
		d.fleet.BackupLinks, remainingShare = append(d.fleet.BackupLinks, link), roundFraction(remainingShare-link.Share)
	}
	d.fleet.BackupTowers = drawChoice(d, scenario.BackupTowersNeighbour, scenario.BackupTowersNeighbour, scenario.BackupTowersSeparate)
}
