package clockoffset

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A member that was paused together with its relay has no sample that dates the pause, but the relay has. The relay's
// date holds for the member if the relay's monotonic clock has not fallen behind the member's since then.

const (
	// MaxListedPauses bounds the result of ListPauses.
	MaxListedPauses = 8
	// maxPaceLoss exceeds the usual round trip to a relay. A slower sample only discards dates.
	maxPaceLoss = time.Second
)

// pace is the time since which a peer's monotonic clock has lost at most maxPaceLoss to the own one.
type pace struct {
	since time.Duration
	// maxLead bounds the highest lead of the peer's clock since then.
	maxLead time.Duration
}

// extend takes a sample of sampledAt, which is elapsed after the last and puts the peer's lead between minLead and maxLead.
func (p pace) extend(sampledAt, elapsed, minLead, maxLead time.Duration) pace {
	switch limit := p.maxLead + elapsed/driftDivisor; {
	case minLead < limit-maxPaceLoss:
		return pace{sampledAt, maxLead}
	case minLead > limit:
		return pace{p.since, maxLead}
	default:
		return pace{p.since, min(limit, maxLead)}
	}
}

// RequestSample asks for a sample that dates any later pause after now. Periodic ones can be seconds apart.
func (e *Estimator) RequestSample(now time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sampleNeededSince, e.sampleRequestAt = now, now
}

// TakeSampleRequest reports whether the next frame asks for that sample. It does so once in each timeout.
func (e *Estimator) TakeSampleRequest(now time.Duration, timeout time.Duration) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.sampleNeededSince == 0 || now < e.sampleRequestAt {
		return false
	}
	e.sampleRequestAt = now + timeout
	return true
}

func (e *Estimator) listOwnPauses() []Pause {
	return append(slices.Clone(e.earlierPauses), e.getLatestPause())
}

// ListPauses returns the latest proven pauses, with each Start as the time before now.
func (e *Estimator) ListPauses(now time.Duration) (pauses []Pause) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, pause := range e.listOwnPauses() {
		if pause.Duration > minDatingGain {
			pauses = append(pauses, Pause{now - pause.Start, pause.Duration})
		}
	}
	return pauses[max(len(pauses)-MaxListedPauses, 0):]
}

// ListUndatedReporters returns the peers that have reported a pause since their last AdoptPauses.
func (e *Estimator) ListUndatedReporters() (peers []fleet.StationID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index := range e.peers {
		if c := e.peers[index]; c.undatedTime > minDatingGain {
			peers = append(peers, c.peer)
		}
	}
	return peers
}

// AdoptPauses takes the result of ListPauses at peer, from no earlier than sentAt.
func (e *Estimator) AdoptPauses(peer fleet.StationID, sentAt time.Duration, pauses []Pause) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	peer = peer.GetProcess()
	c := cmp.Or(e.findPeer(peer), e.expired[peer])
	if c == nil || !c.hasMaxMonoLead {
		return
	}
	shared := slices.DeleteFunc(e.sharedPauses[peer], func(pause Pause) bool { return pause.Start >= c.pace.since })
	for _, pause := range pauses {
		// The peer's clock may have lost maxPaceLoss, which would date the pause that much too late.
		if start := sentAt - pause.Start - maxPaceLoss; start >= c.pace.since {
			shared = append(shared, Pause{start, pause.Duration})
		}
	}
	if c.undatedTime = 0; e.sharedPauses == nil {
		e.sharedPauses = map[fleet.StationID][]Pause{}
	}
	e.sharedPauses[peer] = shared[max(len(shared)-maxEarlierPauseCount, 0):]
}

// SumPausesAfter returns how long the station has provably been paused since the monotonic time start. Its own samples
// and each peer may show the same pause, so the largest of their sums counts.
func (e *Estimator) SumPausesAfter(start time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	sumList := func(pauses []Pause) (sum time.Duration) {
		for _, pause := range pauses {
			if pause.Start > start {
				sum += pause.Duration
			}
		}
		return sum
	}
	longest := sumList(e.listOwnPauses())
	for _, pauses := range e.sharedPauses {
		longest = max(longest, sumList(pauses))
	}
	return longest
}
