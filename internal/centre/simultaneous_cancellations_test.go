package centre_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestSimultaneousCancellationsAtACentreAreComplete(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const stationCount, orderCount, memberCount = 20, 300, 5
	runNodes(t, stationCount, 1, fleet.Link{Rate: 256 * fleet.Kbit, Delay: 45 * time.Millisecond}, func(f *virtualFleet) {
		f.runFor(15 * time.Second)
		random, orders := rand.New(rand.NewPCG(1, 1)), make([]decision.ID, orderCount)
		for index := range orders {
			var members []*virtualNode
			for _, station := range random.Perm(stationCount)[:memberCount] {
				members = append(members, f.stations[station])
			}
			request := buildOrder(members...)
			request.IdempotencyKey, request.KeyUse, request.Deadline, request.CancelTime = fmt.Sprint("order-", index), decision.KeyUseFirst, 50*time.Minute, new(45*time.Minute)
			orders[index] = f.openDecision(members[0], request)
			f.runFor(200 * time.Millisecond)
		}
		f.runFor(30 * time.Second)
		errs := make([]error, orderCount)
		f.runCall(func(context.Context) {
			ctx, cancel := context.WithTimeout(f.t.Context(), apiTimeout)
			defer cancel()
			var calls sync.WaitGroup
			for index, id := range orders {
				calls.Go(func() { _, _, errs[index] = f.centres[0].Cancel(ctx, id, "storm warning", "dispatcher") })
			}
			calls.Wait()
		})
		require.NoError(f.t, errors.Join(errs...))
	})
}
