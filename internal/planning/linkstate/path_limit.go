package linkstate

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// limitPaths reduces paths, which it reorders, to maxListedPaths, with those in use first. It returns the highest
// delay of the further ones in use, and adds the rest to t.omitted.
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
		t.omitted.Towers.Add(t.conditions.Placement.GetSiteID(path.Station))
		t.omitted.Delay, t.omitted.RemoteDelay = max(t.omitted.Delay, path.Delay), max(t.omitted.RemoteDelay, path.RemoteDelay)
	}
	// An order that followed the delays would be announced as a change after every sample.
	slices.SortFunc(listed, func(a, b wire.Anomaly) int { return cmp.Compare(a.Station, b.Station) })
	return listed, unlistedDelay
}
