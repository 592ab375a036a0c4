package protocol_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

var largeSearch = flag.Bool("large", false, "also search the model sizes that take about 12 minutes and 7 GB")

// position is the adversary's knowledge: for each draw 1..R, the index plus one of the world that
// the draw has led to, or zero if the adversary's observations exclude the draw.
type position [maxModelRounds]uint32

// search solves the game between the protocol and an adaptive adversary. The R worlds of a
// position take the same action. When their observations differ the position is partitioned, and
// the adversary continues each part separately. The value of a position is the largest number of
// its draws that one strategy can split, so the initial value over R is the exact worst-case risk.
type search struct {
	*model
	searchLimit
	worlds       []world
	isSplit      []bool
	worldIndexes internTable[world]
	violations   map[string]bool

	// Relay restarts make cycles. The positions of a strongly connected component share one value,
	// so the search is Tarjan's algorithm, indexed by order of discovery.
	positionIndexes internTable[position]
	values          []uint8
	isOnStack       []bool
	stack           []uint32
}

type searchResult struct {
	splitDraws    int
	positionCount int
	violations    map[string]bool
}

// searchLimit ends the search of a broken variant early. With the zero value every state is visited.
type searchLimit struct {
	// finalViolation, once found, ends the search. splitDraws is then only a lower bound.
	finalViolation string
	// skipsSolved skips the other actions of a position whose draws can all be split.
	skipsSolved bool
}

func searchModel(size modelSize, rules *variant, limit searchLimit) searchResult {
	s := &search{
		model: newModel(size, rules), searchLimit: limit, worldIndexes: internTable[world]{},
		positionIndexes: internTable[position]{}, violations: map[string]bool{},
	}
	var initial position
	for i := range size.rounds {
		initial[i] = s.internWorld(s.newWorld(protocol.Level(i + 1)))
	}
	value, _ := s.solvePosition(initial)
	return searchResult{splitDraws: int(value), positionCount: len(s.values), violations: s.violations}
}

func (s *search) internWorld(w world) uint32 {
	index, isNew := s.worldIndexes.internValue(w)
	if isNew {
		s.worlds = append(s.worlds, w)
		s.isSplit = append(s.isSplit, s.checkWorld(&w, s.violations))
	}
	return index + 1
}

const noLowLink = ^uint32(0)

// solvePosition returns the value of current and the lowest index on the stack that it reaches. The
// value is final if lowLink is noLowLink; otherwise the root of the component completes it.
func (s *search) solvePosition(current position) (value uint8, lowLink uint32) {
	index, isNew := s.positionIndexes.internValue(current)
	if !isNew {
		if s.isOnStack[index] {
			return 0, index
		}
		return s.values[index], noLowLink
	}
	stackBase := len(s.stack)
	s.values, s.isOnStack, s.stack = append(s.values, 0), append(s.isOnStack, true), append(s.stack, index)

	var anyWorld world
	var drawCount uint8
	for _, id := range current {
		if id != 0 {
			anyWorld, drawCount = s.worlds[id-1], drawCount+1
			if s.isSplit[id-1] {
				value++
			}
		}
	}
	lowLink = index
	for _, a := range s.listActions(&anyWorld) {
		if s.violations[s.finalViolation] || s.skipsSolved && value == drawCount {
			break
		}
		var sum uint8
		for rest := s.advancePosition(current, &a); rest != current && rest != (position{}); {
			// A proper part has fewer draws, so it cannot reach current and its value is final.
			partValue, partLowLink := s.solvePosition(s.removePart(&rest))
			sum, lowLink = sum+partValue, min(lowLink, partLowLink)
		}
		value = max(value, sum)
	}
	if lowLink < index {
		return value, lowLink
	}
	for _, member := range s.stack[stackBase:] {
		s.values[member], s.isOnStack[member] = value, false
	}
	s.stack = s.stack[:stackBase]
	return value, noLowLink
}

func (s *search) advancePosition(current position, a *action) position {
	for i, id := range current[:s.size.rounds] {
		if id == 0 {
			continue
		}
		if next := s.applyAction(s.worlds[id-1], a); next != s.worlds[id-1] {
			current[i] = s.internWorld(next)
		}
	}
	return current
}

