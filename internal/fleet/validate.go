package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Limits of a fleet.
const (
	MaxStations  = 100_000
	MaxNameBytes = 64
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
	return assemble(slices.Clone(stations), func(index int) string { return fmt.Sprintf("station %d", index+1) })
}

// assemble is New without the copy. locate describes the position of a station for error messages.
func assemble(stations []Station, locate func(index int) string) (*Fleet, error) {
	if len(stations) == 0 || len(stations) > MaxStations {
		return nil, fmt.Errorf("the fleet has %d stations, expected 1 to %d", len(stations), MaxStations)
	}
	for index := range stations {
		applyDefaults(&stations[index])
		if err := validateStation(&stations[index]); err != nil {
			return nil, fmt.Errorf("%s: %w", locate(index), err)
		}
	}
	if err := cmp.Or(
		checkUnique(stations, locate, "name", func(s *Station) string { return s.Name }),
		checkUnique(stations, locate, "id", func(s *Station) StationID { return s.ID }),
		checkUnique(stations, locate, "address", func(s *Station) netip.AddrPort { return s.Address }),
		checkUnique(stations, locate, "public_key", func(s *Station) PublicKey { return s.PublicKey }),
		resolveTowerRates(stations, locate),
	); err != nil {
		return nil, err
	}
	slices.SortFunc(stations, func(a, b Station) int { return cmp.Compare(a.ID, b.ID) })
	f := &Fleet{
		stations: stations,
		byID:     make(map[StationID]*Station, len(stations)),
		byName:   make(map[string]*Station, len(stations)),
		nextID:   stations[len(stations)-1].ID + 1,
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
	s.Address = netip.AddrPortFrom(s.Address.Addr().Unmap(), s.Address.Port())
	link := getDefaultLink(s)
	if s.Link == (Link{Metered: s.Link.Metered}) {
		s.Link.Delay = link.Delay
	}
	s.Link.Class, s.Link.Rate = cmp.Or(s.Link.Class, link.Class), cmp.Or(s.Link.Rate, link.Rate)
	// Adding zero turns -0 into 0, so that equal locations give equal revisions.
	s.Location = Location{X: s.Location.X + 0, Y: s.Location.Y + 0}
}

func validateStation(s *Station) error {
	host := s.Address.Addr()
	switch {
	case s.ID == 0 || s.ID > MaxStationID:
		return fmt.Errorf("id %d is outside the range 1 to %d", s.ID, MaxStationID)
	case !isValidName(s.Name):
		return fmt.Errorf(`name %.80q must be 1 to %d ASCII letters, digits, ".", "_" or "-", and start with a letter or digit`, s.Name, MaxNameBytes)
	case !host.IsValid() || host.IsUnspecified() || host.IsMulticast() || s.Address.Port() == 0:
		return fmt.Errorf("address %q must be a unicast IP address with a nonzero port", s.Address)
	case s.PublicKey == PublicKey{}:
		return errors.New("public_key is all zeros")
	case s.Link.Rate < 0 || s.Link.Rate > maxBitRate:
		return fmt.Errorf("link_rate %v is outside the range 1bit to %v", s.Link.Rate, maxBitRate)
	case s.Link.Delay < 0 || s.Link.Delay > maxLinkDelay:
		return fmt.Errorf("link_delay %v is outside the range 0s to %v", s.Link.Delay, maxLinkDelay)
	case s.Tower.Rate < 0 || s.Tower.Rate > maxBitRate:
		return fmt.Errorf("tower_rate %v is outside the range 1bit to %v", s.Tower.Rate, maxBitRate)
	case s.Tower.Name == "" && s.Tower.Rate != 0:
		return fmt.Errorf("tower_rate is %v, but tower is empty", s.Tower.Rate)
	case s.RelayOnly && s.Tower.Name != "":
		return fmt.Errorf("tower is %.80q, but a relay_only station is wired and has no tower", s.Tower.Name)
	case s.RelayOnly && s.IsCentre:
		return errors.New("relay_only and centre are both set, but a control centre is never a relay")
	case s.CanOperate && !s.IsCentre:
		return errors.New("CanOperate is set, but IsCentre is not")
	case !isFinite(s.Location.X) || !isFinite(s.Location.Y):
		return fmt.Errorf("location (%v, %v) is not finite", s.Location.X, s.Location.Y)
	}
	return cmp.Or(validateLabel("tower", s.Tower.Name), validateLabel("link_class", s.Link.Class))
}

func isFinite(value float64) bool { return !math.IsNaN(value) && !math.IsInf(value, 0) }

// isValidName accepts what needs no quoting in a path, URL, shell command or list of members.
func isValidName(name string) bool {
	for index, c := range []byte(name) {
		isAlphanumeric := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		if !isAlphanumeric && (index == 0 || c != '.' && c != '_' && c != '-') {
			return false
		}
	}
	return name != "" && len(name) <= MaxNameBytes
}

// validateLabel accepts printable text that a spreadsheet does not evaluate as a formula.
func validateLabel(field, label string) error {
	switch {
	case !utf8.ValidString(label) || strings.ContainsRune(label, utf8.RuneError):
		return fmt.Errorf("%s %.80q is not valid UTF-8; save the file as CSV UTF-8", field, label)
	case len(label) > MaxNameBytes || strings.IndexAny(label, "=+-@") == 0 || label != strings.TrimSpace(label) ||
		strings.ContainsFunc(label, func(r rune) bool { return !unicode.IsGraphic(r) }):
		return fmt.Errorf("%s %.80q must be printable text of at most %d bytes that does not start with =, +, - or @", field, label, MaxNameBytes)
	}
	return nil
}

func checkUnique[K comparable](stations []Station, locate func(int) string, field string, getKey func(*Station) K) error {
	firstIndex := make(map[K]int32, len(stations))
	for index := range stations {
		key := getKey(&stations[index])
		if first, exists := firstIndex[key]; exists {
			return fmt.Errorf("%s: %s %v duplicates %s", locate(index), field, key, locate(int(first)))
		}
		firstIndex[key] = int32(index)
	}
	return nil
}

// resolveTowerRates gives all stations of a tower the rate that any of them declares.
func resolveTowerRates(stations []Station, locate func(int) string) error {
	declaredAt := make(map[string]int)
	for index := range stations {
		tower := stations[index].Tower
		if tower.Rate == 0 {
			continue
		}
		if first, exists := declaredAt[tower.Name]; !exists {
			declaredAt[tower.Name] = index
		} else if rate := stations[first].Tower.Rate; rate != tower.Rate {
			return fmt.Errorf("%s: tower %q has tower_rate %v, but %s gives it %v", locate(index), tower.Name, tower.Rate, locate(first), rate)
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
	return nil
}
