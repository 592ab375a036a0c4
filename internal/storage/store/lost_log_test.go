package store

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// loseLog stores a finished record for each of the offsets from now, archives all but the last, and deletes the log.
// The returned options have a clock that is elapsed ahead.
func loseLog(t *testing.T, elapsed time.Duration, offsets ...time.Duration) (options Options, lostID decision.ID) {
	t.Helper()
	options = Options{Directory: filepath.Join(t.TempDir(), "data"), Station: testStation}
	store, _ := openManualStore(t, options)
	for index, offset := range offsets {
		require.NoError(t, store.maintainArchive(1))
		record := makeRecord(index, true)
		lowest := decision.GetLowestID(time.Now().Add(offset))
		copy(record.Spec.ID[:6], lowest[:]) // The bytes of the creation time.
		writeRecords(t, store, record)
		lostID = record.Spec.ID
	}
	require.NoError(t, store.CheckSpan(Span{}))
	require.NoError(t, errors.Join(store.Close(), store.options.FS.RemoveAll(store.options.getPath(logName))))
	options.Now = func() time.Time { return time.Now().Add(elapsed) }
	return options, lostID
}

func TestLostLogMakesItsTimeRangeIncomplete(t *testing.T) {
	t.Parallel()
	const day, elapsed = 24 * time.Hour, 20 * time.Minute
	for _, offsets := range [][]time.Duration{{0}, {-9 * day, -time.Hour, -day}} {
		options, lostID := loseLog(t, elapsed, offsets...)
		for range 2 {
			store, _ := openManualStore(t, options)
			for name, test := range map[string]struct {
				span       Span
				isExpected bool
			}{
				"all decisions":      {Span{}, true},
				"the lost decision":  {Span{From: lostID, Before: getNextID(lostID)}, true},
				"archived decisions": {Span{Before: decision.GetLowestID(time.Now().Add(-2 * day))}, false},
				"recent decisions":   {Span{From: decision.GetLowestID(options.Now().Add(-5 * time.Minute))}, false},
			} {
				require.Equal(t, test.isExpected, errors.Is(store.CheckSpan(test.span), errLogLost), "errLogLost for "+name)
			}
			require.NoError(t, store.lostLogs.checkSpan(Span{}, options.Now()))
			_, found, err := store.FindRecord(lostID)
			require.Equal(t, []any{false, nil}, []any{found, err}, "found and error of FindRecord")
			require.NoError(t, errors.Join(store.Write(&decision.Batch{LostBefore: options.Now()}), store.Close()))
		}
	}
}

func TestLostLogOfOnlyRecentDecisionsLeavesHistoryComplete(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][]time.Duration{{0}, {0, time.Second}} {
		options, _ := loseLog(t, time.Minute, offsets...)
		store, _ := openManualStore(t, options)
		require.NoError(t, store.CheckSpan(Span{}))
	}
}

func TestUnreadableLostLogsFileMakesHistoryIncomplete(t *testing.T) {
	t.Parallel()
	options, _ := loseLog(t, time.Hour, 0)
	store, _ := openManualStore(t, options)
	require.NoError(t, errors.Join(store.Close(), kv.ReplaceFile(store.options.FS, store.options.getPath(lostLogsName), []byte("["))))
	store, _ = openManualStore(t, options)
	require.True(t, errors.Is(store.CheckSpan(Span{}), errLogLost), "errLogLost")
}
