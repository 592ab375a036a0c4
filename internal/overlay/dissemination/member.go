package dissemination

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// clockCheckTimeout is how long an invitation waits for a sample of its relay's clock.
const clockCheckTimeout = time.Second

// Member is this station as a member of one decision. It answers every relay that invites it, so it
// needs to know neither the route nor who has failed.
type Member struct {
	// Owner is for the engine. It is nil while channels wait for the station to join.
	Owner any

	node *Node
	id   decision.ID
	spec *decision.Spec
	// pacer has no Pace until a relay's invitation.
	pacer       pacer
	attachments []*attachment
	claim       wire.Value
	// invitedAt is when the proposal came, or zero once all have voted.
	invitedAt time.Duration
	// isGuaranteed means that the member counts in Node.guaranteedCount.
	isGuaranteed bool
	// timer closes a member that the station never joins.
	timer clock.Timer
	// origin is set at the initiator.
	origin *origin
	watch  relayWatch
	hub    hubEdge
}

// attachment is a member's channel with one relay.
type attachment struct {
	member  *Member
	channel *transport.Channel
	slack   time.Duration
}

func (n *Node) ensureMember(now clock.Now, id decision.ID) *Member {
	m := n.members[id]
	if m == nil && len(n.members) < maxMembers {
		m = &Member{node: n, id: id}
		m.timer.Fire = m.Close
		n.timers.Set(&m.timer, now.Mono+placeholderLifetime)
		n.members[id] = m
	}
	return m
}

// AddMember takes part in a decision until Close. spec must not change.
func (n *Node) AddMember(now clock.Now, spec *decision.Spec, createdAt time.Duration, owner any) *Member {
	m := n.members[spec.ID]
	if m == nil {
		m = &Member{node: n, id: spec.ID}
		n.members[spec.ID] = m
	}
	m.Owner, m.spec = owner, spec
	m.pacer.setSpec(spec, createdAt)
	n.timers.Set(&m.timer, clock.Never)
	// A release changes the list.
	for _, a := range m.listAttachments() {
		if a.channel.GetReceived().Kind != wire.KindNone {
			a.receiveValue(now, a.channel)
		}
	}
	m.startHub(now)
	return m
}

// listAttachments returns a copy of the attachments, with that of the hub.
func (m *Member) listAttachments() []*attachment {
	if m.hub.attachment != nil {
		return append(slices.Clone(m.attachments), m.hub.attachment)
	}
	return slices.Clone(m.attachments)
}

func (m *Member) attach(now clock.Now, c *transport.Channel, opening *wire.Opening) (isAccepted bool) {
	// A relay has one channel to a member, so a new one replaces the last.
	for _, a := range m.listAttachments() {
		if a.channel.Link() == c.Link() {
			if a.channel.IsNewerThan(c) {
				return false
			}
			a.detach()
			break
		}
	}
	if len(m.attachments) > wire.MaxRelays {
		return false
	}
	invitation := &opening.Invitation
	a := &attachment{member: m, channel: c, slack: invitation.Slack}
	c.Owner = a
	if c.Link().Peer().ID != invitation.Pace.Hub {
		m.attachments = append(m.attachments, a)
	} else if m.hub.attachment = a; m.Owner == nil {
		// The relay's invitation may still wait for its dispatch.
		m.node.timers.Set(&m.timer, now.Mono+wire.MaxOfferTime+placeholderLifetime)
	}
	if m.pacer.LevelTime == 0 {
		m.pacer.Pace = invitation.Pace
		m.setGuaranteed(!invitation.Pace.IsLossy)
		m.startHub(now)
	}
	if m.Owner != nil {
		m.publish(now)
	} else if invitation.Spec != nil {
		m.invitedAt = now.Mono
		a.reportInvitation(now, invitation, now.Mono)
	}
	return true
}

