package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// catchUp lists the recent decisions of this station from other stations' disks, and starts a lookup
// for each. Safety does not depend on its completeness: JoinAfter prevents a second vote, and
// lostBefore prevents a guess.
type catchUp struct {
	// isBlocking means that the listing delays readiness.
	isBlocking  bool
	hasFoundAny bool
	startedAt   time.Duration
	cursors     []listCursor
	// neighborCount neighbors have a cursor.
	neighborCount int
	timer         clock.Timer
	// unswept is the stations that the sweep has yet to ask, or nil before it starts.
	unswept    []fleet.StationID
	sweptCount int
	sweepTimer clock.Timer
	// isFleetOlder means that a station of the sweep suspects an earlier disk.
	isFleetOlder bool
}

// listCursor is the progress at one station.
type listCursor struct {
	station            fleet.StationID
	from               decision.ID
	isDone, isReplaced bool
	// isLate means that the station may be asked long after the start, with no evidence of a loss.
	isLate bool
	// isAtAlarms means that the recent decisions are listed, and the older ones with an alarm follow.
	isAtAlarms bool
	// call is the outstanding request, or zero. Without one, the next starts at askAt.
	call               rpc.CallID
	askAt, silentSince time.Duration
}

func (c *catchUp) findCursor(station fleet.StationID) int {
	return slices.IndexFunc(c.cursors, func(cursor listCursor) bool { return cursor.station == station })
}

// IsCaughtUp reports whether the station may vote: any disk loss is recorded on disk, and the
// listing of recent decisions is complete or has timed out.
func (r *Reconciler) IsCaughtUp() bool {
	return r.writes.lostBefore == writeNone && !r.catchUp.isBlocking
}

func (r *Reconciler) startCatchUp(now clock.Now) {
	c := &r.catchUp
	for _, cursor := range c.cursors {
		r.config.RPC.Cancel(cursor.call)
	}
	c.hasFoundAny, c.startedAt, c.cursors, c.neighborCount, c.unswept = false, now.Mono, nil, 0, nil
	c.sweptCount = 0
	r.addNeighborSources(now, firstListCount, false)
	r.timers.Set(&c.timer, now.Mono)
}

func (r *Reconciler) addNeighborSources(now clock.Now, count int, isLate bool) {
	c, neighbors := &r.catchUp, r.getNeighbors()
	for ; count > 0 && c.neighborCount < len(neighbors); count-- {
		r.addListSource(now, neighbors[c.neighborCount], isLate)
		c.neighborCount++
	}
}

func (r *Reconciler) addListSource(now clock.Now, station fleet.StationID, isLate bool) {
	if len(r.catchUp.cursors) < maxListCursors {
		r.addCursor(now, station, isLate)
	}
}

func (r *Reconciler) addCursor(now clock.Now, station fleet.StationID, isLate bool) {
	c := &r.catchUp
	if r.lostBefore.IsZero() || c.findCursor(station) >= 0 {
		return
	}
	c.cursors = append(c.cursors, listCursor{station: station, from: getRecentStart(r.lostBefore), isLate: isLate, askAt: now.Mono, silentSince: now.Mono})
	r.timers.Set(&c.timer, now.Mono)
}

func (r *Reconciler) advanceCatchUp(now clock.Now) {
	c := &r.catchUp
	wakeAt := clock.Never
	for i := 0; i < len(c.cursors); i++ {
		if cursor := &c.cursors[i]; !cursor.isDone && !cursor.isReplaced && now.Mono >= cursor.silentSince+neighborTimeout {
			cursor.isReplaced = true
			r.addNeighborSources(now, 1, cursor.isLate)
		}
		cursor := &c.cursors[i]
		if cursor.isDone = cursor.isDone || now.Mono >= cursor.silentSince+catchUpTimeout; cursor.isDone {
			continue
		}
		if cursor.call == 0 && now.Mono >= cursor.askAt {
			r.requestListPage(now, cursor)
		}
		if wakeAt = min(wakeAt, now.FindNextTime(cursor.silentSince+neighborTimeout, cursor.silentSince+catchUpTimeout)); cursor.call == 0 {
			wakeAt = min(wakeAt, cursor.askAt)
		}
	}
	unblockAt := c.startedAt + emptyBlockTimeout
	if c.hasFoundAny {
		unblockAt = c.startedAt + blockTimeout
	}
	if c.isBlocking = c.isBlocking && wakeAt != clock.Never && now.Mono < unblockAt; c.isBlocking {
		wakeAt = min(wakeAt, unblockAt)
	}
	r.timers.Set(&c.timer, wakeAt)
	r.scheduleSweep(now)
}

