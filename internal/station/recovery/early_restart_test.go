package recovery

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestRestartBeforeTheCloseProvesAnAbstention(t *testing.T) {
	const bootID = 7
	for name, test := range map[string]struct {
		// restartAt is the time since the creation. The decision closes at 9 s.
		restartAt, wallStep time.Duration
		clockID             decision.ClockID
		restartedCount      int
		cutoffSpan          time.Duration
		expected            string
	}{
		"before the close":                  {5 * time.Second, 0, bootID, 1, 0, "all_no_go"},
		"within the clock error of it":      {8500 * time.Millisecond, 0, bootID, 1, 0, "uncertain"},
		"after the execution":               {11 * time.Second, 0, bootID, 1, 0, "uncertain"},
		"after it, with the clock set back": {11 * time.Second, -6 * time.Second, bootID, 1, 0, "uncertain"},
		"a reboot":                          {5 * time.Second, 0, bootID + 1, 1, 0, "uncertain"},
		"beside another abstention":         {5 * time.Second, 0, bootID, 2, 0, "all_no_go"},
		"beside two other abstentions":      {5 * time.Second, 0, bootID, 3, 0, "all_no_go"},
		"earliest, with no first cutoff":    {5 * time.Second, 0, bootID, 1, 4 * time.Second, "uncertain"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1)
			spec := c.newSpec(c.stations...)
			spec.CutoffSpan = test.cutoffSpan
			open := newOpenRecord(spec, k-1)
			open.Timers = decision.SavedTimers{ClockID: bootID, CreatedAt: c.mono}
			restarted, survivors := c.stations[:test.restartedCount], c.stations[test.restartedCount:]
			for _, s := range c.stations {
				s.isDark = true
			}
			c.schedule(testDeadline, func() {
				for _, s := range survivors {
					s.release(closeRecord(newOpenRecord(spec, k-1)))
				}
			})
			c.runFor(test.restartAt)
			c.wallOffset += test.wallStep
			for _, s := range restarted {
				s.disk.records[spec.ID] = open
				s.start()
				s.reconciler.config.ClockID = test.clockID
			}
			for _, s := range c.stations {
				s.isDark = false
			}
			c.runFor(time.Minute)
			for _, s := range restarted {
				s.assertAnswer(spec.ID, "abstained/"+test.expected+"/")
			}
			for _, s := range survivors {
				s.assertAnswer(spec.ID, "no_go/"+test.expected+"/")
				s.assertMaySwitch(spec.ID, test.expected != "all_no_go")
			}
		})
	}
}

// Both members may have switched from max_skew before the close on, and been rolled back.
func TestRestartWithinMaxSkewOfTheCloseProvesNoAbstention(t *testing.T) {
	const bootID = 7
	for lead, expected := range map[time.Duration]string{1500 * time.Millisecond: "uncertain", 3500 * time.Millisecond: "all_no_go"} {
		c := newTestCluster(t, 2, 1)
		spec := c.newSpec(c.stations...)
		spec.CutoffSpan = 4 * time.Second
		spec.SetMaxSkew(decision.MaxSkewLimit)
		open := newOpenRecord(spec, k-1)
		open.FirstCutoff, open.Timers = 3*time.Second, decision.SavedTimers{ClockID: bootID, CreatedAt: c.mono}
		c.runFor(spec.CloseAt - open.GetLead() - lead)
		for _, s := range c.stations {
			s.disk.records[spec.ID] = open
			s.start()
			s.reconciler.config.ClockID = bootID
		}
		c.runFor(time.Minute)
		for _, s := range c.stations {
			s.assertAnswer(spec.ID, "abstained/"+expected+"/")
		}
	}
}

func TestProvenAbstentionIsAnnouncedAfterAnotherRestart(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	spec := c.newSpec(c.stations...)
	abstainer, cutOff := c.stations[0], c.stations[1]
	c.runFor(testDeadline)
	// The member that was cut off knows every outcome, so it asks nobody.
	proven, uninformed := newOpenRecord(spec, k-1), closeRecord(newOpenRecord(spec, k-1))
	proven.Outcome, proven.Group = protocol.OutcomeAbstained, protocol.GroupAllNoGo
	uninformed.SavedNoGo, uninformed.Abstained = protocol.AllMembers(3), protocol.OnlyMember(0)
	abstainer.disk.records[spec.ID], cutOff.disk.records[spec.ID] = proven, uninformed
	cutOff.start()
	c.runFor(time.Minute)
	cutOff.assertAnswer(spec.ID, "no_go/uncertain/")
	abstainer.start()
	c.runFor(time.Minute)
	cutOff.assertAnswer(spec.ID, "no_go/all_no_go/")
}

// The second member may have switched, and been rolled back.
func TestProofOfOneAbstentionDoesNotCoverAnother(t *testing.T) {
	const bootID = 7
	for name, second := range map[string]struct {
		restartAt time.Duration
		clockID   decision.ClockID
	}{"after the execution": {11 * time.Second, bootID}, "a reboot": {6 * time.Second, bootID + 1}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 2, 1)
			open := newOpenRecord(c.newSpec(c.stations...), k-1)
			open.Timers = decision.SavedTimers{ClockID: bootID, CreatedAt: c.mono}
			restart := func(s *testStation, clockID decision.ClockID) {
				s.disk.records[open.Spec.ID], s.isDark = open, false
				s.start()
				s.reconciler.config.ClockID = clockID
			}
			c.stations[1].isDark = true
			c.runFor(5 * time.Second)
			restart(c.stations[0], bootID)
			c.runFor(second.restartAt - 5*time.Second)
			restart(c.stations[1], second.clockID)
			c.runFor(time.Minute)
			for _, s := range c.stations {
				s.assertAnswer(open.Spec.ID, "abstained/uncertain/")
			}
		})
	}
}
