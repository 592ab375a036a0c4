package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestCentreRestoresAResultThatOnlyAnotherMemberHasReported(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		initiator, member := f.stations[1], f.stations[2]
		id := f.openDecision(initiator, buildOrder(initiator, member))
		for f.getView(initiator, id).Confirmation != decision.ConfirmationCompleted {
			f.runFor(virtualLinkDelay)
		}
		member.stopProcess()
		f.runFor(20 * time.Second)
		require.Equal(f.t, decision.ResultNone, f.getView(f.centres[0], id).Members[1].Result, "the member's result at the centre")
		initiator.stopProcess()
		member.disk = newVirtualDisk()
		member.startProcess()
		f.runFor(time.Minute)
		view := f.getView(member, id)
		require.Equal(f.t, []any{decision.ResultSwitched, decision.ConfirmationCompleted}, []any{view.Result, view.Confirmation}, "result and confirmation")
	})
}
