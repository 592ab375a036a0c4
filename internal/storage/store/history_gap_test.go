package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func isInRecoveredGap(store *Store, id decision.ID) bool {
	gap := store.GetRecoveredGap()
	return !gap.IsClosed && gap.ContainsID(id)
}

func TestLostLogIsInTheHistoryGapAfterAStartWithASlowClock(t *testing.T) {
	t.Parallel()
	for _, isLossSaved := range []bool{false, true} {
		options, lostID := loseLog(t, 20*time.Minute, 0)
		slowOptions := options
		slowOptions.Now = func() time.Time { return options.Now().Add(-time.Hour) }
		store, _ := openManualStore(t, slowOptions)
		if isLossSaved { // The process crashes before it replaces the file.
			require.NoError(t, store.Write(&decision.Batch{LostBefore: slowOptions.Now()}))
		}
		require.NoError(t, store.Close())
		store, _ = openManualStore(t, options)
		require.True(t, isInRecoveredGap(store, lostID) && store.GetRecoveredGap().IsLossProven, "the lost decision is in a proven gap")
	}
}

func TestClosedHistoryGapReopensAfterEachKindOfLoss(t *testing.T) {
	t.Parallel()
	now := time.Now()
	makeIDAt := func(age time.Duration) decision.ID { return decision.GetLowestID(now.Add(-age)) }
	const firstBootAge, newestAge = 9 * time.Hour, 2 * time.Hour
	for name, test := range map[string]struct {
		modify func(t *testing.T, options *Options)
		// The gap is expected to hold decisions from before the first boot, from after it, and from after the newest record.
		expected [3]bool
	}{
		"no loss": {func(*testing.T, *Options) {}, [3]bool{}},
		"a copy": {func(t *testing.T, options *Options) {
			require.NoError(t, os.CopyFS(options.Directory+"-copy", os.DirFS(options.Directory)))
			options.Directory += "-copy"
		}, [3]bool{false, false, true}},
		"a copy from an earlier build": {func(t *testing.T, options *Options) {
			require.NoError(t, errors.Join(os.Remove(filepath.Join(options.Directory, historyGapName)), os.CopyFS(options.Directory+"-copy", os.DirFS(options.Directory))))
			options.Directory += "-copy"
		}, [3]bool{true, false, true}},
		"a damaged file": {func(t *testing.T, options *Options) {
			require.NoError(t, os.WriteFile(filepath.Join(options.Directory, historyGapName), []byte("{"), 0o600))
		}, [3]bool{true, false, false}},
		"a loss that only the log has": {func(t *testing.T, options *Options) {
			store, _ := openManualStore(t, *options)
			require.NoError(t, errors.Join(store.Write(&decision.Batch{LostBefore: now}), store.Close()))
		}, [3]bool{true, true, true}},
	} {
		options := Options{Directory: filepath.Join(t.TempDir(), "data"), Station: testStation}
		store, _ := openManualStore(t, options)
		require.Equal(t, decision.HistoryGap{}, store.GetRecoveredGap(), "the gap of an empty directory")
		record := makeRecord(0, true)
		record.Spec.ID = decision.NewID(now.Add(-newestAge), record.Spec.ID.Initiator(), [decision.IDRandomBytes]byte{})
		err := store.Write(&decision.Batch{LostBefore: now.Add(-firstBootAge), HistoryGap: &decision.HistoryGap{IsClosed: true}, Records: []decision.Record{record}})
		require.NoError(t, errors.Join(err, store.Close()))
		test.modify(t, &options)
		store, _ = openManualStore(t, options)
		require.Equal(t, test.expected, [3]bool{
			isInRecoveredGap(store, makeIDAt(firstBootAge+time.Hour)), isInRecoveredGap(store, makeIDAt(firstBootAge-time.Hour)), isInRecoveredGap(store, makeIDAt(newestAge-time.Hour)),
		}, "the gap after "+name)
	}
}
