package centre_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// The centre has the same reports as if that station were dead, which must not fail every export.
func TestKnownIssueExportLacksTheUnproposedDecisionOfOneSilentStation(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		f.stations[0].cutAfterOpening = time.Hour
		f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(2 * time.Minute)
		var violation error
		if node := f.nodes[3]; node.centre.CheckHistory(decision.ID{}, decision.ID{}) == nil && node.countListedDecisions() == 0 {
			violation = errors.New("the export succeeds without a NO-GO that only a silent station holds")
		}
		testutil.RequireKnownIssue(t, violation)
	})
}

// The centre has the same messages as if the two stations were not installed yet, which must not fail every export of a growing fleet.
func TestKnownIssueExportLacksTheDecisionsOfStationsThatHaveNeverReported(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		node := f.nodes[3]
		for _, station := range f.stations[:2] {
			station.partition = 1
		}
		// An earlier receipt would show the new database to be a replacement.
		f.stations[2].startProcess()
		node.replaceDisk()
		f.startCentre(node)
		f.runFor(time.Minute)
		f.openDecision(f.stations[0], buildOrder(f.stations[:2]...))
		f.runFor(2 * time.Minute)
		require.Len(t, f.stations[0].executedIDs, 1)
		var violation error
		if node.centre.CheckHistory(decision.ID{}, decision.ID{}) == nil && node.countListedDecisions() == 0 {
			violation = errors.New("the export succeeds without a switch of two silent stations")
		}
		testutil.RequireKnownIssue(t, violation)
	})
}

// Without a second centre, a resolution has one copy until a member is reachable.
func TestKnownIssueUndeliveredResolutionIsLostWithTheOnlyCentresDisk(t *testing.T) {
	runNodes(t, 2, 1, virtualLink, func(f *virtualFleet) {
		id, node := f.stations[0].runFailedAttempt(f.stations...), f.nodes[2]
		for _, station := range f.stations {
			station.cutLink(time.Minute)
		}
		f.resolveDecision(node, id, 0, true)
		node.replaceDisk()
		f.startCentre(node)
		f.runFor(3 * time.Minute)
		var violation error
		if f.stations[0].getView(id).Resolution == nil {
			incidentCount, _ := node.centre.Alarms.CountIncidents()
			require.Equal(t, 1, incidentCount, "the incident is open again")
			violation = errors.New("the confirmed resolution has reached no member")
		}
		testutil.RequireKnownIssue(t, violation)
	})
}
