package action_test

import (
	"math/bits"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// This file has the steps of the search. None is ever forced, so any message can be lost, delayed or duplicated, and any process
// can restart. Each rule is a call of the package, and a weakened rule distorts the input of that call.

// step is formatted only for a counterexample.
type step struct {
	format        string
	first, second int
}

type emitStep func(next *world, taken step)

func (s *search) listSteps(w *world, emit emitStep) {
	s.openAttempts(w, emit)
	for index := range int(w.attemptCount) {
		s.advanceOpening(w, index, emit)
		s.advanceDecision(w, index, emit)
		s.reportResults(w, index, emit)
	}
	for index := range s.cancellationLimit {
		s.advanceCancellation(w, index, emit)
	}
	if s.hasRead {
		s.advanceRead(w, emit)
	}
	for index := range s.refusalLimit {
		s.advanceRefusal(w, index, emit)
	}
	s.loseDisk(w, emit)
}

// listRequests has the first requests, and a retry of any attempt that names any of the cancellations so far. A request with
// the refused key names any of its refusals so far, or none: the latter may have been sent at any time.
func (s *search) listRequests(w *world) (requests []request) {
	addRequest := func(added request) {
		for ; added.refusal == 0 || added.number == s.refusedNumber && added.refusal <= w.highestRefusal; added.refusal++ {
			if !slices.Contains(requests, added) {
				requests = append(requests, added)
			}
		}
	}
	for index, group := range s.listFirstGroups() {
		if s.otherFirstGroup != 0 {
			addRequest(request{number: 1, group: group, firstGroups: onlyIndex(index)})
		} else if !s.isKeyless || w.attemptCount == 0 {
			addRequest(request{number: 1, group: group})
		}
	}
	var started indexSet
	for index, cancellation := range w.cancellations {
		if cancellation.isRunning || cancellation.hasSucceeded {
			started |= onlyIndex(index)
		}
	}
	for index, previous := range w.facts[:w.attemptCount] {
		for _, group := range s.retryGroups {
			for named := range started + 1 {
				addRequest(request{number: previous.number + 1, group: group, listed: previous.listed | named, known: w.progress[index].request.known | named, firstGroups: previous.firstGroups})
			}
		}
	}
	return requests
}

func (s *search) openAttempts(w *world, emit emitStep) {
	index := int(w.attemptCount)
	if index == s.attemptLimit {
		return
	}
	for _, received := range s.listRequests(w) {
		for initiator := range protocol.MemberSet(received.group).Indexes() {
			next, isRetry := *w, received.number > 1
			fact, known := &next.facts[index], &next.stations[initiator]
			*fact = attemptFacts{group: received.group, number: received.number, listed: received.listed, refusal: received.refusal, firstGroups: received.firstGroups}
			if isRetry && s.weakened == retryTakesNextFreeNumber {
				fact.number = max(fact.number, known.closed+1)
			} else if isRetry && s.weakened == retryListsWhatItsInitiatorHolds {
				fact.listed |= known.cancellations
			} else if s.weakened == requestNamesWhatItsInitiatorHolds {
				fact.refusal = known.refusal
			}
			if !s.isRunnable(&next, *known, index, true) {
				continue
			}
			own := next.getAttemptKnowledge(index)
			*known, next.attemptCount = s.mergeKnowledge(&next, *known, own), w.attemptCount+1
			next.progress[index] = attemptProgress{request: received, isInvited: true, followsEvidence: w.isEvidenceUnresolved || w.witness&received.group != 0}
			if progress := &next.progress[index]; isRetry && s.weakened != retryRunsNoRound {
				progress.isInvited, progress.initiator, progress.opening = false, uint8(initiator), roundState{isRunning: true, initial: own, subject: uint8(index)}
				s.deliverRound(&next, &progress.opening, initiator)
			}
			emit(&next, step{"station %d opens an attempt with the group %04b", initiator, int(received.group)})
		}
	}
}

// getAttemptKnowledge returns what the spec of an attempt implies.
func (w *world) getAttemptKnowledge(index int) knowledge {
	return knowledge{attempts: onlyIndex(index), firstGroups: w.facts[index].firstGroups}
}

// deliverRound has station merge the state of round, and reply. A round sends no more than its question: the rest would only forbid more.
func (s *search) deliverRound(w *world, round *roundState, station int) {
	sent := round.initial
	sent.closed = round.merged.closed
	reply := s.mergeKnowledge(w, w.stations[station], sent)
	switch saved := &w.stations[station]; s.weakened {
	case replyPrecedesSync:
	case readSavesNoNumber:
		*saved, saved.closed = reply, 0
	default:
		*saved = reply
	}
	reply, w.highestRefusal = s.summarizeKnowledge(w, reply, sent), max(w.highestRefusal, reply.refusal)
	if s.weakened != roundIgnoresReplies {
		round.merged = s.mergeKnowledge(w, round.merged, reply)
	}
	round.replied, round.repliedClosed[station] = round.replied|onlyIndex(station), reply.closed
	if w.lostDisk.hasIndex(station) && s.diskLoss == detectedLoss && s.weakened != replacedDiskCounts {
		round.replaced |= onlyIndex(station)
	}
}

// deliverMessages emits each delivery of a message of the round that getRound selects, with its reply and without.
func (s *search) deliverMessages(w *world, getRound func(*world) *roundState, name string, emit emitStep) {
	for station := range s.stationCount {
		next := *w
		s.deliverRound(&next, getRound(&next), station)
		if getRound(w).isRunning {
			emit(&next, step{name, station, 1})
		}
		*getRound(&next) = *getRound(w)
		emit(&next, step{name, station, 0})
	}
}

func (s *search) advanceOpening(w *world, index int, emit emitStep) {
	opening := w.progress[index].opening
	if opening.initial.attempts == 0 {
		return
	}
	s.deliverMessages(w, func(w *world) *roundState { return &w.progress[index].opening }, "station %d gets a retry's round; replies: %d", emit)
	if opening.isRunning && s.judgeRound(w, retryRound, opening).isSuccess {
		next := *w
		progress := &next.progress[index]
		progress.isInvited, progress.initiator, progress.opening = true, 0, roundState{initial: opening.initial}
		emit(&next, step{"the opening of attempt %d with number %d succeeds", index, int(w.facts[index].number)})
	}
}

// advanceDecision abstracts the levels. An attempt can get GO once every member has claimed level 0, and until then it can be
// proven all_no_go. An uncertain one does neither.
func (s *search) advanceDecision(w *world, index int, emit emitStep) {
	fact, progress := w.facts[index], w.progress[index]
	if fact.status == action.StatusOpen {
		for _, endings := range s.endings {
			next := *w
			next.facts[index].status, next.facts[index].endings = action.StatusNoGo, endings
			next.progress[index] = attemptProgress{request: progress.request}
			emit(&next, step{"attempt %d is proven all_no_go, with endings %04b", index, int(endings)})
		}
	}
	if s.weakened == replacedDiskVetoes && progress.isInvited && w.lostDisk&fact.group != 0 {
		next := *w
		next.facts[index].status = action.StatusNoGo
		emit(&next, step{"the replaced disk in %04b vetoes attempt %d", int(w.lostDisk), index})
	}
	if !progress.isInvited || progress.hasGo {
		return
	}
	for station := range protocol.MemberSet(fact.group &^ progress.committed).Indexes() {
		if s.isRunnable(w, s.distortVote(w.stations[station], index), index, false) {
			next := *w
			next.stations[station] = s.mergeKnowledge(w, w.stations[station], w.getAttemptKnowledge(index))
			next.progress[index].committed |= onlyIndex(station)
			emit(&next, step{"station %d votes yes in attempt %d, and claims level 0", station, index})
		}
	}
	if progress.committed == fact.group {
		next := *w
		next.progress[index].hasGo = true
		if fact.status == action.StatusOpen {
			next.facts[index].status = action.StatusGo
		}
		emit(&next, step{"attempt %d with number %d has GO", index, int(fact.number)})
	}
}

// reportResults lets an attempt with GO fail, be resolved, and turn out to have switched all the same.
func (s *search) reportResults(w *world, index int, emit emitStep) {
	fact := w.facts[index]
	if !s.hasFailures || !w.progress[index].hasGo {
		return
	}
	memberCount := bits.OnesCount8(uint8(fact.group))
	// After a split only some members had GO.
	for _, failedBy := range []indexSet{onlyIndex(memberCount) - 1, onlyIndex(memberCount - 1)} {
		if next := *w; fact.status == action.StatusGo {
			next.facts[index].status, next.facts[index].failedBy = action.StatusFailed, failedBy
			emit(&next, step{"attempt %d fails at its members %04b", index, int(failedBy)})
		}
	}
	if w.witness != 0 || fact.status == action.StatusGo {
		return
	}
	next := *w
	next.facts[index].status = action.StatusResolved
	emit(&next, step{"an operator resolves attempt %d with number %d", index, int(fact.number)})
	for memberIndex := range protocol.MemberSet(fact.failedBy).Indexes() {
		next, station := *w, int(fact.group.listStations()[memberIndex]-1)
		next.stations[station] = s.mergeKnowledge(w, w.stations[station], knowledge{evidence: onlyIndex(index)})
		next.witness, next.isEvidenceUnresolved = onlyIndex(station), fact.status == action.StatusFailed
		emit(&next, step{"station %d gets late evidence that attempt %d has switched", station, index})
	}
}

func (s *search) advanceCancellation(w *world, index int, emit emitStep) {
	call := &w.cancellations[index]
	if call.initial.cancellations == 0 {
		for subject := range int(w.attemptCount) {
			if next := *w; index == 0 || w.cancellations[index-1].initial.cancellations != 0 {
				next.cancellations[index].roundState = roundState{isRunning: true, initial: w.getAttemptKnowledge(subject), subject: uint8(subject)}
				next.cancellations[index].initial.cancellations = onlyIndex(index)
				emit(&next, step{"a caller starts cancellation %d, of attempt %d", index, subject})
			}
		}
		return
	}
	s.deliverMessages(w, func(w *world) *roundState { return &w.cancellations[index].roundState }, "station %d gets a cancellation; replies: %d", emit)
	if !call.isRunning {
		return
	}
	if next := *w; s.judgeRound(w, cancellationRound, call.roundState).isSuccess {
		next.cancellations[index] = callState{roundState: roundState{initial: call.initial}, hasSucceeded: true}
		emit(&next, step{"cancellation %d of attempt %d succeeds", index, int(call.subject)})
	}
}

// selectAttempts returns those for which isSelected holds.
func (w *world) selectAttempts(isSelected func(*attemptProgress) bool) (selected indexSet) {
	for index := range int(w.attemptCount) {
		if isSelected(&w.progress[index]) {
			selected |= onlyIndex(index)
		}
	}
	return selected
}

func (s *search) advanceRead(w *world, emit emitStep) {
	call := &w.read
	if call.initial.attempts == 0 {
		for subject, fact := range w.facts[:w.attemptCount] {
			if next := *w; fact.status.IsVoid() {
				next.read = callState{roundState: roundState{isRunning: true, initial: w.getAttemptKnowledge(subject), subject: uint8(subject)}, closedNumber: fact.number}
				next.read.covered = w.selectAttempts(func(p *attemptProgress) bool { return p.isInvited })
				emit(&next, step{"a caller reads the action of attempt %d with number %d", subject, int(fact.number)})
			}
		}
		return
	}
	s.deliverMessages(w, func(w *world) *roundState { return &w.read.roundState }, "station %d gets the read; replies: %d", emit)
	if !call.isRunning {
		return
	}
	next, result := *w, s.judgeRound(w, readRound, call.roundState)
	if next.read.merged.closed = result.closed; result.isSuccess {
		next.read.roundState, next.read.hasSucceeded = roundState{initial: call.initial, merged: knowledge{closed: result.closed}}, true
		emit(&next, step{"the read of attempt %d answers may_switch false, with %d closed", int(call.subject), int(result.closed)})
	} else {
		emit(&next, step{"the read of attempt %d closes number %d", int(call.subject), int(result.closed)})
	}
}

// advanceRefusal refuses one request, and then the same again.
func (s *search) advanceRefusal(w *world, index int, emit emitStep) {
	call := &w.refusals[index]
	if call.refusedGroup == 0 {
		for _, refused := range s.listRequests(w) {
			if next := *w; refused.number == s.refusedNumber && (index == 0 || refused.group == w.refusals[0].refusedGroup) {
				next.refusals[index] = callState{roundState: roundState{isRunning: true, named: refused.group}, refusedGroup: refused.group, earlierRefusal: w.highestRefusal}
				next.refusals[index].covered = w.selectAttempts(func(p *attemptProgress) bool { return p.hasGo })
				emit(&next, step{"a node prepares to refuse a request with number %d and the group %04b", int(refused.number), int(refused.group)})
			}
		}
		return
	}
	s.deliverMessages(w, func(w *world) *roundState { return &w.refusals[index].roundState }, "station %d gets the refusal's round; replies: %d", emit)
	if !call.isRunning {
		return
	}
	next, result := *w, s.judgeRound(w, refusalRound, call.roundState)
	switch advanced := &next.refusals[index]; {
	case !result.isSuccess:
	case call.initial.refusal == 0 && s.weakened != refusalIsNotSaved:
		if s.weakened == refusalReusesItsID {
			result.nextRefusal = 1
		}
		advanced.roundState = roundState{isRunning: true, named: call.named, initial: knowledge{refusal: result.nextRefusal}}
		emit(&next, step{"call %d starts to save refusal %d", index, int(result.nextRefusal)})
	default:
		advanced.roundState, advanced.hasSucceeded = roundState{}, true
		emit(&next, step{"call %d answers with refusal %d", index, int(call.initial.refusal)})
	}
}

// loseDisk lets the station still join earlier attempts, which the engine forbids, so no result depends on that rule or its clocks.
func (s *search) loseDisk(w *world, emit emitStep) {
	for station := 0; station < s.stationCount && s.diskLoss != noLoss && w.lostDisk == 0; station++ {
		next := *w
		next.stations[station], next.lostDisk, next.lostAttemptCount = knowledge{}, onlyIndex(station), w.attemptCount
		for index := range next.progress {
			if progress := &next.progress[index]; progress.opening.isRunning && int(progress.initiator) == station {
				progress.initiator, progress.opening = 0, roundState{initial: progress.opening.initial}
			}
		}
		emit(&next, step{"station %d loses its disk after %d attempts", station, int(w.attemptCount)})
	}
}

func (s *search) distortVote(known knowledge, index int) knowledge {
	switch s.weakened {
	case voteIgnoresClosed:
		known.closed = 0
	case voteIgnoresCancellations:
		known.cancellations = 0
	case voteIgnoresRefusals:
		known.refusal = 0
	case voteIgnoresOtherAttempts:
		known.attempts &= onlyIndex(index)
	case rulesIgnoreEvidence:
		known.evidence = 0
	}
	return known
}

func (s *search) distortRound(w *world, kind roundKind, round *roundState) {
	addReplies := func(stations indexSet) {
		for station := range protocol.MemberSet(stations &^ round.replied).Indexes() {
			round.repliedClosed[station] = slices.Max(round.repliedClosed[:])
		}
		round.replied |= stations
	}
	replyCount, groupSize := bits.OnesCount8(uint8(round.replied&s.firstGroup)), bits.OnesCount8(uint8(s.firstGroup))
	switch {
	case s.weakened == oneMemberIsAQuorum && replyCount > 0, s.weakened == anyHalfIsAQuorum && 2*replyCount >= groupSize:
		addReplies(s.firstGroup)
	case s.weakened == intactLowerIDIsAQuorum && round.replaced != 0:
		round.replied &^= round.replaced
	case s.weakened == intactLowerIDIsAQuorum && round.replied.hasIndex(0):
		addReplies(s.firstGroup)
	case s.weakened == quorumStandsForAllMembers && 2*replyCount > groupSize:
		addReplies(everyStation)
	case s.weakened == answerIgnoresAttempts && kind != retryRound:
		round.merged.attempts = 0
	case s.weakened == rulesIgnoreEvidence:
		round.merged.evidence = 0
	}
	for index := range w.facts {
		if fact := &w.facts[index]; s.weakened == failedIsVoid && fact.status == action.StatusFailed {
			fact.status = action.StatusNoGo
		}
	}
}
