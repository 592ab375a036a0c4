package survey

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/prediction"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// listPathAnomalies returns what the paths to other towers add to a hop, beyond the anomalies of the relays at
// both ends. The classes rest on round trips within cells, which cross no such path.
func (s *Survey) listPathAnomalies(now time.Duration, anomalies []wire.Anomaly) (paths []wire.Anomaly) {
	known := prediction.Conditions{Advert: wire.Advert{Anomalies: anomalies}, Placement: s.conditions.Placement}
	ownDelay := known.GetAnomaly(s.self.ID).Delay
	var delays []time.Duration
	for _, l := range s.config.Transport.ListLinks() {
		relay, history := l.Peer(), &s.ensurePeer(l.Peer().ID).delay.history
		if cell := known.Placement.FindAreaCell(relay.ID); cell == nil || cell.Relay.ID != relay.ID || known.HaveSameTower(s.self, relay) ||
			len(history.samples) < minHistorySamples || !l.IsReachable() {
			continue
		}
		// Only the history is free of the two relays' queues.
		class, endDelay := s.getClassMoments(relay), ownDelay+known.GetAnomaly(relay.ID).Delay
		excess := max(history.getBaseExcess(class, s.getTolerance(relay).Seconds()), history.getJitterExcess(class), history.getMedianExcess(class))
		delay := clock.FromSeconds(excess/2) - endDelay
		if delay <= minSlowSync+clock.Scale(endDelay, announceRatio-1) {
			delay = 0
		}
		delays = append(delays, delay)
		if delay > 0 {
			paths = append(paths, wire.Anomaly{Station: relay.ID, IsPath: true, Delay: delay})
		}
	}
	if len(paths) == 0 {
		return nil
	}
	// The median stands for every tower without an entry, including those to which the relay has no link.
	others := wire.Anomaly{IsPath: true, Delay: findMedian(delays)}
	paths = slices.DeleteFunc(paths, func(path wire.Anomaly) bool {
		return !differs(path.Delay, others.Delay, 0) || path.Delay < others.Delay
	})
	slices.SortFunc(paths, func(a, b wire.Anomaly) int {
		return cmp.Or(cmp.Compare(b.Delay, a.Delay), cmp.Compare(a.Station, b.Station))
	})
	listedCount := min(len(paths), maxListedPaths)
	for _, path := range paths[listedCount:] {
		if s.isUsed(now, s.config.Transport.EnsureLink(path.Station)) {
			others.Delay = max(others.Delay, path.Delay)
		}
	}
	paths = paths[:listedCount]
	// An order that followed the delays would be announced as a change after every sample.
	slices.SortFunc(paths, func(a, b wire.Anomaly) int { return cmp.Compare(a.Station, b.Station) })
	if others.Delay > 0 {
		paths = append(paths, others)
	}
	return paths
}

// appendRemoteLinks adds the links to other towers to those of the same class at the relay's own. It leaves out
// those whose path is far slower, which would otherwise set the class if they were the majority.
func appendRemoteLinks(local, remote []moments) []moments {
	if own := poolMoments(local); own.weight >= minFirstSamples {
		limit := own.mean + outlierDeviations*math.Sqrt(own.variance) + minQueueDelay.Seconds()
		remote = slices.DeleteFunc(remote, func(link moments) bool { return link.mean > limit })
	}
	return append(local, remote...)
}
