package transport

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Source selects the local address of a datagram. On a host with one address the first two are the same.
type Source uint8

// Sources.
const (
	// SourceFleet is the station's address in the fleet file, which a peer's firewall may require.
	SourceFleet Source = iota
	// SourceRouted is the address that the kernel selects for the route. After a failover to another uplink,
	// that uplink's carrier may drop every other source.
	SourceRouted
	// SourceBackup is the socket of the backup link.
	SourceBackup
)

// GetUplink returns the local link of the source.
func (s Source) GetUplink() fleet.UplinkID {
	if s == SourceBackup {
		return fleet.Backup
	}
	return fleet.Primary
}

// sourceSelector finds a Source from which the frames of a station with one link arrive, and prefers SourceFleet. Only
// acknowledgements can tell: an interface keeps its address without a carrier, and its carrier without service.
type sourceSelector struct {
	// selected is the source of a link that is not suspected, and current that of the latest transmit opportunity.
	selected, current Source
	// fleetFrames holds the frames that were sent from SourceFleet as a trial.
	fleetFrames            carrierSet
	trialAt, trialInterval time.Duration
}

// chooseSource sets the source of a transmit opportunity. A suspected link alternates.
func (s *sourceSelector) chooseSource(now time.Duration, isSuspected, hasSession bool) {
	switch {
	case isSuspected:
		s.current ^= SourceRouted
	case s.selected == SourceFleet:
		*s = sourceSelector{}
	case now >= s.trialAt && hasSession:
		s.trialInterval = min(max(2*s.trialInterval, minSourceTrialInterval), maxSourceTrialInterval)
		s.current, s.trialAt = SourceFleet, now+s.trialInterval
	default:
		s.current = SourceRouted
	}
}

func (s *sourceSelector) recordFrame(counter uint64, isSuspected bool) {
	if s.current == SourceFleet && (isSuspected || s.selected != SourceFleet) {
		s.fleetFrames.add(counter)
	}
}

// recordAck takes an acknowledgement of a new frame, before it ends the link's suspicion. It reports whether that selects a source.
func (s *sourceSelector) recordAck(largest, arrived uint64, isSuspected bool) (isSelected bool) {
	switch {
	case s.fleetFrames.hasArrived(largest, arrived):
		s.selectSource(SourceFleet)
	case isSuspected:
		s.selectSource(SourceRouted)
	default:
		return false
	}
	return true
}

func (s *sourceSelector) selectSource(source Source) {
	*s = sourceSelector{selected: source, current: source}
}

// getExpectedSource returns the source that is expected to work for l. A link without a session follows the station's other links.
func (t *Transport) getExpectedSource(l *Link) Source {
	if l.HasSession() {
		return l.paths.source.selected
	}
	return t.lastSource
}

// getSource returns the Source of a datagram on a local link. A station with a backup link never needs SourceRouted.
func (t *Transport) getSource(uplink fleet.UplinkID, selected Source) Source {
	switch {
	case uplink == fleet.Backup:
		return SourceBackup
	case t.self.HasBackup():
		return SourceFleet
	default:
		return selected
	}
}
