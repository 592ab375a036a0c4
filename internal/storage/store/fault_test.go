package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// injectFault calls getError before every write and sync.
func injectFault(fs vfs.FS, getError func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		return getError(operation)
	}))
}

// recordModel is what the store must hold.
type recordModel map[decision.ID]decision.Record

func (m recordModel) applyBatch(batch *decision.Batch) recordModel {
	next := maps.Clone(m)
	for _, record := range batch.Records {
		next[record.Spec.ID] = record
	}
	for _, update := range batch.Levels {
		record := next[update.ID]
		record.Level = update.Level
		next[update.ID] = record
	}
	return next
}

func (m recordModel) drawBatch(random *rand.Rand) *decision.Batch {
	batch := &decision.Batch{}
	for _, index := range random.Perm(200)[:1+random.IntN(120)] {
		if record, found := m[makeID(index)]; found && !record.Finished && random.IntN(3) > 0 {
			batch.Levels = append(batch.Levels, decision.LevelUpdate{ID: makeID(index), Level: record.Level + 1})
		} else {
			record = makeRecord(index, random.IntN(2) == 0)
			record.RequestDigest = random.Uint64()
			batch.Records = append(batch.Records, record)
		}
	}
	return batch
}

func readModel(t *testing.T, store *Store) recordModel {
	t.Helper()
	model := recordModel{}
	for _, record := range listRecords(t, store, Span{}, -1) {
		model[record.Spec.ID] = record
	}
	return model
}

// The disk fails at random, and in the end for good, just before a power loss. Recovery must give
// the confirmed state, or that and one failed batch, and must survive a second power loss unchanged.
func TestRandomFaultsAndPowerLosses(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			disk, candidates := vfs.NewCrashableMem(), []recordModel{{}}
			for range 6 {
				var untilFault, faultLength atomic.Int64
				untilFault.Store(1 << 40)
				store, recovered := openManualStore(t, makeOptions(injectFault(disk, func(errorfs.Op) error {
					if untilFault.Add(-1) < 0 && faultLength.Add(-1) >= 0 {
						return syscall.EIO
					}
					return nil
				})))
				model := readModel(t, store)
				require.False(t, store.log.isTailDamaged, "tail is damaged")
				if !slices.ContainsFunc(candidates, func(candidate recordModel) bool { return reflect.DeepEqual(candidate, model) }) {
					t.Fatalf("the recovered state is none of the %d possible ones", len(candidates))
				}
				unfinished := slices.DeleteFunc(listRecords(t, store, Span{}, -1), func(r decision.Record) bool { return r.Finished })
				require.Equal(t, append([]decision.Record{}, unfinished...), append([]decision.Record{}, recovered.Unfinished...), "unfinished records")
				second, _ := openStore(t, makeOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
				require.Equal(t, model, readModel(t, second), "state after a second power loss")
				require.NoError(t, second.Close())

				candidates = []recordModel{model}
				stepCount := 1 + random.IntN(100)
				for step := range stepCount {
					if step == stepCount-1 {
						untilFault.Store(random.Int64N(16))
						faultLength.Store(1 << 40)
					} else if random.IntN(30) == 0 {
						untilFault.Store(random.Int64N(16))
						faultLength.Store(1 + random.Int64N(3))
					}
					batch := model.drawBatch(random)
					if next := model.applyBatch(batch); store.Write(batch) == nil {
						model, candidates = next, []recordModel{next}
					} else {
						candidates = append(candidates, next)
					}
					if random.IntN(5) == 0 || step == stepCount-1 {
						_ = store.maintainArchive(1) // A fault may hit it.
					}
				}
				// A share of 100 is a crash of the process alone.
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
				untilFault.Store(0)
				_ = store.Close()
			}
		})
	}
}

