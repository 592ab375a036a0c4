package centre_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/centre/scada"
)

func TestConnectionsOfOneMasterLockOutNoOther(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		const maxConnectionCount = 32
		listener := f.startServer(0)
		var observers []*master
		for range maxConnectionCount {
			observer, err := f.tryConnect(listener, observerAddress)
			require.NoError(f.t, err)
			observers = append(observers, observer)
		}
		_, err := f.tryConnect(listener, observerAddress)
		require.Error(f.t, err, "a connection above the limit")
		_, err = f.tryConnect(listener, operatorAddress)
		require.NoError(f.t, err, "the operating master's connection")
		observers[0].connection.Close()
		f.runFor(time.Second)
		_, err = f.tryConnect(listener, observerAddress)
		require.NoError(f.t, err, "a connection in place of a closed one")
	})
}

// exhaustedListener has no file descriptor for its first calls of Accept.
type exhaustedListener struct {
	net.Listener
	failureCount int
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if l.failureCount--; l.failureCount >= 0 {
		return nil, &net.OpError{Op: "accept", Err: syscall.EMFILE}
	}
	return l.Listener.Accept()
}

func TestScadaServerSurvivesALackOfFileDescriptors(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		ctx, cancel := context.WithCancel(f.t.Context())
		listener := &pipeListener{ctx, cancel, make(chan net.Conn, 1)}
		server := scada.New(scadaConfig, f.nodes[len(f.stations)].centre, time.Now, slog.New(slog.DiscardHandler))
		var running sync.WaitGroup
		running.Go(func() { assert.NoError(f.t, server.Serve(ctx, &exhaustedListener{listener, 3})) })
		defer running.Wait()
		defer cancel()
		f.runFor(time.Second)
		_, err := f.tryConnect(listener, operatorAddress)
		require.NoError(f.t, err)
	})
}
