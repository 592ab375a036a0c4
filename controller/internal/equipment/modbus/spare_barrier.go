package modbus

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// A unit whose reads all have one shape has no barrier among them. Its spare barrier reads one bit by another function.
// The value is unused, and an exception serves as well. The request is well formed, so a gateway passes it on.

// spareBarrierAttempts exceeds 1, so that one lost request does not leave a unit without a barrier.
const spareBarrierAttempts = 2

// registerReads adds the reads of the device to its unit.
func (d *driver) registerReads() {
	for _, span := range slices.Concat(d.listRanges(d.listConditions(true)), d.listRanges(d.listConditions(false))) {
		read := newRead(*d.settings.Unit, span)
		d.unit.configuredReads = append(d.unit.configuredReads, read)
		d.unit.openRequests.barriers = append(d.unit.openRequests.barriers, read)
	}
	for _, probe := range d.listProbes() {
		d.unit.configuredReads = append(d.unit.configuredReads, newRead(*d.settings.Unit, probe))
	}
}

// findSpareBarrier returns a barrier if all reads of the unit have one shape. Even a repeat of one read could take an old response.
// It is at address 0, since address 65535 plus its quantity could overflow in a device. It is a bit, since some registers clear when read.
func (u *unitState) findSpareBarrier() (barrier addressRange, isNeeded bool) {
	for _, read := range u.configuredReads {
		if !read.hasSameShape(u.configuredReads[0]) {
			return addressRange{}, false
		}
	}
	barrier = addressRange{config.Location{Table: config.TableDiscreteInput}, 1}
	if u.configuredReads[0].function == readFunctions[barrier.Table] {
		barrier.Table = config.TableCoil
	}
	return barrier, true
}

// testSpareBarrier sends barrier, which enters the unit's barriers if it is answered. It fails only if the test was inconclusive.
func (d *driver) testSpareBarrier(ctx context.Context, priority equipment.Priority, barrier, status addressRange) error {
	for range spareBarrierAttempts {
		probe := d.newProbe(priority, barrier)
		probe.onTimeout = func() {}
		_, err := d.connection.sendRepeatable(ctx, probe)
		if isResponseOfUnit(err) {
			break
		} else if errors.Is(err, errPreempted) {
			return fmt.Errorf("read %v: %w", barrier.Location, err)
		}
		// This response shows that the unit is alive, and ends its state of silence.
		if _, err := d.connection.sendRepeatable(ctx, d.newProbe(priority, status)); !isResponseOfUnit(err) {
			return fmt.Errorf("read %v: %w", status.Location, err)
		}
	}
	d.unit.isSpareBarrierTested.Store(true)
	return nil
}
