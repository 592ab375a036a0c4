package iec104

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

// commandScopes name the commands to which a refusal applies: all of one type, all at one point, or the one with that value.
type commandScopes struct{ typeID, point, value string }

// getScopes includes every key of command, so that a corrected command gets a new attempt.
func (d *driver) getScopes(command *config.ObjectCommand) commandScopes {
	typeID := fmt.Sprintf("%s %v", d.formatUnit(), asdu.TypeOf(buildObject(command, false)))
	point := fmt.Sprintf("%s at %d", typeID, command.GetObject().Address)
	return commandScopes{typeID, point, fmt.Sprintf("%s value %s pulse %q direct %t", point, command.Value, command.Pulse, command.IsDirect)}
}

var qualifiers = map[config.PulseLength]asdu.CommandQualifier{config.PulseShort: asdu.QualifierShortPulse, config.PulseLong: asdu.QualifierLongPulse}

func buildObject(command *config.ObjectCommand, isSelect bool) asdu.InformationObject {
	var timeTag asdu.Timestamp
	if command.HasTimeTag {
		timeTag = asdu.Now()
	}
	object, qualifier := command.GetObject(), qualifiers[command.Pulse]
	if object.Kind == config.KindSingleCommand {
		return asdu.SingleCommand{IOA: asdu.IOA(object.Address), Value: command.Value == config.On, Qualifier: qualifier, Select: isSelect, Time: timeTag}
	}
	state := asdu.DoubleOff
	if command.Value == config.On {
		state = asdu.DoubleOn
	}
	return asdu.DoubleCommand{IOA: asdu.IOA(object.Address), Value: state, Qualifier: qualifier, Select: isSelect, Time: timeTag}
}

// getIdentity returns the fields of a command that its confirmation must repeat, or nil for any other object.
// An outstation may put its own time in the time tag.
func getIdentity(object asdu.InformationObject) asdu.InformationObject {
	switch o := object.(type) {
	case asdu.SingleCommand:
		return asdu.SingleCommand{IOA: o.IOA, Value: o.Value, Select: o.Select}
	case asdu.DoubleCommand:
		return asdu.DoubleCommand{IOA: o.IOA, Value: o.Value, Select: o.Select}
	default:
		return nil
	}
}

func isSelect(object asdu.InformationObject) bool {
	single, _ := object.(asdu.SingleCommand)
	double, _ := object.(asdu.DoubleCommand)
	return single.Select || double.Select
}

// commandAttempt is when a command had the connection, in the window that ends at deadline.
type commandAttempt struct{ startedAt, deadline time.Time }

// negativeError is a negative confirmation.
type negativeError struct{ cause asdu.Cause }

func (e *negativeError) Error() string {
	if e.cause.IsUnknown() {
		return fmt.Sprintf("negative confirmation: %v", e.cause)
	}
	return "negative confirmation"
}

// selection is a select that was sent in the window that ends at deadline.
type selection struct {
	command  *config.ObjectCommand
	exchange *exchange
	deadline time.Time
	// execute is nil unless one has followed.
	execute *exchange
}

// findSelection returns the selection of the common address that may still hold. It spares that of a command which may be running.
func (d *driver) findSelection() (found selection, isFound bool) {
	found, isFound = d.interrogation.connection.selections[d.interrogation.commonAddress]
	if execute := found.execute; execute != nil {
		isFound = execute.isAnswered() && isRefusal(execute.response) || !execute.isAnswered() && time.Since(execute.sentAt) > equipment.MaxCommandDelay
	}
	return found, isFound
}

func (d *driver) getPoint(command *config.ObjectCommand) commandPoint {
	return commandPoint{d.interrogation.commonAddress, asdu.IOA(command.GetObject().Address)}
}

