package proxy

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	testLinkDelay = 20 * time.Millisecond
	testTimeout   = 20 * time.Second
)

// testNetwork is a world's proxies, with a socket in place of each station.
type testNetwork struct {
	world     *scenario.World
	placement *Placement
	proxies   []*Proxy
	sockets   []*net.UDPConn
}

func newTestWorld(t testing.TB, stationCount, towerCount int, overrides ...string) *scenario.World {
	t.Helper()
	text := fmt.Sprintf(`
duration: 1s
fleet:
  stations: %d
  towers: %d
  tower_rate: 1Gbit
  links: [{class: fiber, share: 1, delay: %v, jitter: 0s, rate: 100Mbit}]
network: {loss: 0}
load: {rate: 1, group_size: {min: 2, max: 2}}`, stationCount, towerCount, testLinkDelay)
	parsed, err := scenario.Parse([]byte(text), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return parsed.Expand()
}

func startTestNetwork(t testing.TB, world *scenario.World, hostCount, workerCount int) *testNetwork {
	t.Helper()
	placement, err := NewPlacement(world, hostCount, 0)
	if err != nil {
		t.Fatal(err)
	}
	lease, port, err := leasePrivatePort()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { lease.Close() })
	config := Config{World: world, Placement: placement, RunID: 7, WorkerCount: workerCount}
	for host := range hostCount {
		config.HostAddresses = append(config.HostAddresses, netip.AddrPortFrom(newLoopbackAddress(200, host), port))
	}
	network := &testNetwork{world: world, placement: placement}
	for config.HostIndex = range hostCount {
		p, err := Start(config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(p.Close)
		network.proxies = append(network.proxies, p)
	}
	for station := range world.Stations {
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(network.getProxy(station).GetPrivateAddress(station)))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		network.sockets = append(network.sockets, socket)
	}
	return network
}

func (n *testNetwork) getProxy(link int) *Proxy {
	return n.proxies[n.proxies[0].getStationHost(link)]
}

func (n *testNetwork) send(t testing.TB, sender, receiver int, payload []byte) {
	if _, err := n.sockets[sender].WriteToUDPAddrPort(payload, n.getProxy(sender).GetPublicAddress(receiver)); err != nil {
		t.Error(err)
	}
}

func (n *testNetwork) receive(t testing.TB, receiver int) ([]byte, netip.AddrPort) {
	t.Helper()
	buffer := make([]byte, 2000)
	_ = n.sockets[receiver].SetReadDeadline(time.Now().Add(testTimeout))
	byteCount, source, err := n.sockets[receiver].ReadFromUDPAddrPort(buffer)
	if err != nil {
		t.Fatalf("station %d: %v", receiver, err)
	}
	return buffer[:byteCount], source
}

func waitForCounters(t *testing.T, p *Proxy, isExpected func(Counters) bool) Counters {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(5 * time.Millisecond) {
		counters, err := p.ReadCounters()
		if err != nil {
			t.Fatal(err)
		}
		if isExpected(counters) {
			return counters
		}
		if time.Now().After(deadline) {
			t.Fatalf("unexpected counters: %+v", counters)
		}
	}
}

func TestEveryPairIsForwardedFromThePublicAddressAfterTheModelledDelay(t *testing.T) {
	testutil.SkipIfShort(t)
	const stationCount = 12
	for _, hostCount := range []int{1, 2, 3, 6, 12} {
		t.Run(fmt.Sprint(hostCount, " hosts"), func(t *testing.T) {
			network := startTestNetwork(t, newTestWorld(t, stationCount, 3), hostCount, 2)
			for receiver := range stationCount {
				sentAt := time.Now()
				for sender := range stationCount {
					network.send(t, sender, receiver, bytes.Repeat([]byte{byte(sender)}, linkmodel.MaxPayloadBytes-100*sender))
				}
				senders := map[int]bool{}
				for range stationCount {
					payload, source := network.receive(t, receiver)
					sender := int(payload[0])
					senders[sender] = true
					if !bytes.Equal(payload, bytes.Repeat(payload[:1], linkmodel.MaxPayloadBytes-100*sender)) {
						t.Errorf("payload from %d changed", sender)
					}
					if expected := network.getProxy(receiver).GetPublicAddress(sender); source != expected {
						t.Errorf("source is %v, expected %v", source, expected)
					}
					if elapsed := time.Since(sentAt); hostCount == 1 && elapsed < 2*testLinkDelay {
						t.Errorf("arrived after %v, expected at least %v", elapsed, 2*testLinkDelay)
					}
				}
				if len(senders) != stationCount {
					t.Errorf("station %d heard %d senders, expected %d", receiver, len(senders), stationCount)
				}
			}
		})
	}
}

