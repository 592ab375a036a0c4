package iec104

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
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

// SendCommand selects and executes with no other request between them.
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
	if link == nil {
		return fmt.Errorf("%w: %w", equipment.ErrNotExecuted, errConnectionLost)
	}
	if !d.firstAttempt.deadline.Equal(deadline) || deadline.IsZero() {
		d.firstAttempt = commandAttempt{time.Now(), deadline}
	}
	server.times.Stalls.StartRequest(d.settings.RequestTimeout)
	defer func() { server.times.Stalls.EndRequest(queued.IsUnanswered) }()
	mayBeBusy := link.hasCommandInProgress()
	isExecuteSent, err := d.selectAndExecute(ctx, link, command, checkPermitted)
	if err == nil {
		// This includes the wait for the outstation's other commands, which later plans must allow for.
		d.times.RecordCommand(d.DescribeCheck(true), time.Since(d.firstAttempt.startedAt))
		return nil
	}
	queued.IsUnanswered = errors.Is(err, context.DeadlineExceeded)
	if negative, isNegative := errors.AsType[*negativeError](err); isNegative {
		err = d.classifyRefusal(position, negative, mayBeBusy && !isExecuteSent)
	} else if !isExecuteSent {
		err = fmt.Errorf("%w: %w", equipment.ErrNotExecuted, err)
	}
	step := "select"
	if isExecuteSent || command.IsDirect {
		step = "execute"
	}
	return fmt.Errorf("%s %v %s: %w", step, command.GetObject(), command.Value, err)
}

func (d *driver) selectAndExecute(ctx context.Context, link *link, command *config.ObjectCommand, checkPermitted func() error) (isExecuteSent bool, err error) {
	if err := checkPermitted(); err != nil {
		return false, err
	}
	if !command.IsDirect {
		if err := d.sendAndConfirm(ctx, link, asdu.CauseActivation, buildObject(command, true)); err != nil {
			return false, err
		}
		if err := checkPermitted(); err != nil {
			// If this fails, the outstation's own timeout ends the selection.
			_ = d.sendAndConfirm(context.WithoutCancel(ctx), link, asdu.CauseDeactivation, buildObject(command, true))
			return false, err
		}
	}
	execute := buildObject(command, false)
	link.recordCommand(commandPoint{d.interrogation.commonAddress, execute.Address()}, d.operateTimeout)
	err = d.sendAndConfirm(ctx, link, asdu.CauseActivation, execute)
	return !errors.Is(err, errNotSent), err
}

// sendAndConfirm returns nil after a positive confirmation, and *negativeError after a negative one.
func (d *driver) sendAndConfirm(ctx context.Context, link *link, cause asdu.Cause, object asdu.InformationObject) error {
	ctx, cancel := context.WithTimeout(ctx, d.settings.RequestTimeout)
	defer cancel()
	request, confirmation := asdu.New(cause, d.interrogation.commonAddress, object), asdu.CauseActivationCon
	if cause == asdu.CauseDeactivation {
		confirmation = asdu.CauseDeactivationCon
	}
	response, err := link.exchangeMessages(ctx, request, func(message *asdu.ASDU) bool {
		return message.Type == request.Type && getIdentity(message.First()) == getIdentity(object) && (message.Cause == confirmation || message.Cause.IsUnknown())
	})
	if err == nil && isRefusal(response) {
		return &negativeError{response.Cause}
	}
	return err
}

// classifyRefusal permits a repeat only of a select that met another command in progress, since many outstations run one at a time.
func (d *driver) classifyRefusal(position string, negative *negativeError, isSelectOfBusyOutstation bool) error {
	scopes := d.getScopes(d.settings.Positions[position].Command)
	scope, effect := scopes.value, equipment.ErrUnsupported
	switch lastPosition := d.lastPosition.Load(); {
	case negative.cause == asdu.CauseUnknownType:
		scope = scopes.typeID
	case negative.cause == asdu.CauseUnknownIOA:
		scope = scopes.point
	case negative.cause.IsUnknown():
	case lastPosition != nil && *lastPosition == position:
		// Many outstations refuse a command for the present position.
		return &classifiedError{negative, effect}
	case isSelectOfBusyOutstation:
		effect = equipment.ErrNotExecuted
	}
	return &equipment.RefusalError{Scope: scope, Err: &classifiedError{negative, effect}}
}

// classifiedError has the text of its error, and also matches class.
type classifiedError struct {
	error
	class error
}

func (e *classifiedError) Unwrap() []error { return []error{e.error, e.class} }
