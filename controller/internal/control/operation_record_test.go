package control

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestDiskThatFailsAfterTheVoteCostsNoCommand(t *testing.T) {
	for name, breakDisk := range map[string]func(*substation) (release func()){
		"full": func(s *substation) func() {
			s.fillDisk()
			return func() {}
		},
		"hung": (*substation).hangWrites,
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.acceptAction("close 1")
				release := breakDisk(s)
				startedAt := time.Now()
				s.executeAction("close 1", waitTimeout)
				s.waitUntil("the command is sent", func() bool { return s.server.getUnit(1).commandCount > 0 })
				require.Greater(t, time.Since(startedAt), minRecordWait)
				release()
				s.requireResult("close 1", client.ResultSwitched)
				s.requireOnePulse(1)
			})
		})
	}
}

func TestNextProcessRepeatsNoCommandThatMayLackItsRecord(t *testing.T) {
	for name, test := range map[string]struct {
		execution       client.Execution
		windowAge       time.Duration
		expectsAdoption bool
	}{
		"delivered":           {client.ExecutionExecuted, time.Second, true},
		"delivery is unknown": {client.ExecutionUnknown, time.Second, true},
		"not delivered":       {client.ExecutionDue, time.Second, false},
		"delivered just now":  {client.ExecutionExecuted, minRecordWait / 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.acceptAction("close 1")
				s.server.updateState(func(state *serverState) { state.units[1].coils[addressClosed] = true })
				s.updateDecision("close 1", func(d *client.Decision) {
					d.Outcome, d.Execution, d.ExecuteAt = client.OutcomeGo, test.execution, scriptedTime.Add(-test.windowAge)
				})
				stream, err := s.adoptUnrecordedOperations(s.ctx, client.StreamState{})
				require.NoError(t, err)
				_, isHandled := stream.HandledExecutes["close 1.execute"]
				require.Equal(t, []bool{test.expectsAdoption, test.expectsAdoption}, []bool{isHandled, s.file.hasOperation("close 1")})
				if test.expectsAdoption {
					s.waitUntil("the pulse has ended", func() bool { return !s.server.getUnit(1).coils[addressClosed] })
					require.Zero(t, s.server.getUnit(1).commandCount)
				}
			})
		})
	}
}

// The station reports the same for an execute that a paused process has not read as after an unrecorded command.
func TestLateStandbyTakesAnExecuteUnlessACommandMayLackItsRecord(t *testing.T) {
	for name, hasUnrecordedCommand := range map[string]bool{"unread execute": false, "unrecorded command": true} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				isAdoptedByNewProcess := func() bool {
					var err error
					s.recordToken, err = openRecordToken(s.directory)
					require.NoError(t, err)
					stream, err := s.adoptUnrecordedOperations(s.ctx, client.StreamState{})
					require.NoError(t, err)
					return len(stream.HandledExecutes) > 0
				}
				active, err := LockDirectory(s.ctx, s.directory, s.logger)
				require.NoError(t, err)
				require.False(t, isAdoptedByNewProcess())
				log, standby := make(logLines, 1), make(chan *DirectoryLock)
				go func() {
					lock, _ := LockDirectory(s.ctx, s.directory, slog.New(slog.NewTextHandler(log, nil)))
					standby <- lock
				}()
				require.Contains(t, <-log, "on standby")

				s.acceptAction("close 1")
				s.updateDecision("close 1", func(d *client.Decision) {
					d.Outcome, d.Execution, d.ExecuteAt = client.OutcomeGo, client.ExecutionExecuted, scriptedTime.Add(-2*minRecordWait)
				})
				if hasUnrecordedCommand {
					require.NoError(t, os.Symlink("/dev/full", s.file.path+".tmp"))
					s.file.update(func(*state) {})
					require.Error(t, s.saveOperationRecord(s.ctx))
				}
				s.recordToken.close()
				require.NoError(t, active.Close())
				defer (<-standby).Close()
				require.Equal(t, hasUnrecordedCommand, isAdoptedByNewProcess())
				// The next standby must not trust a process whose adoption may be unsaved.
				require.Equal(t, !hasUnrecordedCommand, s.recordToken.isPresent())
				s.recordToken.close()
			})
		})
	}
}

type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestNextProcessEndsAnUnrecordedPulseBeforeItReleasesTheInterlock(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.units[1].coils[addressClosed] = true })
		s.updateDecision("close 1", func(d *client.Decision) {
			d.Outcome, d.Execution, d.Confirmation = client.OutcomeGo, client.ExecutionExecuted, client.ConfirmationUnconfirmed
			d.ExecuteAt = scriptedTime.Add(-time.Hour)
		})
		require.NoError(t, os.WriteFile(s.file.path, []byte(`{"interlocks": {"Q1": "close 1", "Q11": "close 1"}}`), 0o600))
		require.NoError(t, os.WriteFile(s.releasePath, nil, 0o600))
		// The adoption reads the station's clock a second time, and the first review only once.
		s.laterClockDelay.Store(int64(200 * time.Millisecond))
		settings := s.writeConfig(s.server.address, "50ms")
		s.tasks.Go(func() error { return Run(s.ctx, s.station, settings, s.logger) })
		s.waitUntil("the pulse has ended", func() bool { return !s.server.getUnit(1).coils[addressClosed] })
		require.Zero(t, s.server.getUnit(1).commandCount)
	})
}

func TestUnrecordedPulseEndsOnceTheStationHasRecoveredItsDecision(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.server.updateState(func(state *serverState) { state.units[1].coils[addressClosed] = true })
		s.updateDecision("close 1", func(d *client.Decision) { d.Outcome = client.OutcomeRecovering })
		_, err := s.adoptUnrecordedOperations(s.ctx, client.StreamState{})
		require.NoError(t, err)
		s.reviewHolder(s.ctx, client.Decision{ID: "close 1", Action: "close 1", Outcome: client.OutcomeGo, Execution: client.ExecutionUnknown}, scriptedTime, false)
		s.waitUntil("the pulse has ended", func() bool { return !s.server.getUnit(1).coils[addressClosed] })
		require.Zero(t, s.server.getUnit(1).commandCount)
	})
}

func TestUnrecordedPulseEndsWhileTheStationIsDown(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.units[1].coils[addressClosed] = true })
		s.updateDecision("close 1", func(d *client.Decision) {
			d.Outcome, d.Execution, d.ExecuteAt = client.OutcomeGo, client.ExecutionExecuted, scriptedTime.Add(-time.Hour)
		})
		require.NoError(t, os.WriteFile(s.file.path, []byte(`{"interlocks": {"Q1": "close 1", "Q11": "close 1"}}`), 0o600))
		s.isStationDown.Store(true)
		settings := s.writeConfig(s.server.address, "50ms")
		s.tasks.Go(func() error { return Run(s.ctx, s.station, settings, s.logger) })
		s.waitUntil("the pulse has ended", func() bool { return !s.server.getUnit(1).coils[addressClosed] })
		require.Equal(t, []int{0, 0}, []int{s.server.getUnit(1).commandCount, s.server.getUnit(2).writeCount}, "commands, and writes to a device that is not reserved")
	})
}
