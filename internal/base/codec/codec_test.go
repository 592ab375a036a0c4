package codec_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	_ "github.com/pelham-grid/gonogo/internal/testbed/fixedseed"
)

func TestFieldsRoundTripAndTruncationIsReported(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		unsigned, signed, value := rapid.Uint64().Draw(t, "unsigned"), rapid.Int64().Draw(t, "signed"), rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "value")
		encoded := append(codec.AppendBytes(binary.AppendVarint(binary.AppendUvarint(nil, unsigned), signed), value), 7)
		for length := range len(encoded) + 1 {
			reader := codec.NewReader(encoded[:length])
			readUnsigned, readSigned, readValue, last := reader.ReadUvarint(math.MaxUint64), reader.ReadVarint(), reader.ReadBytes(200), reader.ReadUint8()
			if length < len(encoded) {
				if !errors.Is(reader.Err(), codec.ErrTruncated) || last != 0 {
					t.Fatalf("%d of %d bytes: error %v and last byte %d, expected truncation and 0", length, len(encoded), reader.Err(), last)
				}
			} else if reader.Err() != nil || reader.Len() != 0 || readUnsigned != unsigned || readSigned != signed || !bytes.Equal(readValue, value) || last != 7 {
				t.Fatalf("read %d, %d, %x, %d with error %v", readUnsigned, readSigned, readValue, last, reader.Err())
			}
		}
	})
}

func TestFirstRangeErrorIsKept(t *testing.T) {
	for name, input := range map[string][]byte{"above the limit": {11, 1}, "above 64 bits": bytes.Repeat([]byte{0xff}, 11)} {
		reader := codec.NewReader(input)
		if value, next := reader.ReadUvarint(10), reader.ReadUint8(); value != 0 || next != 0 || !errors.Is(reader.Err(), codec.ErrOutOfRange) {
			t.Errorf("%s: read %d and %d with error %v, expected zeros and a range error", name, value, next, reader.Err())
		}
	}
}

func TestOnlyTheZeroTimeDecodesAsAbsent(t *testing.T) {
	zero, epoch := time.Time{}, time.Unix(0, 0)
	for original, expected := range map[time.Time]time.Time{
		zero:                         zero,
		zero.Add(time.Microsecond):   zero.Add(time.Millisecond),
		epoch.Add(-time.Millisecond): epoch.Add(-time.Millisecond),
		epoch:                        epoch,
		epoch.Add(time.Microsecond):  epoch,
		epoch.Add(time.Millisecond):  epoch.Add(time.Millisecond),
	} {
		var encoder codec.Coder
		var decoded time.Time
		encoder.Time(&original)
		codec.NewDecoder(encoder.Output).Time(&decoded)
		if !decoded.Equal(expected) {
			t.Errorf("%v decodes to %v, expected %v", original, decoded, expected)
		}
	}
}
