package engine_test

import (
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
	"github.com/stretchr/testify/require"
)

// scheduleChecks has each centre ask about all orders after confirm_timeout, as a centre does for those whose reports are late.
// selectPeer returns the station to ask.
func scheduleChecks(f *testFleet, orders []decision.ID, priority rpc.Priority, selectPeer func(decision.ID) fleet.StationID) {
	for _, centre := range f.GetFleet().ListCentres() {
		f.Call(f.Now()+10*time.Second, scenario.ToIndex(centre.ID), func(now clock.Now, e sim.Engine) {
			for _, id := range orders {
				body := (&feed.Call{Operation: feed.OperationGet, Decision: id}).Encode()
				call := rpc.Call{Kind: rpc.KindCentreCall, Peers: []fleet.StationID{selectPeer(id)}, Body: body, Priority: priority, Timeout: 5 * time.Second}
				_, err := e.(recordingEngine).RPC().Start(now, call)
				require.NoError(f.t, err)
			}
		})
	}
}

// startRelayedFlood has each station send long requests to the others, through the relays.
func startRelayedFlood(f *testFleet, priority rpc.Priority) {
	const unknownKind, callCount = 60_000, 30
	var members []fleet.StationID
	for _, station := range f.GetFleet().Stations() {
		if !station.IsCentre {
			members = append(members, station.ID)
		}
	}
	for _, member := range members {
		f.callEngine(scenario.ToIndex(member), func(now clock.Now, e *engine.Engine) {
			for range callCount {
				_, err := e.RPC().Start(now, rpc.Call{Kind: unknownKind, Peers: members, Body: make([]byte, 300), Priority: priority, Timeout: 20 * time.Second})
				require.NoError(f.t, err)
			}
		})
	}
}

func TestControlMessagesLeaveRoomForGuaranteedDecisions(t *testing.T) {
	testutil.SkipIfShort(t)
	const narrowTowers = "tower_rate: 400kbit, "
	askInitiators := func(priority rpc.Priority) func(*testFleet, []decision.ID) {
		return func(f *testFleet, orders []decision.ID) { scheduleChecks(f, orders, priority, decision.ID.Initiator) }
	}
	askOneStation := func(f *testFleet, orders []decision.ID) {
		scheduleChecks(f, orders, rpc.PriorityUrgent, func(decision.ID) fleet.StationID { return orders[0].Initiator() })
	}
	floodRelays := func(f *testFleet, _ []decision.ID) { startRelayedFlood(f, rpc.PriorityUrgent) }
	for name, test := range map[string]struct {
		linkRate, towerRate string
		addLoad             func(*testFleet, []decision.ID)
		seedCount           uint64
	}{
		"overdue checks":               {"1Mbit", narrowTowers, askInitiators(rpc.PriorityNormal), 1},
		"urgent checks":                {"1Mbit", narrowTowers, askInitiators(rpc.PriorityUrgent), 5},
		"urgent checks at one station": {"128kbit", "", askOneStation, 1},
		"relayed, narrow links":        {"128kbit", "", floodRelays, 1},
		"relayed, narrow towers":       {"1Mbit", narrowTowers, floodRelays, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= test.seedCount; seed++ {
				noGoCount, admittedCount := countNoGoAfterAlarmFlood(t, seed, test.linkRate, test.towerRate, test.addLoad)
				if noGoCount > 0 || admittedCount < 50 {
					t.Errorf("%d of %d admitted decisions of seed %d are NO-GO, expected 0 of at least 50", noGoCount, admittedCount, seed)
				}
			}
		})
	}
}

// startNarrowFleet returns a fleet with a guaranteed order pending at two members, which leaves control messages their least share.
func startNarrowFleet(t *testing.T, linkRate string) (f *testFleet, members []int, pending decision.ID) {
	f = startScenario(t, "network: {loss: 0}\nfleet: {stations: 6, towers: 2, centres: 2, links: [{class: a, share: 1, delay: 10ms, jitter: 1ms, rate: "+linkRate+"}]}", nil)
	f.waitUntilReady(listIndexes(6)...)
	_, members = f.splitByRole()
	members = members[:2]
	request := f.buildRequest(members...)
	request.Deadline, request.Timing, request.CancelTime = 50*time.Minute, decision.TimingFixed, new(45*time.Minute)
	pending = f.open(0, request)
	require.NoError(t, f.waitForAnswer(pending))
	return f, members, pending
}

// countAlarmedDecisions counts those of which a report with an alarm has reached centre.
func (f *testFleet) countAlarmedDecisions(centre int) int {
	alarmed := map[decision.ID]bool{}
	for _, event := range f.centreEvents[centre] {
		if report, err := feed.DecodeReport(event.Body); event.Kind == rpc.KindReport && err == nil {
			for _, entry := range report.Entries {
				if entry.IsAlarm() {
					alarmed[entry.ID] = true
				}
			}
		}
	}
	return len(alarmed)
}

func TestFewAlarmsDoNotWaitForTheBudget(t *testing.T) {
	t.Parallel()
	f, members, _ := startNarrowFleet(t, "32kbit")
	centres := f.GetFleet().ListCentres()
	first, second := scenario.ToIndex(centres[0].ID), scenario.ToIndex(centres[1].ID)
	failOrders := func(count int) {
		request := f.buildRequest(members...)
		request.Timing, request.Deadline, request.ExecuteAt = decision.TimingFixed, 0, sim.Epoch.Add(f.Now()+2*time.Minute).Truncate(time.Second)
		request.Action = strings.Repeat("x", 250)
		var ids []decision.ID
		for range count {
			ids = append(ids, f.open(members[0], request))
			f.advance(5 * time.Second)
		}
		f.advanceToDeadline(ids[0], 10*time.Millisecond)
		for _, id := range ids {
			require.NoError(t, f.reportResult(members[0], id, decision.ResultFailed))
		}
		f.advance(3 * time.Second)
	}
	failOrders(5)
	require.Equal(t, []int{5, 5}, []int{f.countAlarmedDecisions(first), f.countAlarmedDecisions(second)})

	f.Kill(second, time.Hour, scenario.DiskKeep)
	failOrders(2)
	f.advance(10 * time.Minute)
	failOrders(3)
	require.Equal(t, 10, f.countAlarmedDecisions(first), "while the other centre is down")
}

func TestCancellationIsPromptBehindOtherControlMessages(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, priority := range map[string]rpc.Priority{"normal": rpc.PriorityNormal, "urgent": rpc.PriorityUrgent} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, members, pending := startNarrowFleet(t, "256kbit")
			orders := f.failOrdersTogether(100, func(int) []int { return members })
			scheduleChecks(f, orders, priority, decision.ID.Initiator)
			startRelayedFlood(f, priority)
			for _, delay := range []time.Duration{time.Second, 10 * time.Second} {
				f.advance(delay)
				startedAt := f.Now()
				require.NoError(t, f.cancel(members[0], pending, "crew on the line"))
				require.Less(t, f.Now()-startedAt, 2*time.Second, "the time of the cancellation")
			}
		})
	}
}
