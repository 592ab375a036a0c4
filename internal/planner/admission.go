package planner

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

const (
	// Between these utilizations a falling share of decisions is admitted. A ramp, unlike a switch,
	// does not oscillate with the delay of the relay's advert.
	shedStart = 0.9
	shedEnd   = 1.2
	// offerBytesPerMember is what opening a decision costs its initiator's relay, with repeats.
	offerBytesPerMember = 120

	maxPayloadShare = 0.75

	busyRetryAfter = time.Second
)

// NoteLevelTime takes in how long a level of a relayed decision took.
func (p *Planner) NoteLevelTime(spec *decision.Spec, elapsed time.Duration) {
	// Large groups fall behind first, so they count for more. The cap keeps a stall that is due to
	// one member from looking like a lack of capacity.
	weight := math.Pow(float64(len(spec.Members))/protocol.MaxMembers, 2) / 64
	p.lateness += weight * (min(float64(elapsed)/float64(max(spec.LevelTime, 1)), 2) - p.lateness)
}

// getOwnUtilization converts the share of the relay's capacity that payload takes. Only payload
// counts, because frame overhead yields to a longer interval. Payload may take most of the capacity
// while levels keep their planned pace. When they fall behind it gets less, down to a share below
// which refusing decisions would not make the others noticeably faster.
func (p *Planner) getOwnUtilization(payloadShare float64, fade time.Duration) float64 {
	if fade > 0 {
		return payloadShare / maxPayloadShare // Fades make levels late at any load.
	}
	return payloadShare / min(max(maxPayloadShare-Tune["lateGain"]*(p.lateness-Tune["late"]), Tune["minPayload"]), maxPayloadShare)
}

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
	ownRate := min(p.self.Link.Rate.BytesPerSecond(), p.placement.getTowerShare(p.self)*Tune["cell"]/2)
	utilization := max(plan.utilization, p.admittedBytes.Get(now.Mono)/(ownRate*maxPayloadShare))
	p.credit = min(p.credit+min(max((shedEnd-utilization)/(shedEnd-shedStart), 0), 1), 2)
	if p.credit < 1 || plan.isCrowdedOut {
		err := decision.NewError(decision.CodeBusy, "", "the links of this area have no capacity left for the decision (utilization %.2f)", utilization)
		err.RetryAfter = busyRetryAfter
		return err
	}
	p.credit--
	p.admittedBytes.Add(now.Mono, float64(len(plan.Spec.Members))*offerBytesPerMember/4)
	return nil
}
