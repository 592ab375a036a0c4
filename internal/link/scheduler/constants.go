package scheduler

import "time"

const (
	// MinIntervalScale is how much faster than reserved a link may send while its bottleneck has spare
	// capacity. Copies closer together than this gain little, and carry fewer values each.
	MinIntervalScale = 0.2
	// A wired relay's spare capacity gives a member at most SpareFramesPerRoundTrip. Four times as many
	// shorten a level by 3%, and cost 16% more bytes.
	SpareFramesPerRoundTrip = 12
	// A link's frames are spacingPerHostDelay times as far apart as a round trip waits for processors. See journal/decisions/saturated-machine.md.
	spacingPerHostDelay = 5
	// CongestedIntervalScale shows a station that is far over its capacity.
	CongestedIntervalScale = 4
	// intervalScaleGain is the exponent by which one control period corrects the interval scale. It is below 1
	// because the peers react a round trip late.
	intervalScaleGain = 0.5
	// A queue of drainTime counts as a utilization that is higher by queueGain times.
	queueGain = 6
	// replySpacingRatio of its interval passes between two replies, so that they still share frames when syncs end one by one.
	replySpacingRatio = 0.25
	// A control period lasts minControlPeriod, or controlPeriodFrames frames on a slow link.
	minControlPeriod    = 100 * time.Millisecond
	controlPeriodFrames = 60

	// assumedQueue is the least queue that a link or tower is assumed to have. The fleet file does
	// not state it.
	assumedQueue = 50 * time.Millisecond
	// queueExponent is -ln of the accepted probability that such a queue overflows, over 2: a queue of
	// k frames at utilization u overflows with a probability of about u^(2k).
	queueExponent = 3.5
	// The usable share of a rate stays within these limits.
	minUsableShare, maxUsableShare = 0.4, 0.96
	// minPacedShare is the least usable share of a link with a single sender.
	minPacedShare = 0.8
	// maxPacingShare of the link's rate is the most that is ever sent, which allows for a slow clock.
	maxPacingShare = 0.99
	// linkBurst is the time on the wire that one wakeup may send at once.
	linkBurst = 2 * time.Millisecond
	// towerBurst is the time on the tower that one relay may fill at once.
	towerBurst = 15 * time.Millisecond

	// minDelaySamples round trips make one measurement of the queue.
	minDelaySamples = 8
	// A decrease of the capacity estimate would empty the queue in drainTime, and is by minDecreaseFactor at most.
	drainTime         = time.Second
	minDecreaseFactor = 0.5
	// In capacityRecoveryTime the estimate grows by the nominal capacity, from the share at which it last saw a queue.
	capacityRecoveryTime = 8 * time.Second
	// A delay that stays the same while the rate falls to responseTestFactor is no queue. A full queue stays the same
	// too, so if frames arrive overflowRatio times less often than usual, the rate must fall to overflowTestFactor.
	responseTestFactor, overflowTestFactor = 0.55, 0.15
	overflowRatio                          = 1.15
	// With a guaranteed decision the first decrease needs a queue of maxJitterDelay, or an overflow: minOverflowCount lost
	// frames beyond overflowLossRatio times the usual ones.
	maxJitterDelay                      = 2 * time.Second
	minOverflowCount, overflowLossRatio = 2, 2
	// It also follows minSmoothCount measurements whose round trips differ by maxSmoothChange of their excess, minRiseCount
	// over which that has risen minRiseRatio times, or another decrease within congestionMemory.
	minSmoothCount, maxSmoothChange = 2, 0.08
	minRiseCount, minRiseRatio      = 3, 2
	congestionMemory                = 30 * time.Second
	// A rise starts with a measurement whose round trips differ by at most maxRiseStartChange of their excess.
	maxRiseStartChange = 0.5
	// One measurement has at most maxRiseStepShare of a rise. More is the onset of jitter, followed by chance.
	maxRiseStepShare = 2.0 / 3
	// A burst would add burstQueue to the queue of a bottleneck that the traffic fills, and has at least minBurstFrames.
	burstQueue     = 80 * time.Millisecond
	minBurstFrames = 16
	// It shows a bottleneck if round trips change by minBurstRiseRatio of that.
	minBurstRiseRatio = 1.0 / 3
	// Above maxBurstShare of a tower's nominal capacity, one relay cannot send enough beyond what the bottleneck carries.
	maxBurstShare = 0.25
	// The next burst waits for burstRetryTime after one without a result, and for congestionMemory after a bottleneck.
	burstRetryTime = 2 * time.Second
	// A burst without a bottleneck clears delays of up to clearedDelayRatio times the tested one for clearedLifetime. For
	// clearedMemory a decrease then waits for the result of another.
	clearedDelayRatio              = 1.5
	clearedLifetime, clearedMemory = 10 * time.Second, time.Minute
	// A station with fewer than minQueuedFrames in a queue gains nothing by sending less.
	minQueuedFrames = 8
	// Below maxLowLoss a run takes barely longer than a loss-free one, so its plan may have no time for a repeat.
	maxLowLoss = 0.1
	// A station without decisions is idle while its messages take less than maxIdleMessageShare of its capacity.
	maxIdleMessageShare = 0.01
	// From saturatedShare of the nominal capacity on, queues are expected.
	saturatedShare = 0.9
	// minRelayedShare of a relay's tower share is its own, whatever bypasses it.
	minRelayedShare = 0.25

	// minPacedControlShare of a ControlBudget goes to requests even while answers exceed the rest.
	minPacedControlShare = 1.0 / 3

	// A copy of a message saves a round trip once in several times, and takes its bytes from the frames of
	// every level. That is a loss once first copies take MaxCopiedMessageShare of the link.
	MaxCopiedMessageShare = 0.08
	// Diagnostic values get maxDiagnosticShare of a station whose utilization is above saturatedShare. Late decisions
	// cause them, so without a limit they would make further decisions late.
	maxDiagnosticShare = 0.05
	// diagnosticBytes is the typical size of such a value in a frame.
	diagnosticBytes = 10
	// meanWindow smooths the messages' share over several control periods.
	meanWindow = time.Second

	// TypicalAssurance is the Demand.Assurance of a level of a dozen members with little time to spare.
	TypicalAssurance = 6
	// barrierWidth is the typical number of values that a level waits for. A copy matters as much as
	// the first until fewer than one of that many values still needs it.
	barrierWidth = 24
	// maxCopySlowdown limits how much further apart the later copies are.
	maxCopySlowdown = 3
	// maxCopyCount bounds the copies of a value between timeouts, under any loss.
	maxCopyCount = 12
	// In fades a value repeats every fadeRepeatFactor of a fade, since most repeats follow a copy that has
	// arrived. Once it is overdue it repeats every overdueRepeatFactor of its interval. Neither is below minFadeRepeat.
	fadeRepeatFactor    = 0.6
	overdueRepeatFactor = 0.5
	minFadeRepeat       = 20 * time.Millisecond
	// maxRepeatsPerFade keeps the frames of a long fade few enough for the transport to remember, and so to count as lost.
	maxRepeatsPerFade = 16
)
