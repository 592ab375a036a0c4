package daemon

import (
	"bytes"
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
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
			sentAt := time.Now()
			sender.sendDatagrams(datagrams)
			require.EqualValues(t, 1, sender.sendErrors.Load(), "send errors")

			next := 0
			require.NoError(t, receiver.receiveBatches(func(count int) bool {
				for index := range count {
					if next == refusedIndex {
						next++
					}
					datagram := receiver.getDatagram(index)
					from, payload := datagram.Source, datagram.Payload
					require.Equal(t, sender.getLocalAddress(), from, "source")
					require.Equal(t, string(datagrams[next].Payload), string(payload), "payload")
					require.WithinRange(t, datagram.QueuedAt, sentAt.Add(-time.Second), time.Now(), "the kernel's timestamp")
					next++
				}
				return next < len(datagrams)
			}))
			require.Zero(t, testing.AllocsPerRun(10, func() { sender.sendDatagrams(datagrams[:2]) }), "allocations per send")
		})
	}
}

func TestSocketCountsKernelDrops(t *testing.T) {
	socket := openTestSocket(t, "127.0.0.1:0")
	require.NoError(t, socket.connection.SetReadBuffer(1))
	testutil.WaitUntil(t, "the kernel drops a datagram", func() bool {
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
	count := 0
	defer timer.close()
	err = timer.waitForExpiries(func() (isDone bool) {
		now := ReadSystemClock().Mono
		if now < due {
			t.Errorf("expiry %d came %v early", count, due-now)
		}
		timer.markExpired()
		if count++; count == expectedCount {
			return true
		}
		// Every fourth time is in the past.
		due = now + time.Duration(count%4-1)*700*time.Microsecond
		timer.setExpiry(now, clock.Never)
		timer.setExpiry(now, now+time.Hour)
		timer.setExpiry(now, due)
		return false
	})
	require.NoError(t, err)
	require.Equal(t, expectedCount, count, "expiry count")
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
	require.Equal(t, lineCount, len(written)+int(queue.droppedLines.Load()), "written and dropped lines")
}