// SendCommand selects and executes with no other request between them, unless the select is confirmed late.
func (d *driver) SendCommand(ctx context.Context, position string, checkPermitted func() error) error {
	command, server := d.settings.Positions[position].Command, d.interrogation.connection
	deadline, _ := ctx.Deadline()
	queued := &equipment.QueuedRequest{Priority: equipment.Priority{Urgency: equipment.UrgencyCommand, DueAt: deadline}, Unit: d.interrogation.unit}
	if err := server.queue.AcquireTurn(ctx, queued); err != nil {
		return fmt.Errorf("%w: %w", equipment.ErrNotExecuted, err)
	}
	defer server.queue.ReleaseTurn(queued)
	// The outstation may have restarted since the check, so the caller repeats that on a new connection.
	link := server.getLink()
	if link == nil || !link.isSynchronized {
		return fmt.Errorf("%w: %w", equipment.ErrNotExecuted, errConnectionLost)
	}
	// The time of a command includes the wait for others only if the outstation has not terminated them, which would have measured that.
	if !d.firstAttempt.deadline.Equal(deadline) || deadline.IsZero() || server.times.Running.GetTerminationTime().After(d.firstAttempt.startedAt) {
		d.firstAttempt = commandAttempt{time.Now(), deadline}
	}
	server.times.Stalls.StartRequest(d.settings.RequestTimeout)
	defer func() { server.times.Stalls.EndRequest(queued.IsUnanswered) }()
	mayBeBusy := server.times.Running.MayBeBusy()
	_, maySelectionHold := d.findSelection()
	maySelectionHold = maySelectionHold && !command.IsDirect
	isExecuteSent, err := false, checkPermitted()
	if err == nil && !command.IsDirect {
		err = d.selectPoint(ctx, link, command, checkPermitted)
	}
	if err == nil {
		if err = d.executeCommand(ctx, link, position); err == nil {
			return nil
		}
		isExecuteSent = !errors.Is(err, errNotSent)
	}
	queued.IsUnanswered = errors.Is(err, context.DeadlineExceeded)
	if negative, isNegative := errors.AsType[*negativeError](err); isNegative {
		err = d.classifyRefusal(position, negative, mayBeBusy, maySelectionHold)
	} else if !isExecuteSent {
		err = fmt.Errorf("%w: %w", equipment.ErrNotExecuted, err)
	}
	step := "select"
	if isExecuteSent || command.IsDirect {
		step = "execute"
	}
	return fmt.Errorf("%s %v %s: %w", step, command.GetObject(), command.Value, err)
}

// selectPoint returns nil if the point of command is selected, and checkPermitted still passes.
func (d *driver) selectPoint(ctx context.Context, link *link, command *config.ObjectCommand, checkPermitted func() error) error {
	selections, commonAddress := d.interrogation.connection.selections, d.interrogation.commonAddress
	deadline, _ := ctx.Deadline()
	plannedTime := d.times.EstimateLoad(timing.Operation{Check: d.DescribeCheck(true), HasCommand: true}).CommandTime
	timeout := max(d.settings.RequestTimeout, plannedTime+plannedTime/2)
	if earlier, isFound := d.findSelection(); isFound && earlier.execute == nil && earlier.command == command && earlier.deadline.Equal(deadline) {
		if earlier.exchange.link == link && earlier.exchange.isAnswered() && !isRefusal(earlier.exchange.response) {
			return nil
		}
		timeout = config.MaxRequestTimeout // The window has no time for a third attempt.
	}
	d.deselectPoint(ctx, link)
	started, err := d.startCommand(ctx, link, asdu.CauseActivation, command, true, func() {})
	if err != nil {
		return err
	}
	selections[commonAddress] = selection{command: command, exchange: started, deadline: deadline}
	if err := started.waitForConfirmation(ctx, timeout); err != nil {
		if started.isAnswered() {
			delete(selections, commonAddress)
		}
		return err
	}
	if err := checkPermitted(); err != nil {
		d.deselectPoint(context.WithoutCancel(ctx), link)
		return err
	}
	return nil
}

// deselectPoint ends a selection of the common address, which may make the outstation refuse a select. If that fails, the outstation's own timeout ends it.
func (d *driver) deselectPoint(ctx context.Context, link *link) {
	ctx, cancel := context.WithTimeout(ctx, d.settings.RequestTimeout)
	defer cancel()
	if earlier, isFound := d.findSelection(); isFound {
		if started, err := d.startCommand(ctx, link, asdu.CauseDeactivation, earlier.command, true, func() {}); err == nil {
			delete(d.interrogation.connection.selections, d.interrogation.commonAddress)
			_ = started.wait(ctx) // The next select shows the effect.
		}
	}
}

