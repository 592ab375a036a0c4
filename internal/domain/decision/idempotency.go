package decision

import (
	"crypto/sha256"
	"encoding/binary"
	"strconv"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// keyFlag marks an ID whose last IDRandomBytes are a digest of its idempotency key. Every member then
// knows the key well enough to recognize a repeat, at no cost in bytes.
const keyFlag = 0x80

// Tag is a station ID and the last IDRandomBytes of a decision ID. The station is the initiator, or zero
// for a key that was used at a control centre.
type Tag [3 + IDRandomBytes]byte

// String starts with a letter, so that a spreadsheet never reads it as a number.
func (t Tag) String() string { return "a" + idEncoding.EncodeToString(t[:]) }

// KeyScope says where the same idempotency key means the same action. The values are part of the disk formats.
type KeyScope uint8

// Key scopes.
const (
	KeyScopeInitiator KeyScope = iota
	// KeyScopeCentres means every control centre, whichever member it asks to open.
	KeyScopeCentres
	// KeyScopeBoth marks a decision of disk format 2 that a centre may have requested.
	KeyScopeBoth
)

// DeriveIDSuffix returns the last bytes of the ID of a decision opened with key. They come from
// random if key is empty.
func DeriveIDSuffix(key string, random [IDRandomBytes]byte) [IDRandomBytes]byte {
	if key == "" {
		random[0] &^= keyFlag
		return random
	}
	digest := sha256.Sum256([]byte(key))
	digest[0] |= keyFlag
	return [IDRandomBytes]byte(digest[:])
}

// HasKey reports whether the decision was opened with an idempotency key. For the random ID of an
// earlier version the result is arbitrary.
func (id ID) HasKey() bool { return id[len(id)-IDRandomBytes]&keyFlag != 0 }

func (id ID) buildTag(station fleet.StationID) Tag {
	id = NewID(time.Time{}, station, [IDRandomBytes]byte(id[len(id)-IDRandomBytes:]))
	return Tag(id[len(id)-len(Tag{}):])
}

// GetOwnTag returns the tag that the decision shares with its repeats in the same KeyScope.
func (s *Spec) GetOwnTag() Tag {
	if s.KeyScope == KeyScopeCentres {
		return s.ID.buildTag(0)
	}
	return s.ID.buildTag(s.ID.Initiator())
}

// NewKeyTag returns the own tag of a decision that initiator opens with key in scope.
func NewKeyTag(key string, scope KeyScope, initiator fleet.StationID) Tag {
	return (&Spec{ID: NewID(time.Time{}, initiator, DeriveIDSuffix(key, [IDRandomBytes]byte{})), KeyScope: scope}).GetOwnTag()
}

// GetFormat1Tag finds the GO decisions of disk format 1 with the action text and group of s, at the members that lack their keys.
func (s *Spec) GetFormat1Tag() Tag {
	encoded := strconv.AppendBool(codec.AppendBytes(make([]byte, IDRandomBytes), []byte(s.Action)), s.Test)
	for _, member := range s.Members {
		encoded = binary.AppendUvarint(encoded, uint64(member))
	}
	digest := sha256.Sum256(encoded)
	return Tag(digest[:])
}
