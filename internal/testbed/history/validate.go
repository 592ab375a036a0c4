package history

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Limits of a history.
const (
	MaxTime  = 7 * 24 * time.Hour
	MaxHosts = 100_000
)

// Validate checks that the entry has the fields of its kind, and that they are in range.
// stationCount is the length of Header.Stations, or 0 if the part has had no header.
func (e *Entry) Validate(stationCount int) error {
	if e.Time < -MaxTime || e.Time > MaxTime {
		return fmt.Errorf("time %v is more than %v from the start of the run", e.Time, MaxTime)
	}
	if e.Kind == KindHeader {
		return e.Header.validate()
	}
	if stationCount == 0 {
		return fmt.Errorf("the first entry has kind %q, expected %q", e.Kind, KindHeader)
	}
	if err := validateStations(stationCount, e.Station); err != nil {
		return err
	}
	switch e.Kind {
	case KindOpen, KindLostOpen:
		return errors.Join(e.require("request number", e.Request > 0), e.Open.validate(stationCount, e.Station))
	case KindOpened:
		return errors.Join(e.require("request number", e.Request > 0), e.require("decision ID or error", e.hasDecision() || e.Error != ""))
	case KindVote, KindVoted:
		return errors.Join(e.require("decision ID", e.hasDecision()), e.require("vote of yes or no", e.Vote == protocol.VoteYes || e.Vote == protocol.VoteNo))
	case KindCancel, KindCancelled:
		return e.require("decision ID", e.hasDecision())
	case KindReport, KindReported:
		return errors.Join(e.require("decision ID", e.hasDecision()),
			e.require("result of switched or failed", e.Result == decision.ResultSwitched || e.Result == decision.ResultFailed))
	case KindCeiling:
		return errors.Join(e.require("request number", e.Request > 0), e.require("ceiling from 0 to 1", e.Ceiling >= 0 && e.Ceiling <= 1))
	case KindEvent:
		return errors.Join(e.require("decision ID", e.hasDecision()), e.require("event type", e.Event != ""),
			e.require("event ID", e.Event != decision.EventExecute || e.EventID != ""))
	case KindResult, KindDisk:
		return errors.Join(e.require("decision ID", e.hasDecision()), e.require("status or error", e.View.Status != "" || e.Error != ""))
	case KindFault:
		return e.Fault.validate(stationCount)
	case KindTraffic:
		return e.require("traffic between stations of the fleet", e.Traffic != nil && !slices.ContainsFunc(e.Traffic.LostPaths, func(path Path) bool {
			return min(path[0], path[1]) < 0 || max(path[0], path[1]) >= stationCount
		}))
	case KindHealth:
		return e.require("health", e.Health != nil)
	case KindUsage:
		return e.require("usage", e.Usage != nil)
	case KindCentreAlarm:
		return errors.Join(e.require("decision ID", e.hasDecision()), e.require("event type", e.Event != ""))
	case KindCentreRecord:
		return e.require("decision ID", e.hasDecision())
	case KindDiskRead, KindCentreRead, KindRestart, KindReady, KindEnd:
		return nil
	default:
		return fmt.Errorf("unknown entry kind %q", e.Kind)
	}
}

func (e *Entry) hasDecision() bool { return e.Decision != decision.ID{} }

func (e *Entry) require(field string, present bool) error {
	if present {
		return nil
	}
	return fmt.Errorf("%s entry has no %s", e.Kind, field)
}

func validateStations(stationCount int, indexes ...int) error {
	for _, index := range indexes {
		if index < 0 || index >= stationCount {
			return fmt.Errorf("station index %d is outside 0..%d", index, stationCount-1)
		}
	}
	return nil
}

func (h *Header) validate() error {
	switch {
	case h == nil:
		return errors.New("header entry has no header")
	case h.Mode != ModeSimulated && h.Mode != ModeReal:
		return fmt.Errorf("header mode is %q, expected %q or %q", h.Mode, ModeSimulated, ModeReal)
	case len(h.Stations) == 0:
		return errors.New("header lists no stations")
	case len(h.Relays) != 0 && len(h.Relays) != len(h.Stations):
		return fmt.Errorf("header lists the relays of %d stations, expected %d", len(h.Relays), len(h.Stations))
	case h.HostCount < 1 || h.HostCount > MaxHosts:
		return fmt.Errorf("header host_count %d is outside 1..%d", h.HostCount, MaxHosts)
	case h.Host < 0 || h.Host >= h.HostCount:
		return fmt.Errorf("header host %d is outside 0..%d", h.Host, h.HostCount-1)
	}
	for _, station := range h.Stations {
		if station.Host < 0 || station.Host >= h.HostCount {
			return fmt.Errorf("host %d of station %q is outside 0..%d", station.Host, station.Name, h.HostCount-1)
		}
	}
	return validateStations(len(h.Stations), slices.Concat(h.Relays...)...)
}

func (o *Open) validate(stationCount, initiator int) error {
	switch {
	case o == nil:
		return errors.New("open entry has no request")
	case len(o.Members) > protocol.MaxMembers:
		return fmt.Errorf("open entry has %d members, above the limit of %d", len(o.Members), protocol.MaxMembers)
	case !slices.Contains(o.Members, initiator):
		return fmt.Errorf("members %v do not include the initiator %d", o.Members, initiator)
	}
	return validateStations(stationCount, o.Members...)
}

var faultKinds = []FaultKind{
	FaultTowerOutage, FaultStationOutage, FaultLinkCut, FaultPartition, FaultLoss, FaultDelay,
	FaultTowerRate, FaultKill, FaultPause, FaultDiskStall, FaultDiskFull, FaultClockSkew, FaultDrain,
	FaultControllerOutage, FaultSwitchFailure,
}

func (f *Fault) validate(stationCount int) error {
	switch {
	case f == nil:
		return errors.New("fault entry has no fault")
	case !slices.Contains(faultKinds, f.Kind):
		return fmt.Errorf("unknown fault kind %q", f.Kind)
	}
	return validateStations(stationCount, f.Stations...)
}
