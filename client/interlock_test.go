package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// stationClockOffset is the difference between the wall clocks of the station and of the controller.
const stationClockOffset = -time.Hour

// votingStation is an http.RoundTripper that answers the calls of Interlocks.
type votingStation struct {
	mutex       sync.Mutex
	decisions   map[string]Decision
	isCommitted bool
	writes      []string
}

func (s *votingStation) RoundTrip(request *http.Request) (*http.Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id, operation, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/v1/decisions/"), "/")
	decision, response := s.decisions[id], httptest.NewRecorder()
	if request.URL.Path == "/v1/clock" {
		err := json.NewEncoder(response).Encode(ClockReading{Time: time.Now().Add(stationClockOffset)})
		return response.Result(), err
	}
	if operation == "cancel" && s.isCommitted {
		response.WriteHeader(http.StatusConflict)
		err := json.NewEncoder(response).Encode(Error{Code: CodeTooLate})
		return response.Result(), err
	}
	if operation == "vote" {
		_ = json.NewDecoder(request.Body).Decode(&decision)
		operation = string(decision.Vote)
	}
	if operation == "cancel" || operation == "no" {
		decision.Outcome, decision.Group = OutcomeNoGo, GroupAllNoGo
	}
	if operation != "" {
		s.decisions[id], s.writes = decision, append(s.writes, operation+" "+id)
	}
	err := json.NewEncoder(response).Encode(decision)
	return response.Result(), err
}

func TestRepeatedProposalOfAClosedDecisionReservesNothing(t *testing.T) {
	station := &votingStation{decisions: map[string]Decision{"a": {ID: "a", Outcome: OutcomeGo, Vote: VoteYes, Confirmation: ConfirmationFailed}}}
	c := &Client{baseURL: "http://127.0.0.1", httpClient: &http.Client{Transport: station}}
	interlocks := c.NewInterlocks(nil, func(map[string]string) error { return nil })
	_, err := interlocks.Vote(t.Context(), Decision{ID: "a", Outcome: OutcomePending}, []string{"Q1"}, func(context.Context) error { return nil })
	if holders := interlocks.ListHolders(); err != nil || len(holders) > 0 {
		t.Errorf("Vote returned %v and left the holders %q, expected none", err, holders)
	}
}

// Decision "b" holds the equipment, so "a" precedes it and "c" does not.
func TestVoteOnHeldEquipment(t *testing.T) {
	pending, vetoed := Decision{Outcome: OutcomePending}, Decision{Outcome: OutcomeNoGo, Group: GroupAllNoGo}
	scheduled := Decision{Outcome: OutcomeGo, Execution: ExecutionScheduled}
	executed := func(confirmation Confirmation) Decision {
		return Decision{Outcome: OutcomeGo, Execution: ExecutionExecuted, Confirmation: confirmation}
	}
	for name, test := range map[string]struct {
		// The holder changes to next after expectedWait, if that has an outcome.
		proposal, holder, next Decision
		isCommitted            bool
		checkErr, saveErr      error
		expectedWrites         string
		expectedWait           time.Duration
	}{
		"earlier cancels":          {proposal: Decision{ID: "a"}, holder: pending, expectedWrites: "cancel b,yes a", expectedWait: maxGraceTime},
		"later is refused":         {proposal: Decision{ID: "c"}, holder: pending, expectedWrites: "no c", expectedWait: maxGraceTime},
		"later overtakes a veto":   {proposal: Decision{ID: "c"}, holder: pending, next: vetoed, expectedWrites: "yes c", expectedWait: maxGraceTime / 2},
		"unsafe cancels nothing":   {proposal: Decision{ID: "a"}, holder: pending, checkErr: errors.New(strings.Repeat("€", 99)), expectedWrites: "no a", expectedWait: maxGraceTime},
		"earlier waits for a veto": {proposal: Decision{ID: "a"}, holder: pending, isCommitted: true, next: vetoed, expectedWrites: "yes a", expectedWait: time.Second},
		"earlier yields to GO":     {proposal: Decision{ID: "a"}, holder: pending, isCommitted: true, next: scheduled, expectedWrites: "no a", expectedWait: time.Second},
		"retry waits":              {proposal: Decision{ID: "c", RetryOf: "b"}, holder: pending, next: vetoed, expectedWrites: "yes c", expectedWait: time.Second},
		"next step waits":          {proposal: Decision{ID: "c"}, holder: executed(ConfirmationPending), next: executed(ConfirmationCompleted), expectedWrites: "yes c", expectedWait: time.Second},
		"voted request cancels":    {proposal: Decision{ID: "c", Vote: VoteYes}, holder: executed(ConfirmationPending), expectedWrites: "cancel c"},
		"unconfirmed holds":        {proposal: Decision{ID: "c"}, holder: executed(ConfirmationUnconfirmed), expectedWrites: "no c", expectedWait: maxInterlockWait},
		"uncertain holds":          {proposal: Decision{ID: "c"}, holder: Decision{Outcome: OutcomeNoGo, Group: GroupUncertain}, expectedWrites: "no c", expectedWait: maxInterlockWait},
		"split holds":              {proposal: Decision{ID: "c"}, holder: Decision{Outcome: OutcomeNoGo, Group: GroupSplit}, expectedWrites: "no c", expectedWait: maxInterlockWait},
		"missed resolution":        {proposal: Decision{ID: "c"}, holder: Decision{Outcome: OutcomeGo, Resolution: &Resolution{}}, expectedWrites: "yes c"},
		"no YES without a save":    {proposal: Decision{ID: "c"}, holder: vetoed, saveErr: errors.New("disk full"), expectedWrites: "no c"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				proposal, start := test.proposal, time.Now()
				proposal.Outcome, proposal.VoteBy, test.holder.ID, test.next.ID = OutcomePending, start.Add(stationClockOffset+time.Minute), "b", "b"
				station := &votingStation{decisions: map[string]Decision{"b": test.holder, proposal.ID: proposal}, isCommitted: test.isCommitted}
				c := &Client{baseURL: "http://127.0.0.1", httpClient: &http.Client{Transport: station}}
				interlocks := c.NewInterlocks(map[string]string{"Q2": "b"}, func(map[string]string) error { return test.saveErr })
				go func() {
					if test.next.Outcome != "" {
						time.Sleep(test.expectedWait)
						station.mutex.Lock()
						station.decisions["b"] = test.next
						station.mutex.Unlock()
						_ = interlocks.Update(test.next)
					}
				}()
				refusal, err := interlocks.Vote(t.Context(), proposal, []string{"Q1", "Q2"}, func(context.Context) error { return test.checkErr })
				if writes := strings.Join(station.writes, ","); err != nil || writes != test.expectedWrites || time.Since(start) != test.expectedWait {
					t.Errorf("%q after %v with error %v, expected %q after %v", writes, time.Since(start), err, test.expectedWrites, test.expectedWait)
				}
				if isHeld := interlocks.GetHolder("Q1") == proposal.ID; isHeld != (refusal == "") || len(refusal) > maxNoteBytes {
					t.Errorf("held is %t with the refusal %q", isHeld, refusal)
				}
			})
		})
	}
}
