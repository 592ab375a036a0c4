package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// The catch-up fetches only recent decisions and open alarms, and gives up on a silent station. So that no list or export
// lacks a decision silently, every node also lists the IDs in the station's decision.HistoryGap, which closes once the station
// has them all. The check fetches no older decision: that could raise an alarm for a settled one whose other members are down.

const (
	// historyRetryPeriod is how long a page is requested at the rate of a fast sweep.
	historyRetryPeriod = 30 * time.Second
	// An export makes even a first boot ask at that rate for historyRefreshPeriod, once in each historyRefreshInterval at most.
	historyRefreshPeriod   = 4 * time.Second
	historyRefreshInterval = 10 * time.Second
	// exportSweepInterval lets an export ask 2,000 nodes for the first time before the timeout of its client.
	exportSweepInterval = sweepInterval / 2
	// maxExportSweep plus historyRefreshPeriod is below that timeout, so a slow link does not fail a new station's export.
	maxExportSweep = 52 * time.Second
)

var errHistoryIncomplete = errors.New("the history of the station is incomplete")

type historyCheck struct {
	*environment
	catchUp *catchUp
	// isStored is false without Recovered.HistoryGap. The check then does nothing.
	isStored bool
	gap      decision.HistoryGap
	// savedGap is the last one that a batch has confirmed.
	savedGap         decision.HistoryGap
	isClockConfirmed bool
	// isLossSuspected means that isHistoryLossSuspected has been true.
	isLossSuspected bool
	// cursors has the centres, the stations, nearest first, and then the relay_only ones. It is rebuilt if isFleetCurrent is false.
	cursors             []*historyCursor
	firstRelayOnlyIndex int
	isFleetCurrent      bool
	// nextIndex is where the search for a due cursor starts, so that none starves the others.
	nextIndex int
	// A request at the rate of a first boot's sweep waits for slowRequestAt, and any other for fastRequestAt.
	fastRequestAt, slowRequestAt time.Duration
	// refreshUntil is the end of the last historyRefreshPeriod, or zero.
	refreshUntil time.Duration
	// Requests are exportSweepInterval apart before exportSweepUntil, which is not extended after exportSweepDeadline.
	exportSweepUntil, exportSweepDeadline time.Duration
	timer                                 clock.Timer
}

// historyCursor is the progress at one node. It stays at a page for as long as that has an ID which the station lacks.
type historyCursor struct {
	station             fleet.StationID
	from                decision.ID
	isDone, hasAnswered bool
	// wasEverAsked means that this process has sent the node a request.
	wasEverAsked bool
	// lackedID is the first ID of the current page that the station lacks, or zero.
	lackedID           decision.ID
	hasRepeatedCatchUp bool
	// isAsked means that the current page has been requested, first at firstAskedAt.
	isAsked             bool
	firstAskedAt, askAt time.Duration
}

func (c *historyCursor) isAskedWithin(now clock.Now, period time.Duration) bool {
	return !c.isAsked || now.Mono < c.firstAskedAt+period
}

// isRecheckDue reports whether a refresh has yet to request the page with lackedID again.
func (c *historyCursor) isRecheckDue() bool { return !c.isAsked && !c.lackedID.IsZero() }

// isListing reports whether the node answers, and has further pages.
func (c *historyCursor) isListing(now clock.Now) bool {
	return c.hasAnswered && !c.isDone && c.isAskedWithin(now, neighborTimeout)
}

// findListingCursor returns the index of a node whose further pages an export needs, or -1.
func (h *historyCheck) findListingCursor(now clock.Now) int {
	if h.hasCentreListing() {
		return -1
	}
	return slices.IndexFunc(h.cursors, func(cursor *historyCursor) bool { return cursor.isListing(now) })
}

func (h *historyCheck) start(now clock.Now) {
	if gap := h.config.Recovered.HistoryGap; gap != nil {
		h.gap, h.savedGap, h.isStored = *gap, *gap, true
	}
	// In a new fleet, each station starts at a different node.
	h.slowRequestAt, h.nextIndex, h.timer.Fire = now.Mono+firstBootSweepInterval, int(h.config.Self), h.advanceHistoryCheck
	h.wakeHistoryCheck(now)
}

