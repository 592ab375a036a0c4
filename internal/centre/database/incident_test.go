package database

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// incident is one decision of the stations 1 to 3 at one centre.
type incident struct {
	t    *testing.T
	db   *Database
	spec *decision.Spec
}

func newIncident(t *testing.T, db *Database, index int) *incident {
	spec := newSpec(benchmarkStart.Add(time.Duration(index)*time.Millisecond), 0, 1, 2, 3)
	spec.CommitAt = time.Second
	return &incident{t, db, spec}
}

// reportRecord stores the entry of the member at index, which has GO and knows nothing of the others.
func (i *incident) reportRecord(index int, changes ...func(*decision.Record)) {
	record := decision.Record{Spec: *i.spec, Durable: protocol.Durable{Outcome: protocol.OutcomeGo}, Group: protocol.GroupAllGo}
	for _, change := range changes {
		change(&record)
	}
	record.CountOwnResult(i.spec.Members[index])
	record.Missed = record.GetMissed(i.spec.Members[index])
	if record.Outcome == protocol.OutcomeGo {
		record.UpdateConfirmation(false)
	}
	addEntry(i.t, i.db, i.spec.Members[index], feed.NewRecordEntry(&record, i.spec.Members[index]))
}

func setSwitched(r *decision.Record)    { r.Result = decision.ResultSwitched }
func setFailed(r *decision.Record)      { r.Result = decision.ResultFailed }
func setMissed(r *decision.Record)      { r.Execution = decision.ExecutionMissed }
func setLate(r *decision.Record)        { r.Execution, r.WasLate = decision.ExecutionMissed, true }
func setConflicting(r *decision.Record) { r.HasConflictingResult = true }

func (i *incident) copyResolution(r *decision.Record) { r.Resolution = i.getSummary().Resolution }

func (i *incident) getSummary() *Summary {
	summary, err := i.db.FindSummary(i.spec.ID)
	require.NoError(i.t, err)
	return summary
}

func (i *incident) markOverdue() {
	_, err := i.db.Update(benchmarkStart, func(t *Transaction) { t.MarkOverdue(i.spec.ID, benchmarkStart.Add(time.Hour)) })
	require.NoError(i.t, err)
}

// editAsOperator gives edit the numbers of all alarms.
func (i *incident) editAsOperator(edit func(summary *Summary, numbers []int) error) {
	_, err := i.db.Update(benchmarkStart, func(t *Transaction) {
		t.EditSummary(i.spec.ID, func(summary *Summary, _ time.Time) error {
			var numbers []int
			for index := range summary.Alarms {
				numbers = append(numbers, index+1)
			}
			return edit(summary, numbers)
		})
	})
	require.NoError(i.t, err)
}

func (i *incident) acknowledgeAlarms() {
	i.editAsOperator(func(s *Summary, numbers []int) error { return s.Acknowledge(benchmarkStart, numbers, "operator") })
}

func (i *incident) resolveDecision(by string, switched, failed protocol.MemberSet) {
	i.editAsOperator(func(s *Summary, numbers []int) error {
		return s.Resolve(decision.Resolution{By: by, At: benchmarkStart, Switched: switched, Failed: failed}, numbers, "operator")
	})
}

func (i *incident) requireOpenAlarms(expected ...string) {
	i.t.Helper()
	var actual []string
	for _, occurrence := range i.getSummary().Alarms {
		if occurrence.IsOpen() {
			actual = append(actual, fmt.Sprintf("%v %03b", occurrence.Type, occurrence.Members))
		}
	}
	require.Equal(i.t, expected, actual, "open alarms")
}

func TestDifferingResolutionsAreBothKeptAndAlarm(t *testing.T) {
	for switched, expected := range map[protocol.MemberSet][]string{0: nil, 0b010: {"conflicting_resolution 010"}} {
		first, second := newIncident(t, openInMemory(t), 0), newIncident(t, openInMemory(t), 0)
		for index := range 3 {
			first.reportRecord(index, setFailed)
			second.reportRecord(index, setFailed)
		}
		first.resolveDecision("a", 0, 0)
		second.resolveDecision("b", switched, 0)
		second.reportRecord(0, setFailed, first.copyResolution)
		for _, centre := range []*incident{first, second} {
			centre.reportRecord(0, setFailed, second.copyResolution)
			require.Equal(t, switched != 0, centre.getSummary().Resolution.HasSwitched(), "HasSwitched")
			require.Equal(t, centre.spec.Members[1:], centre.getSummary().ListUndelivered(), "undelivered")
			centre.requireOpenAlarms(expected...)
		}
		first.resolveDecision("a", 0, 0)
		second.resolveDecision("b", switched, 0)
	}
}

