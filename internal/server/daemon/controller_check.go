package daemon

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/server/api"
)

// controllerCheck is what one call of the engine knows of the controllers.
type controllerCheck struct {
	assumed               api.ControllerState
	isPolled, isConfirmed bool
}

// updateControllerState starts a call of the engine. The caller holds the mutex.
func (d *driver) updateControllerState(now clock.Now) {
	state := d.hub.GetControllerState()
	d.controllers = controllerCheck{assumed: state}
	d.engine.SetControllerConnected(now, state.IsConnected)
	d.engine.SetApprovalRequired(state.HasInterlock)
	d.engine.SetApprovalGeneration(state.ApprovalGeneration)
}

// confirmController is the engine's check before a claim. It polls the sockets once in a call, and after the clock
// was read, so a controller that left before now never counts.
func (d *driver) confirmController() bool {
	if c := &d.controllers; !c.isPolled {
		c.isPolled, c.isConfirmed = true, d.hub.ConfirmController(c.assumed)
	}
	return d.controllers.isConfirmed
}
