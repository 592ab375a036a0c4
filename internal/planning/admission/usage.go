package admission

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// workRate is the mean work per second.
type workRate struct{ link, tower clock.Rate }

func newWorkRate() workRate {
	return workRate{clock.Rate{Window: shareWindow}, clock.Rate{Window: shareWindow}}
}

func (r *workRate) add(now time.Duration, w work) {
	r.link.Add(now, w.link)
	r.tower.Add(now, w.tower)
}

func (r *workRate) get(now time.Duration) work { return work{r.link.Get(now), r.tower.Get(now)} }

// Usage is a relay's load at one moment.
type Usage struct {
	// FrameShare is reserved for levels, and MessageShare goes to offers and invitations.
	FrameShare, MessageShare float64
	// IsQueueing means that messages come about as fast as they can leave, or faster.
	IsQueueing bool
	// BusyShare is the share of new decisions that initiators should refuse.
	BusyShare float64
	// SafeIntervalScale is the factor by which the links may shorten their reserved intervals beside the offers. It is
	// zero without a guaranteed decision, since only those have no time for an overflow.
	SafeIntervalScale float64
	// messageLoad is the part of their share that the messages need.
	messageLoad float64
}

func getRamp(value, start, end float64) float64 { return min(max((value-start)/(end-start), 0), 1) }

// GetUsage returns the current load.
func (l *Ledger) GetUsage(now time.Duration) Usage {
	shares, messages := l.queue.shares, l.messages.get(now)
	waitRatio, backlog := l.queue.getWaitRatio(now, shares, nil, nil, shares)
	// A backlog counts as demand that must be met within backlogWindow.
	use := messages.add(work{backlog.link / backlogWindow.Seconds(), backlog.tower / backlogWindow.Seconds()}).getTime(shares)
	usage := Usage{
		FrameShare: max(l.total.GetMax(), 0), MessageShare: max(messages.link, messages.tower),
		IsQueueing: use > queueingStart || now < l.busyUntil, messageLoad: use,
		// Invitations may queue for as long as their plans allow, and a short queue is no overload.
		BusyShare: min(getRamp(waitRatio, busyWaitStart, busyWaitEnd), getRamp(use, busyLoadStart, busyLoadEnd)),
	}
	usage.MessageShare = min(usage.MessageShare, max(shares.link, shares.tower))
	if l.guaranteedCount > 0 {
		usage.SafeIntervalScale = min(usage.FrameShare/SafeFrameShare+use, 1)
	}
	return usage
}

// CountLinks returns the number of other relays with a reservation, and the mean number of decisions on
// a link to a member.
func (l *Ledger) CountLinks(memberCount int) (peerCount int, sharing float64) {
	streamCount := 0
	for _, a := range l.accounts {
		if a.IsMember {
			streamCount += a.streamCount
		} else if a.streamCount > 0 {
			peerCount++
		}
	}
	return peerCount, float64(streamCount) / float64(memberCount)
}
