package modbus

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// maxRangeLength is the protocol's limit for one read of registers.
const maxRangeLength = 125

// readings holds the values that one check has read.
type readings map[config.Location]uint16

// addressRange is consecutive locations, which one request reads.
type addressRange struct {
	config.Location
	length uint16
}

// The interval after which a refused range is tried again doubles from minRangeRetryInterval to maxRangeRetryInterval.
const (
	minRangeRetryInterval = time.Second
	maxRangeRetryInterval = time.Minute
)

// rangeRefusal is the last refusal of a range whose single points the device has answered.
type rangeRefusal struct {
	refusedAt     time.Time
	retryInterval time.Duration
}

func (r addressRange) listPoints() (points []addressRange) {
	for offset := range r.length {
		points = append(points, addressRange{config.Location{Table: r.Table, Address: r.Address + offset}, 1})
	}
	return points
}

// listRanges returns the requests that read conditions in a window.
func (d *driver) listRanges(conditions []config.Condition) (ranges []addressRange) {
	for _, span := range mergeLocations(conditions) {
		if _, isRefused := d.refusedRanges.Load(span); isRefused {
			ranges = append(ranges, span.listPoints()...)
		} else {
			ranges = append(ranges, span)
		}
	}
	return ranges
}

// mergeLocations returns the fewest ranges that cover conditions and no other location.
func mergeLocations(conditions []config.Condition) (ranges []addressRange) {
	var locations []config.Location
	for _, condition := range conditions {
		locations = append(locations, condition.GetLocation())
	}
	slices.SortFunc(locations, func(a, b config.Location) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Address, b.Address))
	})
	for _, location := range slices.Compact(locations) {
		if index := len(ranges) - 1; index >= 0 {
			if last := &ranges[index]; last.Table == location.Table && last.Address+last.length == location.Address && last.length < maxRangeLength {
				last.length++
				continue
			}
		}
		ranges = append(ranges, addressRange{location, 1})
	}
	return ranges
}

func (d *driver) readConditions(ctx context.Context, priority equipment.Priority, conditions []config.Condition) (readings, error) {
	values := readings{}
	for _, span := range mergeLocations(conditions) {
		if err := d.readRangeOrPoints(ctx, priority, span, values); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// readRangeOrPoints reads the points of a refused range one at a time. A server in the wrong state refuses with the same codes, and the
// additional requests could overrun a window that is planned already. So a range counts as refused only if that repeats after its
// points have been answered, and only until a retry succeeds. A window has no time for either test, and a read with a PromoteAt,
// such as a vote's, has none for the retry.
func (d *driver) readRangeOrPoints(ctx context.Context, priority equipment.Priority, span addressRange, values readings) error {
	sendRead := func(span addressRange) error {
		if err := d.readRange(ctx, priority, span, values); err != nil {
			return fmt.Errorf("read %v: %w", span.Location, err)
		}
		return nil
	}
	stored, isRefused := d.refusedRanges.Load(span)
	refusal, _ := stored.(rangeRefusal)
	isBackground := priority.Urgency == equipment.UrgencyBackground
	triesRange := !isRefused || isBackground && priority.PromoteAt.IsZero() && time.Since(refusal.refusedAt) >= refusal.retryInterval
	if triesRange {
		err := sendRead(span)
		if err == nil {
			d.refusedRanges.Delete(span)
		}
		if span.length == 1 || !isIllegalRequest(err) {
			return err
		}
	}
	for _, point := range span.listPoints() {
		if err := sendRead(point); err != nil {
			return err
		}
	}
	if !triesRange || !isBackground {
		return nil
	}
	if !isRefused {
		if err := sendRead(span); !isIllegalRequest(err) {
			return err
		}
	}
	d.refusedRanges.Store(span, rangeRefusal{time.Now(), min(max(2*refusal.retryInterval, minRangeRetryInterval), maxRangeRetryInterval)})
	return nil
}

func (d *driver) readRange(ctx context.Context, priority equipment.Priority, span addressRange, values readings) error {
	read := d.newRequest(priority, newRead(*d.settings.Unit, span), d.times.GetReadTimes(span))
	read.recordTime = func(sample time.Duration) { d.times.RecordRead(span, sample) }
	startedAt := time.Now()
	response, err := d.connection.sendRepeatable(ctx, read)
	if getException(err) == exceptionBusy && ctx.Err() == nil {
		d.times.RecordBusyReadTimeout(startedAt)
		d.probeIdleDevice(ctx, priority)
	}
	if err != nil {
		return err
	}
	values.addResponse(span, response)
	return nil
}

// probeIdleDevice must follow a read that was refused as busy. If d is travelling, only a read of another device shows whether that
// keeps the whole server busy.
func (d *driver) probeIdleDevice(ctx context.Context, priority equipment.Priority) {
	isIdle := func(other *driver) bool {
		return other.isGapMeasured.Load() && !other.unit.IsSilent.Load() && !other.times.IsTravelling()
	}
	// A device of the same unit is refused whether the unit or the whole server is busy.
	index := slices.IndexFunc(d.connection.drivers, func(other *driver) bool { return other.unit == d.unit && isIdle(other) })
	if index < 0 {
		index = slices.IndexFunc(d.connection.drivers, isIdle)
	}
	if index < 0 || !d.times.IsTravelling() {
		return
	}
	idle, startedAt := d.connection.drivers[index], time.Now()
	priority.PromoteAt = time.Time{}
	if _, err := d.connection.sendRepeatable(ctx, idle.newProbe(priority, idle.listRanges(idle.listConditions(false))[0])); getException(err) == exceptionBusy && ctx.Err() == nil {
		idle.times.RecordBusyReadTimeout(startedAt)
	}
}

func (r readings) addResponse(span addressRange, response frame) {
	data := response.data[1:]
	for offset := range span.length {
		location := config.Location{Table: span.Table, Address: span.Address + offset}
		if span.Table.IsBit() {
			r[location] = uint16(data[offset/8] >> (offset % 8) & 1)
		} else {
			r[location] = binary.BigEndian.Uint16(data[2*offset:])
		}
	}
}

func (r readings) meetsCondition(condition config.Condition) bool {
	return condition.IsMetBy(r[condition.GetLocation()])
}

func (r readings) findUnmetCondition(conditions []config.Condition) *config.Condition {
	for _, condition := range conditions {
		if !r.meetsCondition(condition) {
			return &condition
		}
	}
	return nil
}
