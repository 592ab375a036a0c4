package network

import (
	"encoding/binary"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// A centre knows neither a station's share of its link nor what other centres ask of it. So a station whose burst runs low says for
// how long it needs no new work. The rest of the burst then carries the calls in progress, and its alarms, without a queue.

// backoffTag is the extension of an envelope that holds that time, in milliseconds.
const backoffTag codec.FieldTag = 2

// addBackoff takes an envelope of replies to a centre.
func (r *controlRouter) addBackoff(now clock.Now, envelope *wire.Envelope) {
	_, queuedBytes := r.rpc.MeasureQueue(rpc.PriorityUrgent)
	if backoff := min(r.budgets.own.GetSendTime(now, backoffBalanceBytes+queuedBytes), maxBackoff).Milliseconds(); backoff > 0 {
		envelope.Extensions = envelope.Extensions.With(backoffTag, binary.AppendUvarint(nil, uint64(backoff)))
	}
}

// readBackoff takes an envelope for this node.
func (r *controlRouter) readBackoff(now clock.Now, envelope *wire.Envelope) {
	if value, found := envelope.Extensions.Get(backoffTag); found && r.config.Fleet.FindByID(envelope.Source) != nil {
		milliseconds, _ := binary.Uvarint(value) // It is zero for a malformed value.
		r.rpc.SetBackoff(envelope.Source, now.Mono+time.Duration(min(milliseconds, uint64(maxBackoff.Milliseconds())))*time.Millisecond)
	}
}
