package scada

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// searchStates gives each state point its history at the start, and after each change of its members' IDs, until ctx ends.
// One scan serves all points. A scan that fails is repeated for the same period.
func (s *Server) searchStates(ctx context.Context) {
	unsearched := map[*statePoint]bool{}
	for since := (time.Time{}); ; {
		if len(unsearched) == 0 {
			since = s.readClock().Add(-searchPeriod)
		}
		for _, points := range s.pointsByText {
			for _, point := range points {
				members, _ := point.action.findMembers() // The point is invalid without them.
				if previous := point.group.Swap(members); members == nil {
					delete(unsearched, point)
				} else if previous == nil || !slices.Equal(previous.ids, members.ids) {
					unsearched[point] = true
				}
			}
		}
		if len(unsearched) > 0 && s.scanHistory(ctx, since, unsearched) == nil {
			clear(unsearched)
		}
		if sleep(ctx, groupInterval) != nil {
			return
		}
	}
}

// scanHistory replaces the history of points by the decisions from since on, and the incidents of any age.
func (s *Server) scanHistory(ctx context.Context, since time.Time, points map[*statePoint]bool) error {
	found := map[*statePoint]history{}
	for point := range points {
		point.mutex.Lock()
		point.searchedIDs = nil // It keeps the events of the scan's duration.
		point.mutex.Unlock()
	}
	addViews := func(views []decision.View) {
		for index := range views {
			for _, point := range s.pointsByText[feed.NormalizeAction(views[index].Spec.Action)] {
				if points[point] && concernsGroup(&views[index], point.group.Load().ids) {
					found[point] = found[point].replaceView(&views[index], point.group.Load().ids, s.readClock())
				}
			}
		}
	}
	views, err := s.centre.Alarms.ListIncidentViews()
	addViews(views)
	for from, hasMore := decision.GetLowestID(since), true; hasMore && err == nil; {
		views, err = s.centre.List(ctx, from, searchBatchSize, false)
		if addViews(views); len(views) == searchBatchSize {
			from, err = views[len(views)-1].Spec.ID.GetNext(), cmp.Or(err, ctx.Err())
		} else {
			hasMore = false
		}
	}
	if err != nil {
		return err
	}
	for point := range points {
		point.mutex.Lock()
		point.followed, point.searchedIDs = found[point], point.group.Load().ids
		point.mutex.Unlock()
		point.requestUpdate()
	}
	return nil
}
