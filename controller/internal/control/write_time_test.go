package control

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// delayWrites makes every write slow, as a gateway does that answers reads from its cache.
func (s *substation) delayWrites(delay time.Duration) {
	s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
		if request.function == modbus.FuncCodeWriteSingleCoil {
			time.Sleep(delay)
		}
		return 0
	})
}

func TestNothingIsWrittenWithoutAGo(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		for _, action := range []string{"close both", "close 3", "close 4"} {
			s.acceptAction(action)
			for range 3 {
				s.cancelIfUnsafe(s.ctx, s.getDecision(action), time.Minute)
			}
		}
		for unit := 1; unit <= unitCount; unit++ {
			require.Zero(t, s.server.getUnit(unit).writeCount, "unit %d", unit)
		}
	})
}

// completeAction also releases the interlock.
func (s *substation) completeAction(action string) {
	s.t.Helper()
	s.updateDecision(action, func(d *client.Decision) { *d = client.Decision{} })
	s.acceptAction(action)
	s.executeAction(action, waitTimeout)
	s.requireResult(action, client.ResultSwitched)
	s.waitUntil("the operation has ended", func() bool { return !s.file.hasOperation(action) })
	require.NoError(s.t, s.interlocks.Release(action))
}

func TestFastCommandReplacesASlowWriteTime(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.delayWrites(900 * time.Millisecond)
		s.completeAction("close 1")
		require.Contains(t, s.proposeAction("close both").Note, "can coincide")
		s.server.setInterceptor(nil)
		s.completeAction("close 1")
		s.completeAction("close both")
	})
}

func TestFastReadsReplaceTheWriteTimeOfASlowGateway(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		delete(s.switchgear.actions["close 1"].Require, "Q11")
		s.server.updateState(func(state *serverState) { state.responseTime = 500 * time.Millisecond })
		s.completeAction("close 1")
		s.server.updateState(func(state *serverState) { state.responseTime = 0 })
		for range 3 {
			_, err := s.switchgear.devices["Q1"].ReadState(s.ctx, equipment.Priority{}, true)
			require.NoError(t, err)
		}
		s.switchgear.actions["close both"].Set["Q3"] = "closed"
		s.completeAction("close both")
	})
}

// refuseAfterSlowCommand leaves "close both" with three devices, and too large for the time of one slow command to another device.
func (s *substation) refuseAfterSlowCommand() {
	s.t.Helper()
	s.delayWrites(900 * time.Millisecond)
	s.completeAction("close 3")
	s.server.setInterceptor(nil)
	s.switchgear.actions["close both"].Set["Q4"] = "closed"
	require.Contains(s.t, s.proposeAction("close both").Note, "can coincide")
}

func TestCommandToADeviceInPositionEndsTheRefusal(t *testing.T) {
	runSubstation(t, "0s", func(t *testing.T, s *substation) {
		s.refuseAfterSlowCommand()
		s.completeAction("close 3")
		s.completeAction("close both")
	})
}

func TestOperatorResetsWriteTimesWithoutARestart(t *testing.T) {
	runSubstation(t, "0s", func(t *testing.T, s *substation) {
		s.refuseAfterSlowCommand()
		path := filepath.Join(s.directory, resetWriteTimesName)
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		s.startSupervision()
		s.waitUntil("the reset is on disk", func() bool {
			saved, err := loadState(s.directory, nil)
			return err == nil && len(saved.state.WriteTimes) == 0
		})
		require.NoFileExists(t, path)
		s.updateDecision("close both", func(d *client.Decision) { *d = client.Decision{} })
		s.acceptAction("close both")
	})
}

func TestWriteTimesOutlastARestart(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.delayWrites(900 * time.Millisecond)
		s.completeAction("close 3")
		settings := s.writeConfig(s.server.address, "50ms")
		var report strings.Builder
		_ = Check(s.ctx, s.station, settings, &report) // The scripted station describes no token.
		require.Regexp(t, `"close both": would be refused: .* can coincide`, report.String())

		proposal := s.updateDecision("close both", func(d *client.Decision) { d.Outcome, d.CommitAt = client.OutcomePending, scriptedTime.Add(time.Minute) })
		event, err := json.Marshal(client.Event{ID: "proposal", Type: client.EventProposed, Decision: proposal})
		require.NoError(t, err)
		station := s.startStation(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/events" {
				w.Header().Set("Content-Type", "text/event-stream")
				fmt.Fprintf(w, "data: %s\n\n", event)
			} else {
				s.ServeHTTP(w, r)
			}
		}), nil)
		s.tasks.Go(func() error { return Run(s.ctx, station, settings, slog.New(slog.DiscardHandler)) })
		s.requireCancellation("close both", "can coincide")
	})
}

func TestUnmeasuredCommandsCountAsOnASerialLine(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		require.GreaterOrEqual(t, s.switchgear.devices["Q1"].EstimateLoad("closed").CommandTime, 30*time.Millisecond)
	})
}

func TestWaitForAHeldBusIsNoWriteTime(t *testing.T) {
	runSubstation(t, "0s", func(t *testing.T, s *substation) {
		s.acceptAction("close 3")
		var isBusHeld atomic.Bool
		s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
			if request.unit != 1 {
				return 0
			}
			isBusHeld.Store(true)
			time.Sleep(1500 * time.Millisecond)
			return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
		})
		s.tasks.Go(func() error {
			_, _ = s.switchgear.devices["Q1"].ReadState(s.ctx, equipment.Priority{FailsIfPreempted: true}, false) // It only holds the bus.
			return nil
		})
		s.waitUntil("the gateway waits for the dead unit", isBusHeld.Load)
		require.NoError(t, s.switchgear.devices["Q3"].SendCommand(s.ctx, "closed", func() error { return nil }))
		require.Less(t, s.switchgear.devices["Q3"].EstimateLoad("closed").CommandTime, time.Second)
	})
}
