package api

import (
	"slices"
	"strconv"

	"golang.org/x/text/unicode/norm"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// NameHistory holds the names that stations have had.
type NameHistory interface {
	// GetStationNames returns the names of a decision's time. An unknown station has the empty name.
	GetStationNames(id decision.ID) func(fleet.StationID) string
	// FindStationIDs returns every station that has or had name.
	FindStationIDs(name string) []fleet.StationID
}

// viewConverter turns views into the client's types, with the stations' names at the time of each decision.
type viewConverter struct {
	backend Backend
	// history may be nil, and centre is nil at a station.
	history NameHistory
	centre  *centre.Centre
}

// stationNames names the stations of one decision.
type stationNames struct {
	fleet *fleet.Fleet
	// findPastName may be nil.
	findPastName func(fleet.StationID) string
}

func (c *viewConverter) getCurrentNames() stationNames {
	return stationNames{fleet: c.backend.GetFleet()}
}

func (c *viewConverter) getNames(id decision.ID) stationNames {
	names := c.getCurrentNames()
	if c.history != nil {
		names.findPastName = c.history.GetStationNames(id)
	}
	return names
}

// getGroupNames is getNames, unless that gives two members one name, as when a centre knows only one side of a swap.
// The members that are still in the fleet then have their current names, so that an operator can name each.
func (c *viewConverter) getGroupNames(spec *decision.Spec) stationNames {
	names, current := c.getNames(spec.ID), c.getCurrentNames()
	if !slices.ContainsFunc(spec.Members, func(id fleet.StationID) bool { return names.formatStation(id) != current.formatStation(id) }) {
		return names
	}
	if formatted := slices.Sorted(slices.Values(names.formatStations(spec.Members))); len(slices.Compact(formatted)) == len(spec.Members) {
		return names
	}
	current.findPastName = func(id fleet.StationID) string {
		if current.fleet.FindByID(id) != nil {
			return ""
		}
		return names.formatStation(id)
	}
	return current
}

func (c *viewConverter) convertView(view *decision.View) client.Decision {
	return c.addFailureCauses(c.getGroupNames(&view.Spec).convertView(view), view)
}

// formatStation returns "#ID" for a station that no fleet file has named.
func (n stationNames) formatStation(id fleet.StationID) string {
	if n.findPastName != nil {
		if name := n.findPastName(id); name != "" {
			return name
		}
	}
	if station := n.fleet.FindByID(id); station != nil {
		return station.Name
	}
	return "#" + strconv.FormatUint(uint64(id), 10)
}

func (n stationNames) formatStations(ids []fleet.StationID) []string {
	if len(ids) == 0 {
		return nil
	}
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = n.formatStation(id)
	}
	return names
}

// newMemberFilter returns a test for a member that has name now, or had it at the time of the decision,
// and the stations that can pass it.
func (c *viewConverter) newMemberFilter(name string) (func(*decision.Spec) bool, []fleet.StationID, error) {
	name = norm.NFC.String(name)
	current := c.backend.GetFleet().FindByName(name)
	var holders []fleet.StationID
	if c.history != nil {
		holders = c.history.FindStationIDs(name)
	}
	if current == nil && len(holders) == 0 {
		return nil, nil, decision.NewError(decision.CodeInvalid, "member", "no station is or was named %.128q", name)
	} else if current != nil && !slices.Contains(holders, current.ID) {
		holders = append(slices.Clip(holders), current.ID)
	}
	return func(spec *decision.Spec) bool {
		return slices.ContainsFunc(spec.Members, func(id fleet.StationID) bool {
			return current != nil && id == current.ID || slices.Contains(holders, id) && c.getGroupNames(spec).formatStation(id) == name
		})
	}, holders, nil
}
