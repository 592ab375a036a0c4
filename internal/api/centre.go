package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/centre/page"
	"github.com/pelham-grid/gonogo/internal/decision"
)

var errNotCentre = decision.NewError(decision.CodeNotFound, "", "this node is a station, and only a control centre has this operation")

type alarmsInput struct {
	Limit int `query:"limit" default:"100" minimum:"1" maximum:"2000" doc:"The most alarms of each type."`
}

type acknowledgeInput struct {
	ID string `path:"id"`
}

// findCentre returns nil at a station.
func (s *server) findCentre() *centre.Centre {
	found, _ := s.Backend.(*centre.Centre)
	return found
}

// addPage serves a centre's page, whose files need no token, and everything else with next.
func (s *server) addPage(next http.Handler) http.Handler {
	if s.findCentre() == nil {
		return next
	}
	routes := http.NewServeMux()
	page.AddRoutes(routes)
	routes.Handle("/", next)
	return routes
}

func (s *server) registerCentreOperations(router huma.API) {
	register(s, router, s.listStations, huma.Operation{
		OperationID: "stations", Method: http.MethodGet, Path: "/v1/stations", Summary: "At a centre: get the state of every station",
	})
	register(s, router, s.listAlarms, huma.Operation{
		OperationID: "alarms", Method: http.MethodGet, Path: "/v1/alarms", Summary: "At a centre: list the fleet's open alarms",
	})
	register(s, router, s.acknowledgeAlarms, huma.Operation{
		OperationID: "acknowledge", Method: http.MethodPost, Path: "/v1/decisions/{id}/acknowledge", Summary: "At a centre: close a decision's open alarms",
	})
}

func (s *server) listStations(context.Context, *struct{}) (*response[client.Fleet], error) {
	if s.findCentre() == nil {
		return nil, errNotCentre
	}
	return &response[client.Fleet]{s.findCentre().DescribeFleet()}, nil
}

func (s *server) listAlarms(_ context.Context, input *alarmsInput) (*response[client.AlarmList], error) {
	if s.findCentre() == nil {
		return nil, errNotCentre
	}
	alarms, counts, err := s.findCentre().ListDecisionAlarms(input.Limit)
	if err != nil {
		return nil, err
	}
	list := client.AlarmList{Counts: map[client.AlarmType]int{}, Alarms: []client.Alarm{}}
	for alarm := range database.AlarmTypeCount {
		list.Counts[client.AlarmType(alarm.String())] = counts[alarm]
	}
	for _, alarm := range alarms {
		names := s.getNames(alarm.View.Spec.ID)
		list.Alarms = append(list.Alarms, client.Alarm{
			Type: client.AlarmType(alarm.Type.String()), Stations: names.formatStations(alarm.Stations), Decision: new(names.convertView(&alarm.View)),
		})
	}
	stations := s.findCentre().DescribeFleet().Stations
	for _, alarm := range client.StationAlarmTypes {
		count := 0
		for _, station := range stations {
			if !slices.Contains(station.Alarms, alarm) {
				continue
			}
			if count++; count <= input.Limit {
				list.Alarms = append(list.Alarms, client.Alarm{Type: alarm, Stations: []string{station.Name}, Station: &station})
			}
		}
		list.Counts[alarm] = count
	}
	return &response[client.AlarmList]{list}, nil
}

func (s *server) acknowledgeAlarms(ctx context.Context, input *acknowledgeInput) (*response[client.Decision], error) {
	if s.findCentre() == nil {
		return nil, errNotCentre
	}
	return s.updateDecision(ctx, input.ID, func(ctx context.Context, id decision.ID) (decision.View, error) {
		return s.findCentre().AcknowledgeAlarms(id, getCallerName(ctx))
	})
}

// listViews is Backend.List, with a centre's indexes.
func (s *server) listViews(ctx context.Context, hint centre.Hint, from decision.ID, isDescending bool) ([]decision.View, error) {
	if found := s.findCentre(); found != nil && ctx.Err() == nil {
		return found.ListWithHint(hint, from, scanBatchSize, isDescending)
	} else if found != nil {
		return nil, ctx.Err()
	}
	return s.Backend.List(ctx, from, scanBatchSize, isDescending)
}

func (n stationNames) convertMemberStates(view *decision.View) (states []client.MemberState) {
	for index, state := range view.Members {
		states = append(states, client.MemberState{
			Station: n.formatStation(view.Spec.Members[index]), Vote: client.Vote(state.Vote), VotedAt: state.VotedAt,
			Outcome: client.Outcome(state.Status), Reason: client.Reason(state.Reason),
			Execution: client.Execution(state.Execution), Result: client.Result(state.Result), ResultAt: state.ResultAt,
		})
	}
	return states
}

// formatMemberTimesCell returns one time for each member, in the order of the members cell, or the word none.
func formatMemberTimesCell(states []client.MemberState, getTime func(*client.MemberState) time.Time) string {
	times := make([]string, len(states))
	for index := range states {
		times[index] = cmp.Or(formatTimeCell(getTime(&states[index])), "none")
	}
	return strings.Join(times, " ")
}
