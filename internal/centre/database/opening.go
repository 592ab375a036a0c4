package database

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Opening is the use of an idempotency key at this centre.
type Opening struct {
	// Digest identifies the request.
	Digest uint64
	// ID is zero until a member has confirmed the decision.
	ID     decision.ID
	UsedAt time.Time
}

func (o *Opening) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &o.Digest, math.MaxUint64)
	c.Fixed(o.ID[:])
	c.Time(&o.UsedAt)
}

// UpdateOpening replaces the opening of key, which is nil if there is none, by the result of change. A failed read
// fails only this call, and not the transaction.
func (t *Transaction) UpdateOpening(key string, change func(stored *Opening) *Opening) error {
	stored, isChanged := t.openings[key]
	if !isChanged {
		stored = new(Opening)
		if isFound, err := t.database.disk.readValue(makeOpeningKey(key), stored); err != nil {
			return err
		} else if !isFound {
			stored = nil
		}
	}
	if next := change(stored); next != stored {
		t.openings[key] = next
	}
	return nil
}

// saveOpenings returns the operations of the changed openings.
func (t *Transaction) saveOpenings(batch *pebble.Batch) (operations []operation) {
	for key, opening := range t.openings {
		var value []byte
		if opening == nil {
			_ = batch.Delete(makeOpeningKey(key), nil)
		} else {
			value = encodeValue(opening)
			t.database.disk.markDay(batch, opening.UsedAt)
			_ = batch.Set(makeOpeningKey(key), value, nil)
		}
		operations = append(operations, operation{key: string(makeOpeningKey(key)), value: string(value)})
	}
	return operations
}
