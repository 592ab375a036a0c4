package runner

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/proxy"
)

const (
	sampleInterval     = time.Second
	samplesPerProgress = 5
	// processesPerSample is enough, since the kernel keeps each process's peak, and the last sample reads them all.
	processesPerSample = 10
)

// progress counts entries for the progress line.
type progress struct {
	submitted, refused atomic.Int64
	// goCount and otherCount are outcomes at the initiators.
	goCount, otherCount atomic.Int64
}

func (p *progress) countEntry(entry *history.Entry) {
	switch {
	case entry.Kind == history.KindOpen:
		p.submitted.Add(1)
	case entry.Kind == history.KindOpened && entry.Error != "":
		p.refused.Add(1)
	case entry.Event != decision.EventDecided || int(entry.Decision.Initiator()) != entry.Station+1:
	case entry.View.Status == decision.StatusGo:
		p.goCount.Add(1)
	default:
		p.otherCount.Add(1)
	}
}

// monitor records the proxy's counters and the machine's health.
type monitor struct {
	run         *run
	previous    proxy.Counters
	previousCPU procfs.Stat
	nextStation int
	// maxPrivateBytes leaves out the program's own pages, which all stations share.
	maxPrivateBytes uint64
}

// sampleUntil samples every sampleInterval, and once more when ctx ends.
func (m *monitor) sampleUntil(ctx context.Context) {
	// Traffic before the load, such as handshakes, belongs to the first sample. Lateness does not.
	startup, _ := m.run.proxy.ReadCounters()
	m.previous.Late, m.previous.KernelDrops, m.previous.BundlesLost = startup.Late, startup.KernelDrops, startup.BundlesLost
	var usages []history.Usage
	var measuring sync.WaitGroup
	measuring.Go(func() { usages = m.measureLoadUsage(ctx) })
	sleepUntil(ctx, m.run.startAt)
	m.readCPUUsage()
	var worstLateness time.Duration
	for count := 1; sleepUntil(ctx, m.run.startAt.Add(max(m.run.getElapsed(), 0).Truncate(sampleInterval)+sampleInterval)); count++ {
		forwardedBefore := m.previous.Forwarded
		traffic, health := m.recordSample(processesPerSample)
		if worstLateness = max(worstLateness, health.MaxLateness); count%samplesPerProgress == 0 && m.run.showsProgress {
			m.logProgress(traffic, m.previous.Forwarded-forwardedBefore, health.CPU, worstLateness)
			worstLateness = 0
		}
	}
	m.recordSample(len(m.run.stations))
	measuring.Wait()
	for station, usage := range usages {
		if usage != (history.Usage{}) {
			m.run.record(&history.Entry{Kind: history.KindUsage, Station: station, Usage: &usage})
		}
	}
}

// measureLoadUsage returns, by station, what this host counts from the start of the load to its end.
func (m *monitor) measureLoadUsage(ctx context.Context) []history.Usage {
	sleepUntil(ctx, m.run.startAt)
	m.takeUsage()
	sleepUntil(ctx, m.run.startAt.Add(m.run.world.Scenario.Duration))
	return m.takeUsage()
}

// takeUsage returns, by station, what this host has counted since the previous call.
func (m *monitor) takeUsage() []history.Usage {
	usages := make([]history.Usage, len(m.run.stationsByIndex))
	for index, station := range m.run.stationsByIndex {
		usage := &usages[index]
		usage.BytesSent, usage.BytesReceived = m.run.proxy.TakeLinkBytes(index)
		if m.run.world.Stations[index].HasBackup() {
			usage.AddBackupBytes(m.run.proxy.TakeLinkBytes(m.run.world.GetLinkIndex(index, fleet.Backup)))
		}
		if station != nil {
			usage.Syncs, usage.IsRelay = station.faults.syncCount.Swap(0), station.isRelay.Load()
			usage.SyncTime = time.Duration(station.faults.syncTime.Swap(0))
			if process := station.getProcess(); process != nil {
				usage.CPUTime, usage.RunQueueTime = process.takeSchedulerTimes()
			}
		}
	}
	return usages
}

