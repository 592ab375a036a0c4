package retry

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

const (
	selfID, centreID fleet.StationID = 1, 9
	maxMessageBytes                  = 900
)

// scriptedHost is one station. The nodes in states answer every query with those, and all others are silent.
type scriptedHost struct {
	states  map[fleet.StationID][]State
	answers []func(*Checker, clock.Now)
	// isSecondPartLost drops that part of every answer.
	isSecondPartLost bool
}

func (h *scriptedHost) Send(peer fleet.StationID, encoded []byte, _ bool) {
	if states, isReachable := h.states[peer]; isReachable {
		for index, part := range DecodeQuery(encoded).EncodeAnswer(1, states, false, time.Time{}) {
			if index != 1 || !h.isSecondPartLost {
				h.answers = append(h.answers, func(k *Checker, now clock.Now) { k.Receive(now, peer, part) })
			}
		}
	}
}

func (h *scriptedHost) ListStates(Selector) ([]State, error) { return h.states[selfID], nil }

func (*scriptedHost) IsCancelled(Selector, *decision.Spec) (bool, error) { return false, nil }

func (*scriptedHost) SaveRetry(fleet.StationID, Selector, *decision.Attempt, *decision.Spec) (bool, error) {
	return false, nil
}

func (*scriptedHost) FetchAttempt(fleet.StationID, decision.ID) {}

func (*scriptedHost) PredatesLoss(decision.ID) bool { return false }

func (*scriptedHost) ListCentres() []fleet.StationID { return []fleet.StationID{centreID} }

// checkDraft returns the verdict on a retry of first by members, and the time that it took.
func (h *scriptedHost) checkDraft(t *testing.T, first *decision.Spec, members ...fleet.StationID) (*Conflict, time.Duration) {
	spec := newSpec(1000, members...)
	spec.SetRetryOf(first)
	k := NewChecker(clock.Now{}, selfID, h)
	for now := (clock.Now{}); now.Mono <= requiredAnswerTimeout; now.Mono += time.Millisecond {
		if _, conflict, err := k.CheckDraft(now, spec, now.Wall); !errors.Is(err, decision.ErrPending) {
			require.NoError(t, err)
			return conflict, now.Mono
		}
		k.Advance(now)
		for _, deliver := range h.answers {
			deliver(k, now)
		}
		h.answers = nil
	}
	t.Fatalf("CheckDraft is pending after %v", requiredAnswerTimeout)
	return nil, 0
}

func newSpec(index int, members ...fleet.StationID) *decision.Spec {
	return &decision.Spec{ID: decision.NewID(time.UnixMilli(int64(index)), members[0], [6]byte{4: byte(index >> 8), 5: byte(index)}), Members: members, Rounds: 100}
}

func TestCentreDecidesARetryWithoutASilentMemberThatHadGo(t *testing.T) {
	first := newSpec(1, 1, 2, 3)
	failed := State{Attempt: decision.NewAttempt(first), IsVoid: true}
	resolved, switched := failed, failed
	resolved.IsResolved, switched.IsResolved, switched.HasSwitched = true, true, true
	for name, test := range map[string]struct {
		atCentre State
		expected *Conflict
	}{
		"no resolution":        {failed, &Conflict{Attempt: first.ID, Cause: CauseSilentMembers, Silent: []fleet.StationID{3}}},
		"resolved as failed":   {resolved, nil},
		"resolved as switched": {switched, &Conflict{Attempt: first.ID, Cause: CauseSwitched}},
	} {
		h := scriptedHost{states: map[fleet.StationID][]State{selfID: {failed}, 2: {failed}, centreID: {test.atCentre}}}
		conflict, _ := h.checkDraft(t, first, 1, 2)
		require.Equal(t, test.expected, conflict, "conflict with "+name)
	}
}

func TestRetryWithTheSameGroupWaitsForNoAnswer(t *testing.T) {
	first := newSpec(1, 1, 2, 3)
	h := scriptedHost{states: map[fleet.StationID][]State{selfID: {{Attempt: decision.NewAttempt(first), IsVoid: true}}}}
	conflict, elapsed := h.checkDraft(t, first, 1, 2, 3, 4)
	require.Equal(t, []any{(*Conflict)(nil), time.Duration(0)}, []any{conflict, elapsed}, "conflict and time")
}

func TestAnswerCountsOnlyWithAllItsParts(t *testing.T) {
	first := newSpec(1, 1, 2, 3)
	states := []State{{Attempt: decision.NewAttempt(first), IsVoid: true}}
	for index := range 30 {
		spec := newSpec(2+index, 1, 2)
		spec.SetRetryOf(first)
		states = append(states, State{Attempt: decision.NewAttempt(spec), IsVoid: true})
	}
	for _, isSecondPartLost := range []bool{false, true} {
		h := scriptedHost{states: map[fleet.StationID][]State{selfID: states[:1], 2: states[:1], 3: states}, isSecondPartLost: isSecondPartLost}
		conflict, _ := h.checkDraft(t, first, 1, 2)
		require.Equal(t, isSecondPartLost, conflict != nil, "the retry is refused")
	}
}

func buildLargestQuery() *Query {
	spec := newSpec(1, 1)
	for index := range fleet.StationID(protocol.MaxMembers - 1) {
		spec.Members = append(spec.Members, (index+1)*(fleet.MaxStationID/protocol.MaxMembers))
	}
	attempt := decision.NewAttempt(spec)
	attempt.RetryOf, attempt.Tags = spec.ID, make([]decision.Tag, 8)
	return &Query{
		header: header{checkID: 1 << 63, version: maxAttempts}, watchTime: decision.MaxDeadline, retry: &attempt,
		Selector: Selector{Tags: make([]decision.Tag, maxSelectorTags), IDs: make([]decision.ID, maxSelectorIDs)},
	}
}

func TestLargestQueryFitsIntoAControlMessage(t *testing.T) {
	query := buildLargestQuery()
	encoded := encodeMessage(message{query: query})
	require.Equal(t, query, DecodeQuery(encoded), "decoded query")
	if len(encoded) > maxMessageBytes {
		t.Errorf("the query has %d bytes, expected at most %d", len(encoded), maxMessageBytes)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	query := buildLargestQuery()
	f.Add(encodeMessage(message{query: query}))
	f.Add(query.EncodeAnswer(1, []State{{Attempt: *query.retry, IsVoid: true, WithoutGo: 5}}, false, time.Time{})[0])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded := decodeMessage(encoded)
		require.Equal(t, decoded, decodeMessage(encodeMessage(decoded)), "message after a round trip")
	})
}
