package database

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// An incident is a decision with an open alarm, or with an acknowledged one that awaits a resolution.

// incidentIndexMarker is the value of the sequence key if the index of incidents is current. Release 0.5.0 does not
// maintain that index, and writes an empty value.
var incidentIndexMarker = []byte{1}

// IsAwaitingResolution reports whether occurrence is acknowledged, and stays open at the members until a first or a further resolution.
func (s *Summary) IsAwaitingResolution(occurrence *Alarm) bool {
	return !occurrence.AcknowledgedAt.IsZero() && s.isResolvable(occurrence)
}

// isResolvable reports whether occurrence has not ended, and the next resolution would end it.
func (s *Summary) isResolvable(occurrence *Alarm) bool {
	return s.Spec != nil && occurrence.EndedAt.IsZero() && occurrence.Type != alarm.ConflictingResolution && len(s.Resolution.ListAll()) < decision.MaxResolutions
}

// getAcknowledgedAlarms returns the types of the alarms that await a resolution.
func (s *Summary) getAcknowledgedAlarms() (acknowledged alarm.Set) {
	for index := range s.Alarms {
		acknowledged |= s.Alarms[index].Type.If(s.IsAwaitingResolution(&s.Alarms[index]))
	}
	return acknowledged
}

func (s *Summary) getUnresolvedAlarms() alarm.Set {
	return s.GetOpenAlarms() | s.getAcknowledgedAlarms()
}

func (s *Summary) isIncident() bool { return s.getUnresolvedAlarms() != 0 }

// setIncident requires mutex.
func (c *cache) setIncident(summary *Summary) {
	if summary.isIncident() {
		c.incidents[summary.ID] = summary.getAcknowledgedAlarms()
	} else {
		delete(c.incidents, summary.ID)
	}
}

// loadIncidents keeps the ID of a damaged summary, whose incident may be unresolved.
func (d *Database) loadIncidents() error {
	summaries, err := d.listIndexed([]byte{incidentPrefix}, Span{})
	if !d.disk.hasIncidentIndex {
		summaries, err = d.searchIncidents()
	}
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	d.cache.incidents = map[decision.ID]alarm.Set{}
	for _, summary := range summaries {
		d.cache.incidents[summary.ID] = summary.getAcknowledgedAlarms()
	}
	return err
}

// searchIncidents reads the summary of every decision in the alarm history.
func (d *Database) searchIncidents() (summaries []*Summary, err error) {
	ids, err := d.ListAlarmedSince(time.Time{}, decision.ID{}, math.MaxInt)
	for _, id := range ids {
		summary, readErr := d.FindSummary(id)
		if errors.Is(readErr, errUndecodable) {
			continue // Its open alarms are counted by their own index.
		}
		if err = cmp.Or(err, readErr); summary != nil && summary.isIncident() {
			summaries = append(summaries, summary)
		}
	}
	return summaries, err
}

// rebuildIncidentIndex saves what loadIncidents has found without the index. It requires writeLock.
func (d *Database) rebuildIncidentIndex() error {
	d.disk.hasIncidentIndex = true
	return d.disk.writeBatch(func(batch *pebble.Batch) error {
		prefix := []byte{incidentPrefix}
		_ = batch.DeleteRange(prefix, kv.FindUpperBound(prefix), nil)
		for id := range d.cache.incidents {
			_ = batch.Set(makeKey(prefix, id), nil, nil)
		}
		return nil
	})
}

// ListIncidents returns their IDs, newest first. With isAcknowledgedOnly it omits those that have only open alarms.
func (d *Database) ListIncidents(isAcknowledgedOnly bool) []decision.ID {
	d.cache.mutex.Lock()
	incidents := maps.Clone(d.cache.incidents)
	d.cache.mutex.Unlock()
	maps.DeleteFunc(incidents, func(_ decision.ID, acknowledged alarm.Set) bool { return isAcknowledgedOnly && acknowledged == 0 })
	return slices.SortedFunc(maps.Keys(incidents), func(a, b decision.ID) int { return decision.CompareIDs(b, a) })
}

// CountIncidents returns the number of incidents, and of those with an open or an acknowledged alarm of each type.
func (d *Database) CountIncidents() (incidentCount int, byType alarm.Counts) {
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	byType = d.cache.alarmCounts
	for _, acknowledged := range d.cache.incidents {
		byType.Add(acknowledged)
	}
	return len(d.cache.incidents), byType
}
