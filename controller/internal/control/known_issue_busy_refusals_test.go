package control

import (
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssueVoteThatMeetsNoBusyRefusalPlansForNone(t *testing.T) {
	s := startSubstation(t, "50ms")
	requestCount := 0
	s.server.setInterceptor(func(*serverState, serverRequest) byte {
		if requestCount++; requestCount%3 == 0 {
			return modbus.ExceptionCodeServerDeviceBusy
		}
		return 0
	})
	s.stationClock.Store(&clockSample{scriptedTime, time.Now()})
	action := s.switchgear.actions["close 1"]
	_, err := s.checkEquipment(s.ctx, action, getVotePriority())
	require.NoError(t, err)
	require.NoError(t, s.sampleRefusals(s.ctx, client.Decision{VoteBy: scriptedTime.Add(time.Minute)}, action))
	require.False(t, s.switchgear.devices["Q1"].EstimateLatestLoad("closed").HasRefusals, knownIssueGone)
}
