package reconcile

import (
	"bytes"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

const (
	// catchUpWindow selects the decisions to recover: those with a deadline at most this long before the loss.
	catchUpWindow = 10 * time.Minute
	// catchUpTimeout ends the listing if neighbors stay silent.
	catchUpTimeout = 10 * time.Minute
	// firstListCount neighbors are asked first. Every first boot is a catch-up that finds nothing, so
	// more are asked only if one lists a decision or stays silent for neighborTimeout.
	firstListCount  = 2
	neighborTimeout = 3 * time.Second
	// The listing delays readiness by at most emptyBlockTimeout, or blockTimeout once it has found a decision.
	emptyBlockTimeout = time.Second
	blockTimeout      = 3 * time.Second
)

// catchUp lists the recent decisions of this station from its neighbors' disks, and starts a lookup
// for each. Safety does not depend on its completeness: JoinAfter prevents a second vote, and
// lostBefore prevents a guess.
type catchUp struct {
	// isBlocking means that the listing delays readiness.
	isBlocking  bool
	hasFoundAny bool
	startedAt   time.Duration
	// cursors[i] is the progress at neighbor i.
	cursors []listCursor
	timer   clock.Timer
}

type listCursor struct {
	from               decision.ID
	isDone, isReplaced bool
	askAt, silentSince time.Duration
}

// IsCaughtUp reports whether the station may vote: any disk loss is recorded on disk, and the
// listing of recent decisions is complete or has timed out.
func (r *Reconciler) IsCaughtUp() bool {
	return r.writes.lostBefore == writeNone && !r.catchUp.isBlocking
}

func (r *Reconciler) startCatchUp(now clock.Now) {
	c := &r.catchUp
	c.hasFoundAny, c.startedAt, c.cursors = false, now.Mono, nil
	r.addListCursors(now, firstListCount)
	r.timers.Set(&c.timer, now.Mono)
}

func (r *Reconciler) addListCursors(now clock.Now, count int) {
	c := &r.catchUp
	from := decision.NewID(r.lostBefore.Add(-catchUpWindow-decision.MaxDeadline), 0, [decision.IDRandomBytes]byte{})
	for range min(count, len(r.getNeighbors())-len(c.cursors)) {
		c.cursors = append(c.cursors, listCursor{from: from, askAt: now.Mono, silentSince: now.Mono})
	}
}

func (r *Reconciler) advanceCatchUp(now clock.Now) {
	c := &r.catchUp
	if now.Mono >= c.startedAt+catchUpTimeout {
		c.cursors = nil
	}
	wakeAt := clock.Never
	for i := 0; i < len(c.cursors); i++ {
		if cursor := &c.cursors[i]; !cursor.isDone && !cursor.isReplaced && now.Mono >= cursor.silentSince+neighborTimeout {
			cursor.isReplaced = true
			r.addListCursors(now, 1)
		}
		cursor := &c.cursors[i]
		if cursor.isDone {
			continue
		}
		if now.Mono >= cursor.askAt {
			r.host.Send(r.config.Neighbors[i], encodeListRequest(listing{from: cursor.from, createdUntil: r.lostBefore}))
			cursor.askAt = now.Mono + r.getRetryDelay(now.Mono-cursor.silentSince, maxProbeDelay)
		}
		wakeAt = min(wakeAt, cursor.askAt)
	}
	unblockAt := c.startedAt + emptyBlockTimeout
	if c.hasFoundAny {
		unblockAt = c.startedAt + blockTimeout
	}
	if c.isBlocking = c.isBlocking && wakeAt != clock.Never && now.Mono < unblockAt; c.isBlocking {
		wakeAt = min(wakeAt, unblockAt)
	}
	r.timers.Set(&c.timer, wakeAt)
}

func (r *Reconciler) receiveListPage(now clock.Now, from fleet.StationID, page listing) {
	c := &r.catchUp
	index := slices.Index(r.getNeighbors(), from)
	if index < 0 || index >= len(c.cursors) || c.cursors[index].isDone || c.cursors[index].from != page.from {
		return
	}
	if len(page.ids) > 0 {
		c.hasFoundAny = true
		r.addListCursors(now, maxNeighbors)
		r.timers.Set(&c.timer, now.Mono)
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
	cursor.isDone = bytes.Compare(page.next[:], page.from[:]) <= 0
	cursor.from, cursor.silentSince, cursor.askAt = page.next, now.Mono, now.Mono+r.drawJitter(batchingDelay)
	r.timers.Set(&c.timer, now.Mono)
}

// answerListRequest reads only specs, so the page reveals nothing about a live decision's threshold.
func (r *Reconciler) answerListRequest(now clock.Now, from fleet.StationID, request listing) {
	if now.Mono < r.answerBudget.getAvailableAt() {
		return
	}
	page, scannedCount := listing{from: request.from}, 0
	deadlineAfter := request.createdUntil.Add(-catchUpWindow)
	err := r.config.Archive.ScanRecords(request.from, func(record decision.Record) bool {
		spec := &record.Spec
		if spec.ID.CreatedAt().After(request.createdUntil) {
			return false
		}
		if scannedCount++; scannedCount > maxScannedRecords || len(page.ids) == maxListedIDs {
			page.next = spec.ID
			return false
		}
		if _, isMember := spec.FindMember(from); isMember && spec.ExecuteAt().After(deadlineAfter) {
			page.ids = append(page.ids, spec.ID)
		}
		return true
	})
	if err == nil {
		r.sendAnswer(now, from, encodeListPage(page))
	}
}
