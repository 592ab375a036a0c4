package family

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// draft is a scenario under construction.
type draft struct {
	random *rand.Rand
	// stationCount is Options.StationCount.
	stationCount int
	// hasGivenFleet means that fleet is Options.Fleet.
	hasGivenFleet bool

	duration time.Duration
	fleet    scenario.FleetSpec
	network  scenario.Network
	load     scenario.Load
	// faults holds YAML mappings.
	faults []string
}

// span is a range of a positive quantity that may cover several orders of magnitude.
type span[T ~int | ~int64 | ~uint64 | ~float64] struct{ low, high T }

// draw returns a value whose logarithm is uniform.
func (s span[T]) draw(d *draft) T {
	return T(float64(s.low) * math.Pow(float64(s.high)/float64(s.low), d.random.Float64()))
}

func drawChoice[T any](d *draft, choices ...T) T { return choices[d.random.IntN(len(choices))] }

// drawFraction returns a uniform multiple of 0.01 from low to high.
func (d *draft) drawFraction(low, high float64) float64 {
	return roundFraction(low + (high-low)*d.random.Float64())
}

func roundFraction(value float64) float64 { return math.Round(100*value) / 100 }

func (d *draft) drawChance(probability float64) bool { return d.random.Float64() < probability }

func (d *draft) drawDuration(low, high time.Duration) time.Duration {
	return span[time.Duration]{low, high}.draw(d).Round(time.Millisecond)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(factor * float64(duration)).Round(time.Millisecond)
}

// formatYAML lays the file out for a person to read and edit.
func (d *draft) formatYAML(name string, seed uint64) []byte {
	var text bytes.Buffer
	writeLine := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	f, load := &d.fleet, &d.load
	writeLine("name: %s\nseed: %d\nduration: %v", name, seed, d.duration)
	writeLine("fleet:\n  stations: %d\n  towers: %d\n  tower_rate: %v\n  wired_relays: %d\n  queue: %v\n  links:", f.Stations, f.Towers, f.TowerRate, f.WiredRelays, f.Queue)
	writeLinks := func(links []scenario.LinkClass) {
		for _, link := range links {
			writeLine("    - {class: %q, share: %g, delay: %v, jitter: %v, rate: %v, sync_time: %v, nat_timeout: %v}",
				link.Class, link.Share, link.Delay, link.Jitter, link.Rate, link.SyncTime, link.NATTimeout)
		}
	}
	writeLinks(f.Links)
	if len(f.BackupLinks) > 0 {
		writeLine("  backup_towers: %s\n  backup_links:", f.BackupTowers)
		writeLinks(f.BackupLinks)
	}
	writeLine("network: {loss: %g, burst: %v, duplicate: %g}", d.network.Loss, d.network.Burst, d.network.Duplicate)
	var steps []string
	for _, step := range load.Steps {
		steps = append(steps, fmt.Sprintf("{at: %v, rate: %.2f}", step.At, step.Rate))
	}
	writeLine("load:\n  rate: [%s]\n  group_size: {min: %d, max: %d}", strings.Join(steps, ", "), load.MinGroupSize, load.MaxGroupSize)
	writeLine("  spread: %g\n  hotspot: {area: %g, share: %g}\n  zipf: %g", load.Spread, load.HotspotArea, load.HotspotShare, load.Zipf)
	writeLine("  no_vote: %g\n  cancel: %g\n  vote_delay: %v\n  vote_time: %v", load.NoVote, load.Cancel, load.VoteDelay, load.VoteTime)
	if load.Rounds > 0 {
		writeLine("  rounds: %d", load.Rounds)
	}
	if load.Deadline > 0 {
		writeLine("  deadline: %v", load.Deadline)
	}
	if len(d.faults) > 0 {
		writeLine("faults:\n  - %s", strings.Join(d.faults, "\n  - "))
	}
	return text.Bytes()
}
