package network

import (
	"encoding/binary"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// A field relay keeps paths open only to the nearest relays, so its NAT may drop the frames of any other. That one then asks it to
// make contact. The request travels on open paths: through a centre, or else from relay to relay, each nearer than the last.

const (
	// openPathSilence is the time for which a NAT must keep an idle path open.
	openPathSilence = 30 * time.Second
	// contactRequestInterval is the least time between two requests for one relay, and the timeout of each hop.
	contactRequestInterval = 3 * time.Second
)

func isPathOpen(now clock.Now, l *transport.Link) bool {
	return l.IsReachable() && l.HasSession() && l.GetSilence(now.Mono) < openPathSilence
}

// requestContact asks the peer of l to send to this node, if that is a field relay of another tower to which no path is kept open.
func (r *controlRouter) requestContact(now clock.Now, l *transport.Link) {
	self, peer := r.config.Self.ID, l.Peer()
	isFieldRelay := func(node fleet.StationID) bool {
		return r.placement.CanRelay(node) && !node.IsCell() && !r.placement.FindAreaCell(node).IsWired()
	}
	if isPathOpen(now, l) || l.GetRole().Keepalive > 0 && l.HasSession() || !isFieldRelay(self) || !isFieldRelay(peer.ID) || r.placement.HaveSameSite(self, peer.ID) {
		return
	}
	if path := r.ensureControlPath(peer.ID); now.Mono >= path.contactRequestAt {
		path.contactRequestAt = now.Mono + contactRequestInterval
		r.sendContactRequest(now, r.chooseContactHop(now, self, peer), self, peer.ID)
	}
}

// sendContactRequest does nothing if next is nil.
func (r *controlRouter) sendContactRequest(now clock.Now, next *fleet.Station, requester, target fleet.StationID) {
	if next == nil {
		return
	}
	body := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(requester)), uint64(target))
	// If the queue is full, the next offer repeats the request.
	_, _ = r.rpc.Start(now, rpc.Call{
		Kind: rpc.KindContact, Peers: []fleet.StationID{next.ID}, Body: body, Priority: rpc.PriorityUrgent, Timeout: contactRequestInterval, IsDirect: true, IsAtMostOnce: true,
	})
}

// chooseContactHop returns nil if no open path leads nearer to target.
func (r *controlRouter) chooseContactHop(now clock.Now, requester fleet.StationID, target *fleet.Station) (next *fleet.Station) {
	self := r.config.Self
	if isPathOpen(now, r.transport.FindLink(target.ID)) {
		return target
	}
	if self.IsCentre {
		return nil
	}
	nearest := self
	for _, l := range r.transport.ListLinks() {
		switch peer := l.Peer(); {
		case !isPathOpen(now, l):
		case peer.IsCentre && requester == self.ID:
			return peer
		case r.placement.FindServedCell(peer.ID) != nil && placement.CompareDistance(target, peer, nearest) < 0:
			nearest, next = peer, peer
		}
	}
	return next
}

// HandleContactEvent takes an event of rpc.KindContact.
func (n *Network) HandleContactEvent(now clock.Now, event *rpc.Event) {
	if event.Type != rpc.EventRequest {
		return
	}
	reader := codec.NewReader(event.Body)
	requester, target := n.config.Fleet.FindByID(fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID)))), n.config.Fleet.FindByID(fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID))))
	n.rpc.Reply(now, event.Request, nil)
	switch {
	case reader.Err() != nil || requester == nil || target == nil || requester == target:
	case target.ID != n.config.Self.ID:
		n.control.sendContactRequest(now, n.control.chooseContactHop(now, requester.ID, target), requester.ID, target.ID)
	case event.Peer != requester.ID:
		// The acknowledgement of its reply shows the requester which frames to repeat.
		n.transport.EnsureLink(requester.ID).VerifySession(now.Mono)
		n.control.sendContactRequest(now, requester, target.ID, requester.ID)
	}
}
