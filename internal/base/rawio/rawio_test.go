package rawio

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionTransfersMoreThanItsBuffersAndKeepsDeadlines(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	sender, receiver := WrapConnection(dialled), WrapConnection(accepted)

	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err = receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, receiver.SetReadDeadline(time.Time{}))
	require.NoError(t, sender.SetWriteDeadline(time.Now()))
	_, err = sender.Write([]byte("late"))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, sender.SetWriteDeadline(time.Time{}))

	sent := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent) // It cannot fail.
	go func() {
		_, _ = sender.Write(sent) // A failure shows in what arrives.
		sender.Close()
	}()
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.True(t, string(sent) == string(received), "equality of %d bytes sent and %d received", len(sent), len(received))
}

func TestFileCallsAgreeWithPackageOS(t *testing.T) {
	directory := t.TempDir()
	first, second := filepath.Join(directory, "first"), filepath.Join(directory, "second")
	file, err := os.Create(first)
	require.NoError(t, err)
	defer file.Close()
	_, err = WriteAt(file.Fd(), []byte("abc"), 2)
	require.NoError(t, err)
	require.NoError(t, SyncData(file.Fd()))
	buffer := make([]byte, 5)
	count, err := ReadAt(file.Fd(), buffer, 1)
	require.Equal(t, io.EOF, err)
	require.Equal(t, "\x00abc", string(buffer[:count]))

	require.ErrorIs(t, ExchangePaths(NewPath(first), NewPath(second)), os.ErrNotExist)
	require.NoError(t, os.WriteFile(second, nil, 0o600))
	require.NoError(t, ExchangePaths(NewPath(first), NewPath(second)))
	info, err := file.Stat()
	require.NoError(t, err)
	device, inode, err := ReadFileID(NewPath(second))
	require.NoError(t, err)
	require.Equal(t, [2]uint64{info.Sys().(*syscall.Stat_t).Dev, info.Sys().(*syscall.Stat_t).Ino}, [2]uint64{device, inode})
}
