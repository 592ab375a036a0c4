// Package clockoffset compares a station's wall clock with its peers' clocks: samples and round
// trips go in, offsets come out. It has no timer and sends nothing.
//
// The network chooses how a round trip divides into its two directions, so a sample proves only
// that a peer's clock lies in an interval as wide as the round trip. Delay can widen that interval,
// and can never move it off the true value. Every offset here is a distance to such an interval.
package clockoffset

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	// sampleLifetime is how long a peer's past error lingers, if there is a quorum without it.
	sampleLifetime = 30 * time.Second
	// roundingSlack covers the rounding of a sample and of its round trip to milliseconds.
	roundingSlack = 3 * time.Millisecond
	// driftDivisor allows two oscillators to drift apart by 100 ppm.
	driftDivisor = 10_000
	// cacheTime keeps sorting off the path of each level.
	cacheTime = 200 * time.Millisecond
	// An invalid cache stays in use for refreshPause for each peersPerRefreshPause peers, which limits a wired relay's sorting
	// to about 1% of a processor. Any other station has fewer peers.
	refreshPause, peersPerRefreshPause = 2 * time.Millisecond, 256
	// A sample counts as delayed if its interval is over delayedWidthRatio times as wide as the last one.
	// That one stays in use for maxHoldTime, which covers a pause or a queue, and lets a slower path take over.
	delayedWidthRatio = 2
	maxHoldTime       = sampleLifetime / 2
	// minChange is the least movement of the own clock or reference that makes earlier samples obsolete.
	minChange = 50 * time.Millisecond
	// quorumSize peers outvote a station's own clock.
	quorumSize = 2
)

// Sample is what a station tells a peer about its clock.
type Sample struct {
	UnixMillis int64
	// MinOffsetMillis and MaxOffsetMillis enclose the sender's clock minus its reference, the median
	// of the clocks that it knows. Both are zero if it has too few peers.
	MinOffsetMillis, MaxOffsetMillis int64
	// StepMillis is the sum of the steps of the sender's wall clock since its first sample, so that
	// UnixMillis-StepMillis follows its monotonic clock.
	StepMillis int64
	// PausedMillis is the sender's GetPossiblePausedTime, and SuspectedMillis the part of it that only wall clocks have shown.
	PausedMillis, SuspectedMillis int64
}

// Offset is the result of comparing a clock with the peers' clocks.
type Offset struct {
	// Proven is the least amount by which the clock is ahead, negative if it is behind.
	Proven time.Duration
	// MaxLead is the most by which the clock can be ahead. A delayed sample raises it.
	MaxLead time.Duration
	// HasSample means that some peer's clock is known, and IsFresh that one was sampled recently.
	HasSample, IsFresh bool
	// HasQuorum means that the samples stand for at least two clocks. Without it, it is one clock
	// against another, and either may be the wrong one.
	HasQuorum bool
}

// peerClock is the last sample of one peer.
type peerClock struct {
	peer fleet.StationID
	// The sample was read at sampledAt, perhaps after it had waited through a pause. It shows every pause before sentAt.
	sentAt, sampledAt time.Duration
	// own is the peer's clock. reference is the median that it reported if hasQuorum, else own.
	own, reference epochRange
	hasQuorum      bool
	// widening is how much the own pauses have added to the width of own and reference.
	widening time.Duration
	// referenceBeforePause is the last reference that no pause of the peer has widened. It applies until widenedUntil, which is zero for a narrow reference.
	referenceBeforePause epochRange
	widenedUntil         time.Duration
	// isCell means that the sample is from a cell node of a wired relay.
	isCell bool
	// holdUntil is nonzero if own and reference are from before a delayed sample.
	holdUntil time.Duration
	// maxMonoLead bounds the peer's monotonic clock minus the own one and Estimator.pausedTime.
	maxMonoLead    time.Duration
	hasMaxMonoLead bool
	// comparedSince is the time of the first sample behind maxMonoLead.
	comparedSince time.Duration
	// pausedTime is Sample.PausedMillis, and ownPausedTime is Estimator.pausedTime after the sample.
	pausedTime, ownPausedTime time.Duration
	// undatedTime is what pausedTime has gained since the last AdoptPauses.
	undatedTime time.Duration
	pace        pace
	bounds      lostTimeBounds
	// domain is that of a wired relay's peer. unconfirmedSince, unless zero, is since when it alone has shown a pause.
	domain           int
	unconfirmedSince time.Duration
}

