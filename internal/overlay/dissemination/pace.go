package dissemination

import (
	"cmp"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

const (
	// catchUpShare of the time by which a period exceeds a level is counted on for catching up. The rest
	// covers an error in the planned level time.
	catchUpShare = 0.7
	// periodIntervalRatio shortens the spacing of copies, so that a level with a lost frame still makes its period.
	periodIntervalRatio = 0.5
	// With a fixed execution time, a decision that is ahead by aheadRatio gains nothing from speed, and saves bytes.
	aheadRatio = 1.15
	// reportLead of a timeout before the next period, a relay sends the reports that have waited for each other.
	reportLead = 0.6
	// relaxedLinger lets the values that no level waits for share frames, also where capacity is spare.
	relaxedLinger = 150 * time.Millisecond
)

// pacer turns a decision's plan and progress into demands on the scheduler. It reads only times and
// the current level, which do not depend on the threshold.
type pacer struct {
	wire.Pace
	rounds, memberCount int
	// These are on the monotonic clock.
	createdAt, voteBy, commitAt, settleAt, executeAt time.Duration
	schedule                                         protocol.Schedule
	// nextReleaseAt is the earliest time of the next level of a star.
	nextReleaseAt time.Duration
	// assurance is for level, the current one.
	level     protocol.Level
	assurance float32
	// isAhead means that the remaining levels have aheadRatio times their planned time.
	isAhead bool
	// isBehind means that the last levels meet their cutoff only with shorter intervals.
	isBehind bool
}

func (p *pacer) setSpec(spec *decision.Spec, createdAt time.Duration) {
	p.rounds, p.memberCount, p.createdAt = spec.Rounds, len(spec.Members), createdAt
	p.voteBy, p.schedule = createdAt+spec.VoteBy, spec.GetSchedule(0)
	p.commitAt, p.settleAt, p.executeAt = createdAt+spec.CommitAt, createdAt+spec.SettleAt, createdAt+spec.Deadline
}

// learnFirstCutoff ignores zero, which stands for a first cutoff that the sender does not know.
func (p *pacer) learnFirstCutoff(firstCutoff time.Duration) {
	p.schedule.First = cmp.Or(p.schedule.First, firstCutoff)
}

func (p *pacer) getCutoff(level protocol.Level) time.Duration {
	return p.createdAt + p.schedule.GetCutoff(level)
}

// setLevel takes in that level has started.
func (p *pacer) setLevel(now time.Duration, level protocol.Level) {
	p.level = level
	available := (p.getCutoff(protocol.Level(p.rounds+1)) - max(now, p.commitAt)).Seconds() / float64(max(p.rounds+1-int(level), 1))
	if p.schedule.Span > 0 {
		available = min(available, p.schedule.Span.Seconds()/float64(p.rounds))
	}
	planned, fixed := p.LevelTime.Seconds(), min(p.FixedTime, p.LevelTime-time.Millisecond).Seconds()
	p.isAhead = p.IsLossy && p.schedule.Span == 0 && available > aheadRatio*planned
	p.isBehind = p.IsLossy && float64(level) >= (1-wire.CatchUpRoundShare)*float64(p.rounds) &&
		p.needsLevelTime(now, clock.FromSeconds(fixed+wire.CatchUpIntervalRatio*(planned-fixed)))
	spareShare := min(max(min(available, max(planned, p.Period.Seconds()))/(fixedTimeMargin*fixed)-1, minSpareShare), 1)
	p.assurance = float32(math.Log(float64(edgesPerMember*max(p.memberCount, 1)) / spareShare))
}

// needsLevelTime reports whether the last level meets its cutoff only if levels take levelTime, from the
// next level on. It depends on the current level and the time, never on the threshold.
func (p *pacer) needsLevelTime(now, levelTime time.Duration) bool {
	remainingCount := time.Duration(p.rounds - int(p.level))
	return remainingCount > 0 && p.getCutoff(protocol.Level(p.rounds))-now < remainingCount*levelTime+p.LevelTime
}

// getPeriod returns the expected time from one level to the next.
func (p *pacer) getPeriod() time.Duration { return max(p.LevelTime, p.Period) }

// getCatchUpTime returns the time per level that a decision counts on once it leaves its periods. Most
// decisions reach their threshold before they have to, so catching up late is much cheaper than at once.
func (p *pacer) getCatchUpTime() time.Duration {
	return p.getPeriod() - clock.Scale(p.getPeriod()-p.LevelTime, catchUpShare)
}

// getLevelDemand returns the demand of a level, on a link whose interval is factor times the plan's.
func (p *pacer) getLevelDemand(factor float64, slack time.Duration) scheduler.Demand {
	demand := scheduler.Demand{Interval: clock.Scale(cmp.Or(p.AreaInterval, p.Interval), factor), Slack: slack, AckDelay: p.getPeriod(), Assurance: p.assurance, HasSpareTime: p.isAhead}
	switch {
	case p.Hub != 0:
		if p.HubLevel == 1 && p.level <= 1 {
			// Only these levels take the route, so their timeouts do not add up.
			demand.Assurance = min(demand.Assurance, relaxedAssurance)
		}
	case p.isBehind:
		demand.Interval, demand.Slack = clock.Scale(demand.Interval, wire.CatchUpIntervalRatio), clock.Scale(slack, wire.CatchUpIntervalRatio)
	case p.Period > 0 && p.IsLossy:
		// Within a period a relay sends to its members and to other relays at different times.
		demand.Interval, demand.Slack = clock.Scale(demand.Interval, periodIntervalRatio), clock.Scale(slack, periodIntervalRatio)
	}
	return demand
}

// relaxInterval spreads the time that is left over at level across the remaining ones, and returns the
// factor by which that lets the interval grow. A plan allows for slow votes, which few decisions have.
func (p *pacer) relaxInterval(now time.Duration, level protocol.Level) (factor float64) {
	if p.Hub != 0 || p.AreaInterval >= p.Interval {
		return 1
	}
	levelCount := time.Duration(max(p.rounds-int(level), 1))
	// The cutoffs are concave, so the next and the last one decide.
	available := min(p.getCutoff(level+1)-now-p.Reserve, (p.getCutoff(protocol.Level(p.rounds))-now-p.Reserve)/levelCount)
	factor = min(max(1+float64(available-p.LevelTime)/float64(max(p.WaitTime, 1)), 1), float64(p.Interval)/float64(p.AreaInterval))
	p.AreaInterval, p.LevelTime = clock.Scale(p.AreaInterval, factor), p.LevelTime+clock.Scale(p.WaitTime, factor-1)
	return factor
}

// hasSpareTime reports whether the levels start late enough for a message to wait for a timeout.
func (p *pacer) hasSpareTime() bool { return p.commitAt-p.createdAt > 4*p.LevelTime }

// getVoteDemand returns the demand of a value that says that its scope has voted. The levels wait for it, unless
// commit_at is far off.
func (p *pacer) getVoteDemand(now time.Duration, factor float64, slack time.Duration) scheduler.Demand {
	if p.commitAt-now > 4*p.LevelTime+2*partialReportDelay {
		return p.getRelaxedDemand(now)
	}
	return p.getLevelDemand(factor, slack)
}

// getAttemptTimeout returns how long a helper gets before the next one tries.
func (p *pacer) getAttemptTimeout() time.Duration {
	return max(minAttemptTimeout, attemptLevels*p.LevelTime)
}

// isLate reports whether an offer that starts only now has been held up by more than one failover.
func (p *pacer) isLate(now time.Duration) bool {
	return now > p.createdAt+p.OfferTime+lateOfferLevels*p.LevelTime
}

// getStartDemand returns the demand of an offer, or of a value on the way to the first level.
func (p *pacer) getStartDemand(factor float64, slack time.Duration) scheduler.Demand {
	demand := p.getLevelDemand(factor, slack)
	demand.AckDelay, demand.Assurance = 0, float32(math.Log(float64(max(p.memberCount, 1)))+urgentMessageAssurance)
	if p.hasSpareTime() {
		demand.Assurance = 0
	}
	return demand
}

// limitForCaller shortens the wait of a value without which a guaranteed decision is refused.
func (p *pacer) limitForCaller(demand scheduler.Demand) scheduler.Demand {
	if !p.IsLossy {
		demand.Interval = min(demand.Interval, callerInterval)
	}
	return demand
}

// getRelaxedDemand returns the demand of a value that no level waits for.
func (p *pacer) getRelaxedDemand(now time.Duration) scheduler.Demand {
	return scheduler.Demand{
		DueAt: now + min(p.getPeriod(), partialReportDelay)/4, Interval: max(relaxedInterval, 2*p.Interval), Linger: relaxedLinger,
		AckDelay: min(p.getPeriod(), partialReportDelay/2), Assurance: relaxedAssurance,
	}
}

// getDueAt returns the latest release of level that leaves Reserve before every later cutoff. The cutoffs
// are concave, so the next and the last one decide.
func (p *pacer) getDueAt(level protocol.Level) time.Duration {
	last := protocol.Level(p.rounds + 1)
	return min(p.getCutoff(level+1)-p.getPeriod(), p.getCutoff(last)-time.Duration(last-level)*p.getCatchUpTime()) - p.Reserve
}

// takeReleaseTime returns when a relay passes on a level that it has created now: at the next multiple
// of the period, so that it shares frames and syncs with other decisions, unless it is behind schedule.
// origin is the monotonic time of the Unix epoch.
func (p *pacer) takeReleaseTime(now, origin time.Duration, level protocol.Level) (releaseAt time.Duration, isShared bool) {
	if p.Period == 0 {
		return now, false
	}
	if p.Hub != 0 {
		return p.takeHubReleaseTime(now), false
	}
	releaseAt = now + p.Period - 1 - (now-origin+p.Period-1)%p.Period
	if releaseAt > p.getDueAt(level) {
		return now, false
	}
	return releaseAt, true
}
