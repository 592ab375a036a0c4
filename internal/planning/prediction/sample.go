package prediction

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

const (
	// A sample runs as many levels as hopBudget allows, within these limits. Levels vary far more in
	// fades, so the budget is then fadeBudgetFactor times as large.
	hopBudget                        = 3000
	fadeBudgetFactor                 = 6
	minSampleLevels, maxSampleLevels = 12, 300
	// A sampled fade lasts at most maxSampledFadeLevels levels on average.
	maxSampledFadeLevels = 4
	// A bound adds the sample's error to every level, so it gets boundBudgetFactor times the budget.
	boundBudgetFactor = 4
	// timeoutHops is about the transport's timeout, in hops of the link.
	timeoutHops = 3
	// minBoundWait is the least part of an interval that a bound allows for a wait for a frame. It covers the
	// frames of other links that go first, and the bytes that other decisions add.
	minBoundWait = 0.3
	// MeanBoundWait is the mean of that wait.
	MeanBoundWait = (minBoundWait + 1) / 2
	// measurementErrorGain is the error of a level time over that of the mean of one crossing.
	measurementErrorGain = 3
	// wiredFrameSpacing is the time between two frames of a link between wired relays, at any load.
	wiredFrameSpacing = 0.002
	// maxSampleCopies ends a hop under total loss.
	maxSampleCopies = 32
)

// Relay is a station that merges levels.
type Relay struct {
	Crossing
	// Interval is the time between its frames to its slowest members, and PeerInterval to other relays.
	Interval, PeerInterval float64
	// PathDelay is added to a hop to another relay, unless the PathDelay of that relay is higher.
	PathDelay float64
	// Process is the wired relay that runs it, or zero for a field relay.
	Process fleet.StationID
}

// Member is one member of a Group.
type Member struct {
	Crossing
	// Relay is an index into Group.Relays. IsRelay means that the member is that station itself.
	Relay   int
	IsRelay bool
	Slack   float64
}

// Group is the stations that one decision's levels pass.
type Group struct {
	Relays  []Relay
	Members []Member
	// Sharing is the number of other decisions on a link.
	Sharing float64
	// With HasRoot the relays exchange their reports through the one with the index Root.
	HasRoot bool
	Root    int
}

// instant is a time, and how much of the chain of events that led to it was waiting for frames.
type instant struct{ at, waiting float64 }

func getLater(a, b instant) instant {
	if b.at > a.at {
		return b
	}
	return a
}

type hopKind uint8

const (
	hopToMember hopKind = iota
	// hopToRelay is a reply, which waits for no interval of its own.
	hopToRelay
	hopToPeer
)

type span struct{ start, end float64 }

// sampledLink is one station's link, with the fades that have been drawn so far.
type sampledLink struct {
	Crossing
	fades []span
	// drawnUntil is the end of the last fade.
	drawnUntil float64
	// spare holds the fades of a second link. In the fade that ends at failoverFadeEnd, frames use it from failoverAt on.
	spare                       *sampledLink
	failoverAt, failoverFadeEnd float64
	// nextLevelAt is the earliest time at which a member's relay may send it another level.
	nextLevelAt float64
}

type sampler struct {
	random     rand.PCG
	redundancy scheduler.Redundancy
	// linkLoss is the loss of one radio link.
	linkLoss float64
	// fade is the mean length of a fade, and gap of the time between two.
	fade, gap float64
	// A value causes ownCopyCount frames, and so does each of sharing other decisions in a round trip.
	ownCopyCount int
	sharing      float64
	// minWait is the least part of an interval that a value waits for its first frame.
	minWait float64
}

func (s *sampler) drawUniform() float64 { return float64(s.random.Uint64()>>11) / (1 << 53) }

func (s *sampler) drawExponential(mean float64) float64 { return -mean * math.Log(1-s.drawUniform()) }

// drawDelay draws a uniform delay with the link's mean and deviation.
func (s *sampler) drawDelay(link *sampledLink) float64 {
	return link.Delay + link.Deviation*2*math.Sqrt(3)*(s.drawUniform()-0.5)
}

// getFadeLeft returns how long the link stays faded after the given time.
func (s *sampler) getFadeLeft(link *sampledLink, at float64) float64 {
	if link.IsWired {
		return 0
	}
	for link.drawnUntil <= at {
		start := link.drawnUntil + s.drawExponential(s.gap)
		link.drawnUntil = start + s.drawExponential(s.fade)
		link.fades = append(link.fades, span{start, link.drawnUntil})
	}
	for _, fade := range link.fades {
		if at < fade.end {
			if at >= fade.start {
				return fade.end - at
			}
			break
		}
	}
	return 0
}

