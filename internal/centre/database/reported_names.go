package database

import (
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A revision does not show the names in a fleet file that the centre has not had, so the centre asks each station for its own.
// Those names enter the nameTable once the station and the centre have the same file again. The latest name is thus always the centre's.

// NeedsName reports whether the centre should ask the station for the name that it has in its current fleet file.
func (s *Station) NeedsName() bool {
	last := len(s.revisionChanges) - 1
	// The last possible change may stand for several, and one with no since has no known start.
	return last >= 0 && last < maxRevisionChanges-1 && s.revisionChanges[last].name == "" && !s.revisionChanges[last].since.IsZero()
}

// ObserveName notes the name in a report, which may be empty, after Transaction.ObserveRevision.
func (s *Station) ObserveName(revision fleet.Revision, name string) {
	if last := len(s.revisionChanges) - 1; name != "" && s.NeedsName() && s.revisionChanges[last].revision == revision {
		s.revisionChanges = slices.Clone(s.revisionChanges)
		s.revisionChanges[last].name = name
	}
}

// applyReportedNames returns past with the known name of each of changes, until the next change. The last one ends at until.
func applyReportedNames(past []pastName, changes []revisionChange, until time.Time) []pastName {
	for _, change := range slices.Backward(changes) {
		if change.name != "" && len(past) > 0 && change.since.Before(until) {
			past = setNameDuring(past, change.name, change.since, until)
		}
		until = change.since
	}
	return past
}

func setNameDuring(past []pastName, name string, since, until time.Time) (result []pastName) {
	for _, row := range past {
		if row.since.Before(since) {
			result = append(result, row)
		}
	}
	result = append(result, pastName{since, name}, pastName{until, findNameAt(past, until)})
	for _, row := range past {
		if row.since.After(until) {
			result = append(result, row)
		}
	}
	return slices.CompactFunc(result, func(a, b pastName) bool { return a.name == b.name })
}

// findNameAt returns "" if past is empty.
func findNameAt(past []pastName, at time.Time) string {
	for _, row := range slices.Backward(past) {
		if !row.since.After(at) {
			return row.name
		}
	}
	return ""
}

func isSameName(a, b pastName) bool { return a.name == b.name && a.since.Equal(b.since) }

// saveNameRows replaces the stored rows of station.
func saveNameRows(batch *pebble.Batch, station fleet.StationID, stored, next []pastName) {
	if slices.EqualFunc(stored, next, isSameName) {
		return
	}
	for _, row := range stored {
		_ = batch.Delete(makeNameKey(station, row.since), nil)
	}
	for _, row := range next {
		_ = batch.Set(makeNameKey(station, row.since), []byte(row.name), nil)
	}
}

// keepReportedNames requires that station has just reported the centre's own revision.
func (t *Transaction) keepReportedNames(id fleet.StationID, station *Station) {
	names := t.names
	if names == nil {
		names = *t.database.cache.names.Load()
	}
	if next := applyReportedNames(names[id], station.revisionChanges, station.LastContact); !slices.EqualFunc(next, names[id], isSameName) {
		t.names = maps.Clone(names)
		t.names[id] = next
	}
}
