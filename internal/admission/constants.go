package admission

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// maxShare of a bottleneck can be reserved. The rest carries keepalives and control messages.
	maxShare = 0.95
	// MaxFrameShare is the part of it that levels may take, so that offers always move.
	MaxFrameShare = 0.85
	// Under loss, levels may reserve up to maxOverbooking, and give way to offers down to maxYieldedShare. While they
	// are faster than planned that falls to minYieldedShare, which the frames of the offers and votes need themselves.
	maxOverbooking                   = 1.4
	minYieldedShare, maxYieldedShare = 0.15, 0.42
	// yieldGain is the exponent by which one sample of the stretch corrects that share.
	yieldGain = 0.3
	// A link then carries up to maxYieldingStreams decisions. Those beyond wire.MaxSlots send each level in full,
	// but about half of a link's decisions hold no slot, because their levels have not started.
	maxYieldingStreams = 2 * wire.MaxSlots
	// guaranteedMessageShare of what the levels leave is promised to offers. The rest covers the offers
	// that are refused, which no reservation holds.
	guaranteedMessageShare = 0.85
	// areaHeadroom is about the ratio of a decision's frames on the area route to those that a star or a
	// flood reserves there for its votes and results.
	areaHeadroom = 3.0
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
	// maxTurnLag is how much of the lateness of its timer the queue makes up for.
	maxTurnLag = 50 * time.Millisecond
	// shareWindow is the time over which the messages' share is averaged.
	shareWindow = 2 * time.Second
	// backlogWindow turns waiting messages into demand, which reacts to a surge before the average does.
	backlogWindow = 1500 * time.Millisecond
	// The pressure rises from 0 to 1 as the messages' use of their capacity goes from pressureStart to
	// pressureEnd. Initiators then refuse that share of requests, before a relay has to.
	pressureStart, pressureEnd = 0.85, 1.1
	// It also rises as the queue of invitations goes from needing fullnessStart of its share to all of it.
	fullnessStart = 0.85
	// Plans allow for a queue once the messages use queueingStart of their capacity, or a decision
	// queueingFullness of its time.
	queueingStart    = 0.6
	queueingFullness = 0.4

	// leaseTime of a relay's capacity may be in unconfirmed offers from one initiator. Refused offers
	// keep counting against it, and are forgiven at a rate of leaseShare of the capacity for the whole cell.
	leaseTime  = 250 * time.Millisecond
	leaseShare = 0.1
	// The leases of a cell add up to leaseOverbooking times that, since few stations open in bursts at once.
	leaseOverbooking = 4
)
