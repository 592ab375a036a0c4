package api

import (
	"cmp"
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/catalogue"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// maxEquipmentBytes holds 500 devices and 1,000 actions of 64 members, all with the longest names and texts.
const maxEquipmentBytes = 12 << 20

// EquipmentHolder is the part of a station's Backend that keeps its controller's last report.
type EquipmentHolder interface {
	SetEquipment(items []feed.Item) error
	// GetEquipment returns nil before the first SetEquipment.
	GetEquipment() ([]feed.Item, error)
}

type equipmentReportInput struct{ Body client.EquipmentReport }

type equipmentInput struct {
	Station string `query:"station" doc:"Required at a centre."`
}

type catalogueInput struct {
	Action       string `query:"action" doc:"A whole text. Letter case and spacing do not matter."`
	Search       string `query:"search" doc:"A part of the text."`
	WarningsOnly bool   `query:"warnings_only"`
	Limit        int    `query:"limit" default:"100" minimum:"1" maximum:"10000"`
}

func (s *server) registerEquipmentOperations(router huma.API) {
	register(s, router, s.reportEquipment, huma.Operation{
		OperationID: "report-equipment", Method: http.MethodPost, Path: "/v1/equipment", MaxBodyBytes: maxEquipmentBytes,
		Summary: "Report the controller's actions and devices", Description: "Replaces the last report, which the station keeps in memory. The centres get the changes.",
	})
	register(s, router, s.getEquipment, huma.Operation{
		OperationID: "equipment", Method: http.MethodGet, Path: "/v1/equipment", Summary: "Get the actions and devices of one station",
	})
	register(s, router, s.listActions, huma.Operation{
		OperationID: "catalogue", Method: http.MethodGet, Path: "/v1/catalogue", Summary: "List actions with their groups: the fleet's at a centre, and its own at a station",
	})
}

func (s *server) reportEquipment(_ context.Context, input *equipmentReportInput) (*response[struct{}], error) {
	holder, isStation := s.Backend.(EquipmentHolder)
	if !isStation {
		return nil, decision.NewError(decision.CodeInvalid, "", "this node has no equipment")
	}
	items, err := catalogue.ConvertReport(s.Backend.GetFleet(), input.Body)
	if err != nil {
		return nil, err
	}
	return &response[struct{}]{}, holder.SetEquipment(append([]feed.Item{}, items...))
}

func (s *server) loadCatalogue() (*catalogue.Catalogue, error) {
	if s.centre != nil {
		return &s.centre.Stations.Catalogue, nil
	}
	holder, isStation := s.Backend.(EquipmentHolder)
	self := s.Backend.GetFleet().FindByName(s.Station)
	if !isStation || self == nil {
		return new(catalogue.Catalogue), nil
	}
	items, err := holder.GetEquipment()
	return catalogue.NewForStation(self.ID, items), err
}

func (s *server) getEquipment(_ context.Context, input *equipmentInput) (*response[client.StationEquipment], error) {
	stations := s.Backend.GetFleet()
	station := stations.FindByName(cmp.Or(input.Station, s.Station))
	if station == nil || !station.CanBeMember() {
		return nil, decision.NewError(decision.CodeInvalid, "station", "no station that can be a member is named %.128q", input.Station)
	}
	loaded, err := s.loadCatalogue()
	if err != nil {
		return nil, err
	}
	report, isFound := loaded.GetReport(stations, station.ID)
	if !isFound {
		return nil, decision.NewError(decision.CodeNotFound, "station", "this node has no report of the equipment of %q", station.Name)
	}
	isCurrent := s.Hub.GetControllerState().IsConnected
	if s.centre != nil {
		isCurrent = s.centre.Stations.HasCurrentEquipment(station.ID)
	}
	return &response[client.StationEquipment]{client.StationEquipment{Station: station.Name, Stale: !isCurrent, EquipmentReport: report}}, nil
}

func (s *server) listActions(_ context.Context, input *catalogueInput) (*response[client.Catalogue], error) {
	loaded, err := s.loadCatalogue()
	if err != nil {
		return nil, err
	}
	return &response[client.Catalogue]{loaded.ListActions(s.Backend.GetFleet(), client.CatalogueRequest(*input))}, nil
}

// addFailureCauses gives converted, which is view, the causes that a centre has.
func (c *viewConverter) addFailureCauses(converted client.Decision, view *decision.View) client.Decision {
	if c.centre == nil {
		return converted
	}
	for index, member := range view.FailedBy {
		if cause := c.centre.Stations.Catalogue.FindFailureCause(member, &view.Spec); cause != "" {
			converted.FailureCauses = append(converted.FailureCauses, client.FailureCause{Station: converted.FailedBy[index], Cause: cause})
		}
	}
	return converted
}
