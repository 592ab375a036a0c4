package action_test

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

var isLarge = flag.Bool("large", false, "also run the searches that take minutes and gigabytes")

// violation names a broken guarantee. GO counts as a switch until the attempt has failed.
type violation string

const (
	noViolation           violation = ""
	switchedTwice         violation = "G1: two attempts switch"
	switchedAfterEvidence violation = "G1: an attempt switches that was opened after late evidence of another"
	switchedAfterCancel   violation = "G2: an attempt switches despite a cancellation"
	switchedAfterDenial   violation = "G3: an attempt switches despite may_switch false"
	switchedAfterRefusal  violation = "G4: an attempt switches despite a refusal"
)

// weakening removes a rule, or asks for more than the rules promise.
type weakening string

const (
	voteIgnoresClosed                 weakening = "a vote ignores closed"
	voteIgnoresCancellations          weakening = "a vote ignores cancellations"
	voteIgnoresOtherAttempts          weakening = "a vote ignores other attempts"
	rulesIgnoreEvidence               weakening = "late evidence stops nothing"
	retryTakesNextFreeNumber          weakening = "a delayed retry takes the next free number"
	retryListsWhatItsInitiatorHolds   weakening = "a retry lists the cancellations that its initiator holds"
	retryRunsNoRound                  weakening = "a retry opens without a round"
	roundIgnoresReplies               weakening = "a round does not merge its replies"
	replyPrecedesSync                 weakening = "a station replies and does not save"
	readSavesNoNumber                 weakening = "a station does not save closed"
	oneMemberIsAQuorum                weakening = "one member is a quorum"
	intactLowerIDIsAQuorum            weakening = "the lower ID of a pair is a quorum, and a replaced disk never counts"
	anyHalfIsAQuorum                  weakening = "any half is a quorum"
	quorumStandsForAllMembers         weakening = "a quorum stands for all members"
	replacedDiskCounts                weakening = "a replaced disk counts as intact"
	replacedDiskVetoes                weakening = "a replaced disk vetoes an attempt that it lacks"
	answerIgnoresAttempts             weakening = "an answer ignores attempts that are not void"
	failedIsVoid                      weakening = "a round takes failed for void"
	voteIgnoresRefusals               weakening = "a vote ignores refusals"
	refusalIsNotSaved                 weakening = "a refusal takes one round"
	refusalReusesItsID                weakening = "a second refusal has the ID of the first"
	requestNamesWhatItsInitiatorHolds weakening = "a delayed send names the refusal that its initiator holds"
	incompleteCancellationSucceeds    weakening = "a cancellation without a quorum succeeds"

	disjointGroupsExcludeEachOther weakening = "attempts of two first groups must exclude each other without a shared member"
)

// goal is a useful outcome. Reaching it shows that the guarantees do not hold only because nothing switches.
type goal string

const (
	smallerGroupSwitches goal = "a retry switches without a member"
	switchFollowsCancel  goal = "a retry switches after a cancellation"
	switchFollowsDenial  goal = "a retry switches after may_switch false"
	switchFollowsRefusal goal = "a repeat switches after a refusal"
	switchFollowsLoss    goal = "a retry switches after a disk loss"
	switchFollowsFailure goal = "a retry switches after a failed attempt"
	otherGroupSwitches   goal = "an attempt of the second first group switches"
)

type diskLoss uint8

const (
	noLoss diskLoss = iota
	detectedLoss
	undetectedLoss
)

// bounds limits one search. A group of one station gives disjoint groups with few stations.
type bounds struct {
	// otherFirstGroup, unless empty, is a second group with which the first request's key is sent.
	firstGroup, otherFirstGroup                   indexSet
	retryGroups                                   []indexSet
	attemptLimit, cancellationLimit, refusalLimit int
	// refusedNumber is that of the request that is refused.
	refusedNumber        uint8
	hasRead, hasFailures bool
	// withdrawals is the endings that an attempt may have beside a cancellation.
	withdrawals action.Endings
	isKeyless   bool
	diskLoss    diskLoss
	weakened    weakening
}

