package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/durable"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// trafficPollInterval is how far the count that the centres get may be behind.
	trafficPollInterval = time.Minute
	// A crash forgets the bytes of up to pollsPerTrafficSave polls.
	pollsPerTrafficSave = 10
	// keptMonthCount months stay, so that a clock that is wrong for a while erases no count.
	keptMonthCount = 3
)

var monthBytesDescription = prometheus.NewDesc(metricPrefix+"month_bytes", "Bytes sent and received in this calendar month (UTC), with IP and UDP headers.", []string{"link"}, nil)

// trafficMeter counts a node's bytes by month and link, across restarts. It is safe for concurrent use.
type trafficMeter struct {
	mutex sync.Mutex
	// months has the most recently used first.
	months []feed.Traffic
	// totals is the last argument of recordTotals.
	totals [fleet.UplinkCount]uint64
}

func (c *Config) getTrafficFile() string { return filepath.Join(c.DataDirectory, "traffic.json") }

// recordTotals takes the bytes of this process so far, and returns the count of the month of now.
func (m *trafficMeter) recordTotals(now time.Time, totals [fleet.UplinkCount]uint64) feed.Traffic {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := feed.Traffic{Month: feed.GetMonth(now)}
	if index := slices.IndexFunc(m.months, func(t feed.Traffic) bool { return t.Month == current.Month }); index >= 0 {
		current = m.months[index]
		m.months = slices.Delete(m.months, index, index+1)
	}
	for link, total := range totals {
		current.Bytes[link] += total - m.totals[link]
	}
	m.totals, m.months = totals, slices.Insert(m.months[:min(len(m.months), keptMonthCount-1)], 0, current)
	return current
}

// loadCounts must precede every other use.
func (m *trafficMeter) loadCounts(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(content, &m.months)
}

func (m *trafficMeter) saveCounts(path string) error {
	m.mutex.Lock()
	content, _ := json.Marshal(m.months) // It holds only numbers.
	m.mutex.Unlock()
	return durable.ReplaceFile(path, content, 0o644)
}

// measureTraffic also passes the result on to the centres.
func (d *daemon) measureTraffic() (traffic feed.Traffic, err error) {
	err = d.driver.callEngine(func(now clock.Now) error {
		var totals [fleet.UplinkCount]uint64
		for link, counters := range d.driver.engine.GetStatus(now).Counters.Uplinks {
			totals[link] = counters.BytesSent + counters.BytesReceived
		}
		totals[fleet.Primary] += d.bootstrapBytes
		traffic = d.traffic.recordTotals(now.Wall, totals)
		d.driver.engine.SetTraffic(traffic)
		return nil
	})
	return traffic, err
}

// startTrafficMeter must precede the first report. The returned function measures for the last time, and must precede driver.stop.
func (d *daemon) startTrafficMeter(workers *sync.WaitGroup) (stop func()) {
	path := d.config.getTrafficFile()
	if err := d.traffic.loadCounts(path); err != nil {
		d.logger.Warn("this month's count of bytes starts again", "path", path, "error", err)
	}
	_, _ = d.measureTraffic() // It fails only after stop.
	d.driver.metrics.registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		if traffic, err := d.measureTraffic(); err == nil {
			for link, count := range traffic.Bytes {
				out <- prometheus.MustNewConstMetric(monthBytesDescription, prometheus.GaugeValue, float64(count), fleet.UplinkID(link).String())
			}
		}
	}))
	ctx, cancel := context.WithCancel(context.Background())
	workers.Go(func() {
		for ticks, pollCount := time.Tick(trafficPollInterval), 1; ctx.Err() == nil; pollCount++ {
			select {
			case <-ctx.Done():
			case <-ticks:
				_, _ = d.measureTraffic() // It fails only after stop.
			}
			// After a fault the path may no longer lead to the data directory.
			if (ctx.Err() != nil || pollCount%pollsPerTrafficSave == 0) && d.driver.store.GetFailure() == nil {
				_ = d.traffic.saveCounts(path) // The store reports a faulty disk, and the next save has the whole count.
			}
		}
	})
	return func() {
		_, _ = d.measureTraffic()
		cancel()
	}
}
