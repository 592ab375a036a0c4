package display

import (
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

func checkContains(t *testing.T, output, expected string) {
	t.Helper()
	if !strings.Contains(output, expected) {
		t.Errorf("the output lacks %q:\n%s", expected, output)
	}
}

func TestContradictedSwitchIsNeverShownAlone(t *testing.T) {
	conflicting := client.Decision{Outcome: client.OutcomeGo, Confirmation: client.ConfirmationCompleted, MemberStates: []client.MemberState{{Station: "east"}, {Station: "west"}}}
	resolved := conflicting
	conflicting.ConflictingResultBy = []string{"east"}
	resolved.Resolution = &client.Resolution{Others: []client.Resolution{{ManualResults: []client.ManualResult{{Station: "east", Result: client.ResultFailed}}}}}
	for annotation, d := range map[string]client.Decision{" (conflicting result)": conflicting, " (manual failed)": resolved} {
		checkContains(t, FormatList([]client.Decision{d}), "completed"+annotation)
		checkContains(t, FormatDecision(d), "completed"+annotation)
		checkContains(t, FormatDecision(d), "switched"+annotation+"\nwest")
		checkContains(t, FormatDecision(d), "switched\n")
		checkContains(t, FormatEvent(client.Event{Type: client.EventCompleted, Decision: d}, time.Time{}), "switched"+annotation)
		checkContains(t, FormatInspection(client.Inspection{Decision: d, Members: []client.MemberReport{{Station: "east", Answered: true, Result: client.ResultSwitched}}}), "switched"+annotation)
	}
}

func TestFailureNamesTheUnknownPositions(t *testing.T) {
	d := client.Decision{Confirmation: client.ConfirmationFailed, FailedBy: []string{"east"}, Unreported: []string{"west"}}
	checkContains(t, FormatEvent(client.Event{Type: client.EventFailed, Decision: d}, time.Time{}), "at east; no result from west")
	list := client.AlarmList{Counts: map[client.AlarmType]int{client.AlarmFailed: 1}, Alarms: []client.Alarm{{Type: client.AlarmFailed, Stations: d.FailedBy, Decision: &d}}}
	checkContains(t, FormatAlarmList(list), "no result from west")
}
