package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// blockedDriver answers no read.
type blockedDriver struct{ equipment.Driver }

func (blockedDriver) ReadState(ctx context.Context, _ equipment.Priority, _ bool) (equipment.State, error) {
	<-ctx.Done()
	return equipment.State{}, ctx.Err()
}

// The controller's wall clock is years past commit_at.
func TestUnsafeActionIsCancelledWhileAnotherCheckIsBlocked(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.acceptAction("close 2")
		s.blockReads("Q1")
		s.server.updateState(func(state *serverState) { state.units[12].position = addressClosed })
		s.startSupervision()
		s.requireCancellation("close 2", "Q12: the position is closed")
	})
}

func TestUnwritableStateFileCancelsAndRefuses(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		require.NoError(t, os.Symlink("/dev/full", s.file.path+".tmp"))
		s.startSupervision()
		s.requireCancellation("close 1", "no space left")
		require.Equal(t, client.VoteNo, s.proposeAction("close 2").Vote)
	})
}

func TestOneWriteSavesAllEarlierEdits(t *testing.T) {
	const editCount = 20
	directory := t.TempDir()
	file, err := loadState(directory, nil)
	require.NoError(t, err)
	for index := range editCount {
		file.updateOperation(fmt.Sprint(index), func(*operation) {})
	}
	require.NoFileExists(t, file.path)
	require.NoError(t, file.save(t.Context()))
	require.NoError(t, os.Symlink("/dev/full", file.path+".tmp"))
	var saves sync.WaitGroup
	var extraWriteCount atomic.Int64
	for range editCount {
		saves.Go(func() {
			if file.save(t.Context()) != nil {
				extraWriteCount.Add(1)
			}
		})
	}
	saves.Wait()
	require.Zero(t, extraWriteCount.Load())
	loaded, err := loadState(directory, nil)
	require.NoError(t, err)
	require.Len(t, loaded.state.Operations, editCount)
}

func TestLostStateIsRebuiltFromTheStation(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		for action, decision := range map[string]client.Decision{
			"close 1":    {Outcome: client.OutcomeGo, Execution: client.ExecutionExecuted, Confirmation: client.ConfirmationFailed},
			"close 3":    {Outcome: client.OutcomePending},
			"close 4":    {Outcome: client.OutcomeGo, Execution: client.ExecutionScheduled, Confirmation: client.ConfirmationPending},
			"close 5":    {Outcome: client.OutcomeGo, Execution: client.ExecutionExecuted, Confirmation: client.ConfirmationPending},
			"close 6":    {Outcome: client.OutcomeNoGo, Group: client.GroupAllNoGo},
			"close both": {Outcome: client.OutcomeGo, Execution: client.ExecutionExecuted, Confirmation: client.ConfirmationCompleted},
		} {
			decision.Vote = client.VoteYes
			s.updateDecision(action, func(d *client.Decision) { *d = decision })
		}
		require.True(t, s.file.isNew)
		require.NoError(t, s.restoration.rebuildState(s.ctx))
		require.Equal(t, map[string]string{"Q3": "close 3", "Q13": "close 3", "Q4": "close 4", "Q14": "close 4", "Q5": "close 5", "Q15": "close 5"}, s.file.state.Interlocks)
		require.Len(t, s.file.state.Stream.HandledExecutes, 1)
		require.Contains(t, s.file.state.Stream.HandledExecutes, "close 5.execute")
		require.Contains(t, s.file.state.Operations, "close 5", "its pulse may be in progress")
	})
}

func TestReleaseWaitsForTheStation(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.updateDecision("close 1", func(d *client.Decision) {
			d.Outcome, d.Group, d.ExecuteAt = client.OutcomeNoGo, client.GroupSplit, scriptedTime.Add(-time.Hour)
		})
		s.isStationDown.Store(true)
		require.NoError(t, os.WriteFile(s.releasePath, nil, 0o600))
		s.startSupervision()
		time.Sleep(superviseInterval)
		require.FileExists(t, s.releasePath)
		s.isStationDown.Store(false)
		s.waitUntil("the file is deleted", func() bool {
			_, err := os.Stat(s.releasePath)
			return err != nil
		})
		require.Empty(t, s.interlocks.ListHolders())
	})
}

