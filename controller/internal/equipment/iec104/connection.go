package iec104

import (
	"context"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

// Many outstations accept one connection, and keep a closed one until their t3 if its reset is lost. So a link on which a response is
// overdue stays open until another one has started, or until the outstation is reachable and has still not answered.

// maxOldResponseCount bounds the interrogations that synchronize a link, after an outstation has long accepted links and answered none.
const maxOldResponseCount = 32

// connection sends one request at a time to one server, and connects on demand.
type connection struct {
	times *timing.Connection
	queue equipment.RequestQueue
	// devicesByPoint is constant after AddDevices.
	devicesByPoint map[commandPoint]*timing.Device

	// The active request of queue owns the remaining fields.
	dialer *equipment.Dialer
	// link may be nil or closed.
	link *link
	// oldResponseCount is how many responses to earlier links the outstation may have queued for one interrogation: one for each link
	// since the last that was synchronized, or for that of an earlier process.
	oldResponseCount int
	// selections has the last select of each common address, unless it was refused or deactivated.
	selections map[asdu.CommonAddr]selection
}

type commandPoint struct {
	commonAddress asdu.CommonAddr
	address       asdu.IOA
}

func newConnection(dialer *equipment.Dialer) *connection {
	return &connection{
		times:  &timing.Connection{Address: dialer.Address, Running: timing.RunningCommands{IsSerialByDefault: true}},
		dialer: dialer, devicesByPoint: map[commandPoint]*timing.Device{}, selections: map[asdu.CommonAddr]selection{},
	}
}

// getLink returns nil unless the connection is open.
func (c *connection) getLink() *link {
	if c.link == nil || c.link.ctx.Err() != nil {
		return nil
	}
	return c.link
}

// replaceLink closes the present link only once a new one has started.
func (c *connection) replaceLink(ctx context.Context, priority equipment.Priority) error {
	socket, err := c.dialer.OpenSocket(ctx, priority)
	if err != nil {
		return err
	}
	started, err := startLink(ctx, socket, c.recordTermination)
	if err != nil {
		return err
	}
	if c.link != nil {
		c.link.close()
	}
	c.link, c.oldResponseCount = started, min(c.oldResponseCount+1, maxOldResponseCount)
	return nil
}

func (c *connection) recordTermination(message *asdu.ASDU) {
	if device := c.devicesByPoint[commandPoint{message.CommonAddr, message.First().Address()}]; device != nil {
		device.TerminateCommand(!message.Negative)
	}
}

// waitOrReconnect waits for the response to a request that may be repeated. It returns errConnectionLost after it has given up the
// link, which it tries once the outstation's TCP has not acknowledged the request for stallTime, or the response is timeout late.
func (c *connection) waitOrReconnect(ctx context.Context, priority equipment.Priority, open *exchange, stallTime, timeout time.Duration) error {
	var hasTriedNewLink bool
	for unacknowledgedAt := open.sentAt; ; {
		pollCtx, cancel := context.WithTimeout(ctx, max(time.Until(open.sentAt.Add(min(stallTime, timeout))), repeatInterval))
		err := open.wait(pollCtx)
		if cancel(); err == nil || ctx.Err() != nil || open.link.ctx.Err() != nil {
			return open.wait(ctx)
		}
		isUnacknowledged := open.link.socket.HasUnacknowledgedData()
		if isUnacknowledged {
			unacknowledgedAt = time.Now()
		}
		switch lateness := time.Since(unacknowledgedAt); {
		case isUnacknowledged && !hasTriedNewLink, lateness > timeout && !open.hasOutlastedNewLink:
			// A firewall may have lost the connection, and a new one would then work at once.
			hasTriedNewLink, open.hasOutlastedNewLink = true, !isUnacknowledged
			connectCtx, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(open.answered, cancel)
			err := c.replaceLink(connectCtx, priority)
			stop()
			if cancel(); err == nil {
				return errConnectionLost
			}
		case lateness > timeout && time.Since(open.sentAt) > 2*timeout:
			open.link.close()
		}
	}
}
