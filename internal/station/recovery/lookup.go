package recovery

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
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
	// promoteLookup applies to it from promoteAt, while a client may be waiting, which ends at awaitedUntil.
	promoteAt, awaitedUntil time.Duration

	timer clock.Timer
	// silentSince is the start, or the time from which the last itemLater promised an answer.
	silentSince                            time.Duration
	widenedAt, askAt, askedSince, expireAt time.Duration
}

// finder holds the lookups of a station.
type finder struct {
	*environment
	lookups map[decision.ID]*lookup
	// confirmedLookupCount is the number of lookups that a peer started.
	confirmedLookupCount int
	// stations holds Directory.ListStations, from the first search of the fleet.
	stations []fleet.StationID
	// promoteAt is when promoteLookup may next apply to any lookup.
	promoteAt time.Duration
}

func (f *finder) getSearchOrder(l *lookup) []fleet.StationID {
	if !l.isFleetWide {
		return f.getNeighbors()
	}
	return f.stations
}

// isSearched reports whether every station of the search has been asked, and isExhausted whether all have denied.
func (f *finder) isSearched(l *lookup) bool {
	return l.isWidened && l.searchedCount >= len(f.getSearchOrder(l))
}

func (f *finder) isExhausted(l *lookup) bool { return f.isSearched(l) && len(l.sources) == 0 }

func (f *finder) addSource(now clock.Now, l *lookup, station fleet.StationID) {
	if station != f.config.Self && f.config.Directory.HasStation(station) && !slices.Contains(l.sources, station) && len(l.sources) < maxLookupSources {
		l.sources = append(l.sources, station)
		f.askSource(now, l, station)
	}
}

// askSource expects no spec in a wider search, in which most stations have no record.
func (f *finder) askSource(now clock.Now, l *lookup, station fleet.StationID) {
	f.requestSpec(now, station, l.id, encodeFlag(!l.isWidened, specAnswerBytes))
}

// expediteLookup repeats the request to source as an urgent one. The open record of source waits for this station's state.
func (f *finder) expediteLookup(now clock.Now, l *lookup, source fleet.StationID) {
	if !l.isExpedited && slices.Contains(l.sources, source) {
		l.isExpedited = true
		f.cancelRequest(source, l.id)
		f.sendRequest(now, source, newSpecRequest(l.id), rpc.PriorityUrgent, urgentRequestTime, specAnswerBytes)
	}
}

// promoteLookup moves the overdue requests of a lookup for which a client waits ahead of the background requests, for widenDelay.
// It returns when to call it again.
func (f *finder) promoteLookup(now clock.Now, l *lookup) time.Duration {
	if l.isExpedited || now.Mono >= l.awaitedUntil || len(l.sources) == 0 {
		return clock.Never
	} else if dueAt := max(l.silentSince+minRetryDelay, l.promoteAt, f.promoteAt); now.Mono < dueAt {
		return dueAt
	}
	promotedCount := 0
	for _, source := range l.sources {
		if promotedCount < targetCount && f.config.RPC.IsResponsive(source) && f.hasRequest(source, l.id) {
			f.cancelRequest(source, l.id)
			f.sendRequest(now, source, newSpecRequest(l.id), rpc.PriorityNormal, widenDelay, specAnswerBytes)
			// A request that has timed out by askAt becomes a background request again.
			promotedCount, l.askAt, f.promoteAt = promotedCount+1, now.Mono+widenDelay+pollJitter, now.Mono+promotionInterval
		}
	}
	// Only background requests show that a source is silent, so they get as long before the next promotion.
	l.promoteAt = now.Mono + 2*widenDelay
	return l.promoteAt
}

func (f *finder) newLookup(now clock.Now, id decision.ID) *lookup {
	l := &lookup{id: id, silentSince: now.Mono, askAt: now.Mono, askedSince: now.Mono}
	l.timer.Fire = func(now clock.Now) { f.advanceLookup(now, l) }
	f.lookups[id] = l
	f.timers.Set(&l.timer, now.Mono)
	return l
}

// startClientLookup asks the initiator and sources first. It returns nil if clients already have maxClientLookups.
func (f *finder) startClientLookup(now clock.Now, id decision.ID, sources []fleet.StationID) *lookup {
	l := f.lookups[id]
	if l == nil {
		if len(f.lookups)-f.confirmedLookupCount >= maxClientLookups {
			return nil
		}
		l = f.newLookup(now, id)
		for _, source := range append([]fleet.StationID{id.Initiator()}, sources...) {
			f.addSource(now, l, source)
		}
	}
	if !l.isFleetWide && (id.Initiator() == f.config.Self || f.origin.PredatesLoss(id) || f.origin.MayBeDropped(id)) {
		f.searchFleet(now, l)
	}
	l.expireAt = max(l.expireAt, now.Mono+clientLookupTimeout)
	return l
}

