package centre_test

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// runPartitionSteps is runSteps for a first group of any size, in a fleet whose two sides each go on with the stations that they reach.
func (r *actionRun) runPartitionSteps() {
	group := slices.Clone(r.stations)
	r.choices.Shuffle(len(group), func(i, j int) { group[i], group[j] = group[j], group[i] })
	group = group[:drawItem(r, 2, 2, 3, 4, 5)]
	first := buildOrder(group...)
	r.requests = []decision.Request{first}
	if r.choices.IntN(2) == 0 {
		r.splitFleet(group)
		r.startProposalAt(group[1], first, 1)
	}
	r.startProposalAt(drawItem[operatorAPI](r, group[0], r.centres[0]), first, drawItem(r, 1, 1, 3))
	r.runFor(drawItem(r, 9*virtualLinkDelay, time.Second, time.Second, 22*time.Second)) // The last is after the levels, and before the execution.
	for range drawItem(r, 1, 2, 4) {
		r.applyPartitionFault(group)
		for range drawItem(r, 2, 4, 6) {
			r.operateAtMember(drawItem(r, group...))
			r.runFor(drawItem(r, 5*virtualLinkDelay, time.Second, 2*time.Second, 4*time.Second, orderDuration))
		}
	}
	r.runFor(orderDuration)
	r.endPartition()
	r.runCall(func(context.Context) { r.operators.Wait() })
	r.runFor(orderDuration)
}

// runFailureSteps is runPartitionSteps with equipment that fails, until a restart or the end of the steps repairs it.
func (r *actionRun) runFailureSteps() {
	for _, station := range r.stations {
		station.result = decision.ResultFailed
	}
	r.runPartitionSteps()
	for _, station := range r.stations {
		station.result = decision.ResultSwitched
	}
}

// splitFleet separates the first two of group, and puts each other node on either side.
func (r *actionRun) splitFleet(group []*virtualNode) {
	for _, node := range r.nodes {
		node.partition = r.choices.IntN(2)
	}
	group[0].partition, group[1].partition = 0, 1
}

func (r *actionRun) endPartition() {
	r.endFaults()
	for _, node := range r.nodes {
		node.partition, node.extraSyncTime = 0, 0
	}
}

func (r *actionRun) applyPartitionFault(group []*virtualNode) {
	switch member := drawItem(r, group...); r.choices.IntN(10) {
	case 0, 1, 2:
		r.splitFleet(group)
	case 3, 4:
		member.cutLink(drawItem(r, 2*time.Second, time.Hour, time.Hour))
	case 5:
		r.endPartition()
	case 6:
		member.extraSyncTime, drawItem(r, group...).cutAfterOpening = 1500*time.Millisecond, 8*time.Second
	case 7:
		drawItem(r, member.startProcess, member.stopProcess)()
	case 8:
		member.vote = protocol.VoteNo
	default:
		if len(r.diskLostAt) == 0 && len(group) > 2 {
			r.diskLostAt[member] = time.Now()
			member.replaceDisk()
		}
	}
}

// operateAtMember cancels or retries an attempt that member holds, or sends the first key again.
func (r *actionRun) operateAtMember(member *virtualNode) {
	node := drawItem[operatorAPI](r, member, member, member, r.centres[0], r.centres[1])
	ids, step := member.disk.selectIDs(func(decision.Record) bool { return true }), r.choices.IntN(10)
	if len(ids) == 0 || step == 0 {
		rerun := r.requests[0]
		rerun.Deadline = drawItem(r, rerun.Deadline, time.Second) // The latter is infeasible.
		r.startProposalAt(node, rerun, 1)
		return
	}
	id := drawItem(r, ids[len(ids)-1], drawItem(r, ids...))
	if step < 5 {
		r.startCancellation(node, id)
		return
	}
	reachable := slices.DeleteFunc(slices.Clone(r.stations), func(other *virtualNode) bool {
		return other != member && (other.partition != member.partition || other.isCutOff() || other.engine == nil || r.choices.IntN(5) == 0)
	})
	if len(reachable) < protocol.MinMembers {
		return
	}
	retry := buildOrder(reachable...)
	retry.RetryOf, retry.IdempotencyKey = id, fmt.Sprint("retry-", len(r.requests))
	if step == 5 {
		retry.IdempotencyKey = decision.FormatAutomaticRetryKey(id.String())
	}
	r.startProposalAt(node, r.addRetry(retry), drawItem(r, 1, 1, 3))
}
