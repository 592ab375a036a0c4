package linkstate

import (
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// pathTable selects the slow paths between towers that an advert lists, and collects those for which it had no room.
type pathTable struct {
	*view
	delays  *delayMeter
	omitted wire.OmittedPaths
}

// listPathAnomalies returns what the paths to other towers add to a hop, beyond the anomalies of the relays at
// both ends. The classes rest on round trips within cells, which cross no such path.
func (t *pathTable) listPathAnomalies(now time.Duration, anomalies []wire.Anomaly) (paths []wire.Anomaly) {
	known := prediction.Conditions{Advert: wire.Advert{Anomalies: anomalies}, Placement: t.conditions.Placement}
	ownDelay := known.GetAnomaly(t.self.ID).Delay
	var delays []time.Duration
	for _, l := range t.config.Transport.ListLinks() {
		relay := l.Peer()
		cell := known.Placement.FindServedCell(relay.ID)
		if cell == nil || known.HaveSameTower(t.self, relay) {
			continue
		}
		// The history of a lost relay stands for the path until the link to its secondary relay has one.
		remote := relay
		excess, isKnown := t.delays.measurePathExcess(relay)
		if !l.IsReachable() && cell.SecondaryRelay != nil && t.config.Transport.FindLink(cell.SecondaryRelay.ID).IsReachable() {
			if secondaryRelayExcess, isSecondaryRelayKnown := t.delays.measurePathExcess(cell.SecondaryRelay); isSecondaryRelayKnown {
				remote, excess, isKnown = cell.SecondaryRelay, secondaryRelayExcess, true
			}
		}
		if !isKnown {
			continue
		}
		endDelay := ownDelay + known.GetAnomaly(remote.ID).Delay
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
	paths, unlistedDelay := t.limitPaths(now, paths)
	others.Delay = max(others.Delay, unlistedDelay)
	if others.Delay > 0 {
		paths = append(paths, others)
	}
	return paths
}

// measurePathExcess returns the seconds by which round trips to a station of another tower exceed their class. It uses
// only the history, which is free of both ends' queues, and requests a probe if that is too short and has a slow sample.
func (m *delayMeter) measurePathExcess(remote *fleet.Station) (excess float64, isKnown bool) {
	delay, class := &m.ensurePeer(remote.ID).delay, m.getClassMoments(remote)
	history := &delay.history
	if len(history.samples) < minHistorySamples {
		if len(history.samples) > 0 && history.upper > class.mean+outlierDeviations*math.Sqrt(class.variance)+minSlowSync.Seconds() {
			delay.probeCount = max(delay.probeCount, 1)
		}
		// Until then the fastest round trip counts, if it is an outlier.
		excess = history.lowest - class.mean
		return excess, len(history.samples) > 0 && excess > m.getTolerance(remote).Seconds()+outlierDeviations*math.Sqrt(class.variance)
	}
	return max(history.getBaseExcess(class, m.getTolerance(remote).Seconds()), history.getJitterExcess(class), history.getMedianExcess(class)), true
}

// appendSlowSecondaryRelay adds an anomaly for the secondary relay of a lost relay at another tower, if its round trips are longer than those
// to that relay were. Either the path or the secondary relay's own link has slowed down, and plans must cover both.
func (m *delayMeter) appendSlowSecondaryRelay(deputies []wire.Anomaly, cell *placement.Cell, reported []wire.Anomaly) []wire.Anomaly {
	if cell.SecondaryRelay == nil || !slices.ContainsFunc(reported, func(a wire.Anomaly) bool { return a.Station == cell.Relay.ID && a.IsReplaced && a.IsUnreachable }) {
		return deputies
	}
	delay := &m.ensurePeer(cell.SecondaryRelay.ID).delay
	pathExcess, isKnown := m.measurePathExcess(cell.Relay)
	if delay.outlierCount == 0 || isKnown && delay.excess <= pathExcess+m.getTolerance(cell.SecondaryRelay).Seconds() {
		return deputies
	}
	return append(deputies, wire.Anomaly{Station: cell.SecondaryRelay.ID, Delay: clock.FromSeconds(max(delay.excess, m.getExcess(cell.SecondaryRelay)) / 2)})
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
