package feed

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Sizes.
const (
	// targetReportBytes fits a report into one datagram on every path.
	targetReportBytes = 400
	// fullReportBytes of queued entries fill a report, so that waiting longer would save nothing.
	fullReportBytes = 360
	// minEstimatedReportBytes bounds the correction of the pace after a report that was mostly equipment.
	minEstimatedReportBytes = targetReportBytes / 8
	// maxQueuedEntries bounds an outbox at about 1 MB, which is 20 minutes of a storm. Further
	// entries are read from the disk later. Alarms may take as much again.
	maxQueuedEntries = 4096
	// maxOutstandingReports lets the busiest station report 300 decisions a second.
	maxOutstandingReports = 32
	// scanRecordCount bounds one read of the disk, and lets a scan pass an hour of a storm in 5 s.
	scanRecordCount = 512
	// maxUnreadMessages bounds the messages between two calls of Advance.
	maxUnreadMessages = 1024
)

// The pace of reports.
const (
	// HeartbeatInterval is the longest time between reports. It is half the shortest NAT timeout.
	HeartbeatInterval = 15 * time.Second
	// IdleHeartbeatInterval replaces it while a wired relay reports the station's liveness. Each heartbeat then costs 1.5 MB a month.
	IdleHeartbeatInterval = 5 * time.Minute
	// healthPollInterval is the time that a change of health may take to be noticed.
	healthPollInterval = time.Second
	// A report that is not full costs more in headers than in entries. One is allowed in each
	// partialInterval, after a burst of partialBurst. Full reports count too, so a storm has none.
	partialInterval = 10 * time.Second
	partialBurst    = 8
	// promptReserve of that burst is kept for the initiator's entries.
	promptReserve = 5
	// catchUpBytesPerSecond is 1.3% of a 256 kbit/s link, and 7 times a station's entries in a storm.
	// Twice the rate of new entries is added to it.
	catchUpBytesPerSecond = 400
	arrivalWindow         = 10 * time.Second
	// While a centre waits for a backlog, a station may instead use its part of what the centre can take from the whole fleet at once, if
	// that is more: fleetCatchUpBytesPerSecond, which its database stores, and at most centreLinkShare of its link.
	fleetCatchUpBytesPerSecond = 100_000
	centreLinkShare            = 0.25
	// urgentInterval keeps a flood of alarms under 15% of a 256 kbit/s link.
	urgentInterval = 100 * time.Millisecond
	// scanInterval spaces the reads of the disk, also after an error.
	scanInterval = 100 * time.Millisecond
	// minReportedLag keeps Report.Backlog out of the reports of a station that merely awaits an acknowledgement.
	minReportedLag = 3 * time.Second
	// holdTime after the deadline, an entry is sent although its decision is unfinished.
	holdTime = 30 * time.Second
)

// Retries.
const (
	// minUrgentRetryInterval covers queues and the centre's sync, and gives an alarm 6 attempts within 5 s.
	// Twice the nominal round trip is added to it.
	minUrgentRetryInterval = 500 * time.Millisecond
	// extraRetryInterval is added for the other reports, which may wait for the budget at either end.
	extraRetryInterval = 1500 * time.Millisecond
	// A centre that acknowledges nothing in timeoutIntervalCount retry intervals counts as unreachable. It then gets only
	// heartbeats, or alarms at unreachableAlarmInterval.
	timeoutIntervalCount     = 7
	unreachableAlarmInterval = 3 * time.Second
)

// Lifetimes.
const (
	// ResumeMargin covers the decisions that exist and have not reached the station yet.
	ResumeMargin = decision.MaxDeadline + time.Minute
	// recentMargin exceeds the time from a decision's end to the delivery of its entry.
	recentMargin = time.Minute
	// maxUnfinishedAge is twice the time for which members keep asking each other.
	maxUnfinishedAge = 48 * time.Hour
	// CallLifetime is the age at which a call no longer opens a decision. It is well below rpc.ReplyRetention.
	CallLifetime = 6 * time.Second
)
