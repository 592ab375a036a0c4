package recovery

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func encodeMessage(m message) []byte {
	switch m.kind {
	case messageListRequest:
		return encodeListRequest(m.list)
	case messageListPage:
		return encodeListPage(m.list)
	}
	out := []byte{byte(m.kind)}
	for i := range m.items {
		out = appendItem(out, &m.items[i])
	}
	return out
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
	return []message{
		{kind: messageRequests, items: []item{{id: id, kind: itemForgotten, needsSpec: true}, {id: id, state: memberState{report: report, isLost: true}}}},
		{kind: messageAnswers, items: []item{{id: id, kind: itemLater, retryAfter: time.Hour}, {id: id, kind: itemNotMember}}},
		{kind: messageAnswers, items: []item{{id: id, needsTimes: true, state: fullest}}},
		{kind: messageListRequest, list: listing{from: id, createdUntil: testEpoch}},
		{kind: messageListPage, list: listing{from: id, idPage: idPage{next: id, ids: slices.Repeat([]decision.ID{id}, maxListedIDs)}, hasEarlierDisk: true}},
	}
}

var sampleID = decision.NewID(testEpoch, 2, [decision.IDRandomBytes]byte{})

func TestMessagesRoundTripAndRejectTruncation(t *testing.T) {
	for _, expected := range buildSampleMessages(sampleID) {
		encoded := encodeMessage(expected)
		if actual, err := decodeMessage(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
		if _, err := decodeMessage(encoded[:len(encoded)-1]); err == nil {
			t.Errorf("truncated message of kind %d was accepted", expected.kind)
		}
	}
}

// FuzzReceive checks the decoder, then delivers the input to a station that is recovering sampleID.
func FuzzReceive(f *testing.F) {
	for _, sample := range buildSampleMessages(sampleID) {
		f.Add(encodeMessage(sample), false)
		f.Add(encodeMessage(sample), true)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, hasRecord bool) {
		if decoded, err := decodeMessage(encoded); err == nil {
			if again, err := decodeMessage(encodeMessage(decoded)); err != nil || !reflect.DeepEqual(again, decoded) {
				t.Fatalf("%+v was re-encoded as %+v with error %v", decoded, again, err)
			}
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
		s.reconciler.Receive(c.getNow(), 2, encoded)
		s.advance()
		c.runFor(5 * time.Second)
	})
}
