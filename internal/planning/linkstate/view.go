package linkstate

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// view is what all parts of a Monitor read: the node's position in the fleet, its conditions, and what its peers have said.
type view struct {
	config Config
	self   *fleet.Station
	// home is the node's cell, and cell is the same if the node serves it. Either may be nil.
	home, cell *placement.Cell
	// isActingSecondary means that the station is a field secondary relay which measures in the place of its relay.
	isActingSecondary bool
	// updatedAt is the time of conditions.
	conditions prediction.Conditions
	updatedAt  time.Duration
	sync       syncEstimator
	// impairment and hasResigned are those of the node's adverts.
	impairment  float64
	hasResigned bool
	peers       map[fleet.StationID]*peer
	// measuredPeers are the relays that the first measurement includes.
	measuredPeers []*fleet.Station
}

// peer is what the station knows of another.
type peer struct {
	advert  wire.Advert
	heardAt time.Duration
	// isSuperseded means that the peer is a relay whose secondary relay has reported in its place since heardAt.
	isSuperseded bool
	// usedUntil is until when the peer counts as a relay that this one's decisions pass.
	usedUntil time.Duration
	service   service
	// doubtedAt is since when the peer has been unreachable while others answer, or zero.
	doubtedAt time.Duration
	delay     linkDelay
	loss      lossExcess
}

func (v *view) ensurePeer(id fleet.StationID) *peer {
	p := v.peers[id]
	if p == nil {
		p = &peer{}
		v.peers[id] = p
	}
	return p
}

// isUsed reports whether the peer of l is a relay that this one's next decisions are likely to pass.
func (v *view) isUsed(now time.Duration, l *transport.Link) bool {
	return now < v.ensurePeer(l.Peer().ID).usedUntil || slices.Contains(v.measuredPeers, l.Peer())
}

// keepOpen gives the link to peer a role with a keepalive. Its first handshake waits for at least delay.
func (v *view) keepOpen(now clock.Now, peer *fleet.Station, role transport.Role, delay time.Duration) {
	l := v.config.Transport.EnsureLink(peer.ID)
	if !l.HasSession() {
		l.DelayStart(now.Mono + delay + clock.Scale(getStartWindow(role), v.config.Random.Float64()))
	}
	l.SetRole(now, role)
}
