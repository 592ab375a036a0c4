package store

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// readUsage returns the CPU time of the process, and the bytes that it has made the kernel write.
func readUsage(b *testing.B) (cpuTime time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}

// BenchmarkWrite writes batches as a station does, with checkpoints and archiving. Each decision is a
// record, 26 levels and a finished record. Batches are spaced as at a storm's peak, because a tight
// loop hides the update of the file's modification time. Compare the percentiles, not ns/op.
func BenchmarkWrite(b *testing.B) {
	const stepsPerDecision, batchInterval = 28, time.Second / 90
	for _, load := range []struct {
		name                 string
		liveCount, batchSize int
	}{{"calm", 1, 1}, {"storm", 70, 20}} {
		b.Run(load.name, func(b *testing.B) {
			store, _ := openStore(b, Options{Directory: b.TempDir(), Station: testStation})
			defer store.Close()
			var latencies []time.Duration
			var batch decision.Batch
			var updateCount int
			startCPU, startBytes := readUsage(b)
			for b.Loop() {
				batch.Records, batch.Levels = batch.Records[:0], batch.Levels[:0]
				for range load.batchSize {
					slot, round := updateCount%load.liveCount, updateCount/load.liveCount
					updateCount++
					// The slots are out of phase, so that decisions end at an even rate.
					age := round + slot%stepsPerDecision
					index, step := age/stepsPerDecision*load.liveCount+slot, age%stepsPerDecision
					if isLast := step == stepsPerDecision-1; round == 0 || step == 0 || isLast {
						batch.Records = append(batch.Records, makeRecord(index, isLast))
					} else {
						batch.Levels = append(batch.Levels, decision.LevelUpdate{ID: makeID(index), Level: protocol.Level(step)})
					}
				}
				time.Sleep(batchInterval)
				startedAt := time.Now()
				require.NoError(b, store.Write(&batch))
				latencies = append(latencies, time.Since(startedAt))
			}
			endCPU, endBytes := readUsage(b)
			slices.Sort(latencies)
			b.ReportMetric(float64(endCPU-startCPU)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(endBytes-startBytes)/float64(b.N), "disk-B/op")
			b.ReportMetric(float64(latencies[b.N/2]), "p50-ns")
			b.ReportMetric(float64(latencies[b.N*99/100]), "p99-ns")
		})
	}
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
			require.Equal(b, 70, len(recovered.Unfinished), "unfinished count")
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
				require.Equal(b, pageRecords, len(listRecords(b, store, span, pageRecords)), "page length")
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
