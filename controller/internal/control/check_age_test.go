package control

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// hookedDriver calls afterRead, with the number of the read from 1, before each read returns.
type hookedDriver struct {
	equipment.Driver
	readCount *atomic.Int64
	afterRead func(ctx context.Context, readNumber int64)
}

func (d hookedDriver) ReadState(ctx context.Context, priority equipment.Priority, includesReady bool) (equipment.State, error) {
	state, err := d.Driver.ReadState(ctx, priority, includesReady)
	d.afterRead(ctx, d.readCount.Add(1))
	return state, err
}

func (s *substation) hookReads(name string, afterRead func(ctx context.Context, readNumber int64)) {
	s.replaceDriver(name, hookedDriver{s.switchgear.devices[name].Driver, new(atomic.Int64), afterRead})
}

// fillDisk waits for a write in progress, whose temporary file has the name of the link.
func (s *substation) fillDisk() {
	for os.Symlink("/dev/full", s.file.path+".tmp") != nil && sleep(s.ctx, time.Millisecond) == nil {
	}
}

func TestDiskThatFillsDuringTheLastChecksCancels(t *testing.T) {
	for name, areReadsStarved := range map[string]bool{"idle connection": false, "starved reads": true} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.acceptAction("close 1")
				s.hookReads("Q1", func(ctx context.Context, readNumber int64) {
					if readNumber == 2 {
						s.fillDisk()
						if areReadsStarved {
							_ = sleep(ctx, maxCheckAge) // The cancellation ends it.
						}
					}
				})
				s.cancelIfUnsafe(s.ctx, s.getDecision("close 1"), 2*superviseInterval-1)
				require.Contains(t, s.getDecision("close 1").Note, "no space left")
			})
		})
	}
}

func TestFailedWriteDoesNotWaitForStarvedReads(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.blockReads("Q1")
		s.fillDisk()
		s.startRecheck(s.ctx, s.getDecision("close 1"), time.Hour)
		s.requireCancellation("close 1", "no space left")
	})
}

func TestDelayedVoteRepeatsItsCheck(t *testing.T) {
	for expectedNote, addCause := range map[string]func(*substation){
		"Q11: the position is closed": func(s *substation) {
			s.server.updateState(func(state *serverState) { state.units[11].position = addressClosed })
		},
		"no space left": (*substation).fillDisk,
	} {
		t.Run(expectedNote, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.hookReads("Q11", func(_ context.Context, readNumber int64) {
					if readNumber == 1 {
						time.Sleep(maxCheckAge)
						addCause(s)
					}
				})
				voted := s.proposeAction("close 1")
				require.Equal(t, client.VoteNo, voted.Vote)
				require.Contains(t, voted.Note, expectedNote)
			})
		})
	}
}

// No supervision runs, as when its next round is too late for a long check.
func TestRecheckLeavesNoOverdueCheckToTheNextRound(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		const timeToCommit = maxCheckAge + superviseInterval + readBackInterval
		commitAt := time.Now().Add(timeToCommit)
		s.hookReads("Q1", func(_ context.Context, readNumber int64) {
			if readNumber == 1 {
				time.Sleep(time.Until(commitAt.Add(superviseInterval/4 - maxCheckAge)))
				s.server.updateState(func(state *serverState) { state.units[11].position = addressClosed })
			}
		})
		s.cancelIfUnsafe(s.ctx, s.getDecision("close 1"), timeToCommit)
		require.Equal(t, client.OutcomeNoGo, s.getDecision("close 1").Outcome)
	})
}

func TestLaterReadBackPrecedesWaitingChecks(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 3")
		s.server.updateState(func(state *serverState) { state.units[3].isStuck = true })
		// The first read precedes the command, and the second finds the device still travelling.
		s.hookReads("Q3", func(_ context.Context, readNumber int64) {
			if readNumber == 2 {
				s.server.updateState(func(state *serverState) { state.units[3].position = addressClosed })
			}
		})
		device := s.switchgear.devices["Q3"]
		device.OperateTimeout = waitTimeout
		s.switchgear.devices["Q3"] = device
		s.saturateConnection(equipment.Priority{DueAt: time.Now()})
		s.executeAction("close 3", waitTimeout)
		s.requireResult("close 3", client.ResultSwitched)
	})
}

func TestReleaseFromBetweenRoundsFreesOnlyEarlierAlarms(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		for action, age := range map[string]time.Duration{"close 1": time.Hour, "close 3": superviseInterval / 10} {
			s.acceptAction(action)
			s.updateDecision(action, func(d *client.Decision) {
				d.Outcome, d.Group, d.ExecuteAt = client.OutcomeNoGo, client.GroupSplit, scriptedTime.Add(-age)
			})
		}
		// The next round starts a superviseInterval after the first, and the file dates from before the later alarm.
		s.startSupervision()
		s.waitUntil("the first round has read the clock", func() bool { return s.times.clock.Load() != nil })
		require.NoError(t, os.WriteFile(s.releasePath+".tmp", nil, 0o600))
		require.NoError(t, os.Chtimes(s.releasePath+".tmp", time.Time{}, time.Now().Add(-superviseInterval)))
		require.NoError(t, os.Rename(s.releasePath+".tmp", s.releasePath))
		s.waitUntil("the file is deleted", func() bool {
			_, err := os.Stat(s.releasePath)
			return err != nil
		})
		require.Equal(t, []string{"close 3"}, s.interlocks.ListHolders())
	})
}

func TestConcurrentReadsSurviveAServerThatClosesLate(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.closesAfterResponse, state.responseTime = true, 5*time.Millisecond })
		for _, name := range []string{"Q2", "Q3", "Q4", "Q5", "Q6", "Q7"} {
			s.switchgear.actions["close 1"].Require[name] = "open"
		}
		s.acceptAction("close 1")
	})
}

func TestOnlyADecisionNearCommitAtIsPlannedAgain(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.acceptAction("close 2")
		var planCount atomic.Int64
		holder := s.getDecision("close 1")
		// Each operation has slower reads than any that the test measures, so only the time to commit_at causes a plan.
		storeOperation := func(decisionID string, busyTime time.Duration) {
			loads := map[string]connectionLoad{s.server.address: {busyTime: busyTime, responseTime: waitTimeout}}
			s.schedule.commitOperation(plannedOperation{decisionID: decisionID, earliestStart: holder.ExecuteAt, latestStart: holder.ExecuteAt, loads: loads,
				estimateLoads: func() map[string]connectionLoad {
					planCount.Add(1)
					return loads
				}})
		}
		storeOperation("close 1", 0)
		storeOperation("close 2", 2*commandBudget)
		s.cancelIfUnsafe(s.ctx, holder, time.Hour)
		require.Zero(t, planCount.Load())
		s.cancelIfUnsafe(s.ctx, holder, 2*maxCheckAge)
		s.requireCancellation("close 1", "can coincide")
	})
}
