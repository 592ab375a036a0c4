package adversary_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/session"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// computeSeals returns the seals of the target, as its initiator makes them.
func (r *run) computeSeals(threshold protocol.Level) (seals []wire.Seal) {
	initiator := &r.world.Stations[r.target.Initiator]
	sessions, err := session.New(initiator.ID, initiator.Key, r.GetFleet(), rand.Reader)
	require.NoError(r.t, err)
	encoded := r.spec.AppendBody(slices.Clone(r.spec.ID[:]))
	for _, member := range r.spec.Members {
		station := r.GetFleet().FindByID(member)
		encoded = append(codec.AppendBytes(encoded, []byte(station.Name)), station.PublicKey[:]...)
	}
	digest := sha256.Sum256(encoded)
	for _, member := range r.spec.Members {
		seal, _ := sessions.SealThreshold(member, digest[:], uint16(threshold))
		seals = append(seals, seal)
	}
	return seals
}

func xorBytes(a, b []byte) []byte {
	difference := make([]byte, len(a))
	subtle.XORBytes(difference, a, b)
	return difference
}

// listSealDifferences returns every way in which a part of one seal can differ between two runs. A fragment can begin or end inside a seal.
func listSealDifferences(a, b []wire.Seal) (parts [][]byte) {
	for index := range min(len(a), len(b)) {
		whole := xorBytes(a[index][:], b[index][:])
		for cut := range whole {
			parts = append(parts, bytes.TrimLeft(whole[:cut], "\x00"), bytes.TrimLeft(whole[cut:], "\x00"))
		}
	}
	slices.SortFunc(parts, func(a, b []byte) int { return len(b) - len(a) })
	return slices.DeleteFunc(parts, func(part []byte) bool { return len(part) == 0 })
}

// differsOnlyInSeals compares two datagrams of one size. Both runs have the same keys and a stream cipher, so the ciphertexts
// differ exactly as the plaintexts do for the relay that decrypts them, also in the control messages that it forwards.
func differsOnlyInSeals(a, b string, sealDifferences [][]byte) bool {
	const tagBytes = 16
	if a == b {
		return true
	}
	rest := xorBytes([]byte(a), []byte(b))[:len(a)-tagBytes]
	for rest = bytes.TrimLeft(rest, "\x00"); len(rest) > 0; rest = bytes.TrimLeft(rest, "\x00") {
		index := slices.IndexFunc(sealDifferences, func(part []byte) bool { return bytes.HasPrefix(rest, part) })
		if index < 0 {
			return false
		}
		rest = rest[len(sealDifferences[index]):]
	}
	return true
}

func TestOnlySealsMayDiffer(t *testing.T) {
	sealDifferences := listSealDifferences([]wire.Seal{{1, 2, 3, 4, 5, 6}, {0, 8, 0, 9, 10, 11}}, make([]wire.Seal, 2))
	for name, test := range map[string]struct {
		difference []byte
		isExpected bool
	}{
		"two seals":                  {[]byte{1, 2, 3, 4, 5, 6, 0, 8, 0, 9, 10, 11}, true},
		"a fragment ends in a seal":  {[]byte{0, 8, 0, 9, 10, 11, 1, 2}, true},
		"the next fragment":          {[]byte{0, 0, 3, 4, 5, 6}, true},
		"a threshold after a seal":   {[]byte{1, 2, 3, 4, 5, 6, 0, 21}, false},
		"another value of six bytes": {[]byte{21, 22, 23, 24, 25, 26}, false},
	} {
		datagram := append(test.difference, bytes.Repeat([]byte{0xff}, 16)...)
		require.Equal(t, test.isExpected, differsOnlyInSeals(string(datagram), string(make([]byte, len(datagram))), sealDifferences), name)
	}
}
