package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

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

func TestShortOutageOfTheInitiatorNamesNoOtherMember(t *testing.T) {
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		initiator, request := f.stations[0], buildOrder(f.stations...)
		request.Deadline, request.VoteTime, request.CancelTime = 6*time.Second, time.Second, new(3*time.Second)
		f.runFor(20 * time.Second)
		id := f.openDecision(initiator, request)
		f.runFor(time.Until(id.CreatedAt().Add(initiator.disk.records[id].Spec.CommitAt - time.Second)))
		initiator.cutLink(4 * time.Second)
		f.runFor(time.Minute)
		view := f.getView(f.centres[0], id)
		require.Equal(t, decision.StatusNoGo, view.Status)
		require.Subset(t, []fleet.StationID{initiator.row.ID}, view.HeldUpBy)
	})
}

func TestStationThatIsRestoredToBeforeItsCancellationShowsNo(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		station, id := f.stations[2], f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(time.Second)
		backup := station.disk.clone()
		require.NoError(t, f.tryCancel(station, id))
		f.runFor(time.Minute)
		require.Equal(t, protocol.VoteNo, f.getView(station, id).Vote, "vote before the restore")
		require.Equal(t, protocol.VoteNo, f.getView(f.centres[0], id).Members[2].Vote, "vote at the centre")
		f.nodes[3].cutLink(30 * time.Second)
		f.nodes[4].cutLink(30 * time.Second)
		station.disk = backup
		station.startProcess()
		f.runFor(time.Minute)
		view := f.getView(station, id)
		require.Equal(t, protocol.GroupAllNoGo, view.Group)
		require.Equal(t, []any{protocol.VoteNo, decision.StatusNoGo}, []any{view.Vote, view.Status})
	})
}
