package feed

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// scanKind says which stored records a scan sends. The first scan for which the outbox has room runs.
type scanKind uint8

const (
	// scanAlarms and scanRecent only change the order of what scanFull sends. scanRecent has the decisions
	// that ended around the last report or since: the centre has nearly all the others.
	scanAlarms scanKind = iota
	scanRecent
	// scanFull has every decision from the centre's position on.
	scanFull
	// The position is a creation time, and an alarm or a resolution can change a record of any age. scanOldUrgent
	// has the changes that may open or close an alarm at the centre alone. scanOld has all, which may be thousands,
	// and each record that was stored after the clock had reached the position, as happens when the clock is set back.
	scanOldUrgent
	scanOld
	scanKindCount
)

// scan is a pass over the stored records, in order of ID.
type scan struct {
	isActive bool
	// before, unless zero, is the ID at which it ends.
	from, before decision.ID
	// endedAfter leaves out the decisions that were over by then.
	endedAfter time.Time
}

func (o *outbox) requestScan(from decision.ID) {
	if full := &o.scans[scanFull]; !full.isActive || decision.CompareIDs(from, full.from) < 0 {
		*full = scan{isActive: true, from: from}
	}
}

// resumeScans sends the station's open alarms at once, and then everything else that the centre may lack.
func (s *sender) resumeScans(now clock.Now, acknowledgement *Acknowledgement) {
	for _, id := range slices.SortedFunc(maps.Keys(s.station.unfinished), decision.CompareIDs) {
		if state := s.station.unfinished[id]; state.hasAlarmed {
			s.addEntry(state.entry, priorityUrgent, unknownChangeTime)
		}
	}
	position := decision.GetLowestID(acknowledgement.ResumeFrom)
	if acknowledgement.ResumeFrom.After(now.Wall) {
		position = decision.ID{} // Record.MaxWallTime leaves out the times that are still far ahead.
	}
	endedAfter := getEarlier(now.Wall, cmp.Or(acknowledgement.ReportedAt, now.Wall)).Add(-recentMargin)
	s.scans[scanAlarms] = scan{isActive: true, from: position}
	s.scans[scanRecent] = scan{isActive: true, from: decision.GetLowestID(endedAfter.Add(-decision.MaxDeadline)), endedAfter: endedAfter}
	s.requestScan(position)
	s.scans[scanOldUrgent] = scan{isActive: !position.IsZero(), before: position}
	s.scans[scanOld] = s.scans[scanOldUrgent]
}

// selectScan returns scanKindCount if no scan can run.
func (o *outbox) selectScan() scanKind {
	for kind := range scanKindCount {
		hasRoom := len(o.items) < maxQueuedEntries/2
		if kind == scanAlarms || kind == scanOldUrgent {
			// A new alarm waits behind at most one page of old ones.
			hasRoom = o.queuedBytes[priorityUrgent] < fullReportBytes && len(o.items) < 2*maxQueuedEntries-scanRecordCount
		}
		if o.scans[kind].isActive && hasRoom {
			return kind
		}
	}
	return scanKindCount
}

// scanArchive queues the next stored records.
func (s *sender) scanArchive(now clock.Now, kind scanKind) {
	s.scanAt = now.Mono + scanInterval
	current, self := &s.scans[kind], s.station.config.Self
	records, err := s.station.host.LoadRecords(current.from, scanRecordCount+1)
	if err != nil {
		return
	}
	if current.isActive = len(records) > scanRecordCount; current.isActive {
		current.from, records = records[scanRecordCount].Spec.ID, records[:scanRecordCount]
	}
	for index := range records {
		entry := NewRecordEntry(&records[index], self)
		if !current.before.IsZero() && decision.CompareIDs(entry.ID, current.before) >= 0 {
			current.isActive = false
			return
		}
		if entry.IsReplay = true; entry.Spec.ExecuteAt().Add(-entry.Lead).After(current.endedAfter) {
			s.offerScanned(kind, entry, !records[index].MaxWallTime.Before(current.before.CreatedAt()))
		}
	}
}

// offerScanned queues entry if it belongs to the scan. isNewerThanPosition applies to scanOld.
func (s *sender) offerScanned(kind scanKind, entry *Entry, isNewerThanPosition bool) {
	isIncident := entry.IsAlarm() || entry.Resolution != nil
	switch {
	case kind == scanOld && isIncident:
		s.addScanned(entry, priorityBacklog)
	case kind == scanOldUrgent && entry.Conflicting == 0 && entry.Resolution == nil:
	case isIncident:
		s.addScanned(entry, priorityUrgent)
	case kind != scanRecent && kind != scanFull && (kind != scanOld || !isNewerThanPosition):
	case entry.ID.Initiator() == s.station.config.Self:
		s.addScanned(entry, priorityBacklog)
	case entry.Own.Status != decision.StatusPending:
		s.addScanned(entry.copyWithSpec(nil), priorityBacklog)
	}
}

// addScanned keeps an entry that a write has queued, which is at least as new.
func (o *outbox) addScanned(entry *Entry, requested priority) {
	switch held := o.items[entry.ID]; {
	case held == nil || held.entry.IsReplay:
		o.addEntry(entry, requested, unknownChangeTime)
	case entry.Spec != nil && held.entry.Spec == nil:
		o.addEntry(held.entry.copyWithSpec(entry.Spec), requested, unknownChangeTime)
	}
}
