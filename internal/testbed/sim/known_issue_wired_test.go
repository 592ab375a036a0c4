package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const twoWiredRelaysScenario = `{duration: 20s, fleet: {stations: 48, towers: 4, wired_relays: 2},
	load: {rate: 6, group_size: {min: 4, max: 12}, rounds: 30, deadline: 10s}}`

func checkGoRate(t *testing.T, world *scenario.World, minGoRate float64) error {
	t.Helper()
	if r := report.New(checkRun(t, Config{World: world})); *r.GoRate < minGoRate {
		return fmt.Errorf("the GO rate is %.3f, expected at least %g", *r.GoRate, minGoRate)
	}
	return nil
}

// With field relays, any other relay of the route helps such a member.
func TestKnownIssueMemberCutFromBothWiredRelaysHasNoHelper(t *testing.T) {
	t.Parallel()
	world := expandScenario(t, twoWiredRelaysScenario)
	const member, firstWiredRelay = 7, 48
	for relay := firstWiredRelay; relay < len(world.Stations); relay++ {
		cut := scenario.FaultSpec{Kind: scenario.FaultLinkCut, At: 2 * time.Second, For: time.Minute}
		world.Faults = append(world.Faults, scenario.Fault{FaultSpec: cut, Stations: []int{member, relay}})
	}
	testutil.RequireKnownIssue(t, checkGoRate(t, world, 0.95))
}

// One wired relay runs for 50 ms in every 250 ms, and the other is healthy.
func TestKnownIssueStarvedWiredRelayIsNotReplaced(t *testing.T) {
	t.Parallel()
	world := expandScenario(t, twoWiredRelaysScenario, "faults=[{kind: pause, at: 2s, for: 200ms, count: 1, select: wired_relays}]")
	for pause := world.Faults[0]; pause.At < 30*time.Second; {
		pause.At += 250 * time.Millisecond
		world.Faults = append(world.Faults, pause)
	}
	testutil.RequireKnownIssue(t, checkGoRate(t, world, 0.95))
}
