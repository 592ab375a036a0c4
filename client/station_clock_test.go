package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// executeElapsed is when a clockStation sends its execute, after one keepalive in each earlier second.
const executeElapsed = 30 * time.Second

// clockStation is an http.RoundTripper whose clock runs apart from the test's.
type clockStation struct {
	// getLocalSecond returns how long the station's second up to elapsed lasts on the test's clock.
	getLocalSecond func(elapsed time.Duration) time.Duration
	// hiddenTime passes at the station, after the execute, while the test's clock is stopped.
	hiddenTime time.Duration
	// connectDelay precedes the stream's response.
	connectDelay time.Duration
	// process answers /v1/clock, which fails if it is empty.
	process string
}

func (s *clockStation) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/clock" {
		if s.process == "" {
			return nil, errors.New("the station is down")
		}
		response := httptest.NewRecorder()
		err := json.NewEncoder(response).Encode(ClockReading{Process: s.process, Uptime: Duration(executeElapsed + s.hiddenTime), Time: time.Unix(0, 0).Add(s.hiddenTime)})
		return response.Result(), err
	}
	time.Sleep(s.connectDelay)
	data, err := json.Marshal(Event{
		ID: "d.execute", Type: EventExecute, ValidFor: Duration(2 * time.Second), SentAt: &ClockReading{Process: "first", Uptime: Duration(executeElapsed)},
		Decision: Decision{ID: "d", ExecuteNotAfter: time.Unix(2, 0)},
	})
	var parts []io.Reader
	for elapsed := time.Second; elapsed <= executeElapsed; elapsed += time.Second {
		delay, text := time.Second, fmt.Sprintf("elapsed: %v\n", elapsed)
		if s.getLocalSecond != nil {
			delay = s.getLocalSecond(elapsed)
		}
		if elapsed == executeElapsed {
			text += fmt.Sprintf("id: execute-cursor\ndata: %s\n", data)
		}
		parts = append(parts, delayedReader(delay), strings.NewReader(text+"\n"))
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(io.MultiReader(parts...))}, err
}

func (s *clockStation) readExecute(t *testing.T) (*Client, Event) {
	c := &Client{baseURL: "http://127.0.0.1", httpClient: &http.Client{Transport: s}}
	stream := c.NewStream(t.Context(), StreamOptions{Role: RoleController})
	defer stream.Close()
	event, err := stream.Next()
	if err != nil {
		t.Fatal(err)
	}
	return c, event
}

func pauseStationBefore(pausedElapsed time.Duration) func(time.Duration) time.Duration {
	return func(elapsed time.Duration) time.Duration {
		if elapsed == pausedElapsed {
			return 5 * time.Second
		}
		return time.Second
	}
}

func TestExecuteIsJudgedByTheStationsClock(t *testing.T) {
	for name, test := range map[string]struct {
		station  clockStation
		expected EventType
	}{
		"no fault":                           {clockStation{process: "first"}, EventExecute},
		"station slow to accept":             {clockStation{process: "first", connectDelay: time.Minute}, EventExecute},
		"station paused long before":         {clockStation{process: "first", getLocalSecond: pauseStationBefore(20 * time.Second)}, EventExecute},
		"station paused in the last second":  {clockStation{process: "first", getLocalSecond: pauseStationBefore(executeElapsed)}, EventExecuteExpired},
		"station paused a second earlier":    {clockStation{process: "first", getLocalSecond: pauseStationBefore(executeElapsed - time.Second)}, EventExecuteExpired},
		"controller slews forward":           {clockStation{process: "first", getLocalSecond: func(time.Duration) time.Duration { return time.Second * 13 / 12 }}, EventExecute},
		"controller paused inside window":    {clockStation{process: "first", hiddenTime: time.Second}, EventExecute},
		"controller paused past window":      {clockStation{process: "first", hiddenTime: 4 * time.Second}, EventExecuteExpired},
		"station restarted, so age unknown":  {clockStation{process: "second"}, EventExecuteExpired},
		"station is down, so age is unknown": {clockStation{}, EventExecuteExpired},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, event := test.station.readExecute(t)
			if event.Type != test.expected {
				t.Errorf("%s: the event is %s, expected %s", name, event.Type, test.expected)
			} else if remaining, limit := time.Until(event.ExpiresAt), 2*time.Second-test.station.hiddenTime; event.Type == EventExecute && remaining > limit {
				t.Errorf("%s: the window lasts %v, expected at most %v", name, remaining, limit)
			}
		})
	}
}

func TestPauseAfterTheLastCheckIsDetected(t *testing.T) {
	for _, process := range []string{"first", "second"} {
		for pause, expected := range map[time.Duration]bool{0: false, time.Second: false, 3 * time.Second: true} {
			synctest.Test(t, func(t *testing.T) {
				const checkDelay = time.Minute
				station := &clockStation{process: "first"}
				c, event := station.readExecute(t)
				actedAt := time.Now()
				time.Sleep(checkDelay)
				station.process, station.hiddenTime = process, pause+checkDelay
				if actual, err := c.WasLate(t.Context(), event, actedAt); actual != expected || err != nil {
					t.Errorf("process %s, pause of %v: WasLate returned %t, %v; expected %t", process, pause, actual, err, expected)
				}
			})
		}
	}
}

func TestExecuteStaysUnhandledIfTheContextEndsBeforeItsWindowIsConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		station := &clockStation{}
		c := &Client{baseURL: "http://127.0.0.1", httpClient: &http.Client{Transport: station}}
		ctx, cancel := context.WithTimeout(t.Context(), executeElapsed+10*time.Millisecond)
		defer cancel()
		stopped := c.NewStream(ctx, StreamOptions{Role: RoleController})
		defer stopped.Close()
		if event, err := stopped.Next(); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Next returned %q, %v; expected the context's error", event.Type, err)
		}
		if state := stopped.GetState(); state.Cursor != "" || len(state.HandledExecutes) > 0 {
			t.Fatalf("the state is %+v, expected it to be empty", state)
		}
		station.process = "first"
		resumed := c.NewStream(t.Context(), StreamOptions{Role: RoleController, State: stopped.GetState()})
		defer resumed.Close()
		if event, err := resumed.Next(); event.Type != EventExecute || resumed.GetState().Cursor != "execute-cursor" {
			t.Errorf("the resumed stream returned %q, %v with cursor %q; expected the execute", event.Type, err, resumed.GetState().Cursor)
		}
	})
}
