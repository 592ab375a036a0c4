package linkstate

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// omittedPath is a slow path that the plans of the relay's members may lack until expiresAt.
type omittedPath struct {
	relay     *fleet.Station
	expiresAt time.Duration
}

// limitPaths reduces paths, which it reorders, to maxListedPaths, with those in use first. It returns the highest
// delay of the further ones in use, and records the rest as omitted.
func (t *pathTable) limitPaths(now time.Duration, paths []wire.Anomaly) (listed []wire.Anomaly, unlistedDelay time.Duration) {
	getDelay := func(path wire.Anomaly) time.Duration { return max(path.Delay, path.RemoteDelay) }
	getUseRank := func(path wire.Anomaly) int {
		if t.isUsed(now, t.config.Transport.EnsureLink(path.Station)) {
			return 0
		}
		return 1
	}
	slices.SortFunc(paths, func(a, b wire.Anomaly) int {
		return cmp.Or(cmp.Compare(getUseRank(a), getUseRank(b)), cmp.Compare(getDelay(b), getDelay(a)), cmp.Compare(a.Station, b.Station))
	})
	listed = paths[:min(len(paths), maxListedPaths)]
	for _, path := range paths[len(listed):] {
		if getUseRank(path) == 0 {
			unlistedDelay = max(unlistedDelay, getDelay(path))
			continue
		}
		relay := t.conditions.Placement.FindAreaCell(path.Station).Relay
		t.omittedPaths = slices.DeleteFunc(t.omittedPaths, func(omitted omittedPath) bool { return omitted.expiresAt <= now || omitted.relay.ID == relay.ID })
		t.omittedPaths = append(t.omittedPaths, omittedPath{relay, now + omittedPathLifetime + 2*getProbeInterval(t.home)})
	}
	// An order that followed the delays would be announced as a change after every sample.
	slices.SortFunc(listed, func(a, b wire.Anomaly) int { return cmp.Compare(a.Station, b.Station) })
	return listed, unlistedDelay
}

// requestOmittedPaths reports whether route reaches a tower with a slow path for which the members' advert has had no
// room. The next advert then covers that path.
func (t *pathTable) requestOmittedPaths(now time.Duration, route wire.Route) (isOmitted bool) {
	for _, omitted := range t.omittedPaths {
		if now < omitted.expiresAt && slices.ContainsFunc(route, func(assignment wire.Assignment) bool {
			cell := t.conditions.Placement.FindAreaCell(assignment.Relay)
			return assignment.Members != 0 && cell != nil && t.conditions.HaveSameTower(cell.Relay, omitted.relay)
		}) {
			isOmitted, t.ensurePeer(omitted.relay.ID).usedUntil = true, now+advertLifetime
		}
	}
	return isOmitted
}
