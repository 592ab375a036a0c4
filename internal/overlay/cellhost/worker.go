package cellhost

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/overlay/network"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// Worker runs cells. It is not safe for concurrent use, but the Workers of one Host run in parallel.
type Worker struct {
	host   *Host
	inbox  inbox
	output output
	// senders has the runs whose datagrams are in output.
	senders []run
}

type run struct {
	cell      *cell
	startedAt time.Duration
}

// NewWorker returns another Worker.
func (h *Host) NewWorker() *Worker { return &Worker{host: h} }

// RunCell runs the cell that has been ready for longest, and returns false if none is ready.
func (w *Worker) RunCell(now clock.Now) bool {
	h := w.host
	h.exclusion.RLock()
	defer h.exclusion.RUnlock()
	c, now, sendDelay := w.takeCell(now)
	if c == nil {
		return false
	}
	if c.network == nil {
		h.startCell(now, c)
	}
	n := c.network
	n.RecordSendDelay(sendDelay)
	for index := range w.inbox.inputs {
		in := &w.inbox.inputs[index]
		n.SetReceiveDelay(in.getDelay(now.Mono))
		n.Accept(now, &in.Delivery)
		pollNetwork(now, n)
	}
	w.inbox.clear()
	n.RunTimers(now)
	pollNetwork(now, n)
	datagrams, wakeAt := n.Transmit(now)
	w.releaseCell(run{c, now.Mono}, datagrams, wakeAt)
	return true
}

// takeCell moves the inbox of the next ready cell to the Worker, and returns the time of the run.
func (w *Worker) takeCell(now clock.Now) (c *cell, runAt clock.Now, sendDelay time.Duration) {
	h := w.host
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now = h.advanceTime(now)
	h.fireTimers(now)
	h.flushDueBundles(now, &w.output)
	if c = h.ready.pop(); c != nil {
		w.inbox, c.inbox, c.needsRun = c.inbox, w.inbox, false
		sendDelay, c.sendDelay = c.sendDelay, 0
	}
	return c, now, sendDelay
}

func (w *Worker) releaseCell(r run, datagrams []transport.Datagram, wakeAt time.Duration) {
	h, c := w.host, r.cell
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.route(r.startedAt, c.endpoint, datagrams, &w.output)
	if len(datagrams) > 0 {
		w.senders = append(w.senders, r)
	}
	if r.startedAt < c.neededUntil {
		wakeAt = min(wakeAt, c.neededUntil)
	} else if !c.needsRun && !c.network.IsRelaying() {
		h.removeCell(c)
		return
	}
	// A cell that is due at once waits for the clock, so that one call of RunCell for each ready cell ends.
	h.timers.Set(&c.timer, max(wakeAt, r.startedAt+1))
	if c.isScheduled = false; c.needsRun {
		h.schedule(c)
	}
}

// pollNetwork discards the notices, which are for members, and rejects requests, which are for the station itself.
func pollNetwork(now clock.Now, n *network.Network) {
	for found := true; found; {
		_, found = n.Poll(now)
	}
	for event, found := n.RPC().TakeEvent(); found; event, found = n.RPC().TakeEvent() {
		if event.Type == rpc.EventRequest {
			n.RPC().Reject(now, event.Request)
		} else if event.Kind == rpc.KindLiveness {
			n.HandleLivenessEvent(&event)
		}
	}
}

// CountDatagrams returns the number of datagrams that TakeDatagrams would return.
func (w *Worker) CountDatagrams() int { return len(w.output.datagrams) }

// TakeDatagrams returns the datagrams of the runs since the last call, valid until the next RunCell. The caller sends
// them at now.
func (w *Worker) TakeDatagrams(now time.Duration) []transport.Datagram {
	if len(w.senders) > 0 {
		w.host.mutex.Lock()
		for _, r := range w.senders {
			r.cell.sendDelay = max(now-r.startedAt, 0)
		}
		w.host.mutex.Unlock()
		w.senders = w.senders[:0]
	}
	return w.output.take()
}