func TestReleaseDoesNotPreventTheReadBack(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.updateDecision("close 1", func(d *client.Decision) {
			d.Outcome, d.Execution, d.Confirmation, d.ExecuteAt = client.OutcomeGo, client.ExecutionMissed, client.ConfirmationFailed, scriptedTime.Add(-time.Hour)
		})
		require.NoError(t, os.WriteFile(s.releasePath, nil, 0o600))
		s.startSupervision()
		s.requireResult("close 1", client.ResultFailed)
	})
}

func TestDeviceAddedAfterTheVoteCancels(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.switchgear.actions["close 1"].Require["Q2"] = "open"
		s.startSupervision()
		s.requireCancellation("close 1", "Q2 was added")
	})
}

func TestStationWithoutAClockOperationIsRefused(t *testing.T) {
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"code":"not_found"}`, http.StatusNotFound)
	}))
	defer api.Close()
	station, err := client.New(client.Config{Address: api.URL})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.ErrorContains(t, Run(ctx, station, &config.Config{Directory: t.TempDir()}, slog.New(slog.DiscardHandler)), "upgrade it first")
}

func TestDeletedLockFileAdmitsNoSecondController(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	lock, err := LockDirectory(t.Context(), directory, logger)
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, os.Remove(filepath.Join(directory, "controller.lock")))
	ctx, cancel := context.WithTimeout(t.Context(), 3*lockRetryInterval)
	defer cancel()
	_, err = LockDirectory(ctx, directory, logger)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestChecksContinueUpToCommitAt(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		readCount := 0
		s.server.setInterceptor(func(state *serverState, _ serverRequest) byte {
			if readCount++; readCount == 3 {
				state.units[11].position = addressClosed
			}
			return 0
		})
		s.cancelIfUnsafe(s.ctx, s.getDecision("close 1"), 2*superviseInterval-1)
		require.Contains(t, s.getDecision("close 1").Note, "Q11: the position is closed")
	})
}

func TestReleaseFromBeforeTheStartFreesOnlyEarlierAlarms(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		for action, age := range map[string]time.Duration{"close 1": 2 * time.Hour, "close 3": time.Minute} {
			s.acceptAction(action)
			s.updateDecision(action, func(d *client.Decision) {
				d.Outcome, d.Group, d.ExecuteAt = client.OutcomeNoGo, client.GroupSplit, scriptedTime.Add(-age)
			})
		}
		require.NoError(t, os.WriteFile(s.releasePath, nil, 0o600))
		require.NoError(t, os.Chtimes(s.releasePath, time.Time{}, time.Now().Add(-time.Hour)))
		s.startSupervision()
		s.waitUntil("the file is deleted", func() bool {
			_, err := os.Stat(s.releasePath)
			return err != nil
		})
		require.Equal(t, []string{"close 3"}, s.interlocks.ListHolders())
	})
}

func TestMembersThatChangeAfterTheVoteCancel(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		edited := s.switchgear.actions["close 1"]
		edited.Members = config.Members{Names: []string{"east", "north"}}
		s.switchgear.actions["close 1"] = edited
		s.startSupervision()
		s.requireCancellation("close 1", "lacks members")
	})
}

func TestCancellationThatIsTooLateIsNotRepeated(t *testing.T) {
	var requestCount atomic.Int64
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		w.WriteHeader(http.StatusConflict)
		_ = json.NewEncoder(w).Encode(client.Error{Code: client.CodeTooLate})
	}))
	defer api.Close()
	station, err := client.New(client.Config{Address: api.URL})
	require.NoError(t, err)
	c := &controller{station: station, logger: slog.New(slog.DiscardHandler)}
	for range 2 {
		c.cancelOnce(t.Context(), "d", errors.New("unsafe"))
	}
	require.EqualValues(t, 1, requestCount.Load())
}
