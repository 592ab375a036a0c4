package centre_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Each test here has two runs that the initiator of the retry cannot tell apart. The retry is a wrong switch in one of them.

func TestCancelledOrderKeepsASilentMemberUntilCommitAt(t *testing.T) {
	t.Parallel()
	for _, isDead := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			initiator, silent := f.stations[2], f.stations[4]
			if silent.vote = protocol.VoteNone; isDead {
				silent.stopProcess()
			}
			first := f.openDecision(initiator, buildOrder(f.stations[2:]...))
			f.runFor(time.Second)
			initiator.cutLink(500 * time.Millisecond)
			f.stations[3].cutLink(500 * time.Millisecond)
			if !isDead {
				silent.startCall(func(now clock.Now) error { return silent.engine.CastVote(now, first, protocol.VoteYes, "") })
			}
			f.runFor(400 * time.Millisecond)
			silent.cutLink(time.Hour)
			require.True(f.t, slices.Contains(f.getView(initiator, first).MissingVotes, silent.row.ID), "the vote is missing")
			require.NoError(f.t, f.tryCancel(initiator, first))
			_, err := f.tryOpen(initiator, buildExplicitRetry(first, f.stations[2:4]...))
			f.requireCode(err, decision.CodeConflict)
			if !isDead {
				require.NoError(f.t, f.tryCancel(silent, first)) // The retry would switch after this.
			}
		})
	}
}

func TestMemberOfAPairWithTheHigherIDKeepsItsSilentPartner(t *testing.T) {
	t.Parallel()
	for _, isDead := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			lower, higher, order := f.stations[3], f.stations[4], buildOrder(f.stations[3:]...)
			if lower.partition, f.stations[1].partition = 1, 1; isDead {
				lower.stopProcess()
			} else {
				own := f.openDecision(lower, order)
				f.requireExecutionCount(0)
				f.openDecision(lower, buildExplicitRetry(own, f.stations[1], lower))
				f.requireExecutionCount(1) // The retry below would switch again.
			}
			first := f.openDecision(higher, order)
			f.runFor(orderDuration)
			_, err := f.tryOpen(higher, buildExplicitRetry(first, f.stations[2], higher))
			f.requireCode(err, decision.CodeConflict)
		})
	}
}
