package engine

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/placement"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// ListKeyTagsOfUnknownGroup returns the tags under which another node may have opened request, or nil if stations has all
// of its members. After a rename or a removal the request tag is unknown, so the result has the own tag of the centres,
// of the known members, of the stations nearest to those, and of the highest station IDs that have left the fleet.
func ListKeyTagsOfUnknownGroup(stations *fleet.Fleet, request *decision.Request, self *fleet.Station) (tags []decision.Tag) {
	initiators, origin := []fleet.StationID{0}, self
	for _, name := range request.Members {
		if member := stations.FindByName(name); member != nil {
			initiators, origin = append(initiators, member.ID), member
		}
	}
	if len(initiators) > len(request.Members) || len(request.Members) > protocol.MaxMembers {
		return nil
	}
	var removed []fleet.StationID
	highest := slices.MaxFunc(stations.Stations(), func(a, b fleet.Station) int { return int(a.ID) - int(b.ID) }).ID
	for id := highest + protocol.MaxMembers; id > 0 && len(removed) < 2*protocol.MaxMembers; id-- {
		if stations.FindByID(id) == nil {
			removed = append(removed, id)
		}
	}
	suffix := decision.DeriveIDSuffix(request.IdempotencyKey, [decision.IDRandomBytes]byte{})
	for _, initiator := range slices.Concat(initiators, placement.ListNearestMembers(stations, origin, protocol.MaxMembers), removed) {
		tags = append(tags, (&decision.Spec{ID: decision.NewID(time.Time{}, initiator, suffix)}).GetOwnTag())
	}
	return tags
}

// buildUnknownGroupSearch returns the search of findRepeat for a request that names a station outside the fleet.
func (e *Engine) buildUnknownGroupSearch(request *decision.Request) func(clock.Now, *decision.Record) (*decision.Record, error) {
	return func(clock.Now, *decision.Record) (*decision.Record, error) {
		return e.reconciler.FindMatchingKeyOwner(ListKeyTagsOfUnknownGroup(e.fleet, request, e.self), func(spec *decision.Spec) bool {
			return spec.IsOpenedBy(request) && e.mayHaveGroup(spec, request)
		})
	}
}
