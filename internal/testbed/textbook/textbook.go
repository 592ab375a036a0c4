// Package textbook is the level protocol as published, for comparison in the simulator: in each
// round, every member sends one datagram for each decision to every other member. It syncs each
// level before it advertises it. It has no relays, batching, early stop or settle period.
package textbook

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/peer"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// setupRounds precede the R rounds of levels: one delivers the spec and one collects the vote.
const setupRounds = 2

// NewEngine is a sim.Config.NewEngine.
func NewEngine(_ int, now clock.Now, config engine.Config) (sim.Engine, error) {
	return peer.NewStation(now, config, func(d *peer.Decision) peer.Participant {
		if d.Self == d.Initiator && !d.IsRestarted {
			// The simulator's sources never fail. A zero threshold would only prevent GO.
			d.Threshold, _ = d.DrawThreshold()
		}
		return &member{Decision: d}
	})
}

type member struct {
	*peer.Decision
	state protocol.State
	// informed holds the members that are known to have the spec.
	informed    protocol.MemberSet
	nextRoundAt time.Duration
}

func (m *member) Receive(from int, message peer.Message) {
	m.Threshold = protocol.Level(message.Values[0])
	m.state = m.state.Merge(protocol.State{Level: protocol.Level(message.Values[1]), Seen: protocol.MemberSet(message.Values[2])})
	m.informed |= protocol.OnlyMember(from) | protocol.MemberSet(message.Values[2])
}

func (m *member) Step(now time.Duration) time.Duration {
	if m.IsRestarted || m.Saved.Vote != protocol.VoteYes {
		return clock.Never
	}
	all := protocol.AllMembers(len(m.Spec.Members))
	if m.Saved.Level == m.state.Level {
		m.state.Seen |= protocol.OnlyMember(m.Self)
	}
	if m.state = m.state.Raise(all); m.state.Level > m.Level {
		m.Level = m.state.Level
		m.Save()
	}
	if now >= m.nextRoundAt {
		for to := range (all &^ protocol.OnlyMember(m.Self)).Indexes() {
			m.Send(to, to, peer.Message{
				Values:  [3]uint64{uint64(m.Threshold), uint64(m.state.Level), uint64(m.state.Seen)},
				HasSpec: m.state.Level == 0 && !m.informed.Has(to),
			})
		}
		roundLength := m.Spec.CloseAt / time.Duration(m.Spec.Rounds+setupRounds)
		m.nextRoundAt = now + roundLength - (now-m.CreatedAt)%roundLength
	}
	return m.nextRoundAt
}
