package feed

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// sentReport is a report with no acknowledgement.
type sentReport struct {
	*Report
	// timeoutAt is clock.Never once it has timed out. A late acknowledgement still counts.
	timeoutAt time.Duration
	// lostAt is the earliest time at which another report's acknowledgement shows that this one was lost.
	lostAt time.Duration
}

// sender delivers a station's reports to one centre.
type sender struct {
	outbox
	station *Station
	centre  fleet.StationID
	timer   clock.Timer

	urgentTimeout time.Duration
	sequence      uint32
	receipt       Receipt
	sent          []sentReport
	// timeoutCount is the number of timeouts since the last acknowledgement.
	timeoutCount int
	// isRetryDue means that a report has timed out since the last one was sent.
	isRetryDue bool
	// isNameRequested means that a NameRequest has arrived since the last report.
	isNameRequested bool
	// isCatchingUp means that the centre awaits a report without IsBehind.
	isCatchingUp bool
	// isThrottled is the last Acknowledgement.IsThrottling.
	isThrottled bool
	// sentHealth is in the newest report that has not timed out, and deliveredHealth in the last
	// acknowledged one that had the texts.
	sentHealth, deliveredHealth Health

	lastSentAt, acknowledgedAt, heartbeatAt, scanAt time.Duration
	// partialsPaidAt is when the whole burst of partial reports is available again.
	partialsPaidAt time.Duration
	arrivalBytes   clock.Rate
	limit          reportLimit
}

func newSender(now clock.Now, station *Station, centre fleet.StationID) *sender {
	s := &sender{
		outbox: outbox{items: map[decision.ID]*item{}}, station: station, centre: centre,
		sequence: station.config.Random.Uint32(), arrivalBytes: clock.Rate{Window: arrivalWindow}, lastSentAt: now.Mono, acknowledgedAt: now.Mono,
	}
	s.timer.Fire = s.advance
	station.timers.Set(&s.timer, now.Mono)
	return s
}

func (s *sender) offerEntry(now clock.Now, entry *Entry, requested priority) {
	s.arrivalBytes.Add(now.Mono, float64(entry.estimateBytes()))
	s.addEntry(entry, requested)
	s.wake(now)
}

func (s *sender) wake(now clock.Now) { s.station.timers.Expedite(&s.timer, now.Mono) }

func (s *sender) receiveAcknowledgement(now clock.Now, acknowledgement *Acknowledgement) {
	index := slices.IndexFunc(s.sent, func(report sentReport) bool { return report.Sequence == acknowledgement.Sequence })
	if index < 0 {
		return
	}
	report := s.sent[index]
	isNewSeries := acknowledgement.Receipt.getSeries() != s.receipt.getSeries()
	if isNewSeries && !acknowledgement.MustResume && report.Receipt != s.receipt {
		return // The centre has checked an outdated receipt.
	}
	s.sent = slices.DeleteFunc(s.sent, func(other sentReport) bool {
		isStored := acknowledgement.covers(other.Sequence)
		if isStored {
			s.removeEntries(other.Entries)
		}
		return isStored
	})
	for earlier := range s.sent {
		if other := &s.sent[earlier]; other.timeoutAt != clock.Never && int32(report.Sequence-other.Sequence) > 0 {
			other.timeoutAt = other.lostAt
		}
	}
	s.acknowledgedAt = now.Mono
	s.endOutage()
	if s.isThrottled {
		s.demoteQueued()
	}
	s.receipt, s.isThrottled = max(s.receipt, acknowledgement.Receipt), acknowledgement.IsThrottling
	if report.HasTexts {
		s.deliveredHealth = report.Health
	}
	if acknowledgement.MustResume || isNewSeries {
		// The other reports carry a receipt that the centre has rejected, or may still be acknowledged from its previous disk.
		for _, other := range s.sent {
			s.requeueEntries(other.Entries)
		}
		s.sent, s.receipt, s.deliveredHealth = nil, acknowledgement.Receipt, Health{}
		s.markOverdue()
		s.isCatchingUp = true
	}
	if acknowledgement.MustResume {
		s.resumeScans(now, acknowledgement)
	}
	s.wake(now)
}

func (s *sender) advance(now clock.Now) {
	s.expireReports(now)
	if kind := s.selectScan(); kind != scanKindCount && now.Mono >= s.scanAt {
		s.scanArchive(now, kind)
	}
	if s.isCatchingUp && !s.isBehind() {
		s.isCatchingUp, s.isRetryDue = false, true
	}
	if now.Mono >= s.getSendAt(now) {
		s.sendReport(now)
	}
	wakeAt := s.getSendAt(now)
	for _, report := range s.sent {
		wakeAt = min(wakeAt, report.timeoutAt)
	}
	if s.selectScan() != scanKindCount {
		wakeAt = min(wakeAt, s.scanAt)
	}
	s.station.timers.Set(&s.timer, max(wakeAt, now.Mono+time.Millisecond))
}

func (s *sender) expireReports(now clock.Now) {
	for index := range s.sent {
		if report := &s.sent[index]; now.Mono >= report.timeoutAt {
			report.timeoutAt = clock.Never
			s.requeueEntries(report.Entries)
			s.timeoutCount++
			s.isRetryDue, s.sentHealth = true, s.deliveredHealth
		}
	}
}

func (s *sender) isUnreachable() bool { return s.timeoutCount >= maxTimeoutCount }

func (s *sender) isBehind() bool { return s.isUnreachable() || s.hasOverdueEntries() }

