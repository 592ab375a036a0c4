package fleet

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"sort"
	"strings"
	"time"
)

// Limits of a fleet.
const (
	MaxStations  = 100_000
	maxLinkDelay = time.Minute
)

const defaultTowerRate = 4 * Mbit

// DefaultLinkDelay is that of a radio link.
const DefaultLinkDelay = 45 * time.Millisecond

// defaultRadioLink is slow, because overestimating capacity causes congestion.
var defaultRadioLink = Link{Class: "default", Rate: 256 * Kbit, Delay: DefaultLinkDelay}

func getDefaultLink(s *Station) Link {
	if s.RelayOnly || s.IsCentre && s.Tower.Name == "" {
		return Link{Class: "wired", Rate: Gbit, Delay: 5 * time.Millisecond}
	}
	return defaultRadioLink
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
	checkUniqueAddresses(stations, problems)
	checkUnique(stations, problems, columnPublicKey, func(s *Station) PublicKey { return s.PublicKey })
	resolveTowerRates(stations, problems)
	if err := problems.toError(); err != nil {
		return nil, err
	}
	sort.Slice(stations, func(a, b int) bool { return stations[a].ID < stations[b].ID })
	f := &Fleet{
		stations:  stations,
		nameOrder: make([]int32, len(stations)),
		lineage:   lineage{nextID: stations[len(stations)-1].ID + 1},
	}
	for index := range stations {
		station := &stations[index]
		f.nameOrder[index] = int32(index)
		if station.IsCentre {
			f.centres = append(f.centres, station)
		}
	}
	slices.SortFunc(f.nameOrder, func(a, b int32) int { return strings.Compare(stations[a].Name, stations[b].Name) })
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
	if backup := &s.Backup; s.HasBackup() {
		backup.Address = netip.AddrPortFrom(backup.Address.Addr().Unmap(), backup.Address.Port())
		// The file has no columns for the class of a backup link, or for how it is billed.
		declared := cmp.Or(backup.Link, defaultRadioLink)
		backup.Link = Link{Class: defaultRadioLink.Class, Rate: cmp.Or(declared.Rate, defaultRadioLink.Rate), Delay: declared.Delay}
	}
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
	for column, name := range (row{columnName: s.Name, columnLinkClass: s.Link.Class}) {
		if name == "" {
			continue
		}
		if err := validateName(name); err != nil {
			problems.addCell(index, column, "%s %.80q %v", columnNames[column], name, err)
		}
	}
	validateUplink(s.GetUplink(Primary), Primary, index, problems)
	validateUplink(s.Backup, Backup, index, problems)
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
	if s.RelayOnly && s.Tower.Name != "" {
		problems.addCell(index, columnTower, "tower is %.80q, but a relay_only station is wired and has no tower", s.Tower.Name)
	}
	if s.RelayOnly && s.HasBackup() {
		problems.addCell(index, columnBackupTower, "a backup column is set, but a relay_only station is wired and has no backup link")
	}
}

func validateUplink(uplink Uplink, id UplinkID, index int, problems *problemList) {
	columns := columnsByUplink[id]
	addProblem := func(column int, format string, args ...any) {
		problems.addCell(index, column, "%s %s", columnNames[column], fmt.Sprintf(format, args...))
	}
	isLearned := id == Backup && uplink.Address == netip.AddrPort{}
	if host := uplink.Address.Addr(); !isLearned && (!host.IsValid() || host.IsUnspecified() || host.IsMulticast() || uplink.Address.Port() == 0) {
		addProblem(columns.address, "%q must be a unicast IP address with a nonzero port", uplink.Address)
	}
	if err := validateName(uplink.Tower.Name); err != nil {
		addProblem(columns.tower, "%.80q %v", uplink.Tower.Name, err)
	}
	if uplink.Link.Rate < 0 || uplink.Link.Rate > maxBitRate {
		addProblem(columns.linkRate, "%v is outside the range 1bit to %v", uplink.Link.Rate, maxBitRate)
	}
	if uplink.Link.Delay < 0 || uplink.Link.Delay > maxLinkDelay {
		addProblem(columns.linkDelay, "%v is outside the range 0s to %v", uplink.Link.Delay, maxLinkDelay)
	}
	if uplink.Tower.Rate < 0 || uplink.Tower.Rate > maxBitRate {
		addProblem(columns.towerRate, "%v is outside the range 1bit to %v", uplink.Tower.Rate, maxBitRate)
	}
	if uplink.Tower.Name == "" && uplink.Tower.Rate != 0 {
		addProblem(columns.towerRate, "is %v, but %s is empty", uplink.Tower.Rate, columnNames[columns.tower])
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

// checkUniqueAddresses covers the addresses of both links.
func checkUniqueAddresses(stations []Station, problems *problemList) {
	firstIndex := make(map[netip.AddrPort]int, len(stations))
	for index := range stations {
		for id := range UplinkCount {
			address, column := stations[index].GetUplink(id).Address, columnsByUplink[id].address
			if first, exists := firstIndex[address]; exists {
				_, original := problems.locate(first)
				problems.addCell(index, column, "%s %q duplicates %s", columnNames[column], address, original)
			} else if address.IsValid() {
				firstIndex[address] = index
			}
		}
	}
}

// resolveTowerRates gives all links on a tower the rate that any of them declares.
func resolveTowerRates(stations []Station, problems *problemList) {
	type declaration struct {
		rate  BitRate
		index int
	}
	declarations := make(map[string]declaration)
	for index := range stations {
		for id := range UplinkCount {
			tower, column := stations[index].GetUplink(id).Tower, columnsByUplink[id].towerRate
			switch first, exists := declarations[tower.Name]; {
			case tower.Rate == 0:
			case !exists:
				declarations[tower.Name] = declaration{tower.Rate, index}
			case first.rate != tower.Rate:
				_, original := problems.locate(first.index)
				problems.addCell(index, column, "tower %q has %s %v, but %s gives it %v", tower.Name, columnNames[column], tower.Rate, original, first.rate)
			}
		}
	}
	for index := range stations {
		for _, tower := range [...]*Tower{&stations[index].Tower, &stations[index].Backup.Tower} {
			if tower.Name != "" {
				tower.Rate = cmp.Or(declarations[tower.Name].rate, defaultTowerRate)
			}
		}
	}
}