func (f *finder) searchFleet(now clock.Now, l *lookup) {
	if f.stations == nil {
		f.stations = f.config.Directory.ListStations()
	}
	l.isFleetWide, l.searchedCount = true, 0
	f.timers.Set(&l.timer, now.Mono)
}

// addLookupSource records that source has a record of id that includes this station. It returns false
// if peers already have maxPeerLookups.
func (f *finder) addLookupSource(now clock.Now, id decision.ID, source fleet.StationID) bool {
	l := f.lookups[id]
	if l == nil || !l.isConfirmed {
		if f.confirmedLookupCount >= maxPeerLookups {
			return false
		}
		unconfirmed := l
		f.removeLookup(id)
		if l = f.newLookup(now, id); unconfirmed != nil {
			l.awaitedUntil = unconfirmed.awaitedUntil
		}
		l.isConfirmed = true
		f.confirmedLookupCount++
	}
	l.expireAt = now.Mono + exchangeTimeout
	if f.isCentre(source) {
		source = id.Initiator() // A member has the whole spec. The wider search includes the centres.
	}
	// Every member may ask, and a few of them suffice.
	if f.countResponsiveSources(l) < targetCount {
		f.addSource(now, l, source)
	}
	return true
}

func (f *finder) countResponsiveSources(l *lookup) (count int) {
	for _, station := range l.sources {
		if f.config.RPC.IsResponsive(station) {
			count++
		}
	}
	return count
}

// isQueuedAtResponsiveSource reports whether l only waits behind other requests. A wider search would
// lengthen that backlog.
func (f *finder) isQueuedAtResponsiveSource(l *lookup) bool {
	return slices.ContainsFunc(l.sources, func(station fleet.StationID) bool { return f.isExpectingAnswer(station, l.id) })
}

// isSearching reports whether the station may still get a record of id.
func (f *finder) isSearching(id decision.ID) bool {
	return f.lookups[id] != nil && !f.isExhausted(f.lookups[id])
}

// removeLookup ends the lookup of id, if there is one.
func (f *finder) removeLookup(id decision.ID) {
	l := f.lookups[id]
	if l == nil {
		return
	}
	delete(f.lookups, id)
	f.timers.Set(&l.timer, clock.Never)
	if l.isConfirmed {
		f.confirmedLookupCount--
	}
	f.dropSources(l)
}

func (f *finder) dropSources(l *lookup) {
	for _, station := range l.sources {
		f.cancelRequest(station, l.id)
	}
	l.sources = nil
}

func (f *finder) advanceLookup(now clock.Now, l *lookup) {
	if now.Mono >= l.expireAt {
		f.removeLookup(l.id)
		return
	}
	searchAt := clock.Never
	if !l.isForeign {
		searchAt = f.extendSearch(now, l)
	}
	if l.isForeign || f.isExhausted(l) {
		l.expireAt = min(l.expireAt, now.Mono+clientLookupTimeout)
	}
	if now.Mono >= l.askAt {
		for _, station := range l.sources {
			f.askSource(now, l, station)
		}
		l.askAt = now.Mono + f.drawRetryDelay(now.Mono-l.askedSince, maxRoundDelay)
	}
	promoteAt := f.promoteLookup(now, l)
	f.timers.Set(&l.timer, now.FindNextTime(l.askAt, l.expireAt, searchAt, promoteAt))
}

// extendSearch keeps maxNeighbors stations under way, and returns when to call it again. Silent
// stations stay sources, and do not hold the search up.
func (f *finder) extendSearch(now clock.Now, l *lookup) time.Duration {
	isWaiting := len(l.sources) > 0 && now.Mono < l.silentSince+widenDelay
	if isWaiting && (!l.isWidened || l.silentSince > l.widenedAt) {
		return l.silentSince + widenDelay
	}
	if !l.isWidened {
		if f.isQueuedAtResponsiveSource(l) {
			return now.Mono + minRetryDelay
		}
		l.isWidened, l.widenedAt = true, now.Mono
		if l.isConfirmed {
			f.addSource(now, l, l.id.Initiator())
		}
		for _, centre := range f.config.Centres {
			if f.origin.PredatesStart(l.id) || f.origin.MayBeDropped(l.id) { // Every member may have been rolled back.
				f.addSource(now, l, centre)
			}
		}
	}
	order := f.getSearchOrder(l)
	for l.searchedCount < len(order) && len(l.sources) < maxLookupSources && f.countResponsiveSources(l) < maxNeighbors {
		if station := order[l.searchedCount]; station != l.id.Initiator() {
			f.addSource(now, l, station)
		}
		l.searchedCount, l.expireAt = l.searchedCount+1, max(l.expireAt, now.Mono+clientLookupTimeout)
	}
	if f.isSearched(l) {
		return clock.Never
	}
	return now.Mono + minRetryDelay
}

