package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/transport"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// origin is the initiator of one decision. It hands the offer to its own relay, the distributor, and
// waits for the route's answer. It becomes a relay itself only if the distributor fails.
type origin struct {
	node       *Node
	offer      *wire.Offer
	pacer      pacer
	link       *transport.Link
	channel    *transport.Channel
	isAnswered bool
	// isForced means that the offer on channel was marked as confirmed.
	isForced bool
	timer    clock.Timer
}

// Originate distributes a decision that this station has opened and saved. A NoticeAnswer follows.
func (n *Node) Originate(now clock.Now, offer *wire.Offer, slowestLink fleet.Link) {
	o := &origin{node: n, offer: offer, pacer: pacer{Pace: offer.Pace}}
	o.pacer.setSpec(&offer.Spec, n.host.ToMono(now, offer.Spec.ID.CreatedAt()))
	o.pacer.setLevel(now.Mono, 0)
	o.timer.Fire = o.runTimer
	answerTime := answerHopCount*slowestLink.GetHopTime(slowestLink, answerDatagramBytes) + n.host.GetSyncTime(n.transport.FindLink(n.self))
	n.timers.Set(&o.timer, o.pacer.createdAt+max(answerTimeout, answerTime))
	selfIndex, _ := offer.Spec.FindMember(n.self)
	o.link = n.transport.EnsureLink(offer.Route[offer.Route.FindAssignment(selfIndex)].Relay)
	o.sendOffer(now)
}

func (o *origin) sendOffer(now clock.Now) {
	o.channel.Close()
	if !o.link.IsReachable() {
		o.takeOver(now)
		return
	}
	o.isForced = o.isAnswered
	opening := wire.Opening{Role: wire.RoleInitiator, IsConfirmed: o.isForced, ID: o.offer.Spec.ID, Offer: o.offer}
	demand := o.pacer.getStartDemand(1, 0)
	// The caller waits for this message, whatever the deadline.
	demand.Assurance = max(demand.Assurance, relaxedAssurance)
	o.channel = o.node.watchChannel(o.link.Open(now, opening.Encode(), demand), o)
}

func (o *origin) answer(value wire.Value) {
	if !o.isAnswered {
		o.isAnswered = true
		o.node.notices = append(o.node.notices, Notice{Kind: NoticeAnswer, Value: value, Offer: o.offer})
	}
}

// runTimer ends the wait for an answer. Under loss silence is no sign of overload, so the decision
// goes ahead; a guarantee needs every relay's word.
func (o *origin) runTimer(now clock.Now) {
	switch {
	case o.isAnswered:
		o.close()
	case o.offer.Pace.IsGuaranteed:
		o.answer(wire.Value{Kind: wire.KindRefused})
		o.close()
	default:
		o.answer(wire.Value{Kind: wire.KindAccepted})
		o.node.timers.Set(&o.timer, o.getEndAt(now))
	}
}

func (o *origin) getEndAt(now clock.Now) time.Duration {
	return max(o.pacer.executeAt+confirmationTime, now.Mono)
}

func (o *origin) close() {
	o.channel.Close()
	o.node.timers.Set(&o.timer, clock.Never)
}

func (o *origin) receiveValue(now clock.Now, c *transport.Channel) {
	switch value := c.GetReceived(); {
	case value.Kind == wire.KindRefused && o.isForced:
		o.takeOver(now)
	case value.Kind == wire.KindRefused && o.isAnswered:
		o.sendOffer(now)
	case value.Kind == wire.KindRefused:
		o.answer(value)
		o.close()
	case o.offer.Route[len(o.offer.Route)-1].Members != 0 && len(o.offer.Route) > 1:
		// The other relays have the offer, and watch the distributor.
		o.answer(value)
		o.close()
	default:
		o.answer(value)
		o.node.timers.Set(&o.timer, o.getEndAt(now))
	}
}

func (o *origin) handleReset(now clock.Now, _ *transport.Channel) { o.sendOffer(now) }

func (o *origin) handleReachability(now clock.Now) {
	if !o.link.IsReachable() {
		o.takeOver(now)
	}
}

// takeOver distributes the offer from this station. Something has failed, so nothing is guaranteed.
func (o *origin) takeOver(now clock.Now) {
	o.answer(wire.Value{Kind: wire.KindAccepted})
	o.close()
	if x := o.node.ensureExchange(now, exchangeKey{id: o.offer.Spec.ID}); x != nil {
		x.takeOffer(now, o.node.self, &wire.Opening{Role: wire.RoleInitiator, IsConfirmed: true, Offer: o.offer}, nil)
	}
}
