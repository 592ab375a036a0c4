package action_test

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// This file has the state of the search, in a form that is small and comparable, and converts it to the types of the package.

const (
	maxStations      = 4
	maxAttempts      = 3
	maxCancellations = 2
	maxRefusals      = 2
)

// indexSet holds indexes of stations, attempts or cancellations.
type indexSet uint8

func onlyIndex(index int) indexSet         { return 1 << index }
func (s indexSet) hasIndex(index int) bool { return s&onlyIndex(index) != 0 }

func (s indexSet) listStations() (stations []fleet.StationID) {
	for index := range protocol.MemberSet(s).Indexes() {
		stations = append(stations, fleet.StationID(index+1))
	}
	return stations
}

func (s indexSet) listCancellations() (ids []decision.CancellationID) {
	for index := range protocol.MemberSet(s).Indexes() {
		ids = append(ids, decision.CancellationID{byte(index)})
	}
	return ids
}

// knowledge is an action.State without the statuses below action.StatusSwitched. Every node may use those as soon as they hold,
// which only adds behaviours, since they permit what an open attempt forbids.
type knowledge struct {
	attempts, cancellations indexSet
	// evidence is the attempts with late evidence of a switch.
	evidence indexSet
	closed   uint8
	// refusal is the ID for the key of the requests with bounds.refusedNumber.
	refusal uint8
	// firstGroups has indexes of search.listFirstGroups.
	firstGroups indexSet
}

// attemptFacts is the global view of an attempt. Its group is empty until it is opened.
type attemptFacts struct {
	group, listed, failedBy indexSet
	number, refusal         uint8
	firstGroups             indexSet
	status                  action.Status
	endings                 action.Endings
}

type allFacts [maxAttempts]attemptFacts

// request can reach any member of its group, at any time and any number of times.
type request struct {
	number        uint8
	group, listed indexSet
	// known is the cancellations that the caller knew of, and refusal the refusal that it names.
	known   indexSet
	refusal uint8
	// firstGroups has the group of the first request that this one repeats or retries.
	firstGroups indexSet
}

// roundState is an action.Round. Of a reply it keeps what a verdict can depend on.
type roundState struct {
	isRunning       bool
	initial, merged knowledge
	// subject is the index of the attempt that the call names.
	subject uint8
	// named is the members of a refused request.
	named indexSet
	// replaced is those of replied whose disk was a known replacement.
	replied, replaced indexSet
	repliedClosed     [maxStations]uint8
}

type attemptProgress struct {
	request   request
	initiator uint8
	opening   roundState
	// isInvited means that the opening call has succeeded, and committed is the members that have claimed level 0.
	isInvited bool
	committed indexSet
	// hasGo is the truth, which attemptFacts.status may deny under a weakened rule.
	hasGo bool
	// followsEvidence means that evidence which must stop the attempt existed at its opening.
	followsEvidence bool
}

// callState is a caller's question, and after success what the answer has ruled out.
type callState struct {
	roundState
	hasSucceeded bool
	// covered is attempts, and closedNumber their numbers.
	covered      indexSet
	closedNumber uint8
	// refusedGroup is that of a refused request. A send from before its answer names at most earlierRefusal.
	refusedGroup   indexSet
	earlierRefusal uint8
}

type world struct {
	facts    allFacts
	progress [maxAttempts]attemptProgress
	stations [maxStations]knowledge

	cancellations [maxCancellations]callState
	read          callState
	refusals      [maxRefusals]callState
	// highestRefusal is the highest ID that a station has saved, and so that a caller can know.
	highestRefusal uint8

	attemptCount uint8
	// lostDisk has at most one station, which lost the first lostAttemptCount attempts.
	lostDisk         indexSet
	lostAttemptCount uint8
	// witness is the member with late evidence of a switch, and isEvidenceUnresolved means that it preceded any resolution.
	witness              indexSet
	isEvidenceUnresolved bool
}

var searchEpoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func (s *search) makeID(index int) decision.ID {
	var suffix [decision.IDRandomBytes]byte
	if !s.isKeyless {
		suffix = decision.DeriveIDSuffix(fmt.Sprint("key-", index), suffix)
	}
	return decision.NewID(searchEpoch.Add(time.Duration(index+1)*time.Second), 1, suffix)
}