// receiveLookupAnswer takes an answer without a state from one of l.sources.
func (f *finder) receiveLookupAnswer(now clock.Now, l *lookup, from fleet.StationID, answer *item) {
	index := slices.Index(l.sources, from)
	isFromInitiator := from == l.id.Initiator() && !l.isConfirmed
	switch {
	case answer.kind == itemLater:
		l.silentSince = now.Mono + answer.retryAfter
		if answer.retryAfter > 0 {
			l.askAt, l.askedSince = l.silentSince+f.drawJitter(pollJitter), l.silentSince
		}
	case answer.kind == itemNotMember, answer.kind == itemNoRecord && isFromInitiator:
		// The initiator saves a decision before it proposes it.
		l.isForeign = true
		f.dropSources(l)
	default:
		l.sources, l.hasDenial = slices.Delete(l.sources, index, index+1), true
		if isFromInitiator && !l.isFleetWide {
			f.searchFleet(now, l)
		}
	}
	f.timers.Set(&l.timer, now.Mono)
}

// restartLookupAtCentres reports whether it did, which it does once for a lookup. A centre supplies a decision that no member
// has closed only once it is resolved, so an earlier denial no longer holds.
func (f *finder) restartLookupAtCentres(now clock.Now, id decision.ID) bool {
	l := f.lookups[id]
	if l == nil || l.isForResolution || len(f.config.Centres) == 0 {
		return false
	}
	if !l.isConfirmed { // It may have ended as foreign.
		f.removeLookup(l.id)
		l = f.newLookup(now, id)
		f.addSource(now, l, id.Initiator())
	}
	l.isForResolution, l.expireAt = true, max(l.expireAt, now.Mono+clientLookupTimeout)
	for _, centre := range f.config.Centres {
		f.addSource(now, l, centre)
	}
	return true
}

// isFetchingUninvited reports whether this process has not got the proposal of id, which a member has shown to include this station.
func (f *finder) isFetchingUninvited(id decision.ID) bool {
	l := f.lookups[id]
	return l != nil && l.isConfirmed && !l.isForeign && !f.isExhausted(l) && !f.origin.PredatesStart(id) && !f.origin.IsLossTimeProvisional()
}

// describeMissing answers for an ID without a record. A new lookup also asks sources.
func (f *finder) describeMissing(now clock.Now, id decision.ID, sources []fleet.StationID) (decision.View, error) {
	view := decision.View{Spec: decision.Spec{ID: id}, Status: decision.StatusRecovering}
	notFound := decision.NewError(decision.CodeNotFound, "id", "this station is not a known member of decision %s", id)
	if f.origin.IsExpired(now, id) {
		view.Status = decision.StatusExpired
		return view, nil
	}
	if !f.origin.PredatesStart(id) && !f.origin.IsLossTimeProvisional() && !f.origin.MayBeDropped(id) {
		if f.isFetchingUninvited(id) {
			return view, nil
		}
		return decision.View{}, notFound
	}
	l := f.startClientLookup(now, id, sources)
	if l == nil {
		return decision.View{}, lifecycle.NewBusyError("looked up", maxClientLookups)
	}
	isSilent := now.Mono >= l.silentSince+lifecycle.UnknownTimeout
	switch {
	case l.isForeign:
		return decision.View{}, notFound
	case f.origin.PredatesLoss(id) || f.origin.MayBeDropped(id):
		l.awaitedUntil = now.Mono + clientLookupTimeout
		f.timers.Expedite(&l.timer, now.Mono)
		// An outstanding request to a station that answers shows nothing about the members.
		if isSilent && !f.isQueuedAtResponsiveSource(l) || f.isExhausted(l) {
			view.Status, view.Reason = decision.StatusUnknown, decision.ReasonDiskLost
		}
	case f.origin.IsLossTimeProvisional():
		// The answer stays recovering until ConfirmStart shows whether id predates the loss.
	case f.isExhausted(l) || isSilent && l.isFleetWide && l.hasDenial && f.isSearched(l):
		return decision.View{}, notFound
	}
	return view, nil
}
