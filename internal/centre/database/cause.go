package database

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// firstReportWindow covers the spread of the reports that members in contact send when they close together.
	firstReportWindow = 3 * time.Second
	// maxContactGap allows for one repeat of a heartbeat.
	maxContactGap = feed.HeartbeatInterval + 5*time.Second
)

// getConfirmedAt returns when the station or its relay last said that it is alive.
func (s *Station) getConfirmedAt() time.Time {
	return selectLatestTime(s.LastContact, decision.TruncateTime(s.CaughtUpAt))
}

// findContactStart returns since when the station's reports have had no gap, if the next one arrives at now.
func (s *Station) findContactStart(now time.Time) time.Time {
	if s.contactStart.IsZero() || now.Sub(s.getConfirmedAt()).Abs() > maxContactGap {
		return now
	}
	return s.contactStart
}

// findConnectedMembers returns the members that have reported without a gap since before the decision, if its initiator has not.
func (t *Transaction) findConnectedMembers(spec *decision.Spec) (connected protocol.MemberSet) {
	createdAt := spec.ID.CreatedAt()
	for index, member := range spec.Members {
		switch station := t.GetStation(member); {
		case station.findContactStart(t.now).After(createdAt):
		case member == spec.ID.Initiator():
			return 0
		case station.getConfirmedAt().After(createdAt):
			connected |= protocol.OnlyMember(index)
		}
	}
	return connected
}

// firstTimeoutReports has the first members to report a timeout. Each side of a cut names the other, and only the time
// of their reports shows which side still had a link.
type firstTimeoutReports struct {
	// isRecorded is false until the first timeout, and stays so if an earlier release stored that.
	isRecorded bool
	firstAt    time.Time
	// stations is immutable.
	stations []fleet.StationID
	heldUpBy protocol.MemberSet
	// connected members had a link while the initiator could not even report the opening, so they may have nothing to report.
	connected protocol.MemberSet
}

func (r *firstTimeoutReports) codeFields(c *codec.Coder) {
	if c.IsDecoding() {
		r.isRecorded = true
	}
	c.Time(&r.firstAt)
	codec.Slice(c, &r.stations, protocol.MaxMembers, func(station *fleet.StationID) { codec.Unsigned(c, station, uint64(fleet.MaxStationID)) })
	codec.Unsigned(c, &r.heldUpBy, math.MaxUint64)
	codec.Unsigned(c, &r.connected, math.MaxUint64)
}

func (r *firstTimeoutReports) observeEntry(now time.Time, station fleet.StationID, entry *feed.Entry) {
	isInWindow := r.firstAt.IsZero() || now.Sub(r.firstAt).Abs() <= firstReportWindow
	if r.isRecorded && isInWindow && isTimeout(entry.Own.Reason) && !entry.IsReplay && !slices.Contains(r.stations, station) && len(r.stations) < protocol.MaxMembers {
		*r = firstTimeoutReports{true, cmp.Or(r.firstAt, now), append(slices.Clip(r.stations), station), selectShorterList(r.heldUpBy, entry.HeldUpBy), r.connected}
	}
}

// isTimeout reports whether a member with reason knows only that others did not answer.
func isTimeout(reason decision.Reason) bool {
	return reason == decision.ReasonBelowThreshold || reason == decision.ReasonVotesMissing || reason == decision.ReasonUnreachable
}

// selectShorterList ignores an empty list. A member also lists those that it had merely not heard of yet, so the shortest is the best.
func selectShorterList(a, b protocol.MemberSet) protocol.MemberSet {
	if a == 0 || b != 0 && cmp.Or(b.Count()-a.Count(), cmp.Compare(b, a)) < 0 {
		return b
	}
	return a
}

