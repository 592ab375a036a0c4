package centre

import (
	"context"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// confirmRefusal returns refusal once a quorum of the members has denied a decision of the key from before the request.
// The centre may have no report of one, and the member that refused may have missed it.
func (c *Centre) confirmRefusal(ctx context.Context, request *decision.Request, refusal error) error {
	if len(request.Members) < protocol.MinMembers || len(request.Members) > protocol.MaxMembers {
		return refusal
	}
	stations, known, unknownCount := c.GetFleet(), []fleet.StationID(nil), 0
	for _, name := range request.Members {
		if station := stations.FindByName(name); station == nil || !station.CanBeMember() {
			unknownCount++
		} else if !slices.Contains(known, station.ID) {
			known = append(known, station.ID)
		}
	}
	slices.Sort(known)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pings := c.startPings(ctx, stations, known, feed.Call{KeyTags: listKeyTags(request, known)})
	var candidates []*pingRound
	if unknownCount > 0 && len(known) > 0 {
		// A member may have been renamed.
		for _, station := range placement.ListNearestMembers(stations, stations.FindByID(known[0]), protocol.MaxMembers) {
			if !slices.Contains(known, station) {
				tags := listKeyTags(request, slices.Sorted(slices.Values(append(slices.Clone(known), station))))
				candidates = append(candidates, c.startPings(ctx, stations, []fleet.StationID{station}, feed.Call{KeyTags: tags}))
			}
		}
	}
	// A later decision is the refused one, or one in which the member that refused votes NO.
	isEarlier := func(id decision.ID) bool {
		return id.CreatedAt().Before(request.ReceivedAt.Add(-2 * c.config.Settings.MaxClockError))
	}
	isDenied := func() bool {
		return decision.HasKeyQuorum(known, unknownCount, pings.isIntact) || len(pings.answers) == len(known)
	}
	pings.collectAnswers(pingTimeout, func() bool { return isDenied() || slices.ContainsFunc(pings.namedAttempts, isEarlier) })
	hasSilentCandidate := false
	for _, candidate := range candidates {
		candidate.collectAnswers(preferenceTimeout, func() bool { return false })
		pings.namedAttempts = append(pings.namedAttempts, candidate.namedAttempts...)
		hasSilentCandidate = hasSilentCandidate || len(candidate.answers) == 0
	}
	switch index := slices.IndexFunc(pings.namedAttempts, isEarlier); {
	case index >= 0:
		return decision.NewError(codeTimeout, "", "this request has opened nothing (%v), but a member holds decision %s with this key", refusal, pings.namedAttempts[index])
	case !isDenied() || hasSilentCandidate && !slices.ContainsFunc(known, pings.isIntact):
		return decision.NewError(codeTimeout, "", "this request has opened nothing (%v), but too few members answer to rule out an earlier decision with its key", refusal)
	default:
		return refusal
	}
}
