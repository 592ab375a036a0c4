package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

func TestSlowFirstCommandsGoBeforeTheEndsOfPulses(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.switchgear.actions["close both"].Set["Q3"] = "closed"
		s.acceptAction("close both")
		// The third command leaves after 1.4 s, or after 2.8 s if two pulses end first.
		s.delayWrites(700 * time.Millisecond)
		s.executeAction("close both", 2200*time.Millisecond)
		s.waitUntil("the devices have been read back", func() bool {
			current, found := s.file.findOperation("close both")
			return !found || current.Result != ""
		})
		for unit := 1; unit <= 3; unit++ {
			s.requireOnePulse(unit)
		}
	})
}

type fixedLoad timing.Load

func (l fixedLoad) EstimateLoad(string) timing.Load       { return timing.Load(l) }
func (l fixedLoad) EstimateLatestLoad(string) timing.Load { return timing.Load(l) }

func TestPulseEndYieldsOnlyToCommandsThatItWouldMakeLate(t *testing.T) {
	var backlog commandBacklog
	now := time.Now()
	addEntry := func(address, target string, window time.Duration) *backlogEntry {
		load := timing.Load{Address: address, ReadTime: time.Hour, CommandTime: time.Hour}
		return backlog.addEntry(equipment.Device{LoadEstimator: fixedLoad(load)}, target, now.Add(window))
	}
	// Their commands would leave after 4 h and 2 h.
	later, earlier := addEntry("gateway", "closed", 330*time.Minute), addEntry("gateway", "closed", 270*time.Minute)
	requirement := addEntry("gateway", "", 270*time.Minute)
	addEntry("other gateway", "closed", time.Minute)
	require.Empty(t, backlog.listEndangeredEntries("gateway", time.Hour))
	require.Equal(t, []*backlogEntry{later}, backlog.listEndangeredEntries("gateway", 2*time.Hour))
	require.Equal(t, []*backlogEntry{earlier, later}, backlog.listEndangeredEntries("gateway", 3*time.Hour))
	backlog.markChecked(earlier)
	backlog.removeEntry(requirement)
	require.Empty(t, backlog.listEndangeredEntries("gateway", 3*time.Hour))
}
