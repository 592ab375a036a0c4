package planner

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/planning/admission"
)

const (
	// targetGo is the predicted GO probability of a plan whose rounds or deadline the planner chooses.
	targetGo = 0.995
	// spareTimeGo is the probability up to which spare time buys speed rather than a lower cost.
	spareTimeGo = 0.9995
	// cutoffTargetGo is the probability with which the levels keep to their cutoffs without any slack for stalls.
	cutoffTargetGo = 0.99
	// With that slack they keep to them with stallFreeGo, at a step of at least minStepRatio level times.
	stallFreeGo, minStepRatio = 0.999, 1.03
	// A lossy plan is predicted again if the slowdown rises by minSlowdownRise during its opening call. A smaller rise may be noise.
	minSlowdownRise = 1.15

	// The delays of a cell with less than minSteadyCapacityShare of its nominal capacity may be queues.
	minSteadyCapacityShare = 0.9

	// While a host is busy, its disk is assumed to need no more than idleHostSync without that load.
	idleHostSync = 2 * time.Millisecond

	// minCloseMargin is the least time for saving a NO-GO before the deadline.
	minCloseMargin = 0.1
	// maxCloseMargin keeps an uncertain result close to the deadline. A longer sync is a stall, which a
	// member whose first sync stalled reports as its usual time, and its answer is unsaved.
	maxCloseMargin = 3.0
	// failoverTime covers noticing that a relay is gone, and the takeover of its members.
	failoverTime = 1.5
	// A secondary relay notices the loss of a wired one within wiredDetectionTime.
	wiredDetectionTime = 0.3
	// A level schedule with time to spare gets spareSlack more, which lets it outlast outages of about 2 s.
	spareSlack = 1.0
	// Links that fade also fail for seconds, which the estimates leave out. Such a schedule gets a further fadeSlackRatio
	// times the wait for a fade beyond minFadeWait, and at most maxFadeSlack. Shorter fades are no sign of outages.
	fadeSlackRatio, minFadeWait, maxFadeSlack = 5.3, 0.2, 2.6
	// The share of a level's time that is waits for frames, fades or anomalies changes with the load and the weather. If that is
	// all of it, the cutoffs allow for a mean that is off by volatileError, and levels that vary by volatileDeviation.
	volatileError, volatileDeviation = 0.7, 6
	// With a fixed execution time, the time for the levels grows in steps of earlierStartRatio until the plan reaches min_go.
	earlierStartRatio = 1.1
	// Levels wait for a period only while periodReserveShare of the slack is left.
	periodReserveShare = 0.25
	// An initiator waits lastVoteExchanges exchanges and one stall after vote_by for the last YES.
	lastVoteExchanges = 2
	// fadeMissProbability is that with which a fade outlasts the settle period, or the slack for a stall.
	fadeMissProbability = 0.01

	// A plan with a free deadline or free rounds reserves fastFrameShare of what messages leave of a
	// relay, if every link of the relay were as demanding. With time to spare it takes only spareFrameShare.
	fastFrameShare  = 0.4
	spareFrameShare = 0.2
	// Messages leave the levels at least minFrameShare of a relay.
	minFrameShare = 0.25
	// A decision that expects certainLossCount lost frames loses none less than once in a million times.
	certainLossCount = 14
	// A measured loss below minCertainLoss may be an overflow that the stations caused themselves, and that has ended.
	// A plan relies on it only where the alternative may be a refusal.
	minCertainLoss = 0.01
	// minLossyRate is the bytes per second of a cell below which a few frames fill a queue, so that a loss may
	// be the stations' own doing.
	minLossyRate = 20_000
	// Without loss an interval is at least idleRoundTripShare of the round trip, divided by the share that it
	// reserves. A shorter one gains little time, and leaves its frames no room for other decisions' bits.
	idleRoundTripShare = 0.02
	// Relays lengthen a shorter interval by at most maxRelaxation if the votes come early. Over that range the
	// waits grow at most waitConvexity times faster than at its start.
	maxRelaxation, waitConvexity = 2, 1.2
	// A prediction allows the interval scale to grow by intervalScaleMargin.
	intervalScaleMargin = 1.25
	// ownFrameShare is the most that a single decision may reserve.
	ownFrameShare = 0.7
	// stormMessageShare is the share of messages that a prediction assumes at least, since a storm
	// may begin while the decision runs.
	stormMessageShare = 0.15
	// A relay among local groups has about minPeerCount.
	minPeerCount = 12
	// memberWaitRatio is how much more a level gains from frames to members than from as many between relays. It
	// waits for about two of the former, and half of the members have slack and so cost little.
	memberWaitRatio = 3
	maxRelayFactor  = 6
	// minFrameInterval is the shortest interval that timers keep.
	minFrameInterval = 0.002
	// framesPerRoundTrip is the most that a link sends.
	framesPerRoundTrip = 48

	// towerQueueFrames is the mean queue of a tower whose frames arrive at random and fill admission.SafeFrameShare of it.
	towerQueueFrames = admission.SafeFrameShare / (2 * (1 - admission.SafeFrameShare))
	// offerCreditRepeats is how often an offer is sent when all members of a cell send one at once.
	offerCreditRepeats = 2.0
	// idleMargin covers the differences between the initiator's view of a relay and the relay's own.
	idleMargin = 1.15
	// A plan lets its invitations wait for those of burstOfferCount decisions like it, and with time to
	// spare under loss for up to maxOfferTime.
	burstOfferCount = 3.0
	maxOfferTime    = 1.5
	// With a free deadline the proposal gets at least minFreeProposalTime, as long as an opening call waits.
	// On fast links a relay would otherwise refuse an offer that a short burst or stall has held up.
	minFreeProposalTime = 0.9
	// A guaranteed plan gives queueSlackShare of its slack to that wait, and the rest to a longer interval.
	queueSlackShare = 0.2
	// While its relay is queueing, a free deadline allows a wait as long as itself, and at least
	// minQueueTime. Free rounds give up queueShare of those above the least that the station allows.
	minQueueTime = 10.0
	queueShare   = 0.5
	// A wired route has a third of the deadline of field relays, and must absorb the same burst. With earliest execution
	// the longer deadline costs nothing unless the invitations do wait.
	wiredQueueRatio = 3
	// wakeupTime is what idle modems may add to a proposal: 1.5 s each at the initiator, another relay and its member.
	wakeupTime = 4.5
	// offerTimeShare of a decision's time goes to that wait even if it has none to spare.
	offerTimeShare = 0.015
	// offerStageCount is the number of stations at which an offer waits: the initiator and two relays.
	offerStageCount = 3
	// repeatRoundTrips is about the time until a lost invitation is repeated.
	repeatRoundTrips = 1.5

	// Periods are periodsPerOctave steps of a ladder, so that neighbours choose the same one.
	periodsPerOctave = 8
	// periodAnchor is one step of the ladder. Any value that the encoding holds exactly would do.
	periodAnchor = 0.2847
	// With a given deadline a period exceeds the level time by periodMargin. Each level that misses its
	// period costs frames and syncs of its own until it has caught up.
	periodMargin = 1.12
	// slotIntervalRatio scales the frame interval within a shared period: a relay then sends to its
	// members and to other relays at different times.
	slotIntervalRatio = 0.5
	// maxPeriodRatio is how much slower than necessary a decision runs in order to share frames.
	maxPeriodRatio = 1.7
	// minPeriodRatio is how much faster than it needs to a decision may try to run for that.
	minPeriodRatio = 1.2
	// missedPeriodShare of the periods are left for levels that miss theirs.
	missedPeriodShare = 0.02
	// maxSlottedLoss is the loss up to which a free deadline or free rounds are rounded to a period.
	// Above it time is scarcer than bytes.
	maxSlottedLoss = 0.05
)