// reportInvitation adds a NoticeInvited once the relay's clock is known, if the host needs that, or after clockCheckTimeout.
// A relay that has taken the member over can send its first frame before any clock sample.
func (a *attachment) reportInvitation(now clock.Now, invitation *wire.Invitation, receivedAt time.Duration) {
	m, link := a.member, a.channel.Link()
	isMisdated, isKnown := m.node.host.CheckCreationTime(now, link.Peer().ID, invitation.Spec)
	if isKnown || now.Mono >= receivedAt+clockCheckTimeout {
		m.node.notices = append(m.node.notices, Notice{Kind: NoticeInvited, Member: m, Invitation: invitation, MayBeMisdated: isMisdated || !isKnown})
		return
	}
	if now.Mono == receivedAt {
		link.Announce(now)
	}
	m.node.timers.Set(&clock.Timer{Fire: func(now clock.Now) {
		if m.Owner == nil && slices.Contains(m.attachments, a) {
			a.reportInvitation(now, invitation, receivedAt)
		}
	}}, now.Mono+clockCheckInterval)
}

// SetClaim tells every relay what the member has saved.
func (m *Member) SetClaim(now clock.Now, claim wire.Value) {
	if claim != m.claim {
		m.claim = claim
		m.pacer.learnFirstCutoff(claim.FirstCutoff)
		m.startHub(now)
		m.publish(now)
		m.restartWatch(now)
	}
}

// GetClaim returns the last claim.
func (m *Member) GetClaim() wire.Value { return m.claim }

func (m *Member) publish(now clock.Now) {
	claim, p := m.claim, &m.pacer
	if claim.Kind == wire.KindNone || len(m.attachments) == 0 && m.hub.attachment == nil {
		return
	}
	if claim.Kind == wire.KindLevel || p.assurance == 0 {
		p.setLevel(now.Mono, claim.Level)
	}
	if p.Hub != 0 && m.publishToHub(now) {
		return
	}
	for _, a := range m.attachments {
		demand := p.getRelaxedDemand(now.Mono)
		switch claim.Kind {
		case wire.KindLevel:
			demand = p.getLevelDemand(1, a.slack)
			demand.IsReply = claim.Level > 0
		case wire.KindVoted:
			demand = p.getVoteDemand(now.Mono, 1, a.slack)
		case wire.KindVeto:
			demand = p.getStartDemand(1, a.slack)
		}
		a.channel.Set(now, claim, demand)
	}
}

// Close leaves the decision. A claim that is on its way is still delivered.
func (m *Member) Close(now clock.Now) {
	for _, a := range m.listAttachments() {
		finishChannel(a.channel, now.Mono+finishTimeout)
	}
	if m.origin != nil && m.origin.isDelivered {
		m.origin.close()
	}
	m.Owner, m.attachments, m.hub.attachment = nil, nil, nil
	m.node.timers.Set(&m.hub.stallTimer, clock.Never)
	m.setGuaranteed(false)
	m.node.timers.Set(&m.watch.timer, clock.Never)
	m.node.timers.Set(&m.timer, clock.Never)
	if m.node.members[m.id] == m {
		delete(m.node.members, m.id)
	}
}

func (m *Member) setGuaranteed(isGuaranteed bool) {
	switch {
	case isGuaranteed && !m.isGuaranteed:
		m.node.guaranteedCount++
	case !isGuaranteed && m.isGuaranteed:
		m.node.guaranteedCount--
	}
	m.isGuaranteed = isGuaranteed
}

func (a *attachment) detach() {
	a.channel.Close()
	if a.member.hub.attachment == a {
		a.member.hub.attachment = nil
	}
	a.member.attachments = slices.DeleteFunc(a.member.attachments, func(other *attachment) bool { return other == a })
}

func (a *attachment) receiveValue(now clock.Now, c *transport.Channel) {
	m, value := a.member, c.GetReceived()
	if value.Kind == wire.KindVoted && m.invitedAt != 0 {
		m.node.host.RecordVoteTime(now, now.Mono-m.invitedAt-m.pacer.FixedTime)
		m.invitedAt = 0
	}
	switch {
	case m.Owner == nil:
	case value.Kind == wire.KindReleased:
		a.detach()
	default:
		m.node.notices = append(m.node.notices, Notice{Kind: NoticeValue, Member: m, Value: value})
	}
}

func (a *attachment) handleReset(clock.Now, *transport.Channel) { a.detach() }

func (a *attachment) handleReachability(clock.Now) {}
