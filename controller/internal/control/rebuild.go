package control

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// rebuildLookback covers the longest deadline, and the 24 hours for which a station keeps an alarm open.
const rebuildLookback = 25 * time.Hour

// restoration makes the interlocks after a start match the station's decisions, whether state.json is current, old or missing, and
// whatever the configuration has renamed. No vote may precede waitForFirstReview. It owns RebuiltAt, KnownIDs and LastProposalAt of the state.
type restoration struct {
	station    *client.Client
	switchgear *switchgear
	file       *stateFile
	// interlocks is nil during rebuildState.
	interlocks *client.Interlocks
	schedule   *operationSchedule
	logger     *slog.Logger
	// needsFirstReview means that the station has yet to be asked about the interlocks that were saved before the start.
	needsFirstReview atomic.Bool
	// unplannedIDs holds the decisions of those interlocks until the station has given their times.
	unplannedIDs sync.Map
	// needsFirstListing means that completeRestoredState has yet to finish its first attempt.
	needsFirstListing atomic.Bool
}

// listDecisions reads the pages of request until visit returns false. incomplete is the cause that a page has given for a gap.
func (r *restoration) listDecisions(ctx context.Context, request client.ListRequest, visit func(client.Decision) bool) (incomplete string, err error) {
	for {
		page, err := r.station.List(ctx, request)
		incomplete, request.PageToken = cmp.Or(incomplete, page.Incomplete), page.NextPageToken
		if slices.ContainsFunc(page.Decisions, func(decision client.Decision) bool { return !visit(decision) }) || err != nil || request.PageToken == "" {
			return incomplete, err
		}
	}
}

