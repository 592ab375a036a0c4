// Package fleet describes the stations, towers and keys that an operator declares.
package fleet

import (
	"net/netip"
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
	byID     map[StationID]*Station
	byName   map[string]*Station
	centres  []*Station
	derived  sync.Map
	// cellNodes caches findCellNode, by StationID.
	cellNodes sync.Map
	lineage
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
	return f.byID[id]
}

// FindByName returns nil if no station has name. It ignores how accents and white space are encoded.
func (f *Fleet) FindByName(name string) *Station {
	if station := f.byName[name]; station != nil {
		return station
	}
	return f.byName[normalizeName(name)]
}
