package transport

import "time"

// Source selects the local address of a datagram. On a host with one address both are the same.
type Source uint8

// Sources.
const (
	// SourceFleet is the station's address in the fleet file, which a peer's firewall may require.
	SourceFleet Source = iota
	// SourceRouted is the address that the kernel selects for the route. After a failover to another uplink,
	// that uplink's carrier may drop every other source.
	SourceRouted
)

// sourceSelector finds a Source from which a link's frames arrive, and prefers SourceFleet. Only acknowledgements can
// tell: an interface keeps its address without a carrier, and its carrier without service.
type sourceSelector struct {
	// selected is the source of a link that is not suspected, and current that of the latest transmit opportunity.
	selected, current Source
	// fleetFrames holds the frames that were sent from SourceFleet as a trial.
	fleetFrames            carrierSet
	trialAt, trialInterval time.Duration
}

// getSource returns the source that is expected to work. A link without a session follows the station's other links.
func (l *Link) getSource() Source {
	if l.HasSession() {
		return l.source.selected
	}
	return l.transport.lastSource
}

// chooseSource sets the source of a transmit opportunity. A suspected link alternates.
func (l *Link) chooseSource(now time.Duration) {
	s := &l.source
	switch s.selected = l.getSource(); {
	case l.isSuspected:
		s.current ^= SourceRouted
	case s.selected == SourceFleet:
		s.current, s.fleetFrames, s.trialAt, s.trialInterval = SourceFleet, carrierSet{}, 0, 0
		return
	case now >= s.trialAt && l.HasSession():
		s.trialInterval = min(max(2*s.trialInterval, minSourceTrialInterval), maxSourceTrialInterval)
		s.current, s.trialAt = SourceFleet, now+s.trialInterval
	default:
		s.current = SourceRouted
	}
	if s.current == SourceFleet && l.transport.sessions.IsEstablished(l.peer.ID) {
		s.fleetFrames.add(l.transport.sessions.GetNextCounter(l.peer.ID))
	}
}

// recordSourceAck takes an acknowledgement of a new frame, before it ends the link's suspicion.
func (l *Link) recordSourceAck(largest, arrived uint64) {
	switch {
	case l.source.fleetFrames.hasArrived(largest, arrived):
		l.selectSource(SourceFleet)
	case l.isSuspected:
		l.selectSource(SourceRouted)
	}
}

// recordSourceResponse takes a handshake response, which does not name the initiation that it answers. After a
// wrong guess the link is suspected again, or a trial succeeds.
func (l *Link) recordSourceResponse() {
	if l.isSuspected {
		l.selectSource(l.source.current)
	}
}

func (l *Link) selectSource(source Source) {
	l.source = sourceSelector{selected: source, current: source}
	l.transport.lastSource = source
}
