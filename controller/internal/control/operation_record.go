package control

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// The record of an operation keeps the next process from repeating its commands. A disk that fails after commit_at must not cost the
// commands, so they wait for the record only for a while. A process that starts later than that, and finds no recordToken, asks the station what the record would say.

// minRecordWait is the least time after an execute for which its commands wait for an unsaved record. The window has that much to spare.
const minRecordWait = commandMargin

// adoptionPollInterval is short, since the first votes wait for the first review, and that for adoptUnrecordedOperations.
const adoptionPollInterval = 2 * time.Millisecond

// stationWaitTime spares the equipment any write after an ordinary restart, and separates the repeats of one.
const stationWaitTime = 500 * time.Millisecond

// saveOperationRecord returns nil once the record is on disk, or an error after the time that the plan has for it, plus minRecordWait.
func (c *controller) saveOperationRecord(window context.Context) error {
	ctx, cancel := context.WithTimeout(window, minRecordWait+2*c.file.writeTimes.GetConfirmedLatest(0))
	defer cancel()
	for {
		if err := c.file.save(ctx); err == nil {
			return nil
		} else if sleep(ctx, readBackInterval) != nil {
			c.recordToken.remove()
			return err
		}
	}
}

// endUnrecordedPulses ends every pulse of the reserved devices, if the previous process may have started one with no record and the
// station has not said which within stationWaitTime. The end of a pulse moves nothing. No write follows the return of stop.
func (c *controller) endUnrecordedPulses(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var ends sync.WaitGroup
	for name, device := range c.switchgear.devices {
		if holderID := c.interlocks.GetHolder(name); holderID == "" || c.file.hasOperation(holderID) || c.recordToken.isPresent() {
			continue
		}
		for _, position := range device.ListPulsedPositions() {
			ends.Go(func() {
				// A gateway may still hold the command.
				for endAt, hasEnded := time.Now().Add(maxCommandDelay), false; !hasEnded && sleep(ctx, stationWaitTime) == nil; {
					hasEnded = time.Now().After(endAt)
					if err := device.ResetOutput(ctx, equipment.Priority{IsAfterCommit: true}, position, "", func() error { return nil }); err != nil {
						hasEnded = false
					}
				}
			})
		}
	}
	return func() {
		cancel()
		ends.Wait()
	}
}

// endRecoveredPulses ends the pulses of a GO with no result that the station recovers after rebuildState. Both have lost their
// record of its commands, so no operation covers it.
func (c *controller) endRecoveredPulses(ctx context.Context, decision client.Decision, logger *slog.Logger) {
	mayHaveCommanded := decision.Outcome == client.OutcomeGo && !decision.Test && decision.Result == "" && decision.Execution != client.ExecutionMissed
	if !mayHaveCommanded || decision.Reason != client.ReasonRecovered || !decision.CreatedAt.Before(c.file.getSnapshot().RebuiltAt) {
		return
	}
	if _, hasStarted := c.recoveredIDs.LoadOrStore(decision.ID, true); hasStarted {
		return
	}
	action, _ := c.switchgear.findAction(decision.ID, decision.Action) // An unknown action has no equipment.
	for name, target := range action.Set {
		device := &deviceOperation{Device: c.switchgear.devices[name], name: name, target: target, isOutputSet: true, mayArriveUntil: time.Now().Add(maxCommandDelay)}
		c.tasks.Go(func() error {
			for isStopped := false; device.isPulsing() && !isStopped; isStopped = sleep(ctx, retryInterval) != nil {
				c.waitForOtherWindows(ctx, []string{name}, maxReadBackDeferral)
				if err := c.endCommand(ctx, device, equipment.Priority{}, ""); err != nil {
					logger.Warn("cannot end the pulse", "equipment", name, "error", err)
				}
			}
			return nil
		})
	}
}

// adoptUnrecordedOperations treats as interrupted each execute that the previous process may have obeyed with no record.
// It must precede the stream, which would repeat that execute, and returns the state for the stream.
func (c *controller) adoptUnrecordedOperations(ctx context.Context, stream client.StreamState) (client.StreamState, error) {
	if c.recordToken.isPresent() {
		return stream, ctx.Err()
	}
	stream.HandledExecutes = maps.Collect(maps.All(stream.HandledExecutes))
	holderIDs := c.interlocks.ListHolders()
	holders := make([]client.Decision, len(holderIDs))
	var requests sync.WaitGroup
	for index, id := range holderIDs {
		requests.Go(func() {
			// A decision that the station cannot describe has no execute either.
			holders[index], _ = repeatRequest(ctx, func() (client.Decision, error) { return c.station.Get(ctx, id, 0) })
		})
	}
	// The previous process had ended before this reading.
	stationClock, _ := repeatRequest(ctx, func() (client.ClockReading, error) { return c.station.ReadClock(ctx) })
	requests.Wait()
	mayLackRecord := false
	for _, holder := range holders {
		eventID := holder.ID + "." + string(client.EventExecute)
		_, isHandled := stream.HandledExecutes[eventID]
		if holder.Outcome == client.OutcomeRecovering && !isHandled {
			mayLackRecord = true
			c.recoveringIDs.Store(holder.ID, true)
		}
		wasDelivered := holder.Execution == client.ExecutionExecuted || holder.Execution == client.ExecutionUnknown
		openedAt := holder.ExecuteAt
		if holder.Execution == client.ExecutionUnknown {
			// The station may have lost the record of an earlier window.
			openedAt = openedAt.Add(-time.Duration(holder.MaxSkew))
		}
		isTooEarly := !stationClock.Time.IsZero() && stationClock.Time.Sub(openedAt) < minRecordWait
		if wasDelivered && !isHandled && !isTooEarly && holder.Result == "" {
			stream.HandledExecutes[eventID], mayLackRecord = time.Now(), true
			c.startOperation(ctx, client.Event{Type: eventInterrupted, Decision: holder}, func(*state) {})
		}
	}
	if !mayLackRecord && ctx.Err() == nil {
		c.recordToken.insert()
	}
	return stream, ctx.Err()
}
