package engine_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestSlowSyncAtInitiatorIsNotBusy(t *testing.T) {
	for _, stall := range []time.Duration{850 * time.Millisecond, 1600 * time.Millisecond} {
		f, cells := startUniformFleet(t, 1, 5, 1)
		members := cells[0][2:]
		request := f.buildShortestRequest(members...)
		request.Deadline = f.findShortestDeadline(members[0], request)
		openOnStalledDisk := func() (decision.ID, error) {
			f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: stall}, members[0])
			id := f.open(members[0], request)
			return id, f.waitForAnswer(id)
		}
		_, err := openOnStalledDisk()
		requireCode(t, "a request with no time to spare", err, decision.CodeUnavailable)

		request.Deadline = time.Minute
		id, err := openOnStalledDisk()
		require.NoError(t, err)
		f.advanceToDeadline(id, decision.ExecuteWindow)
		f.requireExecuted(id, members...)
	}
}

func TestIdleFleetAdmitsLongRouteOnSlowLinks(t *testing.T) {
	testutil.SkipIfShort(t)
	f, members := startFleetFrom(t, "stations: 40, towers: 20, links: [{class: a, share: 1, delay: 45ms, jitter: 1ms, rate: 64kbit}]", nil), listIndexes(40)
	slices.Reverse(members)
	f.advance(time.Minute)
	for actionBytes := decision.MaxActionBytes; actionBytes > 0; actionBytes -= decision.MaxActionBytes / 4 {
		request := f.buildRequest(members...)
		request.Action, request.Deadline, request.Timing = strings.Repeat("x", actionBytes), 10*time.Minute, decision.TimingEarliest
		id := f.open(members[0], request)
		require.NoError(t, f.waitForAnswer(id))
		f.advance(time.Minute)
		f.requireExecuted(id, members...)
	}
}

// The relay's link is slower than the fleet file says, and it takes that for the delay of the whole class.
func TestFormerRelayAdmitsRequestOfMemberWithPreviousFleetFile(t *testing.T) {
	f, cells := startUniformFleet(t, 1, 5, 1)
	added, members := cells[0][0], cells[0][3:]
	f.setFleet(editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return slices.Delete(stations, added, added+1) }), members[0])
	f.setLinkFault(linkFault{delay: 30 * time.Millisecond}, added)
	f.restartAndWait(added)
	f.advance(10 * time.Second)
	require.NoError(t, f.waitForAnswer(f.open(members[0], f.buildShortestRequest(members...))))
}
