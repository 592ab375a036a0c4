package recovery

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// A centre may hold the only reachable copy of what a station has lost with its disk, or of what a silent member has saved. It answers that station's requests as a member
// would, with the states that the members have reported from their own disks.

// CentreHistory is what a centre knows. Each view has its Members.
type CentreHistory interface {
	// FindClosedDecision returns nil unless some member has closed the decision, which discloses its threshold,
	// or an operator has resolved it. The threshold may then be zero.
	FindClosedDecision(id decision.ID) (*decision.View, protocol.Level, error)
	// ListMemberSpecs returns up to limit decisions of member, with IDs at or above from, in order.
	ListMemberSpecs(member fleet.StationID, from decision.ID, limit int) ([]*decision.Spec, error)
	// ListAlarmedSpecs does the same for the decisions of the whole fleet that have an open alarm, or have had any since raisedAt.
	// One without HasAlarmCause has only its ID.
	ListAlarmedSpecs(raisedAt time.Time, from decision.ID, limit int) ([]*decision.Spec, error)
	// ListStoredIDs scans up to limit decisions of member from the ID from, and returns those that member is known to have stored.
	// next is where the following scan starts, or zero.
	ListStoredIDs(member fleet.StationID, from decision.ID, limit int) (ids []decision.ID, next decision.ID, err error)
	// HasAlarmCause reports whether the decision has an alarm that is open, or only acknowledged.
	HasAlarmCause(id decision.ID) bool
}

// AnswerAtCentre returns the reply to a station's request, or nil after an error. The station repeats what gets none.
func AnswerAtCentre(history CentreHistory, event *rpc.Event) (body []byte) {
	request, err := decodeMessage(event)
	switch {
	case err != nil:
		return nil
	case request.kind == rpc.KindRecentPage:
		return listAtCentre(history, request.from, request.list)
	case request.kind == rpc.KindHistoryPage:
		return answerHistoryRequestAtCentre(history, request.from, request.list)
	}
	view, threshold, err := history.FindClosedDecision(request.item.id)
	answer := item{kind: itemForgotten}
	if err != nil {
		return nil
	} else if view != nil && lifecycle.GetMember(&view.Spec, request.from) != 0 {
		answer.kind, answer.state = itemState, buildCentreState(view, threshold, request.from)
	}
	return codec.Encode(answer.code)
}

func listAtCentre(history CentreHistory, station fleet.StationID, request listing) []byte {
	raisedAt := request.createdUntil.Add(-alarmLifetime) // A member keeps an alarm open for as long.
	if request.isForAlarms() {
		alarmed, err := history.ListAlarmedSpecs(raisedAt, request.from, maxScannedRecords+1)
		if err != nil {
			return nil
		}
		return encodePage(listing{IDPage: buildAlarmPage(&request, station, alarmed)})
	}
	specs, err := history.ListMemberSpecs(station, request.from, maxScannedRecords+1)
	if err != nil {
		return nil
	}
	oldest, err := history.ListMemberSpecs(station, decision.ID{}, 1)
	if err != nil {
		return nil
	}
	page := listing{hasEarlierDisk: len(oldest) > 0 && !oldest[0].ID.CreatedAt().After(request.createdUntil)}
	for index, spec := range specs {
		if spec.ID.CreatedAt().After(request.createdUntil) {
			break
		} else if index == maxScannedRecords || len(page.IDs) == maxListedIDs {
			page.Next = spec.ID
			break
		} else if spec.ExecuteAt().After(request.createdUntil.Add(-catchUpWindow)) || history.HasAlarmCause(spec.ID) {
			page.IDs = append(page.IDs, spec.ID)
		}
		page.hasEarlierDisk = true
	}
	if page.Next.IsZero() && page.hasEarlierDisk {
		alarmed, _ := history.ListAlarmedSpecs(raisedAt, decision.ID{}, 1) // An error must not hold back the recent decisions.
		page.Next = findOlderAlarm(&request, alarmed)
	}
	return encodePage(page)
}

