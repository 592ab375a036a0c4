package daemon

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

var (
	openAlarmsDescription = prometheus.NewDesc(metricPrefix+"open_alarms", "Decisions with an open alarm.", []string{"alarm"}, nil)
	cellBusyDescription   = prometheus.NewDesc(metricPrefix+"cell_busy_seconds_total", "Time that all processors have spent on cells.", nil, nil)
)

// newHandler adds the values that are read at each scrape.
func (m *metrics) newHandler(d *driver, self fleet.StationID, logs *logQueue) http.Handler {
	m.registry.MustRegister(snapshotCollector{driver: d, self: self, logs: logs})
	// A gzip writer would cost a megabyte, for a page of a few kilobytes.
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: 4})
}

type snapshotCollector struct {
	driver *driver
	self   fleet.StationID
	logs   *logQueue
}

// Describe sends nothing, which makes this an unchecked collector.
func (snapshotCollector) Describe(chan<- *prometheus.Desc) {}

func (c snapshotCollector) Collect(out chan<- prometheus.Metric) {
	d := c.driver
	status, err := d.getNodeStatus(context.Background())
	if err != nil {
		return // The station is stopping.
	}
	sendGauge := func(name string, value float64, help string) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	sendCounter := func(name string, value uint64, help string) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.CounterValue, float64(value))
	}
	var unreachableCount float64
	for _, peer := range status.Peers {
		unreachableCount += convertBool(!peer.Reachable)
	}
	stations := d.GetFleet()
	self := stations.FindByID(c.self)
	info := prometheus.Labels{"name": self.Name, "version": getVersion(), "fleet_revision": stations.GetRevision().String()}
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+"station_info", "1, with the station's identity as labels.", nil, info), prometheus.GaugeValue, 1)
	for alarmType := range alarm.DecisionTypeCount {
		out <- prometheus.MustNewConstMetric(openAlarmsDescription, prometheus.GaugeValue, float64(status.OpenAlarms[alarmType]), alarmType.String())
	}
	sendGauge("member", convertBool(self.CanBeMember()), "1 if the station can be a member, and so needs a controller.")
	sendGauge("cloned_stations", float64(len(status.ClonedStations)), "Stations whose key two running processes hold.")
	sendGauge("ready", convertBool(status.Ready), "1 if the station accepts decisions.")
	sendGauge("draining", convertBool(status.Draining), "1 during a drain.")
	sendGauge("relay", convertBool(status.IsRelay), "1 if the station is a relay.")
	sendGauge("clock_offset_seconds", status.ClockOffset.Seconds(), "This station's clock minus its peers' clocks.")
	sendGauge("busy_ratio", status.BusyShare, "Share of requests that the station refuses at once because its area is overloaded.")
	sendGauge("utilization_ratio", status.BusyShare, "Another name for gonogo_busy_ratio.")
	sendGauge("live_decisions", float64(status.LiveDecisions), "Decisions in progress as a member.")
	sendGauge("relayed_decisions", float64(status.RelayedDecisions), "Decisions in progress as a relay.")
	sendGauge("unresolved_decisions", float64(status.UnresolvedDecisions), "Decisions being reconciled or recovered.")
	sendGauge("peers", float64(len(status.Peers)), "Peers with a measured path.")
	sendGauge("unreachable_peers", unreachableCount, "Peers that do not answer.")
	sendGauge("controllers", float64(d.hub.CountListeners(client.RoleController)), "Connected controller event streams, except those that do not answer heartbeats.")
	sendGauge("api_certificate_expiry_timestamp_seconds", d.certificate.getExpirySeconds(), "Unix time at which the API certificate expires; +Inf without TLS.")
	sendGauge("disk_faulty", convertBool(d.getDiskFault() != nil), "1 from a failed disk write until the store works again.")
	sendGauge("sync_in_progress_seconds", d.metrics.getSyncAge().Seconds(), "Age of the sync in progress.")
	sendGauge("udp_receive_buffer_bytes", float64(d.socket.receiveBufferBytes), "Receive buffer that the kernel granted.")

	sendLinkMetrics(out, &status)

	counters, faults := status.Counters, d.metrics.faults.getCounts()
	sendCounter("opened_total", counters.Opened, "Decisions opened here.")
	sendCounter("busy_total", counters.Busy, "Requests refused as busy.")
	sendCounter("infeasible_total", counters.Infeasible, "Requests refused as infeasible.")
	sendCounter("datagrams_sent_total", counters.DatagramsSent, "Datagrams sent.")
	sendCounter("sent_bytes_total", counters.BytesSent, "Bytes sent to peers.")
	sendCounter("datagrams_received_total", counters.DatagramsReceived, "Datagrams received.")
	sendCounter("datagrams_invalid_total", counters.DatagramsInvalid, "Datagrams refused as malformed, unauthenticated or replayed.")
	sendCounter("datagrams_unknown_version_total", counters.DatagramsUnknownVersion, "Datagrams with an unknown wire version.")
	sendCounter("specs_rejected_total", counters.SpecsRejected, "Proposals that did not unseal, as when fleet files differ.")
	sendCounter("levels_refused_total", faults.RefusedLevels, "Received levels that the saved level proves false, across restarts.")
	sendCounter("unrecorded_conflicting_results_total", faults.UnrecordedConflicts, "Conflicting results for a decision whose record is lost or has expired, across restarts.")
	sendCounter("udp_send_errors_total", d.socket.sendErrors.Load(), "Datagrams that the kernel refused to send.")
	sendCounter("log_lines_dropped_total", c.logs.droppedLines.Load(), "Log lines dropped because standard error was blocked.")
	if cells := status.Cells; cells.CellCount > 0 {
		sendGauge("cells", float64(cells.CellCount), "Primary and secondary cells that this wired relay runs.")
		sendCounter("frames_in_memory_total", cells.Counters.FramesInMemory, "Frames passed between cells of this wired relay.")
		sendCounter("frames_bundled_total", cells.Counters.FramesBundled, "Frames sent to other wired relays, which share datagrams.")
		sendCounter("frames_dropped_total", cells.Counters.FramesDropped, "Frames dropped because too many waited for their cell.")
	}
	if d.cells != nil {
		sendGauge("cell_workers", float64(cap(d.cells.wakeups)+1), "Processors that can run cells.")
		out <- prometheus.MustNewConstMetric(cellBusyDescription, prometheus.CounterValue, time.Duration(d.cells.busyNanoseconds.Load()).Seconds())
	}
	if drops, err := d.socket.readKernelDrops(); err == nil {
		sendCounter("udp_kernel_drops_total", uint64(drops), "Datagrams that the kernel dropped at the socket.")
	}
}

// sendLinkMetrics omits the series of a backup link that does not exist.
func sendLinkMetrics(out chan<- prometheus.Metric, status *engine.Status) {
	for id := fleet.Primary; id == fleet.Primary || id == fleet.Backup && status.HasBackup; id++ {
		send := func(name string, kind prometheus.ValueType, value float64, help string) {
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, []string{"link"}, nil), kind, value, id.String())
		}
		counters := status.Counters.Uplinks[id]
		send("link_sent_bytes_total", prometheus.CounterValue, float64(counters.BytesSent), "Bytes sent on a link, with IP and UDP headers.")
		send("link_received_bytes_total", prometheus.CounterValue, float64(counters.BytesReceived), "Bytes received on a link, with IP and UDP headers.")
		send("link_down", prometheus.GaugeValue, convertBool(status.Uplinks[id] == transport.UplinkDown), "1 if the station communicates only over its other link.")
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
