package linkstate

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// An acting secondary relay keeps each anomaly of its relay's last advert until it has evidence as good as the relay had. A busy
// link gives few undisturbed samples.

// listInheritedAnomalies returns the current anomalies, without what the relay has measured of its own cell.
func (s *Monitor) listInheritedAnomalies() []wire.Anomaly {
	return slices.DeleteFunc(slices.Clone(s.conditions.Anomalies), func(anomaly wire.Anomaly) bool {
		return !anomaly.IsPath && s.conditions.Placement.FindAreaCell(anomaly.Station) == s.home
	})
}

// reviewInherited removes the inherited anomalies that the secondary relay has measured or heard anew.
func (s *Monitor) reviewInherited() {
	s.takeover.inherited = slices.DeleteFunc(s.takeover.inherited, func(anomaly wire.Anomaly) bool {
		if anomaly.Station != 0 {
			cell := s.conditions.Placement.FindAreaCell(anomaly.Station)
			return cell == nil || s.checkEvidence(cell, anomaly)
		}
		// The entry stands for all towers, of which the nearest reachable ones are a sample.
		isReplaced := true
		for _, relay := range s.measuredPeers {
			if cell := s.conditions.Placement.FindAreaCell(relay.ID); s.config.Transport.FindLink(relay.ID).IsReachable() || s.findSecondaryRelayReport(cell) != nil {
				isReplaced = s.checkEvidence(cell, anomaly) && isReplaced
			}
		}
		return isReplaced
	})
}

// checkEvidence reports whether the secondary relay's own knowledge of cell replaces anomaly. It requests the probes that a path still needs.
func (s *Monitor) checkEvidence(cell *placement.Cell, anomaly wire.Anomaly) (isSufficient bool) {
	reporter := s.findSecondaryRelayReport(cell)
	if reporter == nil {
		reporter = s.ensurePeer(cell.Relay.ID)
	}
	if anomaly.IsPath && anomaly.Delay > 0 && len(reporter.delay.history.samples) < historyLength {
		reporter.delay.probeCount = max(reporter.delay.probeCount, 1)
		return false
	}
	return reporter.heardAt > s.takeover.startedAt && reporter.advert.IsMeasured
}

// mergeAnomalies adds inherited to anomalies, which it modifies. Where both have an entry, the longer delays count.
func mergeAnomalies(anomalies, inherited []wire.Anomaly) []wire.Anomaly {
	for _, old := range inherited {
		index := slices.IndexFunc(anomalies, func(a wire.Anomaly) bool {
			return a.Station == old.Station && a.IsPath == old.IsPath && a.IsSummary == old.IsSummary && a.IsQuiet == old.IsQuiet
		})
		if index < 0 {
			anomalies = append(anomalies, old)
		} else if current := &anomalies[index]; old.IsPath {
			current.Delay, current.RemoteDelay = max(current.Delay, old.Delay), max(current.RemoteDelay, old.RemoteDelay)
		}
	}
	return anomalies
}
