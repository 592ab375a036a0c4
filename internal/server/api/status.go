package api

import (
	"context"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

type probeResult struct {
	Status string `json:"status" enum:"ok"`
}

func (s *server) readEngineStatus(ctx context.Context) (engine.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	return s.GetStatus(ctx)
}

func (s *server) getStatus(ctx context.Context, _ *struct{}) (*response[client.Status], error) {
	engineStatus, err := s.readEngineStatus(ctx)
	if err != nil {
		return nil, err
	}
	status := convertStatus(s.Backend.GetFleet(), engineStatus)
	status.Station, status.Version, status.StartedAt = s.Station, s.Version, s.Hub.startedAt
	if s.GetDiskFault != nil {
		if fault := s.GetDiskFault(); fault != nil {
			status.DiskFault = fault.Error()
		}
	}
	status.Controllers, status.Observers = s.Hub.CountListeners(client.RoleController), s.Hub.CountListeners(client.RoleObserver)
	return &response[client.Status]{status}, nil
}

// startDrain reads the status first, because an idle station stops as soon as it drains.
func (s *server) startDrain(ctx context.Context, _ *struct{}) (*response[client.Status], error) {
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	status, err := s.getStatus(ctx, nil)
	if err != nil {
		return nil, err
	}
	status.Body.Draining, status.Body.Ready, status.Body.NotReadyReason = true, false, string(decision.ReasonDraining)
	return status, s.Backend.Drain(ctx)
}

func (s *server) checkHealth(ctx context.Context, _ *struct{}) (*response[probeResult], error) {
	_, err := s.readEngineStatus(ctx)
	return &response[probeResult]{probeResult{Status: "ok"}}, err
}

func (s *server) checkReadiness(ctx context.Context, _ *struct{}) (*response[probeResult], error) {
	status, err := s.readEngineStatus(ctx)
	if err == nil && !status.Ready {
		err = decision.NewError(decision.CodeUnavailable, "", "not ready: %s", status.NotReadyReason)
	}
	return &response[probeResult]{probeResult{Status: "ok"}}, err
}
