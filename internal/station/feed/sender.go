package feed

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// sentReport is the rpc.Call.Owner of a report with no acknowledgement.
type sentReport struct {
	*Report
	sender *sender
	call   rpc.CallID
	sentAt time.Duration
	// lostAt is the earliest time at which another report's acknowledgement shows that this one was lost.
	lostAt time.Duration
	// isRepeated means that the report is retransmitted, so that its timeout shows an outage.
	isUrgent, isRepeated bool
}

// sender delivers a station's reports to one centre.
type sender struct {
	outbox
	station *Station
	centre  fleet.StationID
	timer   clock.Timer

	// fleetShareBytesPerSecond is the station's part of what the centre can take from all stations at once.
	fleetShareBytesPerSecond float64

	urgentRetryInterval time.Duration
	sequence            uint32
	receipt             Receipt
	sent                []*sentReport
	isUnreachable       bool
	// isReportDue means that the next report must not wait for more entries.
	isReportDue bool
	// isNameRequested means that an acknowledgement has had NeedsName since the last report.
	isNameRequested bool
	// isCatchingUp means that the centre awaits a report without IsBehind.
	isCatchingUp bool
	// hasReportedBacklog means that the centre awaits a report without Backlog.
	hasReportedBacklog bool
	// isThrottled is the last Acknowledgement.IsThrottling.
	isThrottled bool
	// sentHealth is in the newest report that has not been withdrawn, and deliveredHealth in the last
	// acknowledged one that had the texts.
	sentHealth, deliveredHealth Health

	// deliveredDisk is the last acknowledged Report.Disk, and prunedUntil the PrunedUntil of the next.
	deliveredDisk DiskHistory
	prunedUntil   time.Time

	// equipmentVersion is the last change of the equipment that the centre has.
	equipmentVersion uint32
	// isRepeatingEquipment means that the centre awaits the end of the whole set, after it has asked for the decisions again.
	isRepeatingEquipment bool

	lastSentAt, acknowledgedAt, heartbeatAt, scanAt, trafficDueAt time.Duration
	// unacknowledgedAt is when the first report since the last acknowledgement was sent, or clock.Never. Withdrawing that does not change it.
	unacknowledgedAt time.Duration
	// partialsPaidAt is when the whole burst of partial reports is available again.
	partialsPaidAt time.Duration
	// arrivalBytes and estimatedReportBytes, which the last full report has held, are sums of Entry.estimateBytes.
	arrivalBytes         clock.Rate
	estimatedReportBytes int
}

func newSender(now clock.Now, station *Station, centre fleet.StationID) *sender {
	s := &sender{
		outbox: outbox{items: map[decision.ID]*item{}}, station: station, centre: centre,
		sequence: station.config.Random.Uint32(), arrivalBytes: clock.Rate{Window: arrivalWindow}, lastSentAt: now.Mono, acknowledgedAt: now.Mono, unacknowledgedAt: clock.Never,
		estimatedReportBytes: targetReportBytes,
	}
	s.timer.Fire = s.advance
	station.timers.Set(&s.timer, now.Mono)
	return s
}

func (s *sender) offerEntry(now clock.Now, entry *Entry, requested priority) {
	s.arrivalBytes.Add(now.Mono, float64(entry.estimateBytes()))
	s.addEntry(entry, requested, now.Mono)
	s.wake(now)
}

func (s *sender) wake(now clock.Now) { s.station.timers.Expedite(&s.timer, now.Mono) }

func (s *sender) handleEvent(now clock.Now, report *sentReport, event *rpc.Event) {
	if !slices.Contains(s.sent, report) {
		return
	}
	if event.Type == rpc.EventDone {
		s.handleTimeout(report)
	} else if acknowledgement, err := DecodeAcknowledgement(event.Body, report.Sequence); err == nil {
		s.receiveAcknowledgement(now, report, acknowledgement)
	}
	s.wake(now)
}

func (s *sender) handleTimeout(report *sentReport) {
	if report.isRepeated && s.acknowledgedAt <= report.sentAt {
		s.isUnreachable = true
		s.withdrawReports()
	} else {
		s.endReports(func(other *sentReport) bool { return other == report }, s.requeueEntries)
	}
	s.isReportDue, s.sentHealth = true, s.deliveredHealth
}

