package engine_test

import (
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func (f *testFleet) restartStations(downtime time.Duration, stations ...int) {
	f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultKill, For: downtime, Disk: scenario.DiskKeep}, Stations: stations})
	f.advance(downtime + 2*time.Second)
}

// Requests with the longest action exceed the links' capacity for the whole of one decision.
func TestOfferBurstStarvesNeitherLevelsNorAlarms(t *testing.T) {
	f := startFleet(t, 8, nil)
	members := listIndexes(8)
	short := f.buildRequest(members...)
	short.Deadline = 4 * time.Second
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
func TestFleetWideRestartEndsInSilence(t *testing.T) {
	f := startFleet(t, 60, nil)
	members := listIndexes(60)
	interrupted := f.open(0, f.buildRequest(members...))
	f.advance(500 * time.Millisecond)
	f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultLoss, For: time.Hour, Loss: 0.2}})
	f.restartStations(testDeadline, members...)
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
	if count := f.countDatagrams(time.Minute); count != 0 {
		t.Errorf("the fleet still sent %d datagrams in a minute", count)
	}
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
		if utilization := f.getStatus(0).Utilization; utilization > 0.5 {
			t.Fatalf("utilization is %.2f at %d s after the only decision, expected at most 0.5", utilization, second+1)
		}
	}
}
