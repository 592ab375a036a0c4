package api

import (
	"encoding/base64"
	"encoding/binary"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// clockMargin is the backward step of the station's wall clock that a cursor's time tolerates.
const clockMargin = time.Minute

const cursorBytes = 24

// cursor is a position in the event stream. epoch and sequence address the ring of one process; time
// is the fallback, from which events are regenerated. With a zero epoch only the fallback applies.
type cursor struct {
	epoch, sequence uint64
	time            time.Time
}

func (c cursor) appendText(out []byte) []byte {
	var raw [cursorBytes]byte
	binary.BigEndian.PutUint64(raw[0:], uint64(max(c.time.UnixMilli(), 0)))
	binary.BigEndian.PutUint64(raw[8:], c.epoch)
	binary.BigEndian.PutUint64(raw[16:], c.sequence)
	return base64.RawURLEncoding.AppendEncode(out, raw[:])
}

// parseCursor returns the zero cursor for empty text.
func parseCursor(text string) (cursor, error) {
	if text == "" {
		return cursor{}, nil
	}
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(raw) != cursorBytes || binary.BigEndian.Uint16(raw) != 0 {
		return cursor{}, decision.NewError(decision.CodeInvalid, "cursor", "%.64q is not the value of an id: line of the event stream", text)
	}
	return cursor{
		time:  time.UnixMilli(int64(binary.BigEndian.Uint64(raw))),
		epoch: binary.BigEndian.Uint64(raw[8:]), sequence: binary.BigEndian.Uint64(raw[16:]),
	}, nil
}
