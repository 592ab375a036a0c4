// Package twophase is two-phase commit with retries and a deadline, for comparison in the simulator.
//
// The initiator coordinates. Votes and outcomes are synced before they are sent. Every request is
// repeated until it is answered, through another member if the direct path stays silent. A member
// in doubt asks the others (cooperative termination), and a restarted member resumes. The one
// departure from the textbook is forced by the deadline: a member still in doubt then decides NO-GO.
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
	// directAttempts unanswered requests are followed by direct and forwarded ones in turn.
	directAttempts = 4
	// The retry interval doubles after more attempts than random loss explains, so that requests
	// to a dark tower do not fill their senders' links.
	attemptsPerBackoff = 10
	maxBackoffCount    = 2
)

// Message kinds. Values[0] is the index of the member that the answer goes through.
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

func answerQuery(d *peer.Decision, from int) {
	if d.Saved.Outcome != protocol.OutcomeNone {
		d.Send(from, from, peer.Message{Kind: getOutcomeKind(d), Values: [3]uint64{uint64(from)}})
	}
}

func addJitter(d *peer.Decision, interval time.Duration) time.Duration {
	return interval + time.Duration(d.GetRandom().Int64N(int64(interval/4)))
}

type coordinator struct {
	*peer.Decision
	yes, acknowledged protocol.MemberSet
	isAnnouncing      bool
	attemptCount      int
	retryAt           time.Duration
}

func (c *coordinator) Receive(from int, message peer.Message) {
	switch message.Kind {
	case kindYes:
		c.yes |= protocol.OnlyMember(from)
	case kindAbort:
		c.acknowledged |= protocol.OnlyMember(from)
		c.Abort()
	case kindAcknowledge:
		c.acknowledged |= protocol.OnlyMember(from)
	case kindQuery:
		answerQuery(c.Decision, from)
	}
}

func (c *coordinator) Step(now time.Duration) time.Duration {
	all := protocol.AllMembers(len(c.Spec.Members))
	// Half of the time is kept for announcing the outcome: a later commit risks a split.
	if now >= c.CreatedAt+c.Spec.CloseAt/2 {
		c.Abort()
	} else if c.yes == all && c.Vote == protocol.VoteYes {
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
		c.Send(to, via, peer.Message{Kind: kind, Values: [3]uint64{uint64(replyVia)}, HasSpec: !c.yes.Has(to)})
	}
}

type cohort struct {
	*peer.Decision
	isReplyDue bool
	replyVia   int
	queryAt    time.Duration
}

func (c *cohort) Receive(from int, message peer.Message) {
	switch message.Kind {
	case kindCommit:
		c.Commit()
	case kindAbort:
		c.Abort()
	case kindQuery:
		answerQuery(c.Decision, from)
		return
	}
	if via := int(message.Values[0]); from == c.Initiator && via != c.Self {
		c.isReplyDue, c.replyVia = true, via
	}
}

func (c *cohort) Step(now time.Duration) time.Duration {
	if c.Saved != c.Durable || c.Vote == protocol.VoteNone && c.Outcome == protocol.OutcomeNone {
		return clock.Never
	}
	if c.isReplyDue {
		c.isReplyDue = false
		c.Send(c.Initiator, c.replyVia, peer.Message{Kind: c.getReplyKind()})
	}
	if c.Outcome != protocol.OutcomeNone {
		return clock.Never
	}
	if now >= c.queryAt {
		if c.queryAt != 0 || c.IsRestarted {
			other := (c.Self + 1 + c.GetRandom().IntN(len(c.Spec.Members)-1)) % len(c.Spec.Members)
			c.Send(other, other, peer.Message{Kind: kindQuery})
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
