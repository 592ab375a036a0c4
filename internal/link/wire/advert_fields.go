package wire

import (
	"encoding/binary"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// The tags of the optional parts of an advert, which are absent if they are zero. Any other belongs to Advert.Extensions.
const (
	tagRelayFlags codec.FieldTag = 1 + iota
	tagLostRelays
	tagDownLinks
	tagReservedShare
	tagImpairment
)

func (a *Advert) encodeFields() codec.Fields {
	fields := a.Extensions
	add := func(tag codec.FieldTag, value ...byte) {
		if len(value) > 1 || len(value) == 1 && value[0] != 0 {
			fields = fields.With(tag, value)
		}
	}
	var lostRelays, downLinks []byte
	for _, relay := range a.LostRelays[:min(len(a.LostRelays), MaxLostRelays)] {
		lostRelays = binary.AppendUvarint(lostRelays, uint64(relay))
	}
	for _, link := range a.DownLinks[:min(len(a.DownLinks), MaxDownLinks)] {
		downLinks = binary.AppendUvarint(downLinks, uint64(link.Station)<<2|packFlags(link.Uplink == fleet.Backup, link.IsTowerWide))
	}
	add(tagRelayFlags, byte(packFlags(a.IsDroppingControl, a.ReportsLiveness, a.IsIdle, a.WasHostBusy, a.HasResigned)))
	add(tagLostRelays, lostRelays...)
	add(tagDownLinks, downLinks...)
	add(tagReservedShare, compressShare(a.ReservedShare))
	add(tagImpairment, compressShare(a.Impairment))
	return fields
}

// decodeField ignores what a later version appends to value.
func (a *Advert) decodeField(tag codec.FieldTag, value []byte) error {
	reader := codec.NewReader(value)
	readStationKey := func(flagCount int) uint64 {
		key := reader.ReadUvarint((uint64(fleet.MaxStationID)+1)<<flagCount - 1)
		if key>>flagCount == 0 {
			reader.Fail(codec.ErrOutOfRange)
		}
		return key
	}
	switch tag {
	case tagRelayFlags:
		flags := reader.ReadUint8()
		a.IsDroppingControl, a.ReportsLiveness, a.IsIdle, a.WasHostBusy, a.HasResigned = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0, flags&16 != 0
	case tagLostRelays:
		for reader.Len() > 0 && len(a.LostRelays) < MaxLostRelays {
			a.LostRelays = append(a.LostRelays, fleet.StationID(readStationKey(0)))
		}
	case tagDownLinks:
		for reader.Len() > 0 && len(a.DownLinks) < MaxDownLinks {
			key := readStationKey(2)
			a.DownLinks = append(a.DownLinks, DownLink{Station: fleet.StationID(key >> 2), Uplink: fleet.UplinkID(key & 1), IsTowerWide: key&2 != 0})
		}
	case tagReservedShare:
		a.ReservedShare = min(expandShare(reader.ReadUint8()), 1)
	case tagImpairment:
		a.Impairment = min(expandShare(reader.ReadUint8()), 1)
	default:
		a.Extensions = a.Extensions.With(tag, value)
	}
	return reader.Err()
}
