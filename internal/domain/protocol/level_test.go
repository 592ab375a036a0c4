package protocol_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// floodingNode runs the counter and set beside a vector of levels, on the same messages.
type floodingNode struct {
	state protocol.State
	// vector holds the highest level known for each member, or -1 before its vote is known.
	vector []int
}

func newFloodingNodes(memberCount int) []floodingNode {
	nodes := make([]floodingNode, memberCount)
	for i := range nodes {
		nodes[i] = floodingNode{state: protocol.State{Seen: protocol.OnlyMember(i)}, vector: slices.Repeat([]int{-1}, memberCount)}
		nodes[i].vector[i] = 0
	}
	return nodes
}

// receiveMessage returns the next state of the member at index self, and fails if the two
// representations disagree on the level or on who holds it.
func (n floodingNode) receiveMessage(t *testing.T, self int, message floodingNode) floodingNode {
	state := n.state.Merge(message.state)
	state.Seen |= protocol.OnlyMember(self)
	state = state.Raise(protocol.AllMembers(len(n.vector)))
	state.Seen |= protocol.OnlyMember(self)

	vector := make([]int, len(n.vector))
	for i := range vector {
		vector[i] = max(n.vector[i], message.vector[i])
	}
	vector[self] = 1 + slices.Min(slices.Concat(vector[:self], vector[self+1:]))

	expected := protocol.State{Level: protocol.Level(vector[self])}
	for i, level := range vector {
		if level >= vector[self] {
			expected.Seen |= protocol.OnlyMember(i)
		}
	}
	if state != expected {
		t.Fatalf("member %d has state %+v, expected %+v from vector %v", self, state, expected, vector)
	}
	return floodingNode{state: state, vector: vector}
}

// runRound delivers message number i of one synchronous round if bit i of delivered is set.
func runRound(t *testing.T, nodes []floodingNode, delivered uint) []floodingNode {
	next := slices.Clone(nodes)
	for to := range nodes {
		for from := range nodes {
			if from == to {
				continue
			}
			if delivered&1 != 0 {
				next[to] = next[to].receiveMessage(t, to, nodes[from])
			}
			delivered >>= 1
		}
	}
	return next
}

func TestCounterAndSetEqualVectorForEveryLossPattern(t *testing.T) {
	for _, size := range []modelSize{{members: 2, rounds: 8}, {members: 3, rounds: 3}, {members: 4, rounds: 1}} {
		allDelivered := uint(1)<<(size.members*(size.members-1)) - 1
		var visit func(nodes []floodingNode, round int, isLossFree bool)
		visit = func(nodes []floodingNode, round int, isLossFree bool) {
			for _, node := range nodes {
				if isLossFree && int(node.state.Level) < round {
					t.Fatalf("%v: level %d after %d loss-free rounds", size, node.state.Level, round)
				}
			}
			for delivered := uint(0); round < size.rounds && delivered <= allDelivered; delivered++ {
				visit(runRound(t, nodes, delivered), round+1, isLossFree && delivered == allDelivered)
			}
		}
		visit(newFloodingNodes(size.members), 0, true)
	}
}

func TestCounterAndSetEqualVectorWithDelayedAndDuplicatedMessages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, memberCount := range []int{protocol.MinMembers, 5, 40, protocol.MaxMembers} {
		nodes := newFloodingNodes(memberCount)
		type message struct {
			from int
			node floodingNode
		}
		var sent []message
		for range 20_000 {
			from, to := random.IntN(memberCount), random.IntN(memberCount)
			sent = append(sent, message{from, nodes[from]})
			if delayed := sent[max(0, len(sent)-1-random.IntN(100))]; delayed.from != to {
				nodes[to] = nodes[to].receiveMessage(t, to, delayed.node)
			}
		}
		if level := nodes[0].state.Level; level < 10 {
			t.Errorf("%d members reached level %d, expected at least 10", memberCount, level)
		}
	}
}

func TestMergeIsIdempotentCommutativeAndAssociative(t *testing.T) {
	var states []protocol.State
	for i := range 3 * 8 {
		states = append(states, protocol.State{Level: protocol.Level(i / 8), Seen: protocol.MemberSet(i % 8)})
	}
	for _, a := range states {
		for _, b := range states {
			for _, c := range states {
				if a.Merge(a) != a || a.Merge(b) != b.Merge(a) || a.Merge(b).Merge(c) != a.Merge(b.Merge(c)) {
					t.Fatalf("Merge is not a semilattice join on %+v, %+v, %+v", a, b, c)
				}
			}
		}
	}
}

// Every value of the random bytes is tried once, so equal counts mean an exactly uniform draw.
func TestDrawThresholdIsExactlyUniform(t *testing.T) {
	for _, rounds := range []int{1, 10, 50, 256, 257, protocol.MaxRounds} {
		counts := make([]int, rounds+1)
		for input := range 1 << 16 {
			source := []byte{byte(input >> 8), byte(input)}
			if rounds <= 256 {
				source = source[:1]
			}
			// An error is a rejected sample: the production reader would supply more bytes.
			if threshold, err := protocol.DrawThreshold(bytes.NewReader(source), rounds); err == nil {
				counts[threshold]++
			}
		}
		if lowest, highest := slices.Min(counts[1:]), slices.Max(counts[1:]); counts[0] != 0 || lowest == 0 || lowest != highest {
			t.Errorf("rounds=%d: threshold 0 drawn %d times, the others %d to %d times", rounds, counts[0], lowest, highest)
		}
	}
}
