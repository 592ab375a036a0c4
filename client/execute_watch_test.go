package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// firewalledStation serves one decision over in-memory connections, each of which discards what the station writes after lostAt if it is older.
type firewalledStation struct {
	mode                         ExecutionMode
	startedAt, executeAt, lostAt time.Time
	accepted                     chan net.Conn
	streamCount                  atomic.Int64
}

type firewalledConnection struct {
	net.Conn
	createdAt, lostAt time.Time
}

func (c firewalledConnection) Write(data []byte) (int, error) {
	if c.createdAt.Before(c.lostAt) && !time.Now().Before(c.lostAt) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (s *firewalledStation) dial(context.Context, string, string) (net.Conn, error) {
	clientEnd, stationEnd := net.Pipe()
	s.accepted <- firewalledConnection{stationEnd, time.Now(), s.lostAt}
	return clientEnd, nil
}

func (s *firewalledStation) Accept() (net.Conn, error) {
	if connection, isOpen := <-s.accepted; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (s *firewalledStation) Close() error   { close(s.accepted); return nil }
func (s *firewalledStation) Addr() net.Addr { return &net.TCPAddr{} }

func (s *firewalledStation) getDecision() Decision {
	decision := Decision{ID: "d", Outcome: OutcomePending, ExecutionMode: s.mode, CommitAt: s.startedAt.Add(time.Second), ExecuteAt: s.executeAt}
	if !time.Now().Before(s.executeAt) {
		decision.Outcome, decision.Execution, decision.ExecuteNotAfter = OutcomeGo, ExecutionExecuted, s.executeAt.Add(2*time.Second)
	} else if s.mode == ExecutionEarliest {
		decision.ExecuteAt = s.executeAt.Add(time.Minute)
	}
	return decision
}

func (s *firewalledStation) readClock() ClockReading {
	return ClockReading{Process: "p", Uptime: Duration(time.Since(s.startedAt)), Time: time.Now()}
}

func (s *firewalledStation) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/v1/clock":
		_ = json.NewEncoder(w).Encode(s.readClock())
	case "/v1/decisions/d":
		_ = json.NewEncoder(w).Encode(s.getDecision())
	default:
		s.streamCount.Add(1)
		for connectedAt, delay := time.Now(), time.Duration(0); sleep(r.Context(), delay) == nil; delay = HeartbeatInterval {
			fmt.Fprintf(w, "elapsed: %v\n", time.Since(connectedAt))
			if decision := s.getDecision(); time.Now().Before(decision.ExecuteNotAfter) {
				data, _ := json.Marshal(Event{ID: "d.execute", Type: EventExecute, ValidFor: Duration(time.Until(decision.ExecuteNotAfter)), SentAt: &[]ClockReading{s.readClock()}[0], Decision: decision})
				fmt.Fprintf(w, "data: %s\n", data)
			}
			fmt.Fprintln(w)
			w.(http.Flusher).Flush()
		}
	}
}

func TestExecuteArrivesInTimeAfterTheConnectionsAreLost(t *testing.T) {
	const maxDelay = 300 * time.Millisecond
	for _, mode := range []ExecutionMode{ExecutionFixed, ExecutionEarliest} {
		for _, test := range []struct {
			lossLead            time.Duration
			expectedStreamCount int64
		}{{time.Millisecond, 2}, {500 * time.Millisecond, 2}, {1900 * time.Millisecond, 2}, {-time.Hour, 1}} {
			synctest.Test(t, func(t *testing.T) {
				executeAt := time.Now().Add(8 * time.Second)
				station := &firewalledStation{mode: mode, startedAt: time.Now(), executeAt: executeAt, lostAt: executeAt.Add(-test.lossLead), accepted: make(chan net.Conn)}
				server := &http.Server{Handler: station}
				var serving sync.WaitGroup
				serving.Go(func() { _ = server.Serve(station) })
				c, _ := New(Config{Address: "station:1", HTTPClient: &http.Client{Transport: &http.Transport{DialContext: station.dial}}})
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				stream := c.NewStream(ctx, StreamOptions{Role: RoleController})
				stream.WatchExecute(station.getDecision())
				event, err := stream.Next()
				if delay := time.Since(executeAt); err != nil || event.Type != EventExecute || delay > maxDelay || station.streamCount.Load() != test.expectedStreamCount {
					t.Errorf("%s, loss %v ahead: %q, %v after %v on stream %d; expected execute within %v on stream %d",
						mode, test.lossLead, event.Type, err, delay, station.streamCount.Load(), maxDelay, test.expectedStreamCount)
				}
				cancel()
				stream.Close()
				synctest.Wait()
				server.Close()
				serving.Wait()
			})
		}
	}
}
