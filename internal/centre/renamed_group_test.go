package centre_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestRepeatIsNotInvalidOnceEveryMemberIsRenamedOrRemoved(t *testing.T) {
	t.Parallel()
	for _, isRemoved := range []bool{false, true} {
		runVirtualFleet(t, 4, func(f *virtualFleet) {
			members := f.stations[2:]
			order := buildOrder(members...)
			for _, station := range f.stations {
				station.partition = 1
			}
			f.openDecision(members[0], order)
			f.requireExecutionCount(1)
			rows := slices.Clone(f.fleet.Stations())
			if rows[2].Name, rows[3].Name = "renamed-3", "renamed-4"; isRemoved {
				rows = slices.Delete(rows, 2, 4)
			}
			f.replaceFleet(rows, f.nodes)
			_, err := f.tryOpen(f.centres[0], order)
			require.Equal(f.t, decision.CodeTimeout, decision.GetErrorCode(err), "the repeat of a decision that has switched: %v", err)
			if isRemoved {
				return
			}

			for _, station := range f.stations {
				station.partition = 0
			}
			f.runFor(time.Minute)
			order.IdempotencyKey = "another order"
			_, err = f.tryOpen(f.centres[0], order)
			require.Equal(f.t, decision.CodeInvalid, decision.GetErrorCode(err), "a new request with the old names: %v", err)
		})
	}
}
