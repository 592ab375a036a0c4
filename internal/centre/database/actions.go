package database

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// maxStoredActions exceeds the number of items that the catalogue keeps of one station.
const maxStoredActions = 1 << 12

// storedActions are the items of one station that have feed.ItemAction.
type storedActions []feed.Item

func (a *storedActions) codeFields(c *codec.Coder) {
	codec.Slice(c, (*[]feed.Item)(a), maxStoredActions, func(item *feed.Item) { item.CodeFields(c) })
}

// SaveActions replaces the actions of each given station.
func (d *Database) SaveActions(actionsByStation map[fleet.StationID][]feed.Item) error {
	if err := d.disk.lockWrites(); err != nil {
		return err
	}
	defer d.disk.unlockWrites()
	return d.disk.writeBatch(func(batch *pebble.Batch) error {
		for station, actions := range actionsByStation {
			_ = batch.Set(binary.BigEndian.AppendUint32([]byte{actionsPrefix}, uint32(station)), encodeValue((*storedActions)(&actions)), nil)
		}
		return nil
	})
}

// ScanActions passes what SaveActions has stored to visit.
func (d *Database) ScanActions(visit func(fleet.StationID, []feed.Item)) error {
	return scanValues(&d.disk, actionsPrefix, func(key []byte, actions storedActions) { visit(parseStationKey(key), actions) })
}
