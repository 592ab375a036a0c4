package recovery

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// lookup fetches the spec of a decision that this station has no record of. It ends as an entry.
//
// Only the spec names the members. If the initiator cannot supply it, the lookup asks the other
// stations, nearest first.
type lookup struct {
	id decision.ID
	// sources have not yet denied having a record.
	sources []fleet.StationID
	// isConfirmed means that a peer has a record that includes this station.
	isConfirmed bool
	// isForeign means that the decision does not exist or does not include this station.
	isForeign bool
	// isWidened means that the search has gone beyond the first source. It has covered searchedCount
	// stations, and goes beyond the neighbors only if isFleetWide.
	isWidened, isFleetWide bool
	searchedCount          int
	hasDenial              bool
	// isForResolution means that it has asked the centres since a resolution arrived.
	isForResolution bool
	// isExpedited means that it has sent its one urgent request.
	isExpedited bool

	timer clock.Timer
	// silentSince is the start, or the time from which the last itemLater promised an answer.
	silentSince                            time.Duration
	widenedAt, askAt, askedSince, expireAt time.Duration
}

func (r *Reconciler) getSearchOrder(l *lookup) []fleet.StationID {
	if !l.isFleetWide {
		return r.getNeighbors()
	}
	return r.stations
}

func (r *Reconciler) getNeighbors() []fleet.StationID {
	return r.config.Neighbors[:min(len(r.config.Neighbors), maxNeighbors)]
}

// isSearched reports whether every station of the search has been asked, and isExhausted whether all have denied.
func (r *Reconciler) isSearched(l *lookup) bool {
	return l.isWidened && l.searchedCount >= len(r.getSearchOrder(l))
}

func (r *Reconciler) isExhausted(l *lookup) bool { return r.isSearched(l) && len(l.sources) == 0 }

func (r *Reconciler) addSource(now clock.Now, l *lookup, station fleet.StationID) {
	if station != r.config.Self && r.host.HasStation(station) && !slices.Contains(l.sources, station) && len(l.sources) < maxLookupSources {
		l.sources = append(l.sources, station)
		r.askSource(now, l, station)
	}
}

// askSource expects no spec in a wider search, in which most stations have no record.
func (r *Reconciler) askSource(now clock.Now, l *lookup, station fleet.StationID) {
	r.requestSpec(now, station, l.id, encodeFlag(!l.isWidened, specAnswerBytes))
}

// expediteLookup repeats the request to source as an urgent one. The open record of source waits for this station's state.
func (r *Reconciler) expediteLookup(now clock.Now, l *lookup, source fleet.StationID) {
	if !l.isExpedited && slices.Contains(l.sources, source) {
		l.isExpedited = true
		r.cancelRequest(source, l.id)
		r.sendRequest(now, source, newSpecRequest(l.id), rpc.PriorityUrgent, urgentRequestTime, specAnswerBytes)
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
		r.addSource(now, l, id.Initiator())
		r.addRelayOnlySources(now, l)
	}
	if !l.isFleetWide && (id.Initiator() == r.config.Self || r.predatesLoss(id)) {
		r.searchFleet(now, l)
	}
	l.expireAt = max(l.expireAt, now.Mono+clientLookupTimeout)
	return l
}

func (r *Reconciler) searchFleet(now clock.Now, l *lookup) {
	if r.stations == nil {
		r.stations = r.host.ListStations()
	}
	l.isFleetWide, l.searchedCount = true, 0
	r.timers.Set(&l.timer, now.Mono)
}

// addLookupSource records that source has a record of id that includes this station. It returns false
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
	if r.isCentre(source) {
		source = id.Initiator() // A member has the whole spec. The wider search includes the centres.
	}
	// Every member may ask, and a few of them suffice.
	if r.countResponsiveSources(l) < targetCount {
		r.addSource(now, l, source)
	}
	return true
}

func (r *Reconciler) countResponsiveSources(l *lookup) (count int) {
	for _, station := range l.sources {
		if r.config.RPC.IsResponsive(station) {
			count++
		}
	}
	return count
}

// isQueuedAtResponsiveSource reports whether l only waits behind other requests. A wider search would
// lengthen that backlog.
func (r *Reconciler) isQueuedAtResponsiveSource(l *lookup) bool {
	return slices.ContainsFunc(l.sources, func(station fleet.StationID) bool {
		return r.config.RPC.IsResponsive(station) && r.hasRequest(station, l.id)
	})
}

func (r *Reconciler) removeLookup(l *lookup) {
	delete(r.lookups, l.id)
	r.timers.Set(&l.timer, clock.Never)
	if l.isConfirmed {
		r.confirmedLookupCount--
	}
	r.dropSources(l)
}

func (r *Reconciler) dropSources(l *lookup) {
	for _, station := range l.sources {
		r.cancelRequest(station, l.id)
	}
	l.sources = nil
}

