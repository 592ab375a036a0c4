package store

import (
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// EncodedRecord is a record as the disk holds it, without its ID. The simulator's disks use it, so that
// they keep exactly the fields that a real one does.
type EncodedRecord []byte

// Encode replaces the content with record, and reuses the memory.
func (e *EncodedRecord) Encode(record *decision.Record) { *e = appendRecord((*e)[:0], record) }

// Decode returns a record that shares no memory with e.
func (e *EncodedRecord) Decode(id decision.ID) (decision.Record, error) { return decodeRecord(id, *e) }

// SetLevel replaces the record's level.
func (e *EncodedRecord) SetLevel(level protocol.Level) { setEncodedLevel(*e, level) }
