package control

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestRechecksStartWhileTheResponseToTheYesIsDelayed(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		var hasVoted atomic.Bool
		cancelled := make(chan struct{})
		station := s.startStation(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if s.ServeHTTP(w, r); strings.HasSuffix(r.URL.Path, "/vote") && !hasVoted.Swap(true) {
				<-cancelled
			}
		}), nil)
		defer close(cancelled)
		s.interlocks = station.NewInterlocks(nil, func(map[string]string) error { return nil })
		s.tasks.Go(func() error {
			s.proposeAction("close 1")
			return nil
		})
		s.waitUntil("the station has the yes", hasVoted.Load)
		s.server.updateState(func(state *serverState) { state.units[11].position = addressClosed })
		require.True(t, s.reviewHolders(s.ctx, time.Time{}))
		s.requireCancellation("close 1", "Q11")
	})
}

func TestRecheckDoesNotWaitForTheRenewalOfItsApproval(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.times.recordReading(client.ClockReading{Time: scriptedTime})
		holder := s.updateDecision("close 1", func(d *client.Decision) { d.Vote = "" })
		s.responseDelay.Store(int64(maxApprovedCheckAge / 4))
		s.cancelIfUnsafe(s.ctx, holder, time.Minute)
		require.Empty(t, s.getDecision("close 1").Vote)
	})
}

// No supervision runs, as when commit_at precedes its next round.
func TestChecksFollowTheYesWhenCommitAtIsNear(t *testing.T) {
	for expectedNote, addCause := range map[string]func(*substation){
		"Q11: the position is closed": func(s *substation) {
			s.server.updateState(func(state *serverState) { state.units[11].position = addressClosed })
		},
		"stopping": func(s *substation) { s.shutdown.isStopping.Store(true) },
	} {
		t.Run(expectedNote, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				// commit_at is 2 s after the vote's first read.
				s.server.setInterceptor(func(state *serverState, _ serverRequest) byte {
					s.times.recordReading(client.ClockReading{Time: scriptedTime.Add(time.Minute - 2*superviseInterval)})
					state.interceptRequest = nil
					return 0
				})
				s.acceptAction("close 1")
				addCause(s)
				s.requireCancellation("close 1", expectedNote)
			})
		})
	}
}