// getBlockedTime is getFadeLeft for a station. With a spare link, the first frame in a fade waits only until overdueAt.
func (s *sampler) getBlockedTime(link *sampledLink, at, overdueAt float64) float64 {
	fadeLeft := s.getFadeLeft(link, at)
	if fadeLeft == 0 || link.spare == nil {
		return fadeLeft
	}
	if at > link.failoverFadeEnd {
		link.failoverAt, link.failoverFadeEnd = overdueAt, at+fadeLeft
	}
	usableAt := max(at, link.failoverAt)
	return min(fadeLeft, usableAt-at+s.getFadeLeft(link.spare, usableAt))
}

// drawCrossing is drawDelay for the link that a station uses at the given time.
func (s *sampler) drawCrossing(link *sampledLink, at float64) float64 {
	if link.spare != nil && s.getFadeLeft(link, at) > 0 {
		return s.drawDelay(link) + link.SpareDelay - link.Delay
	}
	return s.drawDelay(link)
}

// dropFades forgets the fades that have ended before the given time.
func (l *sampledLink) dropFades(before float64) {
	for ; l != nil; l = l.spare {
		for len(l.fades) > 0 && l.fades[0].end < before {
			l.fades = l.fades[:copy(l.fades, l.fades[1:])]
		}
	}
}

// getHopLoss returns the probability that a frame between two links is lost.
func (s *sampler) getHopLoss(from, to *sampledLink) float64 {
	switch {
	case from.IsWired && to.IsWired:
		return 0
	case from.IsWired || to.IsWired:
		return s.linkLoss
	default:
		return s.redundancy.Probability
	}
}

// drawHop returns when a value that is ready at from reaches to. It follows the scheduler's rules.
func (s *sampler) drawHop(ready instant, from, to *sampledLink, interval, slack float64, kind hopKind) instant {
	demand := scheduler.Demand{Interval: clock.FromSeconds(interval + slack)}
	sent, share := ready, interval/(interval+slack)
	wait := func(seconds float64) { sent.at, sent.waiting = sent.at+seconds, sent.waiting+share*seconds }
	if kind != hopToRelay {
		wait(s.minWait*interval + s.drawUniform()*((1-s.minWait)*interval+slack))
	}
	if kind == hopToMember {
		// However fast the member answers, each level needs a frame of its own.
		wait(max(to.nextLevelAt-sent.at, 0))
		to.nextLevelAt = sent.at + interval + slack
	}
	if s.fade > 0 {
		overdueAt := sent.at + timeoutHops*(from.Delay+to.Delay)
		for range maxSampleCopies {
			fadeLeft := max(s.getBlockedTime(from, sent.at, overdueAt), s.getBlockedTime(to, sent.at+from.Delay, overdueAt))
			if fadeLeft == 0 {
				break
			}
			sent.at += fadeLeft
			spacing := min(s.redundancy.GetSpacing(&demand, 1, 1).Seconds(), max(overdueAt-sent.at, s.redundancy.GetOverdueSpacing(&demand, 1, 1).Seconds()))
			wait(s.drawUniform() * spacing)
		}
		return instant{sent.at + s.drawCrossing(from, sent.at) + s.drawCrossing(to, sent.at+from.Delay), sent.waiting}
	}
	// With jitter a later copy may arrive first.
	first, leastDelay := instant{at: math.Inf(1)}, from.Delay+to.Delay-from.Deviation-to.Deviation
	for copyCount := 1; sent.at+leastDelay < first.at; copyCount++ {
		if s.drawUniform() >= s.getHopLoss(from, to) || copyCount == maxSampleCopies {
			if at := sent.at + s.drawDelay(from) + s.drawDelay(to); at < first.at {
				first = instant{at, sent.waiting}
			}
		}
		if s.minWait > 0 {
			break // A bound counts on no second copy.
		}
		wait(interval + slack)
		if copyCount >= s.ownCopyCount && !math.IsInf(first.at, 1) {
			// From here on only the frames of other decisions could overtake the copy that is on its way.
			sent.at += max(2*(from.Delay+to.Delay)/(1+s.sharing*float64(s.ownCopyCount))-interval-slack, 0)
		}
	}
	return first
}

