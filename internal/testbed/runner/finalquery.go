package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// stationQueryTimeout bounds one station's final query, including all its pages.
const stationQueryTimeout = time.Minute

// queryFinalResults reads every result again. A station that cannot answer has its disk read.
func (r *run) queryFinalResults(ctx context.Context) {
	if r.showsProgress && ctx.Err() == nil {
		r.logf("%6.1fs  reading every station's results again", r.getElapsed().Seconds())
	}
	unsettled := make([]map[decision.ID]int, len(r.controllers))
	query := func(call func(context.Context, *controller) error) {
		_ = r.forEachStation(ctx, func(ctx context.Context, s *Station) error {
			c := r.controllers[s.Index]
			queryCtx, cancel := context.WithTimeout(ctx, stationQueryTimeout)
			defer cancel()
			if err := call(queryCtx, c); err != nil && ctx.Err() == nil {
				unsettled[s.Index] = nil
				c.recordFinalDisk(err)
			}
			return nil
		})
	}
	query(func(ctx context.Context, c *controller) (err error) {
		if !c.canAnswer() {
			return errStationDown
		}
		if err := c.WaitUntilServing(ctx); err != nil {
			return err
		}
		unsettled[c.Index], err = c.queryAll(ctx)
		return err
	})
	hasUnsettled := func(decisions map[decision.ID]int) bool { return len(decisions) > 0 }
	for timeout := time.Now().Add(scenario.FinalQueryTimeout); slices.ContainsFunc(unsettled, hasUnsettled) && time.Now().Before(timeout) && sleepFor(ctx, time.Second); {
		query(func(ctx context.Context, c *controller) error { return c.queryEach(ctx, unsettled[c.Index]) })
	}
}

var errStationDown = errors.New("the station is down or paused")

func (c *controller) recordFinalDisk(cause error) {
	if !errors.Is(cause, errStationDown) {
		c.run.logf("warning: station %s did not answer the final query, so its disk is read: %v", c.Name, cause)
	}
	c.Kill()
	c.recordDowntime(history.MaxTime)
	if err := c.recordDisk(); err != nil {
		c.run.fail(fmt.Errorf("read the disk of station %s: %w", c.Name, err))
	}
}
