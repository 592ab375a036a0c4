package api

import (
	"context"
	"log/slog"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/klauspost/compress/gzhttp"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/page"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

var errNotCentre = decision.NewError(decision.CodeNotFound, "", "this node is a station, and only a control centre has this operation")

// centreHandlers serves the operations that only a centre has.
type centreHandlers struct {
	centre *centre.Centre
	views  *viewConverter
	logger *slog.Logger
}

// addPage serves a centre's page, whose files need no token, and everything else with next.
func (s *server) addPage(next http.Handler) http.Handler {
	if s.centre == nil {
		return next
	}
	routes := http.NewServeMux()
	page.AddRoutes(routes)
	// The page polls this list, which has megabytes in a large fleet.
	routes.Handle("GET /v1/stations", gzhttp.GzipHandler(next))
	routes.Handle("/", next)
	return routes
}

func (s *server) registerCentreOperations(router huma.API) {
	h := &centreHandlers{centre: s.centre, views: s.views, logger: s.Logger}
	s.registerFleetOperations(router, h)
	registerAtCentre(s, router, h.listStations, huma.Operation{
		OperationID: "stations", Method: http.MethodGet, Path: "/v1/stations", Summary: "At a centre: get the state of every station",
	})
	registerAtCentre(s, router, h.listAlarms, huma.Operation{
		OperationID: "alarms", Method: http.MethodGet, Path: "/v1/alarms", Summary: "At a centre: list the fleet's open alarms",
	})
	registerAtCentre(s, router, h.listAlarmHistory, huma.Operation{
		OperationID: "alarm-history", Method: http.MethodGet, Path: "/v1/alarms/history", Summary: "At a centre: list open and past alarms, newest first",
	})
	registerAtCentre(s, router, h.listDecisionAlarms, huma.Operation{
		OperationID: "decision-alarms", Method: http.MethodGet, Path: "/v1/decisions/{id}/alarms", Summary: "At a centre: list a decision's open and past alarms, newest first",
	})
	registerAtCentre(s, router, h.getDecisionByKey, huma.Operation{
		OperationID: "get-by-key", Method: http.MethodGet, Path: "/v1/decision-by-key", Summary: "At a centre: get the decision of an idempotency key, without opening one",
		Description: "not_found proves nothing: no station has reported such a decision so far.",
	})
	registerAtCentre(s, router, h.acknowledgeAlarms, huma.Operation{
		OperationID: "acknowledge", Method: http.MethodPost, Path: "/v1/decisions/{id}/acknowledge", Summary: "At a centre: close a decision's alarms there, without telling its members",
	})
	registerAtCentre(s, router, h.resolveDecision, huma.Operation{
		OperationID: "resolve", Method: http.MethodPost, Path: "/v1/decisions/{id}/resolve", Summary: "At a centre: close a decision's incident, and tell its members",
		Description: "Answers once the resolution is on the centre's disk, and on those of the members that answer. The others get it later. It is final.",
	})
}

// registerAtCentre is register for a handler that runs only at a centre.
func registerAtCentre[I, O any](s *server, router huma.API, handler func(context.Context, *I) (*O, error), operation huma.Operation) {
	register(s, router, func(ctx context.Context, input *I) (*O, error) {
		if s.centre == nil {
			return nil, errNotCentre
		}
		return handler(ctx, input)
	}, operation)
}

func (h *centreHandlers) listStations(context.Context, *struct{}) (*response[client.Fleet], error) {
	listing := h.centre.Stations.DescribeFleet()
	if publisher, canPublish := h.centre.Node.(Publisher); canPublish {
		listing.OtherCentres = publisher.ListOtherCentres()
	}
	return &response[client.Fleet]{listing}, nil
}

type keyInput struct {
	Key string `query:"idempotency_key" required:"true" minLength:"1" maxLength:"128" doc:"The key of a request to either centre."`
}

func (h *centreHandlers) getDecisionByKey(ctx context.Context, input *keyInput) (*response[client.Decision], error) {
	return h.views.respondWithView(h.centre.GetByKey(ctx, input.Key))
}

func (n stationNames) convertMemberStates(view *decision.View) []client.MemberState {
	states := slices.Grow([]client.MemberState(nil), len(view.Members))
	for index, state := range view.Members {
		states = append(states, client.MemberState{
			Station: n.formatStation(view.Spec.Members[index]), Vote: client.Vote(state.Vote), VotedAt: state.VotedAt,
			Outcome: client.Outcome(state.Status), Reason: client.Reason(state.Reason),
			Execution: client.Execution(state.Execution), Result: client.Result(state.Result), ResultAt: state.ResultAt,
		})
	}
	return states
}
