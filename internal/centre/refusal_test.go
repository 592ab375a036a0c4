package centre_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// An overloaded node never waits for a round, not even with a replaced disk and a silent member.
func TestOverloadIsRefusedAtOnce(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for keyUse, expected := range map[decision.KeyUse]decision.ErrorCode{"": decision.CodeBusy, decision.KeyUseFirst: decision.CodeBusy, decision.KeyUseRepeat: decision.CodeTimeout} {
		for _, hasLostDisk := range []bool{false, true} {
			runVirtualFleet(t, 3, func(f *virtualFleet) {
				station, order := f.stations[1], buildOrder(f.stations...)
				if hasLostDisk {
					f.runVetoedDecision(station, order)
					f.runFor(orderDuration)
					station.replaceDisk()
					f.runFor(orderDuration)
				}
				f.stations[2].stopProcess()
				order.IdempotencyKey, order.KeyUse, order.Action = "order-8", keyUse, strings.Repeat("x", decision.MaxActionBytes)
				filler, startedAt := order, time.Now()
				filler.IdempotencyKey, filler.KeyUse = "", ""
				var err error
				f.runCall(func(ctx context.Context) {
					_, err = station.runEngineCall(ctx, func(now clock.Now, e *engine.Engine) *engine.Call {
						for range 2000 {
							e.Open(now, filler)
						}
						return e.Open(now, order)
					})
				})
				f.requireCode(err, expected)
				require.LessOrEqual(f.t, time.Since(startedAt), 3*virtualLinkDelay, "time to the refusal")
			})
		}
	}
}