func buildCentreState(view *decision.View, threshold protocol.Level, station fleet.StationID) memberState {
	// A centre has neither the settle period nor the first cutoff. Its substitutes give the same time of execution.
	spec := view.Spec
	spec.SettleAt, spec.CloseAt = spec.Deadline, spec.Deadline
	state := memberState{spec: &spec, threshold: threshold, firstCutoff: findFirstCutoff(&spec, threshold, view.Lead)}
	state.report.Group = view.Group
	if station == spec.ID.Initiator() {
		state.openedBy = view.OpenedBy
	}
	for index, member := range view.Members {
		only, t := protocol.OnlyMember(index), &state.memberStateSets
		t.conflicting |= encodeFlag(slices.Contains(view.ConflictingResultBy, spec.Members[index]), only)
		t.timeUnverified |= encodeFlag(slices.Contains(view.TimeUnverifiedBy, spec.Members[index]), only)
		if member.Status == decision.StatusGo {
			t.savedGo |= only
			t.switched |= encodeFlag(member.Result == decision.ResultSwitched, only)
			t.failed |= encodeFlag(member.Result == decision.ResultFailed, only)
			// Without a result, only the member's own report distinguishes a late execution from none.
			t.missed |= encodeFlag(member.Execution == decision.ExecutionMissed || member.Result != decision.ResultNone && slices.Contains(view.MissedBy, spec.Members[index]), only)
			t.farBelowThreshold |= encodeFlag(member.WasLate, only) // See Record.AddLateMembers.
		}
		// Any other outcome without GO may rest on a disk that lost writes, which only its member can qualify.
		t.savedNoGo |= encodeFlag(member.Status == decision.StatusNoGo && member.Vote != protocol.VoteNone, only)
		if view.Spec.Members[index] != station || !member.Status.IsSaved() {
			continue
		}
		state.echo = &decision.MemberReport{Durable: protocol.Durable{Vote: member.Vote, Level: member.Level, Outcome: protocol.Outcome(member.Status)}}
		if member.Status == decision.StatusGo {
			state.echo.Level, state.echo.Execution = max(member.Level, threshold), member.Execution
		}
	}
	if spec.CutoffSpan > 0 && view.Lead == 0 && state.memberStateSets.savedGo == 0 && state.echo == nil {
		// The members that have reported may lack the first cutoff. Without a threshold, station asks a member for both.
		state.threshold, state.firstCutoff = 0, 0
	}
	return state
}

// findFirstCutoff returns one at which threshold executes lead before the deadline, or zero for a fixed time.
func findFirstCutoff(spec *decision.Spec, threshold protocol.Level, lead time.Duration) time.Duration {
	if spec.CutoffSpan == 0 || threshold == 0 {
		return 0
	}
	record := decision.Record{Spec: *spec, Threshold: threshold}
	return time.Millisecond * time.Duration(1+sort.Search(int(spec.SettleAt.Milliseconds())-1, func(index int) bool {
		record.FirstCutoff = time.Duration(index+1) * time.Millisecond
		return record.GetLead() <= lead
	}))
}

func isSpecFromCentre(spec *decision.Spec) bool { return spec.SettleAt == spec.Deadline }

// getFirstCutoff returns that of the state in terms of spec. One in terms of a centre's spec is sent only with that spec.
func (s *memberState) getFirstCutoff(spec *decision.Spec) time.Duration {
	if s.spec == nil && isSpecFromCentre(spec) {
		return 0 // The conversion needs the member's spec.
	}
	if s.spec == nil || s.firstCutoff == 0 || isSpecFromCentre(s.spec) == isSpecFromCentre(spec) {
		return s.firstCutoff
	}
	sent := decision.Record{Spec: *s.spec, Threshold: s.threshold, FirstCutoff: s.firstCutoff}
	return findFirstCutoff(spec, s.threshold, sent.GetLead())
}

// SetCentres replaces Config.Centres.
func (r *Reconciler) SetCentres(centres []fleet.StationID) { r.config.Centres = centres }

// centreQuestions is a set of reasons to ask the centres. Each causes one request to every centre.
type centreQuestions uint8

const (
	// questionLostState is an outcome or result of this station that the members have not supplied.
	questionLostState centreQuestions = 1 << iota
	// questionCaller is Record.OpenedBy, of which no other member has a copy.
	questionCaller
	// questionGroup is a group or confirmation that the members' answers cannot settle.
	questionGroup
)

