package placement

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// towerUsers is the stations with a link on one tower.
type towerUsers struct {
	// member has its primary link there. It is nil for a tower with only backup links.
	member *fleet.Station
	// guests has one station of each other tower with backup links there.
	guests []*fleet.Station
}

type towerUsersKey struct{}

func (l *layout) getTowerUsers(tower string) towerUsers {
	return l.fleet.Memoize(towerUsersKey{}, func() any {
		byTower := map[string]towerUsers{}
		for _, s := range l.sites {
			for _, member := range s.members {
				if name := member.Backup.Tower.Name; name != "" && name != member.Tower.Name {
					if users := byTower[name]; !slices.ContainsFunc(users.guests, func(guest *fleet.Station) bool { return guest.Tower.Name == member.Tower.Name }) {
						byTower[name] = towerUsers{users.member, append(users.guests, member)}
					}
				}
			}
			byTower[s.anchor.Tower.Name] = towerUsers{s.anchor, byTower[s.anchor.Tower.Name].guests}
		}
		return byTower
	}).(map[string]towerUsers)[tower]
}

// ListGuests returns one station of each other tower that has backup links on tower. The caller must not modify the result.
func (l *layout) ListGuests(tower string) []*fleet.Station { return l.getTowerUsers(tower).guests }

// ListTowerCells returns the cells of the stations whose primary link is on tower. The caller must not modify the result.
func (p *Placement) ListTowerCells(tower string) []*Cell {
	if member := p.getTowerUsers(tower).member; member != nil {
		return p.listCells(p.findPosition(member.ID).site)
	}
	return nil
}
