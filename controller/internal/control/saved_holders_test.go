package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

// restartWithHolder gives the controller the state of a new process, in which "close both" holds its devices and no read of them ends.
func (s *substation) restartWithHolder(readTimes map[string]time.Duration, edit func(*client.Decision)) {
	saved := state{Interlocks: map[string]string{"Q1": "close both", "Q2": "close both"}, ReadTimes: readTimes}
	s.replaceInterlocks(saved.Interlocks)
	s.updateDecision("close both", func(d *client.Decision) {
		d.Vote, d.CommitAt, d.ExecuteAt = client.VoteYes, scriptedTime.Add(-time.Minute), scriptedTime.Add(2*time.Minute)
		edit(d)
	})
	s.restoration.loadSavedHolders(saved)
	s.blockReads("Q1", "Q2")
}

func scheduleDecision(d *client.Decision) {
	d.Outcome, d.Execution, d.Confirmation = client.OutcomeGo, client.ExecutionScheduled, client.ConfirmationPending
}

func TestVoteAfterARestartCountsTheSavedOrders(t *testing.T) {
	readTimes := map[string]time.Duration{"Q1": 220 * time.Millisecond, "Q2": 220 * time.Millisecond}
	for name, test := range map[string]struct {
		edit         func(*client.Decision)
		expectedVote client.Vote
	}{
		"scheduled":  {scheduleDecision, client.VoteNo},
		"pending":    {func(d *client.Decision) { d.Outcome = client.OutcomePending }, client.VoteNo},
		"recovering": {func(d *client.Decision) { d.Outcome = client.OutcomeRecovering }, client.VoteNo},
		"scheduled for another time": {func(d *client.Decision) {
			scheduleDecision(d)
			d.ExecuteAt = d.ExecuteAt.Add(time.Hour)
		}, client.VoteYes},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				if test.expectedVote == client.VoteNo {
					s.server.updateState(func(state *serverState) { state.responseTime = 100 * time.Millisecond })
				}
				s.restartWithHolder(readTimes, test.edit)
				s.reviewHolders(s.ctx, time.Time{})
				voted := s.proposeAction("close 3")
				require.Equal(t, test.expectedVote, voted.Vote, voted.Note)
			})
		})
	}
}

func TestSavedOrderWithNoReadTimesTakesThoseOfItsConnection(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.responseTime = 200 * time.Millisecond })
		s.restartWithHolder(nil, scheduleDecision)
		s.reviewHolders(s.ctx, time.Time{})
		require.Contains(t, s.proposeAction("close 3").Note, "can coincide")
	})
}

func TestVoteIsNoUntilTheSavedOrdersAreKnown(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.restartWithHolder(nil, scheduleDecision)
		require.Contains(t, s.proposeAction("close 3").Note, "has just started")
	})
}

func TestReadTimesOfReservedDevicesAreSaved(t *testing.T) {
	const responseTime = 20 * time.Millisecond
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.responseTime = responseTime })
		s.repeatReads(1, "Q1", "Q2")
		require.NoError(t, s.interlocks.Reserve("only require", "Q1"))
		s.startSupervision()
		var readTimes map[string]time.Duration
		s.waitUntil("the file has read times", func() bool {
			if file, err := loadState(s.directory, nil); err == nil {
				readTimes = file.state.ReadTimes
			}
			return len(readTimes) > 0
		})
		require.Len(t, readTimes, 1)
		require.GreaterOrEqual(t, readTimes["Q1"], responseTime)
	})
}

func TestChecksOfANewProcessAreNotPreemptedAndShareAConnection(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		proxy := s.startConnectionProxy()
		s.server.updateState(func(state *serverState) { state.responseTime = 200 * time.Millisecond })
		// The saved times are far above the server's, as a margin for a busy host.
		s.restoration.loadSavedHolders(state{
			Interlocks: map[string]string{"Q1": "close both", "Q2": "close both"},
			ReadTimes:  map[string]time.Duration{"Q1": waitTimeout, "Q2": waitTimeout},
		})
		require.Zero(t, s.countPreemptedChecks(proxy, "Q1", "Q2"))
		require.Equal(t, int64(1), proxy.connectionCount.Load())
	})
}