func (h *historyCheck) isHistoryCheckOpen() bool {
	return h.isStored && !h.gap.IsClosed && !h.isCentre(h.config.Self)
}

func (h *historyCheck) wakeHistoryCheck(now clock.Now) {
	if h.isHistoryCheckOpen() {
		h.timers.Expedite(&h.timer, now.Mono)
	}
}

// reopenHistoryGap follows a peer's proof of a rollback, which may be of any age.
func (h *historyCheck) reopenHistoryGap(now clock.Now) {
	h.gap.AddLoss(time.Time{})
	h.cursors = nil
	h.changeHistoryFleet(now)
}

func (h *historyCheck) confirmHistoryClock(now clock.Now) {
	h.isClockConfirmed = true
	h.wakeHistoryCheck(now)
}

func (h *historyCheck) changeHistoryFleet(now clock.Now) {
	h.isFleetCurrent = false
	h.wakeHistoryCheck(now)
}

func (h *historyCheck) isHistoryLossSuspected() bool {
	return h.gap.IsLossProven || h.catchUp.isSweepFast()
}

// noteHistorySuspicion ends the slow pace of a first boot.
func (h *historyCheck) noteHistorySuspicion(now clock.Now) {
	if h.isStored && !h.isLossSuspected && h.isHistoryLossSuspected() {
		h.isLossSuspected = true
		h.wakeHistoryCheck(now)
	}
}

func (h *historyCheck) appendHistoryGap(batch *decision.Batch) {
	if h.isStored && (h.gap != h.savedGap || !batch.LostBefore.IsZero()) {
		batch.LostBefore, batch.HistoryGap = h.origin.GetLossTime(), new(h.gap)
	}
}

func (h *historyCheck) updateHistoryCursors() {
	previous := map[fleet.StationID]*historyCursor{}
	for _, cursor := range h.cursors {
		previous[cursor.station] = cursor
	}
	stations := slices.Concat(h.config.Centres, h.config.Directory.ListStations())
	h.cursors, h.firstRelayOnlyIndex, h.isFleetCurrent = nil, len(stations), true
	for _, station := range slices.Concat(stations, h.config.Directory.ListRelayOnlyStations()) {
		cursor := previous[station]
		if cursor == nil {
			cursor = &historyCursor{station: station, from: decision.GetLowestID(h.gap.From)}
		}
		h.cursors = append(h.cursors, cursor)
	}
}

// hasCentreListing reports whether a centre has listed the whole gap, with no decision that the station lacks.
func (h *historyCheck) hasCentreListing() bool {
	cursors := h.cursors
	return slices.ContainsFunc(cursors[:min(len(h.config.Centres), len(cursors))], func(cursor *historyCursor) bool { return cursor.isDone })
}

// lacksRecord returns decision.ErrPending until the record is read. Any other error counts as a lack.
func (h *historyCheck) lacksRecord(now clock.Now, id decision.ID) (isLacking bool, err error) {
	gap := &h.gap
	if !id.IsZero() && !h.records.IsLive(id) && !h.origin.IsExpired(now, id) {
		record, err := h.records.Reader.LoadRecord(id)
		if errors.Is(err, decision.ErrPending) {
			return false, err
		}
		// A decision can name a station before its first boot, but not have its vote or come from it.
		if (id.Initiator() == h.config.Self || record != nil && record.Vote == protocol.VoteYes) && h.origin.PredatesLoss(id) {
			gap.IsLossProven = true
		}
		isLacking = record == nil
	}
	if !isLacking && id == gap.MissingID {
		gap.MissingID = decision.ID{}
	}
	return isLacking, nil
}

