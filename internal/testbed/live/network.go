package live

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	// untilHealed is the length of a fault that has none.
	untilHealed = 365 * 24 * time.Hour
	maxFaults   = 1000
)

// FaultRequest applies a network fault from now on.
type FaultRequest struct {
	// Kind is link_cut (two stations), tower_outage (towers), station_outage or partition (stations), or loss.
	Kind    scenario.FaultKind `json:"kind"`
	Targets []string           `json:"targets,omitempty"`
	// OneWay drops only what the first station of a cut, or the stations of a partition, send.
	OneWay bool    `json:"one_way,omitempty"`
	Loss   float64 `json:"loss,omitempty"`
	// For is zero for a fault that lasts until it is healed.
	For client.Duration `json:"for,omitempty"`
}

// HealRequest removes the listed faults, or all if none is listed.
type HealRequest struct {
	IDs []linkmodel.FaultID `json:"ids,omitempty"`
}

// ActiveFault is a fault in force.
type ActiveFault struct {
	ID          linkmodel.FaultID  `json:"id"`
	Description string             `json:"description"`
	Kind        scenario.FaultKind `json:"kind"`
	// Targets holds the names of stations or towers.
	Targets    []string `json:"targets,omitempty"`
	DarkTowers []string `json:"dark_towers,omitempty"`
}

// NetworkStatus holds the proxy's totals since its start, and the faults in force.
type NetworkStatus struct {
	Sent      uint64 `json:"sent"`
	Forwarded uint64 `json:"forwarded"`
	// Drops is by cause in the model. MachineDrops and Late are the test machine's doing.
	Drops        map[string]uint64 `json:"drops"`
	MachineDrops uint64            `json:"machine_drops"`
	Late         uint64            `json:"late"`
	Faults       []ActiveFault     `json:"faults"`
}

func (s *Server) addFault(_ context.Context, request FaultRequest) (string, error) {
	fault, err := s.resolveFault(request)
	if err != nil {
		return "", err
	}
	if len(s.listActiveFaults()) >= maxFaults {
		return "", fmt.Errorf("%d faults are in force, which is the limit; heal some first", maxFaults)
	}
	proxy := s.testbed.GetProxy()
	fault.At = proxy.ToModelTime(time.Now())
	return s.logf("fault %d: %s", proxy.GetNetwork().AddFault(fault), s.describeFault(&fault)), nil
}

func (s *Server) resolveFault(request FaultRequest) (fault scenario.Fault, err error) {
	fault.FaultSpec = scenario.FaultSpec{Kind: request.Kind, OneWay: request.OneWay, Loss: request.Loss, For: time.Duration(request.For)}
	switch {
	case fault.For < 0 || fault.For > untilHealed:
		return fault, fmt.Errorf("for is %v, expected 0s to %v", fault.For, untilHealed)
	case fault.For == 0:
		fault.For = untilHealed
	}
	switch request.Kind {
	case scenario.FaultLoss:
		if request.Loss < 0 || request.Loss > 1 {
			err = fmt.Errorf("loss is %v, expected 0 to 1", request.Loss)
		}
		return fault, err
	case scenario.FaultTowerOutage:
		fault.Towers, err = findIndexes("tower", s.testbed.GetWorld().Towers, request.Targets, func(t scenario.Tower) string { return t.Name })
	case scenario.FaultLinkCut, scenario.FaultStationOutage, scenario.FaultPartition:
		fault.Stations, err = s.findStations(request.Targets...)
	default:
		err = fmt.Errorf("kind is %q, expected link_cut, tower_outage, station_outage, partition or loss", request.Kind)
	}
	if err == nil && request.Kind == scenario.FaultLinkCut && (len(fault.Stations) != 2 || fault.Stations[0] == fault.Stations[1]) {
		err = fmt.Errorf("a link cut needs two different stations, and got %q", request.Targets)
	}
	return fault, err
}

func (s *Server) findStations(names ...string) ([]int, error) {
	return findIndexes("station", s.testbed.GetWorld().Stations, names, func(station scenario.Station) string { return station.Name })
}

// findIndexes maps one or more names, in either letter case, to indexes into items.
func findIndexes[T any](noun string, items []T, names []string, getName func(T) string) ([]int, error) {
	if len(names) == 0 {
		return nil, fmt.Errorf("no %s is named", noun)
	}
	indexes := make([]int, len(names))
	for i, name := range names {
		if indexes[i] = slices.IndexFunc(items, func(item T) bool { return strings.EqualFold(getName(item), name) }); indexes[i] < 0 {
			return nil, fmt.Errorf("there is no %s %q; the names are %s to %s", noun, name, getName(items[0]), getName(items[len(items)-1]))
		}
	}
	return indexes, nil
}

func (s *Server) describeFault(fault *scenario.Fault) string {
	world := s.testbed.GetWorld()
	words := slices.Concat([]string{string(fault.Kind)}, world.GetStationNames(fault.Stations), s.getTowerNames(fault.Towers))
	if fault.Kind == scenario.FaultLoss {
		words = append(words, fmt.Sprintf("%.4g%%", 100*fault.Loss))
	}
	if fault.OneWay {
		words = append(words, "one way")
	}
	if fault.For != untilHealed {
		words = append(words, "for", fault.For.String())
	}
	return strings.Join(words, " ")
}

func (s *Server) getTowerNames(towers []int) (names []string) {
	for _, tower := range towers {
		names = append(names, s.testbed.GetWorld().Towers[tower].Name)
	}
	return names
}

// listActiveFaults also deletes the faults that have ended.
func (s *Server) listActiveFaults() []ActiveFault {
	proxy, active := s.testbed.GetProxy(), []ActiveFault{}
	now := proxy.ToModelTime(time.Now())
	proxy.GetNetwork().RemoveFaults(func(fault linkmodel.ScheduledFault) bool { return fault.GetEnd() <= now })
	for _, fault := range proxy.GetNetwork().ListFaults() {
		towers := s.getTowerNames(fault.Towers)
		targets := append(s.testbed.GetWorld().GetStationNames(fault.Stations), towers...)
		active = append(active, ActiveFault{fault.ID, s.describeFault(&fault.Fault), fault.Kind, targets, towers})
	}
	return active
}

func (s *Server) heal(_ context.Context, request HealRequest) (string, error) {
	active := s.listActiveFaults()
	for _, id := range request.IDs {
		if !slices.ContainsFunc(active, func(fault ActiveFault) bool { return fault.ID == id }) {
			return "", fmt.Errorf("fault %d is not in force", id)
		}
	}
	count := s.testbed.GetProxy().GetNetwork().RemoveFaults(func(fault linkmodel.ScheduledFault) bool {
		return len(request.IDs) == 0 || slices.Contains(request.IDs, fault.ID)
	})
	return s.logf("healed %d of %d faults", count, len(active)), nil
}

func (s *Server) getNetworkStatus(context.Context, struct{}) (NetworkStatus, error) {
	counters, err := s.testbed.GetProxy().ReadCounters()
	return NetworkStatus{
		Sent: counters.Model.Datagrams, Forwarded: counters.Forwarded, Drops: counters.Model.GetDropsByName(),
		MachineDrops: counters.GetMachineDrops(), Late: counters.Late, Faults: s.listActiveFaults(),
	}, err
}
