package engine

import (
	"cmp"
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
func ListKeyTagsOfUnknownGroup(stations *fleet.Fleet, request *decision.Request, self *fleet.Station) []decision.Tag {
	var known []fleet.StationID
	for _, name := range request.Members {
		if member := stations.FindByName(name); member != nil && member.CanBeMember() {
			known = append(known, member.ID)
		}
	}
	if len(known) == len(request.Members) || len(request.Members) > protocol.MaxMembers {
		return nil
	}
	return listPossibleOwnTags(stations, decision.DeriveIDSuffix(request.IdempotencyKey, [decision.IDRandomBytes]byte{}), known, self)
}

func listPossibleOwnTags(stations *fleet.Fleet, suffix [decision.IDRandomBytes]byte, known []fleet.StationID, origin *fleet.Station) (tags []decision.Tag) {
	if len(known) > 0 {
		origin = cmp.Or(stations.FindByID(known[len(known)-1]), origin)
	}
	var removed []fleet.StationID
	highest := slices.MaxFunc(stations.Stations(), func(a, b fleet.Station) int { return int(a.ID) - int(b.ID) }).ID
	for id := highest + protocol.MaxMembers; id > 0 && len(removed) < 2*protocol.MaxMembers; id-- {
		if stations.FindByID(id) == nil {
			removed = append(removed, id)
		}
	}
	for _, initiator := range slices.Concat([]fleet.StationID{0}, known, placement.ListNearestMembers(stations, origin, protocol.MaxMembers), removed) {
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

func (h *host) ListPossibleOwnTags(partial *decision.Spec) []decision.Tag {
	suffix := [decision.IDRandomBytes]byte(partial.ID[len(partial.ID)-decision.IDRandomBytes:])
	return listPossibleOwnTags(h.fleet, suffix, partial.Members, h.self)
}

// listKnownMembers is resolveMembers for a group that may be invalid. unknownCount counts the names that can be no member now.
func (e *Engine) listKnownMembers(names []string) (members []*fleet.Station, unknownCount int) {
	if len(names) > protocol.MaxMembers {
		return nil, 0
	}
	members = []*fleet.Station{e.self}
	for _, name := range names {
		if station := e.fleet.FindByName(name); station == nil || !station.CanBeMember() {
			unknownCount++
		} else if !slices.Contains(members, station) {
			members = append(members, station)
		}
	}
	slices.SortFunc(members, func(a, b *fleet.Station) int { return cmp.Compare(a.ID, b.ID) })
	return members, unknownCount
}
