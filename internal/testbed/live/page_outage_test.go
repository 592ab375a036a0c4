package live

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// livenessStartTime lets the relays' lists replace the heartbeats of idle stations.
const livenessStartTime = 20 * time.Second

// openRelayedFleetPage starts two towers behind two wired relays, and opens the page after idleTime. It also returns the stations of each tower.
func openRelayedFleetPage(t *testing.T, idleTime time.Duration) (*Server, *browsertest.Page, map[string][]string) {
	testutil.SkipIfShort(t)
	t.Parallel()
	server, _ := startServerWithFleet(t, "{stations: 8, towers: 2, centres: 1, wired_relays: 2}")
	require.NoError(t, server.testbed.StartStations(t.Context()))
	require.NoError(t, server.testbed.WaitUntilReady(t.Context()))
	time.Sleep(idleTime)
	page := browsertest.Open(t, server.GetPageURL(), browsertest.Desktop)
	page.WaitForText("#summary", "10 of 10 stations")
	described, err := server.centre.Client.ListStations(t.Context())
	require.NoError(t, err)
	namesByTower := map[string][]string{}
	for _, station := range described.Stations {
		namesByTower[station.Tower] = append(namesByTower[station.Tower], station.Name)
	}
	return server, page, namesByTower
}

func killStations(t *testing.T, server *Server, names ...string) {
	for _, name := range names {
		_, err := server.killStation(t.Context(), stationRequest{Station: name})
		require.NoError(t, err)
	}
}

// waitForSilence takes up to 60 s behind a wired relay, which is more than the page's helpers allow.
func waitForSilence(t *testing.T, server *Server, count int) {
	require.Eventually(t, func() bool {
		list, err := server.centre.Client.ListAlarms(t.Context(), 0)
		return err == nil && list.Counts[client.AlarmSilent] >= count
	}, 90*time.Second, 500*time.Millisecond, "%d silent stations", count)
}

func TestPageShowsTheTrueLastContactAndATowersAlarmUnderEachStation(t *testing.T) {
	server, page, namesByTower := openRelayedFleetPage(t, livenessStartTime)
	_, err := server.addFault(t.Context(), FaultRequest{Kind: scenario.FaultTowerOutage, Targets: []string{"t00"}})
	require.NoError(t, err)
	// The kills fall in different phases of the relays' lists.
	killTimes := map[string]time.Time{}
	for _, name := range namesByTower["t01"][1:] {
		killStations(t, server, name)
		killTimes[name] = time.Now()
		time.Sleep(4 * time.Second)
	}
	waitForSilence(t, server, len(namesByTower["t00"])+len(killTimes))

	for name, killedAt := range killTimes {
		row := fmt.Sprintf(`[...document.querySelectorAll("[data-alarm=silent]")].find(e => e.textContent.includes(%q))`, name)
		page.WaitUntil(row)
		var truthfulTimes []string
		// A relay counts in whole seconds, and its list takes time to arrive.
		for offset := -time.Minute; offset <= 2*time.Second; offset += time.Second {
			truthfulTimes = append(truthfulTimes, killedAt.Add(offset).Format(time.TimeOnly))
		}
		shown := browsertest.Evaluate[string](page, row+`.textContent.match(/\d\d:\d\d:\d\d/)[0]`)
		require.Contains(t, truthfulTimes, shown, "the last contact with %s, which was killed at %v", name, killedAt)
	}

	page.WaitForText("[data-alarm=tower_silent]", "t00")
	page.TypeText("#history-station", namesByTower["t00"][1]+"\r")
	page.WaitUntil(fmt.Sprintf(`document.querySelector("[data-past-alarm=tower_silent]") && document.querySelectorAll("[data-past-alarm=silent]").length === 1
		&& document.querySelector("[data-past-alarm=silent]").textContent.includes(%q)`, namesByTower["t00"][1]))
}

func TestPageBlamesNoTowerForDeadWiredRelays(t *testing.T) {
	server, page, _ := openRelayedFleetPage(t, livenessStartTime)
	killStations(t, server, "w00", "w01")
	// A tower counts as silent 10 s before a station does.
	waitForSilence(t, server, 2)
	page.WaitUntil(`["w00", "w01"].every(name => [...document.querySelectorAll("[data-alarm=silent]")].some(e => e.textContent.includes(name)))`)
	page.WaitForText("#summary", "2 open alarms · 8 of 10 stations")
	page.WaitUntil(`document.querySelectorAll("[data-past-alarm=silent]").length >= 2`)
	require.Zero(t, browsertest.Evaluate[int](page, `document.querySelectorAll("[data-past-alarm=tower_silent]").length`), "past alarms about towers")
}

func TestPageOffersNoVoteThatAMemberWouldRefuse(t *testing.T) {
	server, page, _ := openRelayedFleetPage(t, 0)
	waitForCompleteHistory(t, server)
	page.TypeText("#member", "s0000, s0001, s0002\r")
	page.TypeText("#action", "open 7\r")
	page.Click("#confirm")
	page.Click("[data-member=s0001] [data-action='vote yes']")
	page.WaitForText("#message", "Voted YES at s0001")
	page.WaitUntil(`document.querySelector("[data-member=s0001] td:nth-child(2)").textContent.startsWith("yes")`)

	killStations(t, server, "s0002")
	_, err := server.restartStation(t.Context(), stationRequest{Station: "s0002"})
	require.NoError(t, err)
	page.WaitForText("[data-member=s0002]", "restarted, cannot vote")
	page.Click("[data-action='vote all']")
	page.WaitForText("#message", "Voted YES at s0000.")
}
