package daemon

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/decision"
)

const metricPrefix = "gonogo_"

// metrics counts only what events, datagrams and disk operations already show, so it reveals no
// live threshold.
type metrics struct {
	registry     *prometheus.Registry
	outcomes     *prometheus.CounterVec
	events       map[decision.EventType]prometheus.Counter
	uncertain    prometheus.Counter
	splitBudget  prometheus.Counter
	syncErrors   prometheus.Counter
	syncDuration prometheus.Histogram
	isReloadOK   prometheus.Gauge
	// syncStartedAt is relative to createdAt, and zero between syncs.
	syncStartedAt atomic.Int64
	createdAt     time.Time
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		registry: registry,
		outcomes: factory.NewCounterVec(prometheus.CounterOpts{Name: "decisions_total", Help: "Decisions by saved outcome."}, []string{"outcome"}),
		events: map[decision.EventType]prometheus.Counter{
			decision.EventExecute:    newCounter("executes_total", "Execute commands issued."),
			decision.EventMissed:     newCounter("missed_total", "Missed executions, by any member of this station's groups."),
			decision.EventSplit:      newCounter("splits_total", "Decisions whose saved outcomes are known to differ."),
			decision.EventReconciled: newCounter("reconciled_total", "Uncertain decisions that turned out unanimous."),
			decision.EventUnsaved:    newCounter("unsaved_total", "Decisions whose outcome was not on disk at the deadline."),
		},
		uncertain:   newCounter("uncertain_total", "Decisions that ended without proof that the group agrees."),
		splitBudget: newCounter("split_budget_total", "Sum of the split bounds of the decisions with an outcome."),
		syncErrors:  newCounter("sync_errors_total", "Disk writes that failed."),
		syncDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "sync_duration_seconds", Help: "Time to write and sync one batch.", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
		}),
		isReloadOK: factory.NewGauge(prometheus.GaugeOpts{Name: "last_reload_successful", Help: "0 if the last reload refused a file."}),
		createdAt:  time.Now(),
	}
	m.isReloadOK.Set(1)
	// A series that starts at 1 would hide its first increase from an alert.
	for _, outcome := range []decision.Status{decision.StatusGo, decision.StatusNoGo, decision.StatusAbstained} {
		m.outcomes.WithLabelValues(string(outcome))
	}
	return m
}

func (m *metrics) countEvent(event *decision.Event) {
	if counter := m.events[event.Type]; counter != nil {
		counter.Inc()
	}
	if event.Type == decision.EventDecided {
		m.outcomes.WithLabelValues(string(event.View.Status)).Inc()
		if event.View.Spec.Rounds > 0 {
			m.splitBudget.Add(event.View.Spec.SplitBound())
		}
	}
	if isUncertainResult(event) {
		m.uncertain.Inc()
	}
}

func (m *metrics) startSync() { m.syncStartedAt.Store(int64(time.Since(m.createdAt))) }

// getSyncAge returns for how long the current sync has run. The histogram cannot show a stall.
func (m *metrics) getSyncAge() time.Duration {
	if startedAt := m.syncStartedAt.Load(); startedAt != 0 {
		return time.Since(m.createdAt) - time.Duration(startedAt)
	}
	return 0
}

func (m *metrics) finishSync(err error) {
	m.syncDuration.Observe(m.getSyncAge().Seconds())
	m.syncStartedAt.Store(0)
	if err != nil {
		m.syncErrors.Inc()
	}
}

// newHandler adds the values that are read at each scrape.
func (m *metrics) newHandler(d *driver, logs *logQueue) http.Handler {
	m.registry.MustRegister(snapshotCollector{driver: d, logs: logs})
	// A gzip writer would cost a megabyte, for a page of a few kilobytes.
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: 4})
}

type snapshotCollector struct {
	driver *driver
	logs   *logQueue
}

// Describe sends nothing, which makes this an unchecked collector.
func (snapshotCollector) Describe(chan<- *prometheus.Desc) {}

func (c snapshotCollector) Collect(out chan<- prometheus.Metric) {
	d := c.driver
	status, err := d.GetStatus(context.Background())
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
	sendGauge("ready", convertBool(status.Ready), "1 if the station accepts decisions.")
	sendGauge("draining", convertBool(status.Draining), "1 during a drain.")
	sendGauge("relay", convertBool(status.IsRelay), "1 if the station is a relay.")
	sendGauge("clock_offset_seconds", status.ClockOffset.Seconds(), "This station's clock minus its peers' clocks.")
	sendGauge("utilization_ratio", status.Utilization, "Reserved share of the area's capacity.")
	sendGauge("live_decisions", float64(status.LiveDecisions), "Decisions in progress as a member.")
	sendGauge("relayed_decisions", float64(status.RelayedDecisions), "Decisions in progress as a relay.")
	sendGauge("unresolved_decisions", float64(status.UnresolvedDecisions), "Decisions being reconciled or recovered.")
	sendGauge("peers", float64(len(status.Peers)), "Peers with a measured path.")
	sendGauge("unreachable_peers", unreachableCount, "Peers that do not answer.")
	sendGauge("controllers", float64(d.hub.CountListeners(client.RoleController)), "Connected controller event streams.")
	sendGauge("disk_faulty", convertBool(d.store.GetFailure() != nil), "1 from a failed disk write until the store works again.")
	sendGauge("sync_in_progress_seconds", d.metrics.getSyncAge().Seconds(), "Age of the sync in progress.")
	sendGauge("udp_receive_buffer_bytes", float64(d.socket.receiveBufferBytes), "Receive buffer that the kernel granted.")

	counters := status.Counters
	sendCounter("opened_total", counters.Opened, "Decisions opened here.")
	sendCounter("busy_total", counters.Busy, "Requests refused as busy.")
	sendCounter("infeasible_total", counters.Infeasible, "Requests refused as infeasible.")
	sendCounter("datagrams_sent_total", counters.DatagramsSent, "Datagrams sent.")
	sendCounter("sent_bytes_total", counters.BytesSent, "Bytes sent to peers.")
	sendCounter("datagrams_received_total", counters.DatagramsReceived, "Datagrams received.")
	sendCounter("datagrams_invalid_total", counters.DatagramsInvalid, "Datagrams refused as malformed, unauthenticated or replayed.")
	sendCounter("datagrams_unknown_version_total", counters.DatagramsUnknownVersion, "Datagrams with an unknown wire version.")
	sendCounter("specs_rejected_total", counters.SpecsRejected, "Proposals that did not unseal, as when fleet files differ.")
	sendCounter("udp_send_errors_total", d.socket.sendErrors.Load(), "Datagrams that the kernel refused to send.")
	sendCounter("log_lines_dropped_total", c.logs.droppedLines.Load(), "Log lines dropped because standard error was blocked.")
	if drops, err := d.socket.readKernelDrops(); err == nil {
		sendCounter("udp_kernel_drops_total", uint64(drops), "Datagrams that the kernel dropped at the socket.")
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
