package display

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelham-grid/gonogo/client"
)

// FormatStations returns one station per row.
func FormatStations(stations []client.StationState) string {
	rows := table{{"STATION", "TOWER", "LAST CONTACT", "READY", "CONTROLLER", "VERSION", "FLEET REVISION", "ALARMS"}}
	for _, station := range stations {
		var ready, controller string
		if !station.LastContact.IsZero() {
			ready, controller = formatBool(station.Ready), formatBool(station.Controller)
		}
		if station.Draining {
			ready = "draining"
		}
		alarms := make([]string, len(station.Alarms))
		for index, alarm := range station.Alarms {
			alarms[index] = string(alarm)
		}
		rows.addRow(station.Name, station.Tower, formatTime(station.LastContact), ready, controller, station.Version, station.FleetRevision, strings.Join(alarms, ", "))
	}
	return rows.format()
}

// FormatAlarmList returns one alarm per row, and says how many of each type are not listed.
func FormatAlarmList(list client.AlarmList) string {
	if len(list.Alarms) == 0 {
		return "no open alarms\n"
	}
	rows, omittedCounts := table{{"ALARM", "STATIONS", "DECISION", "TIME", "DETAIL"}}, maps.Clone(list.Counts)
	for _, alarm := range list.Alarms {
		omittedCounts[alarm.Type]--
		if d := alarm.Decision; d != nil {
			rows.addRow(string(alarm.Type), formatNames(alarm.Stations), d.ID, formatTime(d.ExecuteAt), formatAction(*d))
		} else if alarm.Station != nil {
			rows.addRow(string(alarm.Type), formatNames(alarm.Stations), "", formatTime(alarm.Station.LastContact), describeStationAlarm(alarm.Type, alarm.Station))
		}
	}
	text := rows.format()
	for _, alarm := range slices.Sorted(maps.Keys(omittedCounts)) {
		if count := omittedCounts[alarm]; count > 0 {
			text += Escape(fmt.Sprintf("%d more of type %s; raise --limit", count, alarm)) + "\n"
		}
	}
	return text
}

func describeStationAlarm(alarm client.AlarmType, station *client.StationState) string {
	switch {
	case alarm == client.AlarmSilent && station.LastContact.IsZero():
		return "it has never reported"
	case alarm == client.AlarmSilent && station.Draining:
		return "no report since then; it was draining"
	case alarm == client.AlarmSilent:
		return "no report since then"
	case alarm == client.AlarmNotReady:
		return station.NotReadyReason
	case alarm == client.AlarmFleetMismatch:
		return "it has revision " + station.FleetRevision
	default:
		return ""
	}
}

// formatMemberStates returns a blank line and one member per row, or nothing at a station. For a member
// whose own report has not arrived it shows what is known of the whole group.
func formatMemberStates(d *client.Decision) string {
	if len(d.MemberStates) == 0 {
		return ""
	}
	rows := table{{"MEMBER", "VOTE", "OUTCOME", "REASON", "EXECUTION", "RESULT"}}
	for _, state := range d.MemberStates {
		if !state.Outcome.IsSaved() && d.Group == client.GroupAllGo {
			state.Outcome = client.OutcomeGo
		}
		if d.Confirmation == client.ConfirmationCompleted {
			state.Result = client.ResultSwitched
		}
		outcome := cmp.Or(formatOutcome(state.Outcome), "no report yet")
		rows.addRow(state.Station, formatWithTime(string(state.Vote), state.VotedAt), outcome, string(state.Reason),
			string(state.Execution), formatWithTime(string(state.Result), state.ResultAt))
	}
	return "\n" + rows.format()
}

func (t *table) addResolution(resolution *client.Resolution) {
	if resolution == nil {
		return
	}
	t.addField("resolved by", formatWithTime(resolution.ResolvedBy, resolution.ResolvedAt))
	t.addField("resolution note", resolution.Note)
	for _, manual := range resolution.ManualResults {
		t.addField("manual result", fmt.Sprintf("%s at %s", manual.Result, manual.Station))
	}
}
