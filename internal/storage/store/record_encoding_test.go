package store

import (
	"reflect"
	"slices"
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
	record.Spec.RequestedRetry = makeID(0)
	record.AddCancellation(decision.ClockReading{Wall: testEpoch.Add(time.Nanosecond), Mono: time.Hour, ClockID: 5}, decision.Cancellation{Origin: 7, At: testEpoch.Add(time.Second)})
	record.Cancellations = record.Cancellations[:1]
	visitLeafFields(reflect.ValueOf(record), "Record", func(field reflect.Value, path string) {
		// Pacing hints mean nothing once the process has ended.
		isPacingHint := path == "Record.Spec.LevelTime" || path == "Record.Spec.FrameInterval"
		// The store derives this one at each scan.
		isDerived := path == "Record.MaxWallTime"
		// A restarted member does not vote, and disk format 4 has no extensions. A member votes no on any.
		if field.IsZero() && !isPacingHint && !isDerived && path != "Record.Spec.FollowsRefusal" && path != "Record.Spec.Extensions" {
			t.Errorf("%s is zero: set it in this test, and store it in codeRecord", path)
		}
	})
	for _, expected := range []decision.Record{record, makeRecord(2, false)} {
		decoded, err := decodeRecord(expected.Spec.ID, appendRecord(nil, &expected))
		require.NoError(t, err)
		require.Equal(t, expected, decoded, "record after a round trip")
	}
}

func TestCancellationWithoutAMonotonicTimeIsDecoded(t *testing.T) {
	expected := makeRecord(2, false)
	expected.AddCancellation(decision.ClockReading{Wall: testEpoch}, decision.Cancellation{Origin: 7, At: testEpoch.Add(time.Second)})
	current := expected
	current.Cancellations = slices.Clone(expected.Cancellations)
	current.Cancellations[0].LearnedAt.ClockID, current.Cancellations[0].LearnedAt.Mono = 5, 1
	// Each of the two fields takes one byte, and the earlier layout ends before them.
	encoded := appendRecord(nil, &current)
	decoded, err := decodeRecord(expected.Spec.ID, encoded[:len(encoded)-2])
	require.NoError(t, err)
	require.Equal(t, expected, decoded, "record in the earlier layout")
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
