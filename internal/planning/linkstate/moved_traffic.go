package linkstate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

// The traffic of a dark tower moves to the towers of its backup links. It has no reservation there, and a guaranteed decision
// has no time for a queue. So the relays of those towers say how much they need, and a relay whose cell has moved keeps to the rest.

const (
	// A relay's traffic grows by at most trafficGrowth times before another relay has heard of it.
	trafficGrowth = 2
	// Guaranteed decisions fill at most maxReservedShare of a tower, so the rest is safe without any advert.
	maxReservedShare = 0.8
	// From lossWithoutGuarantees on, plans of the usual length are lossy.
	lossWithoutGuarantees = 0.05
	// An advert that changes is in the link's next frame, so it is current until the link has been silent for reservationLifetime.
	reservationLifetime = time.Second
)

// backupLinks is what a relay knows of the backup links in its cell.
type backupLinks struct {
	*view
	// isMoved means that the relay, or most of its members, use them.
	isMoved bool
}

// getNeededShare returns the share of its nominal capacity that the relay may use before others hear of a change.
func (b *backupLinks) getNeededShare() float64 {
	return trafficGrowth * b.config.Scheduler.GetUtilization() * b.config.Scheduler.GetCapacityShare()
}

// getReservedShare returns wire.Advert.ReservedShare.
func (b *backupLinks) getReservedShare() float64 {
	if !b.config.Scheduler.HasGuarantee() || len(b.conditions.Placement.ListGuests(b.cell.Members[0].Tower.Name)) == 0 {
		return 0
	}
	return min(b.getNeededShare(), maxReservedShare)
}

// limitMovedTraffic fits the relay's capacity to the backup links, once the relay or most of its members use them. With fewer
// members a limit would take more from the guarantees of the others than the moved traffic takes from any tower.
func (b *backupLinks) limitMovedTraffic(now clock.Now) (hasReturned bool) {
	// sharesByTower is the part of the cell's traffic that has moved to each tower.
	sharesByTower, memberShare, movedCount := map[fleet.Tower]float64{}, 1/float64(len(b.cell.Members)), 0
	if !b.cell.IsWired() {
		memberShare /= 2 // Each frame also crosses the relay's link.
	}
	isRelayMoved := false
	for _, member := range b.cell.Members {
		local, remote := b.config.Transport.FindLink(member.ID).GetUplinks()
		if isRelayMoved = isRelayMoved || local == fleet.Backup; remote == fleet.Backup {
			sharesByTower[member.Backup.Tower] += memberShare
			movedCount++
		}
		if local == fleet.Backup {
			sharesByTower[b.self.Backup.Tower] += memberShare
		}
	}
	limit, wasMoved := 1.0, b.isMoved
	if b.isMoved = isRelayMoved || 2*movedCount > len(b.cell.Members); wasMoved && !b.isMoved {
		b.config.Scheduler.ResetCapacityShare()
	}
	if b.isMoved {
		for _, tower := range slices.SortedFunc(maps.Keys(sharesByTower), func(a, b fleet.Tower) int { return cmp.Compare(a.Name, b.Name) }) {
			if tower.Name != "" && b.cell.Capacity.TowerRate > 0 {
				limit = min(limit, b.getSpareRate(now, tower)/(sharesByTower[tower]*b.cell.Capacity.TowerRate))
			}
		}
	}
	if b.getNeededShare() < limit {
		limit = 1 // A limit also lengthens plans, so it waits until it may matter.
	}
	b.config.Scheduler.SetShareLimit(limit)
	return wasMoved && !b.isMoved
}

// getSpareRate returns the bytes per second of tower that the stations of the relay's tower may use.
func (b *backupLinks) getSpareRate(now clock.Now, tower fleet.Tower) float64 {
	p, spareRate := b.conditions.Placement, scheduler.GetUsableRate(tower.Rate)
	if tower.Name == b.cell.Members[0].Tower.Name {
		return spareRate
	}
	for _, cell := range p.ListTowerCells(tower.Name) {
		l, reservedShare := b.config.Transport.EnsureLink(cell.Relay.ID), b.ensurePeer(cell.Relay.ID).advert.ReservedShare
		if b.conditions.Loss < lossWithoutGuarantees {
			if l.GetSilence(now.Mono) > reservationLifetime+l.GetTimeout() {
				reservedShare = maxReservedShare
			}
			l.Probe(now)
		}
		spareRate -= reservedShare * cell.Capacity.TowerShare
	}
	movedTowerCount := 1
	for _, guest := range p.ListGuests(tower.Name) {
		if guest.Tower.Name != b.cell.Members[0].Tower.Name && b.conditions.IsTowerDown(guest) {
			movedTowerCount++
		}
	}
	return spareRate / float64(movedTowerCount)
}
