package decision

import (
	"crypto/sha256"
	"time"

	"github.com/pelham-grid/gonogo/internal/fleet"
)

// keyFlag marks an ID whose last IDRandomBytes are a digest of its idempotency key. Every member then
// knows the key well enough to recognize a repeat, at no cost in bytes.
const keyFlag = 0x80

// KeyTag is the part of an ID after the creation time. All decisions that one station opens with one
// idempotency key share it.
type KeyTag [3 + IDRandomBytes]byte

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

// NewKeyTag returns the tag of the decisions that initiator opens with key, which must not be empty.
func NewKeyTag(initiator fleet.StationID, key string) KeyTag {
	return NewID(time.Time{}, initiator, DeriveIDSuffix(key, [IDRandomBytes]byte{})).GetKeyTag()
}

// ToID returns the lowest ID with the tag.
func (t KeyTag) ToID() (id ID) {
	copy(id[len(id)-len(t):], t[:])
	return id
}

// HasKey reports whether the decision was opened with an idempotency key. For the random ID of an
// earlier version the result is arbitrary.
func (id ID) HasKey() bool { return id[len(id)-IDRandomBytes]&keyFlag != 0 }

// GetKeyTag returns the initiator and the digest of the key, if HasKey.
func (id ID) GetKeyTag() KeyTag { return KeyTag(id[len(id)-len(KeyTag{}):]) }
