package session

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func makeKey(id fleet.StationID) fleet.PrivateKey {
	return fleet.PrivateKey{1: byte(id), 2: byte(id >> 8), 3: 7}
}

func makeStations(count int) []fleet.Station {
	stations := make([]fleet.Station, count)
	for index := range stations {
		id := fleet.StationID(index + 1)
		stations[index] = fleet.Station{
			ID: id, Name: fmt.Sprint("s", id), PublicKey: makeKey(id).DerivePublicKey(),
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(id)),
		}
	}
	return stations
}

func makeFleet(t testing.TB, stations []fleet.Station) *fleet.Fleet {
	t.Helper()
	f, err := fleet.New(stations)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// testbed starts managers that share one fleet, one seeded random source and one clock.
type testbed struct {
	testing.TB
	fleet  *fleet.Fleet
	random *rand.ChaCha8
	now    time.Duration
}

func newTestbed(t testing.TB, stationCount int) *testbed {
	return &testbed{TB: t, fleet: makeFleet(t, makeStations(stationCount)), random: rand.NewChaCha8([32]byte{})}
}

func (b *testbed) start(id fleet.StationID) *Manager {
	b.Helper()
	m, err := New(id, makeKey(id), b.fleet, b.random)
	if err != nil {
		b.Fatal(err)
	}
	return m
}

func (b *testbed) decrypt(m *Manager, datagram []byte) Received {
	b.Helper()
	received, err := m.Decrypt(b.now, testAddress, datagram)
	if err != nil {
		b.Fatalf("Decrypt(%x): %v", datagram, err)
	}
	received.Reply, received.Payload = slices.Clone(received.Reply), slices.Clone(received.Payload)
	return received
}

func (b *testbed) expectRejected(m *Manager, datagram []byte) {
	b.Helper()
	if received, err := m.Decrypt(b.now, testAddress, datagram); err == nil {
		b.Fatalf("Decrypt(%x) = %+v, expected an error", datagram, received)
	}
}

func (b *testbed) initiate(from, to *Manager) []byte { return from.Initiate(b.now, to.keys.self, nil) }

func encryptText(from, to *Manager) []byte { return from.Encrypt(to.keys.self, nil, []byte("text")) }

func (b *testbed) send(from, to *Manager) Received {
	b.Helper()
	received := b.decrypt(to, encryptText(from, to))
	if received.Kind != KindTransport || received.Peer != from.keys.self || string(received.Payload) != "text" {
		b.Fatalf("received %+v", received)
	}
	return received
}

// exchangeHandshake returns what from received last, after a challenge if there was one.
func (b *testbed) exchangeHandshake(from, to *Manager) Received {
	b.Helper()
	received := b.decrypt(from, b.decrypt(to, b.initiate(from, to)).Reply)
	if received.Kind == KindReply {
		received = b.decrypt(from, b.decrypt(to, received.Reply).Reply)
	}
	return received
}

func (b *testbed) connect(from, to *Manager) {
	b.Helper()
	b.exchangeHandshake(from, to)
	b.send(from, to)
}

func connectPair(t testing.TB) (b *testbed, first, second *Manager) {
	b = newTestbed(t, 3)
	first, second = b.start(1), b.start(2)
	b.connect(first, second)
	return b, first, second
}

// testAddress is the source of every datagram in the tests that do not model addresses.
var testAddress = netip.MustParseAddrPort("[::1]:60000")
