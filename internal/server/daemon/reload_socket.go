package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SIGHUP has no reply, so a node also reloads at each connection to a Unix socket, and answers with the result. The socket
// is abstract and named by the process ID, so it depends on no disk, token or file that the reload may have changed.

// reloadTimeout is below systemd's timeout for ExecReload.
const reloadTimeout = time.Minute

type reloadResult struct {
	// Error is empty after a success.
	Error string `json:"error"`
}

func getReloadAddress(pid int) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: fmt.Sprint("@gonogo/reload/", pid)}
}

// ListenForReloads returns this process's Options.ReloadListener.
func ListenForReloads() (*net.UnixListener, error) {
	return net.ListenUnix("unix", getReloadAddress(os.Getpid()))
}

func readPeerCredentials(connection *net.UnixConn) (peer *unix.Ucred, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	return peer, errors.Join(controlErr, err)
}

// serveReloads runs until ctx ends.
func (r *reloader) serveReloads(ctx context.Context, listener *net.UnixListener, workers *sync.WaitGroup) {
	context.AfterFunc(ctx, func() { _ = listener.Close() }) // Closing only ends the loop.
	acceptReloads(listener, workers, func() error { return r.reloadAndWait(ctx) })
}

// acceptReloads runs reload for the users that may send SIGHUP, until listener is closed or its deadline passes.
func acceptReloads(listener *net.UnixListener, workers *sync.WaitGroup, reload func() error) {
	for {
		connection, err := listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) {
			return
		} else if err != nil {
			time.Sleep(time.Second) // The process is out of file descriptors or memory.
		} else if peer, err := readPeerCredentials(connection); err != nil || peer.Uid != 0 && int(peer.Uid) != os.Geteuid() {
			sendReloadResult(connection, errors.New("only root and the node's user may reload it"))
		} else {
			workers.Go(func() { sendReloadResult(connection, reload()) })
		}
	}
}

func sendReloadResult(connection *net.UnixConn, err error) {
	var result reloadResult
	if err != nil {
		result.Error = err.Error()
	}
	// The caller may have left. A result fits the socket's buffer, and the deadline covers one that does not.
	_ = errors.Join(connection.SetDeadline(time.Now().Add(time.Second)), json.NewEncoder(connection).Encode(result), connection.Close())
}

// RequestReload reloads the node with the process ID pid, and returns nil only if the node has applied every file.
func RequestReload(ctx context.Context, pid int) error {
	connection, err := dialReloadSocket(pid)
	if err != nil {
		// A revocation must still reach a node that has no socket.
		if signalErr := syscall.Kill(pid, syscall.SIGHUP); signalErr != nil {
			return fmt.Errorf("process %d was not reloaded: %w", pid, signalErr)
		}
		return fmt.Errorf("process %d got SIGHUP, but only its log has the result: %w", pid, err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })() // Closing only ends the read.
	var result reloadResult
	// The margin lets the node report its own timeout.
	if err := errors.Join(connection.SetDeadline(time.Now().Add(reloadTimeout+5*time.Second)), json.NewDecoder(connection).Decode(&result)); err != nil {
		return fmt.Errorf("process %d did not report the result of the reload: %w", pid, err)
	}
	if result.Error != "" {
		return fmt.Errorf("the reload failed: %s", result.Error)
	}
	return nil
}

func dialReloadSocket(pid int) (*net.UnixConn, error) {
	connection, err := net.DialUnix("unix", nil, getReloadAddress(pid))
	if err != nil {
		return nil, err
	}
	peer, err := readPeerCredentials(connection)
	if err == nil && int(peer.Pid) != pid {
		err = fmt.Errorf("%s belongs to process %d", getReloadAddress(pid), peer.Pid)
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}
