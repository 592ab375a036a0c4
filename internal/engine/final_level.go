package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// A restarted member adopts no level, so the others may be one ahead of it for good. It tells them its level, and those
// that are still open return to it. Every open member with a YES does so, which shows nothing of the threshold.

const (
	// finalLevelMessageKind is the first byte of a finalLevelMessage.
	finalLevelMessageKind = 0x0b
	// maxFinalLevels keeps a message within one small datagram.
	maxFinalLevels = 24
	// The time between announcements grows with the time since the start, within these limits.
	minFinalLevelInterval = 250 * time.Millisecond
	maxFinalLevelInterval = time.Second
)

type finalLevel struct {
	id    decision.ID
	level protocol.Level
}

// finalLevelMessage has a restarted sender's levels, or echoes them.
type finalLevelMessage struct {
	isAnswer bool
	levels   []finalLevel
}

func (f *finalLevelMessage) code(c *codec.Coder) {
	c.Flags(&f.isAnswer)
	codec.Slice(c, &f.levels, maxFinalLevels, func(final *finalLevel) {
		c.Fixed(final.id[:])
		codec.Unsigned(c, &final.level, protocol.MaxRounds)
	})
}

func (e *Engine) sendFinalLevels(now clock.Now, peer fleet.StationID, message finalLevelMessage) {
	c := &codec.Coder{Output: []byte{finalLevelMessageKind}}
	message.code(c)
	e.network.SendControl(now, peer, c.Output, false)
}

func (e *Engine) scheduleFinalLevels(at time.Duration) {
	e.finalLevelTimer.Fire = e.announceFinalLevels
	e.timers.Expedite(&e.finalLevelTimer, at)
}

func (e *Engine) announceFinalLevels(now clock.Now) {
	levelsByPeer := map[fleet.StationID][]finalLevel{}
	for _, m := range e.listLive() {
		if level, isFinal := m.member.GetFinalLevel(); isFinal && now.Mono < m.getCloseAt() && !e.reconciler.IsSuspect(&m.record) && m.mayHaveClaimed() {
			for _, peer := range m.record.Spec.ListMembers(m.getOtherMembers() &^ m.informedOfFinalLevel) {
				levelsByPeer[peer] = append(levelsByPeer[peer], finalLevel{m.record.Spec.ID, level})
			}
		}
	}
	if len(levelsByPeer) == 0 {
		return
	}
	e.scheduleFinalLevels(now.Mono + min(max((now.Mono-e.startedAt)/4, minFinalLevelInterval), maxFinalLevelInterval))
	if e.clocks.CountSamples() == 0 {
		return // No peer has answered yet.
	}
	// The budget for control messages may end within a round, so each round starts at a random peer.
	peers := slices.Sorted(maps.Keys(levelsByPeer))
	firstIndex := e.jitter.IntN(len(peers))
	for _, peer := range slices.Concat(peers[firstIndex:], peers[:firstIndex]) {
		for levels := range slices.Chunk(levelsByPeer[peer], maxFinalLevels) {
			e.sendFinalLevels(now, peer, finalLevelMessage{levels: levels})
		}
	}
}

// mayHaveClaimed is false if the earlier process ended before commit_at, so that no member can be ahead.
func (m *membership) mayHaveClaimed() bool {
	return m.isUnconfirmed || m.member.GetSaved().Level > 0 || m.getCommitAt() <= m.engine.joinAfterMono
}

func (e *Engine) receiveFinalLevels(now clock.Now, sender fleet.StationID, encoded []byte) {
	var message finalLevelMessage
	c := codec.NewDecoder(encoded[1:])
	if message.code(c); c.Finish() != nil {
		return
	}
	for _, final := range message.levels {
		if m := e.live[final.id]; m != nil {
			m.takeFinalLevel(now, sender, final.level, message.isAnswer)
		}
	}
	if !message.isAnswer {
		e.sendFinalLevels(now, sender, finalLevelMessage{isAnswer: true, levels: message.levels})
	}
}

func (m *membership) takeFinalLevel(now clock.Now, sender fleet.StationID, level protocol.Level, isAnswer bool) {
	index, isMember := m.record.Spec.FindMember(sender)
	switch {
	case !isMember:
	case isAnswer:
		m.informedOfFinalLevel |= protocol.OnlyMember(index)
	default:
		m.member.LearnFinalLevel(now.Mono-m.createdAt, level)
		m.advance(now)
	}
}
