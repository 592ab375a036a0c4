package control

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestOneFailedReadIsRepeatedDespiteOtherWindows(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.times.recordReading(client.ClockReading{Time: scriptedTime})
		for second := range 60 {
			start := scriptedTime.Add(time.Duration(second) * time.Second)
			s.schedule.commitOperation(plannedOperation{decisionID: start.String(), earliestStart: start, latestStart: start,
				loads: map[string]connectionLoad{s.server.address: {busyTime: time.Millisecond}}})
		}
		s.server.setInterceptor(func(state *serverState, _ serverRequest) byte {
			state.interceptRequest = nil
			return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
		})
		ctx, cancel := context.WithTimeout(s.ctx, maxReadBackDeferral/2)
		defer cancel()
		s.replaceInterlocks(map[string]string{"Q1": "open 1"})
		require.NoError(t, s.readBack(ctx, "open 1", []*deviceOperation{{Device: s.switchgear.devices["Q1"], name: "Q1", target: "open", logger: s.logger}}))
	})
}

// delayCommand makes the gateway give up on each command, which unit 1 executes after delay.
func (s *substation) delayCommand(delay time.Duration) {
	s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
		if !request.isCommand() {
			return 0
		}
		time.AfterFunc(delay, func() {
			s.server.updateState(func(state *serverState) {
				state.units[1] = serverUnit{position: addressClosed, coils: [2]bool{addressClosed: !usesIEC104(s.t)}, commandCount: 1}
			})
		})
		return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
	})
}

func TestNoFailureIsReportedWhileACommandMayArrive(t *testing.T) {
	runSubstation(t, "0s", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.delayCommand(2 * time.Second)
		s.executeAction("close 1", waitTimeout)
		s.requireResult("close 1", client.ResultSwitched)
	})
}

// executeDuringShutdown returns the record that the next process finds.
func (s *substation) executeDuringShutdown(action string, window time.Duration) operation {
	running := s.ctx
	stopped, cancel := context.WithCancel(running)
	cancel()
	s.ctx = stopped
	s.executeAction(action, window)
	require.ErrorIs(s.t, s.tasks.Wait(), context.Canceled)
	s.ctx = running
	interrupted, found := s.file.findOperation(action)
	require.True(s.t, found)
	return interrupted
}

func TestShutdownDoesNotMakeATimelyCommandLate(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		require.True(t, s.executeDuringShutdown("close 1", waitTimeout).IsTimely)
		s.requireOnePulse(1)
	})
}

// resumeOperation runs what the next process does for interrupted, and returns the result that the station then has.
func (s *substation) resumeOperation(interrupted operation) client.Result {
	s.file.update(func(saved *state) { saved.Operations[interrupted.DecisionID] = interrupted })
	s.tasks.Go(func() error { return s.finishOperation(s.ctx, interrupted, client.Event{}) })
	time.Sleep(time.Minute)
	return s.getDecision(interrupted.DecisionID).Result
}

// The process crashes right after it has sent a command, which takes effect after delay. The next one starts after downtime.
func TestCommandOfACrashedProcessCountsOnlyIfItIsSeenInsideTheWindow(t *testing.T) {
	for _, test := range []struct {
		delay, downtime time.Duration
		expected        client.Result
	}{
		{100 * time.Millisecond, 300 * time.Millisecond, client.ResultSwitched},
		{time.Second, 300 * time.Millisecond, client.ResultSwitched},
		{4 * time.Second, 300 * time.Millisecond, ""},
		{4 * time.Second, 5 * time.Second, ""},
	} {
		t.Run(fmt.Sprint(test.delay, " ", test.downtime), func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.acceptAction("close 1")
				s.startStationClock()
				time.AfterFunc(test.delay, func() { s.server.updateState(func(state *serverState) { state.units[1].position = addressClosed }) })
				time.Sleep(test.downtime)
				window := executionWindow{SentAt: &client.ClockReading{}, ValidFor: client.Duration(2 * time.Second)}
				require.Equal(t, test.expected, s.resumeOperation(operation{DecisionID: "close 1", Action: "close 1", Window: window}))
			})
		})
	}
}

func TestNextProcessKnowsOfAnUnansweredCommand(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.delayCommand(2 * time.Second)
		interrupted := s.executeDuringShutdown("close 1", time.Second)
		s.uptime.Store(int64(2 * time.Second))
		require.Empty(t, s.resumeOperation(interrupted))
		s.requireOnePulse(1)
	})
}

func TestUnsafeActionIsCancelledOverASlowLink(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.responseDelay.Store(int64(client.HeartbeatTimeout/2 + 100*time.Millisecond))
		s.server.updateState(func(state *serverState) { state.units[11].position = addressClosed })
		s.startSupervision()
		s.requireCancellation("close 1", "Q11: the position is closed")
	})
}

