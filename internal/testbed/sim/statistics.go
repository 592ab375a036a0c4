package sim

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
)

// hookDropName is the cause, in the history, of a datagram that a hook dropped.
const hookDropName = "hook"

// Statistics describe the simulated machines and network. Outcomes are in the history.
type Statistics struct {
	LoadStart, End time.Duration
	// NotReadyCount is the number of stations that were not ready when the load started.
	NotReadyCount int
	Traffic       linkmodel.Counters
	SyncCount     uint64
	// SocketDropCount counts datagrams lost at the full socket buffer of a paused station.
	SocketDropCount uint64
	// PeakTowerUtilization is that of the busiest direction of any tower, over one second.
	PeakTowerUtilization float64
	// PeakMeanTowerUtilization is the mean over towers and directions, in the busiest second.
	PeakMeanTowerUtilization float64
}

// GetStatistics returns the totals up to the last whole second, or to the end of a finished run.
func (s *Simulation) GetStatistics() Statistics {
	statistics := s.statistics
	statistics.LoadStart, statistics.End = s.loadStart, s.now
	for _, sh := range s.shards {
		statistics.SyncCount += sh.syncCount
		statistics.SocketDropCount += sh.socketDropCount
	}
	return statistics
}

// recordTraffic appends the traffic since its previous call to the history.
func (s *Simulation) recordTraffic() {
	var total linkmodel.Counters
	var hookDropCount uint64
	var peakBusy time.Duration
	for _, sh := range s.shards {
		counters := sh.model.TakeCounters()
		total.Add(counters)
		total.Add(sh.unmodelled)
		hookDropCount += sh.hookDropCount
		sh.unmodelled, sh.hookDropCount = linkmodel.Counters{}, 0
		peakBusy = max(peakBusy, counters.UplinkBusy, counters.DownlinkBusy)
	}
	statistics := &s.statistics
	statistics.Traffic.Add(total)
	if s.now-s.lastTrafficAt == time.Second {
		meanUtilization := (total.UplinkBusy + total.DownlinkBusy).Seconds() / float64(2*len(s.world.Towers))
		statistics.PeakTowerUtilization = max(statistics.PeakTowerUtilization, min(peakBusy.Seconds(), 1))
		statistics.PeakMeanTowerUtilization = max(statistics.PeakMeanTowerUtilization, min(meanUtilization, 1))
	}
	s.lastTrafficAt = s.now
	traffic := &history.Traffic{Datagrams: total.Datagrams, Bytes: total.Bytes, BackupBytes: total.BackupBytes, Drops: total.GetDropsByName()}
	var lostPaths linkmodel.LostPaths
	for _, sh := range s.shards {
		lostPaths.AddPaths(sh.model.TakeLostPaths()...)
	}
	traffic.LostPaths = lostPaths.ListIfComplete()
	if hookDropCount > 0 {
		traffic.Drops[hookDropName] = hookDropCount
	}
	s.config.Sink.Append(&history.Entry{Kind: history.KindTraffic, Time: s.now - s.loadStart, Traffic: traffic})
}

// resetUsage discards what the stations consumed before the load, and notes their roles.
func (s *Simulation) resetUsage() {
	for _, st := range s.stations {
		st.countBytes()
		st.usage = history.Usage{IsRelay: st.readStatus(s.now).IsRelay}
	}
}

// takeUsage keeps what the stations have consumed since resetUsage.
func (s *Simulation) takeUsage() {
	for _, st := range s.stations {
		st.countBytes()
		st.loadUsage = st.usage
	}
}

// countBytes sets the station's usage to the traffic of its links since the previous call.
func (st *station) countBytes() {
	st.usage.BytesSent, st.usage.BytesReceived = st.shard.model.TakeLinkBytes(st.index)
	if s := st.sim; s.world.Stations[st.index].HasBackup() {
		link := s.world.GetLinkIndex(st.index, fleet.Backup)
		st.usage.AddBackupBytes(s.getShard(link).model.TakeLinkBytes(link))
	}
}

func (s *Simulation) recordUsage() {
	for _, st := range s.stations {
		s.config.Sink.Append(&history.Entry{Kind: history.KindUsage, Time: s.now - s.loadStart, Station: st.index, Usage: &st.loadUsage})
	}
}
