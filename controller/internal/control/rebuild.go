package control

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/client"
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
	isReleased := map[string]bool{}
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
				isHeld = isHeld && (!isReleased[name] || decision.IsAwaitingConfirmation())
				isReleased[name] = isReleased[name] || decision.Outcome == client.OutcomeGo && !decision.Test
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
	c.file.update(func(s *state) { s.RebuiltAt, s.KnownIDs = stationClock.Time, knownIDs })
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
