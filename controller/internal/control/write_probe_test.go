package control

import (
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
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

func (s *substation) countWrites() (writeCount, commandCount int) {
	for unit := 1; unit <= unitCount; unit++ {
		writeCount, commandCount = writeCount+s.server.getUnit(unit).writeCount, commandCount+s.server.getUnit(unit).commandCount
	}
	return writeCount, commandCount
}

func TestSlowWritesRefuseTheFirstActionThatWouldLackCommands(t *testing.T) {
	for name, actions := range map[string][]string{"one action": {"close both"}, "two actions": {"close 3", "close 4"}} {
		t.Run(name, func(t *testing.T) {
			s := startSubstation(t, "50ms")
			s.delayWrites(900 * time.Millisecond)
			for _, action := range actions[:len(actions)-1] {
				s.acceptAction(action)
			}
			require.Contains(t, s.proposeAction(actions[len(actions)-1]).Note, "can coincide")
			_, commandCount := s.countWrites()
			require.Zero(t, commandCount)
		})
	}
}

func TestActionIsAcceptedOnceWritesAreFastAgain(t *testing.T) {
	s := startSubstation(t, "50ms")
	s.delayWrites(900 * time.Millisecond)
	s.acceptAction("close 1")
	s.executeAction("close 1", waitTimeout)
	s.requireResult("close 1", client.ResultSwitched)
	require.NoError(t, s.interlocks.Release("close 1"))
	require.Contains(t, s.proposeAction("close both").Note, "can coincide")
	s.server.setInterceptor(nil)
	s.updateDecision("close both", func(d *client.Decision) { *d = client.Decision{} })
	s.acceptAction("close both")
	s.executeAction("close both", waitTimeout)
	s.requireResult("close both", client.ResultSwitched)
}

func TestWriteProbeEndsThePulseOfThePresentPosition(t *testing.T) {
	s := startSubstation(t, "50ms")
	var writes []serverRequest
	s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
		if state.units[2].position = addressClosed; request.function == modbus.FuncCodeWriteSingleCoil {
			writes = append(writes, request)
		}
		return 0
	})
	s.acceptAction("close both")
	for range 3 {
		s.cancelIfUnsafe(s.ctx, s.getDecision("close both"), time.Minute)
	}
	s.server.setInterceptor(nil)
	require.Equal(t, []serverRequest{{1, modbus.FuncCodeWriteSingleCoil, addressOpen, 0}, {2, modbus.FuncCodeWriteSingleCoil, addressClosed, 0}}, writes)
}

func TestWriteProbeIsOmitted(t *testing.T) {
	for name, test := range map[string]struct {
		pulse, action string
		isTest        bool
	}{
		"one command":          {"50ms", "close 1", false},
		"output with no pulse": {"0s", "close both", false},
		"test decision":        {"50ms", "close both", true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSubstation(t, test.pulse)
			s.updateDecision(test.action, func(d *client.Decision) { d.Test = test.isTest })
			s.acceptAction(test.action)
			writeCount, _ := s.countWrites()
			require.Zero(t, writeCount)
		})
	}
}
