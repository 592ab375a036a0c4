package dissemination

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// watchSlack lets a check that mostly finds nothing to do share a wake-up.
const watchSlack = minWatchInterval / 10

// relayWatch is a member's check of its relays while its claim gets no reply. A member whose claim has been
// acknowledged sends nothing. It would not notice that all relays have restarted, and no helper could pass its NAT.
type relayWatch struct {
	timer clock.Timer
	// orphanedAt is since when the member has had no reachable relay, or clock.Never.
	orphanedAt time.Duration
}

// awaitsRelay reports whether the member needs a relay for the votes or for a level.
func (m *Member) awaitsRelay(now clock.Now) bool {
	if m.claim.Kind != wire.KindVoted && m.claim.Kind != wire.KindLevel {
		return false // A placeholder has no claim, and no spec.
	}
	return now.Mono < m.pacer.getCutoff(m.claim.Level+1)+m.spec.CloseAt-m.spec.SettleAt
}

func (m *Member) hasReachableRelay() bool {
	return slices.ContainsFunc(m.attachments, func(a *attachment) bool { return a.channel.Link().IsReachable() })
}

// hasOnlyLostRelays reports whether the member's relays are wired, and have been replaced together with their secondary relays.
func (m *Member) hasOnlyLostRelays() bool {
	host := m.node.host
	return len(m.attachments) > 0 && !slices.ContainsFunc(m.attachments, func(a *attachment) bool {
		relay := a.channel.Link().Peer().ID
		return !host.IsLost(relay) || !host.IsLost(cmp.Or(host.FindSecondaryRelay(relay), relay))
	})
}

// ReviewLostRelays follows a change of Host.IsLost. A member that waits for commit_at would otherwise let the initiator
// through its NAT too late.
func (n *Node) ReviewLostRelays(now clock.Now) {
	for _, id := range slices.SortedFunc(maps.Keys(n.members), decision.CompareIDs) {
		if m := n.members[id]; m.awaitsRelay(now) && m.hasOnlyLostRelays() {
			n.timers.Expedite(&m.watch.timer, now.Mono)
		}
	}
}

func (m *Member) getWatchInterval() time.Duration {
	return max(clock.Scale(m.pacer.LevelTime, stallLevels), minWatchInterval)
}

// restartWatch follows a new claim, or a check that has found a relay.
func (m *Member) restartWatch(now clock.Now) {
	w := &m.watch
	if w.timer.Fire == nil {
		w.timer.Fire = m.probeRelays
	}
	w.orphanedAt = clock.Never
	m.node.timers.SetWithSlack(&w.timer, max(now.Mono+m.getWatchInterval(), m.pacer.commitAt-watchLead), watchSlack)
}

// probeRelays tests the links to the member's relays. While none is reachable, it contacts one more helper
// after each attempt timeout.
func (m *Member) probeRelays(now clock.Now) {
	if !m.awaitsRelay(now) {
		return
	}
	n, w := m.node, &m.watch
	for _, a := range m.attachments {
		a.channel.Link().Probe(now)
	}
	if m.hasReachableRelay() {
		m.restartWatch(now)
		return
	}
	w.orphanedAt = min(w.orphanedAt, now.Mono)
	helpers, attempt := n.host.ListHelpers(m.spec), int((now.Mono-w.orphanedAt)/m.pacer.getAttemptTimeout())
	if m.hasOnlyLostRelays() {
		// Only the initiator can still take over, and it does so only well before commit_at.
		if helpers = nil; now.Mono < m.pacer.commitAt {
			helpers = append(helpers, m.id.Initiator())
		}
	}
	for _, helper := range helpers[:min(attempt+1, len(helpers))] {
		if n.AllowAlternatePeer(now) && n.AllowHandshake(now, n.transport.EnsureLink(helper)) {
			n.transport.EnsureLink(helper).Probe(now)
		}
	}
	n.timers.Set(&w.timer, now.Mono+m.pacer.getAttemptTimeout())
}
