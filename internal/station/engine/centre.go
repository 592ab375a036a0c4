package engine

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/station/live"
	"github.com/pelham-grid/gonogo/internal/station/operations"
)

// centreFeed connects the station's operations to the feed. A node that is itself a centre only passes messages on.
type centreFeed struct {
	// Service makes the type a feed.Host.
	*operations.Service
	live *live.Set
	// station is nil at a centre, and while the fleet has none.
	station *feed.Station
	version string
	// equipment is the argument of the last SetEquipment.
	equipment []feed.Item
	// hostFault is the argument of the last SetHostFault.
	hostFault error
	// events is the next Output.CentreEvents.
	events []rpc.Event
}

// SetHostFault tells the centres why the station is not ready, for a cause outside the engine. nil ends it.
func (e *Engine) SetHostFault(fault error) { e.centre.hostFault = fault }

// SetEquipment takes the whole of the controller's report, which is not nil, and sends the centres its changes.
func (e *Engine) SetEquipment(now clock.Now, items []feed.Item) {
	if e.centre.equipment = items; e.centre.station != nil {
		e.centre.station.SetEquipment(now, items)
	}
}

// SetTraffic takes the node's count of bytes for the centres. Call it again now and then.
func (e *Engine) SetTraffic(traffic feed.Traffic) {
	if e.centre.station != nil {
		e.centre.station.SetTraffic(traffic)
	}
}

// GetEquipment returns nil before the first SetEquipment. The caller must not modify the result.
func (e *Engine) GetEquipment() []feed.Item { return e.centre.equipment }

// linkAlarmDelay is for how long one of two links must have failed before the centres hear of it. It covers the longest fade.
const linkAlarmDelay = 30 * time.Second

// Open and Resolve return the handle that feed.Station.CompleteWrite gets.
func (c *centreFeed) Open(now clock.Now, request decision.Request) (handle any) {
	return c.Service.Open(now, request)
}

func (c *centreFeed) Resolve(now clock.Now, id decision.ID, resolution *decision.Resolution) (handle any) {
	return c.Service.Resolve(now, id, resolution)
}

func (c *centreFeed) LoadRecords(from decision.ID, limit int) ([]decision.Record, error) {
	return c.Records.Reader.LoadRecords(from, limit)
}

func (c *centreFeed) LoadCancelledActions(since time.Time) ([]action.State, error) {
	return c.Records.Reader.LoadCancelledActions(since)
}

func (c *centreFeed) GetHealth(now clock.Now) feed.Health {
	reason := c.FindNotReadyReason(now)
	if fault := c.hostFault; fault != nil {
		reason = fault.Error()
	}
	uplinks := c.Network.GetUplinkStatuses(now.Mono - linkAlarmDelay)
	return feed.Health{
		IsLinkDown:      [...]bool{uplinks[fleet.Primary] == transport.UplinkDown, uplinks[fleet.Backup] == transport.UplinkDown},
		HasUntestedLink: c.Self.HasBackup() && slices.Contains(uplinks[:], transport.UplinkUnknown),
		IsReady:         reason == "", NotReadyReason: reason, IsDraining: c.IsDraining, HasController: c.live.IsControllerConnected(), Version: c.version,
	}
}

func (c *centreFeed) GetDiskHistory(now clock.Now) feed.DiskHistory {
	return feed.DiskHistory{LostBefore: c.Origin.GetLossTime(), PrunedUntil: c.Origin.GetPrunedUntil(now)}
}

func (c *centreFeed) DeclareDiskLost(now clock.Now) {
	c.Reconciler.DeclareEarlierDisk(c.CorrectClock(now))
}

// updateCentres applies a new fleet.
func (c *centreFeed) updateCentres(now clock.Now) {
	var centres []fleet.StationID
	for _, centre := range c.Fleet.ListCentres() {
		centres = append(centres, centre.ID)
	}
	c.Reconciler.SetCentres(centres)
	switch {
	case c.Self.IsCentre || len(c.Fleet.ListCentres()) == 0:
		c.station = nil
	case c.station != nil:
		c.station.SetFleet(now, c.Fleet)
	default:
		c.station = feed.NewStation(now, feed.Config{
			Self: c.Self.ID, MaxClockError: c.MaxClockError, StartedAt: c.Origin.StartedAt, RPC: c.RPC(),
			// A source of its own keeps the feed from changing any other random draw.
			Random: rand.New(rand.NewPCG(uint64(c.Self.ID), uint64(now.Wall.UnixNano()))),
		}, c, c.Fleet)
		if c.equipment != nil {
			c.station.SetEquipment(now, c.equipment)
		}
	}
}

// reportRecords takes records that are on disk.
func (c *centreFeed) reportRecords(now clock.Now, records []decision.Record) {
	if station := c.station; station != nil {
		for index := range records {
			station.ObserveRecord(now, &records[index])
		}
	}
}

// advance runs first in Advance, because a centre's call is an input like a controller's.
func (c *centreFeed) advance(now clock.Now) {
	if station := c.station; station != nil {
		station.SetLivenessReported(c.Network.IsLivenessReported())
		station.Advance(now)
		c.Network.SetReportBacklog(now, station.HasBacklog(now))
	}
}

// completeOutput runs last in Advance.
func (c *centreFeed) completeOutput(now clock.Now, output *Output) {
	output.CentreEvents, c.events = c.events, nil
	if c.station == nil {
		return
	}
	for index := range output.Events {
		c.station.ObserveEvent(now, &output.Events[index])
	}
	for _, call := range output.Calls {
		c.station.CompleteWrite(call, call.ID, call.IsRepeat, call.Err)
	}
	output.WakeAt = min(output.WakeAt, c.station.GetWakeAt(now))
}
