package session

import (
	"crypto/hmac"
	"encoding/binary"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A seal is a synthetic IV of sealTagBytes over the threshold and the context, followed by the
// threshold masked with a pad that derives from that IV and the context. It needs no nonce and no
// session, so relays can carry it and it survives restarts.
//
// A wrong key or context passes the tag with probability 2^-32, and then yields a random threshold of
// 16 bits, which must also be at most the decision's rounds. Only a relay of the route can try a seal.
const (
	sealTagBytes = 4
	// SealBytes is the length of a seal.
	SealBytes = sealTagBytes + 2
)

// Domain separators of the uses of the threshold key.
const (
	domainTag = iota
	domainPad
	domainMessage
)

// SealThreshold encrypts threshold for member, which may be this station, and binds it to context:
// a digest that is unique to the decision. ok is false if member is not in the fleet.
func (m *Manager) SealThreshold(member fleet.StationID, context []byte, threshold uint16) (seal [SealBytes]byte, ok bool) {
	pair := m.keys.getPairKeys(member)
	if pair == nil {
		return seal, false
	}
	tag := pair.send.computeSealTag(context, threshold)
	copy(seal[:], tag)
	binary.BigEndian.PutUint16(seal[sealTagBytes:], threshold^pair.send.computeSealPad(context, tag))
	return seal, true
}

// UnsealThreshold returns the threshold that initiator sealed for this station and context.
func (m *Manager) UnsealThreshold(initiator fleet.StationID, context []byte, seal [SealBytes]byte) (uint16, bool) {
	pair := m.keys.getPairKeys(initiator)
	if pair == nil {
		return 0, false
	}
	tag := seal[:sealTagBytes]
	threshold := binary.BigEndian.Uint16(seal[sealTagBytes:]) ^ pair.receive.computeSealPad(context, tag)
	if !hmac.Equal(tag, pair.receive.computeSealTag(context, threshold)) {
		return 0, false
	}
	return threshold, true
}

func (d *directionKeys) computeSealTag(context []byte, threshold uint16) []byte {
	return computeHMAC(&d.threshold, []byte{domainTag, byte(threshold >> 8), byte(threshold)}, context)[:sealTagBytes]
}

func (d *directionKeys) computeSealPad(context, tag []byte) uint16 {
	return binary.BigEndian.Uint16(computeHMAC(&d.threshold, []byte{domainPad}, tag, context))
}
