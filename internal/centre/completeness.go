package centre

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/client"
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
	// refilling have yet to repeat what the database has lost. behind have a backlog, or fell silent unobserved and so may have one.
	refilling, behind []string
	// silentBehindCount is about behind, and silentCount about the stations in neither list.
	silentBehindCount, silentCount int
	// hasSilentRefill means that waiting will not end the refill.
	hasSilentRefill bool
	// hasContact is about all stations, whatever the range.
	hasContact bool
	// since is the earliest creation time of an undelivered decision. Zero is no limit.
	since time.Time
}

func (c *Centre) readDeliveryState(now time.Time, from, before decision.ID) deliveryState {
	state, contacts, refills := deliveryState{since: now}, c.contacts.takeReading(), c.db.ListRefills()
	stations, alarms := c.GetFleet().Stations(), c.db.GetStationAlarms()
	for index := range stations {
		station := &stations[index]
		if station.IsCentre {
			continue
		}
		last, _ := c.db.FindStation(station.ID)
		isSilent := contacts.isSilentWithin(station.ID, 0)
		silentAt := cmp.Or(alarms[database.StationAlarmKey{Station: station.ID, Type: client.AlarmSilent}].RaisedAt, now)
		state.hasContact = state.hasContact || !isSilent
		switch {
		case !before.IsZero() && !last.ResumeFrom.Before(before.CreatedAt()):
			continue
		case from.CreatedAt().Before(refills[station.ID]):
			state.refilling, state.hasSilentRefill = append(state.refilling, station.Name), state.hasSilentRefill || isSilent
		case isSilent && from.CreatedAt().Before(silentAt) && hasFallenSilentUnobserved(&last, silentAt):
			state.behind, state.silentBehindCount = append(state.behind, station.Name), state.silentBehindCount+1
		case isSilent:
			state.silentCount++
			continue
		case now.Sub(last.CaughtUpAt).Abs() > maxReportLag:
			state.behind = append(state.behind, station.Name)
		default:
			continue
		}
		state.since = slices.MinFunc([]time.Time{state.since, last.ResumeFrom}, time.Time.Compare)
	}
	return state
}

// hasFallenSilentUnobserved reports whether the database lacks part of the time from a station's last contact until silentAt.
// The centre was down then, or its disk has been rolled back and has lost reports. The two look the same.
func hasFallenSilentUnobserved(station *database.Station, silentAt time.Time) bool {
	return !station.LastContact.IsZero() && silentAt.Sub(station.LastContact) > silenceTimeout+minPause
}

func (s *deliveryState) describeRange() string {
	if s.since.UnixMilli() <= 0 {
		return "decisions of any age may be missing"
	}
	return "decisions created from " + s.since.UTC().Format(time.RFC3339) + " on may be missing"
}

// CheckHistory fails if the centre has reason to think that it lacks a decision with an ID from from to below before, which is
// zero for no limit. A station that it saw fall silent is no such reason: a large fleet always has some, and the other members report.
// The error wraps decision.ErrHistorySweepPending if waiting may end it.
func (c *Centre) CheckHistory(from, before decision.ID) error {
	now := c.config.ReadClock()
	state := c.readDeliveryState(now, from, before)
	var cause string
	switch {
	case len(state.refilling) > 0:
		cause = fmt.Sprintf("its database is new or restored, and %d stations (%s) have yet to send their decisions again; %s",
			len(state.refilling), fleet.AbbreviateNames(state.refilling), state.describeRange())
	case len(state.behind) >= protocol.MinMembers:
		cause = fmt.Sprintf("%d stations (%s) have yet to deliver their reports; %s", len(state.behind), fleet.AbbreviateNames(state.behind), state.describeRange())
	case !state.hasContact && state.silentCount > 0:
		cause = "every station is silent; decisions since their last contact may be missing"
	default:
		id, err := c.findAwaitedSpec(now, from, before)
		if id.IsZero() {
			return err
		}
		cause = fmt.Sprintf("it has yet to fetch the members and the action of decision %s", id)
	}
	incomplete := &incompleteError{cause: cause}
	if state.hasContact && !state.hasSilentRefill && state.silentBehindCount < protocol.MinMembers && c.db.GetFault() == nil && !c.db.IsShortOfSpace() {
		incomplete.pending = decision.ErrHistorySweepPending
	}
	return incomplete
}

// findAwaitedSpec returns a decision of the range that is older than maxReportLag and awaits its spec, or zero.
func (c *Centre) findAwaitedSpec(now time.Time, from, before decision.ID) (decision.ID, error) {
	end := decision.GetLowestID(now.Add(-maxReportLag))
	if !before.IsZero() && decision.CompareIDs(before, end) < 0 {
		end = before
	}
	for span := (database.Span{From: end, IsDescending: true, Limit: maxSpecFetches}); !span.From.IsZero(); {
		summaries, err := c.db.ListSpecLacking(span)
		for _, summary := range summaries {
			if decision.CompareIDs(summary.ID, from) < 0 {
				return decision.ID{}, nil
			} else if c.isAwaitingSpec(now, summary) {
				return summary.ID, nil
			}
		}
		if span.AdvanceCyclically(summaries); err != nil {
			return decision.ID{}, err
		}
	}
	return decision.ID{}, nil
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
