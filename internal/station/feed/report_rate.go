package feed

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// reportLimit is a token bucket for one centre's reports with urgent news. Its zero value has no limit.
type reportLimit struct {
	bytesPerSecond float64
	// debtBytes were not yet paid for at updatedAt.
	debtBytes float64
	updatedAt time.Duration
}

// SetReportRate limits the reports with urgent news, to all centres together, to bytesPerSecond. Zero means no limit.
func (s *Station) SetReportRate(now clock.Now, bytesPerSecond float64) {
	senderRate := bytesPerSecond / float64(max(len(s.senders), 1))
	for _, sender := range s.senders {
		if limit := &sender.limit; limit.bytesPerSecond != senderRate {
			if limit.getAllowedAt() > now.Mono {
				sender.wake(now)
			}
			limit.payDebt(now.Mono)
			limit.bytesPerSecond = senderRate
		}
	}
}

func (l *reportLimit) payDebt(now time.Duration) {
	l.debtBytes, l.updatedAt = max(l.debtBytes-l.bytesPerSecond*(now-l.updatedAt).Seconds(), 0), now
}

// chargeReport leaves a debt of at most one report beyond the burst, since heartbeats do not wait for the limit.
func (l *reportLimit) chargeReport(now time.Duration, payloadBytes int) {
	if l.payDebt(now); l.bytesPerSecond > 0 {
		l.debtBytes = min(l.debtBytes, reportBurstBytes) + float64(payloadBytes+reportOverheadBytes)
	}
}

// getAllowedAt returns the earliest time of the next report.
func (l *reportLimit) getAllowedAt() time.Duration {
	if l.bytesPerSecond == 0 || l.debtBytes <= reportBurstBytes {
		return 0
	}
	return l.updatedAt + clock.FromSeconds((l.debtBytes-reportBurstBytes)/l.bytesPerSecond)
}