type search struct {
	bounds
	stationCount      int
	ids               [maxAttempts]decision.ID
	endings           []action.Endings
	merges, summaries map[mergeKey]knowledge
	predicates        map[predicateKey]bool
	verdicts          map[verdictKey]verdict
}

type searchResult struct {
	stateCount int
	violation  violation
	trace      string
	goals      map[goal]bool
}

func (s *search) findViolation(w *world) violation {
	var switched []*attemptFacts
	for index, progress := range w.progress[:w.attemptCount] {
		fact := &w.facts[index]
		if !progress.hasGo || fact.status == action.StatusResolved {
			continue
		}
		switch {
		case progress.followsEvidence:
			return switchedAfterEvidence
		case w.read.hasSucceeded && (progress.request.number <= w.read.closedNumber || w.read.covered.hasIndex(index)):
			return switchedAfterDenial
		case slices.ContainsFunc(w.refusals[:], func(call callState) bool {
			sent := &progress.request
			return call.hasSucceeded && (call.covered.hasIndex(index) || sent.number == s.refusedNumber && sent.group == call.refusedGroup && sent.refusal <= call.earlierRefusal)
		}):
			return switchedAfterRefusal
		case fact.status == action.StatusFailed:
			continue
		}
		for cancellation, call := range w.cancellations {
			if call.hasSucceeded && !progress.request.known.hasIndex(cancellation) {
				return switchedAfterCancel
			}
		}
		if slices.ContainsFunc(switched, func(other *attemptFacts) bool {
			return other.firstGroups == fact.firstGroups || other.group&fact.group != 0 || s.weakened == disjointGroupsExcludeEachOther
		}) {
			return switchedTwice
		}
		switched = append(switched, fact)
	}
	return noViolation
}

func (s *search) recordGoals(w *world, reached map[goal]bool) {
	record := func(name goal, isReached bool) {
		if isReached {
			reached[name] = true
		}
	}
	for index, fact := range w.facts[:w.attemptCount] {
		if fact.status == action.StatusGo {
			record(smallerGroupSwitches, s.firstGroup&^fact.group != 0)
			record(switchFollowsCancel, w.cancellations[0].hasSucceeded)
			record(otherGroupSwitches, fact.firstGroups.hasIndex(1))
			record(switchFollowsDenial, w.read.hasSucceeded)
			record(switchFollowsRefusal, w.refusals[max(s.refusalLimit, 1)-1].hasSucceeded)
			record(switchFollowsLoss, fact.number > 1 && w.lostDisk&fact.group != 0 && int(w.lostAttemptCount) <= index)
			record(switchFollowsFailure, w.facts[0].status == action.StatusFailed)
		}
	}
}

// runSearch is breadth first, so its counterexample is a shortest one. It tells worlds apart by 64-bit hashes: with n worlds,
// it misses one with a probability of about n*n/2^65.
func runSearch(limits bounds) searchResult {
	s := &search{bounds: limits, stationCount: bits.Len8(uint8(slices.Max(append([]indexSet{limits.firstGroup, limits.otherFirstGroup}, limits.retryGroups...))))}
	for index := range s.ids {
		s.ids[index] = s.makeID(index)
	}
	// A cancellation is the ending that lets the most rounds succeed.
	s.endings = slices.DeleteFunc([]action.Endings{action.EndedAsCancelled, s.withdrawals & action.EndedAsDuplicate, s.withdrawals & action.EndedAsRefused},
		func(endings action.Endings) bool { return endings == 0 })
	seed, result := maphash.MakeSeed(), searchResult{goals: map[goal]bool{}}
	parents := map[uint64]uint64{maphash.Comparable(seed, world{}): 0}
	for frontier := []world{{}}; len(frontier) > 0 && result.violation == noViolation; {
		var nextFrontier []world
		for index := 0; index < len(frontier) && result.violation == noViolation; index++ {
			current := &frontier[index]
			currentHash := maphash.Comparable(seed, *current)
			s.listSteps(current, func(emitted *world, _ step) {
				next := *emitted
				if next.normalize(); next == *current || result.violation != noViolation {
					return
				}
				hash := maphash.Comparable(seed, next)
				if _, isVisited := parents[hash]; isVisited {
					return
				}
				parents[hash], nextFrontier = currentHash, append(nextFrontier, next)
				s.recordGoals(&next, result.goals)
				if result.violation = s.findViolation(&next); result.violation != noViolation {
					result.trace = s.formatTrace(seed, parents, hash)
				}
			})
		}
		frontier = nextFrontier
	}
	result.stateCount = len(parents)
	return result
}

