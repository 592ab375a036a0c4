package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/cellhost"
	"github.com/pelham-grid/gonogo/internal/station/node"
)

// wiredRelay is the part of an Engine that only a wired relay has. The engine is then the root node of a cellhost.Host.
type wiredRelay struct {
	node *node.Node
	// worker runs the cells in Advance. It is nil with hasOwnWorkers.
	worker        *cellhost.Worker
	hasOwnWorkers bool
	seed          uint64
	receiveDelay  time.Duration
	datagrams     []Datagram
}

// GetCellHost returns the cells that the caller must run because of Config.HasCellWorkers, or nil. The caller passes
// datagrams to the Host in place of Receive, and calls Advance when it has root input.
func (e *Engine) GetCellHost() *cellhost.Host {
	if !e.wired.hasOwnWorkers {
		return nil
	}
	return e.node.Cells
}

func (w *wiredRelay) startCells(now clock.Now) {
	if w.node.Cells != nil || !w.node.Self.RelayOnly {
		return
	}
	w.node.Cells = cellhost.New(now, cellhost.Config{
		Self: w.node.Self, Fleet: w.node.Fleet, Sessions: w.node.Sessions, Clocks: &w.node.Clocks, Seed: w.seed, MaxClockError: w.node.MaxClockError, ToMono: w.node.ToMono,
	})
	if !w.hasOwnWorkers {
		w.worker = w.node.Cells.NewWorker()
	}
}

// replaceKeys gives the sessions, and with them the cells, the new fleet and key. It returns the peers whose sessions were dropped.
func (w *wiredRelay) replaceKeys(now clock.Now, key fleet.PrivateKey) (rekeyed []fleet.StationID) {
	if w.node.Cells == nil {
		return w.node.Sessions.SetFleet(w.node.Fleet, key)
	}
	return w.node.Cells.SetFleet(now, w.node.Self, w.node.Fleet, key)
}

// takeCellOutput handles the frames for the station itself, and the clock samples that the cells have taken.
func (e *Engine) takeCellOutput(now clock.Now) {
	w := &e.wired
	if w.node.Cells == nil {
		return
	}
	e.wired.runCells(now)
	for delivery, delay := range w.node.Cells.TakeRootInput(now) {
		e.node.Network.SetReceiveDelay(delay)
		e.node.Network.Accept(now, delivery)
		e.handleInput(now)
	}
	e.handleInput(now)
}

func (w *wiredRelay) runCells(now clock.Now) {
	for worker := w.worker; worker != nil && worker.RunCell(now); {
	}
}

// advanceCells passes the station's own datagrams through the Host, and adds those of the cells.
func (w *wiredRelay) advanceCells(now clock.Now, output *Output) {
	if w.node.Cells == nil {
		return
	}
	output.Datagrams = w.node.Cells.RouteRootOutput(now, output.Datagrams)
	if w.worker != nil {
		w.runCells(now)
		w.datagrams = append(append(w.datagrams[:0], output.Datagrams...), w.worker.TakeDatagrams(now.Mono)...)
		output.Datagrams, output.WakeAt = w.datagrams, min(output.WakeAt, w.node.Cells.GetWakeTime())
	}
	if w.node.Cells.HasRootInput() {
		output.WakeAt = now.Mono
	}
}
