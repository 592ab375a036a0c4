package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func TestExecuteAtIsExactAndRepeatable(t *testing.T) {
	f := startFleet(t, 4, nil)
	f.advance(1234567 * time.Nanosecond)
	request := f.buildRequest(0, 1, 2)
	request.ExecuteAt, request.IdempotencyKey = sim.Epoch.Add(time.Minute), "key"
	_, err := f.tryOpen(0, request)
	requireCode(t, "both a deadline and execute_at", err, decision.CodeInvalid)
	var refusal *decision.Error
	require.ErrorAs(t, err, &refusal)
	request.Deadline, request.AfterRefusal = 0, refusal.Refusal
	id := f.open(0, request)
	f.advanceToDeadline(id, 5*time.Second)
	f.requireExecuted(id, 0, 1, 2)
	if executeAt := new(f.getView(1, id).Spec).ExecuteAt(); !executeAt.Equal(request.ExecuteAt) {
		t.Errorf("execute_at is %v, expected %v", executeAt, request.ExecuteAt)
	}
	if repeated := f.open(0, request); repeated != id {
		t.Errorf("a repeat after execute_at opened %v, expected %v", repeated, id)
	}
	request.ExecuteAt = request.ExecuteAt.Add(time.Minute)
	_, err = f.tryOpen(0, request)
	requireCode(t, "the key with another execute_at", err, decision.CodeConflict)
	request.IdempotencyKey = ""
	for _, request.ExecuteAt = range []time.Time{sim.Epoch, sim.Epoch.Add(2 * decision.MaxDeadline), sim.Epoch.AddDate(7000, 0, 0)} {
		_, err = f.tryOpen(0, request)
		requireCode(t, "execute_at "+request.ExecuteAt.String(), err, decision.CodeInvalid)
	}
}

func TestRetrySumsBoundsAndWaitsForProof(t *testing.T) {
	f := startFleet(t, 4, nil)
	request := f.buildRequest(0, 1, 2)
	for attempt := 1; attempt <= 3; attempt++ {
		id := f.open(0, request)
		request.RetryOf = id
		f.advance(time.Second)
		_, err := f.tryOpen(0, request)
		requireCode(t, "a retry of a pending attempt", err, decision.CodeConflict)
		spec := f.getView(2, id).Spec
		if expected := float64(attempt) / float64(request.Rounds); spec.TotalSplitBound() < expected-1e-9 || spec.TotalSplitBound() > expected+1e-5 {
			t.Errorf("attempt %d states a summed bound of %v, expected %v", attempt, spec.TotalSplitBound(), expected)
		}
		if attempt < 3 {
			call := f.runCall(1, func(now clock.Now, e *engine.Engine) *engine.Call {
				return e.Cancel(now, engine.Subject{ID: id}, "", "dispatcher")
			})
			require.NoError(t, call.Err)
			request.AfterCancellations = []decision.CancellationID{call.Cancellation.ID}
			f.advance(time.Second)
		}
	}
	f.advanceToDeadline(request.RetryOf, 5*time.Second)
	_, err := f.tryOpen(0, request)
	requireCode(t, "a retry of an executed attempt", err, decision.CodeConflict)
	request.Members = f.world.GetStationNames([]int{1, 3})
	_, err = f.tryOpen(3, request)
	requireCode(t, "a retry at a station outside the first group", err, decision.CodeConflict)
	require.ErrorContains(t, err, "not a known member")
}

// The initiator is one level below the threshold and cut off, so the other member may have GO.
func TestRetryOfUncertainNoGoIsRefused(t *testing.T) {
	f := startFleet(t, 4, fixThreshold(1))
	_, others := f.splitByRole()
	initiator, request := others[0], f.buildRequest(others[0], others[1])
	request.RetryOf = f.open(initiator, request)
	f.advanceToCommit(request.RetryOf, 0)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: time.Minute}, initiator)
	f.advanceToDeadline(request.RetryOf, time.Second)
	if view := f.getView(initiator, request.RetryOf); view.Status != decision.StatusNoGo || view.Group != protocol.GroupUncertain {
		t.Fatalf("status %s in a group that is %s, expected no_go and uncertain", view.Status, view.Group)
	}
	_, err := f.tryOpen(initiator, request)
	requireCode(t, "a retry of an uncertain attempt", err, decision.CodeConflict)
}

func TestRetryAfterFailureNeedsEveryMemberToHaveFailed(t *testing.T) {
	f := startFleet(t, 4, nil)
	request := f.buildRequest(0, 1)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultSwitchFailure, For: time.Hour}, 0)
	request.RetryOf = f.decide(0, 1)
	_, err := f.tryOpen(0, request)
	requireCode(t, "a retry after one member switched", err, decision.CodeConflict)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultSwitchFailure, For: time.Hour}, 1)
	request.RetryOf = f.decide(0, 1)
	f.open(0, request)
}

