package linkstate

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// A link is down, and no longer in a fade, after downLinkFades mean fades.
const downLinkFades = 4

// A tower counts as dark once minTowerDownLinks of a cell's links on it are down, and fewer are up. Above maxSingleDownLinks
// it also does, so that one tower cannot fill an advert.
const minTowerDownLinks, maxSingleDownLinks = 3, wire.MaxDownLinks / 2

// HandleUplinks takes in that l has moved to another path. A member's vote may have come that way, and its initiator
// must know of the slower link before it fixes the cutoffs.
func (s *Monitor) HandleUplinks(now clock.Now, l *transport.Link) {
	if l.GetRole().IsInCell {
		s.config.Timers.Set(&s.timer, now.Mono)
	}
}

// listOwnDownLinks returns the links of the cell's members that are down while their other link works. One entry stands
// for a tower that has lost most of those links, which also covers the links that no keepalive has tested yet.
func (b *backupLinks) listOwnDownLinks(now time.Duration) []wire.DownLink {
	type towerCount struct{ up, down int }
	var links []wire.DownLink
	var towers []string
	var counts map[string]towerCount
	for _, member := range b.cell.Members {
		if !member.HasBackup() {
			continue
		}
		if counts == nil {
			counts = map[string]towerCount{}
		}
		statuses := b.config.Transport.GetUplinkStatuses(member, now-downLinkFades*b.conditions.Fade)
		// Without fades the path in use is enough. It takes several round trips on each of the others to show which end has failed.
		if b.conditions.Fade == 0 && b.usesBackup(member) {
			statuses[fleet.Primary] = transport.UplinkDown
		}
		for id, status := range statuses {
			tower := member.GetUplink(fleet.UplinkID(id)).Tower.Name
			count := counts[tower]
			switch status {
			case transport.UplinkUp:
				count.up++
			case transport.UplinkDown:
				count.down++
				links, towers = append(links, wire.DownLink{Station: member.ID, Uplink: fleet.UplinkID(id)}), append(towers, tower)
			}
			counts[tower] = count
		}
	}
	var towerWide, single []wire.DownLink
	for index, link := range links {
		count := counts[towers[index]]
		if link.IsTowerWide = towers[index] != "" && (count.down >= minTowerDownLinks && count.down > count.up || count.down > maxSingleDownLinks); !link.IsTowerWide {
			single = append(single, link)
		} else if slices.Index(towers, towers[index]) == index {
			towerWide = append(towerWide, link)
		}
	}
	return append(towerWide, single...)
}

// usesBackup reports whether a member's frames cross its backup link. Of the relay's own, most must.
func (b *backupLinks) usesBackup(member *fleet.Station) bool {
	if member.ID != b.self.ID {
		l := b.config.Transport.FindLink(member.ID)
		_, remote := l.GetUplinks()
		return remote == fleet.Backup && l.IsReachable()
	}
	count := 0
	for _, other := range b.cell.Members {
		if local, _ := b.config.Transport.FindLink(other.ID).GetUplinks(); local == fleet.Backup {
			count++
		}
	}
	return 2*count >= len(b.cell.Members)
}

// appendPeerDownLinks adds those of other cells, as far as an advert has room. Whole towers, and then used cells, go first.
func (b *backupLinks) appendPeerDownLinks(now time.Duration, own []wire.DownLink) []wire.DownLink {
	var used, unused []wire.DownLink
	for _, l := range b.config.Transport.ListLinks() {
		p := b.peers[l.Peer().ID]
		switch {
		case p == nil || len(p.advert.DownLinks) == 0 || now-p.heardAt >= advertLifetime || b.conditions.Placement.FindServedCell(l.Peer().ID) == nil:
		case b.isUsed(now, l):
			used = append(used, p.advert.DownLinks...)
		default:
			unused = append(unused, p.advert.DownLinks...)
		}
	}
	var links []wire.DownLink
	candidates := slices.Concat(own, used, unused)
	for _, isTowerWide := range [...]bool{true, false} {
		for _, link := range candidates {
			station := b.conditions.Placement.GetFleet().FindByID(link.Station)
			if link.IsTowerWide == isTowerWide && station != nil && len(links) < wire.MaxDownLinks &&
				!slices.ContainsFunc(links, func(listed wire.DownLink) bool { return b.conditions.Covers(listed, station, link.Uplink) }) {
				links = append(links, link)
			}
		}
	}
	return links
}
