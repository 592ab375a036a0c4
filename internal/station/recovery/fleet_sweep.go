package recovery

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Only its members and the centres hold a decision, and they need not be near. So a station with a lost disk goes on to
// ask the whole fleet for a listing, in the background. A tower that lost all its disks looks like a first boot, so that asks
// too, but slowly until some answer suggests an earlier disk: in a new fleet the traffic is quadratic.

const (
	// sweepInterval paces the sweep to 20 stations a second.
	sweepInterval = 50 * time.Millisecond
	// A first boot asks one node in each firstBootSweepInterval: the centres at once, and the stations from firstBootSweepDelay on.
	// That leaves a new fleet's links to its first decisions.
	firstBootSweepInterval = 5 * time.Second
	firstBootSweepDelay    = 40 * time.Minute
	// sweepConcurrency stations that are not yet silent list at a time.
	sweepConcurrency = 8
)

// advanceSweep adds the next station's cursor.
func (c *catchUp) advanceSweep(now clock.Now) {
	if c.isCentre(c.config.Self) {
		return
	}
	if c.unswept == nil {
		stations := slices.Clone(c.config.Directory.ListStations())
		if !c.isSweepFast() {
			// The nearest stations are the likeliest to be as new as this one. The shuffle spreads the requests of a new fleet.
			slices.Reverse(stations)
			rand.New(rand.NewPCG(uint64(c.config.Self), 0)).Shuffle(len(stations)/2, func(a, b int) { stations[a], stations[b] = stations[b], stations[a] })
		}
		c.unswept = append([]fleet.StationID{}, slices.Concat(c.config.Centres, stations)...)
	}
	var activeCount int
	for _, cursor := range c.cursors {
		activeCount += encodeFlag(!cursor.isDone && now.Mono < cursor.silentSince+neighborTimeout, 1)
	}
	// Requests for the decisions that have been found go first.
	if len(c.unswept) > 0 && !c.isBlocking && activeCount < sweepConcurrency && !c.isBudgetSpent() {
		c.addCursor(now, c.unswept[0], true)
		c.unswept, c.sweptCount = c.unswept[1:], c.sweptCount+1
	}
	c.scheduleSweep(now)
}

func (c *catchUp) isSweepFast() bool { return c.origin.HasEarlierDisk() || c.isFleetOlder }

func (c *catchUp) scheduleSweep(now clock.Now) {
	if c.unswept != nil && len(c.unswept) == 0 {
		return
	}
	sweepAt := now.Mono + sweepInterval
	if !c.isSweepFast() {
		if sweepAt = now.Mono + firstBootSweepInterval; c.sweptCount >= len(c.config.Centres) {
			sweepAt = max(sweepAt, c.startedAt+firstBootSweepDelay)
		}
	}
	c.sweepTimer.Fire = c.advanceSweep
	c.timers.Expedite(&c.sweepTimer, sweepAt)
}
