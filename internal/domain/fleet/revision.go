package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// Revision is a short digest of a fleet's stations and signers, which shows whether two nodes have loaded
// equivalent fleet files. Row order, file version and the spelling of values do not affect it.
// With signers it also covers the serial number, so that a report from before an undone change does not pass for one from after it.
// It is too short to authenticate a file.
type Revision uint32

// String returns 8 hexadecimal digits.
func (r Revision) String() string { return fmt.Sprintf("%08x", uint32(r)) }

type revisionKey struct{}

// GetRevision computes the revision on its first call.
func (f *Fleet) GetRevision() Revision {
	return f.Memoize(revisionKey{}, func() any {
		digest := sha256.New()
		_ = writeStations(digest, f) // A hash.Hash never returns an error.
		for _, list := range f.signerLists {
			digest.Write([]byte(list))
		}
		if len(f.signerLists) > 0 {
			digest.Write(binary.BigEndian.AppendUint64(nil, uint64(f.serial)))
		}
		return Revision(binary.BigEndian.Uint32(digest.Sum(nil)))
	}).(Revision)
}
