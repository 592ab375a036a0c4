package admission

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// linkEntry is one decision's position in the queue of one link.
type linkEntry struct {
	account *account
	// offer and deferred are the seconds for which the decision's messages fill the other end's link.
	offer, deferred float64
	// at is when the link has room for the deferred messages. It is set at the decision's dispatch.
	at time.Duration
}

// getLinkMessageShare is GetMessageShare for the other end of a link. Without a guarantee its frames give way.
func getLinkMessageShare(frameShare float64, isGuaranteed bool) float64 {
	if !isGuaranteed {
		frameShare = min(frameShare, maxLossyFrameShare)
	}
	return GetMessageShare(frameShare)
}

// enqueueOnLink gives seconds of messages the next time on the link of a, and returns when they may start.
func (l *Ledger) enqueueOnLink(now time.Duration, a *account, seconds float64) (startAt time.Duration) {
	startAt, a.messageShare = max(a.freeAt, now), getLinkMessageShare(a.shares.Member, l.guaranteedCount > 0)
	a.freeAt = startAt + clock.FromSeconds(seconds/a.messageShare)
	return startAt
}

// linkForecast predicts the links' queues, by account index. An invitation enters its link's queue only
// at its dispatch from the relay's, so the two waits add up, and a link that was idle until then gains nothing.
type linkForecast []struct{ freeIn, share float64 }

// newLinkForecast returns the links' queues as they are now. It is valid until the next call.
func (l *Ledger) newLinkForecast(now time.Duration) linkForecast {
	l.forecast = append(l.forecast[:0], make(linkForecast, len(l.accounts))...)
	for _, a := range l.accounts {
		l.forecast[a.index].freeIn, l.forecast[a.index].share = max(a.freeAt-now, 0).Seconds(), getLinkMessageShare(a.shares.Member, l.guaranteedCount > 0)
	}
	return l.forecast
}

// addOffer queues the messages of r that cannot wait for dispatch.
func (f linkForecast) addOffer(r *Reservation) {
	for _, entry := range r.entries {
		link := &f[entry.account.index]
		link.freeIn += entry.offer / link.share
	}
}

// addInvitations queues the invitations of r in dispatchIn seconds, and returns in how many seconds the last has
// left. A nil forecast returns zero.
func (f linkForecast) addInvitations(r *Reservation, dispatchIn float64) (doneIn float64) {
	for index := 0; f != nil && index < len(r.entries); index++ {
		link := &f[r.entries[index].account.index]
		link.freeIn = max(link.freeIn, dispatchIn) + r.entries[index].deferred/link.share
		doneIn = max(doneIn, link.freeIn)
	}
	return doneIn
}
