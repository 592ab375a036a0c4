package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/station/live"
	"github.com/pelham-grid/gonogo/internal/station/node"
)

// These methods let a test stand in for the route of a live decision.

func (e *Engine) LearnLevel(now clock.Now, id decision.ID, level protocol.Level) {
	e.live.Get(id).TakeValue(now, wire.Value{Kind: wire.KindLevel, Level: level})
}

func (e *Engine) LearnAllVotes(now clock.Now, id decision.ID) {
	e.live.Get(id).TakeValue(now, wire.Value{Kind: wire.KindVoted})
}

func (e *Engine) LearnAllGo(now clock.Now, id decision.ID) {
	e.live.Get(id).TakeValue(now, wire.Value{Kind: wire.KindAllGo})
}

func (e *Engine) LearnVeto(now clock.Now, id decision.ID) {
	e.live.Get(id).LearnVeto(now, 0, decision.Veto{})
}

func (e *Engine) RefuseReservation(now clock.Now, id decision.ID, refusal *decision.Error) {
	e.live.Get(id).RefuseReservation(now, refusal)
}

// SyncBatch confirms the next batch without writing it.
func (e *Engine) SyncBatch(now clock.Now) {
	if e.takeBatch(now) != nil {
		e.CompleteSync(now, nil)
	}
}

// ResolveAsCentre applies a resolution as if a control centre had sent it.
func (e *Engine) ResolveAsCentre(now clock.Now, id decision.ID, resolution *decision.Resolution) error {
	return e.operations.Resolve(now, id, resolution).Err
}

// ExtendUnsentSpec sets the extensions of a decision that Open has just returned. Unless isSealed, the seals stay those of the original spec.
func (e *Engine) ExtendUnsentSpec(id decision.ID, extensions codec.Fields, isSealed bool) {
	m := e.live.Get(id)
	offer := m.GetUnsentOffer()
	if offer.Spec.Extensions = extensions; isSealed {
		m.Latest.Spec.Extensions = extensions
		offer.Seals, _ = e.live.SealThreshold(&m.Latest)
	}
}

// ResealUnsentOffer gives the member with memberIndex the seal that an initiator with the fleet and sessions of sealer would make.
func (e *Engine) ResealUnsentOffer(id decision.ID, memberIndex int, sealer *node.Node) error {
	m := e.live.Get(id)
	seals, err := live.NewSet(sealer, nil).SealThreshold(&m.Latest)
	if err == nil {
		m.GetUnsentOffer().Seals[memberIndex] = seals[memberIndex]
	}
	return err
}
