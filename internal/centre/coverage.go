package centre

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Every answer of "latest", "complete", "none" or "valid" rests on coverageReading.findCoverage: CheckHistory, CheckGroup, HasReportsOf and FindAlarmGaps.

const (
	// MaxGroupLag lets a heartbeat be repeated 4 times.
	MaxGroupLag = 25 * time.Second
	// awaitedSpecLifetime and maxAwaitedSpecs bound the reads that thousands of calls of CheckGroup cause.
	awaitedSpecLifetime = time.Second
	maxAwaitedSpecs     = 1024
)

// coverage says what the centre may lack of one station's reports.
type coverage struct {
	// deliveredUntil is the time before which the centre has each of the station's changes, or zero if the station has not shown that since the start.
	deliveredUntil time.Time
	// resumeFrom is the saved creation time before which the centre has each of the station's decisions.
	resumeFrom time.Time
	// refillUntil, unless zero, is the creation time before which the database has lost decisions of the station.
	refillUntil time.Time
	// prunedUntil, unless zero, is the creation time up to which the station had deleted decisions before it could deliver them.
	prunedUntil time.Time
	// A station is neither silent nor in contact for up to silenceTimeout after a start or a pause of the centre.
	hasReported, isSilent, isInContact bool
	// hasBacklog means that the last report, which arrived at reportedAt, left changes undelivered.
	hasBacklog    bool
	reportedAt    time.Time
	hasController bool
}

// coverageReading judges any number of stations by one reading of the clocks.
type coverageReading struct {
	db       *database.Database
	contacts contactReading
	now      time.Time
}

func (c *Centre) readCoverage() coverageReading {
	return coverageReading{c.db, c.contacts.takeReading(), c.config.ReadClock()}
}

func (r coverageReading) findCoverage(station fleet.StationID) coverage {
	last, hasReported := r.db.FindStation(station)
	return coverage{
		deliveredUntil: last.DeliveredUntil, resumeFrom: last.ResumeFrom, refillUntil: r.db.FindRefill(station), prunedUntil: last.Disk.PrunedUntil,
		hasReported: hasReported, isSilent: r.contacts.isSilentWithin(station, 0), isInContact: r.contacts.hasRecentContact(station),
		hasBacklog: last.HasBacklog, reportedAt: last.ReportedAt, hasController: last.Health.HasController,
	}
}

// isCurrent reports whether the centre has each of the station's changes that is older than maxLag.
func (c *coverage) isCurrent(now time.Time, maxLag time.Duration) bool {
	return now.Sub(c.deliveredUntil).Abs() <= maxLag
}

// CheckGroup fails unless requiredCount of members have delivered each change that is older than MaxGroupLag, and the centre knows
// the action of each decision of that age that the members may have shared. One member suffices to report every GO of the whole group.
func (c *Centre) CheckGroup(members []fleet.StationID, requiredCount int) error {
	if reason := c.Stations.findNotReadyReason(); reason != "" {
		return errors.New(reason)
	}
	reading, currentCount := c.readCoverage(), 0
	for _, member := range members {
		if found := reading.findCoverage(member); found.refillUntil.IsZero() && found.isCurrent(reading.now, MaxGroupLag) {
			currentCount++
		}
	}
	if currentCount < requiredCount {
		return fmt.Errorf("the reports of %d of %d members are current, expected %d", currentCount, len(members), requiredCount)
	}
	awaited, err := c.listRecentAwaitedSpecs(reading.now)
	isOutsider := func(station fleet.StationID) bool { return !slices.Contains(members, station) }
	for _, summary := range awaited {
		if len(awaited) == maxAwaitedSpecs || !isOutsider(summary.ID.Initiator()) && !slices.ContainsFunc(summary.Stations, isOutsider) {
			return fmt.Errorf("the centre has yet to fetch the members and the action of decision %s", summary.ID)
		}
	}
	return err
}

// HasReportsOf reports whether the centre can list each decision older than MaxGroupLag that any of stations holds. It is false for no stations.
func (c *Centre) HasReportsOf(stations []fleet.StationID) bool {
	if len(stations) == 0 || c.CheckGroup(stations, len(stations)) != nil {
		return false
	}
	now := c.config.ReadClock()
	awaited, err := c.listAwaitedSpecs(now, decision.ID{}, decision.GetLowestID(now.Add(-MaxGroupLag)), maxAwaitedSpecs)
	isSelected := func(station fleet.StationID) bool { return slices.Contains(stations, station) }
	return err == nil && len(awaited) < maxAwaitedSpecs &&
		!slices.ContainsFunc(awaited, func(summary *database.Summary) bool { return slices.ContainsFunc(summary.Stations, isSelected) })
}

// awaitedSpecCache has the last result of listAwaitedSpecs for CheckGroup.
type awaitedSpecCache struct {
	mutex     sync.Mutex
	readAt    time.Time
	summaries []*database.Summary
	err       error
}

func (c *Centre) listRecentAwaitedSpecs(now time.Time) ([]*database.Summary, error) {
	cache := &c.awaitedSpecs
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.readAt) >= awaitedSpecLifetime {
		cache.summaries, cache.err = c.listAwaitedSpecs(now, decision.ID{}, decision.GetLowestID(now.Add(-MaxGroupLag)), maxAwaitedSpecs)
		cache.readAt = time.Now()
	}
	return cache.summaries, cache.err
}

// AlarmGaps says why the centre may lack alarms that are open at stations which do not count as silent.
type AlarmGaps struct {
	// anyType and devices are empty if there is no gap. devices concerns only client.AlarmDeviceUnreadable.
	anyType, devices string
}

// Describe returns the empty string if the centre has every alarm of alarmType, which is empty for all types.
func (g AlarmGaps) Describe(alarmType client.AlarmType) string {
	if alarmType == "" || alarmType == client.AlarmDeviceUnreadable {
		return cmp.Or(g.anyType, g.devices)
	}
	return g.anyType
}

// FindAlarmGaps ignores a backlog, which alarms overtake, and a single station, since each member of a decision reports its alarms.
func (c *Centre) FindAlarmGaps() (gaps AlarmGaps) {
	reading, stations, hasContact := c.readCoverage(), c.GetFleet().Stations(), false
	var unheard, withoutDevices []string
	for index := range stations {
		station := &stations[index]
		if !station.CanBeMember() {
			continue
		}
		found := reading.findCoverage(station.ID)
		if hasContact = hasContact || found.isInContact; found.isSilent {
			continue
		}
		if !found.isInContact || !found.refillUntil.IsZero() {
			unheard = append(unheard, station.Name)
		}
		if found.hasController && c.Stations.Catalogue.IsAwaitingDevices(station.ID) {
			withoutDevices = append(withoutDevices, station.Name)
		}
	}
	switch gaps.anyType = c.Stations.findAlarmLossReason(); {
	case gaps.anyType != "":
	case !hasContact:
		gaps.anyType = "no station is in contact, so alarms may be missing"
	case len(unheard) >= protocol.MinMembers:
		gaps.anyType = fmt.Sprintf("%d stations (%s) have yet to report their alarms", len(unheard), fleet.AbbreviateNames(unheard))
	}
	if len(withoutDevices) > 0 {
		gaps.devices = fmt.Sprintf("%d stations (%s) have yet to report their devices", len(withoutDevices), fleet.AbbreviateNames(withoutDevices))
	}
	return gaps
}
