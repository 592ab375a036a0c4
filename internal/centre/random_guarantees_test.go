package centre_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// This file is the oracle of TestRandomOperatorsAndFaults. It judges by what callers sent and got, and by what the controllers executed.

// assuranceKind is a type of answer that rules out some executions.
type assuranceKind string

const (
	assuredCancellation    assuranceKind = "G2: a cancellation"
	assuredNothingSwitched assuranceKind = "G3: may_switch false"
	assuredRefusal         assuranceKind = "G4: a refusal"
)

type assurance struct {
	kind assuranceKind
	node operatorAPI
	// at is the start of the call.
	at, endedAt  time.Time
	cancellation decision.CancelResult
	// attempt is the one that a read names, and number is that attempt's.
	attempt decision.ID
	number  int
	// key is that of a refused request.
	key string
	// isUnknownRetry marks the refusal of a retry_of that the station lacks. Its exit code, 9, denies no switch.
	isUnknownRetry bool
}

// hasRecord reports whether isSelected holds for some station's record of id.
func (r *actionRun) hasRecord(id decision.ID, isSelected func(decision.Record) bool) bool {
	return slices.ContainsFunc(r.stations, func(station *virtualNode) bool {
		record, isStored := station.disk.records[id]
		return isStored && isSelected(record)
	})
}

// hasFailed reports whether the controllers have reported only failures of the executed decision id.
func (r *actionRun) hasFailed(id decision.ID) bool {
	return r.hasRecord(id, func(record decision.Record) bool { return record.Failed != 0 }) &&
		!r.hasRecord(id, func(record decision.Record) bool { return record.Switched != 0 })
}

// noteRetry records what the caller of retry knows.
func (r *actionRun) noteRetry(retry decision.Request) {
	r.namedCancellations[retry.IdempotencyKey] = retry.AfterCancellations
}

// isNamedBy reports whether the caller of spec, or of an attempt before it, knew of the cancellation id.
func (r *actionRun) isNamedBy(spec *decision.Spec, id decision.CancellationID) bool {
	for key, named := range r.namedCancellations {
		if spec.ID.HasDigestOf(key) && slices.Contains(named, id) {
			return true
		}
	}
	return r.hasRecord(spec.RetryOf, func(previous decision.Record) bool { return r.isNamedBy(&previous.Spec, id) })
}

func (r *actionRun) isRuledOut(executed execution, given assurance) bool {
	spec, id := &executed.spec, executed.spec.ID
	// The guarantees hold while some station that confirmed them keeps its disk.
	isQuorumLost := 2*len(r.diskLostAt) >= len(r.requests[0].Members)
	switch given.kind {
	case assuredCancellation:
		isCovered := slices.ContainsFunc(given.cancellation.ConfirmedBy, func(station fleet.StationID) bool {
			return r.diskLostAt[r.stations[station-1]].Before(given.at)
		})
		return isCovered && !r.isNamedBy(spec, given.cancellation.ID) && (executed.at.After(given.endedAt) || !r.hasFailed(id))
	case assuredNothingSwitched:
		openedAt, isShown := r.openedAt[id]
		return !isQuorumLost && (spec.GetLineage().Number <= given.number || executed.at.Before(given.at) || isShown && openedAt.Before(given.at))
	default:
		return id.HasDigestOf(given.key) && (id.CreatedAt().Before(given.at) || !given.isUnknownRetry) || executed.at.Before(given.at) && len(r.diskLostAt) < 2 && !given.isUnknownRetry
	}
}

func (r *actionRun) checkGuarantees() {
	executions := slices.SortedFunc(maps.Values(r.executed), func(a, b execution) int { return a.at.Compare(b.at) })
	for index, executed := range executions {
		id := executed.spec.ID
		if index+1 < len(executions) && !r.hasFailed(id) {
			r.t.Errorf("G1: decision %s was executed after %s, which has not failed", executions[index+1].spec.ID, id)
		}
		for _, given := range r.assurances {
			if r.isRuledOut(executed, given) {
				r.t.Errorf("%s from a %T at %v (%+v, attempt %s, key %q) did not stop decision %s with number %d",
					given.kind, given.node, given.at.Sub(r.startedAt), given.cancellation, given.attempt, given.key, id, executed.spec.GetLineage().Number)
			}
		}
	}
}

