package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	twoWiredRelaysScenario = `{duration: 20s, fleet: {stations: 48, towers: 4, wired_relays: 2},
	load: {rate: 6, group_size: {min: 4, max: 12}, rounds: 30, deadline: 10s}}`
	firstWiredRelay, cutMember = 48, 7
)

func checkGoRate(t *testing.T, config Config, minGoRate float64) error {
	t.Helper()
	if r := report.New(checkRun(t, config)); *r.GoRate < minGoRate {
		return fmt.Errorf("the GO rate is %.3f, expected at least %g", *r.GoRate, minGoRate)
	}
	return nil
}

func cutFromWiredRelays(world *scenario.World) {
	for relay := firstWiredRelay; relay < len(world.Stations); relay++ {
		cut := scenario.FaultSpec{Kind: scenario.FaultLinkCut, At: 2 * time.Second, For: time.Minute}
		world.Faults = append(world.Faults, scenario.Fault{FaultSpec: cut, Stations: []int{cutMember, relay}})
	}
}

func TestFieldRelayHelpsAMemberThatIsCutFromBothWiredRelays(t *testing.T) {
	t.Parallel()
	world := expandScenario(t, twoWiredRelaysScenario)
	cutFromWiredRelays(world)
	require.NoError(t, checkGoRate(t, Config{World: world}, 0.95))
}

func TestInitiatorThatIsCutFromBothWiredRelaysUsesFieldRelays(t *testing.T) {
	t.Parallel()
	world := expandScenario(t, twoWiredRelaysScenario, "load.rate=0", "duration=40s")
	cutFromWiredRelays(world)
	for second := 20; second < 40; second++ {
		world.AddDecision(time.Duration(second)*time.Second, cutMember, []int{cutMember, 10, 20, 30}, scenario.Terms{Rounds: 20, Deadline: 14 * time.Second})
	}
	require.NoError(t, checkGoRate(t, Config{World: world}, 0.95))
}

// repeatPauses lets the stations of the world's pause run for 50 ms in every 250 ms, until end.
func repeatPauses(world *scenario.World, end time.Duration) {
	for pause := world.Faults[0]; pause.At < end; {
		pause.At += 250 * time.Millisecond
		world.Faults = append(world.Faults, pause)
	}
}

func TestStarvedWiredRelayIsReplaced(t *testing.T) {
	t.Parallel()
	world := expandScenario(t, twoWiredRelaysScenario, "faults=[{kind: pause, at: 2s, for: 200ms, count: 1, select: wired_relays}]")
	repeatPauses(world, 30*time.Second)
	require.NoError(t, checkGoRate(t, Config{World: world}, 0.95))
}

func TestWiredRelayResignsOnlyWhileItAloneIsStarved(t *testing.T) {
	t.Parallel()
	for starvedCount, expectedRelayCount := range map[int]int{1: 1, 2: 2} {
		fault := fmt.Sprintf("faults=[{kind: pause, at: 2s, for: 200ms, count: %d, select: wired_relays}]", starvedCount)
		world := expandScenario(t, twoWiredRelaysScenario, fault, "duration=40s", "load.rate=0.5")
		repeatPauses(world, 10*time.Second)
		s, err := New(Config{World: world, Workers: 1})
		require.NoError(t, err)
		require.NoError(t, s.Start(t.Context()))
		countServingRelays := func(at time.Duration) (count int) {
			failoverRun{s, t}.runUntil(at)
			for _, relay := range s.stations[firstWiredRelay:] {
				if relay.readStatus(s.Now()).IsRelay {
					count++
				}
			}
			return count
		}
		require.Equal(t, []int{expectedRelayCount, 2}, []int{countServingRelays(11 * time.Second), countServingRelays(40 * time.Second)}, "relays that serve, with %d starved", starvedCount)
	}
}

func TestKnownIssueWiredRelayOnASlowLinkIsNotReplaced(t *testing.T) {
	t.Parallel()
	addDelay := func(now time.Duration, datagram Datagram) (verdict Verdict) {
		if datagram.From == firstWiredRelay && now > 5*time.Second {
			verdict.Delay = 300 * time.Millisecond
		}
		return verdict
	}
	testutil.RequireKnownIssue(t, checkGoRate(t, Config{World: expandScenario(t, twoWiredRelaysScenario), Hooks: Hooks{OnSend: addDelay}}, 0.95))
}
