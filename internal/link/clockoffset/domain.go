package clockoffset

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A wired relay samples thousands of clocks, and all of those stations act on what it reports. Some clock among them is
// always wrong, and a tower's stations can be wrong together. So it counts fault domains and not clocks: a tower is one, and
// so is each station without a tower.

const (
	// From minOutvotingDomainCount domains on, a pause needs two witnesses. It is then more likely that one witness
	// has a fault than that all others were paused together with the relay.
	minOutvotingDomainCount = 4
	// witnessLifetime is how long one witness's evidence of a pause waits for another's.
	witnessLifetime = sampleLifetime
)

// domainMap is immutable.
type domainMap struct {
	// indexes has the domain of each station.
	indexes map[fleet.StationID]int
	count   int
}

type domainMapKey struct{}

func buildDomainMap(f *fleet.Fleet) *domainMap {
	m, towers := &domainMap{indexes: make(map[fleet.StationID]int, len(f.Stations()))}, map[string]int{}
	for _, station := range f.Stations() {
		index, found := towers[station.Tower.Name]
		if !found {
			index, m.count = m.count, m.count+1
		}
		if m.indexes[station.ID] = index; station.Tower.Name != "" {
			towers[station.Tower.Name] = index
		}
	}
	return m
}

// domainState is the part of an Estimator that only a wired relay has.
type domainState struct {
	*domainMap
	// clocks is scratch space for each domain. sampled lists the domains that had a fresh sample at the last refresh.
	clocks  []rangeSet
	sampled []int
	// monotonic and wall hold evidence of a pause from each kind of clock. A tower can share a wrong wall clock, so it is one
	// witness of those. No source of time moves a monotonic clock, so each station is a witness of its own.
	monotonic, wall witness
}

// CountByDomain makes the Estimator that of a wired relay of f. Call it again for each new fleet.
func (e *Estimator) CountByDomain(f *fleet.Fleet) {
	m := f.Memoize(domainMapKey{}, func() any { return buildDomainMap(f) }).(*domainMap)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.domains, e.validUntil = &domainState{domainMap: m, clocks: make([]rangeSet, m.count)}, 0
	for _, c := range e.peers {
		c.domain = m.indexes[c.peer]
	}
}

// getDomain returns zero unless the Estimator counts by domain.
func (e *Estimator) getDomain(peer fleet.StationID) int {
	if e.domains == nil {
		return 0
	}
	return e.domains.indexes[peer]
}

// addDomainVotes gives each domain the two middle clocks of its fresh samples as votes, or its only one. It uses the peers' own
// clocks, because their references consist of wired relays, which may share a source of time. It changes nothing, and returns
// false, unless a quorum of samples is fresh.
func (e *Estimator) addDomainVotes(now time.Duration) (hasQuorum bool) {
	d := e.domains
	for _, domain := range d.sampled {
		d.clocks[domain].reset()
	}
	d.sampled = d.sampled[:0]
	freshCount := 0
	for index, c := range e.peers {
		if age := now - c.sampledAt; age < sampleLifetime {
			if d.clocks[c.domain].count() == 0 {
				d.sampled = append(d.sampled, c.domain)
			}
			d.clocks[c.domain].add(c.own.widen((age + cacheTime) / driftDivisor))
			e.peers[index], e.peers[freshCount] = e.peers[freshCount], c
			freshCount++
		}
	}
	if freshCount < quorumSize {
		return false
	}
	e.expirePeers(freshCount)
	for _, domain := range d.sampled {
		clocks := &d.clocks[domain]
		clocks.sort()
		middles := [...]int{(clocks.count() - 1) / 2, clocks.count() / 2}
		for _, index := range middles[:min(clocks.count(), len(middles))] {
			middle := epochRange{clocks.lows[index], clocks.highs[index]}
			e.owns.add(middle)
			e.references.add(middle)
			e.votes = append(e.votes, vote{reference: middle})
		}
	}
	return true
}

// witness is a station or a domain that has shown a pause which no other has confirmed.
type witness struct {
	id           int
	duration, at time.Duration
}

// confirm takes that witness id shows a pause of duration, and returns the part that another has shown too.
func (w *witness) confirm(now time.Duration, id int, duration time.Duration) (confirmed time.Duration) {
	if now-w.at > witnessLifetime {
		w.duration = 0
	}
	if w.id != id {
		confirmed = min(duration, w.duration)
		w.duration -= confirmed
	}
	if rest := duration - confirmed; rest > w.duration {
		*w = witness{id: id, duration: rest, at: now}
	}
	return confirmed
}

func (e *Estimator) needsTwoWitnesses() bool {
	return e.domains != nil && len(e.domains.sampled) >= minOutvotingDomainCount
}

// confirmMonotonicGain returns the part of a peer's gain that counts as a pause of this station. If no other peer
// confirms the rest in time, that was the peer's fault, and isDismissed is true.
func (e *Estimator) confirmMonotonicGain(last, next *peerClock, gain time.Duration) (confirmed time.Duration, isDismissed bool) {
	if gain <= 0 || !e.needsTwoWitnesses() {
		return gain, false
	}
	if last.unconfirmedSince != 0 && next.sampledAt-last.unconfirmedSince > witnessLifetime {
		return 0, true
	}
	if confirmed = e.domains.monotonic.confirm(next.sampledAt, int(next.peer), gain); confirmed < gain {
		if next.unconfirmedSince = last.unconfirmedSince; next.unconfirmedSince == 0 {
			next.unconfirmedSince = next.sampledAt
		}
	}
	return confirmed, false
}

// confirmWallGain is confirmMonotonicGain for what a peer's wall clock has gained across its restart.
func (e *Estimator) confirmWallGain(next *peerClock, gain time.Duration) time.Duration {
	if gain <= 0 || !e.needsTwoWitnesses() {
		return max(gain, 0)
	}
	return e.domains.wall.confirm(next.sampledAt, next.domain, gain)
}
