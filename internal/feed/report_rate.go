package feed

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// SetReportRate limits the reports with urgent news, to all centres together, to bytesPerSecond. Zero means no limit.
func (s *Station) SetReportRate(now clock.Now, bytesPerSecond float64) {
	senderRate := bytesPerSecond / float64(max(len(s.senders), 1))
	for _, sender := range s.senders {
		if senderRate != sender.reportRate && sender.reportsPaidAt > now.Mono {
			// The debt is in bytes.
			debt := sender.reportsPaidAt - now.Mono
			if sender.reportsPaidAt = now.Mono; senderRate > 0 {
				sender.reportsPaidAt += clock.Scale(debt, sender.reportRate/senderRate)
			}
			sender.wake(now)
		}
		sender.reportRate = senderRate
	}
}

func (s *sender) chargeReport(now clock.Now, payloadBytes int) {
	if s.reportRate > 0 {
		s.reportsPaidAt = max(s.reportsPaidAt, now.Mono) + clock.FromSeconds(float64(payloadBytes+reportOverheadBytes)/s.reportRate)
	}
}

// getUrgentAllowedAt returns the earliest time at which the limit allows a report with urgent news.
func (s *sender) getUrgentAllowedAt() time.Duration { return s.reportsPaidAt - reportBurstTime }
