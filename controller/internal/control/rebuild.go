package control

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// rebuildLookback covers the longest deadline, and the 24 hours for which a station keeps an alarm open.
const rebuildLookback = 25 * time.Hour

// rebuildState replaces a missing state file from the station's decisions, since its station may have voted YES on the
// strength of the lost interlocks. The controller is not connected meanwhile, so the station claims no level.
func (c *controller) rebuildState(ctx context.Context) error {
	for {
		unsettled, err := c.listUnsettledDecisions(ctx)
		if err == nil {
			c.file.update(func(s *state) { c.adoptDecisions(s, unsettled) })
			return nil
		}
		if code := client.GetErrorCode(err); code == client.CodeUnauthorized || code == client.CodeForbidden {
			return err
		}
		c.logger.Warn("cannot read the station's decisions, which a controller without state.json needs", "error", err)
		if err := sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

// listUnsettledDecisions returns the recent decisions with this station's YES that still need their equipment, newest first.
func (c *controller) listUnsettledDecisions(ctx context.Context) (unsettled []client.Decision, err error) {
	stationClock, err := c.station.ReadClock(ctx)
	var knownIDs []string
	request := client.ListRequest{Filter: client.Filter{Since: stationClock.Time.Add(-rebuildLookback)}, NewestFirst: true}
	// A later GO on a device shows that its earlier interlock was released.
	lastGoByName := map[string]client.Decision{}
	for err == nil {
		var page client.Page
		page, err = c.station.List(ctx, request)
		if page.Incomplete != "" {
			c.logger.Error("ALARM", "type", "the interlock of a decision that the station has lost may be missing", "cause", page.Incomplete)
		}
		for _, decision := range page.Decisions {
			action, _ := c.switchgear.findAction(decision.ID, decision.Action) // An unknown action has no equipment.
			isHeld := decision.Vote == client.VoteYes && !decision.IsSettled()
			for _, name := range listEquipment(action) {
				lastGo, found := lastGoByName[name]
				isHeld = isHeld && (!found || lastGo.ExecuteAt.Before(decision.ExecuteAt) || decision.IsAwaitingConfirmation())
				if decision.Outcome == client.OutcomeGo && !decision.Test && (!found || decision.ExecuteAt.After(lastGo.ExecuteAt)) {
					lastGoByName[name] = decision
				}
			}
			if !decision.IsSettled() && decision.Vote == client.VoteYes {
				knownIDs = append(knownIDs, decision.ID)
			}
			if isHeld {
				unsettled = append(unsettled, decision)
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	c.file.update(func(s *state) {
		s.RebuiltAt, s.LastProposalAt, s.KnownIDs = stationClock.Time, stationClock.Time, knownIDs
	})
	return unsettled, err
}

// adoptRecoveredDecision takes the interlock of a decision that rebuildState could not list, because the station had lost its disk
// too and had yet to recover it. It does so once, so that a repeated event does not undo an operator's release.
func (c *controller) adoptRecoveredDecision(event client.Event, logger *slog.Logger) {
	decision, isMissed := event.Decision, false
	// A recovered record may lack this station's vote.
	mayHaveSwitched := !decision.Outcome.IsInProgress() && (decision.Outcome != client.OutcomeNoGo || decision.Vote == client.VoteYes || decision.Group == client.GroupSplit)
	if decision.IsSettled() || !mayHaveSwitched && event.Type != client.EventProposed {
		return
	}
	c.file.update(func(s *state) {
		if isMissed = decision.CreatedAt.Before(s.RebuiltAt) && !slices.Contains(s.KnownIDs, decision.ID); isMissed {
			s.KnownIDs = append(s.KnownIDs, decision.ID)
		}
	})
	if !isMissed || !mayHaveSwitched {
		return
	}
	action, _ := c.switchgear.findAction(decision.ID, decision.Action) // An unknown action has no equipment.
	for _, name := range listEquipment(action) {
		if err := c.interlocks.Reserve(decision.ID, name); err != nil {
			logger.Error("ALARM", "type", "a recovered decision is unsettled, and its equipment is in use", "error", err)
		}
	}
}

// releaseSupersededHolders frees the equipment of action from decisions that were released before state.json was lost.
// Only a later GO on one of their devices shows that, and the station may have recovered it after them.
func (c *controller) releaseSupersededHolders(ctx context.Context, action config.Action) {
	ctx, cancel := context.WithTimeout(ctx, superviseTimeout)
	defer cancel()
	rebuiltAt, knownIDs := c.file.getRebuild()
	var holderIDs []string
	for _, name := range listEquipment(action) {
		if id := c.interlocks.GetHolder(name); slices.Contains(knownIDs, id) && !slices.Contains(holderIDs, id) {
			holderIDs = append(holderIDs, id)
		}
	}
	for _, id := range holderIDs {
		holder, err := c.station.Get(ctx, id, 0)
		if err != nil || holder.IsAwaitingConfirmation() {
			continue
		}
		// A vote that followed the loss may have found the equipment free, because holder had yet to be recovered.
		isProof := func(later client.Decision) bool {
			return later.VoteBy.Before(rebuiltAt) && c.provesRelease(later, holder)
		}
		request := client.ListRequest{Filter: client.Filter{Since: holder.CreatedAt, Until: rebuiltAt, Outcome: client.OutcomeGo}}
		for {
			page, err := c.station.List(ctx, request)
			if index := slices.IndexFunc(page.Decisions, isProof); index >= 0 {
				c.logger.Info("released, since a later decision had used its equipment", "decision", id, "later", page.Decisions[index].ID, "error", c.interlocks.Release(id))
				break
			}
			if request.PageToken = page.NextPageToken; err != nil || request.PageToken == "" {
				break
			}
		}
	}
}

// provesRelease reports whether later has held the interlock of a device of earlier after it. The order of creation does not
// show that, since a proposal can wait for the interlock.
func (c *controller) provesRelease(later, earlier client.Decision) bool {
	// An unknown action has no equipment.
	laterAction, _ := c.switchgear.findAction(later.ID, later.Action)
	earlierAction, _ := c.switchgear.findAction(earlier.ID, earlier.Action)
	earlierNames := listEquipment(earlierAction)
	return later.Outcome == client.OutcomeGo && !later.Test && later.ExecuteAt.After(earlier.ExecuteAt) &&
		slices.ContainsFunc(listEquipment(laterAction), func(name string) bool { return slices.Contains(earlierNames, name) })
}

func (c *controller) adoptDecisions(s *state, decisions []client.Decision) {
	s.Stream.HandledExecutes = map[string]time.Time{}
	for _, decision := range decisions {
		action, _ := c.switchgear.findAction(decision.ID, decision.Action)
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
				s.Operations[decision.ID] = operation{DecisionID: decision.ID, Action: decision.Action, Targets: action}
			}
		}
	}
}
