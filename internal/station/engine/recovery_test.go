package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Each station that loses its disk must fetch about 200 decisions through relays that are otherwise idle.
func TestIdleRelaysCarryRecoveryBacklog(t *testing.T) {
	testutil.SkipIfShort(t)
	const stationCount, lostCount, groupSize, decisionCount, timeout = 40, 9, 8, 1000, 24 * time.Second
	f := startFleetFrom(t, "stations: 40, towers: 4, tower_rate: 1Mbit", nil)
	f.waitUntilReady(listIndexes(stationCount)...)
	random := rand.New(rand.NewPCG(1, 1))
	lost := random.Perm(stationCount)[:lostCount]
	type lostRecord struct {
		station int
		id      decision.ID
	}
	var pending []lostRecord
	for range decisionCount {
		members := random.Perm(stationCount)[:groupSize]
		id := f.open(members[0], f.buildRequest(members...))
		for _, member := range members {
			if slices.Contains(lost, member) {
				pending = append(pending, lostRecord{member, id})
			}
		}
		f.advance(40 * time.Millisecond)
	}
	f.advance(2 * testDeadline)
	f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultKill, For: time.Second, Disk: scenario.DiskEmpty}, Stations: lost})
	lostAt, recordCount := f.Now(), len(pending)
	for len(pending) > 0 {
		if f.Now() > lostAt+timeout {
			t.Fatalf("%d of %d records are not restored after %v", len(pending), recordCount, timeout)
		}
		f.advance(2 * time.Second)
		pending = slices.DeleteFunc(pending, func(record lostRecord) bool {
			var view decision.View
			// A lookup that is refused as busy is repeated.
			f.callEngine(record.station, func(now clock.Now, e *engine.Engine) { view, _ = e.Get(now, record.id) })
			return view.Status == decision.StatusGo
		})
	}
	t.Logf("%d records restored in %v", recordCount, f.Now()-lostAt)
}
