package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

const testMemberCount, testOfferBytes = 20, 400

func newTestOfferCredit() *OfferCredit {
	var l OfferCredit
	l.SetCapacity(testCapacity, testMemberCount, testCapacity.link)
	return &l
}

func TestOfferCreditBoundsUnconfirmedOffersUntilTheyAreAccepted(t *testing.T) {
	l, count := newTestOfferCredit(), 0
	for ; l.Allow(0, 0) && count < 10_000; count++ {
		l.Debit(testOfferBytes)
	}
	if seconds := float64(count*testOfferBytes) / testCapacity.link; count == 0 || seconds > offerCreditTime.Seconds()*1.05 {
		t.Fatalf("%d unconfirmed offers fill the relay for %g s", count, seconds)
	}
	require.False(t, l.Allow(time.Hour, 0), "Allow an hour later, without an answer")
	l.Settle(time.Hour, testOfferBytes, false)
	require.True(t, l.Allow(time.Hour, 0), "Allow after an acceptance")
}

func TestRefusedOffersOfACellTakeOnlyTheOfferCreditShare(t *testing.T) {
	const duration = 20 * time.Minute
	l, sentBytes := newTestOfferCredit(), 0.0
	for now := time.Duration(0); now < duration; now += 10 * time.Millisecond {
		if l.Allow(now, 0) {
			l.Debit(testOfferBytes)
			l.Settle(now, testOfferBytes, true)
			sentBytes += testOfferBytes + offerOverheadBytes
		}
	}
	require.InDelta(t, offerCreditShare, sentBytes*testMemberCount/duration.Seconds()/testCapacity.link, offerCreditShare/10, "the share of the relay")
}

func TestBusyShareRefusesItsShareOfRequests(t *testing.T) {
	for _, busyShare := range []float64{0, 0.25, 0.9, 1, 2} {
		l, allowedCount := newTestOfferCredit(), 0.0
		l.credit = 0.5
		for range 1000 {
			if l.Allow(0, busyShare) {
				allowedCount++
			}
		}
		require.InDelta(t, 1000*max(1-busyShare, 0), allowedCount, 1, "the number of allowed requests")
	}
}

func TestUrgentRequestIgnoresTheBusyShareButNotTheOfferCredit(t *testing.T) {
	g := Gate{conditions: &prediction.Conditions{}, offerCredit: *newTestOfferCredit()}
	require.ErrorContains(t, g.CheckLoad(0, 1, false), "no capacity")
	require.NoError(t, g.CheckLoad(0, 1, true))
	g.offerCredit.Debit(int(g.offerCredit.limit))
	require.ErrorContains(t, g.CheckLoad(0, 0, true), "no capacity")
}
