package wire

import (
	"encoding/binary"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	// MaxDownLinks is several times the number of dark towers that one area has in a hurricane.
	MaxDownLinks      = 12
	maxDownLinksBytes = 3 + 4*MaxDownLinks
	// downLinksKey precedes Advert.ReservedShare and the list, in the position of an anomaly's key. No anomaly has it.
	downLinksKey = 0
)

// DownLink says that one link of a station with a backup link does not work.
type DownLink struct {
	Station fleet.StationID
	Uplink  fleet.UplinkID
	// IsTowerWide means that it stands for every link on the same tower.
	IsTowerWide bool
}

func (a *Advert) appendBackupState(out []byte) []byte {
	links, reservedShare := a.DownLinks[:min(len(a.DownLinks), MaxDownLinks)], compressShare(a.ReservedShare)
	if len(links) == 0 && reservedShare == 0 {
		return out
	}
	out = append(out, downLinksKey, reservedShare, byte(len(links)))
	for _, link := range links {
		out = binary.AppendUvarint(out, uint64(link.Station)<<2|packFlags(link.Uplink == fleet.Backup, link.IsTowerWide))
	}
	return out
}

func (a *Advert) readBackupState(reader *codec.Reader) {
	a.ReservedShare, a.DownLinks = min(expandShare(reader.ReadUint8()), 1), nil
	for range reader.ReadUvarint(MaxDownLinks) {
		key := reader.ReadUvarint(uint64(fleet.MaxStationID)<<2 | 3)
		a.DownLinks = append(a.DownLinks, DownLink{Station: fleet.StationID(key >> 2), Uplink: fleet.UplinkID(key & 1), IsTowerWide: key&2 != 0})
	}
}