// checkLiveness follows the end of all faults. Unless an attempt has had GO and not failed, a cancellation must succeed or name a failed attempt,
// and a retry must switch, also without a dead member.
func (r *actionRun) checkLiveness() (isRetried bool) {
	for _, node := range r.nodes {
		node.vote = protocol.VoteYes
	}
	r.runFor(orderDuration)
	if len(r.shownIDs) == 0 {
		return false
	}
	members := r.listFirstMembers()
	drawNode := func() operatorAPI {
		return drawItem[operatorAPI](r, r.centres[0], r.centres[1], drawItem(r, members...))
	}
	firstIndex := slices.IndexFunc(r.shownIDs, func(id decision.ID) bool {
		return r.hasRecord(id, func(record decision.Record) bool { return record.Spec.RetryOf.IsZero() })
	})
	if firstIndex < 0 {
		return false
	}
	r.resolveUncertainDecisions()
	previous, mayHaveSwitched := r.shownIDs[firstIndex], r.mayHaveSwitched()
	if r.choices.IntN(2) == 0 || mayHaveSwitched {
		var err error
		node := drawNode()
		r.runCall(func(ctx context.Context) { _, err = r.cancelDecision(ctx, node, previous) })
		if mayHaveSwitched && decision.GetErrorCode(err) == decision.CodeTooLate {
			return false
		}
		if refusal, _ := errors.AsType[*decision.Error](err); refusal != nil && refusal.Code == decision.CodeTooLate && r.hasFailed(refusal.Attempt) {
			err = nil // The retry must still name this cancellation.
		}
		require.NoError(r.t, err, "a cancellation at a %T after the faults", node)
	}
	// A member with GO, or a second one that does not count, is needed.
	if index := r.choices.IntN(2 * len(members)); index < len(members) && len(members) > 2 && len(r.diskLostAt)+len(r.executed) == 0 {
		members[index].stopProcess()
		r.t.Logf("%s is dead", members[index].row.Name)
		r.runFor(orderDuration)
		members = slices.Delete(members, index, index+1)
	}
	return r.retryUntilSwitched(previous, members, drawNode())
}

// resolveUncertainDecisions does what the alarm asks of an operator if every member has restarted, and none has executed.
func (r *actionRun) resolveUncertainDecisions() {
	const maxAlarmCount = 8
	for _, station := range r.stations {
		for _, id := range station.disk.selectIDs(func(record decision.Record) bool {
			return record.Group == protocol.GroupUncertain && record.Resolution == nil
		}) {
			if _, isExecuted := r.executed[id]; !isExecuted {
				resolution := decision.Resolution{Note: "checked on site", Failed: protocol.AllMembers(len(station.disk.records[id].Spec.Members))}
				r.runCall(func(ctx context.Context) {
					// Each conflict names one more alarm that the operator must review.
					var numbers []int
					for isPending := true; isPending && len(numbers) < maxAlarmCount; numbers = append(numbers, len(numbers)+1) {
						_, err := r.centres[0].Resolve(ctx, id, resolution, 0, numbers, "operator")
						isPending = decision.GetErrorCode(err) == decision.CodeConflict
					}
				})
				r.runFor(5 * time.Second)
			}
		}
	}
}

func (r *actionRun) listFirstMembers() []*virtualNode {
	return slices.DeleteFunc(slices.Clone(r.stations), func(station *virtualNode) bool { return !slices.Contains(r.requests[0].Members, station.row.Name) })
}

