package centre_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

var (
	firstActionSeed = flag.Uint64("first-action-seed", 0, "first seed of TestRandomOperatorsAndFaults")
	actionSeedCount = flag.Uint64("action-seeds", 150, "number of seeds of TestRandomOperatorsAndFaults")
)

// assuranceKind is a type of answer that rules out some executions.
type assuranceKind string

const (
	assuredNoGo            assuranceKind = "NO-GO for its key"
	assuredRefusal         assuranceKind = "a refusal of its key"
	assuredCancellation    assuranceKind = "a cancellation"
	assuredNothingSwitched assuranceKind = "the answer that no attempt has switched"
)

type assurance struct {
	kind assuranceKind
	node operatorAPI
	// at is the start of the call.
	at  time.Time
	key string
	// isUnknownRetry marks the refusal of a retry_of that the station lacks. Its exit code, 9, denies no switch.
	isUnknownRetry bool
}

// actionRun is one action, with concurrent operators who repeat, retry, cancel and resolve it at any node.
type actionRun struct {
	*virtualFleet
	choices            *rand.Rand
	opensOnlyAtCentres bool
	cancelPeriod       int
	// requests has the first request, and then each explicit retry.
	requests  []decision.Request
	operators sync.WaitGroup
	// diskLostAt has the last disk loss of each station. The last station, which is in every group, has none.
	diskLostAt         map[operatorAPI]time.Time
	partialSwitchCount int

	logMutex sync.Mutex
	shownIDs []decision.ID
	// requestedAt has the start of the latest call that can have opened each of shownIDs.
	requestedAt map[decision.ID]time.Time
	assurances  []assurance
	// lateCancellations has the time of each too_late that names no other attempt.
	lateCancellations map[decision.ID]time.Time
}

func TestRandomOperatorsAndFaults(t *testing.T) {
	t.Parallel()
	t.Run("ordinary", func(t *testing.T) { runActionSeeds(t, 5, 1.0/4, (*actionRun).runSteps) })
	t.Run("frequent cancellations", func(t *testing.T) { runActionSeeds(t, 3, 1.0/8, (*actionRun).runSteps) })
	t.Run("partitions", func(t *testing.T) { runActionSeeds(t, 8, 1.0/8, (*actionRun).runPartitionSteps) })
	t.Run("clock offsets and delayed calls", runOrderSeeds)
}

// runActionSeeds has operators cancel one in cancelPeriod proposals.
func runActionSeeds(t *testing.T, cancelPeriod int, minSwitchedShare float64, runSteps func(*actionRun)) {
	t.Parallel()
	var countMutex sync.Mutex
	var switchedCount, partialSwitchCount, seedCount int
	assuranceCounts := map[assuranceKind]int{}
	// A cleanup runs after the parallel subtests.
	t.Cleanup(func() {
		t.Logf("%d of %d actions switched, %d of them in part; assurances: %v", switchedCount, seedCount, partialSwitchCount, assuranceCounts)
		if seedCount >= 100 && (float64(switchedCount) < minSwitchedShare*float64(seedCount) || len(assuranceCounts) < 4) {
			t.Errorf("expected a share of %v of the actions to switch, and assurances of all 4 kinds", minSwitchedShare)
		}
	})
	for seed := *firstActionSeed; seed < *firstActionSeed+*actionSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 5, func(f *virtualFleet) {
				r := &actionRun{virtualFleet: f, choices: rand.New(rand.NewPCG(seed, 26)), cancelPeriod: cancelPeriod, opensOnlyAtCentres: seed%2 == 0, diskLostAt: map[operatorAPI]time.Time{}}
				r.lateCancellations, r.requestedAt = map[decision.ID]time.Time{}, map[decision.ID]time.Time{}
				runSteps(r)
				r.checkLateCancellations()
				r.checkPartialSwitches()
				r.checkExecutions()
				countMutex.Lock()
				defer countMutex.Unlock()
				switchedCount, seedCount = switchedCount+len(r.executed), seedCount+1
				partialSwitchCount += r.partialSwitchCount
				for _, given := range r.assurances {
					assuranceCounts[given.kind]++
				}
			})
		})
	}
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
			station.disk, r.diskLostAt[station] = newVirtualDisk(), time.Now()
			station.startProcess()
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
		r.requests = append(r.requests, retry)
		r.startProposal(retry)
	case step == 3:
		node, resolution := drawItem(r, r.centres...), decision.Resolution{Note: "checked on site", Failed: protocol.AllMembers(len(r.stations))}
		r.operators.Go(func() { _, _ = node.Resolve(ctx, id, resolution, 0, nil, "operator") }) // Most decisions have no alarm to resolve.
	default:
		node := r.drawNode(r.requests[0].Members)
		r.operators.Go(func() { r.cancelDecision(ctx, node, id) })
	}
}

func (r *actionRun) cancelDecision(ctx context.Context, node operatorAPI, id decision.ID) {
	startedAt := time.Now()
	if _, err := node.Cancel(ctx, id, cancellationNote, "operator"); err == nil {
		r.addAssurance(assurance{kind: assuredCancellation, node: node, at: startedAt})
	} else if decision.GetErrorCode(err) == decision.CodeTooLate && !strings.Contains(err.Error(), "attempt of the same action") {
		r.logMutex.Lock()
		defer r.logMutex.Unlock()
		r.lateCancellations[id] = cmp.Or(r.lateCancellations[id], time.Now())
	}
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
	r.operators.Go(func() {
		for range maxAttempts {
			id, isRetryable := r.runAttempt(r.t.Context(), node, canceller, request)
			if !isRetryable {
				return
			}
			time.Sleep(2 * time.Second)
			request.RetryOf, request.IdempotencyKey = id, "retry-of-"+id.String()
		}
	})
}

