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

// A resolution travels only through the members, so it has one copy until one of them is reachable.
func TestKnownIssueUndeliveredResolutionIsLostWithTheCentresDisk(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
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
