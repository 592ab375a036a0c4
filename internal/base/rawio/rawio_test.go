package rawio

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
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
