package engine

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// centreState connects the engine to the feed. A node that is itself a centre only passes messages on.
type centreState struct {
	// station is nil at a centre, and while the fleet has none.
	station *feed.Station
	version string
	// equipment is the argument of the last SetEquipment.
	equipment []feed.Item
	// hostFault is the argument of the last SetHostFault.
	hostFault error
	// findSpec and loadActionState are nil at a station.
	findSpec        func(decision.ID) (*decision.Spec, error)
	loadActionState func(decision.ActionID) (action.State, error)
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

// centreHost is the Engine as feed.Host.
type centreHost struct{ *Engine }

func (h centreHost) GetHealth(now clock.Now) feed.Health {
	reason := h.findNotReadyReason(now)
	if fault := h.centre.hostFault; fault != nil {
		reason = fault.Error()
	}
	uplinks := h.network.GetUplinkStatuses(now.Mono - linkAlarmDelay)
	return feed.Health{
		IsLinkDown: [...]bool{uplinks[fleet.Primary] == transport.UplinkDown, uplinks[fleet.Backup] == transport.UplinkDown},
		IsReady:    reason == "", NotReadyReason: reason, IsDraining: h.drain.isActive, HasController: h.isControllerConnected, Version: h.centre.version,
	}
}

// Open returns the handle that feed.Station.CompleteWrite gets.
func (h centreHost) Open(now clock.Now, request decision.Request) (handle any) {
	return h.Engine.Open(now, request)
}

func (h centreHost) LoadRecords(from decision.ID, limit int) ([]decision.Record, error) {
	return h.records.Reader.LoadRecords(from, limit)
}

// Resolve returns the handle that feed.Station.CompleteWrite gets.
func (h centreHost) Resolve(now clock.Now, id decision.ID, resolution *decision.Resolution) (handle any) {
	if resolution.HasSwitched() {
		h.observeSwitch(id)
	}
	return h.startWrite(now, id, func(now clock.Now) (refusal, err error) {
		h.refreshLive(now, id)
		return nil, h.reconciler.Resolve(h.correctClock(now), id, resolution)
	})
}

func (e *Engine) startCentreFeed(now clock.Now, config *Config) {
	e.centre.version = config.Version
	e.updateCentres(now)
	e.reportRecords(now, config.Recovered.Unfinished)
}

// updateCentres applies a new fleet.
func (e *Engine) updateCentres(now clock.Now) {
	var centres []fleet.StationID
	for _, centre := range e.fleet.ListCentres() {
		centres = append(centres, centre.ID)
	}
	e.reconciler.SetCentres(centres)
	switch c := &e.centre; {
	case e.self.IsCentre || len(e.fleet.ListCentres()) == 0:
		c.station = nil
	case c.station != nil:
		c.station.SetFleet(now, e.fleet)
	default:
		c.station = feed.NewStation(now, feed.Config{
			Self: e.self.ID, MaxClockError: e.settings.MaxClockError, StartedAt: e.origin.StartedAt, RPC: e.RPC(),
			// A source of its own keeps the feed from changing any other random draw.
			Random: rand.New(rand.NewPCG(uint64(e.self.ID), uint64(now.Wall.UnixNano()))),
		}, centreHost{e}, e.fleet)
		if c.equipment != nil {
			c.station.SetEquipment(now, c.equipment)
		}
	}
}

// reportRecords takes records that are on disk.
func (e *Engine) reportRecords(now clock.Now, records []decision.Record) {
	if station := e.centre.station; station != nil {
		for index := range records {
			station.ObserveRecord(now, &records[index])
		}
	}
}

// advanceCentreFeed runs first in Advance, because a centre's call is an input like a controller's.
func (e *Engine) advanceCentreFeed(now clock.Now) {
	if station := e.centre.station; station != nil {
		station.SetLivenessReported(e.network.IsLivenessReported())
		station.Advance(now)
		e.network.SetReportBacklog(now, station.HasBacklog(now))
	}
}

// completeCentreOutput runs last in Advance.
func (e *Engine) completeCentreOutput(now clock.Now, output *Output) {
	c := &e.centre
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

// FindKeyOwner returns the decision, other than a duplicate, that the station holds under one of tags, or zero.
// maySwitch is false if that is NO-GO for the whole group.
func (h centreHost) FindKeyOwner(tags []decision.Tag) (id decision.ID, maySwitch bool, err error) {
	owners, err := h.records.Reader.ListTagged(tags)
	owners = slices.DeleteFunc(slices.Clone(owners), func(record *decision.Record) bool { return h.live[record.Spec.ID] != nil })
	for _, m := range h.live {
		if spec := &m.Latest.Spec; spec.ID.HasKey() && (slices.Contains(tags, spec.GetOwnTag()) || slices.Contains(tags, decision.Tag(decision.NewActionID(spec.GetOwnTag(), spec.Action, spec.Test)))) {
			owners = append(owners, &m.Latest)
		}
	}
	owner := selectKeyOwner(slices.DeleteFunc(owners, func(record *decision.Record) bool { return record.Reason == decision.ReasonDuplicate }))
	if owner == nil || err != nil {
		return decision.ID{}, false, err
	}
	return owner.Spec.ID, owner.Group != protocol.GroupAllNoGo, nil
}
