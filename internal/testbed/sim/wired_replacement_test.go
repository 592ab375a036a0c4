package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	twoWiredRelaysScenario = `{duration: 20s, fleet: {stations: 48, towers: 4, wired_relays: 2},
	load: {rate: 6, group_size: {min: 4, max: 12}, rounds: 30, deadline: 10s}}`
	firstWiredRelay, cutMember = 48, 7
)

func requireGoRate(t *testing.T, world *scenario.World, minGoRate float64) {
	t.Helper()
	require.GreaterOrEqual(t, *report.New(checkRun(t, Config{World: world})).GoRate, minGoRate, "GO rate")
}

func cutFromWiredRelays(world *scenario.World) {
	for relay := firstWiredRelay; relay < len(world.Stations); relay++ {
		cut := scenario.FaultSpec{Kind: scenario.FaultLinkCut, At: 2 * time.Second, For: time.Minute}
		world.Faults = append(world.Faults, scenario.Fault{FaultSpec: cut, Stations: []int{cutMember, relay}})
	}
}

func TestFieldRelayHelpsAMemberThatIsCutFromBothWiredRelays(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	world := expandScenario(t, twoWiredRelaysScenario)
	cutFromWiredRelays(world)
	requireGoRate(t, world, 0.95)
}

func TestInitiatorThatIsCutFromBothWiredRelaysUsesFieldRelays(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	world := expandScenario(t, twoWiredRelaysScenario, "load.rate=0", "duration=40s")
	cutFromWiredRelays(world)
	for second := 20; second < 40; second++ {
		world.AddDecision(time.Duration(second)*time.Second, cutMember, []int{cutMember, 10, 20, 30}, scenario.Terms{Rounds: 20, Deadline: 14 * time.Second})
	}
	requireGoRate(t, world, 0.95)
}

// repeatPauses lets the stations of the world's pause run for 50 ms in every 250 ms, until end.
func repeatPauses(world *scenario.World, end time.Duration) {
	for pause := world.Faults[0]; pause.At < end; {
		pause.At += 250 * time.Millisecond
		world.Faults = append(world.Faults, pause)
	}
}

func TestStarvedWiredRelayIsReplaced(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	world := expandScenario(t, twoWiredRelaysScenario, "faults=[{kind: pause, at: 2s, for: 200ms, count: 1, select: wired_relays}]")
	repeatPauses(world, 30*time.Second)
	requireGoRate(t, world, 0.95)
}

// addDelay delays the datagrams that isSelected by 300 ms, from 5 s until end.
func addDelay(end time.Duration, isSelected func(Datagram) bool) Hooks {
	return Hooks{OnSend: func(now time.Duration, datagram Datagram) (verdict Verdict) {
		if now > 5*time.Second && now < end && isSelected(datagram) {
			verdict.Delay = 300 * time.Millisecond
		}
		return verdict
	}}
}

func isOfFirstWiredRelay(datagram Datagram) bool { return datagram.From == firstWiredRelay }

func TestWiredRelayOnASlowLinkIsReplaced(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	result := checkRun(t, Config{World: expandScenario(t, twoWiredRelaysScenario), Hooks: addDelay(time.Hour, isOfFirstWiredRelay)})
	for _, d := range result.Decisions {
		require.True(t, d.Go || d.SubmittedAt < 9*time.Second, "GO of the decision that was submitted at %v", d.SubmittedAt)
	}
}

func TestWiredRelayResignsOnlyWhileItAloneIsImpaired(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const faultEnd = 15 * time.Second
	for name, test := range map[string]struct {
		starvedCount int
		isDelayed    func(Datagram) bool
		// expectedCount wired relays serve at the end of the fault, and both do later.
		expectedCount int
	}{
		"one is starved":                {starvedCount: 1, expectedCount: 1},
		"both are starved":              {starvedCount: 2, expectedCount: 2},
		"one has a slow link":           {isDelayed: isOfFirstWiredRelay, expectedCount: 1},
		"all links are slow":            {isDelayed: func(Datagram) bool { return true }, expectedCount: 2},
		"the path between them is slow": {isDelayed: func(d Datagram) bool { return min(d.From, d.To) >= firstWiredRelay }, expectedCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := Config{World: expandScenario(t, twoWiredRelaysScenario, "duration=45s", "load.rate=0.5"), Workers: 1}
			if test.isDelayed != nil {
				config.Hooks = addDelay(faultEnd, test.isDelayed)
			} else {
				fault := fmt.Sprintf("faults=[{kind: pause, at: 2s, for: 200ms, count: %d, select: wired_relays}]", test.starvedCount)
				config.World = expandScenario(t, twoWiredRelaysScenario, "duration=45s", "load.rate=0.5", fault)
				repeatPauses(config.World, faultEnd-3*time.Second)
			}
			s, err := New(config)
			require.NoError(t, err)
			require.NoError(t, s.Start(t.Context()))
			countServingRelays := func(at time.Duration) (count int) {
				require.NoError(t, s.RunUntil(t.Context(), at))
				for _, relay := range s.stations[firstWiredRelay:] {
					if relay.readStatus(s.Now()).IsRelay {
						count++
					}
				}
				return count
			}
			require.Equal(t, []int{test.expectedCount, 2}, []int{countServingRelays(faultEnd), countServingRelays(45 * time.Second)}, "wired relays that serve")
		})
	}
}

// A process that is killed loses the datagrams that it has yet to send, such as the offer for the secondary relay.
func TestWiredRelayThatDiesBeforeItPassesAnOfferOnCostsNoDecision(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const openAt = 3 * time.Second
	for killDelay := 50 * time.Millisecond; killDelay <= 600*time.Millisecond; killDelay += 50 * time.Millisecond {
		world := expandScenario(t, twoWiredRelaysScenario, "load.rate=0", "duration=5s", "fleet.stations=24", "fleet.towers=2", fmt.Sprint("seed=", killDelay.Milliseconds()))
		for _, tower := range world.Towers {
			world.AddDecision(openAt, tower.Stations[0], tower.Stations[:8], scenario.Terms{Rounds: 50, Deadline: 16 * time.Second, Timing: decision.TimingEarliest})
		}
		const relay = 24
		kill := scenario.FaultSpec{Kind: scenario.FaultKill, At: openAt + killDelay, For: time.Minute, Disk: scenario.DiskKeep}
		cut := scenario.FaultSpec{Kind: scenario.FaultLinkCut, At: openAt, For: time.Minute, OneWay: true}
		world.Faults = []scenario.Fault{{FaultSpec: cut, Stations: []int{relay, relay + 1}}, {FaultSpec: kill, Stations: []int{relay}}}
		for _, d := range checkRun(t, Config{World: world}).Decisions {
			assert.True(t, d.Go, "GO after a kill %v after the request", killDelay)
		}
	}
}

func TestWiredRelayThatReturnsAfterStarvationRefusesNothing(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := 1; seed <= 4; seed++ {
		world := expandScenario(t, twoWiredRelaysScenario, "duration=50s", "network.loss=0", "fleet.stations=24", "load.rate=3", "load.group_size.max=8",
			fmt.Sprint("seed=", seed), "faults=[{kind: pause, at: 5s, for: 200ms, count: 1, select: wired_relays}]")
		repeatPauses(world, 15*time.Second)
		for _, d := range checkRun(t, Config{World: world}).Decisions {
			require.True(t, d.Go || d.SubmittedAt < 25*time.Second, "GO of the request at %v with seed %d", d.SubmittedAt, seed)
		}
	}
}
