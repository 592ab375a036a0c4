package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// Serial orders the fleet files that were built over one another. It is zero for a file that has none.
type Serial uint64

// maxRemovedStations bounds the file's size, and covers the removal of the largest fleet. The oldest entries go first.
const maxRemovedStations = MaxStations

// keyFingerprint is the first 8 bytes of a public key's SHA-256. It identifies a key for Build, and authenticates nothing.
type keyFingerprint uint64

func (k PublicKey) computeFingerprint() keyFingerprint {
	digest := sha256.Sum256(k[:])
	return keyFingerprint(binary.BigEndian.Uint64(digest[:]))
}

// removedStation reserves an ID for the key that it last had.
type removedStation struct {
	id             StationID
	keyFingerprint keyFingerprint
}

// lineage is what a fleet records about the fleets that it was rebuilt from.
type lineage struct {
	serial Serial
	// nextID is above every ID that this fleet or a predecessor has used.
	nextID StationID
	// removed is in order of removal.
	removed []removedStation
	// rekeyed has the keys that builds have replaced, oldest first.
	rekeyed []removedStation
	// signerLists has the value of each signers attribute, oldest first.
	signerLists []string
	// signed is nil unless the fleet's file has a signature.
	signed *SignedFile
}

// GetSerial returns the serial number of the fleet's file.
func (f *Fleet) GetSerial() Serial { return f.serial }

// HasIssuedID reports whether a current or removed station has id.
func (f *Fleet) HasIssuedID(id StationID) bool { return id != 0 && id < f.nextID }

// HasReplacedKey reports whether a predecessor of f had another key for id.
func (f *Fleet) HasReplacedKey(id StationID) bool {
	return len(f.rekeyed) > 0 && f.getReplacedKeys().hasID[id]
}

// IsReplacedKey reports whether a build has replaced key.
func (f *Fleet) IsReplacedKey(key PublicKey) bool {
	return len(f.rekeyed) > 0 && f.getReplacedKeys().hasKey[key.computeFingerprint()]
}

// replacedKeys indexes lineage.rekeyed.
type replacedKeys struct {
	hasID  map[StationID]bool
	hasKey map[keyFingerprint]bool
}

type replacedKeysKey struct{}

func (f *Fleet) getReplacedKeys() *replacedKeys {
	return f.Memoize(replacedKeysKey{}, func() any {
		index := &replacedKeys{map[StationID]bool{}, map[keyFingerprint]bool{}}
		for _, replaced := range f.rekeyed {
			index.hasID[replaced.id], index.hasKey[replaced.keyFingerprint] = true, true
		}
		return index
	}).(*replacedKeys)
}

// ListRekeyedIn returns the IDs for which other has another key than f.
func (f *Fleet) ListRekeyedIn(other *Fleet) (ids []StationID) {
	for index := range f.stations {
		if kept := other.FindByID(f.stations[index].ID); kept != nil && kept.PublicKey != f.stations[index].PublicKey {
			ids = append(ids, kept.ID)
		}
	}
	return ids
}

// HasSameStations ignores the serial number and the removed stations.
func (f *Fleet) HasSameStations(other *Fleet) bool { return slices.Equal(f.stations, other.stations) }

// Equal reports whether both fleets give the same file.
func (f *Fleet) Equal(other *Fleet) bool {
	return f.serial == other.serial && f.nextID == other.nextID && slices.Equal(f.removed, other.removed) && slices.Equal(f.rekeyed, other.rekeyed) && f.HasSameStations(other) &&
		slices.Equal(f.signerLists, other.signerLists) && (f.signed == nil) == (other.signed == nil) && (f.signed == nil || f.signed.Signature == other.signed.Signature)
}

// ListAbsentFrom returns the stations of f whose IDs other lacks.
func (f *Fleet) ListAbsentFrom(other *Fleet) []Station {
	return slices.DeleteFunc(slices.Clone(f.stations), func(s Station) bool { return other.FindByID(s.ID) != nil })
}