// holdIfDelayed keeps the intervals of last if c agrees with them and is only less precise. A wide
// interval would hide an error of the station's own clock. A peer that has found a pause of its own has widened
// its reference because the last one was wrong.
func (c *peerClock) holdIfDelayed(last *peerClock) {
	drift := (c.sampledAt - last.sampledAt) / driftDivisor
	own, reference := last.own.widen(drift), last.reference.widen(drift)
	holdUntil := cmp.Or(last.holdUntil, c.sampledAt+maxHoldTime)
	if c.hasQuorum == last.hasQuorum && c.pausedTime-last.pausedTime <= minChange && c.own.getDistance(own) == 0 && c.reference.getDistance(reference) == 0 &&
		c.reference.getWidth() > delayedWidthRatio*reference.getWidth() && c.sampledAt < holdUntil {
		c.own, c.reference, c.widening, c.holdUntil = own, reference, last.widening, holdUntil
	}
}

// keepReferenceBeforePause notes that the peer has widened its reference for a pause of its own.
func (c *peerClock) keepReferenceBeforePause(last *peerClock) {
	before, until := last.referenceBeforePause, last.widenedUntil
	if c.sampledAt >= until {
		before = last.reference
	}
	if c.pausedTime-last.pausedTime > minChange {
		until = c.sampledAt + maxHoldTime
	}
	if c.sampledAt < until && c.reference.getWidth() > before.getWidth()+minDatingGain {
		c.referenceBeforePause, c.widenedUntil = before, until
	}
}

// vote is a peer's reference as it is in use.
type vote struct {
	reference epochRange
	hasQuorum bool
	// referenceBeforePause applies if isWidened.
	referenceBeforePause epochRange
	isWidened            bool
}

// getWeight returns the least number of clocks that the vote stands for.
func (v vote) getWeight() int {
	if v.hasQuorum {
		return quorumSize
	}
	return 1
}

// Estimator holds the newest sample of each peer. A peer is a process: all cell nodes of a wired relay count as one clock,
// and share one Estimator. It is safe for concurrent use, and the zero value is ready for use.
type Estimator struct {
	mutex sync.Mutex
	peers []*peerClock
	// byPeer indexes peers.
	byPeer      map[fleet.StationID]*peerClock
	sampleCount uint64
	// expired keeps the samples that have left peers, since a pause during an outage shows only against them.
	expired     map[fleet.StationID]*peerClock
	maxPeerStep time.Duration
	// pauseShownAt is when a sample last raised pausedTime.
	pauseStart, pauseShownAt time.Duration
	// latestPauseStart is the latest sample before that pause of a peer that shows it. pausedTimeBefore is pausedTime without it.
	latestPauseStart, pausedTimeBefore time.Duration
	// earlierPauses are the proven pauses before that one, oldest first.
	earlierPauses []Pause
	// sharedPauses has, for each peer, those of its pauses that this station has provably shared.
	sharedPauses map[fleet.StationID][]Pause
	// ackedSentAt has the send time of the newest frame that each peer has acknowledged.
	ackedSentAt map[fleet.StationID]time.Duration
	// sampleNeededSince is the time of an open RequestSample or zero, and sampleRequestAt when TakeSampleRequest may next be true.
	sampleNeededSince, sampleRequestAt time.Duration
	// firstEpoch is the origin of Sample.StepMillis.
	firstEpoch, pausedTime, lostTime  time.Duration
	reportedPausedTime, suspectedTime time.Duration
	// changedEpoch, changedPausedTime and changedReference are the own clock, paused time and reference as of changedAt.
	changedAt, changedEpoch, changedPausedTime time.Duration
	changedReference                           epochRange

	// domains is nil except at a wired relay.
	domains *domainState
	// lastEpoch is the own clock at the last MakeSample. Until doubtedUntil, the monotonic clock may have jumped ahead.
	lastEpoch, doubtedUntil time.Duration

	// The fields below cache the samples in use, until validUntil.
	refreshedAt, validUntil time.Duration
	owns, references        rangeSet
	votes                   []vote
	isFresh                 bool
	hasQuorum               bool
}