func TestReportAfterAResolutionAlarmsOnlyIfItContradictsIt(t *testing.T) {
	type changes = []func(*decision.Record)
	for name, test := range map[string]struct {
		before, after    changes
		switched, failed protocol.MemberSet
		expected         []string
	}{
		"late execution after manual failed":   {nil, changes{setLate}, 0, 0b100, []string{"missed 100"}},
		"switched after manual failed":         {nil, changes{setSwitched}, 0, 0b100, []string{"conflicting_resolution 100"}},
		"unverified time":                      {nil, changes{func(r *decision.Record) { r.TimeUnverifiedBy = 0b100 }}, 0, 0b100, []string{"time_unverified 100"}},
		"missed after manual failed":           {nil, changes{setMissed}, 0, 0b100, nil},
		"switched after missed":                {changes{setMissed}, changes{setMissed, setSwitched}, 0, 0, []string{"conflicting_resolution 100"}},
		"failed after missed, manual switched": {changes{setMissed}, changes{setMissed, setFailed}, 0b100, 0, []string{"failed 100"}},
		"switched after manual switched":       {changes{setMissed}, changes{setMissed, setSwitched}, 0b100, 0, nil},
		"conflicting result":                   {changes{setFailed}, changes{setFailed, setConflicting}, 0, 0, []string{"conflicting_result 100"}},
	} {
		t.Run(name, func(t *testing.T) {
			i := newIncident(t, openInMemory(t), 0)
			i.reportRecord(0, setSwitched)
			i.reportRecord(1, setSwitched)
			i.reportRecord(2, test.before...)
			i.markOverdue()
			i.resolveDecision("a", test.switched, test.failed)
			i.requireOpenAlarms()
			i.reportRecord(2, test.after...)
			i.requireOpenAlarms(test.expected...)
		})
	}
}

func TestUnreportedMemberAlarmsBesideAFailedOne(t *testing.T) {
	i := newIncident(t, openInMemory(t), 0)
	i.reportRecord(0, setSwitched)
	i.reportRecord(1, setMissed)
	i.acknowledgeAlarms()
	i.markOverdue()
	i.requireOpenAlarms("unconfirmed 100")
	i.reportRecord(1, setMissed, setSwitched)
	i.requireOpenAlarms("unconfirmed 100")
	require.Equal(t, decision.ConfirmationUnconfirmed, i.getSummary().BuildView(benchmarkStart).Confirmation, "confirmation")
}

func TestResolutionClosesAConflictingResultAtTheOtherCentre(t *testing.T) {
	first, second := newIncident(t, openInMemory(t), 0), newIncident(t, openInMemory(t), 0)
	first.reportRecord(0, setSwitched, setConflicting)
	second.reportRecord(0, setSwitched, setConflicting)
	first.resolveDecision("a", 0b111, 0)
	second.reportRecord(0, setSwitched, setConflicting, first.copyResolution)
	second.requireOpenAlarms()
}

func TestMemberThatHasLostAResolutionGetsItAgain(t *testing.T) {
	i := newIncident(t, openInMemory(t), 0)
	i.reportRecord(0, setFailed)
	i.resolveDecision("a", 0, 0b110)
	for index := range 3 {
		i.reportRecord(index, setFailed, i.copyResolution)
	}
	require.Nil(t, i.getSummary().ListUndelivered(), "undelivered")
	i.reportRecord(2)
	require.Equal(t, i.spec.Members[2:], i.getSummary().ListUndelivered(), "undelivered")
}

func TestCompletedStaysCompleted(t *testing.T) {
	for expected, later := range map[string]func(*decision.Record){
		// The entry from before the member's late result has been delayed.
		"missed 010": setMissed,
		// The member has lost its disk, and accepts a second result.
		"conflicting_result 010": func(r *decision.Record) { r.Result, r.ResultAt = decision.ResultFailed, benchmarkStart.Add(time.Hour) },
	} {
		i := newIncident(t, openInMemory(t), 0)
		for index := range 3 {
			i.reportRecord(index, setSwitched, func(r *decision.Record) { r.ResultAt = benchmarkStart })
		}
		i.reportRecord(1, later)
		view := i.getSummary().BuildView(benchmarkStart)
		require.Equal(t, []any{decision.ConfirmationCompleted, decision.ResultSwitched}, []any{view.Confirmation, view.Members[1].Result}, "confirmation and result")
		i.requireOpenAlarms(expected)
	}
}

