package check

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

func (f *Fault) isOutage() bool {
	return f.Kind == history.FaultTowerOutage || f.Kind == history.FaultStationOutage
}

// addBackupSpans notes the faults that act on each backup link, and limits the dark episodes of a station with two links
// to the times at which both are down.
func (c *checker) addBackupSpans() {
	stationsByTower := map[string][]int{}
	for index, station := range c.header.Stations {
		if station.BackupTower != "" {
			stationsByTower[station.BackupTower] = append(stationsByTower[station.BackupTower], index)
		}
	}
	c.backupSpansByStation = make([][]faultSpan, len(c.header.Stations))
	for index := range c.result.Faults {
		fault := &c.result.Faults[index]
		var stations []int
		if fault.Kind == history.FaultStationOutage && !fault.IsPrimaryOnly {
			stations = fault.Stations
		}
		for _, tower := range fault.Towers {
			stations = append(stations, stationsByTower[tower]...)
		}
		for _, station := range stations {
			c.backupSpansByStation[station] = append(c.backupSpansByStation[station], faultSpan{c.getFaultInterval(fault), index})
		}
	}
	for index := range c.timelines {
		if c.header.Stations[index].BackupTower != "" {
			c.intersectDarkEpisodes(&c.timelines[index], c.backupSpansByStation[index])
		}
	}
}

func (c *checker) intersectDarkEpisodes(t *timeline, backupSpans []faultSpan) {
	var episodes []episode
	for _, e := range t.episodes {
		if e.condition != dark {
			episodes = append(episodes, e)
			continue
		}
		for _, span := range backupSpans {
			if c.result.Faults[span.index].isOutage() && span.overlaps(e.interval) {
				episodes = append(episodes, episode{interval: interval{max(e.start, span.start), min(e.end, span.end)}, condition: dark, slack: e.slack})
			}
		}
	}
	t.episodes = episodes
}

// hasBackupFault is hasFault for the backup links of stations. Such a fault excuses a prediction, but no broken promise.
func (c *checker) hasBackupFault(stations []int, span interval, matches func(*Fault) bool) bool {
	return slices.ContainsFunc(stations, func(station int) bool {
		return slices.ContainsFunc(c.backupSpansByStation[station], func(s faultSpan) bool { return s.overlaps(span) && matches(&c.result.Faults[s.index]) })
	})
}
