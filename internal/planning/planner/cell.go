package planner

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
)

// linkKind is a relay's links that cost the same. shares is what they take at one frame a second each.
type linkKind struct {
	link         fleet.Link
	slack, count float64
	shares       admission.Shares
}

// cellModel gives the share of one relay that a set of links takes at any interval.
type cellModel struct {
	members []linkKind
	// peers is the shares of the links to other relays at an interval of one second.
	peers admission.Shares
}

func (c *candidate) newCellModel(relay *fleet.Station, members []*fleet.Station, peerCount int) cellModel {
	capacity := admission.NewCapacity(relay.ID, c.placement.GetCapacity(relay))
	model := cellModel{peers: capacity.GetFrameShares([]admission.LinkCost{{Peer: &fleet.Station{}, FrameRate: float64(peerCount) / c.relayFactor}})}
	for _, member := range members {
		if member.ID == relay.ID {
			continue
		}
		index := slices.IndexFunc(model.members, func(kind linkKind) bool { return kind.link == member.Link })
		if index < 0 {
			shares := capacity.GetFrameShares([]admission.LinkCost{{Peer: member, IsMember: true, FrameRate: 1}})
			index = len(model.members)
			model.members = append(model.members, linkKind{link: member.Link, slack: c.getSlack(relay, member), shares: shares})
		}
		model.members[index].count++
	}
	for index, kind := range model.members {
		model.members[index].shares.Link *= kind.count
		model.members[index].shares.Tower *= kind.count
	}
	return model
}

func (m *cellModel) getShare(interval float64) float64 {
	total := admission.Shares{Link: m.peers.Link / interval, Tower: m.peers.Tower / interval}
	for _, kind := range m.members {
		rate := 1 / (interval + kind.slack)
		total.Link, total.Tower = total.Link+rate*kind.shares.Link, total.Tower+rate*kind.shares.Tower
		total.Member = max(total.Member, rate*kind.shares.Member)
	}
	return total.GetMax()
}

// getInterval returns the interval at which the links take share. Starting from above keeps every step within it.
func (m *cellModel) getInterval(share float64) float64 {
	const stepCount, start = 6, 3600.0
	interval := start
	for range stepCount {
		interval = max(interval*m.getShare(interval)/share, minFrameInterval)
	}
	return interval
}
