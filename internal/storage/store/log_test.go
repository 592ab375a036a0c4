package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// logImage is the content of both segments.
type logImage [2][]byte

func readLogImage(t *testing.T, fs vfs.FS) (image logImage) {
	t.Helper()
	for index, name := range segmentNames {
		var err error
		image[index], err = kv.ReadFile(fs, path.Join(testDirectory, logName, name))
		require.NoError(t, err)
	}
	return image
}

func recoverLogImage(image logImage, salt uint32) (*writeAheadLog, error) {
	log := &writeAheadLog{}
	_, err := log.recoverFrames([2]segmentImage{{newSectorCodec(salt, 0), image[0]}, {newSectorCodec(salt, 1), image[1]}})
	return log, err
}

// logFixture is a store with one unfinished record, whose level counts the writes.
type logFixture struct {
	disk  *vfs.MemFS
	store *Store
	salt  uint32
	level protocol.Level
}

func newLogFixture(t *testing.T) *logFixture {
	t.Helper()
	f := &logFixture{disk: vfs.NewCrashableMem()}
	f.store, _ = openManualStore(t, makeOptions(f.disk))
	require.NoError(t, f.store.Write(&decision.Batch{Records: makeRecords(0, 1, false), LostBefore: testEpoch}))
	f.salt = f.store.log.segments[0].seed
	return f
}

// writeBatch writes a frame of three pages at every fifth call, and else of one page.
func (f *logFixture) writeBatch(t *testing.T) {
	t.Helper()
	f.level++
	batch := decision.Batch{Levels: []decision.LevelUpdate{{ID: makeID(0), Level: f.level}}}
	if f.level%5 == 0 {
		batch.Records = makeRecords(1, 90, true)
	}
	require.NoError(t, f.store.Write(&batch))
}

// writeUntilCheckpoint returns the image from before the checkpoint.
func (f *logFixture) writeUntilCheckpoint(t *testing.T) (before logImage) {
	t.Helper()
	for active := f.store.log.active; f.store.log.active == active; {
		before = readLogImage(t, f.disk)
		f.writeBatch(t)
	}
	return before
}

