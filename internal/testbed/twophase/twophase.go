// Package twophase is two-phase commit with retries and a deadline, for comparison in the simulator.
//
// The initiator coordinates. Votes and outcomes are synced before they are sent. Every request is
// repeated until it is answered, also over backup links and a second wired relay. Without wired relays
// it also goes through another member if the direct path stays silent. A member in doubt asks the
// others (cooperative termination), and a restarted member resumes.
//
// The commit names the time of execution: the deadline, or with earliest execution announceTime
// later. The one departure from the textbook is forced by that time: a member still in doubt then
// decides NO-GO. There is no max_skew.
package twophase

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/peer"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

const (
	// retryInterval is a little above the round trip between two radio links.
	retryInterval = 300 * time.Millisecond
	queryInterval = 2 * time.Second
	// announceTime allows nine attempts. It is about gonogo's exposure in a storm.
	announceTime = 3 * time.Second
	// directAttempts unanswered requests are followed by direct and forwarded ones in turn.
	directAttempts = 4
	// singleRouteAttempts unanswered requests are followed by ones with a copy for each pair of links, through the other wired relay.
	singleRouteAttempts = 2
	// The retry interval doubles after more attempts than random loss explains, so that requests
	// to a dark tower do not fill their senders' links.
	attemptsPerBackoff = 10
	maxBackoffCount    = 2
)

// listLinkChoices returns the pairs of links between two members.
func listLinkChoices(d *peer.Decision) []peer.Route {
	if !d.HasBackups() {
		return []peer.Route{0}
	}
	return []peer.Route{0, peer.RouteFromBackup, peer.RouteToBackup, peer.RouteFromBackup | peer.RouteToBackup}
}

// Message kinds. Values[0] is the index of the member that the answer goes through. Values[1] of a commit is the time of execution.
const (
	kindPrepare = iota
	kindYes
	kindCommit
	kindAbort
	kindAcknowledge
	kindQuery
)

// NewEngine is a sim.Config.NewEngine.
func NewEngine(_ int, now clock.Now, config engine.Config) (sim.Engine, error) {
	return peer.NewStation(now, config, func(d *peer.Decision) peer.Participant {
		if d.Self == d.Initiator {
			return &coordinator{Decision: d, yes: protocol.OnlyMember(d.Self), acknowledged: protocol.OnlyMember(d.Self)}
		}
		return &cohort{Decision: d, replyVia: d.Initiator}
	})
}

// getOutcomeKind returns the message that announces a saved outcome.
func getOutcomeKind(d *peer.Decision) uint8 {
	if d.Saved.Outcome == protocol.OutcomeGo {
		return kindCommit
	}
	return kindAbort
}

func newRequest(d *peer.Decision, kind uint8, replyVia int, route peer.Route) peer.Message {
	request := peer.Message{Kind: kind, Values: [3]uint64{uint64(replyVia)}, Route: route}
	if kind == kindCommit {
		request.Values[1] = uint64(d.GetExecuteTime().Milliseconds())
	}
	return request
}

func answerQuery(d *peer.Decision, from int, query peer.Message) {
	if d.Saved.Outcome != protocol.OutcomeNone {
		d.Send(from, from, newRequest(d, getOutcomeKind(d), from, query.Route.Reverse()))
	}
}

func addJitter(d *peer.Decision, interval time.Duration) time.Duration {
	return interval + time.Duration(d.GetRandom().Int64N(int64(interval/4)))
}

type coordinator struct {
	*peer.Decision
	yes, acknowledged protocol.MemberSet
	// voteRoutes holds the route back to each member whose YES has arrived.
	voteRoutes   [protocol.MaxMembers]peer.Route
	isAnnouncing bool
	attemptCount int
	retryAt      time.Duration
}

func (c *coordinator) Receive(from int, message peer.Message) {
	switch message.Kind {
	case kindYes:
		c.yes |= protocol.OnlyMember(from)
		c.voteRoutes[from] = message.Route.Reverse()
	case kindAbort:
		c.acknowledged |= protocol.OnlyMember(from)
		c.Abort()
	case kindAcknowledge:
		c.acknowledged |= protocol.OnlyMember(from)
	case kindQuery:
		answerQuery(c.Decision, from, message)
	}
}