func TestReconnectionBeforeCommitAtRenewsTheApproval(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.times.recordReading(client.ClockReading{Time: scriptedTime})
		holder, readCount := s.getDecision("close 1"), 0
		s.server.setInterceptor(func(*serverState, serverRequest) byte {
			if readCount++; readCount == 3 {
				s.updateDecision("close 1", func(d *client.Decision) { d.Vote = "" })
				s.times.disconnectedAt.Store(new(time.Now()))
			}
			return 0
		})
		s.cancelIfUnsafe(s.ctx, holder, 2*superviseInterval-1)
		require.NoError(t, s.tasks.Wait())
		require.Equal(t, client.VoteYes, s.getDecision("close 1").Vote)
	})
}

func TestCheckThatSpansAPauseRenewsNoApproval(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		holder := s.updateDecision("close 1", func(d *client.Decision) { d.Vote = "" })
		s.times.recordReading(client.ClockReading{Time: scriptedTime.Add(-time.Minute)})
		s.cancelIfUnsafe(s.ctx, holder, time.Minute)
		require.NoError(t, s.tasks.Wait())
		require.Equal(t, holder, s.getDecision("close 1"))
	})
}

func TestShutdownResetsTheCommandOfAStuckDevice(t *testing.T) {
	runSubstation(t, "0s", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.units[1].isStuck = true })
		s.acceptAction("close both")
		s.executeDuringShutdown("close both", waitTimeout)
		s.requireOnePulse(1)
		require.True(t, s.server.getUnit(2).coils[addressClosed], "the output of the device that has moved")
	})
}

// Three requests of each kind in four fail as with an untrusted certificate, which the client does not repeat.
func TestUnsafeActionIsCancelledAlthoughMostRequestsFail(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.server.updateState(func(state *serverState) { state.units[11].position = addressClosed })
		s.station = s.startStation(s, func(next http.RoundTripper) http.RoundTripper {
			return &failingTransport{next: next, attemptCounts: map[string]int{}}
		})
		require.True(t, s.reviewHolders(s.ctx, time.Time{}))
		s.requireCancellation("close 1", "Q11")
	})
}

type failingTransport struct {
	next          http.RoundTripper
	mutex         sync.Mutex
	attemptCounts map[string]int
}

func (f *failingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.attemptCounts[request.URL.Path]++; f.attemptCounts[request.URL.Path]%4 != 0 {
		return nil, &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}}
	}
	return f.next.RoundTrip(request)
}

func TestInterruptedOperationDoesNotShortenALaterPulse(t *testing.T) {
	const pulse = 1500 * time.Millisecond
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		settings := s.writeConfig(s.server.address, "50ms")
		settings.Equipment["Q1"].Modbus.Positions["closed"].Command.Pulse = pulse
		s.replaceSwitchgear(settings)
		var commandedAt, endedAt atomic.Pointer[time.Time]
		s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
			if request.unit == 1 && request.isCommand() {
				commandedAt.Store(new(time.Now()))
			} else if request.unit == 1 && request.isReset() && commandedAt.Load() != nil {
				endedAt.CompareAndSwap(nil, new(time.Now()))
			}
			return 0
		})
		s.acceptAction("close 1")
		interrupted := operation{DecisionID: "close both", Action: "close both"}
		s.file.update(func(saved *state) { saved.Operations[interrupted.DecisionID] = interrupted })
		s.tasks.Go(func() error { return s.finishOperation(s.ctx, interrupted, client.Event{}) })
		s.waitUntil("the interrupted operation repeats the end of its pulse", func() bool { return s.server.getUnit(1).writeCount > 0 })
		s.executeAction("close 1", waitTimeout)
		s.waitUntil("the later pulse has ended", func() bool { return endedAt.Load() != nil })
		require.GreaterOrEqual(t, endedAt.Load().Sub(*commandedAt.Load()), pulse)
	})
}

func TestReportIsRepeatedUntilTheStationHasIt(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		var reportCount atomic.Int64
		s.station = s.startStation(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// The client does not repeat a request with this code.
			if strings.HasSuffix(r.URL.Path, "/result") && reportCount.Add(1) < 3 {
				http.Error(w, `{"code":"invalid"}`, http.StatusBadRequest)
			} else {
				s.ServeHTTP(w, r)
			}
		}), nil)
		s.executeAction("close 1", waitTimeout)
		s.requireResult("close 1", client.ResultSwitched)
		require.EqualValues(t, 3, reportCount.Load())
	})
}
