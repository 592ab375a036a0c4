package timing

import (
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// group is a decision's members as one of them sees them. It is immutable.
type group struct {
	towers  *towerMap
	members []fleet.StationID
	// remote is the members of other towers if spansTowers, and else others.
	self, others, remote protocol.MemberSet
	spansTowers          bool
}

func newGroup(towers *towerMap, members []fleet.StationID) group {
	g := group{towers: towers, members: members}
	g.self = g.getMember(towers.self.ID)
	g.others = protocol.AllMembers(len(members)) &^ g.self
	g.remote = g.others &^ g.selectTower(towers.self.ID)
	if g.spansTowers = g.remote != 0; !g.spansTowers {
		g.remote = g.others
	}
	return g
}

// getMember returns the empty set for a station that is no member.
func (g *group) getMember(station fleet.StationID) protocol.MemberSet {
	if index, isMember := (&decision.Spec{Members: g.members}).FindMember(station); isMember {
		return protocol.OnlyMember(index)
	}
	return 0
}

func (g *group) listMembers(set protocol.MemberSet) []fleet.StationID {
	return (&decision.Spec{Members: g.members}).ListMembers(set)
}

// interleave is towerMap.interleave for all members of set.
func (g *group) interleave(set protocol.MemberSet) (ordered []fleet.StationID, towerCount int) {
	return g.towers.interleave(g.listMembers(set), len(g.members))
}

// selectTower returns the members on the tower of station.
func (g *group) selectTower(station fleet.StationID) (selected protocol.MemberSet) {
	tower := g.towers.getTower(station)
	for index, id := range g.members {
		if g.towers.getTower(id) == tower {
			selected |= protocol.OnlyMember(index)
		}
	}
	return selected
}

// isRemote reports whether peer is unlikely to have shared a pause, or no member is.
func (g *group) isRemote(peer fleet.StationID) bool { return !g.spansTowers || g.towers.isRemote(peer) }

// scope is which members must agree after an execution, besides the one that verified it. They are asked once they have a result.
type scope uint8

const (
	// scopeNone applies if the relays have compared their clocks, and so those of all members.
	scopeNone scope = iota
	// scopeTowers follows a cut, in which the others may have been paused. A late execution gives a late result, so it
	// has the members with one. One of each tower suffices: a pause of the others shows at their relay.
	scopeTowers
	// scopeIsolated adds all late ones of the own tower, whose relay could not compare itself with this member.
	scopeIsolated
	// scopeAll follows a sign of a pause or a gap in the samples. Any one member may have kept running.
	scopeAll
)

// audit is what a member knows of the other members' timers in one decision.
type audit struct {
	scope scope
	// reported members have a result, and timely ones had it inside the window, which makes any lag of theirs harmless.
	reported, timely protocol.MemberSet
	// agreed members have done so since the last doubt, and compared ones since the execution. covered is the towers of those.
	agreed, compared, covered protocol.MemberSet
	// required members must be compared whatever the scope.
	required protocol.MemberSet
}

// loadRecord relies on a late result being saved together with Record.UnverifiedTimerMembers.
func (a *audit) loadRecord(record *decision.Record, g *group) {
	a.reported, a.required = (record.Switched|record.Failed)&g.others, record.UnverifiedTimerMembers&g.others
	a.timely = a.reported &^ a.required
}

// getPending returns the members whose timers may yet show the execution, or their own, to be late.
func (a *audit) getPending(g *group) protocol.MemberSet {
	pending, late := a.required, a.reported&^a.timely
	switch a.scope {
	case scopeAll:
		pending |= a.reported &^ a.agreed
	case scopeIsolated:
		pending |= late&^a.covered | late&g.selectTower(g.towers.self.ID)
	case scopeTowers:
		pending |= late &^ a.covered
	}
	return pending &^ a.compared
}
