// Package family generates random scenarios. A family fixes the kind of question, such as whether the
// fleet keeps its promises in a surge, and a seed draws everything else. "gonogo scenario --help" lists them.
package family

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Family is a distribution of scenarios.
type Family struct {
	Name, Summary string
	// stream names the random stream. Families that share one draw the same values in the steps that they share.
	stream string
	// steps draw the parts of a scenario, in order. The first draws the fleet.
	steps []func(*draft)
}

// List returns all families.
func List() []Family {
	define := func(name, summary string, steps ...func(*draft)) Family { return Family{name, summary, name, steps} }
	const tight, ample = 1, 1.5
	return []Family{
		define("planned", "loss or fades; requests give only the rounds, so the product chooses the deadline",
			drawRegionalFleet, drawLoss, drawLoad),
		define("tight", "loss or fades, with a deadline close to what the links allow",
			drawRegionalFleet, drawLoss, drawLoad, fixDeadline(tight)),
		define("surge", "loss or fades, and a surge of 2 to 20 times the load",
			drawRegionalFleet, drawLoss, drawLoad, drawSurge, fixDeadline(ample)),
		define("faults", "loss or fades, with outages, cuts, slow towers, crashes, pauses and disk faults; 40% of fleets have backup links",
			drawRegionalFleet, drawLoss, drawLoad, fixDeadline(ample), drawFaults(agreementFaults), drawBackups(0.4, regionalTechnologies)),
		define("execution", "loss or fades, with cancellations, crashes, wrong clocks, and controllers and breakers that fail",
			drawRegionalFleet, drawLoss, drawLoad, drawCancellation, fixDeadline(ample), drawFaults(executionFaults)),
		define("lossless", "a surge with no loss or fault, and any kind of request: every admitted decision must be GO",
			drawRegionalFleet, drawLoad, drawSurge, drawRequest),
		define("field", "as lossless, with slow disks, NAT, duplicates, and controllers that use all of vote_time",
			drawFieldFleet, drawDuplicates, drawLoad, drawSlowVotes, drawSurge, drawRequest),
		define("extreme", "as lossless, on 2 to 160 stations whose links, towers, groups and load are far from the usual",
			drawExtremeFleet, drawExtremeLoad, drawSurge, drawRequest),
		{"extreme-backup", "the extreme scenario of the same seed, with backup links and outages: decisions on other towers must be GO", "extreme",
			[]func(*draft){drawExtremeFleet, drawExtremeLoad, drawSurge, drawRequest, drawBackups(1, extremeTechnologies)}},
		{"clean", "the tight scenario of the same seed, with at most 0.6% loss and no fades: it should never do worse", "tight",
			[]func(*draft){drawRegionalFleet, drawLoss, drawLoad, fixDeadline(tight), drawCleanLinks}},
		define("incident", "a light load on good links, with one or two faults that end by 50 s: how soon does the fleet recover?",
			drawLongRunFleet, drawLoad, drawLightLoad, fixDeadline(ample), drawLowLoss, drawIncident),
		define("degraded", "from 10 s to 50 s towers are slower than declared, or loss or delay rises, perhaps in a surge",
			drawLongQueueFleet, drawLoss, drawLoad, fixDeadline(ample), drawDegradation),
	}
}

// Find returns the family called name, in any letter case.
func Find(name string) (Family, error) {
	var names []string
	for _, candidate := range List() {
		if strings.EqualFold(candidate.Name, name) {
			return candidate, nil
		}
		names = append(names, candidate.Name)
	}
	return Family{}, fmt.Errorf("family %q is not one of %s", name, strings.Join(names, ", "))
}

// Options fix parts of a family's scenarios. The zero value leaves everything to the seed.
type Options struct {
	// Fleet, if set, is the design under test. The load, deadlines and faults are scaled to it.
	Fleet *scenario.FleetSpec
	// StationCount, if above zero, sets the size of a fleet that is drawn.
	StationCount int
}

// GenerateText returns a scenario file. It depends only on the family, seed and options.
func (f Family) GenerateText(seed uint64, options Options) []byte {
	d := &draft{random: rand.New(scenario.NewSource(seed, "family/"+f.stream, 0)), stationCount: options.StationCount}
	// The fleet is drawn in any case, so that a seed gives the same later draws with any fleet of the user's.
	f.steps[0](d)
	d.drawWiredRelays(rand.New(scenario.NewSource(seed, "family/wired_relays", 0)))
	if options.Fleet != nil {
		d.fleet, d.hasGivenFleet = *options.Fleet, true
	}
	for _, step := range f.steps[1:] {
		step(d)
	}
	return d.formatYAML(fmt.Sprintf("%s-%d", f.Name, seed), seed)
}

// Generate parses the result of GenerateText, with overrides as in scenario.Parse.
func (f Family) Generate(seed uint64, options Options, overrides ...string) (*scenario.Scenario, error) {
	return scenario.Parse(f.GenerateText(seed, options), overrides...)
}
