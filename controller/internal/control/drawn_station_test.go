package control

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

const executeWindow = 2 * time.Second

// timedStation is the API of a station whose decisions follow the virtual clock, and whose other members always vote yes and switch.
type timedStation struct {
	startedAt time.Time

	mutex     sync.Mutex
	decisions map[string]*client.Decision
	events    []client.Event
	// published is closed and replaced at each event.
	published   chan struct{}
	streamCount int
}

func newTimedStation() *timedStation {
	return &timedStation{startedAt: time.Now(), decisions: map[string]*client.Decision{}, published: make(chan struct{})}
}

// updateDecision publishes the event that edit returns, if any, and returns the decision.
func (s *timedStation) updateDecision(id string, edit func(*client.Decision) client.EventType) client.Decision {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.decisions[id] == nil {
		s.decisions[id] = &client.Decision{ID: id}
	}
	if eventType := edit(s.decisions[id]); eventType != "" {
		s.events = append(s.events, client.Event{ID: id + "." + string(eventType), Type: eventType, Decision: *s.decisions[id]})
		close(s.published)
		s.published = make(chan struct{})
	}
	return *s.decisions[id]
}

func (s *timedStation) getDecision(id string) client.Decision {
	return s.updateDecision(id, func(*client.Decision) client.EventType { return "" })
}

func (s *timedStation) openDecision(id, action string, commitAt, executeAt time.Time) {
	s.updateDecision(id, func(d *client.Decision) client.EventType {
		d.Action, d.Outcome, d.ExecutionMode = action, client.OutcomePending, client.ExecutionFixed
		d.CreatedAt, d.VoteBy, d.CommitAt, d.ExecuteAt, d.ExecuteNotAfter = time.Now(), commitAt, commitAt, executeAt, executeAt.Add(executeWindow)
		return client.EventProposed
	})
	time.AfterFunc(time.Until(commitAt), func() {
		s.updateDecision(id, func(d *client.Decision) client.EventType {
			if d.Outcome != client.OutcomePending || d.Vote != client.VoteYes || s.streamCount == 0 {
				return endAsNoGo(d)
			}
			d.Outcome, d.Execution, d.Confirmation = client.OutcomeGo, client.ExecutionScheduled, client.ConfirmationPending
			return client.EventDecided
		})
	})
	time.AfterFunc(time.Until(executeAt), func() {
		s.updateDecision(id, func(d *client.Decision) client.EventType {
			if d.Outcome != client.OutcomeGo {
				return ""
			}
			d.Execution = client.ExecutionDue
			return client.EventExecute
		})
	})
	time.AfterFunc(time.Until(executeAt)+executeWindow, func() {
		s.updateDecision(id, func(d *client.Decision) client.EventType {
			if d.Execution != client.ExecutionDue {
				return ""
			}
			d.Execution, d.Confirmation = client.ExecutionMissed, client.ConfirmationFailed
			return client.EventMissed
		})
	})
}

func endAsNoGo(d *client.Decision) client.EventType {
	if d.Outcome != client.OutcomePending {
		return ""
	}
	d.Outcome, d.Group = client.OutcomeNoGo, client.GroupAllNoGo
	return client.EventDecided
}

func (s *timedStation) resolveDecision(id string) {
	s.updateDecision(id, func(d *client.Decision) client.EventType {
		if d.IsSettled() {
			return ""
		}
		d.Resolution = &client.Resolution{}
		return client.EventResolved
	})
}

func (s *timedStation) readClock() client.ClockReading {
	return client.ClockReading{Process: "station", Uptime: client.Duration(time.Since(s.startedAt)), Time: time.Now()}
}

func (s *timedStation) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	id, operationName, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/decisions/"), "/")
	var response any
	switch r.URL.Path {
	case "/v1/events":
		s.serveEvents(w, r)
		return
	case "/v1/clock":
		response = s.readClock()
	case "/v1/equipment", "/v1/decisions":
		response = client.Page{}
	default:
		var request client.Decision
		_ = json.NewDecoder(r.Body).Decode(&request) // The fields of a request's body have the names of the decision's.
		response = s.updateDecision(id, func(d *client.Decision) client.EventType {
			switch {
			case d.Outcome == client.OutcomePending && (operationName == "cancel" || request.Vote == client.VoteNo):
				d.Note = request.Note
				return endAsNoGo(d)
			case request.Vote == client.VoteYes:
				d.Vote = request.Vote
			case request.Result == client.ResultSwitched && d.Result == "":
				d.Result, d.ResultAt, d.Confirmation = request.Result, time.Now(), client.ConfirmationCompleted
				return client.EventCompleted
			case request.Result == client.ResultFailed && d.Result == "":
				d.Result, d.Confirmation = request.Result, client.ConfirmationFailed
				return client.EventFailed
			}
			return ""
		})
	}
	_ = json.NewEncoder(w).Encode(response)
}

// serveEvents sends an execute only inside its window.
func (s *timedStation) serveEvents(w http.ResponseWriter, r *http.Request) {
	addStreams := func(count int) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.streamCount += count
	}
	addStreams(1)
	defer addStreams(-1)
	cursor, _ := strconv.Atoi(r.URL.Query().Get("cursor"))
	for connectedAt := time.Now(); r.Context().Err() == nil; {
		s.mutex.Lock()
		events, published := s.events[cursor:], s.published
		s.mutex.Unlock()
		for _, event := range events {
			if cursor++; event.Type == client.EventExecute {
				if event.SentAt, event.ValidFor = new(s.readClock()), client.Duration(time.Until(event.Decision.ExecuteNotAfter)); event.ValidFor <= 0 {
					continue
				}
				s.updateDecision(event.Decision.ID, func(d *client.Decision) client.EventType {
					d.Execution = client.ExecutionExecuted
					return ""
				})
			}
			data, _ := json.Marshal(event)
			fmt.Fprintf(w, "id: %d\nelapsed: %v\ndata: %s\n\n", cursor, time.Since(connectedAt), data)
		}
		fmt.Fprintf(w, "elapsed: %v\n\n", time.Since(connectedAt))
		_ = http.NewResponseController(w).Flush() // A closed connection ends the context.
		select {
		case <-published:
		case <-r.Context().Done():
		case <-time.After(client.HeartbeatInterval):
		}
	}
}
