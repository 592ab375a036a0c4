package network

import (
	"cmp"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func (h *host) FindSecondaryRelay(relay fleet.StationID) fleet.StationID {
	if !relay.IsCell() {
		return 0
	}
	for _, cell := range h.placement.ListWiredCells(relay) {
		if cell.Relay.ID == relay && cell.SecondaryRelay != nil {
			return cell.SecondaryRelay.ID
		}
	}
	return 0
}

func (h *host) ListCellNodes(member fleet.StationID) (nodes []fleet.StationID) {
	for _, cell := range h.placement.ListWiredCells(member) {
		nodes = append(nodes, cell.Relay.ID)
	}
	return nodes
}

func (h *host) ListFieldRelays(member fleet.StationID) (relays []fleet.StationID) {
	if cell := h.placement.FindFieldCell(member); cell != nil && len(h.placement.ListWiredCells(member)) > 0 {
		for _, relay := range [...]*fleet.Station{cell.Relay, cell.SecondaryRelay} {
			if relay != nil && relay.ID != member {
				relays = append(relays, relay.ID)
			}
		}
	}
	return relays
}

func (l *layers) HasWiredTower() bool {
	return !l.config.Self.RelayOnly && len(l.placement.ListWiredCells(l.config.Self.ID)) > 0
}

func (h *host) IsLost(relay fleet.StationID) bool { return h.placement.IsLost(relay) }

// ListHelpers derives the route from the fleet file, since an invitation does not carry it. It returns the two relays
// whose IDs follow that of the station's own, or else the standby, and then the initiator's relay and the initiator.
func (h *host) ListHelpers(spec *decision.Spec) (helpers []fleet.StationID) {
	if h.home == nil {
		return nil
	}
	if h.home.IsWired() && h.home.SecondaryRelay != nil {
		return []fleet.StationID{h.home.SecondaryRelay.ID, h.home.Relay.ID, spec.ID.Initiator()}
	}
	own, lastResorts := h.home.Relay, []fleet.StationID{spec.ID.Initiator()}
	for _, member := range spec.Members {
		if cell := h.placement.FindAreaCell(member); cell != nil && cell != h.home {
			relay := h.linkState.GetConditions().ChooseRelay(cell.Relay).ID
			helpers = append(helpers, relay)
			if member == spec.ID.Initiator() {
				lastResorts = []fleet.StationID{relay, member}
			}
		}
	}
	if len(helpers) == 0 {
		for _, standby := range h.placement.ListNearestRelays(own, 1) {
			helpers = append(helpers, standby.ID)
		}
	}
	slices.SortFunc(helpers, func(a, b fleet.StationID) int {
		return cmp.Compare((a-own.ID)&fleet.MaxNodeID, (b-own.ID)&fleet.MaxNodeID)
	})
	helpers = slices.Compact(helpers)
	return append(helpers[:min(len(helpers), 2)], lastResorts...)
}
