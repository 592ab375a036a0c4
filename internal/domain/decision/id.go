// Package decision holds the types that the engine, the store and the API share.
package decision

import (
	"bytes"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// ID names a decision: creation time in Unix milliseconds (6 bytes), initiator (3 bytes) and
// random bytes (6). IDs sort by creation time, as bytes and as text.
type ID [15]byte

// IDRandomBytes is the length of an ID's random part.
const IDRandomBytes = 6

var idEncoding = base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz").WithPadding(base32.NoPadding)

// NewID builds an ID. NewID(t, 0, zero) is the lowest ID created at or after t.
func NewID(createdAt time.Time, initiator fleet.StationID, random [IDRandomBytes]byte) ID {
	var id ID
	binary.BigEndian.PutUint64(id[:8], uint64(max(createdAt.UnixMilli(), 0))<<16)
	id[6], id[7], id[8] = byte(initiator>>16), byte(initiator>>8), byte(initiator)
	copy(id[9:], random[:])
	return id
}

// GetLowestID returns the ID that sorts first among those created in the millisecond of createdAt.
func GetLowestID(createdAt time.Time) ID { return NewID(createdAt, 0, [IDRandomBytes]byte{}) }

// GetNext returns the lowest ID above id.
func (id ID) GetNext() ID {
	for index := len(id) - 1; index >= 0; index-- {
		if id[index]++; id[index] != 0 {
			break
		}
	}
	return id
}

// CompareIDs orders IDs by their bytes, and so by creation time.
func CompareIDs(a, b ID) int { return bytes.Compare(a[:], b[:]) }

// ParseID reads the text form, in either letter case.
func ParseID(text string) (ID, error) {
	decoded, err := idEncoding.DecodeString(strings.ToLower(text))
	if err != nil || len(decoded) != len(ID{}) || len(text) != idEncoding.EncodedLen(len(ID{})) {
		return ID{}, fmt.Errorf("decision ID %q is not %d base-32 characters", text, idEncoding.EncodedLen(len(ID{})))
	}
	return ID(decoded), nil
}

// IsZero reports whether id names no decision.
func (id ID) IsZero() bool { return id == ID{} }

// CreatedAt returns the creation time on the initiator's clock.
func (id ID) CreatedAt() time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(id[:8]) >> 16)).UTC()
}

// Initiator returns the station that opened the decision.
func (id ID) Initiator() fleet.StationID {
	return fleet.StationID(id[6])<<16 | fleet.StationID(id[7])<<8 | fleet.StationID(id[8])
}

func (id ID) String() string { return idEncoding.EncodeToString(id[:]) }
