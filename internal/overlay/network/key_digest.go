package network

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// ChooseKeyDigest returns the wire.Offer.KeyDigest for members. It is zero, which takes no byte, unless one has had another key.
func (n *Network) ChooseKeyDigest(members []fleet.StationID) wire.KeyDigest {
	// A file that was not built over its predecessor does not record the replacement.
	if !slices.ContainsFunc(members, func(id fleet.StationID) bool { return n.config.Fleet.HasReplacedKey(id) || n.hasReplacedKey[id] }) {
		return 0
	}
	return (*host)(n).ComputeKeyDigest(members)
}

// recordReplacedKeys takes the fleet that replaces the present one.
func (n *Network) recordReplacedKeys(next *fleet.Fleet) {
	if n.config.Self.CanBeMember() {
		for _, id := range n.config.Fleet.ListRekeyedIn(next) {
			n.hasReplacedKey[id] = true
		}
	}
}

func (h *host) ComputeKeyDigest(members []fleet.StationID) wire.KeyDigest {
	digest := sha256.New()
	for _, id := range members {
		if station := h.config.Fleet.FindByID(id); station != nil {
			digest.Write(station.PublicKey[:])
		}
	}
	return max(wire.KeyDigest(binary.BigEndian.Uint32(digest.Sum(nil))), 1)
}
