package centre_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

var (
	firstActionSeed = flag.Uint64("first-action-seed", 0, "first seed of TestRandomOperatorsAndFaults")
	actionSeedCount = flag.Uint64("action-seeds", map[bool]uint64{false: 150, true: 30}[isRaceBuild], "number of seeds of TestRandomOperatorsAndFaults")
)

// actionRun is one action, with concurrent operators who repeat, retry, cancel and resolve it at any node.
type actionRun struct {
	*virtualFleet
	choices            *rand.Rand
	opensOnlyAtCentres bool
	cancelPeriod       int
	// requests has the first request, and then each explicit retry.
	requests []decision.Request
	// namedCancellations has those of the explicit retry with each key.
	namedCancellations map[string][]decision.CancellationID
	operators          sync.WaitGroup
	// diskLostAt has the last disk loss of each station. The last station, which is in every group, has none.
	diskLostAt         map[*virtualNode]time.Time
	partialSwitchCount int

	logMutex sync.Mutex
	shownIDs []decision.ID
	// openedAt has the end of the first call that returned each of shownIDs.
	openedAt   map[decision.ID]time.Time
	assurances []assurance
	// lateCancellations has the time of the first too_late that names each attempt.
	lateCancellations map[decision.ID]time.Time
}

func newActionRun(f *virtualFleet, seed, stream uint64) *actionRun {
	return &actionRun{
		virtualFleet: f, choices: rand.New(rand.NewPCG(seed, stream)), diskLostAt: map[*virtualNode]time.Time{}, lateCancellations: map[decision.ID]time.Time{},
		openedAt: map[decision.ID]time.Time{}, namedCancellations: map[string][]decision.CancellationID{},
	}
}

// TestRandomOperatorsAndFaults checks the guarantees of actions on real engines and centres, and that the action goes on once the faults end.
func TestRandomOperatorsAndFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	t.Run("ordinary", func(t *testing.T) { runActionSeeds(t, *actionSeedCount, 5, 1.0/4, (*actionRun).runSteps) })
	t.Run("frequent cancellations", func(t *testing.T) { runActionSeeds(t, *actionSeedCount, 3, 1.0/8, (*actionRun).runSteps) })
	t.Run("partitions", func(t *testing.T) { runActionSeeds(t, *actionSeedCount, 8, 1.0/8, (*actionRun).runPartitionSteps) })
	t.Run("failed equipment", func(t *testing.T) { runActionSeeds(t, *actionSeedCount/4, 8, 1.0/8, (*actionRun).runFailureSteps) })
	t.Run("clock offsets and delayed calls", runOrderSeeds)
}

// runActionSeeds has operators cancel one in cancelPeriod proposals.
func runActionSeeds(t *testing.T, runCount uint64, cancelPeriod int, minSwitchedShare float64, runSteps func(*actionRun)) {
	t.Parallel()
	var countMutex sync.Mutex
	var switchedCount, partialSwitchCount, retriedCount, seedCount int
	assuranceCounts := map[assuranceKind]int{}
	// A cleanup runs after the parallel subtests.
	t.Cleanup(func() {
		t.Logf("%d of %d actions switched, %d of them in part, and %d more after the faults; assurances: %v", switchedCount, seedCount, partialSwitchCount, retriedCount, assuranceCounts)
		if seedCount >= 100 && (float64(switchedCount) < minSwitchedShare*float64(seedCount) || retriedCount < seedCount/10 || len(assuranceCounts) < 3) {
			t.Errorf("expected a share of %v of the actions to switch, a tenth to switch after the faults, and assurances of all 3 kinds", minSwitchedShare)
		}
	})
	for seed := *firstActionSeed; seed < *firstActionSeed+runCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 5, func(f *virtualFleet) {
				r := newActionRun(f, seed, 26)
				r.cancelPeriod, r.opensOnlyAtCentres = cancelPeriod, seed%2 == 0
				defer r.logRecordsAfterFailure()
				runSteps(r)
				r.checkLateCancellations()
				r.checkPartialSwitches()
				executedCount := len(r.executed)
				isRetried := r.checkLiveness()
				r.checkGuarantees()
				countMutex.Lock()
				defer countMutex.Unlock()
				switchedCount, seedCount = switchedCount+min(executedCount, 1), seedCount+1
				if isRetried {
					retriedCount++
				}
				partialSwitchCount += r.partialSwitchCount
				for _, given := range r.assurances {
					assuranceCounts[given.kind]++
				}
			})
		})
	}
}

