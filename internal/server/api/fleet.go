package api

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// fleetTransferTimeout lets the largest usual fleet file cross a link of 1 Mbit/s.
const fleetTransferTimeout = 3 * time.Minute

// Publisher is the node of a centre that can publish a fleet file.
type Publisher interface {
	// PublishFleet returns once the signed file content is in use and on disk. A *decision.Error means that it had no effect.
	PublishFleet(content []byte) error
	// ListOtherCentres returns the fleet's other centres, in order of ID.
	ListOtherCentres() []client.CentreState
}

func (s *server) registerFleetOperations(router huma.API, h *centreHandlers) {
	csv := map[string]*huma.MediaType{"text/csv": {Schema: &huma.Schema{Type: huma.TypeString}}}
	registerAtCentre(s, router, h.getFleetFile, huma.Operation{
		OperationID: "fleet", Method: http.MethodGet, Path: "/v1/fleet", Summary: "At a centre: get the fleet file in use",
		Responses: map[string]*huma.Response{"200": {Description: "The fleet file, with its signature if it has one.", Content: csv}},
	})
	registerAtCentre(s, router, h.publishFleetFile, huma.Operation{
		OperationID: "publish", Method: http.MethodPut, Path: "/v1/fleet", Summary: "At a centre: publish a signed fleet file to every station",
		Description: "Answers once the file is on the centre's disk. The operation stations shows how far it has spread.",
		RequestBody: &huma.RequestBody{Content: csv},
	})
}

func (h *centreHandlers) getFleetFile(context.Context, *struct{}) (*huma.StreamResponse, error) {
	return newStreamResponse(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/csv; charset=utf-8")
		// A failure means that the client has gone.
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(fleetTransferTimeout))
		_ = fleet.Write(writer, h.centre.GetFleet())
	}), nil
}

// publishInput leaves the body unread until its deadline has been extended.
type publishInput struct{ request huma.Context }

// Resolve implements huma.Resolver.
func (i *publishInput) Resolve(request huma.Context) []error {
	i.request = request
	return nil
}

func (h *centreHandlers) publishFleetFile(ctx context.Context, input *publishInput) (*response[client.Publication], error) {
	node := h.centre.Node
	publisher, canPublish := node.(Publisher)
	if !canPublish {
		return nil, decision.NewError(decision.CodeConflict, "", "this centre cannot publish")
	}
	_, writer := humago.Unwrap(input.request)
	controller, deadline := http.NewResponseController(writer), time.Now().Add(fleetTransferTimeout)
	_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline.Add(backendTimeout)) // The defaults then apply.
	content, err := io.ReadAll(io.LimitReader(input.request.BodyReader(), fleet.MaxFileBytes+1))
	if err != nil {
		return nil, decision.NewRetryError(decision.CodeUnavailable, "read the fleet file: %v", err)
	}
	if err := publisher.PublishFleet(content); err != nil {
		return nil, err
	}
	published := node.GetFleet()
	h.logger.Info("published a fleet file", "serial", published.GetSerial(), "token", getCallerName(ctx))
	return &response[client.Publication]{client.Publication{Serial: uint64(published.GetSerial()), FleetRevision: published.GetRevision().String()}}, nil
}
