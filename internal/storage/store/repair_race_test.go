package store

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestReadsDuringARepairSeeEveryRecord(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	disk, records := archiveKeyedRecords(t, 10)
	store, _ := openManualStore(t, makeOptions(disk))
	// Without its working set, the store reads the archive.
	require.Zero(t, len(store.working.entries), "records outside the archive")
	record := records[0]
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for name, readRecord := range map[string]func() (bool, error){
		"FindRecord": func() (bool, error) {
			_, found, err := store.FindRecord(record.Spec.ID)
			return found, err
		},
		"ListTagged": func() (bool, error) {
			ids, err := store.ListTagged(ListIndexTags(&record)[0])
			return len(ids) > 0, err
		},
		"ScanSpan": func() (found bool, err error) {
			err = store.ScanSpan(Span{}, func(decision.Record) bool { found = true; return false })
			return found, err
		},
	} {
		readers.Go(func() {
			for !isDone.Load() {
				if found, err := readRecord(); !found || err != nil {
					t.Errorf("%s found nothing, with the error %v", name, err)
					return
				}
			}
		})
	}
	var err error
	for index := 0; index < 30 && err == nil; index++ {
		store.archive.Get().db.MarkDamaged()
		err = store.repairArchive(store.archive.Get())
	}
	isDone.Store(true)
	readers.Wait()
	require.NoError(t, errors.Join(err, store.Close()))
}

func TestErrorNamesEveryLostSpan(t *testing.T) {
	t.Parallel()
	store, _ := openManualStore(t, makeOptions(vfs.NewMem()))
	defer store.Close()
	store.archive.Get().lostSpans.Store(&[]Span{{From: makeID(0), Before: makeID(10)}, {From: makeID(20), Before: makeID(30)}, {From: makeID(0), Before: makeID(10)}})
	err := store.CheckSpan(Span{})
	require.ErrorIs(t, err, ErrRecordsLost, "checkSpan")
	require.Equal(t, 2, strings.Count(fmt.Sprint(err), " to "), "ranges in the error")
	var spans []Span
	for index := range 2 * maxNamedRanges {
		spans = append(spans, Span{From: makeID(20 * index), Before: makeID(20*index + 10)})
	}
	err = describeLoss(ErrRecordsLost, Span{}, spans)
	require.Equal(t, maxNamedRanges, strings.Count(fmt.Sprint(err), " to "), "ranges in the error for many spans")
	require.ErrorContains(t, err, spans[len(spans)-1].Before.CreatedAt().UTC().Format(time.RFC3339Nano))
}