func (s *search) listFirstGroups() []indexSet {
	return slices.DeleteFunc([]indexSet{s.firstGroup, s.otherFirstGroup}, func(group indexSet) bool { return group == 0 })
}

func (s *search) buildAttempt(facts *allFacts, index int) action.Attempt {
	fact := &facts[index]
	return action.Attempt{
		ID: s.ids[index], Number: int(fact.number), Listed: decision.ListRefusal(fact.listed.listCancellations(), decision.RefusalID(fact.refusal)), Members: fact.group.listStations(), Rounds: 10,
		Status: fact.status, Endings: fact.endings, FailedBy: protocol.MemberSet(fact.failedBy),
	}
}

func (s *search) buildState(facts *allFacts, known knowledge) action.State {
	state := action.State{Closed: int(known.closed)}
	for index, group := range s.listFirstGroups() {
		if known.firstGroups.hasIndex(index) || s.otherFirstGroup == 0 {
			state.Merge(action.State{FirstGroups: []decision.FirstGroup{{Members: group.listStations()}}})
		}
	}
	// Each attempt has its own key here, so one refusal stands for those of all attempts of the request.
	for index := -1; index < maxAttempts && known.refusal > 0; index++ {
		if index < 0 || facts[index].number == s.refusedNumber {
			state.Merge(action.State{Refusals: []action.Refusal{{Key: s.makeID(index).GetKeyDigest(), ID: decision.RefusalID(known.refusal)}}})
		}
	}
	for index := range protocol.MemberSet(known.attempts | known.evidence).Indexes() {
		attempt := s.buildAttempt(facts, index)
		if known.evidence.hasIndex(index) {
			attempt.Status = action.StatusSwitched
		}
		state.Attempts = append(state.Attempts, attempt)
	}
	for _, id := range known.cancellations.listCancellations() {
		state.Cancellations = append(state.Cancellations, decision.ActionCancellation{ID: id})
	}
	return state
}

func (s *search) summarizeState(state *action.State) knowledge {
	known := knowledge{closed: uint8(state.Closed), refusal: uint8(state.FindRefusal(s.makeID(-1).GetKeyDigest()))}
	for index, group := range s.listFirstGroups() {
		if s.otherFirstGroup != 0 && slices.ContainsFunc(state.FirstGroups, func(held decision.FirstGroup) bool { return slices.Equal(held.Members, group.listStations()) }) {
			known.firstGroups |= onlyIndex(index)
		}
	}
	for index, id := range s.ids {
		attempt, isFound := state.FindAttempt(id)
		if isFound {
			known.attempts |= onlyIndex(index)
		}
		if attempt.Status == action.StatusSwitched {
			known.evidence |= onlyIndex(index)
		}
	}
	for _, cancellation := range state.Cancellations {
		known.cancellations |= onlyIndex(int(cancellation.ID[0]))
	}
	return known
}

// getCached calls compute once for each key.
func getCached[K comparable, V any](cache *map[K]V, key K, compute func() V) V {
	value, isCached := (*cache)[key]
	if !isCached {
		if *cache == nil {
			*cache = map[K]V{}
		}
		value = compute()
		(*cache)[key] = value
	}
	return value
}

type mergeKey struct {
	facts          allFacts
	held, received knowledge
}

func (s *search) mergeKnowledge(w *world, held, received knowledge) knowledge {
	return getCached(&s.merges, mergeKey{w.facts, held, received}, func() knowledge {
		state := s.buildState(&w.facts, held)
		state.Merge(s.buildState(&w.facts, received))
		return s.summarizeState(&state)
	})
}

// summarizeKnowledge returns the reply of a station with held to the request sent.
func (s *search) summarizeKnowledge(w *world, held, sent knowledge) knowledge {
	return getCached(&s.summaries, mergeKey{w.facts, held, sent}, func() knowledge {
		state, request := s.buildState(&w.facts, held), s.buildState(&w.facts, sent)
		return s.summarizeState(new(state.Summarize(&request)))
	})
}

type predicateKey struct {
	facts     allFacts
	known     knowledge
	index     uint8
	isOpening bool
}