func (s *Summary) mergeCause(entry *feed.Entry) {
	if !isTimeout(s.Reason) && isTimeout(entry.Own.Reason) {
		s.firstTimeouts.isRecorded = true
	}
	if isTimeout(s.Reason) && isTimeout(entry.Own.Reason) {
		s.Reason, s.HeldUpBy, s.Note = selectLater(reasonOrder, s.Reason, entry.Own.Reason), selectShorterList(s.HeldUpBy, entry.HeldUpBy), max(s.Note, entry.Note)
		return
	}
	// A member that was down after a drain has not voted, so it explains no more than one that restarted.
	getRankedReason := func(reason decision.Reason, heldUpBy protocol.MemberSet) decision.Reason {
		if reason == decision.ReasonDraining && heldUpBy == 0 {
			return decision.ReasonRestarted
		}
		return reason
	}
	rankedOrder := compareReasons(getRankedReason(s.Reason, s.HeldUpBy), getRankedReason(entry.Own.Reason, entry.HeldUpBy))
	switch order := cmp.Or(rankedOrder, compareReasons(s.Reason, entry.Own.Reason)); {
	case order < 0:
		s.Reason, s.HeldUpBy, s.Note = entry.Own.Reason, entry.HeldUpBy, entry.Note
	case order > 0:
	case s.Reason == decision.ReasonCancelled && (s.CancelledBy == "") != (entry.CancelledBy == ""):
		// A draining station cancels too, and has no caller.
		if s.HeldUpBy |= entry.HeldUpBy; entry.CancelledBy != "" {
			s.Note = entry.Note
		}
	default:
		s.HeldUpBy, s.Note = s.HeldUpBy|entry.HeldUpBy, max(s.Note, entry.Note)
	}
}

// explainOutcome adds what only the members' reports together show: who was cut off, restarted or was draining,
// where the others saw no more than a member that did not answer. It requires a spec.
func (s *Summary) explainOutcome() (decision.Reason, protocol.MemberSet) {
	heldUpBy := s.HeldUpBy
	if isTimeout(s.Reason) {
		heldUpBy = s.findCutOffMembers()
	}
	for _, reason := range []decision.Reason{decision.ReasonDraining, decision.ReasonRestarted} {
		members := s.selectMembers(func(state *decision.MemberState) bool { return state.Reason == reason })
		if s.Reason == reason && heldUpBy == 0 || isTimeout(s.Reason) && members != 0 && members.Covers(heldUpBy) {
			return reason, members
		}
	}
	// With no report from the time of a cut, either side may be the one that was cut off. What an earlier release stored stays.
	hasTimelyReport := s.firstTimeouts.connected != 0 || !s.firstTimeouts.firstAt.IsZero() && !s.areFirstTimeoutsLate()
	if isTimeout(s.Reason) && s.firstTimeouts.isRecorded && !hasTimelyReport {
		return s.Reason, 0
	}
	return s.Reason, heldUpBy
}

func (s *Summary) areFirstTimeoutsLate() bool {
	return s.firstTimeouts.firstAt.After(s.Spec.ExecuteAt().Add(feed.HeartbeatInterval))
}

// findCutOffMembers prefers the first reports of a timeout, unless those were late too, as after an outage of the centre.
func (s *Summary) findCutOffMembers() protocol.MemberSet {
	r := &s.firstTimeouts
	reporters, initiator := s.selectStations(r.stations...), s.selectStations(s.ID.Initiator())
	switch {
	case r.connected != 0 && reporters&r.connected == 0:
		return (s.selectMembers(func(state *decision.MemberState) bool { return isTimeout(state.Reason) }) | s.HeldUpBy) &^ r.connected
	case s.areFirstTimeoutsLate():
		return s.HeldUpBy
	case r.heldUpBy == 0 && reporters&initiator == 0 && s.HeldUpBy&reporters != 0:
		// The first reporters heard nothing from the route, and the initiator, which reports at once if it can, names some of them.
		return initiator | s.HeldUpBy&^reporters
	}
	// After a short cut both sides report in time. One side can then be told from the other only by being the smaller.
	named := cmp.Or(r.heldUpBy, s.HeldUpBy)
	if named&reporters != 0 && 2*named.Count() > len(s.States) {
		return 0
	}
	return named
}
