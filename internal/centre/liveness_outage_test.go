package centre_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// A relay can list a member again before it has heard of the member's backlog. No report of the members arrives after the outage.
func TestRelayListAfterAnOutageProvesNothingAboutItsChanges(t *testing.T) {
	runLivenessTest(t, func(l *livenessTest) {
		node, members := l.nodes[len(l.stations)], []fleet.StationID{1, 2}
		var lists []rpc.Event
		dropsAll := false
		node.handleRPC = func(event rpc.Event) {
			if dropsAll && (event.Kind == rpc.KindLiveness || event.Kind == rpc.KindReport) {
				return
			} else if event.Kind == rpc.KindLiveness {
				lists = append(lists, event)
			}
			node.centre.HandleEvent(event)
		}
		l.runFor(15 * time.Second)
		require.NoError(t, node.centre.CheckGroup(members, 2), "before the outage")
		dropsAll = true
		l.openDecision(l.members[0], buildOrder(l.members[:2]...))
		l.runFor(70 * time.Second)
		l.requireExecutionCount(1)
		for _, list := range lists {
			node.centre.HandleEvent(list)
		}
		l.runFor(time.Second)
		require.ErrorContains(t, node.centre.CheckGroup(members, 1), "are current")
		require.Error(t, node.centre.CheckHistory(decision.ID{}, decision.ID{}), "after the lists")
		dropsAll = false
		l.runFor(30 * time.Second)
		require.NoError(t, node.centre.CheckGroup(members, 2), "after new reports")
		require.NoError(t, node.centre.CheckHistory(decision.ID{}, decision.ID{}), "after new reports")
	})
}

// A report does not carry the time at which it was built, so the centre cannot tell for how long the network has held it.
func TestKnownIssueReportThatTheNetworkHasHeldCountsAsNew(t *testing.T) {
	runNodes(t, 2, 1, virtualLink, func(f *virtualFleet) {
		node := f.nodes[2]
		f.runFor(time.Minute)
		var heartbeat *rpc.Event
		node.handleRPC = func(event rpc.Event) {
			if event.Kind != rpc.KindReport {
				node.centre.HandleEvent(event)
			} else if heartbeat == nil {
				heartbeat = &event
			}
		}
		f.runFor(16 * time.Second)
		f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(70 * time.Second)
		f.requireExecutionCount(1)
		require.Error(t, node.centre.CheckHistory(decision.ID{}, decision.ID{}), "before the heartbeat")
		node.centre.HandleEvent(*heartbeat)
		f.runFor(time.Second)
		var violation error
		if node.centre.CheckHistory(decision.ID{}, decision.ID{}) == nil && node.countListedDecisions() == 0 {
			violation = errors.New("the history counts as complete without a switch from 70 s ago")
		}
		testutil.RequireKnownIssue(t, violation)
	})
}
