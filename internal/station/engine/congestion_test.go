package engine_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func (f *testFleet) restartStations(downtime time.Duration, stations ...int) {
	f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultKill, For: downtime, Disk: scenario.DiskKeep}, Stations: stations})
	f.advance(downtime + 2*time.Second)
}

// runOverload opens more decisions than the first tower can carry, and calls afterBurst after
// each station's turn has come. It returns the requests that the route admitted and refused.
func (f *testFleet) runOverload(afterBurst func()) (admitted, refused map[decision.ID]decision.Request) {
	f.t.Helper()
	members := listIndexes(len(f.world.Stations))
	admitted, refused = map[decision.ID]decision.Request{}, map[decision.ID]decision.Request{}
	for burst := range 40 {
		for _, initiator := range members {
			request := f.buildRequest(f.world.Towers[0].Stations...)
			// Another tower's relay has capacity left, so it invites its members to the decisions that the first refuses.
			if !slices.Contains(f.world.Towers[0].Stations, initiator) {
				if burst%10 != 9 {
					continue
				}
				request = f.buildRequest(members...)
			}
			request.Action, request.IdempotencyKey = strings.Repeat("x", decision.MaxActionBytes), fmt.Sprint("key ", burst, initiator)
			request.Priority = decision.PriorityUrgent // The initiator refuses any other before the route has to.
			if id, err := f.tryOpen(initiator, request); err == nil {
				admitted[id] = request
			} else {
				requireCode(f.t, "an open during the overload", err, decision.CodeBusy)
			}
		}
		f.advance(50 * time.Millisecond)
		afterBurst()
	}
	for id, request := range admitted {
		if err := f.waitForAnswer(id); err != nil {
			requireCode(f.t, "the route's answer", err, decision.CodeBusy)
			refused[id] = request
			delete(admitted, id)
		}
	}
	if len(admitted) == 0 || len(refused) == 0 {
		f.t.Fatalf("the route admitted %d decisions and refused %d, expected some of each", len(admitted), len(refused))
	}
	return admitted, refused
}

// With a threshold of 1, any level of a refused decision would be GO. With two towers, one relay may
// have invited its members when the other refuses.
func TestDecisionRefusedByRouteNeverRunsAndFreesItsKey(t *testing.T) {
	testutil.SkipIfShort(t)
	const stationCount = 16
	f := startFleetFrom(t, fmt.Sprintf("stations: %d, towers: 2", stationCount), fixThreshold(1))
	members := listIndexes(stationCount)
	var highestBusyShare float64
	admitted, refused := f.runOverload(func() { highestBusyShare = max(highestBusyShare, f.getStatus(0).BusyShare) })
	if highestBusyShare == 0 {
		t.Error("BusyShare stayed 0 during the overload")
	}
	// The repeat reaches members that may still hold the refused attempt.
	first := slices.MinFunc(slices.Collect(maps.Keys(refused)), func(a, b decision.ID) int { return bytes.Compare(a[:], b[:]) })
	f.advance(testDeadline / 2) // The queued invitations leave within this time.
	repeat := f.open(scenario.ToIndex(first.Initiator()), refused[first])
	require.NoError(t, f.waitForAnswer(repeat))
	admitted[repeat] = refused[first]
	f.advance(testDeadline + decision.ExecuteWindow)
	for id, request := range admitted {
		group := members
		if len(request.Members) < stationCount {
			group = f.world.Towers[0].Stations
		}
		f.requireExecuted(id, group...)
	}
	var proposedCount int
	for id := range refused {
		initiator := scenario.ToIndex(id.Initiator())
		for _, member := range members {
			if f.countEvents(member, id, decision.EventProposed) > 0 && member != initiator {
				proposedCount++
				f.requireNoGo(member, id, decision.ReasonRefused, initiator)
			}
			if record, _ := f.ReadRecord(member, id); record.Level != 0 || len(f.executeTimes[id]) != 0 {
				t.Fatalf("the refused decision %v has level %d at station %d, and %d executions", id, record.Level, member, len(f.executeTimes[id]))
			}
		}
	}
	if proposedCount == 0 {
		t.Error("no refused decision reached a member")
	}
}

