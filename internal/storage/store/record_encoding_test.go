package store

import (
	"encoding/binary"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// visitLeafFields calls visit for each field that is neither a struct nor a list of structs. Of such
// a list it takes the first element.
func visitLeafFields(value reflect.Value, path string, visit func(field reflect.Value, path string)) {
	switch {
	case value.Kind() == reflect.Struct && value.Type() != reflect.TypeFor[time.Time]():
		for index := range value.NumField() {
			visitLeafFields(value.Field(index), path+"."+value.Type().Field(index).Name, visit)
		}
	case value.Kind() == reflect.Slice && value.Type().Elem().Kind() == reflect.Struct && value.Len() > 0:
		visitLeafFields(value.Index(0), path+"[0]", visit)
	default:
		visit(value, path)
	}
}

func TestEveryRecordFieldIsStored(t *testing.T) {
	record := makeFullRecord(1)
	record.WasUnsaved, record.WasUnconfirmed, record.WasLate, record.IsTimeUnverified, record.HasConflictingResult = true, true, true, true, true
	record.Skew = 1500 * time.Millisecond
	visitLeafFields(reflect.ValueOf(record), "Record", func(field reflect.Value, path string) {
		// The store derives MaxWallTime at each scan, and no member reports its skew.
		if field.IsZero() && path != "Record.MaxWallTime" && path != "Record.Reports[0].Durable.Skew" {
			t.Errorf("%s is zero: set it in this test, and store it in codeOptionalFields", path)
		}
	})
	for _, expected := range []decision.Record{record, makeRecord(2, false)} {
		decoded, err := decodeRecord(expected.Spec.ID, appendRecord(nil, &expected))
		require.NoError(t, err)
		require.Equal(t, expected, decoded, "record after a round trip")
	}
}

func TestRecordWithAFieldOfALaterBuildIsDecoded(t *testing.T) {
	expected := makeRecord(2, false)
	encoded := appendRecord(nil, &expected)
	// The last byte is the bits of the optional fields, and this record has none.
	encoded = append(binary.AppendUvarint(encoded[:len(encoded)-1], 1<<63), "later field"...)
	decoded, err := decodeRecord(expected.Spec.ID, encoded)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
}

func FuzzDecodeRecord(f *testing.F) {
	for _, record := range []decision.Record{makeRecord(0, false), makeFullRecord(1)} {
		f.Add(appendRecord(nil, &record))
		f.Add(encodeArchiveValue(&entry{encoded: appendRecord(nil, &record)}, time.Hour))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		value, err := parseArchiveValue(makeID(0), input)
		if err != nil {
			return
		}
		record, err := value.decodeRecord()
		if err != nil || value.isFormat1 {
			return
		}
		again, err := decodeRecord(makeID(0), appendRecord(nil, &record))
		require.NoError(t, err)
		require.Equal(t, record, again, "record after a round trip")
	})
}
