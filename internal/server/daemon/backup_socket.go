package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// backupPollInterval is how soon the backup socket follows its interface, which a modem deletes and creates as it reconnects.
const backupPollInterval = time.Second

var errNoBackupInterface = errors.New("the fleet file gives the station a backup link, but backup_interface is not set")

// backupBinding is what the backup socket is bound to. Its zero value stands for no socket.
type backupBinding struct {
	interfaceIndex uint32
	// interfaceAddress is the interface's IPv4 address, if it has one. A modem may get another without a new interface.
	interfaceAddress netip.Addr
	address          netip.AddrPort
}

// backupSocket is the UDP socket of the backup link. Binding the link's address would not select its interface, so it is
// bound to the device. Without that device the station runs on its primary link, and the backup counts as down.
type backupSocket struct {
	// mutex guards socket, which is nil while there is none.
	mutex  sync.Mutex
	socket *udpSocket

	// The fields below belong to the goroutine of maintainSocket.
	binding   backupBinding
	lastError string
	receiver  sync.WaitGroup
}

// backupSocketConfig is what a backupSocket needs of its node.
type backupSocketConfig struct {
	config  *Config
	primary *udpSocket
	getSelf func() *fleet.Station
	// receive reads from socket until it closes.
	receive func(socket *udpSocket) error
	// announceAddress follows each new socket.
	announceAddress func()
	logger          *slog.Logger
}

func (d *driver) announceBackupAddress() {
	// The only error is that the node is stopping.
	_ = d.callEngine(func(now clock.Now) error {
		d.engine.AnnounceBackupAddress(now)
		return nil
	})
}

func (b *backupSocket) sendDatagrams(datagrams []engine.Datagram) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.socket != nil {
		b.socket.sendDatagrams(datagrams)
	}
}

// maintainSocket keeps the socket bound as the fleet file and the host's interfaces require, until ctx ends.
func (b *backupSocket) maintainSocket(ctx context.Context, c backupSocketConfig) {
	defer b.replaceSocket(nil, backupBinding{})
	ticker := time.NewTicker(backupPollInterval)
	defer ticker.Stop()
	for {
		var message string
		if err := b.updateSocket(c); err != nil {
			message = err.Error()
		}
		if message != "" && message != b.lastError {
			c.logger.Warn("the backup link has no socket", "error", message)
		}
		b.lastError = message
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (b *backupSocket) updateSocket(c backupSocketConfig) error {
	binding, err := findBackupBinding(c.config, c.getSelf(), c.primary)
	if binding == b.binding {
		return err
	}
	b.replaceSocket(nil, backupBinding{})
	if binding == (backupBinding{}) {
		return err
	}
	socket, err := listenOnInterface(c.config.BackupInterface, binding.address, c.primary)
	if err != nil {
		return err
	}
	b.replaceSocket(socket, binding)
	c.logger.Info("the backup link has a socket", "interface", c.config.BackupInterface, "udp_address", socket.getLocalAddress())
	b.receiver.Go(func() {
		if err := c.receive(socket); err != nil && !errors.Is(err, net.ErrClosed) {
			c.logger.Error("the backup link cannot receive", "error", err)
		}
	})
	c.announceAddress()
	return nil
}

func (b *backupSocket) replaceSocket(socket *udpSocket, binding backupBinding) {
	b.mutex.Lock()
	previous := b.socket
	b.socket, b.binding = socket, binding
	b.mutex.Unlock()
	if previous != nil {
		_ = previous.close() // The descriptor is released even after an error.
		b.receiver.Wait()
	}
}

// findBackupBinding returns the zero value for a station without a backup link, and with an error.
func findBackupBinding(config *Config, self *fleet.Station, primary *udpSocket) (binding backupBinding, err error) {
	switch {
	case !self.HasBackup():
		return binding, nil
	case config.BackupInterface == "":
		return binding, errNoBackupInterface
	}
	err = controlSocket(primary.getBinding().raw, func(descriptor int) (err error) {
		binding.interfaceAddress = findInterfaceAddress(descriptor, config.BackupInterface)
		binding.interfaceIndex, err = findInterfaceIndex(descriptor, config.BackupInterface)
		return err
	})
	if err != nil {
		return backupBinding{}, fmt.Errorf("backup_interface %q: %w", config.BackupInterface, err)
	}
	switch declared := self.Backup.Address; {
	case config.BackupListenAddress != "":
		binding.address = netip.MustParseAddrPort(config.BackupListenAddress) // Config.validate has parsed it.
	case declared.Addr().IsLoopback():
		binding.address = declared
	case declared.IsValid():
		binding.address = netip.AddrPortFrom(netip.IPv4Unspecified(), declared.Port())
	default:
		binding.address = netip.AddrPortFrom(netip.IPv4Unspecified(), primary.getLocalAddress().Port())
	}
	return binding, nil
}

// findInterfaceAddress returns the zero value for an interface without an IPv4 address.
func findInterfaceAddress(descriptor int, name string) (address netip.Addr) {
	if request, err := unix.NewIfreq(name); err == nil && unix.IoctlIfreq(descriptor, unix.SIOCGIFADDR, request) == nil {
		bytes, _ := request.Inet4Addr() // After an error it is nil.
		address, _ = netip.AddrFromSlice(bytes)
	}
	return address
}

// listenOnInterface may share the port of primary. The kernel then prefers this socket for all that arrives on the interface.
// Both sockets allow the sharing only during the bind, so that no other process can join them.
func listenOnInterface(name string, address netip.AddrPort, primary *udpSocket) (*udpSocket, error) {
	setReuse := func(raw syscall.RawConn, value int) error {
		return controlSocket(raw, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, value)
		})
	}
	primaryRaw := primary.getBinding().raw
	listener := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		bindErr := controlSocket(raw, func(descriptor int) error { return unix.BindToDevice(descriptor, name) })
		return errors.Join(bindErr, setReuse(raw, 1), setReuse(primaryRaw, 1))
	}}
	socket, err := listenUDPWith(listener, address, fleet.Backup)
	if err = errors.Join(err, setReuse(primaryRaw, 0)); socket == nil {
		return nil, fmt.Errorf("backup_interface %q: %w", name, err)
	}
	if err = errors.Join(err, setReuse(socket.raw, 0)); err != nil {
		return nil, errors.Join(err, socket.close())
	}
	return socket, nil
}

func controlSocket(raw syscall.RawConn, control func(descriptor int) error) (err error) {
	controlErr := raw.Control(func(descriptor uintptr) { err = control(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// checkBackupInterface accepts an interface that is absent now.
func checkBackupInterface(config *Config, self *fleet.Station) error {
	switch {
	case self.HasBackup() && config.BackupInterface == "":
		return &fieldError{field: "backup_interface", cause: errNoBackupInterface}
	case !self.HasBackup() && config.BackupInterface != "":
		return newFieldError("backup_interface", "is %q, but the fleet file gives station %q no backup link", config.BackupInterface, self.Name)
	}
	return nil
}
