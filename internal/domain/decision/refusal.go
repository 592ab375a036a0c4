package decision

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// RefusalID names an answer of CodeInvalid or CodeInfeasible that the members have saved for an idempotency key. A later refusal
// of an action has a higher ID, and a request overrides those up to the one that it names. Zero names none.
type RefusalID uint32

const (
	refusalIDPrefix = "r"
	// listedRefusalMarker is the first byte of the element of Lineage.Listed that holds a RefusalID. That of a cancellation is odd
	// or zero. A release without refusals takes the element for an unknown cancellation, which has no effect.
	listedRefusalMarker = 0xfe
)

// GetLowestRefusalID returns the lowest ID of a refusal at now. It keeps the IDs of a key increasing after the members have lost or deleted them.
func GetLowestRefusalID(now time.Time) RefusalID {
	const reservedCount = 1 << 24 // A wrong clock must leave room for further refusals.
	return RefusalID(min(max(now.Unix(), 1), math.MaxUint32-reservedCount))
}

// GetTime returns a time that is not before the second of the refusal.
func (id RefusalID) GetTime() time.Time { return time.Unix(int64(id), 0) }

func (id RefusalID) String() string {
	return refusalIDPrefix + idEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, uint32(id)))
}

// ParseRefusalID reads the text form, in either letter case.
func ParseRefusalID(text string) (RefusalID, error) {
	const byteCount = 4
	digits, hasPrefix := strings.CutPrefix(strings.ToLower(text), refusalIDPrefix)
	decoded, err := idEncoding.DecodeString(digits)
	if !hasPrefix || err != nil || len(decoded) != byteCount {
		return 0, fmt.Errorf("refusal ID %q is not %q and %d base-32 characters", text, refusalIDPrefix, idEncoding.EncodedLen(byteCount))
	}
	return RefusalID(binary.BigEndian.Uint32(decoded)), nil
}

func isListedRefusal(element CancellationID) bool { return element[0] == listedRefusalMarker }

// FindListedRefusal returns the refusal that an attempt with listed as its Lineage.Listed overrides, or zero.
func FindListedRefusal(listed []CancellationID) (id RefusalID) {
	for _, element := range listed {
		if isListedRefusal(element) {
			id = max(id, RefusalID(binary.BigEndian.Uint32(element[1:])))
		}
	}
	return id
}

// ListRefusal returns a copy of listed in which id, unless zero, replaces any other refusal.
func ListRefusal(listed []CancellationID, id RefusalID) []CancellationID {
	listed = slices.DeleteFunc(slices.Clone(listed), isListedRefusal)
	if id != 0 {
		listed = append(listed, CancellationID(binary.BigEndian.AppendUint32([]byte{listedRefusalMarker}, uint32(id))))
	}
	return slices.Compact(slices.SortedFunc(slices.Values(listed), CompareCancellationIDs))
}

// KeyDigest is the part of an ID that its idempotency key determines.
type KeyDigest [IDRandomBytes]byte

// NewKeyDigest returns zero for the empty key.
func NewKeyDigest(key string) KeyDigest { return DeriveIDSuffix(key, KeyDigest{}) }

// GetKeyDigest returns zero for a decision without a key.
func (id ID) GetKeyDigest() KeyDigest {
	if !id.HasKey() {
		return KeyDigest{}
	}
	return KeyDigest(id[len(id)-IDRandomBytes:])
}