func TestTowerQueueIsSharedAcrossHosts(t *testing.T) {
	// Each datagram occupies the tower for 82 ms, so the 12 need 986 ms, and 82 ms if each host had its own queue.
	network := startTestNetwork(t, newTestWorld(t, 12, 1, "fleet.tower_rate=100kbit", "fleet.queue=5s"), 12, 1)
	sentAt := time.Now()
	for sender := range 12 {
		network.send(t, sender, (sender+1)%12, make([]byte, 1000))
	}
	for receiver := range 12 {
		network.receive(t, receiver)
	}
	if elapsed := time.Since(sentAt); elapsed < 900*time.Millisecond {
		t.Errorf("all arrived after %v, expected at least 900ms", elapsed)
	}
}

func TestDropsAreCountedByCause(t *testing.T) {
	network := startTestNetwork(t, newTestWorld(t, 4, 2), 1, 2)
	p := network.proxies[0]
	dark, lit := network.world.Towers[0].Stations, network.world.Towers[1].Stations
	p.GetNetwork().AddFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultTowerOutage, For: 2 * clockOrigin}, Towers: []int{0}})
	network.send(t, dark[0], lit[0], []byte("up"))
	network.send(t, lit[0], dark[0], []byte("down"))
	network.send(t, lit[0], lit[1], make([]byte, linkmodel.MaxPayloadBytes+1))
	network.send(t, lit[0], len(network.sockets), []byte("no such station"))
	if _, err := p.privatePortLease.WriteToUDPAddrPort([]byte("unknown sender"), p.GetPublicAddress(lit[1])); err != nil {
		t.Fatal(err)
	}
	network.send(t, lit[0], lit[1], []byte("delivered"))
	if payload, _ := network.receive(t, lit[1]); string(payload) != "delivered" {
		t.Errorf("received %q", payload)
	}
	waitForCounters(t, p, func(c Counters) bool {
		return c.Model.Drops[linkmodel.DropTowerOutage] == 2 && c.Model.Drops[linkmodel.DropOversize] == 1 &&
			c.Foreign == 2 && c.Forwarded == 1 && c.GetMachineDrops() == 0
	})
}

func TestDuplicatesAreDelivered(t *testing.T) {
	network := startTestNetwork(t, newTestWorld(t, 2, 1, "network.duplicate=1"), 1, 1)
	network.send(t, 0, 1, []byte("twice"))
	for range 2 {
		if payload, _ := network.receive(t, 1); string(payload) != "twice" {
			t.Errorf("received %q", payload)
		}
	}
}

func TestFullStationBufferCountsAsKernelDropAfterTheStationExits(t *testing.T) {
	network := startTestNetwork(t, newTestWorld(t, 2, 1), 1, 1)
	if err := network.sockets[1].SetReadBuffer(1); err != nil {
		t.Fatal(err)
	}
	for range 50 {
		network.send(t, 0, 1, make([]byte, 1000))
	}
	hasDrops := func(c Counters) bool { return c.Forwarded == 50 && c.KernelDrops >= 40 }
	waitForCounters(t, network.proxies[0], hasDrops)
	network.sockets[1].Close()
	waitForCounters(t, network.proxies[0], hasDrops)
}

// BenchmarkForwarding offers 250,000 datagrams a second for b.N ms, and reports the lateness that the
// proxy measured. Use -benchtime 5000x.
func BenchmarkForwarding(b *testing.B) {
	const stationCount, senderCount, datagramsPerMillisecond = 2000, 5, 250
	for _, workerCount := range []int{1, 2, 4, 8} {
		b.Run(fmt.Sprint(workerCount, " workers"), func(b *testing.B) {
			network := startTestNetwork(b, newTestWorld(b, stationCount, 50), 1, workerCount)
			for _, socket := range network.sockets {
				go func() {
					buffer := make([]byte, 100)
					for err := error(nil); err == nil; {
						_, _, err = socket.ReadFromUDPAddrPort(buffer)
					}
				}()
			}
			b.ResetTimer()
			startedAt := time.Now()
			var senders sync.WaitGroup
			for first := range senderCount {
				senders.Go(func() {
					payload := make([]byte, 40)
					for sequence := first; sequence < b.N*datagramsPerMillisecond; sequence += senderCount {
						time.Sleep(time.Duration(sequence/datagramsPerMillisecond)*time.Millisecond - time.Since(startedAt))
						binary.BigEndian.PutUint64(payload, uint64(sequence))
						network.send(b, sequence%stationCount, int(scenario.Hash(1, uint64(sequence))%stationCount), payload)
					}
				})
			}
			senders.Wait()
			elapsed := time.Since(startedAt)
			time.Sleep(10 * testLinkDelay)
			counters, _ := network.proxies[0].ReadCounters()
			b.ReportMetric(float64(counters.Forwarded)/elapsed.Seconds(), "datagrams/s")
			b.ReportMetric(float64(counters.TotalLateness.Microseconds())/float64(counters.Forwarded), "mean-late-µs")
			b.ReportMetric(float64(counters.MaxLateness.Microseconds()), "max-late-µs")
			b.ReportMetric(float64(counters.GetMachineDrops()), "machine-drops")
		})
	}
}