func (s *sender) handleCentreStart(now clock.Now) {
	s.withdrawReports()
	s.endOutage()
	s.isReportDue = true
	s.wake(now)
}

// endReports cancels the selected reports, and passes their entries to takeEntries.
func (s *sender) endReports(isSelected func(*sentReport) bool, takeEntries func([]*Entry)) {
	s.sent = slices.DeleteFunc(s.sent, func(report *sentReport) bool {
		isEnded := isSelected(report)
		if isEnded {
			s.station.config.RPC.Cancel(report.call)
			takeEntries(report.Entries)
		}
		return isEnded
	})
}

// withdrawReports leaves the entries of all outstanding reports to later ones.
func (s *sender) withdrawReports() {
	s.endReports(func(*sentReport) bool { return true }, s.requeueEntries)
}

func (s *sender) receiveAcknowledgement(now clock.Now, report *sentReport, acknowledgement *Acknowledgement) {
	isNewSeries := acknowledgement.Receipt.getSeries() != s.receipt.getSeries()
	if isNewSeries && !acknowledgement.MustResume && report.Receipt != s.receipt {
		report.isRepeated = false
		return // The centre has checked an outdated receipt. The end of the call requeues the entries.
	}
	s.acknowledgeEquipment(acknowledgement)
	s.endReports(func(other *sentReport) bool { return acknowledgement.covers(other.Sequence) }, s.removeEntries)
	for _, other := range s.sent {
		if int32(report.Sequence-other.Sequence) > 0 {
			s.station.config.RPC.Expedite(other.call, other.lostAt)
			other.lostAt = clock.Never
		}
	}
	if acknowledgement.NeedsName {
		s.isNameRequested, s.isReportDue = true, true
	}
	s.acknowledgedAt, s.unacknowledgedAt = now.Mono, clock.Never
	s.endOutage()
	if s.isThrottled {
		s.demoteQueued()
	}
	s.receipt, s.isThrottled = max(s.receipt, acknowledgement.Receipt), acknowledgement.IsThrottling
	if report.HasTexts {
		s.deliveredHealth = report.Health
	}
	if report.Disk != nil {
		s.deliveredDisk = *report.Disk
	}
	if report.Traffic != nil {
		s.trafficDueAt = now.Mono + trafficInterval
	}
	if acknowledgement.MustResume || isNewSeries {
		s.trafficDueAt = now.Mono
		// The other reports carry a receipt that the centre has rejected, or may still be acknowledged from its previous disk.
		s.withdrawReports()
		s.receipt, s.deliveredHealth = acknowledgement.Receipt, Health{}
		s.markOverdue()
		s.isCatchingUp = true
	}
	if acknowledgement.MustResume {
		s.isRepeatingEquipment = s.equipmentVersion < s.station.equipment.version
		s.resumeDisk(now, acknowledgement)
		s.resumeScans(now, acknowledgement)
	}
}

func (s *sender) advance(now clock.Now) {
	if kind := s.selectScan(); kind != scanKindCount && now.Mono >= s.scanAt {
		s.scanArchive(now, kind)
	}
	if s.isCatchingUp && !s.isBehind() {
		s.isCatchingUp, s.isReportDue = false, true
	}
	if now.Mono >= s.getSendAt(now) {
		s.sendReport(now)
	}
	wakeAt := s.getSendAt(now)
	if s.selectScan() != scanKindCount {
		wakeAt = min(wakeAt, s.scanAt)
	}
	s.station.timers.Set(&s.timer, max(wakeAt, now.Mono+time.Millisecond))
}

func (s *sender) isBehind() bool {
	return s.isUnreachable || s.isRepeatingEquipment || s.hasOverdueEntries()
}

// endOutage takes note of any sign that the centre is reachable.
func (s *sender) endOutage() {
	if s.isUnreachable {
		s.demoteQueued()
	}
	s.isUnreachable = false
}

// hasNewHealth ignores NotReadyReason, which may hold a changing number.
func (s *sender) hasNewHealth() bool {
	health := s.station.health
	health.NotReadyReason = s.sentHealth.NotReadyReason
	return health != s.sentHealth
}

func (s *sender) hasUrgentData() bool {
	isFlushing := s.station.isDraining && !s.isThrottled && s.countQueuedBytes(priorityBulk) > 0
	return s.queuedBytes[priorityUrgent] > 0 || s.hasNewHealth() || isFlushing
}

