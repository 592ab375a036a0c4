package live

import (
	"context"
	"errors"
	"fmt"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/testbed/runner"
)

// maxConcurrentVotes bounds one controller's automatic votes in flight.
const maxConcurrentVotes = 16

type stationRequest struct {
	Station string `json:"station"`
}

func (s *Server) findStation(name string) (*runner.Station, error) {
	if !s.options.RunsStations {
		return nil, errors.New("gonogo proxy does not run the stations' processes; gonogo fleet up does")
	}
	indexes, err := s.findStations(name)
	if err != nil {
		return nil, err
	}
	return s.testbed.GetStations()[indexes[0]], nil
}

func (s *Server) killStation(_ context.Context, request stationRequest) (string, error) {
	station, err := s.findStation(request.Station)
	if err != nil {
		return "", err
	}
	s.stationMutex.Lock()
	defer s.stationMutex.Unlock()
	if s.isKilled[station.Index] {
		return "", fmt.Errorf("station %s is already down", station.Name)
	}
	s.isKilled[station.Index] = true
	station.Kill()
	return s.logf("%s killed", station.Name), nil
}

func (s *Server) restartStation(ctx context.Context, request stationRequest) (string, error) {
	station, err := s.findStation(request.Station)
	if err != nil {
		return "", err
	}
	s.stationMutex.Lock()
	defer s.stationMutex.Unlock()
	if station.IsRunning() {
		return "", fmt.Errorf("station %s is running; kill or drain it first", station.Name)
	}
	delete(s.isKilled, station.Index)
	if err := station.Restart(); err != nil {
		return "", err
	}
	if err := station.WaitUntilServing(ctx); err != nil {
		return "", err
	}
	return s.logf("%s restarted", station.Name), nil
}

// runController takes the station's events, including execute, until ctx ends.
func (s *Server) runController(ctx context.Context, station *runner.Station) {
	stream := station.Client.NewStream(ctx, client.StreamOptions{Role: client.RoleController})
	defer stream.Close()
	voteSlots := make(chan struct{}, maxConcurrentVotes)
	for {
		event, err := stream.Next()
		if err != nil {
			if ctx.Err() == nil {
				s.logf("%s controller stopped: %v", station.Name, err)
			}
			return
		}
		view := &event.Decision
		s.board.update(station.Name, view)
		detail := event.Member
		switch event.Type {
		case client.EventProposed, client.EventExecute:
			detail = fmt.Sprintf("%q", view.Action)
		case client.EventDecided:
			detail = fmt.Sprintf("%s (%s)", view.Outcome, view.Reason)
		}
		s.logf("%s %-8s %s %s", station.Name, event.Type, view.ID, detail)
		if s.options.AutoVote && event.Type == client.EventProposed && view.Vote == "" {
			voteSlots <- struct{}{}
			s.running.Go(func() {
				defer func() { <-voteSlots }()
				if err := s.castVote(ctx, station, view.ID, client.VoteYes); err != nil {
					s.logf("%v", err)
				}
			})
		}
	}
}

func (s *Server) castVote(ctx context.Context, station *runner.Station, id string, vote client.Vote) error {
	view, err := station.Client.Vote(ctx, id, vote)
	if err != nil {
		return fmt.Errorf("vote at %s: %w", station.Name, err)
	}
	s.board.update(station.Name, &view)
	return nil
}

type openRequest struct {
	Initiator string             `json:"initiator"`
	Request   client.OpenRequest `json:"request"`
}

func (s *Server) openDecision(ctx context.Context, request openRequest) (string, error) {
	station, err := s.findStation(request.Initiator)
	if err != nil {
		return "", err
	}
	view, err := station.Client.Open(ctx, request.Request)
	if err != nil {
		return "", err
	}
	s.board.update(station.Name, &view)
	return fmt.Sprintf("%s opened %s", station.Name, view.ID), nil
}

type voteRequest struct {
	ID       string      `json:"id"`
	Stations []string    `json:"stations"`
	Vote     client.Vote `json:"vote"`
}

func (s *Server) castVotes(ctx context.Context, request voteRequest) (string, error) {
	var problems []error
	for _, name := range request.Stations {
		station, err := s.findStation(name)
		if err == nil {
			err = s.castVote(ctx, station, request.ID, request.Vote)
		}
		problems = append(problems, err)
	}
	return fmt.Sprintf("voted %s at %v", request.Vote, request.Stations), errors.Join(problems...)
}
