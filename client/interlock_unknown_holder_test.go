package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// replacedStation is a votingStation that does not know the decision "lost".
type replacedStation struct{ votingStation }

func (s *replacedStation) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/lost") {
		return s.votingStation.RoundTrip(request)
	}
	response := httptest.NewRecorder()
	response.WriteHeader(http.StatusNotFound)
	err := json.NewEncoder(response).Encode(Error{Code: CodeNotFound})
	return response.Result(), err
}

func TestVetoAsksForTheReleaseOfAHolderThatTheStationDoesNotKnow(t *testing.T) {
	proposal := Decision{ID: "next", Outcome: OutcomePending}
	station := &replacedStation{votingStation{decisions: map[string]Decision{proposal.ID: proposal}}}
	c := &Client{baseURL: "http://127.0.0.1", httpClient: &http.Client{Transport: station}}
	interlocks := c.NewInterlocks(map[string]string{"Q1": "lost"}, func(map[string]string) error { return nil })
	note, err := interlocks.Vote(t.Context(), proposal, []string{"Q1"}, func(context.Context) error { return nil })
	if err != nil || !strings.Contains(note, "release") || !strings.Contains(note, "lost holds the interlock of Q1") || interlocks.GetHolder("Q1") != "lost" {
		t.Errorf("Vote returned %q and %v with the holder %q, expected a note that asks for the release of lost", note, err, interlocks.GetHolder("Q1"))
	}
}
