package daemon

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

const metricPrefix = "gonogo_"

// metrics counts only what events, datagrams and disk operations already show, so it reveals no
// live threshold.
type metrics struct {
	registry        *prometheus.Registry
	outcomes        *prometheus.CounterVec
	events          map[decision.EventType]prometheus.Counter
	uncertain       prometheus.Counter
	cancelled       prometheus.Counter
	splitBudget     prometheus.Counter
	resultConflicts prometheus.Counter
	faults          faultCounters
	syncErrors      prometheus.Counter
	syncDuration    prometheus.Histogram
	isReloadOK      prometheus.Gauge
	// syncStartedAt is relative to createdAt, and zero between syncs.
	syncStartedAt atomic.Int64
	createdAt     time.Time
	// onSync is Options.OnSync.
	onSync func(time.Duration)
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
			decision.EventExecute:     newCounter("executes_total", "Execute commands issued."),
			decision.EventMissed:      newCounter("missed_total", "Missed executions, by any member of this station's groups."),
			decision.EventCompleted:   newCounter("completed_total", "Decisions in which every member reported that it switched."),
			decision.EventFailed:      newCounter("failed_total", "Decisions in which a member reported that it did not switch."),
			decision.EventUnconfirmed: newCounter("unconfirmed_total", "Decisions in which a member's result became overdue."),
			decision.EventSplit:       newCounter("splits_total", "Decisions whose saved outcomes are known to differ."),
			decision.EventReconciled:  newCounter("reconciled_total", "Uncertain decisions that turned out unanimous."),
			decision.EventUnsaved:     newCounter("unsaved_total", "Decisions whose outcome was not on disk at the deadline."),
		},
		uncertain:       newCounter("uncertain_total", "Decisions that ended without proof that the group agrees."),
		cancelled:       newCounter("cancelled_total", "Decisions that a member cancelled."),
		splitBudget:     newCounter("split_budget_total", "Sum of the split bounds of the decisions with an outcome."),
		resultConflicts: newCounter("conflicting_results_total", "Results that were refused because they contradict the saved result or outcome."),
		faults:          faultCounters{unsaved: make(chan struct{}, 1)},
		syncErrors:      newCounter("sync_errors_total", "Disk writes that failed."),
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
	isFurtherFailure := event.Type == decision.EventFailed && event.Member != 0
	if counter := m.events[event.Type]; counter != nil && !isFurtherFailure {
		counter.Inc()
	}
	if event.Type == decision.EventDecided {
		m.outcomes.WithLabelValues(string(event.View.Status)).Inc()
		if event.View.Reason == decision.ReasonCancelled {
			m.cancelled.Inc()
		}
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
	duration := m.getSyncAge()
	m.syncDuration.Observe(duration.Seconds())
	if m.onSync != nil {
		m.onSync(duration)
	}
	m.syncStartedAt.Store(0)
	if err != nil {
		m.syncErrors.Inc()
	}
}

func (m *metrics) countConflictingResult(hasRecord bool) {
	if m.resultConflicts.Inc(); !hasRecord {
		m.faults.addCounts(faultCounts{UnrecordedConflicts: 1})
	}
}
