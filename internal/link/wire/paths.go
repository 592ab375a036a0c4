package wire

import (
	"encoding/binary"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// PathID names the link at each end of a path between two stations, as one of them sees it. The zero value is both primary links.
type PathID uint8

// PathCount is the number of paths between two stations that both have a backup link.
const PathCount = PathID(fleet.UplinkCount * fleet.UplinkCount)

// NewPathID returns the path from the local link to the remote one.
func NewPathID(local, remote fleet.UplinkID) PathID { return PathID(local*fleet.UplinkCount + remote) }

// GetLocal returns the link at this end.
func (id PathID) GetLocal() fleet.UplinkID { return fleet.UplinkID(id) / fleet.UplinkCount }

// GetRemote returns the link at the other end.
func (id PathID) GetRemote() fleet.UplinkID { return fleet.UplinkID(id) % fleet.UplinkCount }

// Reverse returns the same path as the other end sees it.
func (id PathID) Reverse() PathID { return NewPathID(id.GetRemote(), id.GetLocal()) }

// PathSet has one bit for each PathID.
type PathSet uint8

// PrimaryPathSet holds only the path between the primary links.
const PrimaryPathSet PathSet = 1

// With returns the union of s and id.
func (s PathSet) With(id PathID) PathSet { return s | 1<<id }

// Has reports whether id is in s.
func (s PathSet) Has(id PathID) bool { return s&(1<<id) != 0 }

// PathProbeKind says why a frame was sent on exactly one path.
type PathProbeKind uint8

// Kinds of path probe.
const (
	// NoPathProbe is any other frame. Its ciphertext may have been sent on several paths.
	NoPathProbe PathProbeKind = iota
	// PathKeepalive keeps a NAT mapping open, and needs no answer.
	PathKeepalive
	// PathRequest asks for a PathAnswer on the same path.
	PathRequest
	PathAnswer
)

// Paths is the section of a frame for stations with backup links. Its zero value takes no bytes.
type Paths struct {
	// A frame with a ProbeKind has no acknowledgement. ProbePath is its path, as its sender sees it.
	ProbeKind PathProbeKind
	ProbePath PathID
	// The fields below extend an acknowledgement. HeardChange is the symmetric difference between PrimaryPathSet and the paths on
	// which frames have arrived since the previous one, as the sender of those frames sees them.
	HeardChange PathSet
	// Bit i of BackupOnly is set if frame Ack.Largest-i has arrived, but not on the path between the primary links.
	BackupOnly uint64
}

const (
	// pathsPrefix is no valid set of flags. Frame.Paths follows it.
	pathsPrefix = flagPaused | flagAckSoon
	// In the next byte, the kind of probe is above a path or a set of paths, and hasBackupOnlyBit announces a varint.
	probeKindShift, hasBackupOnlyBit = 4, 0x40
	maxBackupOnly                    = 1<<(FullAckWidth+1) - 1
	maxPathsBytes                    = 2 + 5
)

func (p *Paths) appendTo(out []byte) []byte {
	switch {
	case p.ProbeKind != NoPathProbe:
		return append(out, pathsPrefix, byte(p.ProbeKind)<<probeKindShift|byte(p.ProbePath))
	case p.BackupOnly != 0:
		return binary.AppendUvarint(append(out, pathsPrefix, hasBackupOnlyBit|byte(p.HeardChange)), p.BackupOnly)
	case p.HeardChange != 0:
		return append(out, pathsPrefix, byte(p.HeardChange))
	}
	return out
}

func readPaths(reader *codec.Reader) (p Paths) {
	header := reader.ReadUint8()
	kind, low := PathProbeKind(header>>probeKindShift), header&(1<<probeKindShift-1)
	switch {
	case kind == NoPathProbe:
		p.HeardChange = PathSet(low)
	case header-low == hasBackupOnlyBit:
		p.HeardChange, p.BackupOnly = PathSet(low), reader.ReadUvarint(maxBackupOnly)
	case kind <= PathAnswer && PathID(low) < PathCount:
		p.ProbeKind, p.ProbePath = kind, PathID(low)
	default:
		reader.Fail(codec.ErrOutOfRange)
	}
	return p
}