func (r *Reconciler) requestListPage(now clock.Now, cursor *listCursor) {
	call := newPageCall(rpc.KindRecentPage, cursor.station, listing{from: cursor.from, createdUntil: r.lostBefore}, cursor.silentSince+catchUpTimeout-now.Mono)
	if cursor.isLate {
		call.Priority = rpc.PriorityBulk
	}
	// askAt applies if the endpoint is full, or if the page cannot be used yet.
	cursor.call, _ = r.config.RPC.Start(now, call)
	cursor.askAt = now.Mono + r.drawRetryDelay(now.Mono-cursor.silentSince, maxPageRetryDelay)
}

// newPageCall returns the request for a page of station. The request is the call's owner.
func newPageCall(kind rpc.Kind, station fleet.StationID, request listing, timeout time.Duration) rpc.Call {
	return rpc.Call{Kind: kind, Peers: []fleet.StationID{station}, Body: encodePageRequest(request), Timeout: timeout, Owner: &request}
}

// endListRequest takes the end of a call of requestListPage.
func (r *Reconciler) endListRequest(now clock.Now, call rpc.CallID) {
	if index := slices.IndexFunc(r.catchUp.cursors, func(cursor listCursor) bool { return cursor.call == call }); index >= 0 {
		r.catchUp.cursors[index].call = 0
		r.timers.Set(&r.catchUp.timer, now.Mono)
	}
}

func (r *Reconciler) receiveListPage(now clock.Now, from fleet.StationID, page listing) {
	c := &r.catchUp
	index := c.findCursor(from)
	if index < 0 || c.cursors[index].isDone || c.cursors[index].from != page.from {
		return
	}
	r.noteListPage(from, &page, c.cursors[index].isLate)
	c.isFleetOlder = c.isFleetOlder || page.hasEarlierDisk
	if len(page.ids) > 0 {
		c.hasFoundAny = true
		r.addNeighborSources(now, maxNeighbors, false)
	}
	for _, id := range page.ids {
		if !r.predatesLoss(id) || r.host.IsLive(id) {
			continue
		}
		if e, err := r.findEntry(now, id); err != nil || e == nil && !r.addLookupSource(now, id, from) {
			return // The retry fetches this page again.
		}
	}
	cursor := &c.cursors[index]
	switch order := decision.CompareIDs(page.next, page.from); {
	case cursor.isAtAlarms:
		cursor.isDone = order <= 0 || decision.CompareIDs(page.next, getRecentStart(r.lostBefore)) >= 0
	case order < 0 && !page.next.IsZero():
		cursor.isAtAlarms = true
	default:
		cursor.isDone = order <= 0
	}
	r.config.RPC.Cancel(cursor.call)
	cursor.from, cursor.call, cursor.silentSince, cursor.askAt = page.next, 0, now.Mono, now.Mono
	r.timers.Set(&c.timer, now.Mono)
}

// loadListPage selects only by specs and by alarms of closed decisions, so the page reveals nothing about a live decision's threshold.
func (r *Reconciler) loadListPage(from fleet.StationID, request listing) (idPage, error) {
	if request.isForAlarms() {
		return buildAlarmPage(&request, from, r.listAlarmedSpecs(from, request.from)), nil
	}
	deadlineAfter, self := request.createdUntil.Add(-catchUpWindow), r.config.Self
	scan := idScan{from: request.from, createdUntil: request.createdUntil, maxScanned: maxScannedRecords, maxIDs: maxListedIDs}
	scan.isSelected = func(record *decision.Record) bool {
		return getMember(&record.Spec, from) != 0 && (record.Spec.ExecuteAt().After(deadlineAfter) || !record.Finished && getAlarms(record, self) != 0)
	}
	page, err := loadResult(r, query{kind: queryListPage, id: request.from, text: fmt.Sprint(from, request.createdUntil.UnixMilli())}, scan.fetchPage)
	if err == nil && page.next.IsZero() {
		page.next = findOlderAlarm(&request, r.listAlarmedSpecs(from, decision.ID{}))
	}
	return page, err
}

func (r *Reconciler) answerListRequest(from fleet.StationID, request listing) (body []byte, err error) {
	deadlineAfter := request.createdUntil.Add(-catchUpWindow)
	page, err := r.loadListPage(from, request)
	if err != nil {
		return nil, err
	}
	firstLoss, found := r.peerLosses[from]
	if !found {
		firstLoss, r.peerLosses[from] = request.createdUntil, request.createdUntil
	}
	// A fleet that was running well before the loss, or has restarted, makes a replaced disk likelier than a new station.
	hasEarlierDisk := len(page.ids) > 0 || !firstLoss.Equal(request.createdUntil) || r.lostBefore.Before(deadlineAfter) || !r.isLostSinceStart
	return encodePage(listing{idPage: page, hasEarlierDisk: hasEarlierDisk}), nil
}