// askCentres requests what the members cannot supply. The request outlasts the entry.
func (e *trackedEntry) askCentres(now clock.Now) {
	record, isLost := &e.Latest, e.origin.PredatesLoss(e.GetID())
	isLacking := record.Outcome == protocol.OutcomeNone && (record.Finished || now.Mono >= e.DueAt+lifecycle.AbstainDelay) ||
		record.Result == decision.ResultNone && record.Confirmation != decision.ConfirmationNone && now.Mono >= e.OverdueAt
	isUnsettled := record.Group == protocol.GroupUncertain || record.Confirmation == decision.ConfirmationUnconfirmed && e.progress.unknown != 0
	questions := encodeFlag(isLost && isLacking, questionLostState) | encodeFlag(e.isIdle && isUnsettled, questionGroup) |
		encodeFlag(isLost && record.OpenedBy == "" && e.GetID().Initiator() == e.config.Self, questionCaller)
	if questions&^e.centreQuestions != 0 {
		e.centreQuestions |= questions
		e.queueCentreRequests(now, e.GetID())
	}
}

// askNextCentre adds one centre to a round in which a missing member has long been silent. The centres take turns.
func (e *trackedEntry) askNextCentre(now clock.Now, missing protocol.MemberSet) {
	centres := e.config.Centres
	if len(centres) > 0 && e.Latest.Outcome != protocol.OutcomeNone && now.Mono >= e.askedSince+centreRoundDelay && e.findSilentMembers(missing) != 0 {
		e.centreRoundCount++
		e.queueCentreRequest(now, centres[(e.centreRoundCount+int(e.config.Self))%len(centres)], e.GetID())
	}
}

// awaitOwnReport reports whether a centre may yet return the outcome that this station had saved before its disk loss. The
// members prove only that it was not GO, and it may have been an abstention.
func (e *trackedEntry) awaitOwnReport(now clock.Now) (isAwaiting bool) {
	if e.askCentresForLostWrites(now); e.centreTimeoutAt == 0 {
		e.centreTimeoutAt = now.Mono + ownReportTimeout
	}
	return now.Mono < e.centreTimeoutAt && slices.ContainsFunc(e.config.Centres, func(centre fleet.StationID) bool { return e.isExpectingAnswer(centre, e.GetID()) })
}

func (r *Reconciler) receiveCentreAnswer(now clock.Now, answer *item) {
	id := answer.id
	if e := r.tracked[id]; e != nil && e.centreTimeoutAt != 0 {
		r.retainEntry(now, e)
	}
	if answer.kind != itemState || r.records.IsLive(id) {
		return
	}
	e, _ := r.findEntry(now, id)
	if e == nil || int(answer.state.threshold) > e.Latest.Spec.Rounds {
		return
	}
	record, state := &e.Latest, &answer.state
	for _, set := range state.memberStateSets.listSets() {
		*set &= e.Others | e.Self
	}
	if state.report.Group == protocol.GroupNone {
		// A centre of 0.5.0 omits the group, and the other members' missed and timeUnverified. Their switched alone would hide those alarms.
		state.memberStateSets.switched &= e.Self
	}
	if r.checkForLostWrites(now, record, state) {
		r.retainEntry(now, e)
	}
	if r.origin.PredatesLoss(id) {
		r.restoreFromCentre(now, e, state)
	}
	e.addUnverifiedTimerMembers(record.GetUnreported() & (state.memberStateSets.switched | state.memberStateSets.failed))
	isChanged := mergeMemberStateSets(record, &state.memberStateSets)
	if lifecycle.IsGroupKnown(state.report.Group) && !lifecycle.IsGroupKnown(record.Group) {
		record.Group, record.WasUncertain, isChanged = state.report.Group, record.WasUncertain || record.Group == protocol.GroupUncertain, true
	}
	if isChanged {
		e.MarkDirty()
		e.reopenRecord(now)
	}
	if e.HasPendingWrite() {
		r.retainEntry(now, e)
	}
}

// restoreFromCentre fills what a disk loss has removed from the station's own part of the record.
func (r *Reconciler) restoreFromCentre(now clock.Now, e *trackedEntry, state *memberState) {
	record := &e.Latest
	record.Threshold = cmp.Or(record.Threshold, state.threshold)
	r.adoptFirstCutoff(now, e, state.getFirstCutoff(&record.Spec))
	if record.OpenedBy == "" && state.openedBy != "" {
		record.OpenedBy = state.openedBy
		e.MarkDirty()
	}
	if state.echo != nil && restoreFromEcho(record, state.echo) {
		// Members that know of the group's NO-GO have not waited for this outcome.
		e.lackOutcome |= encodeFlag(inferGroup(record, e.config.Self) != protocol.GroupAllNoGo, e.Others)
		e.MarkDirty()
		e.reopenRecord(now)
	}
}
