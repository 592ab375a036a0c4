package store

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
)

func readProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWriteLevels is a storm's batch: 20 level updates among 70 live decisions.
func BenchmarkWriteLevels(b *testing.B) {
	store, _ := openStore(b, Options{Directory: b.TempDir(), Station: testStation})
	defer store.Close()
	writeRecords(b, store, makeRecords(0, 70, false)...)
	batch := decision.Batch{Levels: make([]decision.LevelUpdate, 20)}
	b.ReportAllocs()
	startCPU := readProcessCPU(b)
	for step := 0; b.Loop(); step++ {
		for index := range batch.Levels {
			batch.Levels[index] = decision.LevelUpdate{ID: makeID((step*20 + index) % 70), Level: protocol.Level(step)}
		}
		if err := store.Write(&batch); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(readProcessCPU(b)-startCPU)/float64(b.N), "cpu-ns/op")
}

// BenchmarkLargeHistory holds 1.2 million finished decisions and 70 live ones.
func BenchmarkLargeHistory(b *testing.B) {
	const recordCount, chunkRecords, pageRecords = 1_200_000, 1000, 100
	options := Options{Directory: b.TempDir(), Station: testStation}
	store, _ := openManualStore(b, options)
	for start := 0; start < recordCount; start += chunkRecords {
		writeRecords(b, store, makeRecords(start, start+chunkRecords, true)...)
		require.NoError(b, store.maintainArchive(1))
	}
	writeRecords(b, store, makeRecords(recordCount, recordCount+70, false)...)
	require.NoError(b, store.Close())
	tables, err := filepath.Glob(filepath.Join(options.Directory, archiveName, "*.sst"))
	require.NoError(b, err)
	var totalBytes int64
	for _, table := range tables {
		info, err := os.Stat(table)
		require.NoError(b, err)
		totalBytes += info.Size()
	}

	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			store, recovered := openStore(b, options)
			require.Equal(b, "unfinished count", len(recovered.Unfinished), 70)
			require.NoError(b, store.Close())
		}
		b.ReportMetric(float64(totalBytes)/recordCount, "disk-B/record")
	})
	store, _ = openStore(b, options)
	defer store.Close()
	random := rand.New(rand.NewPCG(1, 1))
	for name, isDescending := range map[string]bool{"ascending page": false, "descending page": true} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				id := makeID(pageRecords + random.IntN(recordCount-2*pageRecords))
				span := Span{From: id}
				if isDescending {
					span = Span{Before: id, Descending: true}
				}
				require.Equal(b, "page length", len(listRecords(b, store, span, pageRecords)), pageRecords)
			}
		})
	}
	b.Run("find", func(b *testing.B) {
		for b.Loop() {
			if _, found, err := store.FindRecord(makeID(random.IntN(recordCount))); !found {
				b.Fatal("record not found: ", err)
			}
		}
	})
}
