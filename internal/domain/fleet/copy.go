package fleet

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
)

// A node's own copy of its fleet file bounds every other file that the node accepts, so damage to it must be evident. A copy
// with no valid signature therefore has a checksum, in an attribute that other readers skip.

const checksumPrefix = fileMagic + ",checksum="

func (f *Fleet) hasOwnSignature() bool { return f.signed.Verify(f.ListSigners()) == nil }

func addChecksum(content []byte) []byte {
	return slices.Concat(fmt.Appendf(nil, "%s%x", checksumPrefix, sha256.Sum256(content)), bytes.TrimPrefix(content, []byte(fileMagic)))
}

// SaveCopy is Save for a file that LoadCopy reads.
func SaveCopy(path string, f *Fleet) error {
	if f.hasOwnSignature() {
		return Save(path, f)
	}
	return saveFile(path, f, addChecksum)
}

// LoadCopy is Load, and also fails if the file differs from its checksum or its signature. It accepts a file with neither.
func LoadCopy(path string) (*Fleet, error) {
	content, err := readFile(path)
	if err != nil {
		return nil, err
	}
	rest, hasChecksum := bytes.CutPrefix(content, []byte(checksumPrefix))
	if hasChecksum {
		original := slices.Concat([]byte(fileMagic), rest[min(2*sha256.Size, len(rest)):])
		if !bytes.Equal(addChecksum(original), content) {
			return nil, fmt.Errorf("fleet file %s is damaged: its checksum is wrong", path)
		}
		content = original
	}
	f, err := parseContent(content)
	if err != nil {
		return nil, fmt.Errorf("fleet file %s: %w", path, err)
	} else if !hasChecksum && f.signed != nil && !f.hasOwnSignature() {
		return nil, fmt.Errorf("fleet file %s is damaged: it has changed since it was signed", path)
	}
	return f, nil
}
