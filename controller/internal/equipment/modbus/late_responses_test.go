package modbus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// serialGateway is a unit that answers in order, behind a gateway that gives each response the ID of the latest request.
// The value of a register is its address.
type serialGateway struct {
	net.Conn
	transaction uint16
	// pending has the responses that have yet to be read, and freeAt is the time of the last.
	pending  []delayedResponse
	freeAt   time.Time
	deadline time.Time
	// timeoutAt is when the client gives the request up, unless it is zero.
	timeoutAt time.Time
	unread    bytes.Buffer
}

type delayedResponse struct {
	pdu     []byte
	readyAt time.Time
}

func (g *serialGateway) SetReadDeadline(deadline time.Time) error {
	g.deadline = deadline
	return nil
}

func (g *serialGateway) Read(buffer []byte) (int, error) {
	if g.unread.Len() == 0 {
		limit, err := g.timeoutAt, net.ErrClosed
		if limit.IsZero() {
			limit, err = g.deadline, os.ErrDeadlineExceeded
		}
		if len(g.pending) == 0 || g.pending[0].readyAt.After(limit) {
			time.Sleep(time.Until(limit))
			return 0, err
		}
		time.Sleep(time.Until(g.pending[0].readyAt))
		g.unread.Write(append(binary.BigEndian.AppendUint16(nil, g.transaction), 0, 0, 0, byte(len(g.pending[0].pdu)+1), 1))
		g.unread.Write(g.pending[0].pdu)
		g.pending = g.pending[1:]
	}
	return g.unread.Read(buffer)
}

// exchangeMessages loses the request if serviceTime is 0. Responses that have arrived meanwhile are discarded with their connection.
func (g *serialGateway) exchangeMessages(open *openRequests, sent message, serviceTime time.Duration, acceptsRepeat bool) (frame, error) {
	const requestTimeout, quietTime = 500 * time.Millisecond, 90 * time.Millisecond
	for len(g.pending) > 0 && g.pending[0].readyAt.Before(time.Now()) {
		g.pending = g.pending[1:]
	}
	if g.transaction, g.timeoutAt = g.transaction+1, time.Now().Add(requestTimeout); serviceTime > 0 {
		g.freeAt = time.Now().Add(max(time.Until(g.freeAt), 0) + serviceTime)
		pdu := append([]byte{sent.function}, sent.encodeData()...)
		if !sent.isWrite() {
			pdu = binary.BigEndian.AppendUint16([]byte{sent.function, 2}, sent.address)
		}
		g.pending = append(g.pending, delayedResponse{pdu, g.freeAt})
	}
	return open.readResponse(g, sent, g.transaction, responseWait{quietTime, acceptsRepeat, func() { g.timeoutAt = time.Time{} }, false})
}

func TestResponseCountsOnlyForItsOwnRequest(t *testing.T) {
	const usualTime, requestCount = 20 * time.Millisecond, 60
	messages := []message{{1, 4, 0, 1}, {1, 4, 5, 1}, {1, 4, 9, 1}, {1, 6, 0, 1}, {1, 6, 0, 0}}
	for name, getServiceTime := range map[string]func(index int, random *rand.Rand) time.Duration{
		"one late response": func(index int, random *rand.Rand) time.Duration {
			return map[bool]time.Duration{true: time.Duration(501+random.IntN(3000)) * time.Millisecond, false: usualTime}[index == 3]
		},
		"two late responses in a row": func(index int, random *rand.Rand) time.Duration {
			return map[bool]time.Duration{true: time.Duration(501+random.IntN(400)) * time.Millisecond, false: usualTime}[index == 3 || index == 4]
		},
		"slow for a while": func(index int, _ *rand.Rand) time.Duration {
			return map[bool]time.Duration{true: 550 * time.Millisecond, false: usualTime}[index < 20]
		},
		"lost requests": func(index int, random *rand.Rand) time.Duration {
			return map[bool]time.Duration{true: 0, false: usualTime}[index < 40 && random.IntN(3) == 0]
		},
	} {
		for seed := range uint64(400) {
			synctest.Test(t, func(t *testing.T) {
				var gateway serialGateway
				var open openRequests
				hasBarrier := seed >= 200
				if hasBarrier {
					open.barriers = []message{{1, 3, 0, 1}}
				}
				random := rand.New(rand.NewPCG(seed, 0))
				for index, sent, err := 0, messages[0], error(nil); index < requestCount; index++ {
					if !errors.Is(err, errAmbiguousResponse) {
						sent = messages[random.IntN(len(messages))]
						time.Sleep(time.Duration(random.IntN(3)) * usualTime)
					}
					if barrier, isFound := open.findBarrier(sent); isFound {
						_, _ = gateway.exchangeMessages(&open, barrier, getServiceTime(index, random), true)
						err = errAmbiguousResponse
						continue
					}
					var response frame
					if response, err = gateway.exchangeMessages(&open, sent, getServiceTime(index, random), seed%2 == 0); err == nil && sent.isWrite() {
						require.Equal(t, sent.encodeData(), response.data, "%s, seed %d, request %d", name, seed, index)
					} else if err == nil {
						require.Equal(t, sent.address, binary.BigEndian.Uint16(response.data[1:]), "%s, seed %d, request %d", name, seed, index)
					}
				}
				if !hasBarrier {
					time.Sleep(maxResponseDelay + time.Millisecond)
					open.discardIfExpired()
				}
				require.Empty(t, open.messages, "%s, seed %d: open requests after the recovery", name, seed)
			})
		}
	}
}

