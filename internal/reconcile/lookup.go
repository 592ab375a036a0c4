package reconcile

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

const (
	// Clients and peers have separate limits, so that neither can exclude the other.
	maxClientLookups = 256
	maxPeerLookups   = 1024
	// clientLookupTimeout is the lifetime of a lookup, and of its result, after the last Get.
	clientLookupTimeout = time.Minute
	// widenDelay is the time that the first source has to answer before the neighbors are asked too.
	widenDelay       = 2 * time.Second
	maxLookupSources = 16
	// maxNeighbors is the number of neighbors that a lookup or a catch-up uses.
	maxNeighbors = 8
)

// lookup fetches the spec of a decision that this station has no record of. It ends as an entry.
type lookup struct {
	id      decision.ID
	sources []lookupSource
	// isConfirmed means that a peer has a record that includes this station.
	isConfirmed bool
	// isForeign means that the decision does not exist or does not include this station.
	isForeign bool
	isWidened bool

	timer clock.Timer
	// silentSince is the start, or the time from which the last itemLater promised an answer.
	silentSince                 time.Duration
	askAt, askedSince, expireAt time.Duration
}

type lookupSource struct {
	station     fleet.StationID
	hasNoRecord bool
}

func (l *lookup) findSource(station fleet.StationID) int {
	return slices.IndexFunc(l.sources, func(source lookupSource) bool { return source.station == station })
}

func (l *lookup) hasCandidates() bool {
	return slices.ContainsFunc(l.sources, func(source lookupSource) bool { return !source.hasNoRecord })
}

func (l *lookup) isExhausted() bool { return l.isWidened && !l.hasCandidates() }

func (r *Reconciler) addSource(l *lookup, station fleet.StationID) {
	if station != r.config.Self && station != 0 && l.findSource(station) < 0 && len(l.sources) < maxLookupSources {
		l.sources = append(l.sources, lookupSource{station: station})
	}
}

func (r *Reconciler) newLookup(now clock.Now, id decision.ID) *lookup {
	l := &lookup{id: id, silentSince: now.Mono, askAt: now.Mono, askedSince: now.Mono}
	l.timer.Fire = func(now clock.Now) { r.advanceLookup(now, l) }
	r.lookups[id] = l
	r.timers.Set(&l.timer, now.Mono)
	return l
}

// startClientLookup returns nil if clients already have maxClientLookups.
func (r *Reconciler) startClientLookup(now clock.Now, id decision.ID) *lookup {
	l := r.lookups[id]
	if l == nil {
		if len(r.lookups)-r.confirmedLookupCount >= maxClientLookups {
			return nil
		}
		l = r.newLookup(now, id)
		r.addSource(l, id.Initiator())
	}
	l.expireAt = max(l.expireAt, now.Mono+clientLookupTimeout)
	return l
}

// addLookupSource notes that source has a record of id that includes this station. It returns false
// if peers already have maxPeerLookups.
func (r *Reconciler) addLookupSource(now clock.Now, id decision.ID, source fleet.StationID) bool {
	l := r.lookups[id]
	if l == nil || !l.isConfirmed {
		if r.confirmedLookupCount >= maxPeerLookups {
			return false
		}
		if l != nil {
			r.removeLookup(l)
		}
		l = r.newLookup(now, id)
		l.isConfirmed = true
		r.confirmedLookupCount++
	}
	l.expireAt = now.Mono + exchangeTimeout
	r.addSource(l, source)
	if index := l.findSource(source); index >= 0 {
		l.sources[index].hasNoRecord = false
	}
	return true
}

func (r *Reconciler) removeLookup(l *lookup) {
	delete(r.lookups, l.id)
	r.timers.Set(&l.timer, clock.Never)
	if l.isConfirmed {
		r.confirmedLookupCount--
	}
	for _, source := range l.sources {
		r.cancelRequest(source.station, l.id)
	}
}

func (r *Reconciler) advanceLookup(now clock.Now, l *lookup) {
	if now.Mono >= l.expireAt {
		r.removeLookup(l)
		return
	}
	if !l.isWidened && !l.isForeign && (!l.hasCandidates() || now.Mono >= l.silentSince+widenDelay) {
		l.isWidened, l.askAt = true, now.Mono
		r.addSource(l, l.id.Initiator())
		for _, neighbor := range r.getNeighbors() {
			r.addSource(l, neighbor)
		}
	}
	if l.isForeign || l.isExhausted() {
		l.expireAt = min(l.expireAt, now.Mono+clientLookupTimeout)
	}
	if now.Mono >= l.askAt {
		for _, source := range l.sources {
			if !source.hasNoRecord && !l.isForeign {
				r.queueRequest(now, source.station, l.id)
			}
		}
		l.askAt = now.Mono + r.getRetryDelay(now.Mono-l.askedSince, maxAskDelay)
	}
	r.timers.Set(&l.timer, findNextTime(now, l.askAt, l.expireAt, l.silentSince+widenDelay))
}

func (r *Reconciler) getNeighbors() []fleet.StationID {
	return r.config.Neighbors[:min(len(r.config.Neighbors), maxNeighbors)]
}

func (r *Reconciler) receiveLookupAnswer(now clock.Now, l *lookup, from fleet.StationID, answer *item) {
	index := l.findSource(from)
	if index < 0 {
		return
	}
	switch answer.kind {
	case itemState:
		if answer.state.spec != nil {
			r.adoptSpec(now, l, from, &answer.state)
		}
		return
	case itemLater:
		l.silentSince = now.Mono + answer.retryAfter
		if answer.retryAfter > 0 {
			l.askAt, l.askedSince = l.silentSince+r.drawJitter(batchingDelay), l.silentSince
		}
	case itemNotMember:
		l.isForeign = true
	case itemNoRecord:
		// The initiator saves a decision before it proposes it.
		l.isForeign = l.isForeign || from == l.id.Initiator() && !l.isConfirmed
		l.sources[index].hasNoRecord = true
	case itemForgotten:
		l.sources[index].hasNoRecord = true
	}
	r.timers.Set(&l.timer, now.Mono)
}

// adoptSpec replaces l with an entry that has no vote, level or outcome.
func (r *Reconciler) adoptSpec(now clock.Now, l *lookup, from fleet.StationID, state *memberState) {
	_, includesSelf := state.spec.FindMember(r.config.Self)
	_, includesSender := state.spec.FindMember(from)
	if !includesSelf || !includesSender {
		return
	}
	// The engine may have joined the decision since the lookup started.
	_, found, err := r.config.Archive.FindRecord(l.id)
	if err != nil {
		return
	}
	if found || r.host.IsLive(l.id) {
		r.removeLookup(l)
		return
	}
	e := r.newEntry(now, decision.Record{Spec: *state.spec, Threshold: state.threshold})
	if now.Mono < e.dueAt && !r.predatesStart(l.id) {
		// By this station's clock the engine can still join it.
		return
	}
	e.saved, e.isDirty = nil, true
	r.retainEntry(now, e)
}
