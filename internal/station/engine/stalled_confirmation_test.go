package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const confirmationStallTime = 3 * time.Second

// reportResultDuringStalledSync stalls the disk of one member of a pair, and reports result, the last one, at the other.
func reportResultDuringStalledSync(t *testing.T, seed int, result decision.Result) (f *testFleet, stalled int, id decision.ID) {
	f = startScenario(t, fmt.Sprintf("seed: %d\nfleet: {stations: 5, towers: 1}\nnetwork: {loss: 0}", seed), nil)
	_, members := f.splitByRole()
	stalled, reporter := members[0], members[1]
	id = f.open(stalled, f.buildRequest(stalled, reporter))
	f.advanceToDeadline(id, -10*time.Millisecond)
	f.hangController(reporter)
	f.advanceToDeadline(id, 2500*time.Millisecond)
	require.Equal(t, decision.ConfirmationPending, f.getView(stalled, id).Confirmation, "confirmation before the last result")
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: confirmationStallTime}, stalled)
	require.NoError(t, f.reportResult(reporter, id, result))
	return f, stalled, id
}

// findConfirmationLostInStalledSync returns an error if a member shows confirmation during the stall, and not after a crash.
// The member stays cut off, so only its disk can answer. Whether the interrupted write reaches the disk depends on the seed.
func findConfirmationLostInStalledSync(t *testing.T, result decision.Result, confirmation decision.Confirmation) error {
	for seed := 1; seed <= 20; seed++ {
		f, stalled, id := reportResultDuringStalledSync(t, seed, result)
		f.advance(confirmationStallTime - 200*time.Millisecond)
		wasShown := f.getView(stalled, id).Confirmation == confirmation || f.countEvents(stalled, id, decision.EventType(confirmation)) > 0
		f.cutTower([]int{stalled})
		f.restartStations(time.Second, stalled)
		f.advance(10 * time.Second)
		if restored := f.getView(stalled, id).Confirmation; wasShown && restored != confirmation {
			return fmt.Errorf("with seed %d, confirmation %s became %s", seed, confirmation, restored)
		}
	}
	return nil
}

func TestCrashDuringStalledSyncNeverRevertsCompleted(t *testing.T) {
	require.NoError(t, findConfirmationLostInStalledSync(t, decision.ResultSwitched, decision.ConfirmationCompleted))
}

func TestCrashDuringStalledSyncKeepsFailed(t *testing.T) {
	require.NoError(t, findConfirmationLostInStalledSync(t, decision.ResultFailed, decision.ConfirmationFailed))
}

// A reboot leaves no trace of the alarm at the station.
func TestMemberRestoresFailedAfterRebootDuringStalledSync(t *testing.T) {
	for seed := 1; seed <= 20; seed++ {
		f, stalled, id := reportResultDuringStalledSync(t, seed, decision.ResultFailed)
		f.advance(confirmationStallTime - 200*time.Millisecond)
		f.rebootMachines(time.Second, stalled)
		f.advance(3 * time.Second)
		require.Equal(t, decision.ConfirmationFailed, f.getView(stalled, id).Confirmation, "confirmation")
	}
}

func TestCompletedFollowsStalledSync(t *testing.T) {
	f, stalled, id := reportResultDuringStalledSync(t, 1, decision.ResultSwitched)
	f.advance(confirmationStallTime + 200*time.Millisecond)
	f.requireConfirmation(stalled, id, decision.ConfirmationCompleted)
}

func TestStalledSyncDoesNotSuppressFailed(t *testing.T) {
	f, stalled, id := reportResultDuringStalledSync(t, 1, decision.ResultFailed)
	f.advance(2 * time.Second)
	require.Equal(t, decision.ConfirmationFailed, f.getView(stalled, id).Confirmation, "confirmation")
	require.Equal(t, 1, f.countEvents(stalled, id, decision.EventFailed), "failed events")
}