func TestOnlyACheckWaitsForTheResponseToItsRepeat(t *testing.T) {
	const usualTime = 20 * time.Millisecond
	for _, acceptsRepeat := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var gateway serialGateway
			var open openRequests
			startedAt, read := time.Now(), message{1, 4, 0, 1}
			_, err := gateway.exchangeMessages(&open, read, 550*time.Millisecond, acceptsRepeat)
			require.Error(t, err)
			response, err := gateway.exchangeMessages(&open, read, usualTime, acceptsRepeat)
			require.NoError(t, err)
			require.Equal(t, acceptsRepeat, response.receivedAt.Sub(startedAt) == 550*time.Millisecond)
			time.Sleep(maxResponseDelay + time.Millisecond)
			_, err = gateway.exchangeMessages(&open, read, usualTime, acceptsRepeat)
			require.NoError(t, err)
			require.Empty(t, open.messages)
		})
	}
}

func FuzzFrameThatFitsARequestCanBeDecoded(f *testing.F) {
	f.Add([]byte{0, 1, 0, 0, 0, 5, 1, 4, 2, 0, 7}, byte(4), uint16(1))
	f.Add([]byte{0, 1, 0, 0, 0, 2, 1, 0x84}, byte(4), uint16(1))
	f.Fuzz(func(t *testing.T, content []byte, function byte, quantity uint16) {
		sent := message{1, 1 + function%6, 0, 1 + quantity%maxRangeLength}
		if received, err := readFrame(bytes.NewReader(content)); err == nil && sent.isExactResponse(received) && received.getError() == nil {
			require.Equal(t, sent.function, received.function)
			require.Greater(t, 8*len(received.data), int(sent.value)*map[bool]int{true: 0, false: 1}[sent.isWrite()])
		}
	})
}

func TestCheckDoesNotWaitForARequestThatALaterOneHasOvertaken(t *testing.T) {
	const usualTime = 20 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var gateway serialGateway
		var open openRequests
		read := message{1, 4, 0, 1}
		_, err := gateway.exchangeMessages(&open, read, 0, true)
		require.Error(t, err)
		startedAt := time.Now()
		for _, acceptsRepeat := range []bool{true, false} {
			_, err = gateway.exchangeMessages(&open, read, usualTime, acceptsRepeat)
			require.NoError(t, err)
		}
		require.Equal(t, 2*usualTime, time.Since(startedAt))
	})
}

// The gateway answers a read of register 0 with exception 0B, and passes the unit's response to it on to the next request.
func TestBarrierSeparatesAReadFromTheLateResponseToAnother(t *testing.T) {
	device, listener := startListener(t)
	d, reads := device.Driver.(*driver), make(chan message, 16)
	go func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		var latePDU []byte
		for request := make([]byte, requestBytes); ; {
			if _, err := io.ReadFull(connection, request); err != nil {
				return
			}
			read := message{request[6], request[7], binary.BigEndian.Uint16(request[8:]), 1}
			reads <- read
			pdus := [][]byte{latePDU, {read.function, 2, 0, byte(read.address)}}
			if latePDU = nil; read.address == 0 {
				latePDU, pdus[1] = pdus[1], []byte{read.function | exceptionFlag, byte(exceptionTargetSilent)}
			}
			for _, pdu := range pdus {
				if pdu != nil {
					_, _ = connection.Write(slices.Concat(request[:5], []byte{byte(len(pdu) + 1), read.unit}, pdu))
				}
			}
		}
	}()
	barrier, late, next := message{3, 3, 9, 1}, message{3, 4, 0, 1}, message{3, 4, 5, 1}
	for _, read := range []message{barrier, barrier, late, next} {
		request := d.newRequest(equipment.Priority{Urgency: equipment.UrgencyCheck}, read, &d.probeTimes)
		request.recordTime, request.timeout = d.probeTimes.AddSample, time.Minute
		if response, err := d.connection.sendRepeatable(t.Context(), request); read == late {
			require.Equal(t, exceptionTargetSilent, getException(err))
		} else {
			require.NoError(t, err)
			require.Equal(t, read.address, binary.BigEndian.Uint16(response.data[1:]))
		}
	}
	require.Len(t, reads, 5)
	require.Equal(t, []message{barrier, barrier, late, barrier, next}, []message{<-reads, <-reads, <-reads, <-reads, <-reads})
}

