package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

type alarmsInput struct {
	Limit int `query:"limit" default:"100" minimum:"1" maximum:"2000" doc:"The most alarms of each type."`
}

type alarmHistoryInput struct {
	Since     string              `query:"since" doc:"Earliest onset, inclusive (RFC 3339)."`
	Until     string              `query:"until" doc:"Latest onset, exclusive (RFC 3339)."`
	About     client.AlarmSubject `query:"about" enum:"decision,station"`
	Type      client.AlarmType    `query:"type" enum:"split,failed,missed,unconfirmed,unsaved,uncertain,conflicting_result,conflicting_resolution,time_unverified,silent,not_ready,no_controller,fleet_mismatch,device_unreadable,tower_silent,link_down"`
	Member    string              `query:"member" doc:"A station's name. Selects its own alarms, and those of its decisions."`
	Limit     int                 `query:"limit" default:"100" minimum:"1" maximum:"1000"`
	PageToken string              `query:"page_token" doc:"next_page_token of the previous page."`
}

type decisionAlarmsInput struct {
	ID string `path:"id"`
}

type acknowledgeInput struct {
	ID   string `path:"id"`
	Body *client.AcknowledgeRequest
}

func (h *centreHandlers) convertDecisionAlarm(occurrence centre.DecisionAlarm) client.Alarm {
	names := h.views.getGroupNames(&occurrence.View.Spec)
	return client.Alarm{
		Type: client.AlarmType(occurrence.Type.String()), Number: occurrence.Number, Decision: new(h.views.convertView(&occurrence.View)),
		Stations: append([]string{}, names.formatStations(occurrence.View.Spec.ListMembers(occurrence.Members))...),
		RaisedAt: occurrence.RaisedAt, EndedAt: occurrence.EndedAt, AcknowledgedAt: occurrence.AcknowledgedAt, AcknowledgedBy: occurrence.AcknowledgedBy,
	}
}

func (h *centreHandlers) convertHistoryEntry(entry database.HistoryEntry) client.Alarm {
	if entry.Summary != nil {
		return h.convertDecisionAlarm(h.centre.Alarms.DescribeAlarm(entry.Summary, entry.Number))
	}
	occurrence := &entry.StationAlarm
	if occurrence.Type == client.AlarmTowerSilent {
		return client.Alarm{Type: occurrence.Type, Stations: []string{}, Tower: occurrence.Detail, RaisedAt: occurrence.RaisedAt, EndedAt: occurrence.EndedAt}
	}
	name := h.views.getNames(decision.GetLowestID(occurrence.RaisedAt)).formatStation(occurrence.Station)
	return client.Alarm{Type: occurrence.Type, Stations: []string{name}, RaisedAt: occurrence.RaisedAt, EndedAt: occurrence.EndedAt, Detail: occurrence.Detail}
}

func (h *centreHandlers) listAlarms(_ context.Context, input *alarmsInput) (*response[client.AlarmList], error) {
	// A gap can close after the listing has missed an alarm.
	incomplete := h.centre.FindAlarmGaps().Describe("")
	alarms, counts, err := h.centre.Alarms.ListDecisionAlarms(input.Limit)
	if err != nil {
		return nil, err
	}
	unresolvedCount, unresolvedCounts := h.centre.Alarms.CountIncidents()
	list := client.AlarmList{
		Counts: map[client.AlarmType]int{}, Alarms: []client.Alarm{},
		UnresolvedCount: unresolvedCount, UnresolvedCounts: map[client.AlarmType]int{}, Incomplete: incomplete,
	}
	for alarmType := range alarm.DecisionTypeCount {
		code := client.AlarmType(alarmType.String())
		list.Counts[code], list.UnresolvedCounts[code] = counts[alarmType], unresolvedCounts[alarmType]
	}
	for _, occurrence := range alarms {
		list.Alarms = append(list.Alarms, h.convertDecisionAlarm(occurrence))
	}
	byType := h.centre.Stations.ListStationAlarms()
	for _, alarmType := range append([]client.AlarmType{client.AlarmTowerSilent}, client.StationAlarmTypes...) {
		open := byType[alarmType]
		list.Counts[alarmType], list.Alarms = len(open), append(list.Alarms, open[:min(len(open), input.Limit)]...)
	}
	alarms, list.MoreAcknowledged = h.centre.Alarms.ListAcknowledgedAlarms(input.Limit)
	for _, occurrence := range alarms {
		list.Acknowledged = append(list.Acknowledged, h.convertDecisionAlarm(occurrence))
	}
	return &response[client.AlarmList]{list}, nil
}