// runAttempt has canceller, unless nil, cancel the decision a second after its opening.
func (r *actionRun) runAttempt(ctx context.Context, node, canceller operatorAPI, request decision.Request) (id decision.ID, isRetryable bool) {
	startedAt := time.Now()
	request.KeyUse = decision.KeyUseRepeat
	view, _, err := node.Open(ctx, request)
	if decision.GetErrorCode(err) == "timeout" {
		startedAt = time.Now()
		view, _, err = node.Open(ctx, request)
	}
	if slices.Contains([]decision.ErrorCode{decision.CodeInvalid, decision.CodeBusy, decision.CodeInfeasible}, decision.GetErrorCode(err)) {
		r.addAssurance(assurance{assuredRefusal, node, startedAt, request.IdempotencyKey, strings.HasPrefix(err.Error(), "retry_of:")})
	}
	if id = view.Spec.ID; err != nil {
		return id, false
	}
	r.logMutex.Lock()
	r.shownIDs = append(r.shownIDs, id)
	if !startedAt.After(id.CreatedAt()) && startedAt.After(r.requestedAt[id]) {
		r.requestedAt[id] = startedAt
	}
	r.logMutex.Unlock()
	if canceller != nil {
		time.Sleep(time.Second)
		r.cancelDecision(ctx, canceller, id)
	}
	for err == nil && !view.Status.IsSaved() && time.Since(startedAt) < orderDuration {
		time.Sleep(time.Second)
		view, err = node.Get(ctx, id)
	}
	if err != nil || view.Group != protocol.GroupAllNoGo || view.Reason == decision.ReasonDuplicate {
		return id, false
	}
	startedAt = time.Now()
	if other, err := node.FindSwitchingAttempt(ctx, id); err == nil && other.IsZero() {
		r.addAssurance(assurance{kind: assuredNothingSwitched, node: node, at: startedAt})
		if view.Reason != decision.ReasonRefused {
			r.addAssurance(assurance{kind: assuredNoGo, node: node, at: startedAt, key: request.IdempotencyKey})
		}
	}
	return id, view.Status == decision.StatusNoGo && view.Reason != decision.ReasonCancelled && view.CancelledBy == ""
}

func hasKey(id decision.ID, key string) bool {
	return id == decision.NewID(id.CreatedAt(), id.Initiator(), decision.DeriveIDSuffix(key, [decision.IDRandomBytes]byte{}))
}

// findRequestedAttempt returns spec, or the attempt that its series of automatic retries started from.
func (r *actionRun) findRequestedAttempt(spec decision.Spec) decision.Spec {
	for _, station := range r.stations {
		if previous, isStored := station.disk.records[spec.RetryOf]; isStored && hasKey(spec.ID, "retry-of-"+spec.RetryOf.String()) {
			return r.findRequestedAttempt(previous.Spec)
		}
	}
	return spec
}

// mayBeLost reports whether a disk that may have held the only record behind given has been lost since.
func (r *actionRun) mayBeLost(given assurance) bool {
	_, isFromStation := given.node.(*virtualNode)
	for station, lostAt := range r.diskLostAt {
		if !lostAt.Before(given.at) && (station == given.node || !isFromStation) {
			return true
		}
	}
	return false
}

func (r *actionRun) isRuledOut(executed execution, given assurance) bool {
	id := executed.spec.ID
	switch given.kind {
	case assuredNoGo:
		return hasKey(id, given.key) && !r.mayBeLost(given)
	case assuredRefusal:
		return hasKey(id, given.key) && id.CreatedAt().Before(given.at) || executed.at.Before(given.at) && len(r.diskLostAt) < 2 && !given.isUnknownRetry
	case assuredCancellation:
		requested := r.findRequestedAttempt(executed.spec)
		// An ID has the time at which the opening call stopped waiting.
		requestedAt := cmp.Or(r.requestedAt[requested.ID], requested.ID.CreatedAt())
		return (requested.RetryOf.IsZero() || requestedAt.Before(given.at)) && !r.mayBeLost(given)
	default:
		requestedAt, isRequested := r.requestedAt[id]
		isEarlierRetry := isRequested && requestedAt.Before(given.at) && !executed.spec.RetryOf.IsZero() && !executed.spec.IsAutomaticRetry()
		return executed.at.Before(given.at) || isEarlierRetry && len(r.diskLostAt) == 0
	}
}

func (r *actionRun) checkExecutions() {
	if len(r.executed) > 1 {
		r.t.Errorf("%d attempts were executed, expected at most 1", len(r.executed))
	}
	for id, executed := range r.executed {
		for _, given := range r.assurances {
			if r.isRuledOut(executed, given) {
				r.t.Errorf("decision %s (retry: %t, opened earlier: %t) was executed despite %s from a %T at %v",
					id, !executed.spec.RetryOf.IsZero(), id.CreatedAt().Before(given.at), given.kind, given.node, given.at.Sub(r.startedAt))
			}
		}
	}
	for _, station := range r.stations {
		for _, id := range station.disk.selectIDs(func(decision.Record) bool { return r.t.Failed() }) {
			record := station.disk.records[id]
			r.t.Logf("%s: %s, opened by s%d at %v, retry of %s: vote %q, %s, %s, %s %q", station.row.Name, id, id.Initiator(), id.CreatedAt().Sub(r.startedAt),
				record.Spec.RetryOf, record.Vote, record.Outcome, record.Group, record.Reason, record.Note)
		}
	}
}