// hasDeliveredAll reports whether a heartbeat would tell the centre only that the station is alive.
func (s *sender) hasDeliveredAll() bool {
	return len(s.sent) == 0 && s.countQueuedBytes(priorityBacklog) == 0 && !s.isCatchingUp && !s.hasReportedBacklog && s.equipmentVersion == s.station.equipment.version
}

// getSendAt returns when the next report is due.
func (s *sender) getSendAt(now clock.Now) time.Duration {
	hasAlarm := s.queuedBytes[priorityUrgent] > 0
	switch {
	case len(s.sent) >= maxOutstandingReports, s.isUnreachable && slices.ContainsFunc(s.sent, func(report *sentReport) bool { return report.isUrgent && len(report.Entries) > 0 }):
		return clock.Never
	case slices.ContainsFunc(s.sent, func(report *sentReport) bool {
		return (report.isUrgent || !hasAlarm) && s.station.config.RPC.IsQueued(report.call)
	}):
		// Until the budget lets the last report leave, the entries wait here, where later ones can replace or overtake them.
		return now.Mono + urgentInterval
	case s.isUnreachable && hasAlarm:
		return s.lastSentAt + unreachableAlarmInterval
	case s.isUnreachable:
		return s.heartbeatAt
	}
	const burstTime = partialBurst * partialInterval
	sendAt := clock.Never
	switch {
	case s.isThrottled && !s.isReportDue && !s.hasPromptEquipment():
	case s.isReportDue || s.hasPromptEquipment() || s.countQueuedBytes(priorityBacklog) >= fullReportBytes:
		sendAt = now.Mono
	case s.isCatchingUp && len(s.sent) == 0 && s.countQueuedBytes(priorityBacklog) > 0:
		sendAt = now.Mono // The centre's exports wait for the end of the backlog, which fills no report.
	case s.queuedBytes[priorityPrompt] > 0:
		sendAt = s.partialsPaidAt - burstTime + partialInterval
	case s.countQueuedBytes(priorityBacklog) > 0:
		sendAt = s.partialsPaidAt - burstTime + (promptReserve+1)*partialInterval
	}
	// Entries can take over twice their estimate, so the estimated rate alone would not keep up with them.
	bytesPerSecond := catchUpBytesPerSecond + 2*s.arrivalBytes.Get(now.Mono)*targetReportBytes/float64(s.estimatedReportBytes)
	if s.isCatchingUp {
		bytesPerSecond = max(bytesPerSecond, s.fleetShareBytesPerSecond)
	}
	sendAt = max(sendAt, s.lastSentAt+clock.Scale(time.Second, targetReportBytes/bytesPerSecond))
	if s.hasUrgentData() {
		sendAt = min(sendAt, s.lastSentAt+urgentInterval)
	}
	if s.station.isLivenessReported && sendAt == clock.Never && s.hasDeliveredAll() {
		return s.heartbeatAt + IdleHeartbeatInterval - HeartbeatInterval
	}
	return min(sendAt, s.heartbeatAt)
}

