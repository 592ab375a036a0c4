package centre_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// This file calls the engines of a virtualFleet directly, for tests of stations that have no centre to ask.

const (
	attemptDeadline = 8 * time.Second
	// alarmTime follows a deadline until every alarm is due.
	alarmTime = 15 * time.Second
)

// runStations is runVirtualFleet without centres. test must use the t that it gets.
func runStations(t *testing.T, stationCount int, test func(t *testing.T, f *virtualFleet)) {
	if isRaceBuild {
		t.Skip("stations alone start no goroutine")
	}
	runNodes(t, stationCount, 0, virtualLink, func(f *virtualFleet) { test(f.t, f) })
}

// restartOn also ends the station's outage and partition.
func (n *virtualNode) restartOn(disk *virtualDisk) {
	n.disk, n.cutUntil, n.partition = disk, 0, 0
	n.startProcess()
}

// startClone starts a second process with the key and a copy of the disk of n. It receives what is sent to port.
func (n *virtualNode) startClone(port uint16) *virtualNode {
	clone := &virtualNode{fleet: n.fleet, row: n.row, disk: n.disk.clone(), eventCounts: map[decision.EventType]int{}}
	clone.row.Address = makeVirtualAddress(port)
	n.fleet.nodes = append(n.fleet.nodes, clone)
	clone.startProcess()
	return clone
}

// callEngine runs the fleet until isDone holds for the call that start makes, or that has ended.
func (n *virtualNode) callEngine(start func(clock.Now) *engine.Call, isDone func(*engine.Call) bool) *engine.Call {
	call := &engine.Call{IsDone: true, Err: errors.New("the process has stopped")}
	n.scheduleInput(0, func(now clock.Now) { call = start(now) })
	for n.fleet.runFor(virtualDiskDelay); !call.IsDone && !isDone(call); {
		n.fleet.runFor(virtualDiskDelay)
	}
	return call
}

func (n *virtualNode) finishCall(start func(clock.Now) *engine.Call) *engine.Call {
	timeoutAt := time.Now().Add(time.Minute)
	call := n.callEngine(start, func(*engine.Call) bool { return time.Now().After(timeoutAt) })
	require.True(n.fleet.t, call.IsDone, "the call has ended within a minute")
	return call
}

// tryAttempt returns once the decision has an ID, or the call has failed. request needs only the fields that identify its action.
func (n *virtualNode) tryAttempt(request decision.Request, members ...*virtualNode) (decision.ID, error) {
	request.Action, request.Rounds, request.Deadline = cmp.Or(request.Action, "close Q1"), 10, cmp.Or(request.Deadline, attemptDeadline)
	if request.Members = buildOrder(members...).Members; !slices.Contains(members, n) {
		request.Members = append(request.Members, n.row.Name)
	}
	call := n.callEngine(func(now clock.Now) *engine.Call { return n.engine.Open(now, request) }, func(call *engine.Call) bool { return !call.ID.IsZero() })
	return call.ID, call.Err
}

func (n *virtualNode) openAttempt(request decision.Request, members ...*virtualNode) decision.ID {
	n.fleet.t.Helper()
	id, err := n.tryAttempt(request, members...)
	require.NoError(n.fleet.t, err)
	return id
}

// runAttempt is openAttempt, and returns once the decision is over.
func (n *virtualNode) runAttempt(request decision.Request, members ...*virtualNode) decision.ID {
	n.fleet.t.Helper()
	id := n.openAttempt(request, members...)
	n.fleet.runFor(attemptDeadline + alarmTime)
	return id
}

func (n *virtualNode) runVetoedAttempt(request decision.Request, members ...*virtualNode) decision.ID {
	n.fleet.t.Helper()
	request.Vote = protocol.VoteNo
	return n.runAttempt(request, members...)
}

func (n *virtualNode) tryGetView(id decision.ID) (view decision.View, err error) {
	call := n.finishCall(func(now clock.Now) *engine.Call {
		return n.engine.RunQuery(now, func(now clock.Now) (err error) {
			view, err = n.engine.Get(now, id)
			return err
		})
	})
	return view, call.Err
}

func (n *virtualNode) getView(id decision.ID) decision.View {
	n.fleet.t.Helper()
	view, err := n.tryGetView(id)
	require.NoError(n.fleet.t, err, n.row.Name)
	return view
}

func (n *virtualNode) getStatus() engine.Status { return n.engine.GetStatus(n.fleet.getNow()) }

func (f *virtualFleet) requireEventCounts(eventType decision.EventType, expected int, nodes ...*virtualNode) {
	f.t.Helper()
	for _, node := range nodes {
		require.Equal(f.t, expected, node.eventCounts[eventType], "%s events of %s at %v", eventType, node.row.Name, node.row.Address)
	}
}
