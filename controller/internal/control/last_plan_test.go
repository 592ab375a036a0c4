package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// slowResponseTime leaves a window time for three requests.
const slowResponseTime = 450 * time.Millisecond

// repeatReads reads each named device readCount times, in turn.
func (s *substation) repeatReads(readCount int, names ...string) {
	for range readCount {
		for _, name := range names {
			_, err := s.switchgear.devices[name].ReadState(s.ctx, equipment.Priority{}, true)
			require.NoError(s.t, err)
		}
	}
}

// blockReads leaves the watchers of cancelIfUnsafe as the only cause of a cancellation.
func (s *substation) blockReads(names ...string) {
	for _, name := range names {
		s.replaceDriver(name, blockedDriver{s.switchgear.devices[name].Driver})
	}
}

// cancelBlockedDecision runs the last checks of action, of which an earlier one counts for commit_at.
func (s *substation) cancelBlockedDecision(action string, timeToCommit time.Duration) {
	s.blockReads(listEquipment(s.switchgear.actions[action])...)
	s.checkTimes.recordCheck(action, time.Now().Add(time.Hour))
	ctx, cancel := context.WithTimeout(s.ctx, waitTimeout)
	defer cancel()
	s.cancelIfUnsafe(ctx, s.getDecision(action), timeToCommit)
}

func TestGatewayThatSlowsDuringTheLastChecksCancels(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close both")
		s.acceptAction("close 3")
		names := []string{"Q1", "Q2", "Q3", "Q13"}
		s.repeatReads(5, names...)
		s.server.updateState(func(state *serverState) { state.responseTime = slowResponseTime })
		s.repeatReads(1, names...)
		// One round of reads has not moved the medians.
		require.NoError(t, s.checkCapacity(s.getDecision("close 3"), s.switchgear.actions["close 3"]))
		s.cancelBlockedDecision("close 3", superviseInterval)
		require.Contains(t, s.getDecision("close 3").Note, "can coincide")
	})
}

func TestVoteAtCommitAtPlansWithItsOwnReads(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.switchgear.actions["close both"].Set["Q3"] = "closed"
		s.repeatReads(5, "Q1", "Q2", "Q3")
		s.server.updateState(func(state *serverState) { state.responseTime = slowResponseTime })
		s.times.recordReading(client.ClockReading{Time: scriptedTime.Add(time.Minute)})
		require.Equal(t, client.VoteNo, s.proposeAction("close both").Vote)
	})
}

func TestWriteThatHangsBeforeCommitAtCancels(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.hangWrites()
		s.tasks.Go(func() error { return s.checkStateFile(s.ctx) }) // It only starts the write.
		s.waitUntil("the write has stalled", func() bool { return s.file.getWriteAge() > maxCheckStallTime })
		// commit_at precedes the timeout of any write that the checks start.
		s.cancelBlockedDecision("close 1", cancellationMargin)
		require.Contains(t, s.getDecision("close 1").Note, "has not ended")
	})
}

func TestVoteAtCommitAtRepeatsALoneSlowRead(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.repeatReads(5, "Q1")
		// The window needs two such reads: its own, and one in progress.
		s.server.updateState(func(state *serverState) { state.responseTime = commandBudget/2 + readBackInterval })
		s.times.recordReading(client.ClockReading{Time: scriptedTime.Add(time.Minute)})
		delete(s.switchgear.actions["close 1"].Require, "Q11")
		require.Equal(t, client.VoteNo, s.proposeAction("close 1").Vote)
	})
}

func TestVoteAtCommitAtPlansWithItsOwnSlowWrite(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.file.writeTimes.ReplaceSamples([]time.Duration{0, 0, 0, 0, commandBudget})
		require.NoError(t, s.checkLatestCapacity(client.Decision{}, config.Action{}))
		require.NoError(t, s.repeatOutliers(s.ctx, client.Decision{}, config.Action{}))
		require.FileExists(t, s.file.path)

		s.file.writeTimes.ReplaceSamples([]time.Duration{0, 0, 0, commandBudget, commandBudget})
		require.ErrorContains(t, s.checkLatestCapacity(client.Decision{}, config.Action{}), "too short for state.json")
	})
}

func TestVoteDoesNotRepeatASlowWriteThatFitsTheWindow(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		samples := []time.Duration{0, 0, 0, 0, commandBudget / 8}
		s.file.writeTimes.ReplaceSamples(samples)
		require.NoError(t, s.repeatOutliers(s.ctx, client.Decision{}, config.Action{}))
		require.Equal(t, samples, s.file.writeTimes.ListSamples())
	})
}