func (r *actionRun) startOperator(run func()) {
	r.operators.Go(run)
	synctest.Wait()
}

func drawItem[T any](r *actionRun, items ...T) T { return items[r.choices.IntN(len(items))] }

func (r *actionRun) runSteps() {
	first := buildOrder(r.stations...)
	if r.choices.IntN(4) == 0 {
		// A later repeat of this request is infeasible, and then invalid.
		first.Deadline, first.ExecuteAt = 0, time.Now().Add(first.Deadline)
	}
	r.requests = []decision.Request{first}
	// The centres prefer the first station as the initiator.
	preferred := r.stations[0]
	drawItem(r, preferred.stopProcess, func() { preferred.cutAfterOpening = 14 * time.Second }, func() { r.applyFault(drawItem(r, r.stations...)) })()
	r.startProposal(first)
	hasRetries := r.choices.IntN(2) == 0
	if r.choices.IntN(2) == 0 {
		r.runFor(orderDuration)
		r.endFaults()
	}
	for range drawItem(r, 1, 3, 6, 14) {
		r.runFor(drawItem(r, virtualLinkDelay, time.Second, 3*time.Second, 9*time.Second))
		switch step := r.choices.IntN(12); {
		case step < 4:
			r.startProposal(drawItem(r, r.requests...))
		case step < 7:
			r.applyFault(drawItem(r, r.stations...))
		case step < 9:
			r.endFaults()
		default:
			r.operateOnShownDecision(hasRetries)
		}
	}
	r.endFaults()
	r.runFor(5 * time.Second)
	r.startProposal(first)
	r.runCall(func(context.Context) { r.operators.Wait() })
	r.runFor(orderDuration)
}

func (r *actionRun) applyFault(station *virtualNode) {
	switch outage := drawItem(r, 3*time.Second, 14*time.Second, 14*time.Second, 30*time.Second); r.choices.IntN(7) {
	case 0:
		station.cutLink(outage)
	case 1, 2:
		station.cutAfterOpening = outage
	case 3:
		station.stopProcess()
	case 4:
		station.startProcess()
	case 5:
		station.vote = protocol.VoteNo
	default:
		if station != r.stations[len(r.stations)-1] {
			r.diskLostAt[station] = time.Now()
			station.replaceDisk()
		}
	}
}

func (r *actionRun) endFaults() {
	for _, station := range r.stations {
		if station.cutUntil, station.cutAfterOpening, station.vote = 0, 0, protocol.VoteYes; station.engine == nil {
			station.startProcess()
		}
	}
}

// drawNode returns a centre or one of members.
func (r *actionRun) drawNode(members []string) operatorAPI {
	member := r.stations[r.fleet.FindByName(drawItem(r, members...)).ID-1]
	return drawItem[operatorAPI](r, r.centres[0], r.centres[1], member)
}

