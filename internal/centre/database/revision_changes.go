package database

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// maxRevisionChanges bounds Station.revisionChanges. Further changes are merged into the last.
const maxRevisionChanges = 16

// revisionChange is a change of the revision that a station reports.
type revisionChange struct {
	revision fleet.Revision
	// since is the last contact before the change, or zero.
	since time.Time
	// isRestart means that a new process reported it. A station gets a new name only at a start.
	isRestart bool
	// name is the station's own in that revision, or empty while it is unknown.
	name string
}

func (s *Station) codeRevisionChanges(c *codec.Coder) {
	// An earlier build of this format stored only the time of the last change.
	var lastSince time.Time
	if c.Time(&lastSince); c.IsDecoding() && !c.HasInput() {
		s.revisionChanges = []revisionChange{{revision: s.Health.Revision, since: lastSince}}
		return
	}
	codec.Slice(c, &s.revisionChanges, maxRevisionChanges, func(change *revisionChange) {
		codec.Unsigned(c, &change.revision, uint64(^fleet.Revision(0)))
		c.Time(&change.since)
		hasName := change.name != ""
		if c.Flags(&change.isRestart, &hasName); hasName {
			c.Text(&change.name, fleet.MaxNameBytes)
		}
	})
}

// ObserveRevision notes the revision of a report, before station takes over its health and time.
func (t *Transaction) ObserveRevision(id fleet.StationID, station *Station, revision fleet.Revision, isRestart bool) {
	changes := station.revisionChanges
	switch last := len(changes) - 1; {
	case revision == t.database.namedRevision:
		t.keepReportedNames(id, station)
		station.revisionChanges = nil
	case revision == station.Health.Revision:
	case len(changes) < maxRevisionChanges:
		station.revisionChanges = append(slices.Clip(changes), revisionChange{revision: revision, since: station.LastContact, isRestart: isRestart})
	default:
		station.revisionChanges = append(changes[:last:last], revisionChange{revision: revision, since: changes[last].since, isRestart: changes[last].isRestart || isRestart})
	}
}

func listChangesAfter(changes []revisionChange, revision fleet.Revision) []revisionChange {
	for index, change := range slices.Backward(changes) {
		if change.revision == revision {
			return changes[index+1:]
		}
	}
	return changes
}

// clearRestarts is for changes that precede a new file of the centre which the station has not had. That file is probably
// later, so a name that it lacks came with a later restart, if there is one.
func clearRestarts(changes []revisionChange) []revisionChange {
	changes = slices.Clone(changes)
	for index := range changes {
		changes[index].isRestart = false
	}
	return changes
}

// renameEvidence is what the stations' reports show about the time of the renames in a fleet file.
type renameEvidence struct {
	reported map[fleet.StationID]Station
	file     *fleet.Fleet
	// revision is that of file, and revisionWithOldNames what it would be without the renames.
	revision, revisionWithOldNames fleet.Revision
}

// listCandidates returns the changes of station that may have been the rename, and whether it has had the file itself.
func (e renameEvidence) listCandidates(station fleet.StationID, lastRenamedAt time.Time) (changes []revisionChange, hasLoaded bool) {
	row := e.file.FindByID(station)
	for _, change := range listChangesAfter(e.reported[station].revisionChanges, e.revisionWithOldNames) {
		if row != nil && change.name != "" && change.name != row.Name {
			changes = nil // The station got its name of the file later.
		} else if change.since.IsZero() || change.since.After(lastRenamedAt) {
			if changes = append(changes, change); change.revision == e.revision {
				return changes, true
			}
		}
	}
	return changes, false
}

// findRenameTime returns the earliest time at which renamed may have got its new name. A revision is a digest, so it does
// not show which of several changes was the rename. In doubt a decision gets the current names, by which an operator finds the right station.
func (e renameEvidence) findRenameTime(renamed fleet.StationID, lastRenamedAt, now time.Time) time.Time {
	changes, hasLoaded := e.listCandidates(renamed, lastRenamedAt)
	if index := slices.IndexFunc(changes, func(change revisionChange) bool { return change.isRestart && !change.since.IsZero() }); index >= 0 {
		return changes[index].since
	} else if hasLoaded {
		return changes[0].since
	}
	var lastChange, lastContact time.Time
	var hasReport bool
	for id, station := range e.reported {
		if changes, hasLoaded := e.listCandidates(id, lastRenamedAt); hasLoaded {
			lastChange = selectLatestTime(lastChange, changes[0].since)
		}
		lastContact, hasReport = selectLatestTime(lastContact, station.LastContact), hasReport || station.LastAcknowledgement.Receipt != 0
	}
	switch {
	case !lastChange.IsZero():
		return lastChange
	case !hasReport && !lastContact.IsZero():
		return lastContact // The centre has been down since.
	default:
		return now
	}
}
