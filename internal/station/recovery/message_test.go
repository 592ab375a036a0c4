package recovery

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// buildEvent returns the event that decodes to m.
func buildEvent(m message) *rpc.Event {
	event := &rpc.Event{Type: rpc.EventReply, Kind: m.kind}
	switch {
	case m.isRequest && m.kind == rpc.KindDecisionState:
		event.Type, event.Body = rpc.EventRequest, encodeStateRequest(&m.item)
	case m.isRequest:
		event.Type, event.Body = rpc.EventRequest, codec.Encode(m.list.codeRequest)
	case m.kind == rpc.KindDecisionState:
		event.Owner, event.Body = stateRequest{2, m.item.id}, codec.Encode(m.item.code)
	default:
		event.Owner, event.Body = &listing{from: m.list.from}, encodePage(m.list)
	}
	return event
}

// buildSampleMessages includes the largest item and the largest page.
func buildSampleMessages(id decision.ID) []message {
	spec := decision.Spec{
		ID: id, Rounds: protocol.MaxRounds, Action: strings.Repeat("a", decision.MaxActionBytes),
		VoteBy: time.Minute, SettleAt: 2 * time.Minute, CloseAt: 3 * time.Minute, Deadline: decision.MaxDeadline, CutoffSpan: time.Hour,
	}
	spec.Members = []fleet.StationID{1, 2}
	for len(spec.Members) < protocol.MaxMembers {
		spec.Members = append(spec.Members, fleet.StationID(len(spec.Members))<<18)
	}
	report := decision.MemberReport{
		Durable: protocol.Durable{Vote: protocol.VoteYes, Level: protocol.MaxRounds + 1, Outcome: protocol.OutcomeGo},
		Group:   protocol.GroupSplit, Execution: decision.ExecutionMissed, Result: decision.ResultFailed,
	}
	fullest := memberState{report: report, isFinal: true, hasTimes: true, echo: &report, spec: &spec, threshold: protocol.MaxRounds, firstCutoff: time.Hour}
	fullest.report.VotedAt, fullest.report.ResultAt = testEpoch, testEpoch.Add(time.Minute)
	for index, set := range fullest.memberStateSets.listSets() {
		*set = ^protocol.OnlyMember(index)
	}
	const state = rpc.KindDecisionState
	return []message{
		{kind: state, isRequest: true, item: item{id: id, kind: itemForgotten, needsSpec: true}},
		{kind: state, isRequest: true, item: item{id: id, state: memberState{report: report, isLost: true}}},
		{kind: state, item: item{id: id, kind: itemLater, retryAfter: time.Hour}},
		{kind: state, item: item{id: id, kind: itemNotMember}},
		{kind: state, item: item{id: id, needsTimes: true, state: fullest}},
		{kind: rpc.KindRecentPage, isRequest: true, list: listing{from: id, createdUntil: testEpoch}},
		{kind: rpc.KindRecentPage, list: listing{from: id, IDPage: lifecycle.IDPage{Next: id, IDs: slices.Repeat([]decision.ID{id}, maxListedIDs)}, hasEarlierDisk: true}},
	}
}

var sampleID = decision.NewID(testEpoch, 2, [decision.IDRandomBytes]byte{})

func TestMessagesSkipLaterFieldsAndRejectTruncation(t *testing.T) {
	for _, expected := range buildSampleMessages(sampleID) {
		event := buildEvent(expected)
		event.Body = append(event.Body, 0xff)
		actual, err := decodeMessage(event)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		event.Body = event.Body[:len(event.Body)-2]
		_, err = decodeMessage(event)
		require.Error(t, err, "a truncated %+v", expected)
	}
}

// FuzzHandleEvent checks the decoder, then delivers the input to a station that is recovering sampleID. The input replaces the body of a sample.
func FuzzHandleEvent(f *testing.F) {
	samples := buildSampleMessages(sampleID)
	for index, sample := range samples {
		f.Add(uint8(index), buildEvent(sample).Body, false)
		f.Add(uint8(index), buildEvent(sample).Body, true)
	}
	f.Fuzz(func(t *testing.T, index uint8, body []byte, hasRecord bool) {
		event := buildEvent(samples[int(index)%len(samples)])
		event.Body = body
		if decoded, err := decodeMessage(event); err == nil {
			again, err := decodeMessage(buildEvent(decoded))
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
		c := newTestCluster(t, 2, 1)
		s, spec := c.stations[0], c.newSpec(c.stations...)
		spec.ID = sampleID
		c.runFor(2 * testDeadline)
		if hasRecord {
			s.startOnLostDisk(newOpenRecord(spec, 1))
		} else {
			s.startOnLostDisk()
		}
		s.formatAnswer(sampleID)
		event.Peer, event.Request.Peer = 2, 2
		s.reconciler.HandleEvent(c.getNow(), event)
		s.advance()
		c.runFor(5 * time.Second)
	})
}
