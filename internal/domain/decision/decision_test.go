package decision_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	_ "github.com/pelham-grid/gonogo/internal/testbed/fixedseed"
)

func TestIDRoundTripsAndSortsByTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		createdAt := time.UnixMilli(rapid.Int64Range(0, 1<<48-2).Draw(t, "time"))
		initiator := fleet.StationID(rapid.IntRange(1, int(fleet.MaxStationID)).Draw(t, "initiator"))
		id := decision.NewID(createdAt, initiator, rapid.Make[[decision.IDRandomBytes]byte]().Draw(t, "random"))
		if parsed, err := decision.ParseID(strings.ToUpper(id.String())); err != nil || parsed != id || !id.CreatedAt().Equal(createdAt) || id.Initiator() != initiator {
			t.Fatalf("ID %v of station %d at %v parsed to %v with error %v", id, initiator, createdAt, parsed, err)
		}
		if later := decision.NewID(createdAt.Add(time.Millisecond), 0, [decision.IDRandomBytes]byte{}); bytes.Compare(id[:], later[:]) >= 0 || id.String() >= later.String() {
			t.Fatalf("%v does not sort before %v", id, later)
		}
	})
}

func TestParseIDRejectsMalformedText(t *testing.T) {
	for _, text := range []string{"", strings.Repeat("0", 23), strings.Repeat("0", 25), strings.Repeat("0", 32), strings.Repeat("u", 24)} {
		if id, err := decision.ParseID(text); err == nil {
			t.Errorf("%q parsed to %v", text, id)
		}
	}
}

func buildSpec() decision.Spec {
	return decision.Spec{
		ID: decision.NewID(time.Unix(1, 0), 7, [decision.IDRandomBytes]byte{}), Members: []fleet.StationID{1, 7, fleet.MaxStationID},
		Action: "close Q1", Test: true, Rounds: protocol.MaxRounds, VoteBy: time.Second, SettleAt: 2 * time.Second, CloseAt: 3 * time.Second,
		CommitAt: time.Second, RetryOf: decision.ID{1}, PriorBound: 0.020001, Lineage: decision.Lineage{ActionID: decision.ActionID{2}, Number: 3, PublishedID: decision.Tag{4}}, KeyScope: decision.KeyScopeBoth,
		Deadline: decision.MaxDeadline, PredictedGo: decision.RoundProbability(0.98765),
	}
}

func TestSpecRoundTrips(t *testing.T) {
	spec := buildSpec()
	reader := codec.NewReader(spec.AppendBody(nil))
	if decoded := decision.ReadSpec(&reader, spec.ID); reader.Err() != nil || reader.Len() != 0 || !reflect.DeepEqual(decoded, spec) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, reader.Err(), spec)
	}
}

func TestReadSpecRejectsInvalidFields(t *testing.T) {
	for name, edit := range map[string]func(*decision.Spec){
		"no rounds":              func(s *decision.Spec) { s.Rounds = 0 },
		"too many rounds":        func(s *decision.Spec) { s.Rounds++ },
		"deadline above limit":   func(s *decision.Spec) { s.Deadline += time.Millisecond },
		"close before settle":    func(s *decision.Spec) { s.CloseAt = s.VoteBy },
		"commit after settle":    func(s *decision.Spec) { s.CommitAt = s.CloseAt },
		"prior bound above 1":    func(s *decision.Spec) { s.PriorBound = 2 },
		"one member":             func(s *decision.Spec) { s.Members = s.Members[1:2] },
		"initiator not a member": func(s *decision.Spec) { s.Members[1]++ },
		"repeated member":        func(s *decision.Spec) { s.Members[0] = s.Members[1] },
		"member above limit":     func(s *decision.Spec) { s.Members[2]++ },
		"action too long":        func(s *decision.Spec) { s.Action = strings.Repeat("a", decision.MaxActionBytes+1) },
		"action not UTF-8":       func(s *decision.Spec) { s.Action = "\xff" },
	} {
		spec := buildSpec()
		edit(&spec)
		reader := codec.NewReader(spec.AppendBody(nil))
		if decision.ReadSpec(&reader, spec.ID); reader.Err() == nil {
			t.Errorf("%s: the spec was accepted", name)
		}
	}
}

func TestViewNamesMembers(t *testing.T) {
	record := decision.Record{
		Spec: buildSpec(), HeldUpBy: protocol.OnlyMember(1) | protocol.OnlyMember(40), Execution: decision.ExecutionMissed,
		Reports: []decision.MemberReport{{Station: 7, Execution: decision.ExecutionMissed}, {Station: fleet.MaxStationID, Execution: decision.ExecutionExecuted}},
	}
	view := decision.NewView(&record, 1)
	if view.Status != decision.StatusUnknown || !reflect.DeepEqual(view.HeldUpBy, []fleet.StationID{7}) || !reflect.DeepEqual(view.MissedBy, []fleet.StationID{1, 7}) {
		t.Errorf("status %s, held up by %v, missed by %v; expected unknown, [7], [1 7]", view.Status, view.HeldUpBy, view.MissedBy)
	}
}

func TestGoWithoutThresholdShowsLatestExecutionTime(t *testing.T) {
	record := decision.Record{FirstCutoff: time.Second, Spec: decision.Spec{
		Members: []fleet.StationID{1, 2}, Rounds: 10, CutoffSpan: 10 * time.Second, SettleAt: 12 * time.Second, CloseAt: 13 * time.Second, Deadline: 14 * time.Second,
	}}
	record.Outcome = protocol.OutcomeGo
	for threshold, expected := range map[protocol.Level]time.Duration{0: 0, 7: 4 * time.Second} {
		record.Threshold = threshold
		if lead := decision.NewView(&record, 1).Lead; lead != expected {
			t.Errorf("Lead is %v with threshold %d, expected %v", lead, threshold, expected)
		}
	}
}

// Level K+1 proves that every member had GO, so an abstention comes from a disk that was rolled back.
func TestAbstentionProvesNothingAboveTheThreshold(t *testing.T) {
	record := decision.Record{
		Spec: decision.Spec{Members: []fleet.StationID{1, 2}}, Threshold: 3, Group: protocol.GroupSplit,
		Confirmation: decision.ConfirmationFailed, Failed: protocol.OnlyMember(0), SavedNoGo: protocol.OnlyMember(1),
	}
	for level, expected := range map[protocol.Level]bool{3: true, 4: false} {
		record.Durable = protocol.Durable{Vote: protocol.VoteYes, Level: level, Outcome: protocol.OutcomeGo}
		if record.HasEveryMemberFailed(1) != expected {
			t.Errorf("HasEveryMemberFailed is %t at level %d, expected %t", !expected, level, expected)
		}
	}
}