func (e *Estimator) findPeer(peer fleet.StationID) *peerClock {
	return e.byPeer[peer]
}

// AddSample takes a sample that peer made no earlier than roundTrip before now.
func (e *Estimator) AddSample(now clock.Now, peer fleet.StationID, sample Sample, roundTrip time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isCell := peer.IsCell()
	peer = peer.GetProcess()
	epoch := time.Duration(sample.UnixMillis)*time.Millisecond - now.Mono
	var widening time.Duration
	if e.ackedSentAt[peer] <= e.pauseShownAt {
		widening = e.getLatestPause().Duration // The sample may have waited through the pause, which the own clock has not counted.
	}
	own := epochRange{epoch, epoch + roundTrip + widening}.widen(roundingSlack)
	next := peerClock{
		widening: widening, peer: peer, isCell: isCell, domain: e.getDomain(peer), sentAt: e.ackedSentAt[peer], sampledAt: now.Mono, own: own, hasQuorum: sample.MinOffsetMillis < sample.MaxOffsetMillis,
		reference: epochRange{
			own.low - time.Duration(sample.MaxOffsetMillis)*time.Millisecond,
			own.high - time.Duration(sample.MinOffsetMillis)*time.Millisecond,
		},
	}
	last := e.findPeer(peer)
	if e.sampleCount++; next.sentAt > e.sampleNeededSince {
		e.sampleNeededSince = 0
	}
	baseline := cmp.Or(last, e.expired[peer])
	delete(e.expired, peer)
	step := time.Duration(sample.StepMillis) * time.Millisecond
	e.maxPeerStep = max(e.maxPeerStep, step.Abs())
	lead := epochRange{own.low - step, own.high - step}
	e.compareMonotonicClocks(baseline, &next, lead)
	e.updateLostTime(baseline, &next, lead, time.Duration(sample.PausedMillis-sample.SuspectedMillis)*time.Millisecond)
	e.takeReportedPause(baseline, &next, time.Duration(sample.PausedMillis)*time.Millisecond)
	if last == nil {
		if e.byPeer == nil {
			e.byPeer = map[fleet.StationID]*peerClock{}
		}
		e.byPeer[peer] = new(next)
		e.peers = append(e.peers, e.byPeer[peer])
		e.invalidateCache()
		return
	}
	next.holdIfDelayed(last)
	next.keepReferenceBeforePause(last)
	if last.hasQuorum != next.hasQuorum || last.widenedUntil != next.widenedUntil || last.own.getDistance(next.own) != 0 || last.reference.getDistance(next.reference) != 0 ||
		now.Mono-last.sampledAt > sampleLifetime/2 {
		e.invalidateCache()
	}
	*last = next
}

// HasSampleOf reports whether GetPeerOffset has a sample of peer.
func (e *Estimator) HasSampleOf(peer fleet.StationID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	peer = peer.GetProcess()
	return e.findPeer(peer) != nil
}

// CountSamples returns the number of samples taken so far.
func (e *Estimator) CountSamples() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.sampleCount
}

func (e *Estimator) sortNewestFirst() {
	slices.SortStableFunc(e.peers, func(a, b *peerClock) int { return cmp.Compare(b.sampledAt, a.sampledAt) })
}

func (e *Estimator) invalidateCache() {
	if pauseCount := time.Duration(len(e.peers) / peersPerRefreshPause); pauseCount > 0 {
		e.validUntil = min(e.validUntil, e.refreshedAt+pauseCount*refreshPause)
	} else {
		e.validUntil = 0
	}
}