// endOutage takes note of any sign that the centre is reachable.
func (s *sender) endOutage() {
	if s.isUnreachable() {
		s.demoteQueued()
		s.limit.debtBytes = 0
	}
	s.timeoutCount = 0
}

// hasUrgentNews ignores NotReadyReason, which may hold a changing number.
func (s *sender) hasUrgentNews() bool {
	health := s.station.health
	health.NotReadyReason = s.sentHealth.NotReadyReason
	isFlushing := s.station.isDraining && !s.isThrottled && s.countQueuedBytes(priorityBulk) > 0
	return s.queuedBytes[priorityUrgent] > 0 || health != s.sentHealth || isFlushing
}

// getSendAt returns when the next report is due.
func (s *sender) getSendAt(now clock.Now) time.Duration {
	outstandingCount := 0
	for _, report := range s.sent {
		if report.timeoutAt != clock.Never {
			outstandingCount++
		}
	}
	switch {
	case outstandingCount == maxOutstandingReports:
		return clock.Never
	case s.isUnreachable() && s.queuedBytes[priorityUrgent] > 0:
		return s.lastSentAt + unreachableAlarmInterval
	case s.isUnreachable():
		return s.heartbeatAt
	}
	const burstTime = partialBurst * partialInterval
	sendAt := clock.Never
	switch {
	case s.isThrottled && !s.isRetryDue:
	case s.isRetryDue || s.countQueuedBytes(priorityBacklog) >= fullReportBytes:
		sendAt = now.Mono
	case s.queuedBytes[priorityPrompt] > 0:
		sendAt = s.partialsPaidAt - burstTime + partialInterval
	case s.countQueuedBytes(priorityBacklog) > 0:
		sendAt = s.partialsPaidAt - burstTime + (promptReserve+1)*partialInterval
	}
	bytesPerSecond := catchUpBytesPerSecond + 2*s.arrivalBytes.Get(now.Mono)
	sendAt = max(sendAt, s.lastSentAt+clock.Scale(time.Second, targetReportBytes/bytesPerSecond))
	if s.hasUrgentNews() {
		sendAt = max(min(sendAt, s.lastSentAt+urgentInterval), s.limit.getAllowedAt())
	}
	return min(sendAt, s.heartbeatAt)
}

func (s *sender) sendReport(now clock.Now) {
	station := s.station
	isUrgent, lowest := s.hasUrgentNews(), priorityBacklog
	if s.isUnreachable() || s.isThrottled {
		lowest = priorityUrgent
	}
	isFull := s.countQueuedBytes(lowest) >= fullReportBytes
	s.sequence++
	report := &Report{
		Sequence: s.sequence, Receipt: s.receipt, Health: station.health, NeedsProbe: s.timeoutCount >= probeTimeoutCount, IsBehind: s.isBehind(),
		ResumeFrom: s.findOldest(station.findOldestUnfinished(now, now.Wall.Add(-ResumeMargin))),
		// A heartbeat repeats the texts, which repairs the effect of reordered reports.
		HasTexts: station.health != s.deliveredHealth || s.findFirst(lowest) == nil,
	}
	s.isCatchingUp = report.IsBehind
	if s.isNameRequested {
		report.Name, s.isNameRequested = station.fleet.FindByID(station.config.Self).Name, false
	}
	c := codec.Coder{Output: Encode(report)}
	var entries entryCoder
	for next := s.findFirst(lowest); next != nil; next = s.findFirst(lowest) {
		length := len(c.Output)
		if entries.codeEntry(&c, next.entry); len(c.Output) > targetReportBytes && (len(report.Entries) > 0 || report.Name != "") {
			c.Output = c.Output[:length]
			break
		}
		s.markDequeued(next)
		report.Entries = append(report.Entries, next.entry)
	}
	// A link with no spare capacity drops the other reports, and the centre would take the station for silent.
	isOverdue := now.Mono > s.acknowledgedAt+HeartbeatInterval
	station.output = append(station.output, Envelope{Peer: s.centre, Payload: c.Output, IsUrgent: isUrgent || isOverdue, NeedsProbe: report.NeedsProbe})

	if isUrgent && !s.isUnreachable() {
		s.limit.chargeReport(now.Mono, len(c.Output))
	}
	lostAt := now.Mono + s.urgentTimeout
	if !isUrgent {
		lostAt += bulkExtraTimeout
	}
	timeoutAt := lostAt
	// Half of the timeouts are lost acknowledgements. After a full report another follows soon, whose
	// acknowledgement shows which of the two was lost, with no further message.
	if !isUrgent && !s.isRetryDue && isFull {
		timeoutAt = max(lostAt, now.Mono+partialInterval)
	}
	if len(s.sent) >= maxOutstandingReports {
		index := slices.IndexFunc(s.sent, func(other sentReport) bool { return other.timeoutAt == clock.Never })
		s.sent = slices.Delete(s.sent, index, index+1)
	}
	s.sent = append(s.sent, sentReport{report, timeoutAt, lostAt})
	if !isUrgent && !s.isRetryDue {
		s.partialsPaidAt = min(max(s.partialsPaidAt, now.Mono)+partialInterval, now.Mono+partialBurst*partialInterval)
	}
	// The jitter spreads the heartbeats of stations that started together.
	s.heartbeatAt = now.Mono + clock.Scale(HeartbeatInterval, 1-station.config.Random.Float64()/8)
	s.isRetryDue, s.sentHealth, s.lastSentAt = false, report.Health, now.Mono
}
