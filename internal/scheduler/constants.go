package scheduler

import "time"

const (
	// minStretch is how much faster than reserved a link may send while its bottleneck has spare
	// capacity. Copies closer together than this gain little, and carry fewer values each.
	minStretch = 0.2
	// maxStretch bounds the slowdown of an overbooked bottleneck, so that recovery from it is quick.
	maxStretch = 16
	// stretchGain is the exponent by which one control period corrects the stretch. It is below 1
	// because the peers react a round trip late.
	stretchGain = 0.5
	// backlogOverload is the utilization that a saturated uplink counts as. Its meter cannot read
	// more than the link's rate, however large the demand is.
	backlogOverload = 1.15
	// backlogFlowCount flows that wait for the budget show that the uplink is saturated.
	backlogFlowCount = 4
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

	// The capacity estimate falls by healthDecrease in each control period in which more than
	// queuedShareLimit of the round trips met a queue, and else recovers by healthIncrease. Most round
	// trips meet a queue only if it is at the station's own link or tower.
	queuedShareLimit = 0.6
	healthDecrease   = 0.92
	healthIncrease   = 0.01
	minHealth        = 0.25
	minQueueSamples  = 4
	// From queueingUtilization of the nominal capacity on, queues are expected.
	queueingUtilization = 0.9

	// A copy of a message saves a round trip once in several times, and takes its bytes from the frames of
	// every level. That is a loss once first copies take maxCopiedMessageShare of the link.
	maxCopiedMessageShare = 0.08
	// From surgeMessageShare on, offers are what makes the levels late.
	surgeMessageShare = 0.15
	// spareTowerShare of a tower's unused rate counts as spare. The rest absorbs bursts that no scheduler sees.
	spareTowerShare = 0.75
	// meanWindow smooths that share and the tower's load over several control periods.
	meanWindow = time.Second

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
)
