// Package runner runs a scenario on real processes: one daemon for each station, behind the proxy,
// driven by controllers that use only the public client. docs/reference/testbed.md describes it.
package runner

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/proxy"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	fleetFileName  = "fleet.csv"
	tokenFileName  = "api.token"
	faultTableName = "faults.bin"
	// startTimeout is how long one station may take to serve its API, and the fleet to become ready.
	startTimeout = 2 * time.Minute
)

// Config describes one host's share of a fleet.
type Config struct {
	World *scenario.World
	// Directory holds the stations' files. If it is empty, a temporary one is used and removed.
	Directory string
	// NodeCommand is a program and its first arguments. Given a configuration path, a fault table
	// path and a station index as further arguments, it calls RunNode.
	NodeCommand []string
	// Hosts is nil for a run on one machine.
	Hosts *Hosts
	// ProxyWorkerCount is proxy.Config.WorkerCount.
	ProxyWorkerCount int
	// Log receives progress and warnings. It must be safe for concurrent use.
	Log io.Writer
}

// Testbed is the proxy and the stations of one host.
type Testbed struct {
	config    Config
	hostIndex int
	placement *proxy.Placement
	directory *runDirectory
	faults    *faultTable
	proxy     *proxy.Proxy
	token     string
	fleet     *fleet.Fleet
	// stations holds this host's stations. stationsByIndex is nil at those of other hosts.
	stations, stationsByIndex []*Station
	// onCrash, if set, is called after a station has exited by itself, before it is restarted.
	onCrash atomic.Pointer[func(station *Station, isExcused bool)]
	// hasScenario means that only the scenario may drain a station.
	hasScenario bool
	crashCount  atomic.Int64
	cleanups    []func()
}

// Open writes the fleet file, keys and configurations, and starts the proxy. It starts no station.
func Open(config Config) (*Testbed, error) { return openTestbed(config, false) }

// openTestbed with needsEarlierData fails unless config.Directory holds the data of this run.
func openTestbed(config Config, needsEarlierData bool) (_ *Testbed, err error) {
	t := &Testbed{config: config, token: rand.Text(), stationsByIndex: make([]*Station, len(config.World.Stations))}
	defer func() {
		if err != nil {
			t.Close()
		}
	}()
	proxyConfig, err := config.buildProxyConfig()
	if err != nil {
		return nil, err
	}
	t.placement, t.hostIndex = proxyConfig.Placement, proxyConfig.HostIndex
	localStations := t.placement.GetStations(t.hostIndex)
	isLarge := config.Hosts == nil && len(localStations) > maxStationsOnDisk
	runID := fmt.Sprintf("%016x", proxyConfig.RunID)
	if needsEarlierData && !isDirectoryOfRun(config.Directory, runID) {
		return nil, fmt.Errorf("directory %q holds no data of this run; give the run's scenario, seed, hosts, start time and directory", config.Directory)
	}
	if t.directory, err = openRunDirectory(config.Directory, runID, isLarge); err != nil {
		return nil, err
	}
	t.addCleanup(t.directory.close)
	if t.faults, err = createFaultTable(t.directory.join(faultTableName), len(config.World.Stations)); err != nil {
		return nil, err
	}
	t.addCleanup(t.faults.close)
	if t.proxy, err = proxy.Start(proxyConfig); err != nil {
		return nil, err
	}
	t.addCleanup(t.proxy.Close)
	if err := t.writeSharedFiles(); err != nil {
		return nil, err
	}
	// While this listener holds its port on 127.0.0.1, the port is free on every station's private address.
	apiPortLease, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	t.addCleanup(func() { apiPortLease.Close() })
	t.addCleanup(t.stopStations)
	for _, index := range localStations {
		apiAddress := netip.AddrPortFrom(t.proxy.GetPrivateAddress(index).Addr(), apiPortLease.Addr().(*net.TCPAddr).AddrPort().Port())
		station, err := newStation(t, index, apiAddress)
		if err != nil {
			return nil, err
		}
		t.stations, t.stationsByIndex[index] = append(t.stations, station), station
	}
	return t, t.forEachStation(context.Background(), func(_ context.Context, s *Station) error { return s.writeFiles() })
}

func (t *Testbed) writeSharedFiles() error {
	declared, err := t.config.World.BuildFleet(t.proxy.GetPublicAddress)
	if err != nil {
		return err
	}
	t.fleet = declared
	file, err := os.Create(t.directory.join(fleetFileName))
	if err != nil {
		return err
	}
	return errors.Join(fleet.Write(file, declared), file.Close(), os.WriteFile(t.GetTokenPath(), []byte(t.token+"\n"), 0o600))
}

// StartStations starts this host's stations, and returns once they all serve their APIs.
func (t *Testbed) StartStations(ctx context.Context) error {
	// The runtime waits for each child process in a thread of its own.
	debug.SetMaxThreads(10_000 + len(t.stations))
	return t.forEachStation(ctx, func(ctx context.Context, s *Station) error {
		if err := s.start(); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		return s.WaitUntilServing(ctx)
	})
}

// WaitUntilReady returns once every station accepts decisions and has a controller connected.
func (t *Testbed) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return t.forEachStation(ctx, func(ctx context.Context, s *Station) error { return s.waitUntil(ctx, "ready", s.checkReady) })
}

// forEachStation runs work on a few stations at a time, until the first error.
func (t *Testbed) forEachStation(ctx context.Context, work func(context.Context, *Station) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(getParallelism())
	for _, station := range t.stations {
		group.Go(func() error {
			if err := groupCtx.Err(); err != nil {
				return err
			}
			return work(groupCtx, station)
		})
	}
	return group.Wait()
}

func getParallelism() int { return max(runtime.NumCPU(), 8) }

// GetWorld returns the whole world, including the stations of other hosts.
func (t *Testbed) GetWorld() *scenario.World { return t.config.World }

// GetProxy returns this host's proxy.
func (t *Testbed) GetProxy() *proxy.Proxy { return t.proxy }

// GetStations returns this host's stations, in order of index.
func (t *Testbed) GetStations() []*Station { return t.stations }

// GetDirectory returns the absolute path of the run's directory.
func (t *Testbed) GetDirectory() string { return t.directory.path }

// GetToken returns the API token of every station.
func (t *Testbed) GetToken() string { return t.token }

// GetTokenPath returns the file that holds the token.
func (t *Testbed) GetTokenPath() string { return t.directory.join(tokenFileName) }

func (t *Testbed) logf(format string, args ...any) { fmt.Fprintf(t.config.Log, format+"\n", args...) }

func (t *Testbed) addCleanup(cleanup func()) { t.cleanups = append(t.cleanups, cleanup) }

func (t *Testbed) stopStations() {
	var stopping sync.WaitGroup
	for _, station := range t.stations {
		stopping.Go(station.close)
	}
	stopping.Wait()
}

// Close kills the stations, stops the proxy and removes a temporary directory.
func (t *Testbed) Close() {
	for len(t.cleanups) > 0 {
		last := len(t.cleanups) - 1
		t.cleanups[last]()
		t.cleanups = t.cleanups[:last]
	}
}

// sleepUntil reports whether at was reached before ctx ended.
func sleepUntil(ctx context.Context, at time.Time) bool {
	timer := time.NewTimer(time.Until(at))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func sleepFor(ctx context.Context, duration time.Duration) bool {
	return sleepUntil(ctx, time.Now().Add(duration))
}
