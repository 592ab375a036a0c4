package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// countingStation answers each request after a millisecond, as a decision that executes in an hour, and records how many overlap.
type countingStation struct{ activeCount, excessCount, requestCount atomic.Int64 }

func (s *countingStation) RoundTrip(request *http.Request) (*http.Response, error) {
	if s.requestCount.Add(1); s.activeCount.Add(1) > 8 {
		s.excessCount.Add(1)
	}
	defer s.activeCount.Add(-1)
	time.Sleep(time.Millisecond)
	var response any = Decision{Outcome: OutcomePending, ExecuteAt: time.Now().Add(time.Hour)}
	if request.URL.Path == clockCall.path {
		response = ClockReading{Time: time.Now()}
	}
	body, err := json.Marshal(response)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestManyWatchesShareAFewConnections(t *testing.T) {
	const decisionCount = 1000
	synctest.Test(t, func(t *testing.T) {
		station := &countingStation{}
		stream := (&Client{baseURL: "http://127.0.0.1", httpClient: &http.Client{Transport: station}}).NewStream(t.Context(), StreamOptions{Role: RoleController})
		defer stream.Close()
		for index := range decisionCount {
			stream.WatchExecute(Decision{ID: fmt.Sprint(index), Outcome: OutcomePending})
		}
		time.Sleep(time.Second)
		if requestCount, excessCount := station.requestCount.Load(), station.excessCount.Load(); requestCount != 2*decisionCount || excessCount > 0 {
			t.Errorf("%d requests, of which %d overlapped 8 others; expected %d and 0", requestCount, excessCount, 2*decisionCount)
		}
	})
}