// executeCommand records the time of the confirmation, also if that follows its return.
func (d *driver) executeCommand(ctx context.Context, link *link, position string) error {
	startedAt, command, selections := d.firstAttempt.startedAt, d.settings.Positions[position].Command, d.interrogation.connection.selections
	started, err := d.startCommand(ctx, link, asdu.CauseActivation, command, false, func() {
		d.acknowledgedAt.Store(new(time.Now()))
		d.times.StartCommand(position, d.operateTimeout, true)
		if time.Since(startedAt) < equipment.MaxCommandDelay {
			d.times.RecordCommand(d.DescribeCheck(true), time.Since(startedAt))
		}
	})
	if err != nil {
		return err
	}
	if !command.IsDirect {
		selections[d.interrogation.commonAddress] = selection{command: command, execute: started}
	}
	err = started.waitForConfirmation(ctx, d.settings.RequestTimeout)
	// TCP may retransmit the execute only until the end of the window. No other request could pass it meanwhile.
	for errors.Is(err, context.DeadlineExceeded) && link.socket.HasUnacknowledgedData() {
		if ctx.Err() != nil {
			link.close()
			break
		}
		err = started.waitForConfirmation(ctx, repeatInterval)
	}
	link.mutex.Lock() // It keeps the confirmation from preceding StartCommand.
	defer link.mutex.Unlock()
	if heldTime := time.Since(startedAt); !started.isAnswered() {
		d.times.StartCommand(position, d.operateTimeout, false)
		time.AfterFunc(equipment.MaxCommandDelay-heldTime, func() {
			if !started.isAnswered() && errors.Is(err, context.DeadlineExceeded) {
				d.times.RecordCommand(d.DescribeCheck(true), min(heldTime, d.settings.RequestTimeout))
			}
		})
	}
	return err
}

// startCommand calls onAcceptance at a positive confirmation, before any later message is handled.
func (d *driver) startCommand(ctx context.Context, link *link, cause asdu.Cause, command *config.ObjectCommand, isSelect bool, onAcceptance func()) (*exchange, error) {
	object := buildObject(command, isSelect)
	request, confirmation := asdu.New(cause, d.interrogation.commonAddress, object), asdu.CauseActivationCon
	if cause == asdu.CauseDeactivation {
		confirmation = asdu.CauseDeactivationCon
	}
	return link.startExchange(ctx, d.getPoint(command), request, func(message *asdu.ASDU) bool {
		isLast := message.Type == request.Type && getIdentity(message.First()) == getIdentity(object) && (message.Cause == confirmation || message.Cause.IsUnknown())
		if isLast && !isRefusal(message) {
			onAcceptance()
		}
		return isLast
	})
}

// waitForConfirmation returns nil after a positive confirmation, and *negativeError after a negative one.
func (e *exchange) waitForConfirmation(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := e.wait(ctx)
	if err == nil && isRefusal(e.response) {
		return &negativeError{e.response.Cause}
	}
	return err
}

// classifyRefusal permits a repeat only if this controller may have caused the refusal, by another command or by an earlier select.
func (d *driver) classifyRefusal(position string, negative *negativeError, mayBeBusy, maySelectionHold bool) error {
	scopes := d.getScopes(d.settings.Positions[position].Command)
	scope := scopes.value
	switch {
	case negative.cause == asdu.CauseUnknownType:
		scope = scopes.typeID
	case negative.cause == asdu.CauseUnknownIOA:
		scope = scopes.point
	case negative.cause.IsUnknown():
	case d.times.IsInPosition(position):
		// Many outstations refuse a command for the present position.
		return &classifiedError{negative, equipment.ErrUnsupported}
	case maySelectionHold:
		return &classifiedError{negative, equipment.ErrNotExecuted}
	case mayBeBusy:
		d.times.RecordBusyRefusal()
		return &classifiedError{negative, equipment.ErrNotExecuted}
	}
	return &equipment.RefusalError{Scope: scope, Err: &classifiedError{negative, equipment.ErrUnsupported}}
}

// classifiedError has the text of its error, and also matches class.
type classifiedError struct {
	error
	class error
}

func (e *classifiedError) Unwrap() []error { return []error{e.error, e.class} }
