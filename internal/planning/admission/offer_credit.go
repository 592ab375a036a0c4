package admission

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

// offerOverheadBytes is the frames of an offer and of the acknowledgement of its answer.
const offerOverheadBytes = 2 * scheduler.FrameBytes

// OfferCredit is an initiator's right to send offers that its relay has not yet reserved. It bounds what
// refused offers cost the admitted decisions, and lets a known overload be refused at once.
type OfferCredit struct {
	// limit is in bytes, and refundRate in bytes per second.
	limit, refundRate float64
	unconfirmedBytes  float64
	// withheldShare of limit is not available now.
	withheldShare float64
	// refundedAt is when the refused offers stop counting, and urgentRefundedAt the same for the urgent ones alone.
	refundedAt, urgentRefundedAt time.Duration
	shedder
}

// SetCapacity sizes the offer credit for a relay with memberCount members, and an own link of bytesPerSecond.
func (l *OfferCredit) SetCapacity(relay Capacity, memberCount int, bytesPerSecond float64) {
	rate := relay.cell
	l.limit, l.refundRate = min(rate*min(offerCreditOverbooking/float64(memberCount), 1), bytesPerSecond)*offerCreditTime.Seconds(), rate*offerCreditShare/float64(memberCount)
}

// GetOfferCreditTime returns the seconds for which one offer from each member would fill the relay.
func (c Capacity) GetOfferCreditTime(memberCount int, offerBytes float64) float64 {
	return float64(memberCount-1) * (offerBytes + offerOverheadBytes) / c.cell
}

// Allow reports whether a request may go on to the route, given the busy share that the relay reports.
// It does not look at the request, so large groups are refused no more often than small ones.
func (l *OfferCredit) Allow(now time.Duration, busyShare float64) bool {
	return l.hasRoom(l.refundedAt-now) && l.allowRequest(busyShare)
}

// AllowUrgent is Allow for an urgent request, against which neither the busy share nor other requests' refusals count.
func (l *OfferCredit) AllowUrgent(now time.Duration) bool { return l.hasRoom(l.urgentRefundedAt - now) }

func (l *OfferCredit) hasRoom(refundTime time.Duration) bool {
	return l.unconfirmedBytes+max(refundTime, 0).Seconds()*l.refundRate <= l.limit*(1-l.withheldShare)
}

func (l *OfferCredit) getRefundTime(offerBytes int) time.Duration {
	return time.Duration(float64(offerBytes+offerOverheadBytes) / l.refundRate * float64(time.Second))
}

// RecordUrgentRefusal follows Settle for an urgent offer that was refused.
func (l *OfferCredit) RecordUrgentRefusal(now time.Duration, offerBytes int) {
	l.urgentRefundedAt = max(l.urgentRefundedAt, now) + l.getRefundTime(offerBytes)
}

func (l *OfferCredit) recordRefusal(now time.Duration, offerBytes int, isUrgent bool) {
	l.refundedAt = max(l.refundedAt, now) + l.getRefundTime(offerBytes)
	if isUrgent {
		l.RecordUrgentRefusal(now, offerBytes)
	}
}

// Debit counts an offer that is on its way.
func (l *OfferCredit) Debit(offerBytes int) {
	l.unconfirmedBytes += float64(offerBytes + offerOverheadBytes)
}

// Settle takes in the route's answer to an offer.
func (l *OfferCredit) Settle(now time.Duration, offerBytes int, isRefused bool) {
	l.unconfirmedBytes -= float64(offerBytes + offerOverheadBytes)
	if isRefused {
		l.recordRefusal(now, offerBytes, false)
	}
}

// shedder refuses an evenly spaced share of requests. credit accumulates the share that passes. A station sees
// few requests, so it starts at a random value.
type shedder struct{ credit float64 }

func (t *shedder) allowRequest(busyShare float64) bool {
	t.credit += 1 - min(busyShare, 1)
	if t.credit < 1 {
		return false
	}
	t.credit--
	return true
}
