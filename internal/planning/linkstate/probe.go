package linkstate

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/transport"
)

// probeIdleLinks sends the probes that a relay's estimates have requested, within keepaliveShare. With mayLossHaveEnded,
// it probes every link on which it measures the loss.
func (m *delayMeter) probeIdleLinks(now clock.Now, mayLossHaveEnded bool) (isProbing bool) {
	var links []*transport.Link
	for _, l := range m.config.Transport.ListLinks() {
		role := l.GetRole()
		if role.Keepalive > 0 && l.HasSession() && l.IsReachable() && (mayLossHaveEnded && role.MeasuresLoss || m.ensurePeer(l.Peer().ID).delay.probeCount > 0) {
			links = append(links, l)
		}
	}
	interval := clock.Scale(getPollTime(m.home, keepaliveShare), float64(len(links))/float64(len(m.home.Members)))
	for _, l := range links {
		if l.GetIdleTime(now.Mono) >= max(interval, minProbeInterval/2, l.GetRoundTrip()) {
			delay := &m.ensurePeer(l.Peer().ID).delay
			delay.probeCount = max(delay.probeCount-1, 0)
			l.Announce(now)
		}
	}
	return len(links) > 0
}
