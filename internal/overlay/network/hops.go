package network

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A control message fails over through the relays that a decision would use, in the same order of rank: the primary cell node,
// the secondary one, the field relay, and its secondary relay.
//
//   - The source sends it to the first of its own relays that it reaches, or to the one that has just delivered the peer's message.
//   - That one sends it to the first of the destination's relays that it reaches.
//   - A relay of the destination that does not reach the destination sends it to the next rank, on a detour.
//
// The ranks only fall, so no message can circle among nodes with one fleet file. wire.MaxHopCount ends any other circle.

// listRelays returns the relays that serve node or would replace those, in order of rank. It may include this node and node itself.
func (r *controlRouter) listRelays(node fleet.StationID) []*fleet.Station {
	cell := r.placement.FindAreaCell(node)
	if cell == nil {
		return nil
	}
	relays := append(make([]*fleet.Station, 0, 4), cell.Relay, cell.SecondaryRelay)
	if field := r.placement.FindFieldCell(node); field != nil && field != cell {
		relays = append(relays, field.Relay, field.SecondaryRelay)
	}
	return slices.DeleteFunc(relays, func(relay *fleet.Station) bool { return relay == nil })
}

// listEntryRelays is listRelays for a message that has yet to pass one of them. Like a new decision, it avoids a relay that has been replaced.
func (r *controlRouter) listEntryRelays(node *fleet.Station) []*fleet.Station {
	relays, conditions := r.listRelays(node.ID), r.linkState.GetConditions()
	if conditions.IsTowerDetached(node.ID) {
		return removeWiredHops(relays)
	}
	if len(relays) > 1 && relays[0].ID != node.ID {
		if index := findHop(relays, conditions.ChooseRelay(node).ID); index > 0 {
			relays[0], relays[index] = relays[index], relays[0]
		}
	}
	return relays
}

// listOwnHops returns the next hops for a message of this node, in order of preference.
func (r *controlRouter) listOwnHops(now clock.Now, destination *fleet.Station) []*fleet.Station {
	self := r.config.Self
	if self.IsCentre || destination.IsCentre {
		station := self
		if self.IsCentre {
			station = destination
		}
		// A tower without the wired network is reached through the station of another tower that has forwarded its last message.
		if path := r.ensureControlPath(destination.ID); self.IsCentre && now.Mono-path.heardAt < 2*directPathLifetime && r.isOfOtherWiredTower(path.lastHop, station.ID) {
			return []*fleet.Station{destination, r.config.Fleet.FindByID(path.lastHop)}
		}
		// A centre's link is fast, and each station keeps its path to it open.
		if r.placement.FindServedCell(station.ID) != nil {
			// A relay has no relay of its own, so the nearest one forwards for it.
			return append([]*fleet.Station{destination}, r.placement.ListNearestRelays(station, 1)...)
		}
		return append([]*fleet.Station{destination}, removeHop(r.listEntryRelays(station), station.ID)...)
	}
	var hops []*fleet.Station
	if r.cell == nil {
		hops = r.listEntryRelays(self)
		// This node has replaced the relays of lower ranks.
		if index := findHop(hops, self.ID); index >= 0 {
			hops = hops[:index]
		}
		if r.linkState.GetConditions().IsTowerDetached(destination.ID) {
			hops = removeWiredHops(hops)
		}
		// The relays of higher ranks may answer this node, and still be cut off from destination.
		if path := r.ensureControlPath(destination.ID); now.Mono-path.heardAt < controlLifetime && path.lastHop != destination.ID {
			hops = hops[max(findHop(hops, path.lastHop), 0):]
		}
	}
	return append(hops, r.listHopsToCell(destination)...)
}

// listHopsToCell returns the relays of destination that this node would ask to deliver a message, and then destination.
func (r *controlRouter) listHopsToCell(destination *fleet.Station) []*fleet.Station {
	relays := r.listEntryRelays(destination)
	if index := findHop(relays, r.config.Self.ID); index >= 0 && r.config.Self.RelayOnly {
		relays = nil // Each cell node has a session with every member.
	} else if index >= 0 {
		relays = relays[:index]
	}
	return append(relays, destination)
}

// listForwardingHops returns the next hops for a message of source that sender has delivered. isDetour means that sender is a
// relay of destination, and has not reached it.
func (r *controlRouter) listForwardingHops(source, sender fleet.StationID, destination *fleet.Station) (hops []*fleet.Station, isDetour bool) {
	if destination.IsCentre && source == sender && r.cell != nil && r.HasWiredTower() {
		return r.listHopsToCentre(destination), false
	}
	relays := r.listRelays(destination.ID)
	ownRank, senderRank := findHop(relays, r.config.Self.ID), findHop(relays, sender)
	if isDetour = source != sender && senderRank >= 0 && senderRank < ownRank; source == sender || senderRank < 0 {
		if hops = r.listHopsToCell(destination); len(hops) > 1 {
			return hops, false
		}
		senderRank = -1
	}
	return append([]*fleet.Station{destination}, removeHop(relays[max(ownRank, senderRank)+1:], destination.ID)...), isDetour
}

// listHopsToCentre is for a field relay that has replaced wired ones. It may have lost the centres with them.
func (r *controlRouter) listHopsToCentre(centre *fleet.Station) []*fleet.Station {
	return append([]*fleet.Station{centre}, r.placement.ListNearestRelays(r.config.Self, 1)...)
}

// isOfOtherWiredTower reports whether hop is a field station outside the tower of station, which has a wired relay.
func (r *controlRouter) isOfOtherWiredTower(hop, station fleet.StationID) bool {
	row := r.config.Fleet.FindByID(hop)
	return row != nil && row.CanBeMember() && len(r.placement.ListWiredCells(station)) > 0 && !r.placement.HaveSameSite(hop, station)
}

func findHop(hops []*fleet.Station, id fleet.StationID) (index int) {
	return slices.IndexFunc(hops, func(hop *fleet.Station) bool { return hop.ID == id })
}

func removeWiredHops(hops []*fleet.Station) []*fleet.Station {
	return slices.DeleteFunc(hops, func(hop *fleet.Station) bool { return hop.RelayOnly })
}

func removeHop(hops []*fleet.Station, id fleet.StationID) []*fleet.Station {
	return slices.DeleteFunc(hops, func(hop *fleet.Station) bool { return hop.ID == id })
}
