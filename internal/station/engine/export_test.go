package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// These methods let a test stand in for the route of a live decision.

func (e *Engine) LearnLevel(now clock.Now, id decision.ID, level protocol.Level) {
	e.live[id].learnState(now, protocol.State{Level: level}, 0)
}

func (e *Engine) LearnAllVotes(now clock.Now, id decision.ID) {
	e.live[id].learnVotes(now, protocol.AllMembers(len(e.live[id].Latest.Spec.Members)), 0)
}

func (e *Engine) LearnAllGo(now clock.Now, id decision.ID) { e.live[id].learnAllGo(now) }

func (e *Engine) LearnVeto(now clock.Now, id decision.ID) {
	e.live[id].learnVeto(now, 0, decision.Veto{})
}

func (e *Engine) RefuseReservation(now clock.Now, id decision.ID, refusal *decision.Error) {
	e.live[id].refuseReservation(now, refusal)
}

// SyncBatch confirms the next batch without writing it.
func (e *Engine) SyncBatch(now clock.Now) {
	if e.takeBatch(now) != nil {
		e.CompleteSync(now, nil)
	}
}

// ResolveAsCentre applies a resolution as if a control centre had sent it.
func (e *Engine) ResolveAsCentre(now clock.Now, id decision.ID, resolution *decision.Resolution) error {
	return centreHost{e}.Resolve(now, id, resolution).(*Call).Err
}

// ExtendUnsentSpec sets the extensions of a decision that Open has just returned. Unless isSealed, the seals stay those of the original spec.
func (e *Engine) ExtendUnsentSpec(id decision.ID, extensions codec.Fields, isSealed bool) {
	m := e.live[id]
	offer := m.route.unsentOffer
	if offer.Spec.Extensions = extensions; !isSealed {
		return
	}
	m.Latest.Spec.Extensions = extensions
	digest, _ := e.digestSpec(&offer.Spec)
	for index, member := range offer.Spec.Members {
		offer.Seals[index], _ = e.sessions.SealThreshold(member, digest[:], uint16(m.Latest.Threshold))
	}
}