// drawReport returns when a report that is ready at the relay sender reaches the relay receiver.
func (g *Group) drawReport(s *sampler, links []sampledLink, ready instant, sender, receiver int) instant {
	if from, to := g.Relays[sender].Process, g.Relays[receiver].Process; from != 0 && to != 0 {
		ready.at += s.drawUniform() * wiredFrameSpacing
		if from != to {
			ready.at += s.drawDelay(&links[sender]) + s.drawDelay(&links[receiver]) + max(g.Relays[sender].PathDelay, g.Relays[receiver].PathDelay)
		}
		return ready
	}
	ready.at += max(g.Relays[sender].PathDelay, g.Relays[receiver].PathDelay)
	return s.drawHop(ready, &links[sender], &links[receiver], max(g.Relays[sender].PeerInterval, g.Relays[receiver].PeerInterval), 0, hopToPeer)
}

// exchangeReports sets when each relay creates the next level, from when each has collected the last.
func (g *Group) exchangeReports(s *sampler, links []sampledLink, collected, created []instant) {
	if g.HasRoot {
		g.exchangeThroughRoot(s, links, collected, created)
		return
	}
	for receiver := range g.Relays {
		created[receiver] = collected[receiver]
		for sender := range g.Relays {
			if sender != receiver {
				created[receiver] = getLater(created[receiver], g.drawReport(s, links, collected[sender], sender, receiver))
			}
		}
	}
}

// exchangeThroughRoot is exchangeReports for a group with a root, which tells each relay when all others have reported.
func (g *Group) exchangeThroughRoot(s *sampler, links []sampledLink, collected, created []instant) {
	last, secondLast, lastSender := collected[g.Root], collected[g.Root], g.Root
	for sender := range g.Relays {
		if sender == g.Root {
			continue
		}
		if at := g.drawReport(s, links, collected[sender], sender, g.Root); at.at > last.at {
			last, secondLast, lastSender = at, last, sender
		} else {
			secondLast = getLater(secondLast, at)
		}
	}
	for receiver := range g.Relays {
		switch receiver {
		case g.Root:
			created[receiver] = last
		case lastSender:
			created[receiver] = getLater(collected[receiver], g.drawReport(s, links, secondLast, g.Root, receiver))
		default:
			created[receiver] = g.drawReport(s, links, last, g.Root, receiver)
		}
	}
}

// Sample runs the group's levels with random delays and losses. The same input gives the same result.
func (g *Group) Sample(loss scheduler.Loss) LevelTime {
	// Long fades are too rare for a sample. Shorter ones at the same loss give the same mean, and a variance in proportion.
	sampled := loss
	sampled.Fade = min(loss.Fade, clock.FromSeconds(maxSampledFadeLevels*g.GetPathTime()))
	levelTime := g.sample(sampled, 0)
	if sampled.Fade < loss.Fade && g.hasOnlySpareLinks() {
		// However long a fade is, it costs one timeout, unless the other link fades too. That lasts half as long.
		linkLoss, stationCount := loss.Probability/2, float64(len(g.Members)+len(g.Relays))
		levelTime.RareStall = loss.Fade.Seconds() / 2
		levelTime.RareStallProbability = stationCount * linkLoss * linkLoss * levelTime.Mean / levelTime.RareStall
		loss = sampled
	}
	if sampled.Fade < loss.Fade {
		levelTime.Deviation *= math.Sqrt(float64(loss.Fade) / float64(sampled.Fade))
	}
	// A run meets so many fades of the sampled length that their sum is normal.
	levelTime.Stall = (loss.Fade - sampled.Fade).Seconds()
	relativeError := math.Hypot(modelError, fadeModelError*math.Sqrt(loss.Fade.Seconds())*min(levelTime.Deviation/levelTime.Mean*4, 1))
	levelTime.Error = math.Hypot(levelTime.Error, relativeError*levelTime.Mean)
	return levelTime
}

// hasOnlySpareLinks reports whether no station of the group depends on a single radio link.
func (g *Group) hasOnlySpareLinks() bool {
	isSingle := func(c Crossing) bool { return !c.IsWired && c.SpareDelay == 0 }
	return !slices.ContainsFunc(g.Members, func(m Member) bool { return isSingle(m.Crossing) }) &&
		!slices.ContainsFunc(g.Relays, func(r Relay) bool { return isSingle(r.Crossing) })
}

// SampleLossFree is Sample for a bound: nothing is lost, and the relays are as full as they may be.
func (g *Group) SampleLossFree() LevelTime {
	return g.sample(scheduler.Loss{}, minBoundWait)
}