func (s *sender) sendReport(now clock.Now) {
	station := s.station
	if s.hasNewHealth() {
		s.withdrawReports() // A retransmission would restore the previous health at the centre.
	}
	isUrgent, lowest := s.hasUrgentData(), priorityBacklog
	if s.isUnreachable || s.isThrottled {
		lowest = priorityUrgent
	}
	isFull := s.countQueuedBytes(lowest) >= fullReportBytes
	s.sequence++
	report := &Report{
		Sequence: s.sequence, Receipt: s.receipt, Health: station.health, IsBehind: s.isBehind(),
		ResumeFrom: s.findOldest(station.findOldestUnfinished(now, now.Wall.Add(-ResumeMargin))),
		// A heartbeat repeats the texts, which repairs the effect of reordered reports.
		HasTexts: station.health != s.deliveredHealth || s.findFirst(lowest) == nil,
	}
	s.isCatchingUp = report.IsBehind
	if s.isNameRequested {
		report.Name, s.isNameRequested = station.fleet.FindByID(station.config.Self).Name, false
	}
	report.Traffic, report.Disk = s.getDueTraffic(now), s.getUndeliveredDisk()
	if s.canSendEquipment() {
		if report.Equipment = station.equipment.buildUpdate(s.equipmentVersion); report.Equipment != nil && !report.Equipment.IsLast {
			station.equipment.promptVersion = station.equipment.version
		}
	}
	// Backlog depends on the entries that fit, so the first encoding only measures them.
	report.Backlog = s.describeBacklog(now, report)
	c := codec.Coder{Output: report.Encode()}
	var entries entryCoder
	estimatedBytes := 0
	for next := s.findFirst(lowest); next != nil; next = s.findFirst(lowest) {
		if entries.codeEntry(&c, next.entry); len(c.Output) > targetReportBytes && (len(report.Entries) > 0 || report.Name != "") {
			s.estimatedReportBytes = min(max(estimatedBytes, minEstimatedReportBytes), targetReportBytes)
			break
		}
		estimatedBytes += next.entry.estimateBytes()
		s.markDequeued(next)
		report.Entries = append(report.Entries, next.entry)
	}
	report.Backlog = s.describeBacklog(now, report)
	s.hasReportedBacklog = report.Backlog != nil
	s.startCall(now, report, report.Encode(), isUrgent, isFull && !s.isReportDue)
	if !isUrgent && !s.isReportDue {
		s.partialsPaidAt = min(max(s.partialsPaidAt, now.Mono)+partialInterval, now.Mono+partialBurst*partialInterval)
	}
	// The jitter spreads the heartbeats of stations that started together.
	s.heartbeatAt = now.Mono + clock.Scale(HeartbeatInterval, 1-station.config.Random.Float64()/8)
	s.isReportDue, s.sentHealth, s.lastSentAt = false, report.Health, now.Mono
}

// describeBacklog returns Report.Backlog.
func (s *sender) describeBacklog(now clock.Now, report *Report) *Backlog {
	changedAt := s.findOldestChange(now.Mono, report.Entries)
	if changedAt == unknownChangeTime || !report.IsBehind && now.Mono-changedAt < minReportedLag {
		return nil
	}
	return &Backlog{AgeSeconds: uint32((now.Mono - changedAt + time.Second - 1) / time.Second)}
}

// startCall sends report. isFollowed means that another report will follow soon.
func (s *sender) startCall(now clock.Now, report *Report, body []byte, isUrgent, isFollowed bool) {
	sent := &sentReport{Report: report, sender: s, sentAt: now.Mono, isUrgent: isUrgent}
	call := rpc.Call{Kind: rpc.KindReport, Peers: []fleet.StationID{s.centre}, Body: body, RetryInterval: s.urgentRetryInterval, NeedsProbe: s.isUnreachable, Owner: sent}
	// A relay with no spare capacity drops the other reports, and the centre would take the station for silent.
	if isUrgent || now.Mono > s.acknowledgedAt+HeartbeatInterval {
		call.Priority = rpc.PriorityUrgent
	}
	if !isUrgent {
		call.RetryInterval += extraRetryInterval
	}
	sent.lostAt = now.Mono + call.RetryInterval
	switch {
	case s.isUnreachable && isUrgent && len(report.Entries) > 0:
		// These repeats must not use up the burst that the alarms for other centres need.
		call.Priority, call.RetryInterval, call.Timeout = rpc.PriorityNormal, unreachableAlarmInterval, HeartbeatInterval
	case s.isUnreachable:
		call.RetryInterval, call.Timeout = HeartbeatInterval, HeartbeatInterval
	case isFollowed && !isUrgent:
		// Half of the timeouts are lost acknowledgements. The next one shows which of the two was lost, with no further message.
		call.RetryInterval, call.Timeout = partialInterval, partialInterval
	default:
		call.Timeout, sent.isRepeated = timeoutIntervalCount*call.RetryInterval, true
	}
	var err error
	if sent.call, err = s.station.config.RPC.Start(now, call); err != nil {
		s.requeueEntries(report.Entries)
		return
	}
	s.sent, s.unacknowledgedAt = append(s.sent, sent), min(s.unacknowledgedAt, now.Mono)
}

// findAwaitedSince returns since when a report has lacked an acknowledgement, or clock.Never.
func (s *sender) findAwaitedSince() time.Duration {
	if len(s.sent) > 0 {
		return min(s.unacknowledgedAt, s.sent[0].sentAt)
	}
	return s.unacknowledgedAt
}
