package database

import (
	"encoding/binary"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// copyVerificationTime lets every reachable station report to a copy. One receipt may be as old as the backup, if its station was cut off.
const copyVerificationTime = 4 * feed.HeartbeatInterval

// A refill is a station's duty to send its decisions again, because the database is known to have lost some or to have started late.
// It is saved, so that it outlasts a restart of the centre and any silence of the station.
type refill struct {
	// until is when the centre noticed the loss.
	until time.Time
}

func (r *refill) codeFields(c *codec.Coder) { c.Time(&r.until) }

func makeRefillKey(station fleet.StationID) []byte {
	return binary.BigEndian.AppendUint32([]byte{refillPrefix}, uint32(station))
}

// ListRefills returns the stations that have yet to send their decisions from before some time again, with that time.
func (d *Database) ListRefills() map[fleet.StationID]time.Time {
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	return maps.Clone(d.cache.refills)
}

// FindRefill returns the time that ListRefills has for station, or zero.
func (d *Database) FindRefill(station fleet.StationID) time.Time {
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	return d.cache.refills[station]
}

// IsNew reports whether the database held nothing when it was opened.
func (d *Database) IsNew() bool { return d.isNew.Load() }

// IsUnverifiedCopy reports whether the files are a copy, and no station has yet shown whether they were moved or restored from a backup.
func (t *Transaction) IsUnverifiedCopy() bool {
	return t.header.fingerprint != t.database.disk.fingerprint
}

// StartRefill follows evidence that the database lacks earlier reports. Any station's may be among them, so it applies to each
// known one that has not caught up since the database was opened. Evidence from a source that is refilling already is not new,
// except in a copy, whose refills may predate the backup.
func (t *Transaction) StartRefill(source fleet.StationID) {
	if (t.getRefill(source).IsZero() || t.IsUnverifiedCopy()) && t.GetStation(source).CaughtUpAt.IsZero() {
		t.header.fingerprint = t.database.disk.fingerprint
		for id := range *t.database.cache.names.Load() {
			if t.GetStation(id).CaughtUpAt.IsZero() {
				t.refills[id] = t.now
			}
		}
	}
}

// EndRefill follows a report that leaves station with no backlog.
func (t *Transaction) EndRefill(station fleet.StationID) {
	if !t.getRefill(station).IsZero() {
		t.refills[station] = time.Time{}
	}
	if time.Since(t.database.disk.loadedAt) > copyVerificationTime {
		t.header.fingerprint = t.database.disk.fingerprint
	}
}

func (t *Transaction) getRefill(station fleet.StationID) time.Time {
	if until, isChanged := t.refills[station]; isChanged {
		return until
	}
	return t.database.cache.refills[station]
}

// predatesDatabase reports whether a decision is older than a new database, by more than any tolerated clock error.
func (t *Transaction) predatesDatabase(id decision.ID) bool {
	const clockMargin = 2 * time.Second
	return t.database.IsNew() && t.now.Sub(id.CreatedAt()) > time.Since(t.database.disk.loadedAt)+clockMargin
}

func (t *Transaction) saveRefills(batch *pebble.Batch) {
	for station, until := range t.refills {
		if until.IsZero() {
			_ = batch.Delete(makeRefillKey(station), nil)
		} else {
			_ = batch.Set(makeRefillKey(station), encodeValue(&refill{until}), nil)
		}
	}
}

// applyRefills requires cache.mutex.
func (t *Transaction) applyRefills() {
	for station, until := range t.refills {
		if t.database.cache.refills[station] = until; until.IsZero() {
			delete(t.database.cache.refills, station)
		}
	}
}
