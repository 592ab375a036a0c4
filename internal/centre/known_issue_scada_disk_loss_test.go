package centre_test

import (
	"errors"
	"testing"

	"github.com/otfabric/go-iec104/asdu"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// Members with a new disk name no cancellation, like those of release 0.5.0, and the centre reads only those of recent decisions that it has.
func TestKnownIssueCommandOverridesACancellationThatNoMemberNames(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		f.dropReports()
		id := f.vetoAtStation("close tie")
		f.vetoAtStation("close tie")
		require.NoError(t, f.tryCancel(f.stations[2], id))
		for _, station := range f.stations {
			station.replaceDisk()
		}
		f.restartStations()
		m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		m.waitForResponseCount(2)
		f.runFor(orderDuration)
		var violation error
		if len(f.executed) > 0 {
			violation = errors.New("a command has switched seconds after a cancellation")
		}
		testutil.RequireKnownIssue(t, violation)
	})
}