// formatTrace replays the steps that lead to the world with lastHash.
func (s *search) formatTrace(seed maphash.Seed, parents map[uint64]uint64, lastHash uint64) string {
	var hashes []uint64
	for hash := lastHash; parents[hash] != 0; hash = parents[hash] {
		hashes = append(hashes, hash)
	}
	var trace strings.Builder
	var current world
	for _, hash := range slices.Backward(hashes) {
		s.listSteps(new(current), func(emitted *world, taken step) {
			next := *emitted
			if next.normalize(); maphash.Comparable(seed, next) == hash && next != current {
				current = next
				fmt.Fprintf(&trace, "\n"+taken.format, taken.first, taken.second)
			}
		})
	}
	return trace.String()
}

const (
	pair, triple = indexSet(0b11), indexSet(0b111)
	withdrawn    = action.EndedAsDuplicate | action.EndedAsRefused
)

var (
	pairGroups   = []indexSet{pair, 0b01, 0b10}
	tripleGroups = []indexSet{triple, 0b011, 0b110, 0b101, 0b001, 0b100}
)

func TestSearchFindsNoViolation(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name string
		bounds
		goals   []goal
		isLarge bool
	}{
		{"2 members, 3 attempts", bounds{firstGroup: pair, retryGroups: pairGroups, attemptLimit: 3}, []goal{smallerGroupSwitches}, false},
		{"3 members, disk loss", bounds{firstGroup: triple, retryGroups: tripleGroups, attemptLimit: 2, diskLoss: detectedLoss}, []goal{switchFollowsLoss}, false},
		{"3 members, no key, disk loss", bounds{firstGroup: triple, retryGroups: tripleGroups, attemptLimit: 2, diskLoss: detectedLoss, isKeyless: true}, []goal{switchFollowsLoss}, false},
		{"2 members, cancellation", bounds{firstGroup: pair, retryGroups: pairGroups, attemptLimit: 2, cancellationLimit: 1}, []goal{switchFollowsCancel}, false},
		{"3 members, repeat, cancellation, disk loss", bounds{firstGroup: triple, attemptLimit: 2, cancellationLimit: 1, diskLoss: detectedLoss}, nil, false},
		{"2 members, read, withdrawals", bounds{firstGroup: pair, retryGroups: pairGroups, attemptLimit: 2, hasRead: true, withdrawals: withdrawn}, []goal{switchFollowsDenial}, false},
		{"2 members, refusal, failures", bounds{firstGroup: pair, retryGroups: pairGroups, attemptLimit: 2, refusalLimit: 1, refusedNumber: 1, hasFailures: true}, []goal{switchFollowsRefusal}, false},
		{"3 members, failures", bounds{firstGroup: triple, retryGroups: tripleGroups, attemptLimit: 2, hasFailures: true}, []goal{switchFollowsFailure}, false},
		{"2 members, disk loss", bounds{firstGroup: pair, retryGroups: pairGroups, attemptLimit: 3, diskLoss: detectedLoss}, []goal{switchFollowsLoss}, false},
		{"2 members, cancellation, disk loss", bounds{firstGroup: pair, retryGroups: pairGroups, attemptLimit: 2, cancellationLimit: 1, diskLoss: detectedLoss}, []goal{switchFollowsCancel}, false},
		{"2 members, read, withdrawals, disk loss", bounds{firstGroup: pair, retryGroups: pairGroups, attemptLimit: 2, hasRead: true, withdrawals: withdrawn, diskLoss: detectedLoss}, []goal{switchFollowsDenial}, false},
		{"3 members, delayed send, refusal, disk loss", bounds{firstGroup: triple, attemptLimit: 2, refusalLimit: 1, refusedNumber: 1, diskLoss: detectedLoss}, []goal{switchFollowsRefusal}, false},
		{"2 members, delayed send, 2 refusals", bounds{firstGroup: pair, attemptLimit: 2, refusalLimit: 2, refusedNumber: 1}, []goal{switchFollowsRefusal}, false},
		{"2 members, delayed retry, refusal, disk loss", bounds{firstGroup: pair, retryGroups: []indexSet{pair}, attemptLimit: 2, refusalLimit: 1, refusedNumber: 2, diskLoss: detectedLoss}, []goal{switchFollowsRefusal}, false},
		{"2 first groups", bounds{firstGroup: pair, otherFirstGroup: 0b110, retryGroups: tripleGroups[:4], attemptLimit: 3}, []goal{otherGroupSwitches}, false},

		{"2 first groups of 3", bounds{firstGroup: triple, otherFirstGroup: 0b1110, retryGroups: []indexSet{0b0011, 0b1100}, attemptLimit: 3}, []goal{otherGroupSwitches}, true},
		{"3 members, delayed retry, refusal, disk loss", bounds{firstGroup: triple, retryGroups: tripleGroups[:3], attemptLimit: 2, refusalLimit: 1, refusedNumber: 2, diskLoss: detectedLoss}, []goal{switchFollowsRefusal}, true},
		{"3 members, read, refused attempts, disk loss", bounds{firstGroup: triple, retryGroups: []indexSet{triple}, attemptLimit: 2, hasRead: true, withdrawals: withdrawn, diskLoss: detectedLoss}, []goal{switchFollowsDenial}, true},
		{"3 members, 3 attempts, disk loss", bounds{firstGroup: triple, retryGroups: tripleGroups, attemptLimit: 3, diskLoss: detectedLoss}, []goal{switchFollowsLoss}, true},
		{"3 members, 3 attempts, no key, disk loss", bounds{firstGroup: triple, retryGroups: tripleGroups, attemptLimit: 3, diskLoss: detectedLoss, isKeyless: true}, []goal{switchFollowsLoss}, true},
		{"3 members, 3 attempts, one group, rollback", bounds{firstGroup: triple, retryGroups: []indexSet{triple}, attemptLimit: 3, diskLoss: undetectedLoss}, []goal{switchFollowsLoss}, true},
		{"4 members, 3 attempts, disjoint halves", bounds{firstGroup: 0b1111, retryGroups: []indexSet{0b0011, 0b1100}, attemptLimit: 3}, []goal{smallerGroupSwitches}, true},
		{"3 members, cancellation, disk loss", bounds{firstGroup: triple, retryGroups: tripleGroups, attemptLimit: 2, cancellationLimit: 1, diskLoss: detectedLoss}, []goal{switchFollowsCancel}, true},
		{"2 members, 2 cancellations", bounds{firstGroup: pair, retryGroups: pairGroups, attemptLimit: 2, cancellationLimit: 2}, []goal{switchFollowsCancel}, true},
		{"2 members, 3 attempts, cancellation", bounds{firstGroup: pair, retryGroups: pairGroups, attemptLimit: 3, cancellationLimit: 1}, []goal{switchFollowsCancel}, true},
		{"2 members, 3 attempts, read, withdrawals", bounds{firstGroup: pair, retryGroups: pairGroups, attemptLimit: 3, hasRead: true, withdrawals: withdrawn}, []goal{switchFollowsDenial}, true},
		{"3 members, read, withdrawals", bounds{firstGroup: triple, retryGroups: tripleGroups, attemptLimit: 2, hasRead: true, withdrawals: withdrawn}, []goal{switchFollowsDenial}, true},
		{"2 members and a substitute, cancellation", bounds{firstGroup: pair, retryGroups: []indexSet{pair, 0b101, 0b110}, attemptLimit: 2, cancellationLimit: 1}, []goal{smallerGroupSwitches, switchFollowsCancel}, true},
		{"3 members, read, duplicates, disk loss", bounds{firstGroup: triple, retryGroups: tripleGroups, attemptLimit: 2, hasRead: true, withdrawals: action.EndedAsDuplicate, diskLoss: detectedLoss}, []goal{switchFollowsDenial}, true},
		{"3 members, 3 attempts, read", bounds{firstGroup: triple, retryGroups: []indexSet{triple, 0b011, 0b100}, attemptLimit: 3, hasRead: true}, []goal{switchFollowsDenial}, true},
		{"3 members, refusal, failures", bounds{firstGroup: triple, retryGroups: tripleGroups, attemptLimit: 2, refusalLimit: 1, refusedNumber: 1, hasFailures: true}, []goal{switchFollowsRefusal}, true},
		{"3 members, 3 attempts, failures", bounds{firstGroup: triple, retryGroups: tripleGroups, attemptLimit: 3, hasFailures: true}, []goal{switchFollowsFailure}, true},
		{"2 members, failures, cancellation, read", bounds{firstGroup: pair, retryGroups: pairGroups, attemptLimit: 2, hasFailures: true, cancellationLimit: 1, hasRead: true}, []goal{switchFollowsFailure, switchFollowsCancel}, true},
		{"3 members, no key, cancellation, disk loss", bounds{firstGroup: triple, retryGroups: tripleGroups, attemptLimit: 2, cancellationLimit: 1, isKeyless: true, diskLoss: detectedLoss}, []goal{switchFollowsCancel}, true},
	} {
		if test.isLarge && !*isLarge {
			continue
		}
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			result := runSearch(test.bounds)
			t.Logf("%d states", result.stateCount)
			require.Equal(t, noViolation, result.violation, result.trace)
			for _, expected := range test.goals {
				require.Contains(t, result.goals, expected)
			}
		})
	}
}

