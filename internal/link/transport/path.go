package transport

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// Path joins one link of this station to one link of a peer.
type Path struct {
	id wire.PathID
	// local and remote are the nominal links of the two ends.
	local, remote fleet.Link
	// usableRate is the bytes per second that the path can take. The scheduler already paces the local primary link.
	usableRate float64
	// busyUntil is when the copies that were sent so far conform to usableRate.
	busyUntil time.Duration
	// declaredAddress is that of the fleet file, and address follows a peer behind NAT. Either is invalid while it is unknown.
	declaredAddress, address netip.AddrPort

	roundTripEstimator
	pathLiveness
	wakeup wakeup
	burst  burstSamples
}

// pathLiveness tracks whether a path delivers. It is used only on a link with several paths.
type pathLiveness struct {
	// isDown is true for a path through a backup link until its first confirmation.
	isDown bool
	// unconfirmedCount frames have asked for an answer since unconfirmedSince, and the peer has confirmed none of them.
	unconfirmedSince time.Duration
	unconfirmedCount int
	// requestedAt is the time of the last wire.PathRequest.
	sentAt, requestedAt, heardAt, confirmedAt time.Duration
	// deliveredAt is when the peer last reported a frame on the path, whether or not that confirmed it.
	deliveredAt time.Duration
	// needsRequest means that the local address has changed since requestedAt.
	needsRequest bool
}

func newPath(id wire.PathID, self, peer *fleet.Station) *Path {
	p := &Path{id: id, pathLiveness: pathLiveness{
		isDown: id != 0, unconfirmedSince: clock.Never, sentAt: distantPast, requestedAt: distantPast, heardAt: distantPast, confirmedAt: distantPast,
	}}
	p.setStations(self, peer)
	nominal := 2 * p.getHopTime(scheduler.FrameBytes)
	p.roundTrip, p.deviation = nominal+nominal/2, nominal/4
	return p
}

func (p *Path) setStations(self, peer *fleet.Station) {
	remote := peer.GetUplink(p.id.GetRemote())
	p.local, p.remote, p.usableRate = self.GetUplink(p.id.GetLocal()).Link, remote.Link, scheduler.GetPacedRate(remote.Link.Rate)
	if p.id.GetLocal() == fleet.Backup {
		p.usableRate = scheduler.GetPacedRate(p.getSlowerRate())
	}
	if remote.Address != p.declaredAddress {
		p.declaredAddress, p.address = remote.Address, remote.Address
	}
}

func (p *Path) getHopTime(wireBytes int) time.Duration {
	return p.local.GetHopTime(p.remote, wireBytes)
}

func (p *Path) getSlowerRate() fleet.BitRate { return min(p.local.Rate, p.remote.Rate) }

func (p *Path) getSendTime(wireBytes int) time.Duration {
	return clock.FromSeconds(float64(wireBytes) / p.usableRate)
}

// getSilenceLimit returns for how long a working path may be silent while frames arrive on another.
func (p *Path) getSilenceLimit() time.Duration { return max(p.roundTrip, minCopySilence) }

// chooseAddress also tries the declared address of a silent path, since a learned NAT mapping expires.
func (p *Path) chooseAddress(random *rand.Rand, isSilent bool) netip.AddrPort {
	if isSilent && p.address != p.declaredAddress && p.declaredAddress.IsValid() && random.IntN(2) == 0 {
		return p.declaredAddress
	}
	return p.address
}

func (p *pathLiveness) expectConfirmation(now time.Duration) {
	p.unconfirmedSince, p.unconfirmedCount = min(p.unconfirmedSince, now), p.unconfirmedCount+1
}

// hasFailed tells a path that is down from one that has yet to be tested.
func (p *Path) hasFailed() bool {
	return p.isDown && p.sentAt-p.unconfirmedSince > minPathDownTime+2*p.getTimeout()
}

// getTurnAt orders the paths for a copy. One that has been heard since its last datagram is first unless it may deliver
// only that way, and one that has failed waits longer.
func (p *Path) getTurnAt(now time.Duration) time.Duration {
	switch {
	case p.heardAt > p.sentAt && now-p.unconfirmedSince < p.getTimeout():
		return distantPast - p.heardAt
	case p.hasFailed():
		return p.sentAt + minPathProbeSpacing
	default:
		return p.sentAt
	}
}

// confirm takes the peer's word that a frame has arrived. That word may have taken another path, so a path that is down or
// active must also deliver in the other direction. The peer answers on any other only if asked to.
func (p *pathLiveness) confirm(now time.Duration, isActive bool) {
	if p.deliveredAt = now; !p.isDown && !isActive || p.heardAt >= p.unconfirmedSince {
		p.isDown, p.unconfirmedSince, p.unconfirmedCount, p.confirmedAt = false, clock.Never, 0, now
	}
}

// getRetryAt returns when an unconfirmed path next needs a wire.PathRequest. The spacing grows with the silence up to maxSpacing.
func (p *Path) getRetryAt(now, maxSpacing time.Duration) time.Duration {
	spacing := max(minPathProbeSpacing, 2*p.getTimeout())
	// A datagram on a path that is down shows that it may have returned.
	if p.isDown && p.heardAt <= p.requestedAt {
		spacing = max(spacing, min((now-p.unconfirmedSince)/pathBackoffDivisor, maxSpacing))
	}
	return max(p.unconfirmedSince, p.requestedAt) + spacing
}