func (h *historyCheck) advanceHistoryCheck(now clock.Now) {
	if !h.isHistoryCheckOpen() {
		return
	}
	if !h.isFleetCurrent {
		h.updateHistoryCursors()
	}
	if h.isClockConfirmed && h.gap.Until.IsZero() {
		h.gap.Until = slices.MaxFunc([]time.Time{h.origin.GetLossTime(), h.origin.JoinAfter}, time.Time.Compare).Round(0)
	}
	if h.isClockConfirmed && now.Wall.Sub(h.gap.Until) > h.config.Retention {
		h.closeHistoryGap()
		return
	}
	if slices.ContainsFunc(h.cursors, func(cursor *historyCursor) bool { return !cursor.isDone }) {
		h.timers.Set(&h.timer, h.requestHistoryPage(now))
		return
	}
	// The node that listed MissingID may have lost it since, or have left the fleet.
	switch isLacking, err := h.lacksRecord(now, h.gap.MissingID); {
	case err != nil:
		h.timers.Set(&h.timer, now.Mono+sweepInterval)
	case isLacking:
		h.timers.Set(&h.timer, now.Mono+maxRoundDelay)
	default:
		h.closeHistoryGap()
	}
}

func (h *historyCheck) closeHistoryGap() {
	h.gap, h.cursors = decision.HistoryGap{IsClosed: true}, nil
}

// requestHistoryPage sends at most one request, and returns when to call it again.
func (h *historyCheck) requestHistoryPage(now clock.Now) (wakeAt time.Duration) {
	if h.isBudgetSpent() {
		return now.Mono + sweepInterval // Requests for decisions go first.
	}
	isUrgent := h.isHistoryLossSuspected() || now.Mono < h.refreshUntil
	// A station that is new in an old fleet makes the others scan their whole archives. That is not urgent once a centre has answered.
	isScanUrgent := h.gap.IsLossProven || !h.hasCentreListing()
	wakeAt = now.Mono + maxRoundDelay
	for offset := range len(h.cursors) {
		index := (h.nextIndex + offset) % len(h.cursors)
		cursor := h.cursors[index]
		if cursor.isDone {
			continue
		}
		isFast := (isUrgent || index < len(h.config.Centres)) && cursor.isAskedWithin(now, historyRetryPeriod) && (isScanUrgent || !cursor.hasAnswered || cursor.isRecheckDue())
		askAt := max(cursor.askAt, h.fastRequestAt)
		if !isFast {
			askAt = max(askAt, h.slowRequestAt)
		}
		if !isUrgent && index >= len(h.config.Centres)+firstListCount {
			askAt = max(askAt, h.origin.StartedAt+firstBootSweepDelay)
		}
		if now.Mono < askAt {
			wakeAt = min(wakeAt, askAt)
			continue
		}
		if oldest := decision.GetLowestID(now.Wall.Add(-h.config.Retention)); !cursor.isAsked && h.isClockConfirmed && decision.CompareIDs(cursor.from, oldest) < 0 {
			cursor.from = oldest
		}
		// The request is sent once, since the repeats to all silent nodes share the pace of the sweep.
		call := newPageCall(rpc.KindHistoryPage, cursor.station, listing{from: cursor.from, createdUntil: h.gap.Until}, historyRetryPeriod)
		call.RetryInterval, call.ReplyBytes = historyRetryPeriod, encodeFlag(cursor.hasAnswered, pageBytes)
		_, _ = h.config.RPC.Start(now, call) // A full endpoint equals a loss.
		if !cursor.isAsked {
			cursor.isAsked, cursor.wasEverAsked, cursor.firstAskedAt = true, true, now.Mono
		}
		cursor.askAt = now.Mono + h.drawRetryDelay(now.Mono-cursor.firstAskedAt, maxRoundDelay)
		if h.nextIndex, h.fastRequestAt = index+1, now.Mono+sweepInterval; !isFast {
			h.slowRequestAt = now.Mono + firstBootSweepInterval
		}
		if now.Mono < h.exportSweepUntil {
			h.fastRequestAt = now.Mono + exportSweepInterval
		}
		return h.fastRequestAt
	}
	return wakeAt
}

