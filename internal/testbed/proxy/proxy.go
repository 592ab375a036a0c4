// Package proxy runs the link model in real time on the UDP traffic of real station processes, on
// one host or many. It needs no privileges, and stations cannot tell it from a NAT.
//
// Every stage of a datagram is computed from modelled times, starting at the kernel's receive
// timestamp. The time that the proxy itself takes, also between hosts, is hidden inside the modelled
// delay, and what does not fit there is counted as lateness.
package proxy

import (
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	// A worker's iterations are a tick apart or more, which makes its system calls batches. Each wake-up interrupts a
	// station, so the tick grows by tickIntervalPerWorker, up to the longest sleep.
	minTickInterval, tickIntervalPerWorker = 500 * time.Microsecond, 150 * time.Microsecond
	maxSleepInterval                       = 2 * time.Millisecond
	maxReorderDelay                        = 10 * time.Millisecond
	// stationsPerWorker keeps a worker near 15,000 datagrams a second in a storm, which is about a fifth of a core.
	stationsPerWorker = 100
	// clockOrigin keeps modelled times positive for datagrams that are older than the proxy.
	clockOrigin = time.Hour
)

// Config describes one host's share of the network.
type Config struct {
	World     *scenario.World
	Placement *Placement
	HostIndex int
	// HostAddresses holds each host's address for traffic between hosts. It is unused with one host.
	HostAddresses []netip.AddrPort
	// RunID is the same on all hosts of a run. Traffic of other runs is ignored.
	RunID uint64
	// WorkerCount is the number of sockets and goroutines. If zero, it follows the number of stations.
	WorkerCount int
}

// Proxy is safe for concurrent use.
type Proxy struct {
	world     *scenario.World
	network   *linkmodel.Network
	placement *Placement
	hostIndex int
	startedAt time.Time
	// reorderDelay is how long CrossDown runs after its modelled time, so that a tower sees the
	// datagrams of other workers and hosts in order. The receiver's link delay hides it.
	reorderDelay                time.Duration
	tickInterval, sleepInterval time.Duration

	publicPort, privatePort uint16
	privatePortLease        *net.UDPConn
	workers                 []*worker
	linkWorkers             []*worker
	// mesh is nil with one host.
	mesh *mesh

	drops     dropMonitor
	isClosing atomic.Bool
	running   sync.WaitGroup
}

// Start opens the sockets and begins to forward. No fault is scheduled.
func Start(config Config) (*Proxy, error) {
	linkCount := config.World.CountLinks()
	if linkCount > maxLinks {
		return nil, fmt.Errorf("%d stations need %d addresses; the proxy's limit is %d", len(config.World.Stations), linkCount, maxLinks)
	}
	p := &Proxy{world: config.World, network: linkmodel.New(config.World), placement: config.Placement, hostIndex: config.HostIndex, startedAt: time.Now()}
	p.reorderDelay = min(p.network.GetLookahead()/2, maxReorderDelay)
	p.sleepInterval = min(max(p.reorderDelay/5, minTickInterval), maxSleepInterval)
	p.tickInterval = min(max(time.Duration(config.getWorkerCount())*tickIntervalPerWorker, minTickInterval), p.sleepInterval)

	descriptors, publicPort, err := openWorkerSockets(config.getWorkerCount())
	if err != nil {
		return nil, err
	}
	p.publicPort = publicPort
	for index, descriptor := range descriptors {
		p.workers = append(p.workers, newWorker(p, index, descriptor))
	}
	for link := range linkCount {
		p.linkWorkers = append(p.linkWorkers, p.workers[p.network.GetShardIndex(link)%len(p.workers)])
	}
	if p.privatePortLease, p.privatePort, err = leasePrivatePort(); err == nil && config.Placement.HostCount > 1 {
		p.mesh, err = openMesh(p, config)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	for _, w := range p.workers {
		p.running.Go(w.run)
	}
	if p.mesh != nil {
		p.running.Go(p.mesh.receiveBundles)
	}
	return p, nil
}

func (c *Config) getWorkerCount() int {
	if c.WorkerCount > 0 {
		return min(c.WorkerCount, maxWorkers)
	}
	localCount := len(c.Placement.GetStations(c.HostIndex))
	return max(1, min((localCount+stationsPerWorker-1)/stationsPerWorker, runtime.NumCPU()/2, maxWorkers))
}

// GetWorkerCount returns the number of goroutines that forward datagrams.
func (p *Proxy) GetWorkerCount() int { return len(p.workers) }

// GetNetwork returns the model, for adding and removing faults. Its shards belong to the proxy.
func (p *Proxy) GetNetwork() *linkmodel.Network { return p.network }

// ToModelTime converts a time to the model's scale.
func (p *Proxy) ToModelTime(t time.Time) time.Duration { return clockOrigin + t.Sub(p.startedAt) }

func (p *Proxy) readClock() time.Duration { return clockOrigin + time.Since(p.startedAt) }

// Close stops forwarding and closes the sockets.
func (p *Proxy) Close() {
	p.isClosing.Store(true)
	if p.mesh != nil {
		p.mesh.socket.Close()
	}
	p.running.Wait()
	for _, w := range p.workers {
		closeDescriptors([]int{w.descriptor})
	}
	if p.privatePortLease != nil {
		p.privatePortLease.Close()
	}
}