// A member that has missed execute may still report switched: it executed late, or a crew switched it.
func TestRetryOfMissedAttemptWaitsForEveryResult(t *testing.T) {
	for _, lastResult := range []decision.Result{decision.ResultSwitched, decision.ResultFailed} {
		f := startFleet(t, 4, nil)
		request := f.buildRequest(0, 1)
		request.RetryOf = f.open(0, request)
		f.advanceToDeadline(request.RetryOf, -10*time.Millisecond)
		for member := range 2 {
			f.applyFault(scenario.FaultSpec{Kind: scenario.FaultControllerOutage, Mode: history.OutageDisconnect, For: 5 * time.Second}, member)
		}
		f.advance(10 * time.Second)
		for member, result := range []decision.Result{decision.ResultFailed, lastResult} {
			_, err := f.tryOpen(0, request)
			requireCode(t, "a retry with a result missing", err, decision.CodeConflict)
			require.NoError(t, f.reportResult(member, request.RetryOf, result))
			f.advance(2 * time.Second)
		}
		require.Equal(t, lastResult == decision.ResultFailed, len(f.getView(0, request.RetryOf).FailedBy) == 2, "both are in FailedBy")
		_, err := f.tryOpen(0, request)
		require.Equal(t, lastResult == decision.ResultFailed, err == nil, "the retry is opened after "+string(lastResult))
	}
}

func TestStepOfAllClocksPastRetentionRepeatsNoAction(t *testing.T) {
	f := startFleet(t, 3, nil)
	request := f.buildRequest(0, 1, 2)
	request.IdempotencyKey, request.KeyScope = "key", decision.KeyScopeCentres
	id := f.open(0, request)
	f.advanceToDeadline(id, 5*time.Second)
	for station := range 3 {
		f.stepClock(station, 365*24*time.Hour)
	}
	f.advance(time.Minute)
	require.Equal(t, id, f.open(1, request), "repeated decision")
}

func TestRoutesBusyIsAnsweredAtOnceAndLeavesTheKeyFree(t *testing.T) {
	for keyUse, expected := range map[decision.KeyUse]decision.ErrorCode{decision.KeyUseRepeat: decision.CodeTimeout, decision.KeyUseFirst: decision.CodeBusy, "": decision.CodeBusy} {
		f := startFleet(t, 3, nil)
		request := f.buildRequest(0, 1, 2)
		request.IdempotencyKey, request.KeyUse = "order-1", keyUse
		var call *engine.Call
		f.callEngine(0, func(now clock.Now, e *engine.Engine) { call = e.Open(now, request) })
		f.callEngine(0, func(now clock.Now, e *engine.Engine) {
			e.RefuseReservation(now, call.ID, decision.NewError(decision.CodeBusy, "", "a relay has no capacity"))
		})
		requireCode(t, "the opening call", call.Err, expected)
		require.ErrorContains(t, call.Err, "a relay has no capacity")
		f.advance(time.Second)
		id := f.open(0, request)
		f.advanceToDeadline(id, decision.ExecuteWindow)
		f.requireExecuted(id, 0, 1, 2)
	}
}

// repairedArchive has dropped the index entries of every record up to droppedUntil.
type repairedArchive struct {
	decision.Archive
	droppedUntil time.Time
}

func (a repairedArchive) GetDroppedUntil() time.Time { return a.droppedUntil }
func (repairedArchive) FindIdempotencyKey(string) (decision.ID, bool, error) {
	return decision.ID{}, false, nil
}
func (repairedArchive) ListTagged(decision.Tag) ([]decision.ID, error) { return nil, nil }
func (repairedArchive) FindAction(decision.ActionID) ([]byte, []decision.ID, error) {
	return nil, nil, nil
}

func TestStationThatDroppedABlockAsksTheMembersForAKey(t *testing.T) {
	var droppedUntil time.Time
	f := startFleet(t, 3, func(_ int, config *engine.Config) {
		if !droppedUntil.IsZero() {
			config.Archive = repairedArchive{config.Archive, droppedUntil}
		}
	})
	request := f.buildRequest(0, 1, 2)
	request.IdempotencyKey = "order-1"
	first := f.open(0, request)
	f.advance(time.Minute)
	droppedUntil = first.CreatedAt()
	f.restartStations(time.Second, 0)
	f.waitUntilReady(0)
	require.Equal(t, first, f.open(0, request), "result of the repeat")
}
