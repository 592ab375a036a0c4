package equipment

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/grid-x/modbus"
	"golang.org/x/sync/semaphore"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// idleTimeout closes a connection before a firewall or a restarted server can silently forget it.
const idleTimeout = 5 * time.Second

// modbusConnection sends one request at a time to one server, and connects on demand.
type modbusConnection struct {
	lock    *semaphore.Weighted
	handler *modbus.TCPClientHandler
}

func newModbusConnection(address string) *modbusConnection {
	handler := modbus.NewTCPClientHandler(address, modbus.WithDialer(dialWithoutLinger))
	handler.IdleTimeout = idleTimeout
	return &modbusConnection{lock: semaphore.NewWeighted(1), handler: handler}
}

// dialWithoutLinger makes Close discard unsent data. Otherwise the kernel would go on retransmitting a command
// that has timed out, and switch the device whenever the network returns.
func dialWithoutLinger(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if err := connection.(*net.TCPConn).SetLinger(0); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// sendRequest ends by the device's request timeout or the deadline of ctx. Nothing is sent after it has returned.
func (c *modbusConnection) sendRequest(ctx context.Context, device *config.Modbus, request func(context.Context, modbus.Client) ([]byte, error)) ([]byte, error) {
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.lock.Release(1)
	ctx, cancel := context.WithTimeout(ctx, device.RequestTimeout)
	defer cancel()
	if err := c.handler.Connect(ctx); err != nil {
		return nil, err
	}
	// The library applies ctx only to connecting.
	deadline, _ := ctx.Deadline()
	c.handler.SlaveID, c.handler.Timeout = byte(*device.Unit), time.Until(deadline)
	if c.handler.Timeout <= 0 {
		return nil, context.DeadlineExceeded
	}
	response, err := request(ctx, modbus.NewClient(c.handler))
	if err != nil {
		return nil, errors.Join(err, c.handler.Close())
	}
	return response, nil
}
