package proxy

import (
	"net/netip"
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
)

// Counters are one host's totals since the proxy started.
type Counters struct {
	// Model is what the modelled network did.
	Model linkmodel.Counters
	// Forwarded counts the datagrams that were handed to stations.
	Forwarded uint64
	// Late counts those among them that were more than history.LateThreshold behind the model.
	Late          uint64
	TotalLateness time.Duration
	// MaxLateness is the exception: it covers the time since the previous ReadCounters.
	MaxLateness time.Duration
	// KernelDrops counts full receive buffers of the proxy and of the stations.
	KernelDrops uint64
	// ProxyDrops counts failed sends and full queues inside the proxy.
	ProxyDrops uint64
	// BundlesSent and BundlesLost count the UDP datagrams to and from other hosts.
	BundlesSent, BundlesLost uint64
	// Foreign counts datagrams that belong to no station or host of this run.
	Foreign uint64
}

// GetMachineDrops returns a lower bound on the datagrams lost outside the model. A lost bundle counts as one.
func (c *Counters) GetMachineDrops() uint64 { return c.KernelDrops + c.ProxyDrops + c.BundlesLost }

func (c *Counters) addLateness(lateness time.Duration) {
	c.Forwarded++
	c.TotalLateness += lateness
	c.MaxLateness = max(c.MaxLateness, lateness)
	if lateness > history.LateThreshold {
		c.Late++
	}
}

// ReadCounters returns the totals. After an error, only KernelDrops is missing.
func (p *Proxy) ReadCounters() (total Counters, err error) {
	for _, w := range p.workers {
		counters := w.readCounters()
		total.Model.Add(counters.Model)
		total.Forwarded += counters.Forwarded
		total.Late += counters.Late
		total.TotalLateness += counters.TotalLateness
		total.MaxLateness = max(total.MaxLateness, counters.MaxLateness)
		total.ProxyDrops += counters.ProxyDrops
		total.BundlesSent += counters.BundlesSent
		total.Foreign += counters.Foreign
	}
	if p.mesh != nil {
		total.Foreign += p.mesh.foreignCount.Load()
		for index := range p.mesh.peers {
			total.BundlesLost += p.mesh.peers[index].getMissingCount()
		}
	}
	// A full buffer on the mesh socket already shows in BundlesLost.
	total.KernelDrops, err = p.drops.sampleDrops(func(local netip.AddrPort) bool {
		return local.Port() == p.publicPort || local.Port() == p.privatePort
	})
	return total, err
}

// TakeLostPaths returns history.Traffic.LostPaths for the time since the previous call.
func (p *Proxy) TakeLostPaths() []history.Path {
	var paths linkmodel.LostPaths
	for index, shard := range p.network.Shards() {
		w := p.workers[index%len(p.workers)]
		w.mutex.Lock()
		paths.AddPaths(shard.TakeLostPaths()...)
		w.mutex.Unlock()
	}
	return paths.ListIfComplete()
}

// TakeLinkBytes returns what a link has sent and received since the previous call. Both are zero
// unless this host models the link.
func (p *Proxy) TakeLinkBytes(link int) (sent, received uint64) {
	w := p.linkWorkers[link]
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.getShard(link).TakeLinkBytes(link)
}
