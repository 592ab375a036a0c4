package cellhost

import (
	"iter"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/overlay/dissemination"
	"github.com/pelham-grid/gonogo/internal/overlay/network"
)

// The methods of this file are for the engine. Their calls must not overlap.

// HasRootInput reports whether TakeRootInput would yield anything. It may overlap with any call.
func (h *Host) HasRootInput() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.rootInbox.inputs) > 0
}

// TakeRootInput yields the deliveries for the station itself that had arrived by now, each with the time for which it has waited.
func (h *Host) TakeRootInput(now clock.Now) iter.Seq2[*mux.Delivery, time.Duration] {
	return func(yield func(*mux.Delivery, time.Duration) bool) {
		h.mutex.Lock()
		taken := &h.spareRootInbox
		*taken, h.rootInbox = h.rootInbox, *taken
		// The engine read its clock before this call, and a round trip must not end before its acknowledgement has arrived.
		count := len(taken.inputs)
		for index := range taken.inputs {
			if in := &taken.inputs[index]; index > count || in.postedAt > now.Mono {
				count = min(count, index)
				h.rootInbox.add(&in.Delivery, in.postedAt, in.hostDelay)
			}
		}
		h.mutex.Unlock()
		defer taken.clear()
		for index := range count {
			if in := &taken.inputs[index]; !yield(&in.Delivery, in.getDelay(now.Mono)) {
				return
			}
		}
	}
}

// RouteRootOutput takes the result of the Transmit of the station itself, and returns the datagrams to send, valid until the next call.
func (h *Host) RouteRootOutput(now clock.Now, datagrams []transport.Datagram) []transport.Datagram {
	if len(datagrams) == 0 {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.route(h.advanceTime(now).Mono, h.sessions.GetRoot(), datagrams, &h.rootOutput)
	return h.rootOutput.take()
}

// visitCell requires h.exclusion for writing. With needsRun, a Worker then sends what visit has caused.
func (h *Host) visitCell(now clock.Now, c *cell, needsRun bool, visit func(clock.Now, *network.Network)) {
	h.mutex.Lock()
	now, isRemoved := h.advanceTime(now), h.byID[c.id] != c
	if needsRun && !isRemoved {
		h.schedule(c)
	}
	if h.mutex.Unlock(); isRemoved {
		return
	}
	if c.network == nil {
		h.startCell(now, c)
	}
	visit(now, c.network)
}

// visitCells holds the Workers up for one cell at a time.
func (h *Host) visitCells(now clock.Now, needsRun bool, visit func(clock.Now, *network.Network)) {
	for _, c := range h.listCells() {
		h.exclusion.Lock()
		h.visitCell(now, c, needsRun, visit)
		h.exclusion.Unlock()
	}
}

func (h *Host) listCells() []*cell {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.cells
}

// SetFleet replaces the fleet and the key in the sessions and in every cell, and starts the cells that are newly assigned.
// It returns the stations whose sessions were dropped.
func (h *Host) SetFleet(now clock.Now, self *fleet.Station, f *fleet.Fleet, key fleet.PrivateKey) (rekeyed []fleet.StationID) {
	assigned := listAssignedCells(self, f)
	h.config.Clocks.CountByDomain(f)
	h.exclusion.Lock()
	defer h.exclusion.Unlock()
	h.config.Self, h.config.Fleet, rekeyed = self, f, h.sessions.SetFleet(f, key)
	for _, c := range h.listCells() {
		h.visitCell(now, c, true, func(now clock.Now, n *network.Network) { n.SetFleet(now, f.FindByID(c.id), f, rekeyed) })
	}
	h.assignCells(assigned)
	return rekeyed
}

// AdvanceDrain hands every cell over, and reports whether any must stay in stage for a decision.
func (h *Host) AdvanceDrain(now clock.Now, stage dissemination.DrainStage) (isNeeded bool) {
	h.exclusion.Lock()
	isNewStage := h.drainStage != stage
	h.drainStage = stage
	h.exclusion.Unlock()
	h.visitCells(now, isNewStage, func(now clock.Now, n *network.Network) { isNeeded = n.AdvanceDrain(now, stage) || isNeeded })
	return isNeeded
}

// AnnouncePause sends the process's clock sample to the members of every cell.
func (h *Host) AnnouncePause(now clock.Now) {
	h.visitCells(now, true, func(now clock.Now, n *network.Network) { n.AnnouncePause(now) })
}