func (m *monitor) recordSample(processCount int) (*history.Traffic, *history.Health) {
	current, err := m.run.proxy.ReadCounters()
	if err != nil {
		m.run.fail(err)
	}
	previous, change := m.previous, current.Model
	m.previous = current
	for cause := range change.Drops {
		change.Drops[cause] -= previous.Model.Drops[cause]
	}
	traffic := &history.Traffic{
		Datagrams: change.Datagrams - previous.Model.Datagrams, Bytes: change.Bytes - previous.Model.Bytes, Drops: change.GetDropsByName(),
		BackupBytes: change.BackupBytes - previous.Model.BackupBytes, LostPaths: m.run.proxy.TakeLostPaths(),
	}
	health := &history.Health{
		// The count of lost bundles falls when a reordered one arrives.
		KernelDrops:   current.GetMachineDrops() - min(previous.GetMachineDrops(), current.GetMachineDrops()),
		LateDatagrams: current.Late - previous.Late, MaxLateness: current.MaxLateness,
	}
	health.CPU, health.StolenTime = m.readCPUUsage()
	health.MaxNodeRSS, health.MaxNodePSS = m.readNodeMemory(processCount)
	m.run.record(&history.Entry{Kind: history.KindTraffic, Traffic: traffic})
	m.run.record(&history.Entry{Kind: history.KindHealth, Health: health})
	return traffic, health
}

// readCPUUsage returns history.Health.CPU and StolenTime since the previous call.
func (m *monitor) readCPUUsage() (busyShare float64, stolenTime time.Duration) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, err := fileSystem.Stat()
	if err != nil {
		return 0, 0
	}
	for index, core := range m.previousCPU.CPU {
		stolenTime = max(stolenTime, clock.FromSeconds(stat.CPU[index].Steal-core.Steal))
	}
	getBusy := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal }
	current, previous := stat.CPUTotal, m.previousCPU.CPUTotal
	m.previousCPU = stat
	busy, idle := getBusy(current)-getBusy(previous), current.Idle+current.Iowait-previous.Idle-previous.Iowait
	if busy <= 0 {
		return 0, stolenTime
	}
	return busy / (busy + max(idle, 0)), stolenTime
}

// readNodeMemory returns the highest peak RSS and current PSS among the next processCount stations.
func (m *monitor) readNodeMemory(processCount int) (rssBytes, pssBytes uint64) {
	stations := m.run.stations
	for range min(processCount, len(stations)) {
		m.nextStation = (m.nextStation + 1) % len(stations)
		sampled := stations[m.nextStation].getProcess()
		if sampled == nil || sampled.hasExited() {
			continue
		}
		if entry, err := procfs.NewProc(sampled.command.Process.Pid); err == nil {
			status, _ := entry.NewStatus()
			rssBytes, m.maxPrivateBytes = max(rssBytes, status.VmHWM), max(m.maxPrivateBytes, status.RssAnon)
			rollup, _ := entry.ProcSMapsRollup()
			pssBytes = max(pssBytes, rollup.Pss)
		}
	}
	return rssBytes, pssBytes
}

// computeLossShare refers to the datagrams that ended on this host. One of many hosts also drops those that others have sent.
func computeLossShare(traffic *history.Traffic, forwardedCount uint64) float64 {
	var dropCount uint64
	for _, count := range traffic.Drops {
		dropCount += count
	}
	return float64(dropCount) / float64(max(dropCount+forwardedCount, 1))
}

func (m *monitor) logProgress(traffic *history.Traffic, forwardedCount uint64, cpuShare float64, lateness time.Duration) {
	r := m.run
	r.logf("%6.1fs  submitted %d, refused %d, GO %d, not GO %d | %d datagrams/s, %.0f%% lost | CPU %.0f%%, proxy late by %v at most, machine drops %d",
		r.getElapsed().Seconds(), r.progress.submitted.Load(), r.progress.refused.Load(), r.progress.goCount.Load(), r.progress.otherCount.Load(),
		traffic.Datagrams, 100*computeLossShare(traffic, forwardedCount),
		100*cpuShare, lateness.Round(100*time.Microsecond), m.previous.GetMachineDrops())
}

// formatResourceUsage describes the CPU time of this process and of the stations that have exited.
func (m *monitor) formatResourceUsage() string {
	getCPUSeconds := func(who int) float64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(who, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	counters := &m.previous
	text := fmt.Sprintf("CPU time: stations %.0f s, proxy and controllers %.0f s. Largest private memory of a station: %.1f MB.\nThe proxy forwarded %d datagrams, %v late on average",
		getCPUSeconds(syscall.RUSAGE_CHILDREN), getCPUSeconds(syscall.RUSAGE_SELF), float64(m.maxPrivateBytes)/1e6,
		counters.Forwarded, (counters.TotalLateness / time.Duration(max(counters.Forwarded, 1))).Round(10*time.Microsecond))
	if m.run.config.Hosts != nil {
		text += fmt.Sprintf("; it sent %d bundles to other hosts and missed %d of theirs", counters.BundlesSent, counters.BundlesLost)
	}
	if counters.Foreign > 0 {
		text += fmt.Sprintf("; it ignored %d datagrams of other runs (do all hosts have the same scenario, seed, host list and start time?)", counters.Foreign)
	}
	return text + "."
}
