package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// The two fleet files differ in the station that is the relay of cell 0.
func TestAlarmIsPromptBetweenFleetFiles(t *testing.T) {
	testutil.SkipIfShort(t)
	for variant := range 24 {
		towerCount, missedIndex, staleIndex, isRelayRemoved, isRelayDown := 1+variant%2, variant/2%2, variant/4%2, variant >= 8, variant >= 16
		name := fmt.Sprintf("%d towers, member %d misses, member %d has the previous file, relay removed: %t, down: %t",
			towerCount, missedIndex, staleIndex, isRelayRemoved, isRelayDown)
		t.Run(name, func(t *testing.T) {
			f, cells := startUniformFleet(t, 1, 5*towerCount, towerCount)
			relay, members := cells[0][0], []int{cells[0][3], cells[towerCount-1][4]}
			withoutRelay := []int{members[staleIndex]}
			if isRelayRemoved {
				withoutRelay = slices.DeleteFunc(listIndexes(5*towerCount), func(station int) bool { return station == relay || station == members[staleIndex] })
			}
			f.setFleet(editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return slices.Delete(stations, relay, relay+1) }), withoutRelay...)
			if isRelayDown {
				f.Kill(relay, time.Hour, scenario.DiskKeep)
			}
			f.advance(30 * time.Second)
			initiator := members[staleIndex]
			if isRelayRemoved {
				initiator = members[1-staleIndex]
			}
			request := f.buildRequest(members...)
			request.Deadline, request.RideThrough = 30*time.Second, time.Second
			id := f.open(initiator, request)
			require.NoError(t, f.waitForAnswer(id))
			f.advanceToDeadline(id, -time.Second)
			f.setControllerConnected(members[missedIndex], false)
			f.applyFault(scenario.FaultSpec{Kind: scenario.FaultControllerOutage, For: time.Hour}, members[missedIndex])
			f.advance(time.Second + decision.ExecuteWindow + 5*time.Second)
			require.Equal(t, members[missedIndex:missedIndex+1], toIndexes(f.getView(members[1-missedIndex], id).MissedBy), "missed_by")
		})
	}
}
