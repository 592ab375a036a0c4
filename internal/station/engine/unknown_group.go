package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// ListKeyTagsOfUnknownGroup returns the tags under which another node may have opened request, or nil if its group cannot
// have changed. After a rename or a removal the request tag is unknown, so the result has the own tag of the centres,
// of the known members, of the stations nearest to those, and of the highest station IDs that have left the fleet.
func ListKeyTagsOfUnknownGroup(stations *fleet.Fleet, request *decision.Request, self *fleet.Station) []decision.Tag {
	var known []fleet.StationID
	for _, name := range request.Members {
		if member := stations.FindByName(name); member != nil && member.CanBeMember() {
			known = append(known, member.ID)
		}
	}
	switch suffix := decision.DeriveIDSuffix(request.IdempotencyKey, [decision.IDRandomBytes]byte{}); {
	case len(request.Members) > protocol.MaxMembers:
		return nil
	case len(known) < len(request.Members):
		return listPossibleOwnTags(stations, suffix, known, self)
	case slices.ContainsFunc(known, func(id fleet.StationID) bool { return isAboveRemovedID(stations, id) }):
		return buildOwnTags(suffix, slices.Concat([]fleet.StationID{0, self.ID}, known, listRemovedIDs(stations, slices.Max(known))))
	default:
		return nil
	}
}

// listRemovedIDs returns the highest IDs up to highest that stations lacks.
func listRemovedIDs(stations *fleet.Fleet, highest fleet.StationID) (removed []fleet.StationID) {
	for id := highest; id > 0 && len(removed) < 2*protocol.MaxMembers; id-- {
		if stations.FindByID(id) == nil {
			removed = append(removed, id)
		}
	}
	return removed
}

func buildOwnTags(suffix [decision.IDRandomBytes]byte, initiators []fleet.StationID) (tags []decision.Tag) {
	for _, initiator := range initiators {
		tags = append(tags, (&decision.Spec{ID: decision.NewID(time.Time{}, initiator, suffix)}).GetOwnTag())
	}
	return tags
}

func listPossibleOwnTags(stations *fleet.Fleet, suffix [decision.IDRandomBytes]byte, known []fleet.StationID, origin *fleet.Station) []decision.Tag {
	if len(known) > 0 {
		origin = cmp.Or(stations.FindByID(known[len(known)-1]), origin)
	}
	highest := slices.MaxFunc(stations.Stations(), func(a, b fleet.Station) int { return int(a.ID) - int(b.ID) }).ID
	nearest := placement.ListNearestMembers(stations, origin, protocol.MaxMembers)
	return buildOwnTags(suffix, slices.Concat([]fleet.StationID{0}, known, nearest, listRemovedIDs(stations, highest+protocol.MaxMembers)))
}

// buildUnknownGroupSearch returns the search of findRepeat for a request whose group may have had other station IDs.
func (e *Engine) buildUnknownGroupSearch(request *decision.Request) func(clock.Now, *decision.Record) (*decision.Record, error) {
	return func(clock.Now, *decision.Record) (*decision.Record, error) {
		return e.reconciler.FindMatchingKeyOwner(ListKeyTagsOfUnknownGroup(e.fleet, request, e.self), func(spec *decision.Spec) bool {
			return spec.IsOpenedBy(request) && (e.mayHaveGroup(spec, request) ||
				spec.MayHaveHadNames(e.fleet, request.Members) || spec.MayHaveHadNames(e.fleet, append(slices.Clip(request.Members), e.self.Name)))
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

// findDecisionUnderFormerID returns the decision of the key of spec whose group had a removed station in place of the
// initiator, or nil. The initiator may be that station, added again with no record.
func (e *Engine) findDecisionUnderFormerID(spec *decision.Spec) (*decision.Record, error) {
	index, isMember := spec.FindMember(spec.ID.Initiator())
	if !isMember || spec.Test || !spec.ID.HasKey() || !isAboveRemovedID(e.fleet, spec.ID.Initiator()) {
		return nil, nil
	}
	var tags []decision.Tag
	for _, formerID := range listRemovedIDs(e.fleet, spec.ID.Initiator()) {
		former := decision.Spec{ID: spec.ID, Action: spec.Action, Members: slices.Clone(spec.Members)}
		former.Members[index] = formerID
		slices.Sort(former.Members)
		tags = append(tags, former.ListOwnTags()[1:]...)
	}
	return e.reconciler.FindKeyOwner(tags)
}

// isAboveRemovedID holds for every station that was removed and added again, because IDs are never reused.
func isAboveRemovedID(stations *fleet.Fleet, id fleet.StationID) bool {
	index, _ := slices.BinarySearchFunc(stations.Stations(), id, func(station fleet.Station, id fleet.StationID) int { return cmp.Compare(station.ID, id) })
	return index+1 < int(id)
}