func TestFailedInitialisationIsNeverTrusted(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for failAt := int64(0); ; failAt++ {
		var count atomic.Int64
		disk := vfs.NewCrashableMem()
		store, _, err := Open(makeOptions(injectFault(disk, func(operation errorfs.Op) error {
			// The pages in the middle of a segment are all alike.
			if (operation.Offset == 0 || count.Load() > failAt) && count.Add(1) > failAt {
				return syscall.ENOSPC
			}
			return nil
		})))
		if err == nil {
			_ = store.Close() // The fault may hit it.
			if failAt < 30 {
				t.Fatalf("Open succeeded although operation %d failed", failAt)
			}
			if store.GetFailure() == nil {
				return
			}
		}
		for _, fs := range []vfs.FS{disk.CrashClone(vfs.CrashCloneCfg{}), disk} {
			store, recovered := openStore(t, makeOptions(fs))
			require.Equal(t, decision.Recovered{DiskLost: true}, recovered, "Recovered")
			writeRecords(t, store, makeRecord(0, true))
			require.NoError(t, store.Close())
		}
	}
}

func TestStoreWorksAgainAfterFullDisk(t *testing.T) {
	for _, faultyName := range []string{logName, archiveName} {
		t.Run(faultyName, func(t *testing.T) {
			t.Parallel()
			var isFull atomic.Bool
			disk := vfs.NewCrashableMem()
			store, _ := openStore(t, makeOptions(injectFault(disk, func(operation errorfs.Op) error {
				if isFull.Load() && strings.HasPrefix(operation.Path, testDirectory+"/"+faultyName) {
					return syscall.ENOSPC
				}
				return nil
			})))
			defer store.Close()
			records := makeRecords(0, archiveBatchRecords, true)
			isFull.Store(true)
			err := store.Write(&decision.Batch{Records: records})
			require.Equal(t, faultyName == logName, errors.Is(err, syscall.ENOSPC), "Write failed")
			testutil.WaitUntil(t, "the failure is reported", func() bool { return errors.Is(store.GetFailure(), syscall.ENOSPC) })
			// Only after a failed Write may the next start find a record that this process does not.
			_, _, err = store.FindRecord(makeID(9999))
			require.Equal(t, faultyName == logName, err != nil, "FindRecord of an absent record failed")

			isFull.Store(false)
			writeRecords(t, store, records...)
			testutil.WaitUntil(t, "the failure clears", func() bool { return store.GetFailure() == nil })
			require.Equal(t, records, listRecords(t, store, Span{}, -1), "records")
			restarted, _ := openStore(t, makeOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
			defer restarted.Close()
			require.Equal(t, records, listRecords(t, restarted, Span{}, -1), "records after a power loss")
		})
	}
}

// injectFullDisk fails the operations that need space while isFull.
func injectFullDisk(fs vfs.FS, isFull *atomic.Bool) vfs.FS {
	return injectFault(fs, func(operation errorfs.Op) error {
		if isFull.Load() && (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestHistoryIsReadableOnFullDisk(t *testing.T) {
	var isFull atomic.Bool
	options, records := makeOptions(injectFullDisk(vfs.NewMem(), &isFull)), makeRecords(0, 60, true)
	store, _ := openManualStore(t, options)
	writeRecords(t, store, records[:30]...)
	require.NoError(t, store.maintainArchive(1))
	writeRecords(t, store, records[30:]...)

	isFull.Store(true)
	for range 2 {
		require.ErrorIs(t, store.maintainArchive(1), syscall.ENOSPC, "maintainArchive")
		require.ErrorIs(t, store.Write(&decision.Batch{Records: makeRecords(60, 61, true)}), syscall.ENOSPC, "Write")
		require.Equal(t, records, listRecords(t, store, Span{}, -1), "records")
		id, _, err := store.FindIdempotencyKey("key-20")
		require.NoError(t, err)
		record, _, err := store.FindRecord(id)
		require.NoError(t, err)
		require.Equal(t, records[20], record, "archived record")

		require.NoError(t, store.Close())
		store, _ = openManualStore(t, options)
		require.ErrorIs(t, store.GetFailure(), syscall.ENOSPC, "GetFailure after a restart")
	}
	isFull.Store(false)
	require.NoError(t, errors.Join(store.maintainArchive(1), store.GetFailure()))
	require.Equal(t, records, listRecords(t, store, Span{}, -1), "records after space is freed")
	require.NoError(t, store.Close())
}

func TestReadsDoNotWaitForStalledSyncs(t *testing.T) {
	var isStalled atomic.Bool
	entered, released := make(chan struct{}, 64), make(chan struct{})
	store, _ := openManualStore(t, makeOptions(injectFault(vfs.NewMem(), func(operation errorfs.Op) error {
		if isStalled.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			entered <- struct{}{}
			<-released
		}
		return nil
	})))
	defer store.Close()
	confirmed := append(makeRecords(0, 2, true), makeRecord(2, false))
	writeRecords(t, store, confirmed[0])
	require.NoError(t, store.maintainArchive(1))
	writeRecords(t, store, confirmed[1:]...)

	isStalled.Store(true)
	results := make(chan error, 2)
	go func() { results <- store.maintainArchive(1) }()
	go func() {
		results <- store.Write(&decision.Batch{Levels: []decision.LevelUpdate{{ID: makeID(2), Level: 5}}})
	}()
	<-entered
	<-entered
	require.Equal(t, confirmed, listRecords(t, store, Span{}, -1), "records during the stall")
	close(released)
	require.NoError(t, errors.Join(<-results, <-results))
}

func TestArchiveDamageIsNeverServed(t *testing.T) {
	testutil.SkipIfShort(t)
	disk, records := vfs.NewCrashableMem(), makeRecords(0, 100, true)
	store, _ := openManualStore(t, makeOptions(disk))
	writeRecords(t, store, records...)
	require.NoError(t, errors.Join(store.maintainArchive(1), store.Close()))
	store, _ = openManualStore(t, makeOptions(disk))
	writeRecords(t, store) // The checkpoint no longer holds the records.
	require.NoError(t, store.Close())

	names, err := disk.List(testDirectory + "/" + archiveName)
	require.NoError(t, err)
	var errorCount int
	for _, name := range names {
		if !strings.HasSuffix(name, ".sst") && !strings.HasPrefix(name, "MANIFEST") {
			continue
		}
		for step := range 40 {
			damaged := disk.CrashClone(vfs.CrashCloneCfg{})
			var isInDataBlock bool
			modifyFile(t, damaged, testDirectory+"/"+archiveName+"/"+name, func(content []byte) []byte {
				offset := (len(content) - 1) * (step / 2) / 19
				isInDataBlock = step%2 == 1 && offset < len(content)-metadataBytes
				if step%2 == 0 {
					return bytes.Clone(content[:offset])
				}
				content[offset] ^= 0x10
				return content
			})
			var served []decision.Record
			store, _, err := Open(makeOptions(damaged))
			if err == nil {
				err = store.ScanSpan(Span{}, func(record decision.Record) bool { served = append(served, record); return true })
				err = errors.Join(err, store.CheckSpan(Span{}))
				for _, record := range records {
					if _, found, findErr := store.FindRecord(record.Spec.ID); !found && findErr == nil {
						t.Fatalf("record %s is absent with no error after damage %d to %s", record.Spec.ID, step, name)
					}
				}
				_ = store.Close() // The damage may surface here too.
			}
			if isInDataBlock && len(served) < len(records)-maxBlockRecords {
				t.Fatalf("damage %d to one block of %s leaves %d of %d records", step, name, len(served), len(records))
			}
			if _, statErr := damaged.Stat(testDirectory + "/" + archiveName + "/" + name); statErr != nil && strings.HasSuffix(name, ".sst") {
				if err == nil {
					errorCount++ // The damage was found, and cost no record.
				}
				_, statErr = damaged.Stat(testDirectory + "/" + kv.DamagedPrefix + name)
				require.NoError(t, statErr)
			}
			expected := records
			if err != nil {
				errorCount++
				expected = slices.DeleteFunc(slices.Clone(records), func(record decision.Record) bool {
					return !slices.ContainsFunc(served, func(other decision.Record) bool { return other.Spec.ID == record.Spec.ID })
				})
			}
			require.Equal(t, expected, append([]decision.Record{}, served...), fmt.Sprintf("records after damage %d to %s", step, name))
		}
	}
	if errorCount < 60 {
		t.Fatalf("%d kinds of damage caused an error or a repair, expected at least 60", errorCount)
	}
}