func (r *Reconciler) advanceLookup(now clock.Now, l *lookup) {
	if now.Mono >= l.expireAt {
		r.removeLookup(l)
		return
	}
	searchAt := clock.Never
	if !l.isForeign {
		searchAt = r.extendSearch(now, l)
	}
	if l.isForeign || r.isExhausted(l) {
		l.expireAt = min(l.expireAt, now.Mono+clientLookupTimeout)
	}
	if now.Mono >= l.askAt {
		for _, station := range l.sources {
			r.askSource(now, l, station)
		}
		l.askAt = now.Mono + r.drawRetryDelay(now.Mono-l.askedSince, maxRoundDelay)
	}
	r.timers.Set(&l.timer, now.FindNextTime(l.askAt, l.expireAt, searchAt))
}

// extendSearch keeps maxNeighbors stations under way, and returns when to call it again. Silent
// stations stay sources, and do not hold the search up.
func (r *Reconciler) extendSearch(now clock.Now, l *lookup) time.Duration {
	isWaiting := len(l.sources) > 0 && now.Mono < l.silentSince+widenDelay
	if isWaiting && (!l.isWidened || l.silentSince > l.widenedAt) {
		return l.silentSince + widenDelay
	}
	if !l.isWidened {
		if r.isQueuedAtResponsiveSource(l) {
			return now.Mono + minRetryDelay
		}
		l.isWidened, l.widenedAt = true, now.Mono
		if l.isConfirmed {
			r.addSource(now, l, l.id.Initiator())
		}
		for _, centre := range r.config.Centres {
			if r.predatesStart(l.id) { // Every member may have been rolled back.
				r.addSource(now, l, centre)
			}
		}
	}
	order := r.getSearchOrder(l)
	for l.searchedCount < len(order) && len(l.sources) < maxLookupSources && r.countResponsiveSources(l) < maxNeighbors {
		if station := order[l.searchedCount]; station != l.id.Initiator() {
			r.addSource(now, l, station)
		}
		l.searchedCount, l.expireAt = l.searchedCount+1, max(l.expireAt, now.Mono+clientLookupTimeout)
	}
	if r.isSearched(l) {
		return clock.Never
	}
	return now.Mono + minRetryDelay
}

func (r *Reconciler) receiveLookupAnswer(now clock.Now, l *lookup, from fleet.StationID, answer *item) {
	index := slices.Index(l.sources, from)
	if index < 0 {
		return
	}
	isFromInitiator := from == l.id.Initiator() && !l.isConfirmed
	switch {
	case answer.kind == itemState:
		if answer.state.spec != nil && r.addFetchedSpec(now, from, &answer.state) && !l.isConfirmed {
			// The catch-up missed this decision, so its members may hold more that it missed.
			r.addListSource(now, from, !r.predatesLoss(l.id))
		}
		return
	case answer.kind == itemLater:
		l.silentSince = now.Mono + answer.retryAfter
		if answer.retryAfter > 0 {
			l.askAt, l.askedSince = l.silentSince+r.drawJitter(pollJitter), l.silentSince
		}
	case answer.kind == itemNotMember, answer.kind == itemNoRecord && isFromInitiator:
		// The initiator saves a decision before it proposes it.
		l.isForeign = true
		r.dropSources(l)
	default:
		l.sources, l.hasDenial = slices.Delete(l.sources, index, index+1), true
		if isFromInitiator && !l.isFleetWide {
			r.searchFleet(now, l)
		}
	}
	r.timers.Set(&l.timer, now.Mono)
}

// addFetchedSpec adds an entry that has no vote, level or outcome, and reports whether it did. A zero
// threshold is fetched later.
func (r *Reconciler) addFetchedSpec(now clock.Now, from fleet.StationID, state *memberState) bool {
	spec, id := state.spec, state.spec.ID
	if getMember(spec, r.config.Self) == 0 || getMember(spec, from) == 0 && !r.isCentre(from) {
		return false
	}
	// The engine may have joined the decision since the lookup started.
	existing, err := r.findEntry(now, id)
	if err != nil {
		return false
	}
	if existing != nil || r.host.IsLive(id) {
		if l := r.lookups[id]; l != nil {
			r.removeLookup(l)
		}
		return false
	}
	e := r.newEntry(now, decision.Record{Spec: *spec, Threshold: state.threshold, FirstCutoff: state.firstCutoff})
	if now.Mono < e.dueAt && !r.predatesStart(id) {
		// By this station's clock the engine can still join it.
		return false
	}
	e.saved, e.published, e.isDirty, e.isFetched = nil, nil, true, true
	r.noteEarlierDisk(r.predatesLoss(id))
	r.noteFetchedID(id)
	return r.retainEntry(now, e)
}
