package fleet

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"
)

// Limits of a fleet.
const (
	MaxStations  = 100_000
	maxLinkDelay = time.Minute
)

const defaultTowerRate = 4 * Mbit

// getDefaultLink assumes a slow link for a station, because overestimating capacity causes congestion.
func getDefaultLink(s *Station) Link {
	if s.RelayOnly || s.IsCentre && s.Tower.Name == "" {
		return Link{Class: "wired", Rate: Gbit, Delay: 5 * time.Millisecond}
	}
	return Link{Class: "default", Rate: 256 * Kbit, Delay: 45 * time.Millisecond}
}

// New validates a copy of stations and indexes it. A zero Link, link class, link rate or tower rate
// gets its default.
func New(stations []Station) (*Fleet, error) {
	return assemble(slices.Clone(stations), &problemList{})
}

// assemble is New without the copy. It fails if problems has any entry, its own or an earlier one.
func assemble(stations []Station, problems *problemList) (*Fleet, error) {
	if len(stations) == 0 || len(stations) > MaxStations {
		return nil, cmp.Or(problems.toError(), fmt.Errorf("the fleet has %d stations, expected 1 to %d", len(stations), MaxStations))
	}
	for index := range stations {
		applyDefaults(&stations[index])
		validateStation(&stations[index], index, problems)
	}
	checkUnique(stations, problems, columnName, func(s *Station) string { return s.Name })
	checkUnique(stations, problems, columnID, func(s *Station) StationID { return s.ID })
	checkUnique(stations, problems, columnAddress, func(s *Station) netip.AddrPort { return s.Address })
	checkUnique(stations, problems, columnPublicKey, func(s *Station) PublicKey { return s.PublicKey })
	resolveTowerRates(stations, problems)
	if err := problems.toError(); err != nil {
		return nil, err
	}
	slices.SortFunc(stations, func(a, b Station) int { return cmp.Compare(a.ID, b.ID) })
	f := &Fleet{
		stations: stations,
		byID:     make(map[StationID]*Station, len(stations)),
		byName:   make(map[string]*Station, len(stations)),
		lineage:  lineage{nextID: stations[len(stations)-1].ID + 1},
	}
	for index := range stations {
		station := &stations[index]
		f.byID[station.ID], f.byName[station.Name] = station, station
		if station.IsCentre {
			f.centres = append(f.centres, station)
		}
	}
	return f, nil
}

func applyDefaults(s *Station) {
	s.Name = normalizeName(s.Name)
	s.Address = netip.AddrPortFrom(s.Address.Addr().Unmap(), s.Address.Port())
	link := getDefaultLink(s)
	if s.Link == (Link{Metered: s.Link.Metered}) {
		s.Link.Delay = link.Delay
	}
	s.Link.Class, s.Link.Rate = cmp.Or(s.Link.Class, link.Class), cmp.Or(s.Link.Rate, link.Rate)
	// Adding zero turns -0 into 0, so that equal locations give equal revisions.
	s.Location = Location{X: s.Location.X + 0, Y: s.Location.Y + 0}
}

func validateStation(s *Station, index int, problems *problemList) {
	if s.ID == 0 || s.ID > MaxStationID {
		problems.addCell(index, columnID, "id %d is outside the range 1 to %d", s.ID, MaxStationID)
	}
	if s.Name == "" {
		problems.addCell(index, columnName, "name is empty")
	}
	for column, name := range (row{columnName: s.Name, columnTower: s.Tower.Name, columnLinkClass: s.Link.Class}) {
		if err := validateName(name); err != nil {
			problems.addCell(index, column, "%s %.80q %v", columnNames[column], name, err)
		}
	}
	if host := s.Address.Addr(); !host.IsValid() || host.IsUnspecified() || host.IsMulticast() || s.Address.Port() == 0 {
		problems.addCell(index, columnAddress, "address %q must be a unicast IP address with a nonzero port", s.Address)
	}
	if s.PublicKey == (PublicKey{}) {
		problems.addCell(index, columnPublicKey, "public_key is all zeros")
	}
	if !isFinite(s.Location.X) || !isFinite(s.Location.Y) {
		problems.addCell(index, columnX, "location (%v, %v) is not finite", s.Location.X, s.Location.Y)
	}
	if s.RelayOnly && s.IsCentre {
		problems.addCell(index, columnCentre, "relay_only and centre are both set, but a control centre is never a relay")
	}
	if s.CanOperate && !s.IsCentre {
		problems.addCell(index, columnCentre, "CanOperate is set, but IsCentre is not")
	}
	validateLink(s, index, problems)
}

func validateLink(s *Station, index int, problems *problemList) {
	if s.Link.Rate < 0 || s.Link.Rate > maxBitRate {
		problems.addCell(index, columnLinkRate, "link_rate %v is outside the range 1bit to %v", s.Link.Rate, maxBitRate)
	}
	if s.Link.Delay < 0 || s.Link.Delay > maxLinkDelay {
		problems.addCell(index, columnLinkDelay, "link_delay %v is outside the range 0s to %v", s.Link.Delay, maxLinkDelay)
	}
	if s.Tower.Rate < 0 || s.Tower.Rate > maxBitRate {
		problems.addCell(index, columnTowerRate, "tower_rate %v is outside the range 1bit to %v", s.Tower.Rate, maxBitRate)
	}
	if s.Tower.Name == "" && s.Tower.Rate != 0 {
		problems.addCell(index, columnTowerRate, "tower_rate is %v, but tower is empty", s.Tower.Rate)
	}
	if s.RelayOnly && s.Tower.Name != "" {
		problems.addCell(index, columnTower, "tower is %.80q, but a relay_only station is wired and has no tower", s.Tower.Name)
	}
}

func isFinite(value float64) bool { return !math.IsNaN(value) && !math.IsInf(value, 0) }

func checkUnique[K comparable](stations []Station, problems *problemList, column int, getKey func(*Station) K) {
	firstIndex := make(map[K]int32, len(stations))
	for index := range stations {
		key := getKey(&stations[index])
		if first, exists := firstIndex[key]; exists {
			_, original := problems.locate(int(first))
			problems.addCell(index, column, "%s %q duplicates %s", columnNames[column], fmt.Sprint(key), original)
		} else {
			firstIndex[key] = int32(index)
		}
	}
}

// resolveTowerRates gives all stations of a tower the rate that any of them declares.
func resolveTowerRates(stations []Station, problems *problemList) {
	declaredAt := make(map[string]int)
	for index := range stations {
		tower := stations[index].Tower
		if tower.Rate == 0 {
			continue
		}
		if first, exists := declaredAt[tower.Name]; !exists {
			declaredAt[tower.Name] = index
		} else if rate := stations[first].Tower.Rate; rate != tower.Rate {
			_, original := problems.locate(first)
			problems.addCell(index, columnTowerRate, "tower %q has tower_rate %v, but %s gives it %v", tower.Name, tower.Rate, original, rate)
		}
	}
	for index := range stations {
		tower := &stations[index].Tower
		if first, exists := declaredAt[tower.Name]; exists {
			tower.Rate = stations[first].Tower.Rate
		} else if tower.Name != "" {
			tower.Rate = defaultTowerRate
		}
	}
}