// GetPathTime returns the mean delays and sync on the longest path of one level, without waits for frames.
func (g *Group) GetPathTime() float64 {
	var longest float64
	for _, member := range g.Members {
		path, relay := member.Sync, g.Relays[member.Relay].Delay
		if !member.IsRelay {
			path += 2 * (relay + member.Delay)
		}
		longest = max(longest, path)
		for index, other := range g.Relays {
			if index != member.Relay {
				longest = max(longest, path+relay+other.Delay+max(g.Relays[member.Relay].PathDelay, other.PathDelay))
			}
		}
	}
	return longest
}

// getMeasurementError returns the standard error that the measurements of the links leave in a level's time.
func (g *Group) getMeasurementError() float64 {
	var relayError, memberError float64
	for _, relay := range g.Relays {
		relayError = max(relayError, relay.Deviation*relay.Error)
	}
	for _, member := range g.Members {
		memberError = max(memberError, member.Deviation*member.Error)
	}
	// A level has up to a round trip and a half, whose mean and whose deviation are both uncertain.
	return measurementErrorGain * math.Hypot(relayError, memberError)
}

func (g *Group) sample(loss scheduler.Loss, minWait float64) LevelTime {
	s := sampler{random: *rand.NewPCG(1, uint64(len(g.Members))), redundancy: scheduler.NewRedundancy(loss), minWait: minWait}
	for s.sharing = g.Sharing; s.redundancy.NeedsCopy(&scheduler.Demand{Assurance: scheduler.TypicalAssurance}, s.ownCopyCount, false); {
		s.ownCopyCount++
	}
	budget := hopBudget
	if minWait > 0 {
		budget *= boundBudgetFactor
	}
	s.linkLoss = 1 - math.Sqrt(1-min(loss.Probability, 0.9))
	if loss.Fade > 0 && s.linkLoss > 0 {
		s.fade, budget = loss.Fade.Seconds(), budget*fadeBudgetFactor
		s.gap = s.fade * (1 - s.linkLoss) / s.linkLoss
	}
	relayCount := len(g.Relays)
	links := make([]sampledLink, relayCount+len(g.Members))
	for index, relay := range g.Relays {
		links[index].Crossing = relay.Crossing
	}
	for index, member := range g.Members {
		links[relayCount+index].Crossing = member.Crossing
	}
	for index := range links {
		if s.fade > 0 && links[index].SpareDelay > 0 {
			links[index].spare = &sampledLink{}
		}
	}
	reportCount := relayCount * (relayCount - 1)
	if g.HasRoot {
		reportCount = 2 * (relayCount - 1)
	}
	levelCount := min(max(budget/(2*len(g.Members)+reportCount), minSampleLevels), maxSampleLevels)
	created, collected := make([]instant, relayCount), make([]instant, relayCount)
	var previous, start instant
	var sumOfSquares float64
	// The first level is left out: all relays start it at once, which later levels do not.
	for level := -1; level < levelCount; level++ {
		copy(collected, created)
		for index := range g.Members {
			member := &g.Members[index]
			relay, at := &links[member.Relay], created[member.Relay]
			interval, link := g.Relays[member.Relay].Interval, &links[relayCount+index]
			if !member.IsRelay {
				at = s.drawHop(at, relay, link, interval, member.Slack, hopToMember)
			}
			at.at += member.Sync * (1 + 2*s.drawUniform()*syncVariation)
			if !member.IsRelay {
				at = s.drawHop(at, link, relay, interval, member.Slack, hopToRelay)
			}
			collected[member.Relay] = getLater(collected[member.Relay], at)
		}
		g.exchangeReports(&s, links, collected, created)
		var mean instant
		earliest := math.Inf(1)
		for _, at := range created {
			earliest = min(earliest, at.at)
			mean.at, mean.waiting = mean.at+at.at/float64(relayCount), mean.waiting+at.waiting/float64(relayCount)
		}
		for index := range links {
			links[index].dropFades(earliest)
		}
		if level < 0 {
			start = mean
		} else {
			sumOfSquares += (mean.at - previous.at) * (mean.at - previous.at)
		}
		previous = mean
	}
	count := float64(levelCount)
	mean := (previous.at - start.at) / count
	deviation := math.Sqrt(max(sumOfSquares/count-mean*mean, 0))
	return LevelTime{Mean: mean, Deviation: deviation, Waiting: min(max((previous.waiting-start.waiting)/count, 0), mean), Error: math.Hypot(deviation/math.Sqrt(count), g.getMeasurementError())}
}
