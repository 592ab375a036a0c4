package centre_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestRepeatAtAnotherNodeIsComparedInFull(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 3, func(f *virtualFleet) {
			order, opener := buildOrder(f.stations...), map[bool]operatorAPI{true: f.centres[0], false: f.stations[0]}[isAtCentre]
			first := f.runVetoedDecision(opener, order)
			other := order
			other.VoteTime /= 2
			for _, node := range []operatorAPI{f.stations[0], f.stations[1], f.centres[1]} {
				_, err := f.tryOpen(node, other)
				f.requireCode(err, decision.CodeConflict)
				require.Equal(f.t, first, f.openDecision(node, order), "repeat")
			}
			order.Vote = protocol.VoteYes
			require.Equal(f.t, first, f.openDecision(f.stations[1], order), "repeat with the other station's own vote")
			f.stations[0].stopProcess()
			require.Equal(f.t, first, f.openDecision(f.stations[1], order), "repeat without the initiator")
		})
	}
}

func TestKeyWithTheDigestOfAnotherGetsNoOtherDecision(t *testing.T) {
	t.Parallel()
	const firstKey, collidingKey = "order-4770999", "order-16166905"
	require.Equal(t, decision.DeriveIDSuffix(firstKey, [decision.IDRandomBytes]byte{}), decision.DeriveIDSuffix(collidingKey, [decision.IDRandomBytes]byte{}), "digest")
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 3, func(f *virtualFleet) {
			order := buildOrder(f.stations...)
			order.IdempotencyKey = firstKey
			f.openDecision(map[bool]operatorAPI{true: f.centres[0], false: f.stations[0]}[isAtCentre], order)
			f.requireExecutionCount(1)
			order.IdempotencyKey = collidingKey
			for _, node := range []operatorAPI{f.stations[0], f.stations[1], f.centres[0], f.centres[1]} {
				_, err := f.tryOpen(node, order)
				f.requireCode(err, decision.CodeConflict)
			}
			f.requireExecutionCount(1)
			order.Action = "open tie 14"
			f.openDecision(f.stations[1], order)
			f.requireExecutionCount(2)
		})
	}
}

func TestRerunIsNotInvalidIfOnlyARenamedMemberHoldsTheStep(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		order := buildOrder(f.stations[3:]...)
		first := f.openDecision(f.stations[3], order)
		f.requireExecutionCount(1)
		f.runFor(75 * time.Minute) // A centre would list a more recent decision to the new disk.
		for _, node := range f.nodes {
			node.stopProcess()
		}
		rows := slices.Clone(f.fleet.Stations())
		rows[4].Name = "renamed"
		renamed, err := fleet.New(rows)
		require.NoError(f.t, err)
		f.mutex.Lock()
		f.fleet = renamed
		f.mutex.Unlock()
		for _, station := range f.stations[:4] {
			station.disk = newVirtualDisk()
			station.startProcess()
		}
		f.runFor(10 * time.Second)
		f.stations[4].startProcess()
		f.startCentre(f.nodes[len(f.stations)]) // Its database is empty.
		f.nodes[len(f.stations)].startProcess()
		f.runFor(5 * time.Second)
		_, err = f.tryOpen(f.centres[2], order)
		require.False(f.t, decision.GetErrorCode(err) == decision.CodeInvalid, "the centre refuses the rerun as invalid")
		require.Equal(f.t, first, f.openDecision(f.stations[3], order), "repeat")
	})
}

func TestRerunAtAReplacedDiskTimesOutWhileARenamedMemberIsDown(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		order, replaced := buildOrder(f.stations[3:]...), f.stations[3]
		f.nodes[5].stopProcess()
		f.nodes[6].stopProcess()
		f.openDecision(replaced, order)
		f.requireExecutionCount(1)
		f.stations[4].stopProcess()
		rows := slices.Clone(f.fleet.Stations())
		rows[4].Name = "renamed"
		renamed, err := fleet.New(rows)
		require.NoError(f.t, err)
		f.mutex.Lock()
		f.fleet = renamed
		f.mutex.Unlock()
		for _, station := range f.stations[:3] {
			station.startProcess()
		}
		replaced.disk = newVirtualDisk()
		replaced.startProcess()
		f.runFor(10 * time.Second)
		_, err = f.tryOpen(replaced, order)
		f.requireCode(err, decision.CodeTimeout)
	})
}

func TestRerunAfterEveryMemberHasLostItsDiskGetsTheDecisionFromACentre(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 4, func(f *virtualFleet) {
			pair := f.stations[2:]
			first := f.openDecision(map[bool]operatorAPI{true: f.centres[0], false: pair[0]}[isAtCentre], buildOrder(pair...))
			f.runFor(12 * time.Minute)
			for _, member := range pair {
				member.disk = newVirtualDisk()
				member.startProcess()
				f.runFor(12 * time.Second)
			}
			view, _ := f.tryOpen(pair[0], buildOrder(pair...))
			f.requireExecutionCount(1)
			require.Equal(f.t, first, view.Spec.ID, "repeat")
		})
	}
}