// countWrongValues returns in how many of seedCount runs a read has got the value of another. One response is late, and all later ones are uneven.
func countWrongValues(t *testing.T, seedCount uint64, firstRead message) (runCount int) {
	const usualTime, lateIndex, requestCount = 20 * time.Millisecond, 4, 30
	for seed := range seedCount {
		synctest.Test(t, func(*testing.T) {
			var gateway serialGateway
			var open openRequests
			random := rand.New(rand.NewPCG(seed, 0))
			for index, sent, err := 0, firstRead, error(nil); index < requestCount; index++ {
				serviceTime := usualTime
				if index >= lateIndex {
					serviceTime += time.Duration(random.IntN(200)+map[bool]int{true: 500}[index == lateIndex]) * time.Millisecond
				}
				if index > 0 && !errors.Is(err, errAmbiguousResponse) {
					sent = message{1, 4, uint16(random.IntN(2)), 1}
				}
				if barrier, isFound := open.findBarrier(sent); isFound {
					_, _ = gateway.exchangeMessages(&open, barrier, serviceTime, true)
					continue
				}
				var response frame
				if response, err = gateway.exchangeMessages(&open, sent, serviceTime, false); err == nil && binary.BigEndian.Uint16(response.data[1:]) != sent.address {
					runCount++
					return
				}
			}
		})
	}
	return runCount
}

func TestUnevenResponseTimesSwapNoValues(t *testing.T) {
	require.Zero(t, countWrongValues(t, 2000, message{1, 3, 0, 1}), "with a barrier")
	require.Zero(t, countWrongValues(t, 2000, message{1, 4, 0, 1}), "without a barrier")
}

// The gateway refuses a request while its unit has yet to answer an earlier one. The late response follows the next request.
func TestExceptionOfAGatewayClosesNoEarlierRequest(t *testing.T) {
	const vendorException = 0x4B
	for _, code := range []exception{exceptionBusy, exceptionPathUnavailable, exceptionTargetSilent, vendorException} {
		for _, refused := range []message{{1, 4, 0, 2}, {1, 3, 0, 1}} {
			synctest.Test(t, func(t *testing.T) {
				var gateway serialGateway
				var open openRequests
				_, err := gateway.exchangeMessages(&open, message{1, 4, 7, 1}, 1300*time.Millisecond, true)
				require.Error(t, err)
				gateway.pending = slices.Insert(gateway.pending, 0, delayedResponse{[]byte{4 | exceptionFlag, byte(code)}, time.Now()})
				_, _ = gateway.exchangeMessages(&open, refused, 0, true)
				time.Sleep(time.Until(gateway.freeAt) - time.Millisecond)
				if response, err := gateway.exchangeMessages(&open, message{1, 4, 5, 1}, 20*time.Millisecond, true); err == nil {
					require.Equal(t, []byte{2, 0, 5}, response.data, "%v after %v", code, refused)
				} else {
					require.ErrorIs(t, err, errAmbiguousResponse)
				}
			})
		}
	}
}

func TestRefusalOfAnEarlierWriteDoesNotCountForACommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		command := message{1, 5, 0, coilOn}
		open := openRequests{messages: []message{command}, expiresAt: time.Now().Add(time.Second)}
		gateway := serialGateway{timeoutAt: open.expiresAt, pending: []delayedResponse{{[]byte{5 | exceptionFlag, byte(exceptionBusy)}, time.Now()}}}
		_, err := open.readResponse(&gateway, command, 0, responseWait{acceptsRepeat: true, isCommand: true})
		require.ErrorIs(t, err, errAmbiguousResponse)
	})
}
