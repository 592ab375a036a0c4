// Package fleet describes the stations, towers and keys that an operator declares.
package fleet

import (
	"cmp"
	"crypto/sha256"
	"net/netip"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"
)

// StationID identifies a station on the wire and on disk. It is stable across fleet files and never
// passes to another station. Zero is invalid. Routes and links may also name a cell node; see NewCellID.
type StationID uint64

// MaxStationID is the largest ID of a row of the fleet file; a decision ID holds it in three bytes.
const MaxStationID StationID = 1<<24 - 1

// BitRate is a rate in bits per second.
type BitRate int64

// BytesPerSecond converts the rate.
func (r BitRate) BytesPerSecond() float64 { return float64(r) / 8 }

// PublicKey is a station's X25519 public key.
type PublicKey [32]byte

// PrivateKey is a station's X25519 private key.
type PrivateKey [32]byte

// Location is a position in any planar coordinate system.
type Location struct{ X, Y float64 }

// Link is the nominal description of a station's link to its tower.
type Link struct {
	Class string
	Rate  BitRate
	// Delay is one way, without jitter.
	Delay time.Duration
	// Metered marks a link that is billed by volume, whose station is a relay only if no other will do.
	Metered bool
}

// Tower is capacity that its stations share, in each direction.
type Tower struct {
	Name string
	Rate BitRate
}

// Station is one row of the fleet file.
type Station struct {
	ID        StationID
	Name      string
	Address   netip.AddrPort
	PublicKey PublicKey
	// Tower is the zero value for a wired relay, or where the operator declared none.
	Tower       Tower
	Location    Location
	HasLocation bool
	Link        Link
	// Backup is the zero value for a station with one link.
	Backup Uplink
	// RelayOnly marks a wired relay, which is never a member of a decision.
	RelayOnly bool
	// IsCentre marks a control centre, which is never a member and never a relay.
	IsCentre bool
	// CanOperate permits a control centre to open and cancel decisions. It implies IsCentre.
	CanOperate bool
}

// CanBeMember reports whether a decision may name the station as a member.
func (s *Station) CanBeMember() bool { return !s.RelayOnly && !s.IsCentre }

// Fleet is an immutable, validated set of stations. It is safe for concurrent use.
type Fleet struct {
	stations []Station
	// nameOrder has the indexes of stations in order of name. Every node holds the whole fleet, and a map is ten times as large.
	nameOrder []int32
	centres   []*Station
	derived   sync.Map
	// cellNodes caches findCellNode, by StationID.
	cellNodes sync.Map
	lineage
	// fileDigest is the SHA-256 of the file that Reload has read, or zero.
	fileDigest [sha256.Size]byte
}

// Stations returns all stations in order of ID. The caller must not modify them.
func (f *Fleet) Stations() []Station { return f.stations }

// ListCentres returns the control centres in order of ID. The caller must not modify them.
func (f *Fleet) ListCentres() []*Station { return f.centres }

// FindByID returns nil if no station has id. It also finds every cell node of a station of the fleet.
func (f *Fleet) FindByID(id StationID) *Station {
	if id.IsCell() {
		return f.findCellNode(id)
	}
	return f.findRow(id)
}

func (f *Fleet) findRow(id StationID) *Station {
	if index, found := f.FindIndex(id); found {
		return &f.stations[index]
	}
	return nil
}

// FindIndex returns the index of id in Stations.
func (f *Fleet) FindIndex(id StationID) (index int, found bool) {
	count := len(f.stations)
	if count == 0 || id == 0 || id > f.stations[count-1].ID {
		return 0, false
	}
	// IDs count from 1, so the index is id-1 less the number of lower IDs that are unused.
	unusedCount := int(f.stations[count-1].ID) - count
	if unusedCount == 0 {
		return int(id) - 1, true
	}
	start, end := max(int(id)-1-unusedCount, 0), min(int(id), count)
	index, found = sort.Find(end-start, func(offset int) int { return cmp.Compare(id, f.stations[start+offset].ID) })
	return start + index, found
}

// FindByName returns nil if no station has name. It ignores how accents and white space are encoded.
func (f *Fleet) FindByName(name string) *Station {
	position, found := slices.BinarySearchFunc(f.nameOrder, normalizeName(name), func(index int32, name string) int {
		return strings.Compare(f.stations[index].Name, name)
	})
	if !found {
		return nil
	}
	return &f.stations[f.nameOrder[position]]
}