// refreshCache uses every fresh sample, and as many old ones as a quorum needs. The monotonic clock
// carries an old sample forward, so a step of the wall clock shows at once, even on an idle station.
func (e *Estimator) refreshCache(now time.Duration) {
	if now < e.validUntil {
		return
	}
	e.refreshedAt, e.validUntil, e.isFresh, e.hasQuorum = now, now+cacheTime, false, false
	e.owns.reset()
	e.references.reset()
	e.votes = e.votes[:0]
	if e.domains != nil && e.addDomainVotes(now) {
		e.isFresh, e.hasQuorum = true, true
	} else {
		e.addPeerVotes(now)
	}
	e.owns.sort()
	e.references.sort()
}

func (e *Estimator) addPeerVotes(now time.Duration) {
	e.sortNewestFirst()
	for index := range e.peers {
		c := e.peers[index]
		age := now - c.sampledAt
		if age >= sampleLifetime && index >= quorumSize {
			e.expirePeers(index)
			break
		}
		drift := (age + cacheTime) / driftDivisor
		// Wired relays may share a wrong source of time, and would outvote a station's few other peers. Their references consist of
		// the stations' own clocks, and so feed nothing back.
		if c.isCell && e.domains == nil {
			e.owns.add(c.reference.widen(drift))
		} else {
			e.owns.add(c.own.widen(drift))
		}
		if age < sampleLifetime || !e.hasQuorum {
			e.references.add(c.reference.widen(drift))
			e.votes = append(e.votes, vote{c.reference.widen(drift), c.hasQuorum, c.referenceBeforePause.widen(drift), now < c.widenedUntil})
		}
		e.isFresh = e.isFresh || age < sampleLifetime
		e.hasQuorum = e.hasQuorum || c.hasQuorum || index+1 >= quorumSize
	}
}

func (e *Estimator) expirePeers(firstIndex int) {
	if e.expired == nil {
		e.expired = map[fleet.StationID]*peerClock{}
	}
	for _, c := range e.peers[firstIndex:] {
		e.expired[c.peer] = c
		delete(e.byPeer, c.peer)
	}
	e.peers = e.peers[:firstIndex]
}

// GetOffset compares now.Wall with the peers' clocks. Each peer stands for the reference that it
// reports: a station whose only peer is a relay with a wrong clock must not doubt its own.
func (e *Estimator) GetOffset(now clock.Now) Offset {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.refreshCache(now.Mono)
	if e.references.count() == 0 {
		return Offset{}
	}
	majority, epoch := e.references.getMajority(), getEpoch(now)
	return Offset{Proven: majority.getProvenOffset(epoch), MaxLead: epoch - majority.low, HasSample: true, IsFresh: e.isFresh, HasQuorum: e.hasQuorum}
}

// IsDisputed reports whether some peers prove now.Wall wrong by more than limit, and are not outvoted.
// Offset.Proven needs a majority against the clock, and the lack of one does not show that the clock is right.
func (e *Estimator) IsDisputed(now clock.Now, limit time.Duration) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.refreshCache(now.Mono)
	if e.references.count() == 0 {
		return false
	}
	allowed := epochRange{getEpoch(now), getEpoch(now)}.widen(limit)
	return e.references.lows[e.references.count()-1] > allowed.high && e.isDisputedBy(func(r epochRange) bool { return r.low > allowed.high }) ||
		e.references.highs[0] < allowed.low && e.isDisputedBy(func(r epochRange) bool { return r.high < allowed.low })
}

// IsHiddenByPause reports whether only the peers' pauses make their references wide enough to include now.Wall.
// Either the clock is wrong by more than limit or the station has shared the pause, and the next narrow reference shows which.
func (e *Estimator) IsHiddenByPause(now clock.Now, limit time.Duration) (isHidden bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.refreshCache(now.Mono)
	for _, v := range e.votes {
		if !v.isWidened {
			return false
		}
		isHidden = isHidden || v.referenceBeforePause.getProvenOffset(getEpoch(now)).Abs() > limit
	}
	return isHidden
}

