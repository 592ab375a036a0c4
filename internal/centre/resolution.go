package centre

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	deliveryInterval = time.Second
	// deliveryTimeout allows 8 attempts.
	deliveryTimeout = 2400 * time.Millisecond
	// maxDeliveredDecisions are served in one deliveryInterval.
	maxDeliveredDecisions = 64
)

// Resolve stores an operator's resolution, of which it takes the note and the manual results. It returns
// once the members that answer have saved it, so that their controllers accept the next action.
// The operator has seen no result of the members in unreported.
func (c *Centre) Resolve(ctx context.Context, id decision.ID, resolution decision.Resolution, unreported protocol.MemberSet, numbers []int, caller string) (view decision.View, err error) {
	if resolution.By, err = c.describeOperator(caller); err != nil {
		return view, err
	}
	if strings.TrimSpace(resolution.Note) == "" || len(resolution.Note) > decision.MaxNoteBytes {
		return view, decision.NewError(decision.CodeInvalid, "note", "it has %d bytes; say in at most %d what was checked or done", len(resolution.Note), decision.MaxNoteBytes)
	}
	var resolved *database.Summary
	err = c.writer.editSummary(ctx, id, func(summary *database.Summary, now time.Time) error {
		resolved, resolution.At = summary, now
		if err := summary.CheckNotSwitched(unreported); err != nil {
			return err
		}
		return summary.Resolve(resolution, numbers, caller)
	})
	if err != nil {
		return view, err
	}
	if err := c.deliverResolution(ctx, resolved); err != nil {
		return view, err
	}
	return c.writer.readView(id)
}

// deliverResolution makes one attempt for each member that lacks the resolution. One that has no record to add it to counts as served.
func (c *Centre) deliverResolution(ctx context.Context, summary *database.Summary) error {
	var calls errgroup.Group
	for _, member := range summary.ListUndelivered() {
		calls.Go(func() error {
			if !c.sendResolution(ctx, summary, member) {
				return nil
			}
			return c.writer.editSummary(ctx, summary.ID, func(stored *database.Summary, _ time.Time) error {
				// A summary that was rebuilt after damage may lack the member.
				if index := slices.Index(stored.Stations, member); index >= 0 {
					stored.States[index].HasResolution = true
				}
				return nil
			})
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	return c.sendResolutionCopy(ctx, summary.ID)
}

// sendResolution calls member unless it is silent or removed, either of which can end. A reply holds the saved resolution, which marks member as served.
func (c *Centre) sendResolution(ctx context.Context, summary *database.Summary, member fleet.StationID) (lacksRecord bool) {
	if c.GetFleet().FindByID(member) == nil || c.contacts.isSilent(member) {
		return false
	}
	call := feed.Call{Operation: feed.OperationResolve, Decision: summary.ID, Resolution: summary.Resolution}
	if !c.GetSelf().CanOperate {
		// An older entry may have followed the one with the resolution, and the member reports nothing further.
		call = feed.Call{Operation: feed.OperationGet, Decision: summary.ID}
	}
	_, err := c.caller.callStations(ctx, deliveryTimeout, call, member)
	return decision.GetErrorCode(err) == decision.CodeNotFound
}
