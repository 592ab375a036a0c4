package control

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestVoteIsRepeatedUntilItReachesTheStation(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.times.recordReading(client.ClockReading{Time: scriptedTime})
		s.updateDecision("close 1", func(d *client.Decision) { d.VoteBy = scriptedTime.Add(10 * time.Second) })
		s.isStationDown.Store(true)
		time.AfterFunc(3*time.Second, func() { s.isStationDown.Store(false) })
		s.acceptAction("close 1")
	})
}

func TestFirstReportKeepsTheFaultsThatOnlyTheStationHas(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		earlier := client.EquipmentReport{Devices: []client.DeviceState{{Name: "Q1", Fault: "no response"}, {Name: "Q10", Fault: "no response"}}}
		s.station = s.startStation(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				_ = json.NewEncoder(w).Encode(earlier)
			} else {
				s.ServeHTTP(w, r)
			}
		}), nil)
		_, err := s.switchgear.readState(s.ctx, "Q10", getVotePriority(), true)
		require.NoError(t, err)
		require.NoError(t, s.sendReport(s.ctx))
		require.Equal(t, []client.DeviceState{earlier.Devices[0], {Name: "Q10", Position: "open"}}, s.report.Devices[:2])
	})
}

func TestReleaseFreesTheNoGoMemberOfASplitBeforeTheDeadline(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.updateDecision("close 1", func(d *client.Decision) {
			d.Outcome, d.Group, d.ExecutionMode = client.OutcomeNoGo, client.GroupSplit, client.ExecutionEarliest
		})
		s.startStationClock()
		s.reviewHolders(s.ctx, time.Now())
		require.Equal(t, []string{"close 1"}, s.interlocks.ListHolders(), "the others may be executing")
		time.Sleep(10 * time.Second)
		s.reviewHolders(s.ctx, time.Now())
		require.Empty(t, s.interlocks.ListHolders())
	})
}
