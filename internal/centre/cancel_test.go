package centre_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestMemberCancelsBeforeItsProposalArrives(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 9, func(f *virtualFleet) {
		canceller, ids := f.stations[8], []decision.ID(nil)
		// The relay queues the invitations of a burst.
		for index := range 200 {
			order := buildOrder(f.stations...)
			order.Action, order.IdempotencyKey, order.Deadline = strings.Repeat("x", decision.MaxActionBytes), "", 2*time.Minute
			f.stations[index%8].scheduleInput(0, func(now clock.Now) {
				if call := f.stations[index%8].engine.Open(now, order); call.Err == nil {
					ids = append(ids, call.ID)
				}
			})
		}
		f.runFor(time.Second)
		ids = slices.DeleteFunc(ids, func(id decision.ID) bool {
			_, isInvited := canceller.disk.records[id]
			return isInvited || f.stations[id.Initiator()-1].disk.records[id].Reason == decision.ReasonRefused
		})
		if len(ids) == 0 {
			f.t.Fatal("no invitation is still queued")
		}
		id := ids[len(ids)-1]
		require.NoError(f.t, f.tryCancel(canceller, id))
		require.Equal(f.t, protocol.VoteNo, canceller.disk.records[id].Vote, "saved vote")
		f.runFor(2 * time.Second)
		view := f.getView(f.stations[id.Initiator()-1], id)
		require.Equal(f.t, []any{decision.ReasonCancelled, cancellationNote}, []any{view.Reason, view.Note}, "reason and note at the initiator")
		f.requireCode(f.tryCancel(canceller, decision.NewID(time.Now(), 1, [decision.IDRandomBytes]byte{})), decision.CodeNotFound)
	})
}
