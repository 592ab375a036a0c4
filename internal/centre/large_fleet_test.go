package centre_test

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

// startLargeFleet returns once the centre has a report of each of 20,000 stations, which go on sending heartbeats.
func startLargeFleet(b *testing.B) *scriptedFleet {
	const largeStationCount = 20_000
	s := startExtendedFleet(b, largeStationCount-stationCount)
	var reports []centre.ReceivedReport
	for _, station := range s.fleet.Stations() {
		if !station.IsCentre {
			reports = append(reports, s.newReport(station.ID))
		}
	}
	s.saveReports(reports...)
	var reporting sync.WaitGroup
	b.Cleanup(reporting.Wait)
	reporting.Go(func() {
		pace := rate.NewLimiter(rate.Every(feed.HeartbeatInterval/largeStationCount), 100)
		for index := 0; pace.WaitN(b.Context(), 100) == nil; index = (index + 100) % len(reports) {
			for _, report := range reports[index : index+100] {
				s.centre.HandleEvent(newReportEvent(report))
			}
		}
	})
	time.Sleep(feed.HeartbeatInterval)
	return s
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLargeFleet reports the CPU time of the whole process, with the client and the work that "idle" measures.
func BenchmarkLargeFleet(b *testing.B) {
	s, registry := startLargeFleet(b), prometheus.NewRegistry()
	registry.MustRegister(s.centre)
	run := func(name string, call func(context.Context) (any, error)) {
		b.Run(name, func(b *testing.B) {
			startTime := readCPUTime(b)
			for b.Loop() {
				_, err := call(b.Context())
				require.NoError(b, err)
			}
			b.ReportMetric(float64(readCPUTime(b)-startTime)/1e6/float64(b.N), "cpu-ms/op")
		})
	}
	run("idle", func(context.Context) (any, error) { return <-time.After(time.Second), nil })
	run("stations", func(ctx context.Context) (any, error) { return s.client.ListStations(ctx) })
	run("alarms", func(ctx context.Context) (any, error) { return s.client.ListAlarms(ctx, 100) })
	run("list", func(ctx context.Context) (any, error) { return s.client.List(ctx, client.ListRequest{Limit: 50}) })
	run("controller", func(context.Context) (any, error) { return s.centre.Stations.HasCurrentEquipment(1), nil })
	run("metrics", func(context.Context) (any, error) { return registry.Gather() })
}

// BenchmarkLargeFleetPage leaves the page open for 10 s in each iteration.
func BenchmarkLargeFleetPage(b *testing.B) {
	s := startLargeFleet(b)
	openedAt := time.Now()
	page := browsertest.Open(b, s.server.URL+"/#token="+testToken, browsertest.Desktop)
	page.WaitForText("#summary", "20,000 of 20,000 stations")
	loadTime, startTime := time.Since(openedAt), readCPUTime(b)
	browsertest.Evaluate[bool](page, `window.longTasks = [0], new PerformanceObserver((list) => {
		window.longTasks.push(...list.getEntries().map((task) => task.duration));
	}).observe({type: "longtask"}), true`)
	for b.Loop() {
		time.Sleep(10 * time.Second)
	}
	b.ReportMetric(loadTime.Seconds(), "load-s")
	b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(b.Elapsed()), "centre-cores")
	b.ReportMetric(browsertest.Evaluate[float64](page, "Math.max(...window.longTasks)"), "longest-task-ms")
}
