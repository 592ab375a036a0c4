package feed

import (
	"crypto/sha256"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// NamesDigest identifies the names that a fleet file gives to a group. A name can pass to another
// station, so the IDs alone do not say which stations the operator meant.
type NamesDigest [8]byte

// DigestNames takes the empty name for a member that stations lacks.
func DigestNames(stations *fleet.Fleet, members []fleet.StationID) NamesDigest {
	var encoded []byte
	for _, id := range members {
		var name string
		if member := stations.FindByID(id); member != nil {
			name = member.Name
		}
		encoded = codec.AppendBytes(encoded, []byte(name))
	}
	hash := sha256.Sum256(encoded)
	return NamesDigest(hash[:])
}