// mayHaveSwitched reports whether some attempt has had GO without failing, or lacks its proof because of a lost disk.
func (r *actionRun) mayHaveSwitched() bool {
	return slices.ContainsFunc(r.stations, func(station *virtualNode) bool {
		return len(station.disk.selectIDs(func(record decision.Record) bool {
			isUnproven := len(r.diskLostAt) > 0 && !r.hasRecord(record.Spec.ID, func(other decision.Record) bool { return other.Group == protocol.GroupAllNoGo })
			return (record.Outcome == protocol.OutcomeGo && record.Result != decision.ResultFailed) || isUnproven
		})) > 0
	})
}

// retryUntilSwitched does what each conflict tells an operator: it names the cancellations, and retries the latest attempt.
func (r *actionRun) retryUntilSwitched(previous decision.ID, members []*virtualNode, node operatorAPI) (isRetried bool) {
	const maxRequests = 8
	retry, executedCount := buildExplicitRetry(previous, members...), len(r.executed)
	var errs []error
	for len(errs) < maxRequests {
		var err error
		if station, isStation := node.(*virtualNode); isStation && !r.hasRecord(retry.RetryOf, func(record decision.Record) bool { return slices.Contains(record.Spec.Members, station.row.ID) }) {
			node = r.centres[0] // A station retries only its own decisions.
		}
		if len(errs) == 0 || decision.GetErrorCode(errs[len(errs)-1]) != decision.CodeTimeout {
			retry.IdempotencyKey = fmt.Sprint("final-", len(errs))
		}
		r.noteRetry(retry)
		r.runCall(func(ctx context.Context) { _, err = r.sendRequest(ctx, node, retry) })
		if err == nil {
			r.runFor(orderDuration + action.RoundTimeout)
			require.Len(r.t, r.executed, executedCount+1, "executions after the retry at a %T, which followed: %v", node, errs)
			return true
		}
		errs = append(errs, err)
		conflict, _ := errors.AsType[*decision.Error](err)
		if strings.Contains(err.Error(), fmt.Sprint("cancelled ", decision.MaxActionCancellations, " times")) {
			return false
		} else if decision.GetErrorCode(err) == decision.CodeTimeout {
			continue
		} else if conflict != nil && conflict.RetryAfter > 0 {
			r.runFor(conflict.RetryAfter)
			continue
		} else if conflict == nil || conflict.Code != decision.CodeConflict {
			break
		}
		for _, cancellation := range conflict.Cancellations {
			retry.AfterCancellations = append(slices.Clone(retry.AfterCancellations), cancellation.ID)
		}
		if !conflict.Attempt.IsZero() {
			retry.RetryOf = conflict.Attempt
			// A retry needs a member of the attempt that it names.
			for _, station := range r.stations {
				if _, isStored := station.disk.records[retry.RetryOf]; isStored && station.engine != nil && !slices.Contains(retry.Members, station.row.Name) {
					retry.Members = append(slices.Clone(retry.Members), station.row.Name)
				}
			}
		}
	}
	r.t.Errorf("no retry opens at a %T after the faults: %v", node, errors.Join(errs...))
	return false
}

func (r *actionRun) logRecordsAfterFailure() {
	if !r.t.Failed() {
		return
	}
	for _, station := range r.stations {
		if lostAt, isLost := r.diskLostAt[station]; isLost {
			r.t.Logf("%s lost its disk at %v", station.row.Name, lostAt.Sub(r.startedAt))
		}
		for _, id := range station.disk.selectIDs(func(decision.Record) bool { return true }) {
			record := station.disk.records[id]
			r.t.Logf("%s: %s, number %d of %v, opened by s%d at %v, retry of %s: vote %q, %s, %s, %s %q, %s", station.row.Name, id, record.Spec.GetLineage().Number,
				record.Spec.Members, id.Initiator(), id.CreatedAt().Sub(r.startedAt), record.Spec.RetryOf, record.Vote, record.Outcome, record.Group, record.Reason, record.Note, record.Result)
		}
		for _, encoded := range station.disk.actions {
			state, err := action.DecodeState(encoded)
			r.t.Logf("%s: closed %d, %d cancellations, error %v, attempts %v", station.row.Name, state.Closed, len(state.Cancellations), err, state.Attempts)
		}
	}
}
