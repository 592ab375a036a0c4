package centre_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestHeldUpByNamesTheMembersThatWereCutOff(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	// Station 1 is the initiator and the relay.
	for _, cutOff := range [][]fleet.StationID{{1}, {1, 2}, {4}, {2, 3, 4, 5}} {
		for _, cutAfterCommit := range []time.Duration{-time.Minute, -time.Second, 50 * time.Millisecond} {
			t.Run(fmt.Sprint(cutOff, cutAfterCommit), func(t *testing.T) {
				runVirtualFleet(t, 5, func(f *virtualFleet) {
					order := buildOrder(f.stations...)
					order.Rounds, order.VoteTime, order.CancelTime = 50, time.Second, new(3*time.Second)
					id := f.openDecision(f.stations[0], order)
					commitAt := id.CreatedAt().Add(f.getView(f.stations[0], id).Spec.CommitAt)
					f.runFor(time.Until(commitAt.Add(cutAfterCommit)))
					for _, station := range cutOff {
						f.stations[station-1].cutLink(40 * time.Second)
					}
					f.runFor(90 * time.Second)
					view := f.getView(f.centres[0], id)
					require.Equal(t, decision.StatusNoGo, view.Status)
					require.Equal(t, cutOff, view.HeldUpBy, view.Reason)
				})
			})
		}
	}
}

func TestHeldUpByOfAProposalThatReachedNobody(t *testing.T) {
	t.Parallel()
	for _, cutOff := range [][]fleet.StationID{{1}, {1, 2}, {2, 3, 4, 5}} {
		t.Run(fmt.Sprint(cutOff), func(t *testing.T) {
			runVirtualFleet(t, 5, func(f *virtualFleet) {
				for _, station := range cutOff {
					f.stations[station-1].cutLink(30 * time.Second)
				}
				id := f.openDecision(f.stations[0], buildOrder(f.stations...))
				f.runFor(90 * time.Second)
				view := f.getView(f.centres[0], id)
				require.Equal(t, decision.StatusNoGo, view.Status)
				require.Equal(t, cutOff, view.HeldUpBy, view.Reason)
			})
		})
	}
}

func TestReasonOfASplitBelongsToItsOutcome(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	record := s.newIncident("")
	s.saveRecord(record, 3)
	record.Outcome, record.Reason, record.HeldUpBy = protocol.OutcomeNoGo, decision.ReasonBelowThreshold, 0b001
	s.saveRecord(record, 1, 2)
	d, err := s.client.Get(t.Context(), record.Spec.ID.String(), 0)
	require.NoError(t, err)
	require.Equal(t, []any{client.OutcomeGo, client.GroupSplit, client.Reason(decision.ReasonThresholdReached), client.Reason(decision.ReasonBelowThreshold)},
		[]any{d.Outcome, d.Group, d.Reason, d.MemberStates[2].Reason})
}

// getHeldUpByAfterCentreOutage cuts off the first centre, and cutOff for a shorter time, before the levels or, unless isProposed, before the proposal.
func getHeldUpByAfterCentreOutage(f *virtualFleet, cutOff []fleet.StationID, isProposed bool) []fleet.StationID {
	var id decision.ID
	order := buildOrder(f.stations...)
	if order.CancelTime = new(3 * time.Second); isProposed {
		id = f.openDecision(f.stations[0], order)
		f.runFor(2 * time.Second)
	}
	f.nodes[len(f.stations)].cutLink(2 * time.Minute)
	for _, station := range cutOff {
		f.stations[station-1].cutLink(time.Minute)
	}
	if !isProposed {
		id = f.openDecision(f.stations[0], order)
	}
	f.runFor(3 * time.Minute)
	view := f.getView(f.centres[0], id)
	require.Equal(f.t, decision.StatusNoGo, view.Status)
	return view.HeldUpBy
}

func TestCentreThatWasDownIgnoresOneMemberThatNamesAllOthers(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, test := range []struct{ cutOff, expected []fleet.StationID }{{cutOff: []fleet.StationID{1}}, {[]fleet.StationID{4, 5}, []fleet.StationID{4, 5}}} {
		for _, isProposed := range []bool{false, true} {
			t.Run(fmt.Sprint(test.cutOff, isProposed), func(t *testing.T) {
				runVirtualFleet(t, 5, func(f *virtualFleet) {
					require.ElementsMatch(t, test.expected, getHeldUpByAfterCentreOutage(f, test.cutOff, isProposed))
				})
			})
		}
	}
}

// The accounts are the same as if the other three stations had been cut off.
func TestCentreThatWasDownOrRefilledDoesNotNameTheLargerSideOfACut(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, isRefilled := range map[string]bool{"down": false, "refilled": true} {
		t.Run(name, func(t *testing.T) {
			runVirtualFleet(t, 5, func(f *virtualFleet) {
				node := f.nodes[len(f.stations)]
				node.cutLink(2 * time.Minute)
				f.stations[0].partition, f.stations[1].partition = 1, 1
				id := f.openDecision(f.stations[0], buildOrder(f.stations...))
				f.runFor(time.Minute)
				f.stations[0].partition, f.stations[1].partition = 0, 0
				f.runFor(2 * time.Minute)
				if isRefilled {
					node.replaceDisk()
					f.startCentre(node)
					f.runFor(time.Minute)
				}
				view := f.getView(node.centre, id)
				require.Equal(t, decision.StatusNoGo, view.Status)
				require.Subset(t, []fleet.StationID{1, 2}, view.HeldUpBy)
			})
		})
	}
}
