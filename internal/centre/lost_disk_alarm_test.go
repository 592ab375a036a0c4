package centre_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestCentreReturnsAnOldOpenAlarmToAReplacedDisk(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{pastCatchUp, decision.MaxDeadline + pastCatchUp} {
		t.Run(age.String(), func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 3, func(f *virtualFleet) {
				replaced, partner := f.stations[1], f.stations[2]
				partner.result = decision.ResultFailed
				id := f.openDecision(replaced, buildOrder(replaced, partner))
				f.runFor(2 * orderDuration)
				partner.stopProcess()
				f.runFor(age)
				replaced.disk = newVirtualDisk()
				replaced.startProcess()
				f.runFor(2 * time.Minute)
				require.Equal(t, "confirmation on the new disk", replaced.disk.records[id].Confirmation, decision.ConfirmationFailed)
			})
		})
	}
}
