package live

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/runner"
)

const (
	// maxConcurrentCalls bounds one controller's votes and results in flight.
	maxConcurrentCalls   = 16
	proposalTimeout      = 3 * time.Second
	proposalPollInterval = 100 * time.Millisecond
)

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
	s.restartedAt.Store(station.Name, time.Now())
	if err := station.Restart(); err != nil {
		return "", err
	}
	if err := station.WaitUntilServing(ctx); err != nil {
		return "", err
	}
	return s.logf("%s restarted", station.Name), nil
}

// runController takes the station's events, and reports each execute as switched, until ctx ends.
func (s *Server) runController(ctx context.Context, station *runner.Station) {
	stream := station.Client.NewStream(ctx, client.StreamOptions{Role: client.RoleController})
	defer stream.Close()
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	defer func() { _ = calls.Wait() }() // The calls log their errors.
	for {
		event, err := stream.Next()
		if err != nil {
			if ctx.Err() == nil {
				s.logf("%s controller stopped: %v", station.Name, err)
			}
			return
		}
		s.logEvent(station, &event)
		var respond func() error
		switch id := event.Decision.ID; {
		case event.Type == client.EventExecute:
			respond = func() error { return reportResult(ctx, station, id, client.ResultSwitched) }
		case event.Type == client.EventExecuteExpired:
			respond = func() error { return reportResult(ctx, station, id, client.ResultFailed) }
		case event.Type == client.EventProposed && s.options.AutoVote && event.Decision.Vote == "":
			respond = func() error { return castVote(ctx, station, id, client.VoteYes) }
		default:
			continue
		}
		calls.Go(func() error {
			if err := respond(); err != nil && ctx.Err() == nil {
				s.logf("%v", err)
			}
			return nil
		})
	}
}

func (s *Server) logEvent(station *runner.Station, event *client.Event) {
	view, detail := &event.Decision, event.Member
	switch event.Type {
	case client.EventProposed, client.EventExecute:
		detail = fmt.Sprintf("%q", view.Action)
	case client.EventDecided:
		detail = fmt.Sprintf("%s (%s)", view.Outcome, view.Reason)
	case client.EventFailed, client.EventUnconfirmed:
		detail = strings.Join(slices.Concat(view.FailedBy, view.Unreported), " ")
	}
	s.logf("%s %-11s %s %s", station.Name, event.Type, view.ID, detail)
}

func reportResult(ctx context.Context, station *runner.Station, id string, result client.Result) error {
	_, err := station.Client.ReportResult(ctx, id, result)
	return describeFailure(station, "report its result", err)
}

// castVote waits for a proposal that is still in transit.
func castVote(ctx context.Context, station *runner.Station, id string, vote client.Vote) error {
	for timeout := time.Now().Add(proposalTimeout); ; time.Sleep(proposalPollInterval) {
		_, err := station.Client.CastVote(ctx, id, client.VoteRequest{Vote: vote, MaxSkew: client.Duration(client.MaxSkewLimit)})
		if client.GetErrorCode(err) != client.CodeNotFound || time.Now().After(timeout) {
			return describeFailure(station, "vote", err)
		}
	}
}

// describeFailure returns a sentence for a person in place of err, or nil.
func describeFailure(station *runner.Station, attempt string, err error) error {
	cause := "it does not answer"
	switch refusal, isRefusal := errors.AsType[*client.Error](err); {
	case err == nil:
		return nil
	case isRefusal && refusal.Code == client.CodeNotFound:
		cause = "the proposal has not reached it"
	case isRefusal:
		cause = refusal.Message
	case !station.IsRunning():
		cause = "it is down"
	}
	return fmt.Errorf("%s could not %s: %s", station.Name, attempt, cause)
}

type voteRequest struct {
	ID       string      `json:"id"`
	Stations []string    `json:"stations"`
	Vote     client.Vote `json:"vote"`
}

// castVotes tries every station, and names each one that did not vote.
func (s *Server) castVotes(ctx context.Context, request voteRequest) (string, error) {
	problems := make([]error, len(request.Stations))
	var votes errgroup.Group
	votes.SetLimit(protocol.MaxMembers)
	for index, name := range request.Stations {
		votes.Go(func() error {
			station, err := s.findStation(name)
			if err == nil {
				err = castVote(ctx, station, request.ID, request.Vote)
			}
			problems[index] = err
			return nil
		})
	}
	_ = votes.Wait() // The errors are in problems.
	return fmt.Sprintf("Voted %s at %s.", strings.ToUpper(string(request.Vote)), strings.Join(request.Stations, ", ")), errors.Join(problems...)
}
