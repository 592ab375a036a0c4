package reconcile

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// Only its members and the centres hold a decision, and they need not be near. So a station that has had a disk before
// goes on to ask the whole fleet for a listing, in the background. A first boot does not: in a new fleet that would be quadratic.

const (
	// sweepInterval paces the sweep to 20 stations a second.
	sweepInterval = 50 * time.Millisecond
	// sweepConcurrency stations that are not yet silent list at a time.
	sweepConcurrency = 8
)

// advanceSweep adds the next station's cursor.
func (r *Reconciler) advanceSweep(now clock.Now) {
	c := &r.catchUp
	if r.isCentre(r.config.Self) {
		return
	}
	if c.unswept == nil {
		c.unswept = slices.Concat(r.config.Centres, r.host.ListStations())
	}
	var activeCount int
	for _, cursor := range c.cursors {
		activeCount += encodeFlag(!cursor.isDone && now.Mono < cursor.silentSince+neighborTimeout, 1)
	}
	// Requests for the decisions that have been found go first.
	if len(c.unswept) > 0 && !c.isBlocking && activeCount < sweepConcurrency && r.host.GetRequestDelay() == 0 {
		r.addCursor(now, c.unswept[0])
		c.unswept = c.unswept[1:]
	}
	if len(c.unswept) > 0 {
		r.scheduleSweep(now)
	}
}

func (r *Reconciler) scheduleSweep(now clock.Now) {
	r.catchUp.sweepTimer.Fire = r.advanceSweep
	r.timers.Expedite(&r.catchUp.sweepTimer, now.Mono+sweepInterval)
}
