package linkstate

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// markQuietCells adds to a pooled advert that IsQueueing the slow cells that have no queue themselves, as far as it has room.
func (s *Monitor) markQuietCells(now time.Duration, pooled *wire.Advert, isOwnCellQueueing bool) {
	if !pooled.IsQueueing {
		return
	}
	for _, anomaly := range pooled.Anomalies {
		cell := s.conditions.Placement.FindAreaCell(anomaly.Station)
		if cell == nil || anomaly.Delay == 0 || anomaly.IsPath || len(pooled.Anomalies) >= wire.MaxAnomalies {
			continue
		}
		isQueueing := isOwnCellQueueing
		if cell != s.cell {
			isQueueing = s.ensurePeer(cell.Relay.ID).advert.IsQueueing && now-s.ensurePeer(cell.Relay.ID).heardAt < queueingLifetime
		}
		if marker := (wire.Anomaly{Station: cell.Relay.ID, IsQuiet: true}); !isQueueing && !slices.Contains(pooled.Anomalies, marker) {
			pooled.Anomalies = append(pooled.Anomalies, marker)
		}
	}
}
