package recovery

import (
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// memberStateSets is what is known of every member's disk. Its facts stay true and merge by union, so any member
// can pass them on, and no member has to hear from each of the others.
type memberStateSets struct {
	// These sets are those of decision.Record.
	savedGo, savedNoGo, missed, switched, failed, conflicting, timeUnverified protocol.MemberSet
	abstained, farBelowThreshold                                              protocol.MemberSet
	progress
}

// progress is the part of a tally that only ends requests. It is not saved, since asking again restores it.
type progress struct {
	// unknown members lost their outcome, and found no proof of it.
	unknown protocol.MemberSet
	// silent members had no result when it was due. They announce a later one themselves.
	silent protocol.MemberSet
	// informed members have saved, of every member, whether it switched.
	informed protocol.MemberSet
}

func (p *progress) mergeProgress(other progress) {
	p.unknown, p.silent, p.informed = p.unknown|other.unknown, p.silent|other.silent, p.informed|other.informed
}

// listSets returns the sets in the order of the wire format.
func (t *memberStateSets) listSets() []*protocol.MemberSet {
	return []*protocol.MemberSet{&t.savedGo, &t.savedNoGo, &t.missed, &t.switched, &t.failed, &t.unknown, &t.silent, &t.informed, &t.timeUnverified, &t.conflicting,
		&t.abstained, &t.farBelowThreshold}
}

// buildMemberStateSets sums everything that record shows, the state of the station self included.
func buildMemberStateSets(record *decision.Record, self fleet.StationID) memberStateSets {
	t := memberStateSets{missed: record.GetMissed(self), switched: record.Switched, failed: record.Failed, timeUnverified: record.TimeUnverifiedBy}
	t.savedGo, t.savedNoGo = lifecycle.GetSavedOutcomes(record, self)
	t.conflicting = record.Conflicting | encodeFlag(record.HasConflictingResult, lifecycle.GetMember(&record.Spec, self))
	t.addAbstentions(record, self)
	return t
}

// getAccounted returns the members that are known to have switched or not to have.
func (t *memberStateSets) getAccounted() protocol.MemberSet {
	return t.switched | t.failed | t.missed | t.savedNoGo
}

// mergeMemberStateSets adds a member's tally to record, and returns whether record changed. It leaves out the
// outcomes that only confirm a unanimous group, which saves a write.
func mergeMemberStateSets(record *decision.Record, t *memberStateSets) (changed bool) {
	addMembers := func(set *protocol.MemberSet, added protocol.MemberSet) {
		changed = changed || !set.Covers(added)
		*set |= added
	}
	if record.Group != protocol.GroupAllGo {
		addMembers(&record.SavedGo, t.savedGo)
	}
	if record.Group != protocol.GroupAllNoGo {
		addMembers(&record.SavedNoGo, t.savedNoGo)
		addMembers(&record.Abstained, t.abstained)
		addMembers(&record.FarBelowThreshold, t.farBelowThreshold)
	}
	addMembers(&record.Missed, t.missed)
	addMembers(&record.TimeUnverifiedBy, t.timeUnverified)
	addMembers(&record.Switched, t.switched)
	addMembers(&record.Failed, t.failed)
	addMembers(&record.Conflicting, t.conflicting)
	return changed
}
