package centre_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestOrderIsRefusedWhileTheCentreNamesOtherStations(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		buildKeyedOrder := func(key string, members ...*virtualNode) decision.Request {
			order := buildOrder(members...)
			order.IdempotencyKey = key
			return order
		}
		replaceFleet := func(next *fleet.Fleet) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.fleet = next
		}
		earlier, affected := buildKeyedOrder("earlier", f.stations[:2]...), buildKeyedOrder("affected", f.stations[:2]...)
		earlierID := f.openDecision(f.centres[0], earlier)
		f.requireExecutionCount(1)

		previous, rows := f.fleet, slices.Clone(f.fleet.Stations())
		rows[1].Name, rows[2].Name = rows[2].Name, rows[1].Name
		swapped, err := fleet.New(rows)
		require.NoError(f.t, err)
		replaceFleet(swapped)
		for _, station := range f.stations {
			station.startProcess()
		}
		replaceFleet(previous) // Only the centres keep this one.
		f.runFor(10 * time.Second)

		_, err = f.tryOpen(f.centres[0], affected)
		f.requireCode(err, decision.CodeInvalid)
		require.ErrorContains(f.t, err, "other names")
		var refusal *decision.Error
		require.ErrorAs(f.t, err, &refusal)
		affected.AfterRefusal = refusal.Refusal
		f.runCall(func(ctx context.Context) { _, err = f.centres[0].Plan(ctx, affected) })
		require.ErrorContains(f.t, err, "other names")
		require.Equal(f.t, earlierID, f.openDecision(f.centres[1], earlier), "repeat")
		f.openDecision(f.centres[0], buildKeyedOrder("unaffected", f.stations[0], f.stations[3]))
		f.requireExecutionCount(2)

		replaceFleet(swapped)
		id := f.openDecision(f.centres[0], affected)
		f.requireExecutionCount(3)
		require.Equal(f.t, []fleet.StationID{1, 3}, f.executed[id].spec.Members, "members after the centre's reload")
	})
}
