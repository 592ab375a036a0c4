package centre_test

import (
	"errors"
	"testing"

	"github.com/otfabric/go-iec104/asdu"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// A restarted member reads its records again, but not the cancellations, which are stored by action.
func TestKnownIssueRestartsHideAnEarlierCancellationFromACentreWithoutReports(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		f.dropReports()
		id := f.vetoAtStation("close tie")
		f.vetoAtStation("close tie")
		require.NoError(t, f.tryCancel(f.stations[2], id))
		f.restartStations()
		m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		m.waitForResponseCount(2)
		f.runFor(orderDuration)
		var violation error
		if len(f.executed) > 0 {
			violation = errors.New("a command has switched 5 s after a cancellation")
		}
		testutil.RequireKnownIssue(t, violation)
	})
}