// rebuildState replaces a missing state file from the station's decisions, since its station may have voted YES on the
// strength of the lost interlocks. The controller is not connected meanwhile, so the station claims no level.
func (r *restoration) rebuildState(ctx context.Context) error {
	if err := waitForStation(ctx, r.station, r.logger); err != nil {
		return err
	}
	for {
		unsettled, err := r.listUnsettledDecisions(ctx)
		if err == nil {
			r.file.update(func(s *state) { r.adoptDecisions(s, unsettled) })
			return nil
		}
		if code := client.GetErrorCode(err); code == client.CodeUnauthorized || code == client.CodeForbidden {
			return err
		}
		r.logger.Warn("cannot read the station's decisions, which a controller without state.json needs", "error", err)
		if err := sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

// listUnsettledDecisions returns the recent decisions with this station's YES that still need their equipment, newest first.
func (r *restoration) listUnsettledDecisions(ctx context.Context) (unsettled []client.Decision, err error) {
	stationClock, err := r.station.ReadClock(ctx)
	if err != nil {
		return nil, err
	}
	var knownIDs []string
	request := client.ListRequest{Filter: client.Filter{Since: stationClock.Time.Add(-rebuildLookback)}, NewestFirst: true}
	// A later GO on a device shows that its earlier interlock was released.
	lastGoByName := map[string]client.Decision{}
	incomplete, err := r.listDecisions(ctx, request, func(decision client.Decision) bool {
		isHeld := decision.Vote == client.VoteYes && !decision.IsSettled()
		if isHeld {
			knownIDs = append(knownIDs, decision.ID)
		}
		for _, name := range r.switchgear.listDecisionEquipment(decision) {
			lastGo, found := lastGoByName[name]
			isHeld = isHeld && (!found || lastGo.ExecuteAt.Before(decision.ExecuteAt) || decision.IsAwaitingConfirmation())
			if decision.Outcome == client.OutcomeGo && !decision.Test && (!found || decision.ExecuteAt.After(lastGo.ExecuteAt)) {
				lastGoByName[name] = decision
			}
		}
		if isHeld {
			unsettled = append(unsettled, decision)
		}
		return true
	})
	if incomplete != "" {
		r.logger.Error("ALARM", "type", "the interlock of a decision that the station has lost may be missing", "cause", incomplete)
	}
	r.file.update(func(s *state) {
		s.RebuiltAt, s.LastProposalAt, s.KnownIDs = stationClock.Time, stationClock.Time, knownIDs
	})
	return unsettled, err
}

// adoptRecoveredDecision takes the interlock of a decision that rebuildState could not list, because the station had lost its disk
// too and had yet to recover it. It does so once, so that a repeated event does not undo an operator's release.
func (r *restoration) adoptRecoveredDecision(event client.Event, logger *slog.Logger) {
	decision, isMissed := event.Decision, false
	// A recovered record may lack this station's vote.
	mayHaveSwitched := !decision.Outcome.IsInProgress() && (decision.Outcome != client.OutcomeNoGo || decision.Vote == client.VoteYes || decision.Group == client.GroupSplit)
	if decision.IsSettled() || !mayHaveSwitched && event.Type != client.EventProposed {
		return
	}
	r.file.update(func(s *state) {
		if isMissed = decision.CreatedAt.Before(s.RebuiltAt) && !slices.Contains(s.KnownIDs, decision.ID); isMissed {
			s.KnownIDs = append(s.KnownIDs, decision.ID)
		}
	})
	if !isMissed || !mayHaveSwitched {
		return
	}
	for _, name := range r.switchgear.listDecisionEquipment(decision) {
		if err := r.interlocks.Reserve(decision.ID, name); err != nil {
			logger.Error("ALARM", "type", "a recovered decision is unsettled, and its equipment is in use", "error", err)
		}
	}
}

// mayHaveBeenReleased reports whether the station and this controller have both lost their record of decision. A later decision
// may then have operated its equipment, so the present position is not its result.
func (r *restoration) mayHaveBeenReleased(decision client.Decision) bool {
	return decision.Reason == client.ReasonRecovered && slices.Contains(r.file.getSnapshot().KnownIDs, decision.ID)
}

// releaseSupersededHolders frees the equipment of action from decisions that were released before state.json was lost.
// Only a later GO on one of their devices shows that, and the station may have recovered it after them.
func (r *restoration) releaseSupersededHolders(ctx context.Context, action config.Action) {
	ctx, cancel := context.WithTimeout(ctx, superviseTimeout)
	defer cancel()
	saved := r.file.getSnapshot()
	var holderIDs []string
	for _, name := range listEquipment(action) {
		if id := r.interlocks.GetHolder(name); slices.Contains(saved.KnownIDs, id) && !slices.Contains(holderIDs, id) {
			holderIDs = append(holderIDs, id)
		}
	}
	for _, id := range holderIDs {
		holder, err := r.station.Get(ctx, id, 0)
		if err != nil || holder.IsAwaitingConfirmation() {
			continue
		}
		request := client.ListRequest{Filter: client.Filter{Since: holder.CreatedAt, Until: saved.RebuiltAt, Outcome: client.OutcomeGo}}
		// After an error the holder stays, and the vote is no.
		_, _ = r.listDecisions(ctx, request, func(later client.Decision) bool {
			// A vote that followed the loss may have found the equipment free, because holder had yet to be recovered.
			isProof := later.VoteBy.Before(saved.RebuiltAt) && r.provesRelease(later, holder)
			if isProof {
				r.logger.Info("released, since a later decision had used its equipment", "decision", id, "later", later.ID, "error", r.interlocks.Release(id))
			}
			return !isProof
		})
	}
}

// provesRelease reports whether later has held the interlock of a device of earlier after it. The order of creation does not
// show that, since a proposal can wait for the interlock.
func (r *restoration) provesRelease(later, earlier client.Decision) bool {
	earlierNames := r.switchgear.listDecisionEquipment(earlier)
	return later.Outcome == client.OutcomeGo && !later.Test && later.ExecuteAt.After(earlier.ExecuteAt) &&
		slices.ContainsFunc(r.switchgear.listDecisionEquipment(later), func(name string) bool { return slices.Contains(earlierNames, name) })
}

func (r *restoration) adoptDecisions(s *state, decisions []client.Decision) {
	s.Stream.HandledExecutes = map[string]time.Time{}
	for _, decision := range decisions {
		action, _ := r.switchgear.findAction(decision.ID, decision.Action)
		for _, name := range listEquipment(action) {
			// A pending YES may come from an opening request that the interlock has not approved.
			if s.Interlocks[name] == "" || decision.Outcome == client.OutcomeGo && decision.IsAwaitingConfirmation() {
				s.Interlocks[name] = decision.ID
			}
		}
		if decision.Outcome == client.OutcomeGo && decision.Execution != client.ExecutionScheduled && decision.Execution != client.ExecutionDue {
			// The lost file may have recorded its command, and the station repeats execute inside the window.
			s.Stream.HandledExecutes[decision.ID+"."+string(client.EventExecute)] = time.Now()
			if decision.Result == "" && decision.Execution != client.ExecutionMissed && len(action.Set) > 0 {
				s.Operations[decision.ID] = operation{DecisionID: decision.ID, Action: decision.Action, Targets: action, Window: executionWindow{NotAfter: decision.ExecuteNotAfter}}
			}
		}
	}
}
