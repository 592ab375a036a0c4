// Package adversary tries to split groups, and measures how often it succeeds. An adversary is a
// fault schedule for the simulator or the loopback proxy. None reads a payload or a threshold.
package adversary

import (
	"fmt"
	"strings"

	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// Adversary is one strategy.
type Adversary struct {
	Name    string
	Summary string
	// buildWorld returns a world whose faults are the part of the strategy that is fixed in advance.
	buildWorld func(topology Topology, terms scenario.Terms, seed uint64) (*scenario.World, error)
	// newHooks, if set, returns the part that reacts to the run.
	newHooks func(*attack) sim.Hooks
}

// IsAdaptive reports whether the adversary reacts to the run, which requires the simulator.
func (a *Adversary) IsAdaptive() bool { return a.newHooks != nil }

// List returns all adversaries.
func List() []Adversary {
	return []Adversary{
		{"cut-after-vote", "drops everything sent to the last voter once its YES is saved and final", buildGroupWorld, cutAfterVote},
		{"cut-midway", "drops everything sent to the last voter a quarter of the way from its final YES to the deadline", buildGroupWorld, cutMidway},
		{"cut-at-failover", "kills the last voter's relay, if it is wired, as the levels start, and drops everything sent to that voter from level 2 on", buildGroupWorld, cutAtFailover},
		{"watch-silence", "delays one member, and cuts it off while the others are silent", buildGroupWorld, watchSilence},
		{"watch-sizes", "cuts one member off once it has answered and its datagrams get smaller", buildGroupWorld, watchSizes},
		{"watch-executions", "keeps each level from the last voter until the others would have executed at it", buildGroupWorld, watchExecutions},
		{"hold-at-cutoff", "keeps each level from the last voter until its cutoff, and for good once any view changes", buildGroupWorld, holdAtCutoff},
		{"crash-after-vote", "kills the last voter once it has sent its final YES, until after the deadline", buildGroupWorld, crashAfterVote},
		{"crash-in-sync", "kills the last voter during its first write after the vote, for one second", buildGroupWorld, crashInSync},
		{"disk-failure", "fails the last voter's writes after its YES, and kills and isolates it at the deadline", buildLongGroupWorld, failDisk},
		{"scheduled-cut", "drops everything sent to one member of each of 100 decisions at a fixed time", buildScheduledCutWorld, nil},
		{"tower", "takes a tower down under hundreds of live decisions, until their deadlines", buildTowerWorld, nil},
	}
}

// Find returns the adversary called name.
func Find(name string) (Adversary, error) {
	var names []string
	for _, candidate := range List() {
		if candidate.Name == name {
			return candidate, nil
		}
		names = append(names, candidate.Name)
	}
	return Adversary{}, fmt.Errorf("adversary %q is not one of %s", name, strings.Join(names, ", "))
}