// isDisputedBy weighs the votes that isAgainst selects, of which there is at least one, against those
// that exclude their time. An interval that is wide enough for both times counts for neither.
func (e *Estimator) isDisputedBy(isAgainst func(epochRange) bool) bool {
	opposed, margin, hasQuorum := epochRange{math.MaxInt64, math.MinInt64}, 0, false
	for _, v := range e.votes {
		if isAgainst(v.reference) {
			opposed = epochRange{min(opposed.low, v.reference.low), max(opposed.high, v.reference.high)}
			margin, hasQuorum = margin-v.getWeight(), hasQuorum || v.hasQuorum
		}
	}
	for _, v := range e.votes {
		if v.reference.getDistance(opposed) > 0 {
			margin += v.getWeight()
		}
	}
	// The station's own clock breaks a tie with single clocks. A quorum has already counted it.
	return margin < 0 || margin == 0 && hasQuorum
}

// GetPeerOffset returns the proven part of now.Wall minus peer's clock, or zero with no sample.
func (e *Estimator) GetPeerOffset(now clock.Now, peer fleet.StationID) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	peer = peer.GetProcess()
	if c := e.findPeer(peer); c != nil {
		return c.own.widen((now.Mono - c.sampledAt) / driftDivisor).getProvenOffset(getEpoch(now))
	}
	return 0
}

// GetDistances returns how far peer's clock and peer's reference provably are from this station's reference,
// or zeros without a quorum and a fresh sample. They show two areas that each agree on a different time.
func (e *Estimator) GetDistances(now clock.Now, peer fleet.StationID) (toClock, toReference time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	peer = peer.GetProcess()
	reference, hasQuorum := e.getReference(now)
	if c := e.findPeer(peer); hasQuorum && c != nil && now.Mono-c.sampledAt < sampleLifetime {
		return reference.getDistance(c.own), reference.getDistance(c.reference)
	}
	return 0, 0
}

// GetChangeTime returns when the own clock or reference was last seen to move. Samples made before it are obsolete.
func (e *Estimator) GetChangeTime(now clock.Now) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	epoch := getEpoch(now)
	reference, _ := e.getReference(now)
	// A pause widens the reference, and only the narrow one that follows lets the peers correct their timers and check their clocks.
	narrowing := max(reference.low-e.changedReference.low, e.changedReference.high-reference.high)
	hasReferenceChanged := reference.getDistance(e.changedReference) > minChange || narrowing > minDatingGain
	if (epoch-e.changedEpoch).Abs() > minChange || hasReferenceChanged || e.pausedTime-e.changedPausedTime > minChange {
		e.changedAt, e.changedEpoch, e.changedPausedTime, e.changedReference = now.Mono, epoch, e.pausedTime, reference
	} else if reference.getWidth() < e.changedReference.getWidth() {
		// A wide interval would hide the next movement.
		e.changedReference = reference
	}
	return e.changedAt
}

// getReference uses the own clocks of all peers but wired relays, so that no estimate feeds back into itself.
func (e *Estimator) getReference(now clock.Now) (reference epochRange, hasQuorum bool) {
	e.refreshCache(now.Mono)
	if e.owns.count() < quorumSize {
		return epochRange{}, false
	}
	return e.owns.getMedian(getEpoch(now)), true
}

// MakeSample returns the sample to send at now.
func (e *Estimator) MakeSample(now clock.Now) Sample {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	epoch := getEpoch(now)
	e.firstEpoch = cmp.Or(e.firstEpoch, epoch)
	sample := Sample{
		UnixMillis: now.Wall.UnixMilli(), StepMillis: (epoch - e.firstEpoch).Milliseconds(),
		PausedMillis: e.pausedTime.Milliseconds() + e.suspectedTime.Milliseconds(), SuspectedMillis: e.suspectedTime.Milliseconds(),
	}
	if e.lastEpoch-epoch > minChange {
		e.doubtedUntil = now.Mono + sampleLifetime
	}
	e.lastEpoch = epoch
	if reference, hasQuorum := e.getReference(now); hasQuorum {
		// A step back of the wall clock looks like a jump of the monotonic clock, which would carry the earlier samples
		// too far. Members would take that reference for a pause of theirs, and execute early.
		if now.Mono < e.doubtedUntil {
			reference.low = min(reference.low, epoch)
		}
		sample.MinOffsetMillis, sample.MaxOffsetMillis = (epoch-reference.high).Milliseconds()-1, (epoch-reference.low).Milliseconds()+1
	}
	return sample
}
