package centre_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueRerunIsRefusedAfterAnUnnoticedDiskLoss(t *testing.T) {
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		order := buildOrder(f.stations[2:]...)
		order.Deadline, order.ExecuteAt = 0, time.Now().Add(order.Deadline)
		f.switchAndLoseDiskUnnoticed(order)
		var violation error
		if _, err := f.tryOpen(f.stations[2], order); decision.GetErrorCode(err) == decision.CodeInvalid {
			violation = fmt.Errorf("the rerun of a switched step is refused as if nothing had switched: %w", err)
		}
		require.KnownIssue(f.t, violation)
	})
}
