package linkstate

import (
	"cmp"
	"slices"

	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// The ranks order anomalies by the number of plans that they concern. An unreachable member changes no plan's times.
const (
	rankCell = iota
	rankSlowMember
	rankUnreachableMember
)

func getRank(anomaly wire.Anomaly) int {
	switch {
	case anomaly.IsCellWide || anomaly.IsReplaced || anomaly.IsSummary || anomaly.IsPath:
		return rankCell
	case anomaly.Delay+anomaly.Sync > 0:
		return rankSlowMember
	default:
		return rankUnreachableMember
	}
}

// limitAnomalies reduces anomalies, which it reorders, to what an advert holds. The least slow members of each
// cell become one summary, so that no plan underestimates them.
func (s *Monitor) limitAnomalies(anomalies []wire.Anomaly) []wire.Anomaly {
	compareRanks := func(a, b wire.Anomaly) int { return cmp.Compare(getRank(a), getRank(b)) }
	if len(anomalies) <= wire.MaxAnomalies {
		slices.SortStableFunc(anomalies, compareRanks)
		return anomalies
	}
	slices.SortStableFunc(anomalies, func(a, b wire.Anomaly) int {
		return cmp.Or(compareRanks(a, b), cmp.Compare(b.Delay+b.Sync+b.RemoteDelay, a.Delay+a.Sync+a.RemoteDelay))
	})
	for len(anomalies) > wire.MaxAnomalies {
		last := anomalies[len(anomalies)-1]
		anomalies = anomalies[:len(anomalies)-1]
		cell := s.conditions.Placement.FindAreaCell(last.Station)
		if cell == nil || getRank(last) != rankSlowMember {
			continue
		}
		index := slices.IndexFunc(anomalies, func(a wire.Anomaly) bool { return a.IsSummary && a.Station == cell.Relay.ID })
		if index < 0 {
			index, anomalies = 0, slices.Insert(anomalies, 0, wire.Anomaly{Station: cell.Relay.ID, IsSummary: true})
		}
		summary := &anomalies[index]
		summary.Delay, summary.Sync = max(summary.Delay, last.Delay), max(summary.Sync, last.Sync)
	}
	// An order that followed the delays would be announced as a change after every sample.
	slices.SortStableFunc(anomalies, func(a, b wire.Anomaly) int { return cmp.Or(compareRanks(a, b), cmp.Compare(a.Station, b.Station)) })
	return anomalies
}