func (h *historyCheck) receiveHistoryPage(now clock.Now, from fleet.StationID, page listing) error {
	if !h.isHistoryCheckOpen() {
		return nil
	}
	index := slices.IndexFunc(h.cursors, func(cursor *historyCursor) bool {
		return cursor.station == from && cursor.from == page.from && cursor.isAsked && !cursor.isDone
	})
	if index < 0 {
		return nil
	}
	var lackedIDs []decision.ID
	for _, id := range page.IDs {
		if isLacking, err := h.lacksRecord(now, id); err != nil {
			return err
		} else if isLacking && h.gap.ContainsID(id) {
			lackedIDs = append(lackedIDs, id)
		}
	}
	cursor := h.cursors[index]
	if cursor.hasAnswered, cursor.lackedID = true, cmp.Or(lackedIDs...); len(lackedIDs) > 0 {
		h.noteLackedID(now, cursor, cursor.lackedID)
	} else {
		next, found := h.gap.FindNextID(page.Next)
		cursor.isDone = !found || decision.CompareIDs(page.Next, page.from) <= 0
		cursor.from, cursor.isAsked, cursor.askAt = next, false, now.Mono
	}
	h.wakeHistoryCheck(now)
	return nil
}

func (h *historyCheck) noteLackedID(now clock.Now, cursor *historyCursor, id decision.ID) {
	gap := &h.gap
	if !h.origin.PredatesLoss(id) {
		return
	}
	if h.origin.GetLossTime().Sub(id.CreatedAt()) > catchUpWindow && (gap.MissingID.IsZero() || h.origin.IsExpired(now, gap.MissingID)) {
		gap.MissingID = id
	}
	if !cursor.hasRepeatedCatchUp {
		cursor.hasRepeatedCatchUp = true
		h.catchUp.repeatListing(now, cursor.station)
	}
}

// listRelayOnlySources returns the relay_only stations that have listed a lacked ID, since the search of the fleet for id omits them.
func (h *historyCheck) listRelayOnlySources(id decision.ID) (sources []fleet.StationID) {
	if !h.isHistoryCheckOpen() || !h.origin.PredatesLoss(id) {
		return nil
	}
	for _, cursor := range h.cursors[min(h.firstRelayOnlyIndex, len(h.cursors)):] {
		if !cursor.lackedID.IsZero() {
			sources = append(sources, cursor.station)
		}
	}
	return sources
}

// noteFetchedID exempts the export that follows a get of MissingID from historyRefreshInterval.
func (h *historyCheck) noteFetchedID(id decision.ID) {
	if id == h.gap.MissingID {
		h.refreshUntil = 0
	}
}

// extendExportSweep reports whether a node has yet to be asked or is still listing, within maxExportSweep. If so, the refresh lasts for another historyRefreshPeriod,
// and continues with that node or with a centre that is due.
func (h *historyCheck) extendExportSweep(now clock.Now) bool {
	index := slices.IndexFunc(h.cursors, func(cursor *historyCursor) bool { return !cursor.wasEverAsked })
	if index < 0 {
		index = h.findListingCursor(now)
	}
	if index < 0 || now.Mono >= h.exportSweepDeadline {
		return false
	}
	if centreIndex := slices.IndexFunc(h.cursors[:min(index, len(h.config.Centres))], func(cursor *historyCursor) bool {
		return !cursor.isDone && now.Mono >= cursor.askAt && cursor.isAskedWithin(now, historyRetryPeriod)
	}); centreIndex >= 0 {
		index = centreIndex
	}
	h.refreshUntil, h.exportSweepUntil, h.nextIndex = now.Mono+historyRefreshPeriod, now.Mono+time.Second, index
	h.wakeHistoryCheck(now)
	return true
}

// refreshHistoryCheck asks the nodes that have yet to complete their listing again, nearest first.
func (h *historyCheck) refreshHistoryCheck(now clock.Now) {
	if h.refreshUntil != 0 && now.Mono < h.refreshUntil-historyRefreshPeriod+historyRefreshInterval {
		return
	}
	h.refreshUntil, h.exportSweepDeadline, h.nextIndex = now.Mono+historyRefreshPeriod, now.Mono+maxExportSweep, 0
	for _, cursor := range h.cursors {
		cursor.isAsked, cursor.askAt = false, now.Mono
	}
	h.wakeHistoryCheck(now)
}

