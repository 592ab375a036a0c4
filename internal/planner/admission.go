package planner

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// Between these utilizations a falling share of decisions is admitted. A ramp, unlike a switch,
	// does not oscillate with the delay of the relay's advert.
	shedStart = 0.9
	shedEnd   = 1.2
	// offerBytesPerMember is what opening a decision costs its initiator's relay, with repeats.
	offerBytesPerMember = 120

	// offerCopies and bytesPerEntry were fitted to the payload that relays send under overload.
	offerCopies   = 1.4
	bytesPerEntry = 1.7
	// burstAllowance is how far reservations may exceed their lasting limit for a moment.
	burstAllowance = 1.25

	// Reservations may take between these shares of a relay's capacity, falling by latenessGain
	// for each unit of lateness above latenessLimit.
	minPayloadShare = 0.45
	maxPayloadShare = 0.75
	latenessLimit   = 0.95
	latenessGain    = 8
	// promisedMargin covers the overshoot when a surge begins. With loss nothing is promised, and
	// the share grows by lossAllowance for each unit of loss.
	promisedMargin = 0.65
	lossAllowance  = 3.2
	// A decision shorter than shortDecisionTime recovers from a delay only by exceeding its planned
	// frame rate. Without loss it reserves up to shortDecisionGain times that rate in addition.
	shortDecisionTime = 10 * time.Second
	shortDecisionGain = 1.2
	// maxMeasuredShare limits the payload that is actually sent, which includes long decisions.
	maxMeasuredShare = 0.85

	// An offer older than reserveMaxAge was held up by an outage. It is a backlog, not a sign of load.
	reserveMaxAge  = 2 * time.Second
	reserveHorizon = 15 * time.Second

	// One station may open as much as ownTowerShares stations' shares of its tower carry.
	ownTowerShares = 10

	busyRetryAfter = time.Second
)

// getGroupWeight returns a decision's weight in a relay's means. Large groups fall behind first, so
// they count for more.
func getGroupWeight(spec *decision.Spec) float64 {
	return math.Pow(float64(len(spec.Members))/protocol.MaxMembers, 2)
}

// NoteLevelTime takes in how long a level of a relayed decision took.
func (p *Planner) NoteLevelTime(spec *decision.Spec, elapsed time.Duration) {
	// The cap keeps a stall that is due to one member from looking like a lack of capacity.
	weight := getGroupWeight(spec) / 64
	p.lateness += weight * (min(float64(elapsed)/float64(max(spec.LevelTime, 1)), 2) - p.lateness)
}

// Reserve charges this relay for the payload that a decision will cost it: the offers and the levels
// of memberCount members and of the route's other relays.
func (p *Planner) Reserve(now clock.Now, offer *wire.Offer, memberCount int, age time.Duration) {
	if age > reserveMaxAge || memberCount == 0 {
		return
	}
	spec, peerCount := &offer.Spec, len(offer.Route)-1
	specBytes := len(spec.ID) + len(spec.AppendBody(nil))
	offerBytes := (memberCount+1)*specBytes + (memberCount+len(spec.Members))*len(wire.Seal{}) + peerCount*len(spec.ID)
	// On average a decision stops halfway. The levels of a long one show in the measured payload instead.
	levelCount := min(spec.Rounds/2, int(reserveHorizon/max(spec.LevelTime, 1)))
	entryCount := (memberCount + peerCount) * levelCount * min(link.GetCopyCount(p.advert.Loss), 3)
	cost := offerCopies*float64(offerBytes) + bytesPerEntry*float64(entryCount)
	p.reservedBytes.Add(now.Mono, cost)
	// The harmonic mean follows the decisions that need frames most often.
	weight := getGroupWeight(spec)
	p.offerWeight.Add(now.Mono, weight)
	frameRate := 1 / max(spec.FrameInterval, link.MinInterval).Seconds()
	if isLossFree(p.advert) {
		frameRate *= 1 + shortDecisionGain*max(1-float64(spec.SettleAt)/float64(shortDecisionTime), 0)
	}
	p.frameDemand.Add(now.Mono, weight*frameRate)
	p.recentReservedBytes.Add(now.Mono, cost)
}

// getOwnUtilization returns the share in use of what payload may take of capacity, in bytes per
// second. Only payload counts, because frame overhead yields to a longer interval. Reservations may
// take most of the capacity while levels keep their planned pace. When levels fall behind they get
// less, down to a share below which refusals would not make the other decisions noticeably faster.
func (p *Planner) getOwnUtilization(now clock.Now, usage link.Usage, capacity float64) float64 {
	share := maxPayloadShare
	if usage.Fade == 0 { // Fades make levels late at any load.
		share = min(max(share-latenessGain*(p.lateness-latenessLimit), minPayloadShare), share)
	}
	share = min(share, p.getPromisedShare(now)+lossAllowance*usage.BaseLoss)
	reserved := max(p.reservedBytes.Get(now.Mono), p.recentReservedBytes.Get(now.Mono)/burstAllowance)
	return max(reserved/share, usage.PayloadRate/maxMeasuredShare) / capacity
}

// getPromisedShare returns the payload share that leaves room for the frames that the admitted
// decisions were planned with. Without loss a late decision is a broken promise, so admission cannot
// wait for lateness to show.
func (p *Planner) getPromisedShare(now clock.Now) float64 {
	frameRate := p.frameDemand.Get(now.Mono) / max(p.offerWeight.Get(now.Mono), 1e-9)
	overheadShare := frameRate * p.placement.getBusyInterval(p.self) * link.FrameBytes / busyFrameBytes
	return promisedMargin * max(1-overheadShare, 1-float64(link.FrameBytes)/busyFrameBytes+0.12)
}

// isLossFree reports whether the links lose so little that the promise of GO without loss may apply.
// The limit is above zero because congestion drops datagrams too.
func isLossFree(network wire.Advert) bool { return network.BaseLoss < 0.01 }

// GetUtilization returns the reserved share of the capacity that this station's decisions draw on.
func (p *Planner) GetUtilization(now clock.Now) float64 {
	utilization := 0.0
	for _, relay := range p.placement.ListRelays(p.self.ID) {
		utilization = max(utilization, p.getNetwork(now, relay).AreaUtilization)
	}
	return utilization
}

// Admit reserves capacity for plan, or refuses it as busy, from local state alone. The test does not
// look at the size of the group, so large groups are not starved.
func (p *Planner) Admit(now clock.Now, plan *Plan) error {
	// The relay's advert does not yet include what this station admitted in the last moments.
	ownRate := min(p.self.Link.Rate.BytesPerSecond(), p.placement.getTowerShare(p.self)*ownTowerShares)
	utilization := max(plan.utilization, p.admittedBytes.Get(now.Mono)/(ownRate*maxPayloadShare))
	p.credit = min(p.credit+min(max((shedEnd-utilization)/(shedEnd-shedStart), 0), 1), 2)
	if p.credit < 1 {
		return newBusyError(utilization)
	}
	p.credit--
	p.admittedBytes.Add(now.Mono, float64(len(plan.Spec.Members))*offerBytesPerMember/4)
	return nil
}

func newBusyError(utilization float64) error {
	err := decision.NewError(decision.CodeBusy, "", "the links of this area have no capacity left for the decision (utilization %.2f)", utilization)
	err.RetryAfter = busyRetryAfter
	return err
}
