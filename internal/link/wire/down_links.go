package wire

import (
	"encoding/binary"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	// MaxDownLinks is several times the number of dark towers that one area has in a hurricane.
	MaxDownLinks      = 12
	maxDownLinksBytes = 2 + 4*MaxDownLinks
	// downLinksKey precedes the list, in the position of an anomaly's key. No anomaly has it.
	downLinksKey = 0
)

// DownLink says that one link of a station with a backup link does not work.
type DownLink struct {
	Station fleet.StationID
	Uplink  fleet.UplinkID
	// IsTowerWide means that it stands for every link on the same tower.
	IsTowerWide bool
}

func appendDownLinks(out []byte, links []DownLink) []byte {
	if len(links) == 0 {
		return out
	}
	links = links[:min(len(links), MaxDownLinks)]
	out = append(out, downLinksKey, byte(len(links)))
	for _, link := range links {
		out = binary.AppendUvarint(out, uint64(link.Station)<<2|packFlags(link.Uplink == fleet.Backup, link.IsTowerWide))
	}
	return out
}

func readDownLinks(reader *codec.Reader) []DownLink {
	links := make([]DownLink, reader.ReadUvarint(MaxDownLinks))
	if len(links) == 0 {
		reader.Fail(codec.ErrOutOfRange)
	}
	for index := range links {
		key := reader.ReadUvarint(uint64(fleet.MaxStationID)<<2 | 3)
		links[index] = DownLink{Station: fleet.StationID(key >> 2), Uplink: fleet.UplinkID(key & 1), IsTowerWide: key&2 != 0}
	}
	return links
}