func TestCancellationAndVetoOutlastAnotherMembersReason(t *testing.T) {
	for _, reasons := range [][2]decision.Reason{
		{decision.ReasonCancelled, decision.ReasonUnreachable}, {decision.ReasonCancelled, decision.ReasonNoController}, {decision.ReasonVetoed, decision.ReasonUnreachable},
	} {
		i := newIncident(t, openInMemory(t), 0)
		for index, note := range []string{"crew on the line", ""} {
			i.reportRecord(index, func(r *decision.Record) {
				r.Outcome, r.Group, r.Reason, r.HeldUpBy, r.Note = protocol.OutcomeNoGo, protocol.GroupAllNoGo, reasons[index], protocol.OnlyMember(index), note
			})
		}
		view := i.getSummary().BuildView(benchmarkStart)
		require.Equal(t, []any{reasons[0], "crew on the line", i.spec.Members[:1]}, []any{view.Reason, view.Note, view.HeldUpBy}, "cause")
	}
}

func TestOperatorsNoteOutlastsACancellationWithNoCaller(t *testing.T) {
	i := newIncident(t, openInMemory(t), 0)
	for index, caller := range []string{"", "operator", ""} {
		i.reportRecord(index, func(r *decision.Record) {
			r.Outcome, r.Reason, r.HeldUpBy = protocol.OutcomeNoGo, decision.ReasonCancelled, protocol.OnlyMember(index)
			r.CancelledBy, r.Note = caller, caller+"~"
		})
	}
	require.Equal(t, "operator~", i.getSummary().Note, "note")
}

func TestUncertainGroupAlarmsThoughEveryMemberHasAnOutcome(t *testing.T) {
	i := newIncident(t, openInMemory(t), 0)
	for index, outcome := range []protocol.Outcome{protocol.OutcomeNoGo, protocol.OutcomeAbstained, protocol.OutcomeNoGo} {
		i.reportRecord(index, func(r *decision.Record) {
			r.Vote, r.Outcome, r.Group = protocol.VoteYes, outcome, protocol.GroupUncertain
		})
	}
	i.markOverdue()
	i.requireOpenAlarms("uncertain 010")
}

func TestManualFailedOverAReportOfSwitchedAlarmsAtBothCentres(t *testing.T) {
	first, second := newIncident(t, openInMemory(t), 0), newIncident(t, openInMemory(t), 0)
	first.reportRecord(0, setSwitched)
	first.reportRecord(1, setSwitched)
	first.markOverdue()
	// The operator has read the alarm before this report.
	first.reportRecord(2, setSwitched)
	first.resolveDecision("a", 0, 0b100)
	second.reportRecord(2, setSwitched, first.copyResolution)
	first.requireOpenAlarms("conflicting_resolution 100")
	second.requireOpenAlarms("conflicting_resolution 100")
}

func TestResolvedDecisionAwaitsNoResult(t *testing.T) {
	i := newIncident(t, openInMemory(t), 0)
	i.reportRecord(0, setSwitched, setConflicting)
	i.resolveDecision("a", 0b111, 0)
	require.Equal(t, decision.ConfirmationUnconfirmed, i.getSummary().BuildView(benchmarkStart).Confirmation, "confirmation")
}

// memberHistory is the successive changes of one member's record.
type memberHistory struct {
	changes []func(*decision.Record)
	// position is the final one, or ResultNone if that is unknown.
	position decision.Result
}

var memberHistories = []memberHistory{
	{nil, decision.ResultNone},
	{[]func(*decision.Record){setSwitched}, decision.ResultSwitched},
	{[]func(*decision.Record){setFailed}, decision.ResultFailed},
	{[]func(*decision.Record){setMissed, setFailed}, decision.ResultFailed},
	{[]func(*decision.Record){setMissed, setSwitched}, decision.ResultSwitched},
	{[]func(*decision.Record){setSwitched, setLate}, decision.ResultSwitched},
	{[]func(*decision.Record){setSwitched, setConflicting}, decision.ResultSwitched},
}

// randomIncident is one decision at two centres. Each resolution enters all members as switched, or none.
type randomIncident struct {
	centres   [2]*incident
	histories [3]int
	// shown has the members that an open alarm has named when an operator acted, at either centre.
	shown protocol.MemberSet
	// entered has the results that resolutions gave, and informed the members whose final report a resolving centre had.
	entered  map[decision.Result]bool
	informed protocol.MemberSet
	// delivered has the members whose final position a centre may know, and rechecked those that it has acknowledged.
	delivered, rechecked [2]protocol.MemberSet
	// reportedSwitched and reportedConflicting have the members that have sent a centre that fact.
	reportedSwitched, reportedConflicting [2]protocol.MemberSet
}

