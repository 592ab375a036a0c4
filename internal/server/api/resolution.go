package api

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/text/unicode/norm"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

type resolveInput struct {
	ID   string `path:"id"`
	Body client.ResolveRequest
}

func (h *centreHandlers) resolveDecision(ctx context.Context, input *resolveInput) (*response[client.Decision], error) {
	return h.views.respondWithView(updateDecision(ctx, input.ID, func(ctx context.Context, id decision.ID) (decision.View, error) {
		view, err := h.centre.Get(ctx, id)
		if err != nil {
			return view, err
		}
		names := h.views.getGroupNames(&view.Spec)
		resolution, unreported, err := names.parseResolution(&view.Spec, &input.Body)
		if err != nil {
			return view, err
		}
		resolved, err := h.centre.Resolve(ctx, id, resolution, unreported, input.Body.Alarms, getCallerName(ctx))
		if unknown, isUnknown := errors.AsType[database.UnknownPositionsError](err); isUnknown {
			err = decision.NewError(decision.CodeConflict, "manual_results",
				"no result is known for %s; check the equipment there, and enter it as switched or failed", fleet.JoinNames(names.formatStations(unknown), ','))
		}
		if switched, isNewer := errors.AsType[database.NewerResultsError](err); isNewer {
			err = decision.NewError(decision.CodeConflict, "unreported", "the result switched has arrived from %s", fleet.JoinNames(names.formatStations(switched), ','))
		}
		return resolved, err
	}))
}

// parseResolution accepts the name that a member had at the time of the decision, or else has now.
func (n stationNames) parseResolution(spec *decision.Spec, request *client.ResolveRequest) (resolution decision.Resolution, unreported protocol.MemberSet, err error) {
	resolution.Note = request.Note
	names := slices.Concat(n.formatStations(spec.Members), stationNames{fleet: n.fleet}.formatStations(spec.Members))
	findMember := func(field, name string) (protocol.MemberSet, error) {
		index := slices.Index(names, norm.NFC.String(name))
		if index < 0 {
			return 0, decision.NewError(decision.CodeInvalid, field, "%.128q is not a member of decision %s", name, spec.ID)
		}
		return protocol.OnlyMember(index % len(spec.Members)), nil
	}
	for _, name := range request.Unreported {
		member, err := findMember("unreported", name)
		if unreported |= member; err != nil {
			return resolution, 0, err
		}
	}
	for _, manual := range request.ManualResults {
		switch member, err := findMember("manual_results", manual.Station); {
		case err != nil:
			return resolution, 0, err
		case (resolution.Switched | resolution.Failed).Covers(member):
			return resolution, 0, decision.NewError(decision.CodeInvalid, "manual_results", "station %q is listed twice", manual.Station)
		case manual.Result == client.ResultSwitched:
			resolution.Switched |= member
		default:
			resolution.Failed |= member
		}
	}
	return resolution, unreported, nil
}

func (n stationNames) convertResolution(view *decision.View) *client.Resolution {
	if view.Resolution == nil {
		return nil
	}
	converted := n.convertSingleResolution(&view.Spec, view.Resolution)
	for _, other := range view.Resolution.Next.ListAll() {
		converted.Others = append(converted.Others, n.convertSingleResolution(&view.Spec, &other))
	}
	for index, state := range view.Members {
		if !state.HasResolution && n.fleet.FindByID(view.Spec.Members[index]) != nil {
			converted.Undelivered = append(converted.Undelivered, n.formatStation(view.Spec.Members[index]))
		}
	}
	return &converted
}

func (n stationNames) convertSingleResolution(spec *decision.Spec, resolution *decision.Resolution) client.Resolution {
	converted := client.Resolution{ResolvedBy: resolution.By, ResolvedAt: resolution.At, Note: resolution.Note}
	for index, member := range spec.Members {
		if resolution.Switched.Has(index) {
			converted.ManualResults = append(converted.ManualResults, client.ManualResult{Station: n.formatStation(member), Result: client.ResultSwitched})
		} else if resolution.Failed.Has(index) {
			converted.ManualResults = append(converted.ManualResults, client.ManualResult{Station: n.formatStation(member), Result: client.ResultFailed})
		}
	}
	return converted
}
