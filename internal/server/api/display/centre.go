package display

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pelham-grid/gonogo/client"
)

// FormatStations returns one station per row.
func FormatStations(stations []client.StationState) string {
	rows := table{{"STATION", "TOWER", "LAST CONTACT", "READY", "CONTROLLER", "VERSION", "FLEET REVISION", "PRIMARY MB", "BACKUP MB", "ALARMS"}}
	for _, station := range stations {
		var ready, controller string
		if !station.LastContact.IsZero() {
			ready, controller = formatBool(station.Ready), formatBool(station.Controller)
		}
		if station.Stale {
			ready, controller = "unknown", "unknown"
		}
		if station.Draining {
			ready = "draining"
		}
		alarms := make([]string, len(station.Alarms))
		for index, alarm := range station.Alarms {
			alarms[index] = string(alarm)
		}
		var primary, backup string
		if counts := station.MonthBytes; counts != nil {
			if primary = formatMegabytes(counts.Primary); counts.Backup > 0 {
				backup = formatMegabytes(counts.Backup)
			}
		}
		rows.addRow(station.Name, station.Tower, formatTime(station.LastContact), ready, controller, station.Version, station.FleetRevision, primary, backup, strings.Join(alarms, ", "))
	}
	return rows.format()
}

func formatMegabytes(byteCount uint64) string { return fmt.Sprintf("%.2f", float64(byteCount)/1e6) }

// FormatAlarmList returns one alarm per row, and says how many of each type are not listed.
func FormatAlarmList(list client.AlarmList) string {
	text := formatOpenAlarms(list)
	if len(list.Acknowledged) > 0 {
		text += "\nAcknowledged, and not resolved:\n" + FormatAlarmHistory(list.Acknowledged)
	}
	if list.MoreAcknowledged {
		text += "more are acknowledged; raise --limit\n"
	}
	return text
}

// formatOpenAlarms gives no row to the alarms that a silent tower's row stands for.
func formatOpenAlarms(list client.AlarmList) string {
	if len(list.Alarms) == 0 {
		return "no open alarms\n"
	}
	rows, omittedCounts := table{{"ALARM", "STATIONS", "DECISION", "NUMBER", "RAISED", "DETAIL"}}, maps.Clone(list.Counts)
	for _, alarm := range list.Alarms {
		if omittedCounts[alarm.Type]--; alarm.Type == client.AlarmSilent && alarm.Tower != "" {
			continue
		}
		id, number, detail := formatAlarmSubject(&alarm)
		rows.addRow(string(alarm.Type), formatNames(alarm.Stations), id, number, formatTime(alarm.RaisedAt), detail)
	}
	text := rows.format()
	for _, alarm := range slices.Sorted(maps.Keys(omittedCounts)) {
		if count := omittedCounts[alarm]; count > 0 {
			text += Escape(fmt.Sprintf("%d more of type %s; raise --limit", count, alarm)) + "\n"
		}
	}
	return text
}

// formatAlarmSubject returns the cells for an alarm's decision, number and detail.
func formatAlarmSubject(alarm *client.Alarm) (id, number, detail string) {
	d := alarm.Decision
	if alarm.Type == client.AlarmTowerSilent {
		return "", "", "tower " + alarm.Tower
	} else if d == nil {
		return "", "", alarm.Detail
	}
	detail = formatAction(*d)
	if alarm.Type != client.AlarmUnconfirmed {
		detail += formatUnknownPositions(d)
	}
	if alarm.Type == client.AlarmFailed && len(d.FailureCauses) > 0 {
		detail += "; " + formatFailureCauses(d)
	}
	if d.Resolution != nil {
		detail += fmt.Sprintf("; resolved by %s: %s", d.Resolution.ResolvedBy, d.Resolution.Note)
		for _, other := range d.Resolution.Others {
			detail += fmt.Sprintf("; and by %s: %s", other.ResolvedBy, other.Note)
		}
	}
	return d.ID, strconv.Itoa(alarm.Number), detail
}

// FormatAlarmHistory returns one alarm per row.
func FormatAlarmHistory(alarms []client.Alarm) string {
	rows := table{{"RAISED", "ENDED", "ALARM", "STATIONS", "DECISION", "NUMBER", "ACKNOWLEDGED", "DETAIL"}}
	for _, alarm := range alarms {
		id, number, detail := formatAlarmSubject(&alarm)
		rows.addRow(formatTime(alarm.RaisedAt), formatTime(alarm.EndedAt), string(alarm.Type), formatNames(alarm.Stations), id, number,
			formatWithTime(alarm.AcknowledgedBy, alarm.AcknowledgedAt), detail)
	}
	return rows.format()
}

// FormatRemainingAlarms returns one line about those of a decision's alarms that are open.
func FormatRemainingAlarms(id string, alarms []client.Alarm) string {
	var open []string
	isUnresolved := false
	for _, alarm := range alarms {
		if alarm.EndedAt.IsZero() && alarm.AcknowledgedAt.IsZero() {
			open = append(open, fmt.Sprintf("%d (%s)", alarm.Number, alarm.Type))
		}
		isUnresolved = isUnresolved || alarm.EndedAt.IsZero() && alarm.Decision != nil && alarm.Decision.Resolution == nil
	}
	if len(open) == 0 && isUnresolved {
		return Escape(id) + " is acknowledged, and stays an incident until it is resolved\n"
	} else if len(open) == 0 {
		return Escape(id) + " has no open alarm now\n"
	}
	return Escape(id+" still has open alarms: "+strings.Join(open, ", ")) + "\n"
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
			state.Result = cmp.Or(state.Result, client.ResultSwitched)
		}
		outcome := cmp.Or(formatOutcome(state.Outcome), "no report yet")
		rows.addRow(state.Station, formatWithTime(string(state.Vote), state.VotedAt), outcome, string(state.Reason),
			string(state.Execution), annotatePosition(formatWithTime(string(state.Result), state.ResultAt), d, state.Station))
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
	for index := range resolution.Others {
		t.addResolution(&resolution.Others[index])
	}
	t.addField("not yet delivered to", formatNames(resolution.Undelivered))
}