func (r *actionRun) operateOnShownDecision(hasRetries bool) {
	r.logMutex.Lock()
	ids := slices.Clone(r.shownIDs)
	r.logMutex.Unlock()
	if len(ids) == 0 {
		return
	}
	id, ctx := drawItem(r, ids[len(ids)-1], drawItem(r, ids...)), r.t.Context()
	switch step := r.choices.IntN(6); {
	case step < 3 && hasRetries:
		lastIndex := len(r.stations) - 1
		retry := buildOrder(drawItem(r, r.stations, []*virtualNode{drawItem(r, r.stations[:lastIndex]...), r.stations[lastIndex]})...)
		retry.RetryOf, retry.IdempotencyKey = id, fmt.Sprint("retry-", len(r.requests))
		r.startProposal(r.addRetry(retry))
	case step == 3:
		// An operator who wrongly finds nothing switched is stopped only by a member with the evidence.
		if _, isExecuted := r.executed[id]; isExecuted && !slices.Contains(r.stations[len(r.stations)-1].executedIDs, id) {
			return
		}
		node, resolution := drawItem(r, r.centres...), decision.Resolution{Note: "checked on site", Failed: protocol.AllMembers(len(r.stations))}
		r.startOperator(func() { _, _ = node.Resolve(ctx, id, resolution, 0, nil, "operator") }) // Most decisions have no alarm to resolve.
	default:
		r.startCancellation(r.drawNode(r.requests[0].Members), id)
	}
}

// addRetry lets most retries name the cancellations that have succeeded so far.
func (r *actionRun) addRetry(retry decision.Request) decision.Request {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	if len(r.requests)%3 != 0 && retry.IdempotencyKey != decision.FormatAutomaticRetryKey(retry.RetryOf.String()) {
		for _, given := range r.assurances {
			if given.kind == assuredCancellation && len(retry.AfterCancellations) < decision.MaxActionCancellations/2 {
				retry.AfterCancellations = append(retry.AfterCancellations, given.cancellation.ID)
			}
		}
	}
	r.requests = append(r.requests, retry)
	r.noteRetry(retry)
	return retry
}

func (r *actionRun) cancelDecision(ctx context.Context, node operatorAPI, id decision.ID) (decision.CancelResult, error) {
	startedAt := time.Now()
	_, result, err := node.Cancel(ctx, id, cancellationNote, "operator")
	if err == nil {
		r.addAssurance(assurance{kind: assuredCancellation, node: node, at: startedAt, cancellation: result})
	} else if refusal, _ := errors.AsType[*decision.Error](err); refusal != nil && refusal.Code == decision.CodeTooLate && refusal.Attempt.CreatedAt().Before(startedAt) {
		// A later attempt can name the cancellation.
		r.logMutex.Lock()
		defer r.logMutex.Unlock()
		lateID := cmp.Or(refusal.Attempt, id)
		r.lateCancellations[lateID] = cmp.Or(r.lateCancellations[lateID], time.Now())
	}
	return result, err
}

func (r *actionRun) startCancellation(node operatorAPI, id decision.ID) {
	r.startOperator(func() { _, _ = r.cancelDecision(r.t.Context(), node, id) }) // It records the result.
}

// checkLateCancellations allows a too_late before commit_at only if a member has restarted since the opening.
func (r *actionRun) checkLateCancellations() {
	for id, refusedAt := range r.lateCancellations {
		hasRestart := slices.ContainsFunc(r.stations, func(station *virtualNode) bool { return station.startedAt.After(id.CreatedAt().Add(-time.Second)) })
		if record, isStored := r.stations[id.Initiator()-1].disk.records[id]; isStored && !hasRestart && refusedAt.Before(id.CreatedAt().Add(record.Spec.CommitAt)) {
			r.t.Errorf("the cancellation of %s was too late at %v, before its commit_at", id, refusedAt.Sub(r.startedAt))
		}
	}
}

// checkPartialSwitches requires an alarm at each centre if some members of a decision have executed it, and others have not.
func (r *actionRun) checkPartialSwitches() {
	for id, executed := range r.executed {
		if !slices.ContainsFunc(executed.spec.Members, func(member fleet.StationID) bool { return !slices.Contains(r.stations[member-1].executedIDs, id) }) {
			continue
		}
		r.partialSwitchCount++
		r.runFor(orderDuration)
		for _, centre := range r.centres {
			status, err := centre.GetStatus(r.t.Context())
			if isResolved := r.getView(centre, id).Resolution != nil; err != nil || status.OpenAlarms == (alarm.Counts{}) && !isResolved {
				r.t.Errorf("a centre has no alarm for the partial switch of %s; error: %v", id, err)
			}
		}
	}
}