func (s *search) isRunnable(w *world, known knowledge, index int, isOpening bool) bool {
	return getCached(&s.predicates, predicateKey{w.facts, known, uint8(index), isOpening}, func() bool {
		state, attempt := s.buildState(&w.facts, known), s.buildAttempt(&w.facts, index)
		if isOpening {
			return state.FindOpeningObstacle(attempt.ID.GetKeyDigest(), &decision.Lineage{Number: attempt.Number, Listed: attempt.Listed}).Cause == action.CauseNone
		}
		// The member need not have heard how the attempt itself has ended.
		for stateIndex := range state.Attempts {
			if state.Attempts[stateIndex].ID == attempt.ID {
				state.Attempts[stateIndex].Status = action.StatusOpen
			}
		}
		return state.FindObstacle(attempt).Cause == action.CauseNone
	})
}

type roundKind uint8

const (
	retryRound roundKind = iota
	cancellationRound
	readRound
	refusalRound
)

type verdictKey struct {
	facts            allFacts
	round            roundState
	kind             roundKind
	lostAttemptCount uint8
}

type verdict struct {
	isSuccess bool
	// closed is that of the round after the verdict.
	closed uint8
	// nextRefusal is the ID that a refusal would get.
	nextRefusal uint8
}

func (s *search) buildRound(w *world, state *roundState) *action.Round {
	initial := s.buildState(&w.facts, state.initial)
	for index := range initial.Attempts {
		initial.Attempts[index].Status, initial.Attempts[index].Endings = action.StatusOpen, 0
	}
	round := action.NewRound(initial, state.named.listStations(), nil)
	for index := range protocol.MemberSet(state.replied).Indexes() {
		reply := action.Reply{State: s.buildState(&w.facts, state.initial)}
		reply.State.Closed = int(state.repliedClosed[index])
		if state.replaced.hasIndex(index) {
			reply.LostBefore = searchEpoch.Add(time.Duration(w.lostAttemptCount) * time.Second)
		}
		round.AddReply(fleet.StationID(index+1), reply)
	}
	round.State.Merge(s.buildState(&w.facts, state.merged))
	round.State.Merge(s.buildState(&w.facts, state.initial))
	return round
}

// judgeRound judges at the timeout, when a round has the fewest reasons to wait.
func (s *search) judgeRound(w *world, kind roundKind, state roundState) verdict {
	return getCached(&s.verdicts, verdictKey{w.facts, state, kind, w.lostAttemptCount}, func() (result verdict) {
		distorted := *w
		s.distortRound(&distorted, kind, &state)
		round, subject := s.buildRound(&distorted, &state), s.ids[state.subject]
		var maySwitch decision.ID
		var err error
		switch kind {
		case retryRound:
			err = round.JudgeRetry(subject, action.RoundTimeout)
		case cancellationRound:
			_, err = round.JudgeCancellation(decision.CancellationID{byte(bits.TrailingZeros8(uint8(state.initial.cancellations)))}, subject, action.RoundTimeout)
			if refusal, isRefusal := errors.AsType[*decision.Error](err); isRefusal && len(refusal.ConfirmedBy) > 0 && s.weakened == incompleteCancellationSucceeds {
				err = nil
			}
		case readRound:
			maySwitch, err = round.JudgeRead(subject, action.RoundTimeout)
		case refusalRound:
			maySwitch, err = round.JudgeRefusal(action.RoundTimeout)
			result.nextRefusal = uint8(round.State.NewRefusal(decision.KeyDigest{}, 1).ID)
		}
		result.isSuccess, result.closed = err == nil && maySwitch.IsZero(), uint8(round.State.Closed)
		return result
	})
}

const everyStation = indexSet(1<<maxStations - 1)

// normalize forgets void attempts wherever no rule tells them from absent ones, which joins equivalent worlds.
func (w *world) normalize() {
	var void indexSet
	for index := range int(w.attemptCount) {
		if w.facts[index].status.IsVoid() {
			void |= onlyIndex(index)
		}
	}
	forget := func(known *knowledge) { known.attempts &^= void }
	for index := range w.stations {
		forget(&w.stations[index])
	}
	for index := range w.progress {
		forget(&w.progress[index].opening.merged)
	}
	for _, call := range [...]*callState{&w.cancellations[0], &w.cancellations[1], &w.read, &w.refusals[0], &w.refusals[1]} {
		forget(&call.merged)
	}
}
