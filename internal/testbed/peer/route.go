package peer

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/session"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// keepaliveInterval keeps a NAT open from a station's wired relays.
const keepaliveInterval = 20 * time.Second

// Route is a set of flags that selects one path between two members. A flag has no effect where the fleet lacks that link or relay.
type Route uint8

// Flags of a Route.
const (
	RouteFromBackup Route = 1 << iota
	RouteToBackup
	RouteSecondaryRelay
	// routeReply selects a wired relay of the source, in place of one of the destination.
	routeReply
)

// Reverse returns the route of a reply, which uses the same links and the same wired relay.
func (r Route) Reverse() Route {
	if links := r & (RouteFromBackup | RouteToBackup); links == RouteFromBackup || links == RouteToBackup {
		r ^= RouteFromBackup | RouteToBackup
	}
	return r ^ routeReply
}

// fleetRoutes is what a fleet offers besides direct paths between primary links.
type fleetRoutes struct {
	wiredRelays []fleet.StationID
	hasBackups  bool
}

type fleetRoutesKey struct{}

func getFleetRoutes(f *fleet.Fleet) fleetRoutes {
	return f.Memoize(fleetRoutesKey{}, func() any {
		routes := fleetRoutes{hasBackups: f.HasBackups()}
		for _, station := range f.Stations() {
			if station.RelayOnly {
				routes.wiredRelays = append(routes.wiredRelays, station.ID)
			}
		}
		return routes
	}).(fleetRoutes)
}

// getWiredRelay returns the primary or the secondary wired relay of station.
func (s *Station) getWiredRelay(station fleet.StationID, route Route) fleet.StationID {
	index := int(station)
	if route&RouteSecondaryRelay != 0 {
		index++
	}
	return s.wiredRelays[index%len(s.wiredRelays)]
}

// sendPacket applies the route's link flags only at the packet's source and destination.
func (s *Station) sendPacket(nextHop fleet.StationID, p *packet) {
	route := p.Route
	if p.source != s.config.Self {
		route &^= RouteFromBackup
	}
	if p.destination != nextHop {
		route &^= RouteToBackup
	}
	s.sendDatagram(nextHop, route, p.encode())
}

func (s *Station) sendDatagram(to fleet.StationID, route Route, payload []byte) {
	receiver := s.config.Fleet.FindByID(to)
	if receiver == nil {
		return
	}
	datagram := engine.Datagram{Peer: to, Address: receiver.Address, Payload: payload}
	if route&RouteToBackup != 0 && receiver.HasBackup() {
		datagram.Address = receiver.Backup.Address
	}
	if route&RouteFromBackup != 0 && s.config.Fleet.FindByID(s.config.Self).HasBackup() {
		datagram.Source = transport.SourceBackup
	}
	s.output.Datagrams = append(s.output.Datagrams, datagram)
}

// sendKeepalives sends a datagram without a packet from each link to both wired relays, if one is due. It returns when the next is due.
func (s *Station) sendKeepalives(now time.Duration) time.Duration {
	if len(s.wiredRelays) == 0 {
		return clock.Never
	}
	if now >= s.keepaliveAt {
		s.keepaliveAt = now + keepaliveInterval
		self := s.config.Fleet.FindByID(s.config.Self)
		for _, route := range []Route{0, RouteSecondaryRelay, RouteFromBackup, RouteFromBackup | RouteSecondaryRelay} {
			if self.CanBeMember() && (route&RouteFromBackup == 0 || self.HasBackup()) {
				s.sendDatagram(s.getWiredRelay(self.ID, route), route, make([]byte, session.Overhead))
			}
		}
	}
	return s.keepaliveAt
}
