package prediction

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// A member of a wired cell whose anomaly IsReplaced is detached: it has lost the wired relays, and a field relay hears it. If that
// anomaly IsUnreachable too, the field relay is one of another tower.

// IsCutFromWiredRelay reports whether the relay of a wired cell has lost member, and not its whole tower.
func (c *Conditions) IsCutFromWiredRelay(member fleet.StationID) bool {
	return slices.ContainsFunc(c.Anomalies, func(a wire.Anomaly) bool {
		return a.Station == member && !a.IsCellWide && (a.IsUnreachable || a.IsReplaced)
	})
}

// findFieldRelay returns the station of its own tower that serves a detached member of a wired cell, or nil for any other member.
func (c *Conditions) findFieldRelay(member fleet.StationID) *fleet.Station {
	if !slices.Contains(c.Anomalies, wire.Anomaly{Station: member, IsReplaced: true}) {
		return nil
	}
	switch cell := c.Placement.FindFieldCell(member); {
	case cell == nil:
		return nil
	case c.IsCutFromWiredRelay(cell.Relay.ID):
		return cell.SecondaryRelay
	default:
		return cell.Relay
	}
}

// IsTowerDetached reports whether no wired relay reaches the tower of member, while the field relays of other towers do.
func (c *Conditions) IsTowerDetached(member fleet.StationID) bool {
	isHeard := func(a wire.Anomaly) bool {
		return a.IsReplaced && a.IsUnreachable && c.Placement.HaveSameSite(a.Station, member)
	}
	return slices.ContainsFunc(c.Anomalies, isHeard) && c.IsTowerCutFromWiredRelay(member)
}

// IsTowerCutFromWiredRelay reports whether member has a wired relay, which has lost its whole tower.
func (c *Conditions) IsTowerCutFromWiredRelay(member fleet.StationID) bool {
	cell := c.Placement.FindAreaCell(member)
	return cell != nil && cell.IsWired() && c.GetAnomaly(cell.Relay.ID).IsUnreachable
}

// ForGroup returns c, or for a group with a detached tower a copy in which every member has its field relay.
func (c *Conditions) ForGroup(members []*fleet.Station) *Conditions {
	if !slices.ContainsFunc(members, func(member *fleet.Station) bool { return c.IsTowerDetached(member.ID) }) {
		return c
	}
	field := *c
	field.Placement = c.Placement.WithLostRelays(c.Placement.ListWiredRelays())
	field.Anomalies = slices.DeleteFunc(slices.Clone(c.Anomalies), func(a wire.Anomaly) bool { return a.IsReplaced || a.Station.IsCell() })
	return &field
}