// Each case shows that a rule is needed, or reproduces a documented limit, and that the search can tell.
func TestSearchFindsTheViolationOfEachWeakenedRule(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	first, last := []indexSet{0b001}, []indexSet{0b100}
	for _, test := range []struct {
		bounds
		expected violation
		limit    string
	}{
		{bounds{weakened: voteIgnoresClosed, firstGroup: triple, attemptLimit: 2, hasRead: true}, switchedAfterDenial, ""},
		{bounds{weakened: voteIgnoresCancellations, firstGroup: triple, attemptLimit: 2, cancellationLimit: 1}, switchedAfterCancel, ""},
		{bounds{weakened: voteIgnoresOtherAttempts, firstGroup: pair, attemptLimit: 2}, switchedTwice, ""},
		{bounds{weakened: rulesIgnoreEvidence, firstGroup: pair, retryGroups: first, attemptLimit: 2, hasFailures: true}, switchedAfterEvidence, ""},
		{bounds{weakened: retryTakesNextFreeNumber, firstGroup: pair, retryGroups: first, attemptLimit: 3, hasRead: true}, switchedAfterDenial, ""},
		{bounds{weakened: retryListsWhatItsInitiatorHolds, firstGroup: pair, retryGroups: first, attemptLimit: 2, cancellationLimit: 1}, switchedAfterCancel, ""},
		{bounds{weakened: retryRunsNoRound, firstGroup: pair, retryGroups: pairGroups, attemptLimit: 3}, switchedTwice, ""},
		{bounds{weakened: roundIgnoresReplies, firstGroup: triple, retryGroups: slices.Concat(first, last), isKeyless: true, attemptLimit: 3}, switchedTwice, ""},
		{bounds{weakened: replyPrecedesSync, firstGroup: triple, retryGroups: slices.Concat(first, last), isKeyless: true, attemptLimit: 3}, switchedTwice, ""},
		{bounds{weakened: replyPrecedesSync, firstGroup: pair, attemptLimit: 2, cancellationLimit: 1}, switchedAfterCancel, ""},
		{bounds{weakened: readSavesNoNumber, firstGroup: pair, attemptLimit: 2, hasRead: true}, switchedAfterDenial, ""},
		{bounds{weakened: oneMemberIsAQuorum, firstGroup: triple, retryGroups: slices.Concat(first, last), attemptLimit: 3, isKeyless: true}, switchedTwice, ""},
		{bounds{weakened: oneMemberIsAQuorum, firstGroup: triple, retryGroups: last, attemptLimit: 2, hasRead: true}, switchedAfterDenial, ""},
		{bounds{weakened: anyHalfIsAQuorum, firstGroup: pair, retryGroups: pairGroups[1:], attemptLimit: 3}, switchedTwice, ""},
		{bounds{weakened: quorumStandsForAllMembers, firstGroup: triple, retryGroups: first, attemptLimit: 2, hasFailures: true}, switchedAfterEvidence, ""},
		{bounds{weakened: replacedDiskCounts, firstGroup: triple, retryGroups: slices.Concat(first, last), attemptLimit: 3, diskLoss: detectedLoss, isKeyless: true}, switchedTwice, ""},
		{bounds{weakened: replacedDiskVetoes, firstGroup: triple, attemptLimit: 2, diskLoss: detectedLoss}, switchedTwice, ""},
		{bounds{weakened: answerIgnoresAttempts, firstGroup: pair, attemptLimit: 2, cancellationLimit: 1}, switchedAfterCancel, ""},
		{bounds{weakened: answerIgnoresAttempts, firstGroup: pair, attemptLimit: 2, hasRead: true}, switchedAfterDenial, ""},
		{bounds{weakened: answerIgnoresAttempts, firstGroup: pair, attemptLimit: 1, refusalLimit: 1, refusedNumber: 1}, switchedAfterRefusal, ""},
		{bounds{weakened: failedIsVoid, firstGroup: pair, attemptLimit: 2, hasFailures: true, hasRead: true}, switchedAfterDenial, ""},

		{bounds{weakened: intactLowerIDIsAQuorum, firstGroup: pair, retryGroups: first, attemptLimit: 3, diskLoss: detectedLoss}, switchedTwice, ""},
		{bounds{weakened: incompleteCancellationSucceeds, firstGroup: triple, retryGroups: last, attemptLimit: 2, cancellationLimit: 1, isKeyless: true}, switchedAfterCancel, ""},
		{bounds{weakened: refusalIsNotSaved, firstGroup: pair, attemptLimit: 1, refusalLimit: 1, refusedNumber: 1}, switchedAfterRefusal, ""},
		{bounds{weakened: refusalReusesItsID, firstGroup: pair, attemptLimit: 1, refusalLimit: 2, refusedNumber: 1}, switchedAfterRefusal, ""},
		{bounds{weakened: requestNamesWhatItsInitiatorHolds, firstGroup: pair, attemptLimit: 1, refusalLimit: 1, refusedNumber: 1}, switchedAfterRefusal, ""},
		{bounds{weakened: voteIgnoresRefusals, firstGroup: pair, attemptLimit: 1, refusalLimit: 1, refusedNumber: 1, diskLoss: detectedLoss}, switchedAfterRefusal, ""},

		{bounds{weakened: disjointGroupsExcludeEachOther, firstGroup: 0b0011, otherFirstGroup: 0b1100, attemptLimit: 2}, switchedTwice, " (disjoint groups)"},
		{bounds{weakened: disjointGroupsExcludeEachOther, firstGroup: triple, otherFirstGroup: 0b1100, retryGroups: []indexSet{pair}, attemptLimit: 3}, switchedTwice, " (a retry without it)"},
		{bounds{firstGroup: triple, retryGroups: slices.Concat(first, last), attemptLimit: 3, diskLoss: undetectedLoss, isKeyless: true}, switchedTwice, "an undetected rollback with a changed group"},
	} {
		t.Run(string(test.weakened)+test.limit, func(t *testing.T) {
			t.Parallel()
			result := runSearch(test.bounds)
			t.Logf("%d states:%s", result.stateCount, result.trace)
			require.Equal(t, test.expected, result.violation)
			if *isLarge && test.limit == "" {
				test.weakened = ""
				require.Equal(t, noViolation, runSearch(test.bounds).violation, "the same search with every rule")
			}
		})
	}
}