// CheckHistory fails if the station may lack a decision of its own that another node holds, with an ID from from to below before.
// A zero before is no limit. The error wraps decision.ErrHistoryCheckPending while the answers that are due may end it.
// A caller that repeats the call for historyRefreshPeriod after the last decision.ErrHistorySweepPending sets canWait.
func (r *Reconciler) CheckHistory(now clock.Now, from, before decision.ID, canWait bool) error {
	return r.history.checkRange(now, from, before, canWait)
}

func (h *historyCheck) checkRange(now clock.Now, from, before decision.ID, canWait bool) error {
	if !h.isHistoryCheckOpen() {
		return nil
	}
	gap := h.getReportedGap(now)
	if first, found := gap.FindNextID(from); !found || !before.IsZero() && decision.CompareIDs(first, before) >= 0 {
		return nil
	}
	if canWait {
		h.refreshHistoryCheck(now)
		if index := slices.IndexFunc(h.cursors, (*historyCursor).isRecheckDue); index >= 0 {
			h.nextIndex = index
		}
	}
	lackedID, isPending, silentCount := gap.MissingID, !h.isFleetCurrent, 0
	for _, cursor := range h.cursors {
		lackedID = cmp.Or(lackedID, cursor.lackedID)
		isPending = isPending || !cursor.isDone && cursor.isAskedWithin(now, neighborTimeout)
		silentCount += encodeFlag(!cursor.isDone, 1)
	}
	// Without proof, a silent node does not count: a new fleet has stations that are not installed yet. So an export waits
	// only until each has been asked and for historyRefreshPeriod, and a list is incomplete meanwhile only if the catch-up has found a decision.
	isAwaited := h.origin.IsLostSinceStart() && h.catchUp.hasFoundAny && !h.hasCentreListing()
	isRefreshing, needsEveryNode := canWait && now.Mono < h.refreshUntil, h.catchUp.isSweepFast() || !h.hasCentreListing()
	if canWait {
		isAwaited = isRefreshing // A centre lacks the decisions that have yet to be reported.
	}
	var cause error
	switch {
	case canWait && needsEveryNode && !gap.IsLossProven && lackedID.IsZero() && h.extendExportSweep(now):
		cause = decision.ErrHistorySweepPending
	case canWait && !gap.IsLossProven && lackedID.IsZero() && h.findListingCursor(now) >= 0:
		cause = fmt.Errorf("%w: its disk is new, and other nodes are still searching their archives for its decisions; repeat the export", errHistoryIncomplete)
	case !gap.IsLossProven && lackedID.IsZero() && (!isPending || !isAwaited):
		return nil
	case isPending && (gap.MissingID.IsZero() || isRefreshing): // A get may have fetched MissingID since its last page.
		cause = decision.ErrHistoryCheckPending
	case !lackedID.IsZero():
		cause = fmt.Errorf("%w: it lacks decisions that another node holds, such as %s, which get fetches", errHistoryIncomplete, lackedID)
	default:
		cause = fmt.Errorf("%w: it has had a disk loss, and %d of the other nodes have not listed its decisions", errHistoryIncomplete, silentCount)
	}
	return fmt.Errorf("%w; decisions created %s may be missing", cause, formatGapRange(&gap))
}

// getReportedGap gives a gap with no end the latest time that the start may have had, by the present clock and the listed IDs.
// A small fleet with a dead station never confirms a clock.
func (h *historyCheck) getReportedGap(now clock.Now) decision.HistoryGap {
	gap := h.gap
	if gap.Until.IsZero() {
		times := []time.Time{h.origin.GetLossTime(), h.origin.JoinAfter, now.Wall.Add(h.origin.StartedAt - now.Mono + 2*h.config.MaxClockError)}
		for _, cursor := range h.cursors {
			times = append(times, cursor.lackedID.CreatedAt())
		}
		gap.Until = slices.MaxFunc(times, time.Time.Compare)
	}
	return gap
}

func formatGapRange(gap *decision.HistoryGap) string {
	until := gap.Until.UTC().Format(time.RFC3339Nano)
	if gap.From.IsZero() {
		return "up to " + until
	}
	return "from " + gap.From.UTC().Format(time.RFC3339Nano) + " to " + until
}
