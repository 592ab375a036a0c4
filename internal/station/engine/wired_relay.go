package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/cellhost"
)

// wiredRelay is the part of an Engine that only a wired relay has. The engine is then the root node of a cellhost.Host.
type wiredRelay struct {
	// host is nil until the station is relay_only, and stays for the life of the process.
	host *cellhost.Host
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
	return e.wired.host
}

func (e *Engine) startCells(now clock.Now) {
	w := &e.wired
	if w.host != nil || !e.self.RelayOnly {
		return
	}
	w.host = cellhost.New(now, cellhost.Config{
		Self: e.self, Fleet: e.fleet, Sessions: e.sessions, Clocks: &e.clocks, Seed: w.seed, MaxClockError: e.settings.MaxClockError, ToMono: e.toMono,
	})
	if !w.hasOwnWorkers {
		w.worker = w.host.NewWorker()
	}
}

// replaceKeys gives the sessions, and with them the cells, the new fleet and key. It returns the peers whose sessions were dropped.
func (e *Engine) replaceKeys(now clock.Now, key fleet.PrivateKey) (rekeyed []fleet.StationID) {
	if e.wired.host == nil {
		return e.sessions.SetFleet(e.fleet, key)
	}
	return e.wired.host.SetFleet(now, e.self, e.fleet, key)
}

// takeCellOutput handles the frames for the station itself, and the clock samples that the cells have taken.
func (e *Engine) takeCellOutput(now clock.Now) {
	w := &e.wired
	if w.host == nil {
		return
	}
	e.runCells(now)
	for delivery, delay := range w.host.TakeRootInput(now) {
		e.network.SetReceiveDelay(delay)
		e.network.Accept(now, delivery)
		e.handleInput(now)
	}
	e.handleInput(now)
}

func (e *Engine) announcePause(now clock.Now) {
	if e.network.AnnouncePause(now); e.wired.host != nil {
		e.wired.host.AnnouncePause(now)
	}
}

func (e *Engine) runCells(now clock.Now) {
	for worker := e.wired.worker; worker != nil && worker.RunCell(now); {
	}
}

// advanceCells passes the station's own datagrams through the Host, and adds those of the cells.
func (e *Engine) advanceCells(now clock.Now, output *Output) {
	w := &e.wired
	if w.host == nil {
		return
	}
	output.Datagrams = w.host.RouteRootOutput(now, output.Datagrams)
	if w.worker != nil {
		e.runCells(now)
		w.datagrams = append(append(w.datagrams[:0], output.Datagrams...), w.worker.TakeDatagrams(now.Mono)...)
		output.Datagrams, output.WakeAt = w.datagrams, min(output.WakeAt, w.host.GetWakeTime())
	}
	if w.host.HasRootInput() {
		output.WakeAt = now.Mono
	}
}