func (r *actionRun) addAssurance(given assurance) {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	given.endedAt = time.Now()
	r.assurances = append(r.assurances, given)
}

// startProposal does what gonogo propose --attempts does.
func (r *actionRun) startProposal(request decision.Request) {
	node, maxAttempts := r.drawNode(request.Members), drawItem(r, 1, 1, 3)
	if r.opensOnlyAtCentres {
		node = drawItem(r, r.centres...)
	}
	r.startProposalAt(node, request, maxAttempts)
}

func (r *actionRun) startProposalAt(node operatorAPI, request decision.Request, maxAttempts int) {
	canceller := drawItem(r, append(make([]operatorAPI, r.cancelPeriod-1), r.drawNode(request.Members))...)
	r.startOperator(func() {
		for range maxAttempts {
			id, isRetryable := r.runAttempt(r.t.Context(), node, canceller, request)
			if !isRetryable {
				return
			}
			time.Sleep(2 * time.Second)
			request.RetryOf, request.IdempotencyKey, request.AfterCancellations = id, decision.FormatAutomaticRetryKey(id.String()), nil
		}
	})
}

// sendRequest records the request and its answer.
func (r *actionRun) sendRequest(ctx context.Context, node operatorAPI, request decision.Request) (decision.View, error) {
	startedAt := time.Now()
	view, _, err := node.Open(ctx, request)
	if code := decision.GetErrorCode(err); code == decision.CodeInvalid || code == decision.CodeInfeasible || code == decision.CodeBusy && request.KeyUse == decision.KeyUseRepeat {
		r.addAssurance(assurance{kind: assuredRefusal, node: node, at: startedAt, key: request.IdempotencyKey, isUnknownRetry: strings.HasPrefix(err.Error(), "retry_of:")})
	}
	if id := view.Spec.ID; err == nil {
		r.logMutex.Lock()
		defer r.logMutex.Unlock()
		r.shownIDs, r.openedAt[id] = append(r.shownIDs, id), cmp.Or(r.openedAt[id], time.Now())
	}
	return view, err
}

// runAttempt has canceller, unless nil, cancel the decision a second after its opening.
func (r *actionRun) runAttempt(ctx context.Context, node, canceller operatorAPI, request decision.Request) (id decision.ID, isRetryable bool) {
	startedAt := time.Now()
	request.KeyUse = decision.KeyUseRepeat
	view, err := r.sendRequest(ctx, node, request)
	if decision.GetErrorCode(err) == decision.CodeTimeout {
		startedAt = time.Now()
		view, err = r.sendRequest(ctx, node, request)
	}
	if id = view.Spec.ID; err != nil {
		return id, false
	}
	number := view.Spec.GetLineage().Number
	if canceller != nil {
		time.Sleep(time.Second)
		_, _ = r.cancelDecision(ctx, canceller, id) // It records the result.
	}
	for err == nil && !view.Status.IsSaved() && time.Since(startedAt) < orderDuration {
		time.Sleep(time.Second)
		view, err = node.Get(ctx, id)
	}
	if err != nil || view.Group != protocol.GroupAllNoGo {
		return id, false
	}
	startedAt = time.Now()
	if status, err := node.ReadAction(ctx, id); err == nil && !status.MaySwitch {
		r.addAssurance(assurance{kind: assuredNothingSwitched, node: node, at: startedAt, attempt: id, number: number})
	}
	// The retry is sent even after a cancellation that this node has not shown yet.
	return id, view.Status == decision.StatusNoGo && view.Reason != decision.ReasonCancelled && view.Reason != decision.ReasonDuplicate && view.CancelledBy == ""
}
