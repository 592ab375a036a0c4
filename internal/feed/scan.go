package feed

import (
	"cmp"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
)

// scan is a pass over the stored records, in order of ID.
type scan struct {
	isActive bool
	from     decision.ID
	// endedAfter leaves out the decisions that were over by then.
	endedAfter time.Time
}

func (o *outbox) requestScan(from decision.ID) {
	if !o.fullScan.isActive || decision.CompareIDs(from, o.fullScan.from) < 0 {
		o.fullScan = scan{isActive: true, from: from}
	}
}

// resumeScans first looks for the decisions that ended around the last report or since. The centre
// has nearly all the others, and sending those again takes minutes.
func (o *outbox) resumeScans(now clock.Now, acknowledgement *Acknowledgement) {
	endedAfter := getEarlier(now.Wall, cmp.Or(acknowledgement.ReportedAt, now.Wall)).Add(-recentMargin)
	o.recentScan = scan{isActive: true, from: decision.GetLowestID(endedAfter.Add(-decision.MaxDeadline)), endedAfter: endedAfter}
	o.requestScan(decision.GetLowestID(acknowledgement.ResumeFrom))
}

func (s *sender) canScan() bool { return s.fullScan.isActive && len(s.items) < maxQueuedEntries/2 }

// scanArchive queues the next stored records.
func (s *sender) scanArchive(now clock.Now) {
	s.scanAt = now.Mono + scanInterval
	current := &s.fullScan
	if s.recentScan.isActive {
		current = &s.recentScan
	}
	records, err := s.station.host.LoadRecords(current.from, scanRecordCount+1)
	if err != nil {
		return
	}
	if current.isActive = len(records) > scanRecordCount; current.isActive {
		current.from, records = records[scanRecordCount].Spec.ID, records[:scanRecordCount]
	}
	for index := range records {
		entry, requested := s.station.describeStored(&records[index])
		if entry != nil && records[index].Spec.ExecuteAt().Add(-entry.Lead).After(current.endedAfter) {
			s.addScanned(entry, requested)
		}
	}
}

// addScanned keeps an entry that a write has queued, which is at least as new.
func (o *outbox) addScanned(entry *Entry, requested priority) {
	switch held := o.items[entry.ID]; {
	case held == nil || held.isScanned:
		o.addEntry(entry, requested)
		o.items[entry.ID].isScanned = true
	case entry.Spec != nil && held.entry.Spec == nil:
		o.addEntry(held.entry.copyWithSpec(entry.Spec), requested)
	}
}
