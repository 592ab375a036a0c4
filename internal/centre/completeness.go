package centre

import (
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

const (
	// maxReportLag is twice the time that the last reports of a storm take. A listing may lack what is newer without saying so.
	maxReportLag = time.Minute
	// maxSpecWait lets fetchLackingSpec pass 100,000 decisions. One that still has no spec then is listed without it.
	maxSpecWait = time.Hour
)

// StartRefill records that the database lacks reports which the centre once had. It must follow SaveNames.
func (c *Centre) StartRefill() error {
	return c.writer.updateDatabase(func(t *database.Transaction) { t.StartRefill(c.config.Self) })
}

// deliveryState sorts the stations that may hold undelivered decisions of a time range.
type deliveryState struct {
	// refilling have yet to repeat what the database has lost. behind are not silent, and have a backlog.
	refilling, behind, silent []string
	// hasSilentRefill means that waiting will not end the refill.
	hasSilentRefill bool
	// hasContact is about all stations, whatever the range. isRangeOpen is false if each had delivered the whole range.
	hasContact, isRangeOpen bool
	// since is the earliest creation time of an undelivered decision. Zero is no limit.
	since time.Time
	// prunedTimes has each coverage.prunedUntil that is set.
	prunedTimes []time.Time
}

func (c *Centre) readDeliveryState(reading coverageReading, from, before decision.ID) deliveryState {
	state, stations := deliveryState{since: reading.now}, c.GetFleet().Stations()
	for index := range stations {
		station := &stations[index]
		if !station.CanBeMember() {
			continue
		}
		found := reading.findCoverage(station.ID)
		if state.hasContact = state.hasContact || !found.isSilent; !found.prunedUntil.IsZero() {
			state.prunedTimes = append(state.prunedTimes, found.prunedUntil)
		}
		if !before.IsZero() && !found.resumeFrom.Before(before.CreatedAt()) {
			continue
		}
		switch state.isRangeOpen = true; {
		case from.CreatedAt().Before(found.refillUntil):
			state.refilling, state.hasSilentRefill = append(state.refilling, station.Name), state.hasSilentRefill || found.isSilent
		case found.isCurrent(reading.now, maxReportLag):
			continue
		case !found.isSilent:
			state.behind = append(state.behind, station.Name)
		case found.hasReported || !found.refillUntil.IsZero():
			state.silent = append(state.silent, station.Name)
		default:
			continue // It has not been installed yet.
		}
		state.since = slices.MinFunc([]time.Time{state.since, found.resumeFrom}, time.Time.Compare)
	}
	return state
}

func (s *deliveryState) describeRange() string {
	if s.since.UnixMilli() <= 0 {
		return "decisions of any age may be missing"
	}
	return "decisions created from " + s.since.UTC().Format(time.RFC3339) + " on may be missing"
}

// CheckHistory fails if the centre may lack a decision with an ID from from to below before, which is zero for no limit. One silent
// station is no such reason: the other members report each of its decisions that they saw, and no other can have switched.
// The error wraps decision.ErrHistorySweepPending if waiting may end it.
func (c *Centre) CheckHistory(from, before decision.ID) error {
	reading := c.readCoverage()
	state := c.readDeliveryState(reading, from, before)
	hasSilentGroup := len(state.silent) >= protocol.MinMembers
	if deletedBefore := c.findDeletedBefore(&state); from.CreatedAt().UnixMilli() > 0 && from.CreatedAt().Before(deletedBefore) && !c.db.IsExpired(reading.now, deletedBefore) {
		return &incompleteError{cause: "decisions created before " + deletedBefore.UTC().Format(time.RFC3339) + " were deleted under a shorter retention_days; start the range later"}
	}
	var cause string
	switch {
	case len(state.refilling) > 0:
		cause = fmt.Sprintf("its database is new or restored, and %d stations (%s) have yet to send their decisions again; %s",
			len(state.refilling), fleet.AbbreviateNames(state.refilling), state.describeRange())
	case len(state.behind) > 0:
		cause = fmt.Sprintf("%d stations (%s) have yet to deliver their reports; %s", len(state.behind), fleet.AbbreviateNames(state.behind), state.describeRange())
	case !state.hasContact && state.isRangeOpen:
		cause = "every station is silent; decisions since their last contact may be missing"
	case hasSilentGroup:
		cause = fmt.Sprintf("%d stations (%s) are silent; %s", len(state.silent), fleet.AbbreviateNames(state.silent), state.describeRange())
	default:
		end := decision.GetLowestID(reading.now.Add(-maxReportLag))
		if !before.IsZero() && decision.CompareIDs(before, end) < 0 {
			end = before
		}
		awaited, err := c.listAwaitedSpecs(reading.now, from, end, 1)
		if len(awaited) == 0 {
			return err
		}
		cause = fmt.Sprintf("it has yet to fetch the members and the action of decision %s", awaited[0].ID)
	}
	incomplete := &incompleteError{cause: cause}
	if state.hasContact && !state.hasSilentRefill && !hasSilentGroup && c.db.GetFault() == nil && !c.db.IsShortOfSpace() {
		incomplete.pending = decision.ErrHistorySweepPending
	}
	return incomplete
}

// findDeletedBefore returns the creation time before which retention has cost decisions, at the centre or at enough stations to form a group.
func (c *Centre) findDeletedBefore(state *deliveryState) time.Time {
	deletedBefore := c.db.GetPrunedBefore()
	slices.SortFunc(state.prunedTimes, time.Time.Compare)
	if index := len(state.prunedTimes) - protocol.MinMembers; index >= 0 && state.prunedTimes[index].After(deletedBefore) {
		return state.prunedTimes[index]
	}
	return deletedBefore
}

// listAwaitedSpecs returns the newest limit decisions with an ID from from to below before that await their spec.
func (c *Centre) listAwaitedSpecs(now time.Time, from, before decision.ID, limit int) (awaited []*database.Summary, err error) {
	for span := (database.Span{From: before, IsDescending: true, Limit: maxSpecFetches}); !span.From.IsZero() && err == nil; {
		var summaries []*database.Summary
		summaries, err = c.db.ListSpecLacking(span)
		for _, summary := range summaries {
			if decision.CompareIDs(summary.ID, from) < 0 {
				return awaited, nil
			}
			if c.isAwaitingSpec(now, summary) {
				awaited = append(awaited, summary)
			}
			if len(awaited) == limit {
				return awaited, nil
			}
		}
		span.AdvanceCyclically(summaries)
	}
	return awaited, err
}

// isAwaitingSpec reports whether a decision has no members and action yet, and a station in contact can supply them. Listings omit it meanwhile.
func (c *Centre) isAwaitingSpec(now time.Time, summary *database.Summary) bool {
	return summary.Spec == nil && now.Sub(summary.ChangedAt).Abs() < maxSpecWait && slices.ContainsFunc(summary.Stations, c.contacts.hasRecentContact)
}

type incompleteError struct {
	cause string
	// pending is nil if waiting does not help.
	pending error
}

func (e *incompleteError) Error() string {
	return "the history of the centre is incomplete: " + e.cause
}

func (e *incompleteError) Unwrap() error { return e.pending }