// Requests with the longest action exceed the links' capacity for the whole of one decision.
func TestOfferBurstStarvesNeitherLevelsNorAlarms(t *testing.T) {
	testutil.SkipIfShort(t)
	f := startFleet(t, 8, nil)
	members := listIndexes(8)
	short := f.buildRequest(members...)
	short.Deadline = 0
	missed := f.open(0, short)
	f.advanceToDeadline(missed, -500*time.Millisecond)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultPause, For: time.Second + decision.ExecuteWindow}, 7)
	f.advance(time.Second + decision.ExecuteWindow)

	running := f.open(0, f.buildRequest(members...))
	request, busyCount := f.buildRequest(members...), 0
	request.Action = strings.Repeat("x", decision.MaxActionBytes)
	for index := range int(testDeadline / (5 * time.Millisecond)) {
		if _, err := f.tryOpen(index%len(members), request); err != nil {
			requireCode(t, "an open during the burst", err, decision.CodeBusy)
			busyCount++
		}
		f.advance(5 * time.Millisecond)
	}
	if busyCount == 0 {
		t.Fatal("no request was busy, so the burst did not fill the links")
	}
	f.requireExecuted(running, members...)
	for _, member := range members {
		if count := f.countEvents(member, missed, decision.EventMissed); count != 1 {
			t.Errorf("station %d has %d missed events, expected 1", member, count)
		}
	}
}

// Every station restarts inside a decision, so all need new sessions and the others' reports at once.
func TestFleetWideRestartEndsIdle(t *testing.T) {
	testutil.SkipIfShort(t)
	f := startFleet(t, 60, nil)
	members := listIndexes(60)
	interrupted := f.open(0, f.buildRequest(members...))
	f.advance(500 * time.Millisecond)
	f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultLoss, For: 6 * time.Minute, Loss: 0.2}})
	f.restartStations(testDeadline, members...)
	f.waitUntilReady(0)
	request := f.buildRequest(members...)
	request.Deadline = 30 * time.Second
	next := f.open(0, request)
	f.advanceToDeadline(next, decision.ExecuteWindow)
	f.requireExecuted(next, members...)
	f.advance(3 * time.Minute)
	for _, member := range members {
		if view := f.getView(member, interrupted); view.Status != decision.StatusAbstained {
			t.Errorf("station %d has status %s, expected abstained", member, view.Status)
		}
	}
	f.advance(3 * time.Minute)
	f.requireOnlyKeepalives(time.Minute)
}

// Station 0 keeps running, and has seen a handshake from station 1 whose clock was an hour later.
func TestRestartWithEarlierClockReconnects(t *testing.T) {
	f := startFleet(t, 2, nil)
	f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: time.Minute, Offset: time.Hour}, Stations: []int{0, 1}})
	f.restartStations(time.Second, 1)
	before := f.open(1, f.buildRequest(0, 1))
	f.advance(testDeadline + decision.ExecuteWindow)
	f.requireExecuted(before, 0, 1)
	f.advance(2 * time.Minute)
	f.restartStations(time.Second, 1)
	f.requireExecuted(f.decide(1, 0), 0, 1)
}

// An idle relay has too little traffic to infer its capacity from.
func TestIdleRelayIsNotBusy(t *testing.T) {
	f := startFleet(t, 8, nil)
	f.open(0, f.buildRequest(listIndexes(8)...))
	for second := range 40 {
		f.advance(time.Second)
		if share := f.getStatus(0).BusyShare; share != 0 {
			t.Fatalf("BusyShare is %.2f at %d s after the only decision, expected 0", share, second+1)
		}
	}
}
