package centre_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// maxBusyDelay is the time within which an overload must be refused.
const maxBusyDelay = time.Second

func TestKnownIssueMembersRefusalThroughACentreIsLate(t *testing.T) {
	runNarrowFleet(t, 8, 2, 256*fleet.Kbit, func(f *virtualFleet) {
		var violation error
		// Few refusals are late, so one series may have none.
		for count := 300; count < 305 && violation == nil; count++ {
			load := runOpenings(f, count, 25*time.Millisecond, false)
			require.Positive(f.t, load.counts[decision.CodeBusy], "the answers %v", load.counts)
			if load.maxBusyTime > maxBusyDelay {
				violation = fmt.Errorf("the slowest busy took %v", load.maxBusyTime)
			}
		}
		testutil.RequireKnownIssue(f.t, violation)
	})
}

// measureSlowestBusy overloads a station with requests that have keys.
func measureSlowestBusy(f *virtualFleet, station *virtualNode) (slowest time.Duration) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for index := range 400 {
		request := decision.Request{
			Action: "close tie 14", IdempotencyKey: fmt.Sprint(time.Now().Unix(), "-", index), Members: buildOrder(f.stations...).Members, Rounds: 50, Deadline: 10 * time.Second,
		}
		calls.Go(func() {
			startedAt := time.Now()
			if _, _, err := station.Open(f.t.Context(), request); decision.GetErrorCode(err) == decision.CodeBusy {
				mutex.Lock()
				defer mutex.Unlock()
				slowest = max(slowest, time.Since(startedAt))
			}
		})
		f.runFor(25 * time.Millisecond)
	}
	f.runFor(orderDuration)
	calls.Wait()
	require.Positive(f.t, slowest, "the slowest busy")
	return slowest
}

// A station that has lost its disk asks the members for each key before it answers, and waits up to 1 s for them.
func TestKnownIssueBusyIsLateAfterADiskLoss(t *testing.T) {
	runNarrowFleet(t, 3, 0, 64*fleet.Kbit, func(f *virtualFleet) {
		station := f.stations[0]
		require.Less(f.t, measureSlowestBusy(f, station), maxBusyDelay/2, "the slowest busy before the loss")
		station.replaceDisk()
		f.runFor(2 * time.Minute)
		var violation error
		if slowest := measureSlowestBusy(f, station); slowest >= maxBusyDelay {
			violation = fmt.Errorf("the slowest busy took %v", slowest)
		}
		testutil.RequireKnownIssue(f.t, violation)
	})
}

// measureMissingVoteDelay opens a decision in each interval for 20 s, every seventh with the last station, which never votes. It
// returns the longest time from vote_by to a member's outcome among those.
func measureMissingVoteDelay(f *virtualFleet, interval time.Duration) (longest time.Duration) {
	voters := f.stations[:len(f.stations)-1]
	f.stations[len(voters)].vote = protocol.VoteNone
	for index := range int(20 * time.Second / interval) {
		initiator, members := voters[index%len(voters)], voters
		if index%7 == 0 {
			members = f.stations
		}
		request := decision.Request{Action: "close tie 14", Members: buildOrder(members...).Members, Rounds: 50, Deadline: orderDuration, VoteTime: 2 * time.Second}
		initiator.scheduleInput(time.Duration(index)*interval, func(now clock.Now) { initiator.engine.Open(now, request) })
	}
	for range 500 {
		f.runFor(100 * time.Millisecond)
		for _, station := range f.stations {
			for id, record := range station.disk.records {
				if len(record.Spec.Members) == len(f.stations) && record.Outcome == protocol.OutcomeNone {
					longest = max(longest, time.Since(id.CreatedAt())-record.Spec.VoteBy)
				}
			}
		}
	}
	return longest
}

func TestKnownIssueMissingVoteEndsADecisionLateInAnOverload(t *testing.T) {
	const maxDelay = 2 * time.Second
	runNarrowFleet(t, 6, 0, 128*fleet.Kbit, func(f *virtualFleet) {
		require.Less(f.t, measureMissingVoteDelay(f, 10*time.Second), maxDelay, "the delay under light load")
		var violation error
		if delay := measureMissingVoteDelay(f, 25*time.Millisecond); delay > maxDelay {
			violation = fmt.Errorf("a member was still pending %v after vote_by", delay)
		}
		testutil.RequireKnownIssue(f.t, violation)
	})
}