// assignIDs sets the ID of each station. A key takes precedence over a name: it stays with
// the machine whose data directory holds the ID, whereas a name can pass to another station.
func assignIDs(stations []Station, previous *Fleet) {
	idsByKey := make(map[keyFingerprint]StationID, len(previous.removed)+len(previous.stations))
	for _, removed := range previous.removed {
		idsByKey[removed.keyFingerprint] = removed.id
	}
	for _, station := range previous.stations {
		idsByKey[station.PublicKey.computeFingerprint()] = station.ID
	}
	// Each ID is claimed once, so that two rows with one name or key are not also reported for a duplicate ID.
	isClaimed := make(map[StationID]bool, len(stations))
	claimID := func(station *Station, id StationID) {
		if station.ID == 0 && !isClaimed[id] {
			station.ID, isClaimed[id] = id, true
		}
	}
	for index := range stations {
		claimID(&stations[index], idsByKey[stations[index].PublicKey.computeFingerprint()])
	}
	nextID := previous.nextID
	for index := range stations {
		station := &stations[index]
		if match := previous.FindByName(station.Name); match != nil {
			claimID(station, match.ID)
		}
		if station.ID == 0 {
			station.ID = nextID
			nextID++
		}
	}
}

// Revise is New for the successor of f.
func (f *Fleet) Revise(stations []Station) (*Fleet, error) {
	next, err := New(stations)
	if err == nil {
		next.lineage = next.deriveLineage(f)
	}
	return next, err
}

// deriveLineage returns the lineage of f as the successor of previous. A build that changes nothing keeps the serial number.
func (f *Fleet) deriveLineage(previous *Fleet) lineage {
	if previous.serial != 0 && f.HasSameStations(previous) {
		return previous.lineage
	}
	var removed []removedStation
	for _, earlier := range previous.removed {
		if f.FindByID(earlier.id) == nil {
			removed = append(removed, earlier)
		}
	}
	for _, station := range previous.ListAbsentFrom(f) {
		removed = append(removed, removedStation{station.ID, station.PublicKey.computeFingerprint()})
	}
	rekeyed := slices.Clone(previous.rekeyed)
	for _, id := range previous.ListRekeyedIn(f) {
		rekeyed = append(rekeyed, removedStation{id, previous.FindByID(id).PublicKey.computeFingerprint()})
	}
	return lineage{
		serial: previous.serial + 1, nextID: max(f.nextID, previous.nextID), rekeyed: rekeyed[max(0, len(rekeyed)-maxRemovedStations):],
		removed: removed[max(0, len(removed)-maxRemovedStations):], signerLists: previous.signerLists,
	}
}

// CheckSuccessor returns an error if next is older than f, or was not built over f or over a successor of f.
// Equal serial numbers, as of two files that have none, give no order, so the IDs decide.
func (f *Fleet) CheckSuccessor(next *Fleet) error {
	switch {
	case next.serial < f.serial:
		return fmt.Errorf("its serial number %d is below %d", next.serial, f.serial)
	case next.nextID < f.nextID:
		return fmt.Errorf("its next_id %d is below %d", next.nextID, f.nextID)
	}
	idsByKey := make(map[PublicKey]StationID, len(f.stations))
	for _, station := range f.stations {
		idsByKey[station.PublicKey] = station.ID
	}
	for _, station := range next.stations {
		currentID, isKnownKey := idsByKey[station.PublicKey]
		switch {
		case !f.HasIssuedID(station.ID):
		case isKnownKey && currentID != station.ID && next.serial <= f.serial+1:
			// It takes two builds to move a key to another ID.
			return fmt.Errorf("it changes the ID of station %q from %d to %d", station.Name, currentID, station.ID)
		case f.FindByID(station.ID) == nil && next.serial == f.serial:
			return fmt.Errorf("it has the removed station %q (ID %d), and no higher serial number", station.Name, station.ID)
		case next.serial == f.serial && f.serial > 1 && f.FindByID(station.ID).PublicKey != station.PublicKey:
			// Both were built over an earlier file, so this key may be one that f has replaced.
			return fmt.Errorf("it has another key for station %q (ID %d), and no higher serial number", station.Name, station.ID)
		}
	}
	return nil
}