func (i *incident) findAlarmedMembers() (named protocol.MemberSet) {
	summary := i.getSummary()
	for occurrence, members := range summary.FindAlarmCauses() {
		if summary.GetOpenAlarms().Has(alarm.Type(occurrence)) {
			named |= members
		}
	}
	return named
}

func (r *randomIncident) takeRandomStep(random *rand.Rand) {
	centreIndex, member := random.IntN(2), random.IntN(3)
	centre, changes := r.centres[centreIndex], memberHistories[r.histories[member]].changes
	switch choice, summary := random.IntN(8), centre.getSummary(); {
	case choice == 0:
		centre.markOverdue()
	case choice == 1:
		r.shown |= centre.findAlarmedMembers()
		r.rechecked[centreIndex] |= centre.findAlarmedMembers()
		centre.acknowledgeAlarms()
	case choice == 2 && summary.Resolution == nil && len(summary.Alarms) > 0:
		switched := protocol.MemberSet(0b111 * random.IntN(2))
		r.shown, r.informed, r.rechecked[centreIndex] = 0b111, r.informed|r.delivered[centreIndex], 0
		r.entered[map[bool]decision.Result{true: decision.ResultSwitched, false: decision.ResultFailed}[switched != 0]] = true
		centre.resolveDecision(fmt.Sprint(centreIndex), switched, 0b111&^switched)
		var expected []string
		if disputed := r.reportedSwitched[centreIndex] &^ (switched | r.reportedConflicting[centreIndex]); disputed != 0 {
			expected = []string{fmt.Sprintf("conflicting_resolution %03b", disputed)}
		}
		centre.requireOpenAlarms(expected...)
	case choice == 3:
		centre.reportRecord(member, r.centres[1-centreIndex].copyResolution)
	default:
		count := random.IntN(len(changes) + 1)
		var reported decision.Record
		for _, change := range changes[:count] {
			change(&reported)
		}
		if reported.Result == decision.ResultSwitched {
			r.reportedSwitched[centreIndex] |= protocol.OnlyMember(member)
		}
		if reported.HasConflictingResult {
			r.reportedConflicting[centreIndex] |= protocol.OnlyMember(member)
		}
		if centre.reportRecord(member, changes[:count]...); count > 0 && centre.getSummary().States[member].Result != decision.ResultNone {
			r.delivered[centreIndex] |= protocol.OnlyMember(member)
		}
	}
}

func TestMemberInDoubtIsNamedAfterAnyOrderOfReportsAndOperations(t *testing.T) {
	testutil.SkipIfShort(t)
	first, second := openInMemory(t), openInMemory(t)
	for seed := range 1500 {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		r := randomIncident{centres: [2]*incident{newIncident(t, first, seed), newIncident(t, second, seed)}, entered: map[decision.Result]bool{}}
		for member := range r.histories {
			r.histories[member] = random.IntN(len(memberHistories))
		}
		r.centres[0].reportRecord(0)
		r.centres[1].reportRecord(0)
		for range random.IntN(30) {
			r.takeRandomStep(random)
		}
		for centreIndex, centre := range r.centres {
			var expected protocol.MemberSet
			for member, historyIndex := range r.histories {
				history := memberHistories[historyIndex]
				centre.reportRecord(member, append(history.changes, r.centres[1-centreIndex].copyResolution)...)
				isUnseen := historyIndex != 1 && !r.shown.Has(member)
				isContradicted := len(r.entered) == 2 || len(r.entered) == 1 && history.position != decision.ResultNone && !r.entered[history.position] && !r.informed.Has(member)
				if isUnseen || isContradicted && !r.rechecked[centreIndex].Has(member) {
					expected |= protocol.OnlyMember(member)
				}
			}
			if centre.markOverdue(); !centre.findAlarmedMembers().Covers(expected) {
				t.Fatalf("seed %d, centre %d, histories %v: open alarms name %03b, expected at least %03b", seed, centreIndex, r.histories, centre.findAlarmedMembers(), expected)
			}
			require.Equal(t, r.entered[decision.ResultSwitched], centre.getSummary().Resolution.HasSwitched(), "HasSwitched")
		}
		require.Equal(t, r.centres[0].getSummary().FindAlarmCauses(), r.centres[1].getSummary().FindAlarmCauses(), "causes at the second centre")
	}
}
