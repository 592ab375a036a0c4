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
	tagSaturatedRelays
	tagDetachedStations
	tagOmittedPaths
)

func (a *Advert) encodeFields() codec.Fields {
	fields := a.Extensions
	add := func(tag codec.FieldTag, value ...byte) {
		if len(value) > 1 || len(value) == 1 && value[0] != 0 {
			fields = fields.With(tag, value)
		}
	}
	var downLinks []byte
	for _, link := range a.DownLinks[:min(len(a.DownLinks), MaxDownLinks)] {
		downLinks = binary.AppendUvarint(downLinks, uint64(link.Station)<<2|packFlags(link.Uplink == fleet.Backup, link.IsTowerWide))
	}
	add(tagRelayFlags, byte(packFlags(a.IsDroppingControl, a.ReportsLiveness, a.IsIdle, a.WasHostBusy, a.HasResigned)))
	add(tagLostRelays, encodeStations(a.LostRelays, MaxLostRelays)...)
	add(tagDownLinks, downLinks...)
	add(tagReservedShare, compressShare(a.ReservedShare))
	add(tagImpairment, compressShare(a.Impairment))
	add(tagSaturatedRelays, encodeStations(a.SaturatedRelays, MaxSaturatedRelays)...)
	add(tagDetachedStations, encodeStations(a.DetachedStations, MaxDetachedStations)...)
	add(tagOmittedPaths, a.OmittedPaths.encode()...)
	return fields
}

func encodeStations(stations []fleet.StationID, maxCount int) (encoded []byte) {
	for _, station := range stations[:min(len(stations), maxCount)] {
		encoded = binary.AppendUvarint(encoded, uint64(station))
	}
	return encoded
}

// decodeField ignores what a later version appends to value.
func (a *Advert) decodeField(tag codec.FieldTag, value []byte) error {
	reader := codec.NewReader(value)
	readStationKey := func(maxID fleet.StationID, flagCount int) uint64 {
		key := reader.ReadUvarint((uint64(maxID)+1)<<flagCount - 1)
		if key>>flagCount == 0 {
			reader.Fail(codec.ErrOutOfRange)
		}
		return key
	}
	readStations := func(maxID fleet.StationID, maxCount int) (stations []fleet.StationID) {
		for reader.Len() > 0 && len(stations) < maxCount {
			stations = append(stations, fleet.StationID(readStationKey(maxID, 0)))
		}
		return stations
	}
	switch tag {
	case tagRelayFlags:
		flags := reader.ReadUint8()
		a.IsDroppingControl, a.ReportsLiveness, a.IsIdle, a.WasHostBusy, a.HasResigned = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0, flags&16 != 0
	case tagLostRelays:
		a.LostRelays = readStations(fleet.MaxStationID, MaxLostRelays)
	case tagSaturatedRelays:
		a.SaturatedRelays = readStations(fleet.MaxNodeID, MaxSaturatedRelays)
	case tagDetachedStations:
		a.DetachedStations = readStations(fleet.MaxStationID, MaxDetachedStations)
	case tagDownLinks:
		for reader.Len() > 0 && len(a.DownLinks) < MaxDownLinks {
			key := readStationKey(fleet.MaxStationID, 2)
			a.DownLinks = append(a.DownLinks, DownLink{Station: fleet.StationID(key >> 2), Uplink: fleet.UplinkID(key & 1), IsTowerWide: key&2 != 0})
		}
	case tagOmittedPaths:
		a.OmittedPaths.decode(&reader)
	case tagReservedShare:
		a.ReservedShare = min(expandShare(reader.ReadUint8()), 1)
	case tagImpairment:
		a.Impairment = min(expandShare(reader.ReadUint8()), 1)
	default:
		a.Extensions = a.Extensions.With(tag, value)
	}
	return reader.Err()
}