func TestLogDamageNeverPassesAsTornTail(t *testing.T) {
	testutil.SkipIfShort(t)
	garbage := make([]byte, segmentBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(garbage)
	patterns := map[string][]byte{"zeroed": make([]byte, segmentBytes), "garbled": garbage}
	for name, writeFrames := range map[string]func(*testing.T, *logFixture){
		"ends with a checkpoint": func(t *testing.T, f *logFixture) { f.writeUntilCheckpoint(t) },
		"ends with one page": func(t *testing.T, f *logFixture) {
			for range 7 {
				f.writeBatch(t)
			}
		},
		"ends with three pages": func(t *testing.T, f *logFixture) {
			for f.writeUntilCheckpoint(t); f.level%10 != 0 || f.store.log.lastOffset == 0; {
				f.writeBatch(t)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newLogFixture(t)
			writeFrames(t, f)
			confirmed := f.store.log.last.sequence
			images := map[string]logImage{"power loss": readLogImage(t, f.disk.CrashClone(vfs.CrashCloneCfg{}))}
			require.NoError(t, f.store.Close())
			images["clean stop"] = readLogImage(t, f.disk)

			counts := map[string]int{}
			for stop, image := range images {
				for index, content := range image {
					original := bytes.Clone(content)
					for pattern, filling := range patterns {
						for _, length := range []int{sectorBytes, pageBytes, 16 * pageBytes, segmentBytes} {
							for start := 0; start < len(content); start += min(length, pageBytes) {
								copy(content[start:], filling[:length])
								log, err := recoverLogImage(image, f.salt)
								copy(content[start:], original[start:min(start+length, len(content))])
								switch {
								case errors.Is(err, ErrCorrupt):
									counts["refused"]++
								case err == nil && log.isTailDamaged:
									counts["marked as lost"]++
								case err == nil && log.last.sequence == confirmed:
									counts["complete"]++
								default:
									t.Fatalf("after a %s, with %d bytes %s at offset %d of segment %d, recovery returned %v at frame %d of %d",
										stop, length, pattern, start, index, err, log.last.sequence, confirmed)
								}
							}
						}
					}
				}
			}
			t.Log(counts)
			require.Equal(t, 3, len(counts), "kinds of result")
		})
	}
}

// Any subset of a write's sectors may reach the disk. That is neither damage nor a loss of earlier frames.
func TestTornWriteIsDiscardedSilently(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f, random := newLogFixture(t), rand.New(rand.NewPCG(2, 2))
	defer f.store.Close()
	for range 60 {
		before, previous := readLogImage(t, f.disk), f.store.log.last.sequence
		f.writeBatch(t)
		log := f.store.log
		written := readLogImage(t, f.disk)[log.active]
		for range 20 {
			torn, percent := before, random.IntN(101)
			torn[log.active] = bytes.Clone(before[log.active])
			for offset := log.lastOffset; offset < log.getEndOffset(); offset += sectorBytes {
				if random.IntN(100) < percent {
					copy(torn[log.active][offset:], written[offset:offset+sectorBytes])
				}
			}
			recovered, err := recoverLogImage(torn, f.salt)
			require.NoError(t, err)
			if recovered.isTailDamaged || recovered.last.sequence != previous && recovered.last != log.last {
				t.Fatalf("tearing frame %d gave frame %d with isTailDamaged=%v", log.last.sequence, recovered.last.sequence, recovered.isTailDamaged)
			}
		}
	}
}

// A power loss may destroy every page that is being written, as it does on flash.
func TestWritesNeverEndangerConfirmedData(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	disk, records := vfs.NewCrashableMem(), makeRecords(0, 140, true)
	type hazard struct {
		disk           *vfs.MemFS
		operation      errorfs.Op
		confirmedCount int
	}
	var hazards []hazard
	var hazardsMutex sync.Mutex
	var confirmedCount atomic.Int64
	options := makeOptions(injectFault(disk, func(operation errorfs.Op) error {
		if isWrite := operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpFileWrite; isWrite && confirmedCount.Load() > 0 {
			hazardsMutex.Lock()
			defer hazardsMutex.Unlock()
			count := int(confirmedCount.Load())
			hazards = append(hazards, hazard{cloneAfterProcessCrash(disk), operation, count})
		}
		return nil
	}))
	for runRecords := range slices.Chunk(records, 70) {
		store, _ := openManualStore(t, options)
		for index, record := range runRecords {
			writeRecords(t, store, record)
			confirmedCount.Add(1)
			if index == 30 || index == 60 {
				require.NoError(t, store.maintainArchive(1))
			}
		}
		require.NoError(t, store.Close())
	}
	for _, h := range hazards {
		modifyFile(t, h.disk, h.operation.Path, func(content []byte) []byte {
			start := int(h.operation.Offset)
			if h.operation.Kind == errorfs.OpFileWrite {
				start = len(content)
			}
			copy(content[start/pageBytes*pageBytes:], bytes.Repeat([]byte{0xa5}, pageBytes))
			return content
		})
		store, _ := openManualStore(t, makeOptions(h.disk))
		found := listRecords(t, store, Span{Before: makeID(h.confirmedCount)}, -1)
		require.Equal(t, records[:h.confirmedCount], found, fmt.Sprintf("records after the loss of offset %d in %s", h.operation.Offset, h.operation.Path))
		require.NoError(t, store.Close())
	}
}

// The write that saves the mark overwrites the damage, and may itself be torn.
func TestDamagedTailMarksDiskAsLostUntilRecovery(t *testing.T) {
	f := newLogFixture(t)
	before := f.writeUntilCheckpoint(t)
	damagedIndex := f.store.log.active
	require.NoError(t, f.store.Close())
	before[damagedIndex] = make([]byte, segmentBytes)
	installImage := func(disk vfs.FS, image logImage) {
		for index, name := range segmentNames {
			modifyFile(t, disk, path.Join(testDirectory, logName, name), func([]byte) []byte { return bytes.Clone(image[index]) })
		}
	}
	runStore := func(disk vfs.FS, isLost bool, batch *decision.Batch) {
		t.Helper()
		store, recovered := openManualStore(t, makeOptions(disk))
		require.Equal(t, isLost, recovered.DiskLost, "DiskLost")
		require.Equal(t, f.level-1, recovered.Unfinished[0].Level, "level")
		if batch != nil {
			require.NoError(t, store.Write(batch))
		}
		require.NoError(t, store.Close())
	}
	installImage(f.disk, before)
	runStore(f.disk, true, nil)
	runStore(f.disk, true, &decision.Batch{})

	torn, written := before, readLogImage(t, f.disk)[damagedIndex]
	// The last page holds the filler that preceded the checkpoint. Its header fits any offset.
	filler, _ := segmentImage{newSectorCodec(f.salt, damagedIndex), written}.getHeader(segmentBytes - pageBytes)
	var page [pageBytes]byte
	newSectorCodec(f.salt, damagedIndex).encodePage(&page, 0, filler, nil)
	torn[damagedIndex] = slices.Concat(page[:], written[pageBytes:])
	tornDisk := cloneAfterProcessCrash(f.disk)
	installImage(tornDisk, torn)
	runStore(tornDisk, true, nil)

	runStore(f.disk, true, &decision.Batch{LostBefore: testEpoch})
	runStore(f.disk, false, nil)
}

func TestRollbackOfActiveSegmentIsRefused(t *testing.T) {
	f := newLogFixture(t)
	defer f.store.Close()
	before := f.writeUntilCheckpoint(t)
	image := readLogImage(t, f.disk)
	image[f.store.log.active] = before[f.store.log.active]
	_, err := recoverLogImage(image, f.salt)
	require.ErrorIs(t, err, ErrCorrupt, "recovery")
}

func TestLargeCheckpointExtendsSegments(t *testing.T) {
	disk, records := vfs.NewCrashableMem(), makeRecords(0, 4000, false)
	store, _ := openManualStore(t, makeOptions(disk))
	defer store.Close()
	require.NoError(t, store.Write(&decision.Batch{Records: records, LostBefore: testEpoch}))
	for range 2 {
		restarted, recovered := openManualStore(t, makeOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
		require.Equal(t, decision.Recovered{Unfinished: records, LostBefore: testEpoch}, recovered, "Recovered")
		require.NoError(t, errors.Join(restarted.Close(), store.maintainLog(true)))
	}
}

func TestRemovedLogKeepsArchiveAndMarksDiskAsLost(t *testing.T) {
	options, records := makeOptions(vfs.NewMem()), makeRecords(0, 10, true)
	store, _ := openManualStore(t, options)
	for index := range records {
		require.NoError(t, store.Write(&decision.Batch{Records: records[index : index+1], LostBefore: testEpoch}))
	}
	require.NoError(t, errors.Join(store.maintainArchive(1), store.Close(), options.FS.RemoveAll(options.getPath(logName))))
	for _, expected := range []decision.Recovered{{DiskLost: true}, {LostBefore: testEpoch}} {
		store, recovered := openManualStore(t, options)
		require.Equal(t, expected, recovered, "Recovered")
		require.Equal(t, records, listRecords(t, store, Span{}, -1), "records")
		require.NoError(t, errors.Join(store.Write(&decision.Batch{LostBefore: testEpoch}), store.Close()))
	}
}

func FuzzRecoverLog(f *testing.F) {
	f.Add([]byte{1, 0, 1, 0, 2, 1, 9, 0, 3, 2, 1, 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		// Each four bytes describe a page with valid checksums, which random bytes would never have.
		var image logImage
		for fields := range slices.Chunk(input[:len(input)/4*4], 4) {
			var page [pageBytes]byte
			index := int(fields[3] % 2)
			header := frameHeader{sequence: uint64(fields[0]), confirmedSequence: uint64(fields[1]), payloadBytes: uint32(fields[2]) << (fields[3] / 8)}
			newSectorCodec(0, index).encodePage(&page, len(image[index]), header, nil)
			image[index] = append(image[index], page[:]...)
		}
		if log, err := recoverLogImage(image, 0); err == nil && log.getEndOffset() > len(image[log.active]) {
			t.Fatalf("the last frame ends at offset %d of %d bytes", log.getEndOffset(), len(image[log.active]))
		}
		if log, err := recoverFormat1Log([2][]byte{input, nil}, 0); err == nil && len(log.payloads) == 0 {
			t.Fatal("a format 1 log has no checkpoint")
		}
	})
}
