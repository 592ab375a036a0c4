package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runPauseOfTwoCutOffMembers makes two of the four members of one tower execute 4 s late. The cut between the pairs ends cutEnd after execute_at.
func runPauseOfTwoCutOffMembers(t *testing.T, cutEnd time.Duration) (*testFleet, towerTrial) {
	const pause = 4 * time.Second
	f := startFleetFrom(t, "stations: 8, towers: 2", fixThreshold(1))
	f.advance(10 * time.Second)
	relays, _ := f.splitByRole()
	tower := f.world.Towers[0].Stations
	relay := tower[slices.IndexFunc(tower, func(station int) bool { return slices.Contains(relays, station) })]
	others := slices.DeleteFunc(slices.Clone(tower), func(station int) bool { return station == relay })
	running, paused := []int{relay, others[1]}, []int{others[0], others[2]}
	members := slices.Concat(running, paused)
	trial := f.openOrder("close Q1", 50*time.Second, members...)
	f.advanceToDeadline(trial.id, -1200*time.Millisecond)
	f.cutTower(running)
	for _, station := range paused {
		f.PauseMachine(station, pause)
	}
	f.advance(pause)
	f.stepClocks(pause, paused...)
	f.advanceToDeadline(trial.id, cutEnd)
	f.hooks.OnSend = nil
	f.advance(2 * time.Minute)
	require.Equal(t, len(members), len(f.executeTimes[trial.id]), "the number of executions")
	return f, trial
}

// The two verify each other during the cut. A clock sample can correct their timers before they are compared with the others'.
func TestLateMembersThatVerifiedEachOtherRaiseAnAlarm(t *testing.T) {
	t.Parallel()
	for cutEnd := 6 * time.Second; cutEnd < 12*time.Second; cutEnd += 500 * time.Millisecond {
		t.Run(fmt.Sprint("cutEnd=", cutEnd), func(t *testing.T) {
			f, trial := runPauseOfTwoCutOffMembers(t, cutEnd)
			f.requireAlarmIfOutsideWindow(trial)
		})
	}
}
