package modbus

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// A command follows the response to its check at once, and writes a point that no check reads. A rehearsal tries both with reads.

// testedGaps are the silences between a response and the next request that a rehearsal tries, in order.
var testedGaps = []time.Duration{0, 20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, maxTestedGap}

const (
	maxTestedGap = 200 * time.Millisecond
	// gapMarginDivisor adds a half to the shortest gap that has worked, which may have done so only just.
	gapMarginDivisor = 2
	// maxGapExcess is by how much a pair may exceed its gap before it is repeated, and the resolution of the result.
	maxGapExcess = 2 * time.Millisecond
	// maxGapAttempts bounds the pairs for one gap. That many refusals as busy show that it is too short, and not that other clients use the server.
	maxGapAttempts = 5
)

func (d *driver) Rehearse(ctx context.Context, priority equipment.Priority, position string) error {
	var needed *config.Command
	if command := d.settings.Positions[position].Command; command != nil && d.isOutputUnverified(command) {
		needed = command
	}
	spareBarrier, needsSpareBarrier := d.unit.findSpareBarrier()
	testsSpareBarrier := needsSpareBarrier && !d.unit.isSpareBarrierTested.Load()
	if needed == nil && d.isGapMeasured.Load() && !testsSpareBarrier {
		return d.checkPulsesClear()
	}
	probes, status := d.listProbes(), d.listRanges(d.listConditions(false))[0]
	refusals := map[config.Location]error{}
	recordResponse := func(probe addressRange, response frame, err error) error {
		switch {
		case getException(err) == exceptionIllegalAddress:
			refusals[probe.Location] = err
		case err == nil || isIllegalRequest(err): // A device need not support reads of its outputs.
			for name, position := range d.settings.Positions {
				if command := position.Command; err == nil && command != nil && command.Pulse > 0 && command.GetLocation() == probe.Location && d.showsOutput(command) {
					d.isPulseSet.LoadOrStore(name, holdsCommand(response, command))
				}
			}
			d.verifiedOutputs.Store(probe.Location, true)
		default:
			return fmt.Errorf("read %v: %w", probe.Location, err)
		}
		return nil
	}
	if !d.isGapMeasured.Load() {
		if needsSpareBarrier {
			// With no barrier, one ignored read would make the second of every pair of different reads ambiguous.
			probes = slices.Insert(probes, 0, status, status)
		}
		for len(probes) < 2 {
			probes = slices.Insert(probes, 0, status)
		}
		if err := d.measureGap(ctx, priority, [2]addressRange(probes), recordResponse); err != nil {
			return err
		}
		probes = probes[2:]
	}
	if testsSpareBarrier {
		if err := d.testSpareBarrier(ctx, priority, spareBarrier, status); err != nil {
			return err
		}
	}
	for _, probe := range probes {
		response, err := d.connection.sendRepeatable(ctx, d.newProbe(priority, probe))
		if err := recordResponse(probe, response, err); err != nil {
			return err
		}
	}
	if needed != nil && refusals[needed.GetLocation()] != nil {
		return fmt.Errorf("the command's %v does not exist, or needs write_only: %w", needed.GetLocation(), refusals[needed.GetLocation()])
	}
	return d.checkPulsesClear()
}

func (d *driver) isOutputUnverified(command *config.Command) bool {
	_, isVerified := d.verifiedOutputs.Load(command.GetLocation())
	return !isVerified && !command.IsWriteOnly
}

// listProbes returns a read of each unverified output.
func (d *driver) listProbes() (probes []addressRange) {
	for _, name := range slices.Sorted(maps.Keys(d.settings.Positions)) {
		if command := d.settings.Positions[name].Command; command != nil && d.isOutputUnverified(command) {
			if probe := (addressRange{command.GetLocation(), 1}); !slices.Contains(probes, probe) {
				probes = append(probes, probe)
			}
		}
	}
	return probes
}

// newProbe returns a read whose time enters no plan, since it may precede the next vote by long.
func (d *driver) newProbe(priority equipment.Priority, span addressRange) request {
	probe := d.newRequest(priority, newRead(*d.settings.Unit, span), &d.probeTimes)
	probe.recordTime = d.probeTimes.AddSample
	return probe
}

// measureGap sends pair with ever longer gaps, until the device answers the second read. It passes each final response to recordResponse.
func (d *driver) measureGap(ctx context.Context, priority equipment.Priority, pair [2]addressRange, recordResponse func(addressRange, frame, error) error) error {
	var secondErr error
	var closingCount int
	for _, gap := range testedGaps {
		// A vote has no time for a timeout at each gap that an earlier measurement has ruled out.
		if gap < time.Duration(d.sufficientGap.Load()) {
			continue
		}
		// The first read is no test, so it follows a silence that has worked, or the longest once a shorter one has failed.
		firstGap, successCount := time.Duration(0), 0
		if gap > 0 {
			firstGap = maxTestedGap
		}
		for attempt := 1; attempt <= maxGapAttempts; attempt++ {
			first, second := d.newProbe(priority, pair[0]), d.newProbe(priority, pair[1])
			if first.gap = max(first.gap, firstGap); d.unit.IsSilent.Load() {
				first.gap = maxTestedGap
			}
			// One closing may be a limit on the requests of a connection. A second follows from the gap, or from any reuse.
			if isClosedByServer(secondErr) {
				closingCount++
			}
			second.gap, second.hasLostConnection = gap, closingCount > 1
			first.successor = &successor{request: second}
			response, err := d.connection.sendRepeatable(ctx, first)
			if err := recordResponse(pair[0], response, err); err != nil {
				return err
			}
			if secondErr = recordResponse(pair[1], first.successor.response, first.successor.err); secondErr == nil {
				// Only the silence that there was has been seen to work.
				actualGap := first.successor.actualGap.Truncate(maxGapExcess)
				workingGap := actualGap + actualGap/gapMarginDivisor
				// A delay on the way to the device lengthens the silence unseen, so a device that needs one must answer twice.
				if successCount++; (actualGap > gap || gap > 0 && successCount == 1) && attempt < maxGapAttempts {
					firstGap = max(firstGap, min(workingGap, maxTestedGap))
					continue
				}
				d.times.SetRequestGap(workingGap)
				d.sufficientGap.Store(int64(gap))
				d.needsNewConnection.Store(second.hasLostConnection)
				d.isGapMeasured.Store(true)
				return nil
			}
			code := getException(secondErr)
			if ctx.Err() != nil || code != exceptionBusy && !isUnanswered(secondErr) {
				return secondErr
			}
			if isTimeout(secondErr) || code == exceptionTargetSilent {
				break
			}
		}
	}
	return fmt.Errorf("it answers no read that follows another: %w", secondErr)
}
