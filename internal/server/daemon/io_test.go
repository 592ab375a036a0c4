package daemon

import (
	"bytes"
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

func openTestSocket(t *testing.T, address string) *udpSocket {
	t.Helper()
	socket, err := listenUDP(netip.MustParseAddrPort(address))
	if err != nil && address == "[::1]:0" {
		t.Skip("the host has no IPv6 loopback: ", err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.close() })
	require.NoError(t, socket.connection.SetReadDeadline(time.Now().Add(testTimeout)))
	return socket
}

func TestSocketDeliversBatchesAndSkipsRefusedDatagrams(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			sender, receiver := openTestSocket(t, address), openTestSocket(t, address)
			const refusedIndex = 5
			datagrams := make([]engine.Datagram, 2*batchDatagrams+3)
			for index := range datagrams {
				datagrams[index] = engine.Datagram{Address: receiver.getLocalAddress(), Payload: bytes.Repeat([]byte{byte(index)}, index*18)}
			}
			datagrams[refusedIndex].Payload = make([]byte, 1<<17)
			sender.sendDatagrams(datagrams)
			require.Equal(t, "send errors", sender.sendErrors.Load(), 1)

			next := 0
			require.NoError(t, receiver.receiveBatches(func(count int) bool {
				for index := range count {
					if next == refusedIndex {
						next++
					}
					from, payload := receiver.getDatagram(index)
					require.Equal(t, "source", from, sender.getLocalAddress())
					require.Equal(t, "payload", string(payload), string(datagrams[next].Payload))
					next++
				}
				return next < len(datagrams)
			}))
			require.Equal(t, "allocations per send", testing.AllocsPerRun(10, func() { sender.sendDatagrams(datagrams[:2]) }), 0)
		})
	}
}

func TestSocketCountsKernelDrops(t *testing.T) {
	socket := openTestSocket(t, "127.0.0.1:0")
	require.NoError(t, socket.connection.SetReadBuffer(1))
	require.WaitUntil(t, "the kernel drops a datagram", func() bool {
		socket.sendDatagrams([]engine.Datagram{{Address: socket.getLocalAddress(), Payload: make([]byte, 1200)}})
		drops, err := socket.readKernelDrops()
		require.NoError(t, err)
		return drops > 0
	})
}

func TestTimerExpiresRepeatedlyAndNeverEarly(t *testing.T) {
	timer, err := newWakeTimer()
	require.NoError(t, err)
	require.NoError(t, timer.file.SetReadDeadline(time.Now().Add(testTimeout)))
	var due time.Duration
	const expectedCount = 40
	count, done := 0, make(chan struct{})
	go func() {
		<-done
		_ = timer.close()
	}()
	_ = timer.waitForExpiries(func() { // It returns the error of the closed file.
		now := ReadSystemClock().Mono
		if now < due {
			t.Errorf("expiry %d came %v early", count, due-now)
		}
		timer.markExpired()
		if count++; count == expectedCount {
			close(done)
			return
		}
		// Every fourth time is in the past.
		due = now + time.Duration(count%4-1)*700*time.Microsecond
		timer.setExpiry(now, clock.Never)
		timer.setExpiry(now, now+time.Hour)
		timer.setExpiry(now, due)
	})
	require.Equal(t, "expiry count", count, expectedCount)
}

func TestLogQueueDropsLinesInsteadOfBlocking(t *testing.T) {
	reader, writer := io.Pipe()
	queue := newLogQueue(writer)
	const lineCount = 2 * logQueueLines
	for range lineCount {
		_, _ = queue.Write([]byte("\n"))
	}
	go func() {
		queue.close()
		<-queue.flushed
		writer.Close()
	}()
	written, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "written and dropped lines", len(written)+int(queue.droppedLines.Load()), lineCount)
}
