package centre_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// runOrderSeeds has cancellations and a retry follow each other within the error of the clocks.
func runOrderSeeds(t *testing.T) {
	t.Parallel()
	for seed := *firstActionSeed; seed < *firstActionSeed+*actionSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 5, func(f *virtualFleet) {
				r := newActionRun(f, seed, 27)
				defer r.logRecordsAfterFailure()
				r.runOrderSteps(seed%3 == 0)
			})
		})
	}
}

// runOrderSteps requires that a retry switches if it names every cancellation, and never if one that follows it succeeds.
func (r *actionRun) runOrderSteps(isRetryLast bool) {
	// A station detects a larger difference than this, and then no decision has GO.
	lowestOffset := drawItem[time.Duration](r, -400, -200, 0)
	for _, station := range r.stations {
		station.clockOffset = (lowestOffset + drawItem[time.Duration](r, 0, 0, 150, 400, 400)) * time.Millisecond
	}
	r.runFor(2 * time.Second)
	group := r.stations[2:]
	drawOperator := func(members ...*virtualNode) operatorAPI {
		member := drawItem(r, members...)
		return drawItem[operatorAPI](r, member, member, member, r.centres[0], r.centres[1])
	}
	pause := func() { r.runFor(drawItem[time.Duration](r, 1, 30, 100, 100, 200, 900) * time.Millisecond) }
	order := buildOrder(group...)
	group[2].vote = drawItem(r, protocol.VoteYes, protocol.VoteNo)
	r.requests = []decision.Request{order}
	first := r.openDecision(drawOperator(group...), order)
	r.runFor(time.Second)
	r.endFaults()

	members := drawItem(r, group, group[:2], r.stations[1:3], r.stations[1:3], r.stations[1:])
	holders := slices.DeleteFunc(slices.Clone(members), func(member *virtualNode) bool { return !slices.Contains(group, member) })
	opener := drawOperator(holders...)
	retry := buildExplicitRetry(first, members...)
	cancelFirst := func(node operatorAPI) (result decision.CancelResult, err error) {
		r.runCall(func(ctx context.Context) { result, err = r.cancelDecision(ctx, node, first) })
		return result, err
	}
	for range drawItem(r, 1, 1, 2, 3) {
		result, err := cancelFirst(drawItem(r, opener, drawOperator(group...)))
		require.NoError(r.t, err, "a cancellation without a fault")
		retry.AfterCancellations = append(retry.AfterCancellations, result.ID)
		pause()
	}
	if delayed := drawItem(r, holders...); !isRetryLast {
		cutAfterOpening := func() { holders[0].cutAfterOpening = 8 * time.Second }
		drawItem(r, cutAfterOpening, cutAfterOpening, func() {}, func() { delayed.cutLink(2 * time.Second) },
			func() { r.nodes[len(r.stations)].cutLink(2 * time.Second) })()
	}
	r.noteRetry(retry)
	var openErr error
	r.startOperator(func() { _, openErr = r.sendRequest(r.t.Context(), opener, retry) })
	pause()
	isCancelled := false
	if !isRetryLast {
		node := drawOperator(group...)
		_, err := cancelFirst(node)
		isCancelled = err == nil
		if canceller, _ := node.(*virtualNode); canceller != nil && r.choices.IntN(4) > 0 && node != opener {
			canceller.stopProcess()
		}
	}
	r.runFor(drawItem(r, virtualLinkDelay, 2*time.Second))
	r.runCall(func(context.Context) { r.operators.Wait() })
	r.runFor(orderDuration)
	switch {
	case isCancelled && len(r.executed) > 0:
		r.t.Errorf("a retry that was requested at a %T before a cancellation has switched", opener)
	case isRetryLast && len(r.executed) != 1:
		r.t.Errorf("a retry that was requested at a %T after every cancellation has not switched; error: %v", opener, openErr)
	}
	r.checkGuarantees()
}
