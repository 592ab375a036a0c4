package linkstate

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// A relay measures only the paths from its own tower, but a decision's levels also cross those between the other
// towers of its route. So relays report their slow paths to each other.

func isPath(anomaly wire.Anomaly) bool { return anomaly.IsPath }

// listReportedPaths converts the paths that a relay has measured into entries of its advert for other relays.
func listReportedPaths(ownPaths []wire.Anomaly) (paths []wire.Anomaly) {
	for _, path := range ownPaths {
		paths = append(paths, wire.Anomaly{Station: path.Station, IsPath: true, RemoteDelay: path.Delay})
	}
	return paths
}

// listPathEnds returns the ends of the reported paths that are slower than ownPaths to both their ends.
func (t *pathTable) listPathEnds(now time.Duration, ownPaths []wire.Anomaly) (ends []wire.Anomaly) {
	known := prediction.Conditions{Advert: wire.Advert{Anomalies: ownPaths}, Placement: t.conditions.Placement}
	addEnd := func(relay *fleet.Station, delay, remoteDelay time.Duration) {
		index := slices.IndexFunc(ends, func(end wire.Anomaly) bool {
			return known.HaveSameTower(known.Placement.FindAreaCell(end.Station).Relay, relay)
		})
		if index < 0 {
			index, ends = len(ends), append(ends, wire.Anomaly{Station: relay.ID, IsPath: true})
		}
		end := &ends[index]
		end.Delay, end.RemoteDelay = max(end.Delay, delay), max(end.RemoteDelay, remoteDelay)
	}
	for _, l := range t.config.Transport.ListLinks() {
		sender, p := l.Peer(), t.ensurePeer(l.Peer().ID)
		// The last report of a lost relay stands until its secondary relay sends one.
		if now-p.heardAt >= advertLifetime && l.IsReachable() || !slices.ContainsFunc(p.advert.Anomalies, isPath) ||
			known.Placement.FindAreaCell(sender.ID) == nil || known.HaveSameTower(t.self, sender) {
			continue
		}
		senderCell := known.Placement.FindAreaCell(sender.ID)
		if secondaryRelay := t.findSecondaryRelayReport(senderCell); p != secondaryRelay && (secondaryRelay != nil || t.findSecondaryRelayCell(sender.ID) != nil) {
			continue
		}
		sender = senderCell.Relay
		for _, path := range p.advert.Anomalies {
			isUnplanned := func(end *fleet.Station) bool {
				planned := known.GetPathDelay(t.self, sender, end)
				return path.RemoteDelay > planned && differs(path.RemoteDelay, planned, minQueueDelay/2)
			}
			switch cell := known.Placement.FindAreaCell(path.Station); {
			case !path.IsPath:
			case path.Station == 0 && isUnplanned(t.self):
				// Most paths of that tower are slow, so the delay counts for every hop to it.
				addEnd(sender, path.RemoteDelay, 0)
			case cell != nil && !known.HaveSameTower(t.self, cell.Relay) && isUnplanned(cell.Relay):
				addEnd(sender, 0, path.RemoteDelay)
				addEnd(cell.Relay, 0, path.RemoteDelay)
			}
		}
	}
	return ends
}

// listRemotePaths returns the entries of the pooled advert for the paths between other towers. Beyond maxListedPaths
// towers, one entry bounds the slow paths that are in use.
func (t *pathTable) listRemotePaths(now time.Duration, ownPaths []wire.Anomaly) []wire.Anomaly {
	paths, unlistedDelay := t.limitPaths(now, t.listPathEnds(now, ownPaths))
	if unlistedDelay > 0 {
		paths = append(paths, wire.Anomaly{IsPath: true, RemoteDelay: unlistedDelay})
	}
	return paths
}
