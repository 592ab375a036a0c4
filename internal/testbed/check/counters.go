package check

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// Traffic is the sum of history.Traffic entries.
type Traffic struct {
	Datagrams, Bytes, BackupBytes, Drops uint64
}

// Machine is the health of the test machines: sums of counts, and the maximum of everything else.
type Machine struct {
	history.Health
	MemoryFileSystem bool
	// StolenSampleCount is the number of samples whose stolen time exceeds DefaultTolerance. They excuse nothing.
	StolenSampleCount int
}

type counters struct {
	trafficBySecond []Traffic
	dropsByCause    map[string]uint64
	machine         Machine
	// usageByStation is empty for a history of format 1.
	usageByStation []history.Usage
}

func (c *counters) addUsage(station, stationCount int, usage *history.Usage) {
	if c.usageByStation == nil {
		c.usageByStation = make([]history.Usage, stationCount)
	}
	c.usageByStation[station].Add(usage)
}

func (c *counters) addTraffic(at time.Duration, traffic *history.Traffic) {
	// An entry covers the second before it. Rounding absorbs the jitter of a real timer.
	second := max(int(at.Round(time.Second)/time.Second)-1, 0)
	if missing := second + 1 - len(c.trafficBySecond); missing > 0 {
		c.trafficBySecond = append(c.trafficBySecond, make([]Traffic, missing)...)
	}
	if c.dropsByCause == nil {
		c.dropsByCause = map[string]uint64{}
	}
	sum := &c.trafficBySecond[second]
	sum.Datagrams += traffic.Datagrams
	sum.Bytes += traffic.Bytes
	sum.BackupBytes += traffic.BackupBytes
	for cause, count := range traffic.Drops {
		if count > 0 {
			sum.Drops += count
			c.dropsByCause[cause] += count
		}
	}
}

func (c *counters) addHealth(health *history.Health) {
	sum := &c.machine
	sum.KernelDrops += health.KernelDrops
	sum.LateDatagrams += health.LateDatagrams
	sum.MaxLateness = max(sum.MaxLateness, health.MaxLateness)
	sum.CPU = max(sum.CPU, health.CPU)
	sum.MaxNodeRSS = max(sum.MaxNodeRSS, health.MaxNodeRSS)
	sum.MaxNodePSS = max(sum.MaxNodePSS, health.MaxNodePSS)
	if health.StolenTime > DefaultTolerance {
		sum.StolenSampleCount++
	}
}
