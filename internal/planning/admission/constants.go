package admission

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/link/wire"
)

const (
	// ControlShare of a bottleneck is never reserved for decisions. Control messages keep to it while the ledger has no capacity to spare.
	ControlShare = 0.05
	maxShare     = 1 - ControlShare
	// MaxFrameShare is the part of it that levels may take, so that offers always move.
	MaxFrameShare = 0.85
	// Without a guarantee the levels keep at most maxLossyFrameShare from messages. Fewer decisions would barely speed
	// them up, since they share frames, and the prediction refuses once they are too slow.
	maxLossyFrameShare = 0.45
	// Stars may take maxStarShare of a tower share, or maxGuaranteedStarShare if the newest is guaranteed, and may fill it
	// to maxTowerShare with the relay's own traffic.
	maxStarShare, maxGuaranteedStarShare, maxTowerShare = 0.55, 0.45, 0.9
	// maxStreams is the most decisions on a link. Those beyond wire.MaxSlots send each level in full.
	maxStreams = 2 * wire.MaxSlots
	// guaranteedMessageShare of what the levels leave is promised to offers. The rest covers the offers
	// that are refused, which no reservation holds.
	guaranteedMessageShare = 0.85
	// idleFramesPerLevel covers the acknowledgements and messages of a link that is often idle.
	idleFramesPerLevel = 2
	// rateSteps is the resolution of reserved frame rates, which costs 2% on average.
	rateSteps = 16
	// minRate is above the rounding error of a sum of rates whose terms have all been credited.
	minRate = 1e-6
	// SafeFrameShare is how much of a bottleneck guaranteed levels may fill when they run ahead.
	SafeFrameShare = 0.7
	// extraFrameCount is the frames of one decision on one link that its reserved interval does not
	// cover: for the offer's answer, the result and the confirmation.
	extraFrameCount = 3.0
	// bytesPerRoundTrip is the messages that one link carries in a round trip at any rate: 24 frames, with
	// room for values.
	bytesPerRoundTrip = 24 * 300.0
	// streamBytes is what one decision adds to each frame of its link: a bit, and the unused slots
	// between decisions.
	streamBytes = 1.0 / 6
	// maxGrowthWait is the part of an interval by which those bytes may delay a frame. It is what a plan
	// allows beyond the mean wait.
	maxGrowthWait = 0.3
	// A relay refuses while its offers need more than maxOfferWait seconds, which is half of what an opening
	// call waits. On a slow relay that wait is longer, and allows for minOfferBacklogBytes.
	maxOfferWait         = 0.45
	minOfferBacklogBytes = 2500.0
	// maxDispatchLag is how much of the lateness of its timer the queue makes up for.
	maxDispatchLag = 50 * time.Millisecond
	// shareWindow is the time over which the messages' share is averaged.
	shareWindow = 2 * time.Second
	// backlogWindow turns waiting messages into demand, which reacts to a surge before the average does.
	backlogWindow = 1500 * time.Millisecond
	// The busy share rises from 0 to 1 as the messages' use of their capacity goes from busyLoadStart to
	// busyLoadEnd. Initiators then refuse that share of requests, before a relay has to.
	busyLoadStart, busyLoadEnd = 0.85, 1.1
	// It also rises as waiting invitations go from needing busyWaitStart of their time to busyWaitEnd. A wide
	// ramp settles, where a narrow one oscillates and leaves the refusals to the relays.
	busyWaitStart, busyWaitEnd = 0.1, 0.7
	// That time is the last waitHorizon or the last tenth of their allowance, whichever is longer.
	waitHorizon = 1500 * time.Millisecond
	// repeatRoundTrips is about the time until a lost message is repeated.
	repeatRoundTrips = 2
	// Plans allow for a queue once the messages use queueingStart of their capacity, or a decision
	// queueingWaitRatio of its time.
	queueingEnd       = 0.4
	queueingStart     = 0.6
	queueingWaitRatio = 0.4

	// An opening call waits minAnswerTime for the route, or on slow links for answerHopCount hops of a full
	// datagram: to the initiator's relay, to the others, back, and half a hop for the waits.
	minAnswerTime  = 900 * time.Millisecond
	answerHopCount = 4.5
	// Each of the 8 crossings is allowed answerDeviations of its jitter, which is 4 deviations of their sum.
	answerDeviations = 1.4
	// The first measurement meets the queue of the handshakes. That is taken to be startQueueBytes at the
	// tower, and any jitter above maxJitterRatio of a link's delay.
	startQueueBytes = 1500
	maxJitterRatio  = 3
	// The delays of a cell with less than minUncongestedShare of its nominal capacity are queues.
	minUncongestedShare = 0.9
	// The estimate of a slow member's delay varies by up to unannouncedShare of itself before initiators are told.
	unannouncedShare = 0.13
	// A relay with at least minHeadroomDecisions keeps minHeadroom of each limit for urgent requests, and
	// urgentHeadroom for urgentLifetime after it has seen one. With fewer decisions that is less than one.
	minHeadroomDecisions        = 10
	minHeadroom, urgentHeadroom = 0.02, 0.15
	urgentLifetime              = time.Minute
	// busyShareCacheTime keeps the loop over the queue off the path of each frame.
	busyShareCacheTime = 50 * time.Millisecond

	// offerCreditTime of a relay's capacity may be in unconfirmed offers from one initiator. Refused offers
	// keep counting against it, and are refunded at a rate of offerCreditShare of the capacity for the whole cell.
	offerCreditTime  = 250 * time.Millisecond
	offerCreditShare = 0.1
	// The offer credits of a cell add up to offerCreditOverbooking times that, since few stations open in bursts at once.
	offerCreditOverbooking = 4
	// In a surge all do, and their repeated offers could hold a guaranteed level up beyond its slack. So queueingWithheldShare
	// of each is withheld while the relay is queueing. From maxGuaranteeLoss on, few plans are guaranteed.
	queueingWithheldShare, maxGuaranteeLoss = 0.5, 0.05
	// peerQueueTime is the traffic that the link of another relay is assumed to queue.
	peerQueueTime = 50 * time.Millisecond
)