// removePart removes and returns one class of draws that the adversary cannot tell apart.
func (s *search) removePart(rest *position) (part position) {
	var first world
	for i, id := range rest[:s.size.rounds] {
		if id == 0 {
			continue
		}
		observed := s.observeWorld(s.worlds[id-1])
		if part == (position{}) {
			first = observed
		}
		if observed == first {
			part[i], rest[i] = id, 0
		}
	}
	return part
}

func (size modelSize) String() string {
	return fmt.Sprintf("members=%d,rounds=%d,relays=%d,spacing=%d,skew=%d", size.members, size.rounds, size.relays, size.spacing, size.skew)
}

func TestAdaptiveAdversarySplitsExactlyOneThreshold(t *testing.T) {
	testutil.SkipIfShort(t)
	sizes := []modelSize{{2, 4, 1, 0, 0}, {2, 2, 2, 0, 0}, {2, 4, 0, 0, 0}, {2, 4, 0, 1, 0}, {2, 3, 0, 2, 0}, {2, 2, 0, 1, 2}}
	if *largeSearch {
		sizes = append(sizes, modelSize{2, 8, 0, 1, 0}, modelSize{2, 3, 1, 1, 0}, modelSize{2, 2, 2, 1, 0}, modelSize{3, 2, 0, 0, 0}, modelSize{3, 3, 0, 1, 0},
			modelSize{2, 4, 0, 1, 3}, modelSize{2, 2, 1, 1, 2}, modelSize{3, 2, 0, 1, 1})
	}
	for _, size := range sizes {
		t.Run(size.String(), func(t *testing.T) {
			result := searchModel(size, newProductionRules(), searchLimit{})
			t.Logf("%d positions; the best strategy splits %d of %d thresholds", result.positionCount, result.splitDraws, size.rounds)
			if result.splitDraws != 1 {
				t.Errorf("splitDraws = %d, expected 1", result.splitDraws)
			}
			for violation := range result.violations {
				t.Errorf("invariant broken: %s", violation)
			}
		})
	}
}

func (a *action) isFaultFree() bool {
	switch a.kind {
	case actionAtStation:
		return a.op != opVoteNo && a.op != opCancel && a.op != opRestart && a.reading == 0
	case actionMergeAtRelay, actionRaiseAtRelay:
		return true
	default:
		return false
	}
}

// countNonGoFinalStates explores every order of a run with all votes YES and no fault. Each action
// is monotonic, so a run in which every message is delivered ends in a state with no successor.
func countNonGoFinalStates(size modelSize, rules *variant) (nonGoCount, finalCount int) {
	m := newModel(size, rules)
	visited := map[world]bool{}
	var visit func(w world)
	visit = func(w world) {
		if visited[w] {
			return
		}
		visited[w] = true
		isFinal := true
		for _, a := range m.listActions(&w) {
			if next := m.applyAction(w, &a); a.isFaultFree() && next != w {
				isFinal = false
				visit(next)
			}
		}
		if !isFinal {
			return
		}
		finalCount++
		for _, index := range w.stations[:size.members] {
			if seen := m.nodes[index].observation; seen.outcome != protocol.OutcomeGo || seen.group != protocol.GroupAllGo {
				nonGoCount++
				return
			}
		}
	}
	for draw := range size.rounds {
		visit(m.newWorld(protocol.Level(draw + 1)))
	}
	return nonGoCount, finalCount
}

func TestEveryFaultFreeOrderEndsInGo(t *testing.T) {
	for _, size := range []modelSize{{2, 6, 2, 0, 0}, {3, 3, 2, 0, 0}, {4, 2, 1, 0, 0}, {3, 3, 1, 1, 0}, {2, 3, 1, 1, 2}} {
		nonGoCount, finalCount := countNonGoFinalStates(size, newProductionRules())
		if nonGoCount != 0 || finalCount < size.rounds {
			t.Errorf("%v: %d of %d final states are not GO, expected 0 of at least %d", size, nonGoCount, finalCount, size.rounds)
		}
	}
}
