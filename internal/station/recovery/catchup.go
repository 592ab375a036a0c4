package recovery

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// catchUp lists the recent decisions of this station from other stations' disks, and starts a lookup
// for each. Safety does not depend on its completeness: Origin.JoinAfter prevents a second vote, and
// the time of the loss prevents a guess.
type catchUp struct {
	*environment
	finder *finder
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

// startCatchUp starts over. isBlocking delays the station's readiness.
func (c *catchUp) startCatchUp(now clock.Now, isBlocking bool) {
	for _, cursor := range c.cursors {
		c.config.RPC.Cancel(cursor.call)
	}
	c.hasFoundAny, c.startedAt, c.cursors, c.neighborCount, c.unswept = false, now.Mono, nil, 0, nil
	c.sweptCount, c.isBlocking = 0, c.isBlocking || isBlocking
	c.addNeighborSources(now, firstListCount, false)
	c.timers.Set(&c.timer, now.Mono)
}

// repeatListing asks station again, if the catch-up has given up on it or has ended with an earlier process.
func (c *catchUp) repeatListing(now clock.Now, station fleet.StationID) {
	c.cursors = slices.DeleteFunc(c.cursors, func(cursor listCursor) bool {
		return cursor.station == station && cursor.isDone && now.Mono >= cursor.silentSince+catchUpTimeout
	})
	c.addCursor(now, station, true)
}

func (c *catchUp) addNeighborSources(now clock.Now, count int, isLate bool) {
	neighbors := c.getNeighbors()
	for ; count > 0 && c.neighborCount < len(neighbors); count-- {
		c.addListSource(now, neighbors[c.neighborCount], isLate)
		c.neighborCount++
	}
}

func (c *catchUp) addListSource(now clock.Now, station fleet.StationID, isLate bool) {
	if len(c.cursors) < maxListCursors {
		c.addCursor(now, station, isLate)
	}
}

func (c *catchUp) addCursor(now clock.Now, station fleet.StationID, isLate bool) {
	if c.origin.GetLossTime().IsZero() || c.findCursor(station) >= 0 {
		return
	}
	c.cursors = append(c.cursors, listCursor{station: station, from: getRecentStart(c.origin.GetLossTime()), isLate: isLate, askAt: now.Mono, silentSince: now.Mono})
	c.timers.Set(&c.timer, now.Mono)
}

func (c *catchUp) advanceCatchUp(now clock.Now) {
	wakeAt := clock.Never
	for i := 0; i < len(c.cursors); i++ {
		if cursor := &c.cursors[i]; !cursor.isDone && !cursor.isReplaced && now.Mono >= cursor.silentSince+neighborTimeout {
			cursor.isReplaced = true
			c.addNeighborSources(now, 1, cursor.isLate)
		}
		cursor := &c.cursors[i]
		if cursor.isDone = cursor.isDone || now.Mono >= cursor.silentSince+catchUpTimeout; cursor.isDone {
			continue
		}
		if cursor.call == 0 && now.Mono >= cursor.askAt {
			c.requestListPage(now, cursor)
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
	c.timers.Set(&c.timer, wakeAt)
	c.scheduleSweep(now)
}

func (c *catchUp) requestListPage(now clock.Now, cursor *listCursor) {
	call := newPageCall(rpc.KindRecentPage, cursor.station, listing{from: cursor.from, createdUntil: c.origin.GetLossTime()}, cursor.silentSince+catchUpTimeout-now.Mono)
	if cursor.isLate {
		call.Priority = rpc.PriorityBulk
	}
	// askAt applies if the endpoint is full, or if the page cannot be used yet.
	cursor.call, _ = c.config.RPC.Start(now, call)
	cursor.askAt = now.Mono + c.drawRetryDelay(now.Mono-cursor.silentSince, maxPageRetryDelay)
}

// newPageCall returns the request for a page of station. The request is the call's owner.
func newPageCall(kind rpc.Kind, station fleet.StationID, request listing, timeout time.Duration) rpc.Call {
	return rpc.Call{Kind: kind, Peers: []fleet.StationID{station}, Body: codec.Encode(request.codeRequest), Timeout: timeout, Owner: &request}
}

// endListRequest takes the end of a call of requestListPage.
func (c *catchUp) endListRequest(now clock.Now, call rpc.CallID) {
	if index := slices.IndexFunc(c.cursors, func(cursor listCursor) bool { return cursor.call == call }); index >= 0 {
		c.cursors[index].call = 0
		c.timers.Set(&c.timer, now.Mono)
	}
}

func (c *catchUp) receiveListPage(now clock.Now, from fleet.StationID, page listing) {
	index := c.findCursor(from)
	if index < 0 || c.cursors[index].isDone || c.cursors[index].from != page.from {
		return
	}
	// Suspicion counts only from the first neighbors that are asked. Later any station may have restarted, and the sweep
	// reaches a new station while it already votes.
	if !c.cursors[index].isLate {
		c.origin.NoteFirstInquiry(page.hasEarlierDisk)
	}
	c.origin.NoteEarlierDisk(len(page.IDs) > 0 || page.hasEarlierDisk && c.isCentre(from))
	c.isFleetOlder = c.isFleetOlder || page.hasEarlierDisk
	if len(page.IDs) > 0 {
		c.hasFoundAny = true
		c.addNeighborSources(now, maxNeighbors, false)
	}
	for _, id := range page.IDs {
		if !c.origin.PredatesLoss(id) || c.records.IsLive(id) {
			continue
		}
		if e, err := c.records.FindEntry(now, id); err != nil || e == nil && !c.finder.addLookupSource(now, id, from) {
			return // The retry fetches this page again.
		}
	}
	cursor := &c.cursors[index]
	switch order := decision.CompareIDs(page.Next, page.from); {
	case cursor.isAtAlarms:
		cursor.isDone = order <= 0 || decision.CompareIDs(page.Next, getRecentStart(c.origin.GetLossTime())) >= 0
	case order < 0 && !page.Next.IsZero():
		cursor.isAtAlarms = true
	default:
		cursor.isDone = order <= 0
	}
	c.config.RPC.Cancel(cursor.call)
	cursor.from, cursor.call, cursor.silentSince, cursor.askAt = page.Next, 0, now.Mono, now.Mono
	c.timers.Set(&c.timer, now.Mono)
}
