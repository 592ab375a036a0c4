package centre_test

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

const stormDecisionsPerSecond = 300

// stormReporter stores each decision as stations report it in a storm: its opening, its outcome, and
// each member's final entry, in reports of 22 entries and 8 reports to a sync.
type stormReporter struct {
	fleet    *scriptedFleet
	outboxes [stationCount + 1][]*feed.Entry
	reports  []centre.ReceivedReport
}

func (r *stormReporter) addDecision(record *decision.Record) {
	r.addEntry(record.Spec.ID.Initiator(), &decision.Record{Spec: record.Spec}, true)
	r.addEntry(record.Spec.ID.Initiator(), record, false)
	for _, member := range record.Spec.Members {
		r.addEntry(member, record, false)
	}
}

func (r *stormReporter) addEntry(station fleet.StationID, record *decision.Record, hasSpec bool) {
	const entriesPerReport, reportsPerSync = 22, 8
	entry := feed.NewRecordEntry(record, station)
	if !hasSpec {
		entry.Spec = nil
	}
	if r.outboxes[station] = append(r.outboxes[station], entry); len(r.outboxes[station]) == entriesPerReport {
		r.reports, r.outboxes[station] = append(r.reports, r.fleet.newReport(station, r.outboxes[station]...)), nil
	}
	if len(r.reports) == reportsPerSync {
		r.fleet.saveReports(r.reports...)
		r.reports = nil
	}
}

func BenchmarkStorm(b *testing.B) {
	s, createdAt := startScriptedFleet(b), time.Now()
	storm := stormReporter{fleet: s}
	for b.Loop() {
		createdAt = createdAt.Add(time.Second / stormDecisionsPerSecond)
		storm.addDecision(new(s.newRecord(createdAt)))
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "decisions/s")
}

// BenchmarkPage operates the page during a storm in which 2% of the decisions raise an alarm. Each
// iteration waits for a new alarm, opens its decision, and lists the decisions of one of its stations.
func BenchmarkPage(b *testing.B) {
	s, startedAt := startScriptedFleet(b), time.Now()
	failed := s.newRecord(startedAt)
	failed.Confirmation, failed.Result = decision.ConfirmationFailed, decision.ResultFailed
	var storedCount atomic.Int64
	var reporting sync.WaitGroup
	b.Cleanup(reporting.Wait)
	reporting.Go(func() {
		storm := stormReporter{fleet: s}
		for pace := rate.NewLimiter(stormDecisionsPerSecond, stormDecisionsPerSecond); pace.Wait(b.Context()) == nil; {
			record := s.newRecord(time.Now().Add(-20 * time.Second))
			if storedCount.Add(1)%50 == 0 {
				record.Confirmation, record.Result, record.Switched = decision.ConfirmationUnconfirmed, decision.ResultNone, protocol.AllMembers(len(record.Spec.Members))&^0b10
			}
			storm.addDecision(&record)
		}
	})
	page := s.openPage(b, browsertest.Desktop)
	browsertest.Evaluate[bool](page, `window.longestTaskMs = 0, new PerformanceObserver((list) => {
		window.longestTaskMs = Math.max(window.longestTaskMs, ...list.getEntries().map((task) => task.duration));
	}).observe({type: "longtask"}), true`)
	worstSeconds := map[string]float64{}
	measureStep := func(unit string, step func()) {
		stepStartedAt := time.Now()
		step()
		worstSeconds[unit] = max(worstSeconds[unit], time.Since(stepStartedAt).Seconds())
	}
	for index := 0; b.Loop(); index++ {
		memberIndex := index % len(failed.Spec.Members)
		member := failed.Spec.Members[memberIndex]
		failed.Failed = protocol.OnlyMember(memberIndex)
		// At this age it is on the first page of its station, and not on that of the fleet.
		failed.Spec.ID, failed.Spec.Action = decision.NewID(time.Now().Add(-21*time.Second), member, [6]byte{}), fmt.Sprintf("failure %d.", index)
		measureStep("worst-alarm-s", func() {
			s.centre.HandleEvent(newReportEvent(s.newReport(member, feed.NewRecordEntry(&failed, member))))
			page.WaitForText("[data-alarm=failed]", failed.Spec.Action)
		})
		measureStep("worst-decision-s", func() {
			page.Click("[data-alarm=failed] .entry")
			page.WaitForText("#detail", failed.Spec.Action)
			page.WaitForText(fmt.Sprintf("[data-member=%q]", formatStationName(member)), "GO")
		})
		page.Click(fmt.Sprintf("[data-member=%q] .link", formatStationName(member)))
		measureStep("worst-station-s", func() {
			page.Click("#station-decisions")
			page.WaitForText("#history-list", failed.Spec.Action)
		})
		// The whole fleet's lists change most between two refreshes.
		browsertest.Evaluate[bool](page, `document.getElementById("filter-station").value = "", document.getElementById("filter-form").requestSubmit(), true`)
	}
	page.SaveScreenshot()
	for unit, seconds := range worstSeconds {
		b.ReportMetric(seconds, unit)
	}
	b.ReportMetric(browsertest.Evaluate[float64](page, "window.longestTaskMs"), "longest-task-ms")
	b.ReportMetric(float64(storedCount.Load())/time.Since(startedAt).Seconds(), "decisions/s")
}

// BenchmarkExport exports one station's decisions of a day, from the page cache.
func BenchmarkExport(b *testing.B) {
	const decisionCount = 13_500
	s, start := startScriptedFleet(b), time.Now().Add(-24*time.Hour)
	require.NoError(b, s.db.SaveNames(start, s.fleet))
	for index := range decisionCount {
		record := s.newRecord(start.Add(time.Duration(index) * 6 * time.Second))
		record.Spec.ID, record.Spec.Members[0] = decision.NewID(record.Spec.ID.CreatedAt(), 1, [6]byte{}), 1
		s.saveRecord(&record)
	}
	for _, format := range []client.ExportFormat{client.FormatCSV, client.FormatJSONLines} {
		b.Run(string(format), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, s.client.Export(b.Context(), client.Filter{Member: formatStationName(1)}, format, io.Discard))
			}
		})
	}
}
