package centre_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// listOperatorNodes returns the stations 2 and 3, and both centres.
func (f *virtualFleet) listOperatorNodes() []operatorAPI {
	return []operatorAPI{f.stations[2], f.stations[3], f.centres[0], f.centres[1]}
}

func TestDenialCoversARetryThatHasYetToBeRead(t *testing.T) {
	t.Parallel()
	for openerIndex := range 3 {
		for askedIndex := range 4 {
			t.Run(fmt.Sprint(openerIndex, askedIndex), func(t *testing.T) {
				t.Parallel()
				runVirtualFleet(t, 5, func(f *virtualFleet) {
					opener, asked := f.listOperatorNodes()[openerIndex], f.listOperatorNodes()[askedIndex]
					first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
					retry := buildExplicitRetry(first, f.stations[2:]...)
					retry.ArrivedAt, retry.ReceivedAt = time.Now(), time.Now()
					f.runFor(virtualLinkDelay)
					f.requireDenial(asked, first)
					_, err := f.tryOpen(opener, retry)
					f.requireCode(err, decision.CodeConflict)
					f.requireExecutionCount(0)

					f.requireDenial(asked, first)
					retry.ArrivedAt, retry.ReceivedAt = time.Now(), time.Now()
					f.openDecision(opener, retry)
					f.requireExecutionCount(1)
				})
			})
		}
	}
}

func TestDenialCoversARetryThatWaitsAtAPausedStation(t *testing.T) {
	t.Parallel()
	for _, groupSize := range []int{2, 3} {
		for _, isAtCentre := range []bool{true, false} {
			for _, hasRestart := range []bool{true, false} {
				t.Run(fmt.Sprint(groupSize, isAtCentre, hasRestart), func(t *testing.T) {
					t.Parallel()
					runVirtualFleet(t, 5, func(f *virtualFleet) {
						paused := f.stations[2]
						order := buildOrder(f.stations[2:]...)
						order.IdempotencyKey = ""
						first := f.runVetoedDecision(paused, order)
						retry := buildExplicitRetry(first, f.stations[2:2+groupSize]...)
						retry.ReceivedAt = time.Now()
						paused.cutLink(12 * time.Second)
						f.requireDenial(map[bool]operatorAPI{true: f.centres[0], false: f.stations[3]}[isAtCentre], first)
						if hasRestart {
							f.stations[3].startProcess()
							f.stations[4].startProcess()
						}
						f.runFor(20 * time.Second)
						// A station's question still arrives after the cut.
						if _, err := f.tryOpen(paused, retry); err != nil {
							f.requireCode(err, decision.CodeConflict)
						}
						f.requireExecutionCount(0)

						retry.IdempotencyKey, retry.ReceivedAt = "order-7-c", time.Now()
						f.openDecision(paused, retry)
						f.requireExecutionCount(1)
					})
				})
			}
		}
	}
}

func TestReadDoesNotDenyOrEndARetryThatWaitsForADeadMember(t *testing.T) {
	t.Parallel()
	for askedIndex := range 4 {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
			f.stations[4].stopProcess()
			var other decision.ID
			var readErr, openErr error
			f.runCall(func(ctx context.Context) {
				isRead := make(chan struct{})
				time.AfterFunc(200*time.Millisecond, func() {
					defer close(isRead)
					other, readErr = f.listOperatorNodes()[askedIndex].FindSwitchingAttempt(ctx, first)
				})
				_, _, openErr = f.stations[2].Open(ctx, buildExplicitRetry(first, f.stations[2:4]...))
				<-isRead
			})
			require.NoError(f.t, readErr)
			require.NoError(f.t, openErr)
			require.Equal(f.t, first, other, "attempt that may switch")
			f.requireExecutionCount(1)
		})
	}
}

// The centre repeats its ping before the first answer is back.
func TestRetryRunsRightAfterADenialOnSlowLinks(t *testing.T) {
	t.Parallel()
	for nodeIndex := range 3 {
		runVirtualFleetOnLinks(t, 5, fleet.Link{Rate: fleet.Mbit, Delay: 100 * time.Millisecond}, func(f *virtualFleet) {
			f.runFor(10 * time.Second)
			node, order := f.listOperatorNodes()[nodeIndex], buildOrder(f.stations[2:]...)
			order.Deadline, order.VoteTime, order.CancelTime = 0, 0, nil
			order.RetryOf = f.runVetoedDecision(f.stations[2], order)
			f.runFor(orderDuration)
			f.requireDenial(node, order.RetryOf)
			order.IdempotencyKey = "order-7-b"
			f.openDecision(node, order)
			f.requireExecutionCount(1)
		})
	}
}

// The asked station has missed the attempts that added members. With three of them, an answer cannot name all.
func TestDenialCoversTheRetryOfAnAddedMemberThatTheStationDoesNotKnow(t *testing.T) {
	t.Parallel()
	for _, addedCount := range []int{1, 3} {
		for openerIndex := range addedCount {
			t.Run(fmt.Sprint(addedCount, openerIndex), func(t *testing.T) {
				t.Parallel()
				runVirtualFleet(t, 7, func(f *virtualFleet) {
					added, asked, group := f.stations[1:1+addedCount], f.stations[5], f.stations[4:7:7]
					order := buildOrder(group...)
					order.IdempotencyKey = ""
					first := f.runVetoedDecision(group[0], order)
					asked.cutLink(time.Hour)
					var retries []decision.Request
					for _, station := range added {
						retry := buildExplicitRetry(first, append(group, station)...)
						retry.IdempotencyKey = ""
						retry.RetryOf = f.openDecision(group[0], retry)
						retries = append(retries, retry)
						f.runFor(2 * orderDuration)
					}
					asked.cutLink(0)
					f.runFor(5 * time.Second)
					added[openerIndex].cutAfterOpening = 8 * time.Second
					f.openDecision(added[openerIndex], retries[openerIndex])
					f.requireDenial(asked, first)
					f.requireExecutionCount(0)
				})
			})
		}
	}
}

func TestObservingCentreDeniesASwitchAfterARetryHasAddedAMember(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		rows := slices.Clone(f.fleet.Stations())
		rows[len(f.stations)].CanOperate = false
		f.replaceFleet(rows, f.nodes)
		first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.requireDenial(f.centres[0], first)
		f.runVetoedDecision(f.stations[2], buildExplicitRetry(first, f.stations[1:]...))
		f.runFor(orderDuration)
		f.requireDenial(f.centres[0], first)

		f.stations[1].stopProcess()
		_, err := f.findSwitchingAttempt(f.centres[0], first)
		f.requireCode(err, decision.CodeTimeout)
	})
}

// The opener has answered the first read when the retry reaches it, and reads the retry only after the second.
func TestDenialThatOverlapsAnEarlierOneCoversARetryBetweenThem(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		opener, asked := f.stations[2], f.stations[3]
		first := f.runVetoedDecision(opener, buildOrder(f.stations[2:]...))
		f.stations[4].cutLink(400 * time.Millisecond)
		go func() { _, _ = asked.FindSwitchingAttempt(f.t.Context(), first) }() // Only its inquiry matters.
		f.runFor(200 * time.Millisecond)
		retry := buildExplicitRetry(first, f.stations[2:]...)
		retry.ReceivedAt = time.Now()
		f.runFor(100 * time.Millisecond)
		f.requireDenial(asked, first)
		_, err := f.tryOpen(opener, retry)
		f.requireCode(err, decision.CodeConflict)
	})
}