func (h *centreHandlers) listDecisionAlarms(_ context.Context, input *decisionAlarmsInput) (*response[client.AlarmPage], error) {
	id, err := parseID("id", input.ID)
	if err != nil {
		return nil, err
	}
	entries, err := h.centre.Alarms.ListDecisionAlarmHistory(id)
	page := client.AlarmPage{Alarms: []client.Alarm{}}
	for _, entry := range entries {
		page.Alarms = append(page.Alarms, h.convertHistoryEntry(entry))
	}
	return &response[client.AlarmPage]{page}, err
}

func (input *alarmHistoryInput) parseSpan() (span database.HistorySpan, err error) {
	if span.Cursor, err = hex.DecodeString(input.PageToken); err != nil {
		return span, decision.NewError(decision.CodeInvalid, "page_token", "%.64q is not a next_page_token of the alarm history", input.PageToken)
	}
	span.Since, span.Until, err = parseTimeRange(input.Since, input.Until)
	return span, err
}

func (h *centreHandlers) listAlarmHistory(_ context.Context, input *alarmHistoryInput) (*response[client.AlarmPage], error) {
	span, err := input.parseSpan()
	hasMember := func(*decision.Spec) bool { return true }
	if err == nil && input.Member != "" {
		hasMember, _, err = h.views.newMemberFilter(input.Member)
	}
	if err != nil {
		return nil, err
	}
	isSelected := func(entry *database.HistoryEntry) bool {
		occurrence := &entry.StationAlarm
		about, alarmType, spec := client.AboutStation, occurrence.Type, &decision.Spec{ID: decision.GetLowestID(occurrence.RaisedAt), Members: []fleet.StationID{occurrence.Station}}
		if alarmType == client.AlarmTowerSilent {
			spec.Members = append(h.centre.Stations.ListTowerStations(occurrence.Detail), occurrence.Station)
			slices.Sort(spec.Members)
		}
		if entry.Summary != nil {
			about, alarmType, spec = client.AboutDecision, client.AlarmType(entry.Summary.Alarms[entry.Number-1].Type.String()), entry.Summary.Spec
		}
		return cmp.Or(input.About, about) == about && cmp.Or(input.Type, alarmType) == alarmType && hasMember(spec)
	}
	page, scannedCount := client.AlarmPage{Alarms: []client.Alarm{}}, 0
	// A decision of any age can raise an alarm.
	if err := h.centre.CheckHistory(decision.ID{}, decision.ID{}); err != nil {
		page.Incomplete = err.Error()
	}
	cursor, err := h.centre.Alarms.ScanAlarmHistory(span, func(entry database.HistoryEntry) bool {
		if scannedCount++; len(page.Alarms) == input.Limit || scannedCount > maxScannedPerPage {
			return false
		}
		if isSelected(&entry) {
			page.Alarms = append(page.Alarms, h.convertHistoryEntry(entry))
		}
		return true
	})
	page.NextPageToken = hex.EncodeToString(cursor)
	return &response[client.AlarmPage]{page}, err
}

func (h *centreHandlers) acknowledgeAlarms(ctx context.Context, input *acknowledgeInput) (*response[client.Decision], error) {
	body := cmp.Or(input.Body, &client.AcknowledgeRequest{})
	return h.views.respondWithView(updateDecision(ctx, input.ID, func(ctx context.Context, id decision.ID) (decision.View, error) {
		return h.centre.Alarms.AcknowledgeAlarms(ctx, id, body.Alarms, getCallerName(ctx))
	}))
}
