package centre_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestCentreReturnsAnOldOpenAlarmToAReplacedDisk(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, test := range []struct {
		age            time.Duration
		isAcknowledged bool
	}{{pastCatchUp, false}, {pastCatchUp, true}, {decision.MaxDeadline + pastCatchUp, false}, {decision.MaxDeadline + pastCatchUp, true}} {
		t.Run(fmt.Sprint(test.age, " ", test.isAcknowledged), func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 3, func(f *virtualFleet) {
				replaced, partner := f.stations[1], f.stations[2]
				partner.result = decision.ResultFailed
				id := f.openDecision(replaced, buildOrder(replaced, partner))
				f.runFor(2 * orderDuration)
				partner.stopProcess()
				for _, centre := range f.centres {
					if test.isAcknowledged {
						_, err := centre.Alarms.AcknowledgeAlarms(f.t.Context(), id, nil, "operator")
						require.NoError(t, err)
					}
				}
				f.runFor(test.age)
				replaced.disk = newVirtualDisk()
				replaced.startProcess()
				f.runFor(2 * time.Minute)
				require.Equal(t, decision.ConfirmationFailed, replaced.disk.records[id].Confirmation, "confirmation on the new disk")
			})
		})
	}
}