func (c *coordinator) Step(now time.Duration) time.Duration {
	all := protocol.AllMembers(len(c.Spec.Members))
	// This much is kept for announcing the outcome: a later commit risks a split.
	reservedTime := c.Spec.CloseAt / 2
	if c.IsEarliest {
		reservedTime = min(reservedTime, announceTime)
	}
	if now >= c.CreatedAt+c.Spec.CloseAt-reservedTime {
		c.Abort()
	} else if c.yes == all && c.Vote == protocol.VoteYes && c.Outcome == protocol.OutcomeNone {
		if c.IsEarliest {
			c.SetExecuteTime(now - c.CreatedAt + reservedTime)
		}
		c.Commit()
	}
	if c.Saved.Outcome != protocol.OutcomeNone && !c.isAnnouncing {
		c.isAnnouncing, c.attemptCount, c.retryAt = true, 0, now
	}
	switch {
	case c.acknowledged == all && c.isAnnouncing:
		return clock.Never
	case now < c.retryAt:
		return c.retryAt
	case c.isAnnouncing:
		// A member that has not voted may lack the spec, which it needs in order to report NO-GO.
		c.sendRequests(all&^c.acknowledged, getOutcomeKind(c.Decision))
	case c.Outcome == protocol.OutcomeNone:
		c.sendRequests(all&^c.yes, kindPrepare)
	}
	c.attemptCount++
	c.retryAt = now + addJitter(c.Decision, retryInterval<<min(c.attemptCount/attemptsPerBackoff, maxBackoffCount))
	return c.retryAt
}

func (c *coordinator) sendRequests(recipients protocol.MemberSet, kind uint8) {
	for to := range recipients.Indexes() {
		via, replyVia := to, c.Self
		if c.attemptCount >= directAttempts && c.attemptCount%2 == 0 {
			if other := c.GetRandom().IntN(len(c.Spec.Members)); other != c.Self && !recipients.Has(other) {
				via, replyVia = other, other
			}
		}
		request := newRequest(c.Decision, kind, replyVia, c.voteRoutes[to])
		request.HasSpec = !c.yes.Has(to)
		c.Send(to, via, request)
		if c.attemptCount >= singleRouteAttempts {
			for _, links := range listLinkChoices(c.Decision) {
				request.Route = c.voteRoutes[to] ^ peer.RouteSecondaryRelay ^ links
				c.Send(to, via, request)
			}
		}
	}
}

type cohort struct {
	*peer.Decision
	isReplyDue bool
	replyVia   int
	replyRoute peer.Route
	// executeAt is the time of execution that a commit has named, or zero.
	executeAt time.Duration
	queryAt   time.Duration
}

func (c *cohort) Receive(from int, message peer.Message) {
	switch message.Kind {
	case kindCommit:
		c.executeAt = time.Duration(message.Values[1]) * time.Millisecond
	case kindAbort:
		c.Abort()
	case kindQuery:
		answerQuery(c.Decision, from, message)
		return
	}
	if via := int(message.Values[0]); from == c.Initiator && via != c.Self {
		c.isReplyDue, c.replyVia, c.replyRoute = true, via, message.Route.Reverse()
	}
}

func (c *cohort) Step(now time.Duration) time.Duration {
	if c.executeAt != 0 && c.Outcome == protocol.OutcomeNone {
		if now >= c.CreatedAt+c.executeAt {
			return clock.Never // The commit came too late.
		}
		c.SetExecuteTime(c.executeAt)
		c.Commit()
	}
	if c.Saved != c.Durable || c.Vote == protocol.VoteNone && c.Outcome == protocol.OutcomeNone {
		return clock.Never
	}
	if c.isReplyDue {
		c.isReplyDue = false
		c.Send(c.Initiator, c.replyVia, peer.Message{Kind: c.getReplyKind(), Route: c.replyRoute})
	}
	if c.Outcome != protocol.OutcomeNone {
		return clock.Never
	}
	if now >= c.queryAt {
		if c.queryAt != 0 || c.IsRestarted {
			other := (c.Self + 1 + c.GetRandom().IntN(len(c.Spec.Members)-1)) % len(c.Spec.Members)
			for _, links := range listLinkChoices(c.Decision) {
				c.Send(other, other, peer.Message{Kind: kindQuery, Route: links})
			}
		}
		c.queryAt = now + addJitter(c.Decision, queryInterval)
	}
	return c.queryAt
}

func (c *cohort) getReplyKind() uint8 {
	switch {
	case c.Vote == protocol.VoteNo:
		return kindAbort
	case c.Outcome != protocol.OutcomeNone:
		return kindAcknowledge
	default:
		return kindYes
	}
}
