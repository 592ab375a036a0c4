package database

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

var (
	historyDirectory = flag.String("history-directory", "", "keep BenchmarkHistory's database here, and reuse it")
	historySize      = flag.Int("history-size", 100_000, "decisions in BenchmarkHistory's database")
)

const (
	benchmarkStations = 2000
	// benchmarkInterval gives 50,000 decisions an hour.
	benchmarkInterval = 72 * time.Millisecond
)

var benchmarkStart = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// generateEntries returns the final entry of each member of a decision of 5 to 40 stations. 2% are NO-GO, and the rest completed.
func generateEntries(random *rand.Rand, createdAt time.Time) (members []fleet.StationID, entries []*feed.Entry) {
	for size := 5 + random.IntN(36); len(members) < size; {
		if station := fleet.StationID(1 + random.IntN(benchmarkStations)); !slices.Contains(members, station) {
			members = append(members, station)
		}
	}
	var idBytes [decision.IDRandomBytes]byte
	for index := range idBytes {
		idBytes[index] = byte(random.Uint32())
	}
	id := decision.NewID(createdAt, members[0], idBytes)
	slices.Sort(members)
	spec := &decision.Spec{
		ID: id, Members: members, Action: "open breaker " + strconv.Itoa(random.IntN(100_000)), Rounds: 50,
		VoteBy: 2 * time.Second, CommitAt: 2 * time.Second, Deadline: 20 * time.Second, PredictedGo: 0.997,
	}
	isNoGo := random.IntN(50) == 0
	threshold := protocol.Level(1 + random.IntN(spec.Rounds))
	for _, member := range members {
		entry := &feed.Entry{
			ID: id, GroupState: feed.GroupState{Group: protocol.GroupAllGo, Confirmation: decision.ConfirmationCompleted, Threshold: threshold},
			Own: decision.MemberState{
				Vote: protocol.VoteYes, Status: decision.StatusGo, Reason: decision.ReasonThresholdReached, Execution: decision.ExecutionExecuted,
				Result: decision.ResultSwitched, HasLevel: true, Level: threshold + 1,
				VotedAt:  id.CreatedAt().Add(time.Duration(100+random.IntN(900)) * time.Millisecond),
				ResultAt: spec.ExecuteAt().Add(time.Duration(random.IntN(200)) * time.Millisecond),
			},
		}
		if isNoGo {
			entry.GroupState = feed.GroupState{Group: protocol.GroupAllNoGo}
			entry.Own = decision.MemberState{Vote: protocol.VoteNo, Status: decision.StatusNoGo, Reason: decision.ReasonCancelled}
		}
		if member == id.Initiator() {
			entry.Spec, entry.OpenedBy = spec, "controller"
		}
		entries = append(entries, entry)
	}
	return members, entries
}

func fillHistory(b *testing.B, directory string) {
	const transactionSize = 1000
	d, err := Open(Options{Directory: directory})
	require.NoError(b, err)
	random := rand.New(rand.NewPCG(1, 1))
	for first := 0; first < *historySize; first += transactionSize {
		_, err := d.Update(benchmarkStart.Add(time.Duration(first)*benchmarkInterval), func(t *Transaction) {
			for index := first; index < first+transactionSize; index++ {
				members, entries := generateEntries(random, benchmarkStart.Add(time.Duration(index)*benchmarkInterval))
				for memberIndex, entry := range entries {
					t.AddEntry(members[memberIndex], entry)
				}
			}
		})
		require.NoError(b, err)
	}
	require.NoError(b, d.Close())
}

// evictFiles removes the database from the kernel's page cache.
func evictFiles(b *testing.B, directory string) {
	names, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(b, err)
	for _, name := range names {
		// A compaction may have deleted it.
		if file, err := os.Open(name); err == nil {
			require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			file.Close()
		}
	}
}

// ensureHistory returns the directory of a generated history.
func ensureHistory(b *testing.B) string {
	directory := *historyDirectory
	if directory == "" {
		directory = filepath.Join(b.TempDir(), "centre")
	}
	if _, err := os.Stat(directory); err != nil {
		fillHistory(b, directory)
	}
	return directory
}

// BenchmarkFilteredList measures the first batch of a filtered list, with a cold cache.
func BenchmarkFilteredList(b *testing.B) {
	directory := ensureHistory(b)
	for name, selection := range map[string]Selection{
		"split":            {Filter: Filter{Group: protocol.GroupSplit}},
		"no_go":            {Filter: Filter{Status: decision.StatusNoGo}},
		"split_and_member": {Filter: Filter{Group: protocol.GroupSplit}, Member: 7},
		"no_go_and_member": {Filter: Filter{Status: decision.StatusNoGo}, Member: 7},
		"go_and_member":    {Filter: Filter{Status: decision.StatusGo}, Member: 7},
	} {
		b.Run(name, func(b *testing.B) {
			var maxQuery time.Duration
			for b.Loop() {
				evictFiles(b, directory)
				d, err := Open(Options{Directory: directory})
				require.NoError(b, err)
				startedAt := time.Now()
				found, err := d.ListSelected(selection, Span{IsDescending: true, Limit: 256})
				maxQuery = max(maxQuery, time.Since(startedAt))
				require.NoError(b, errors.Join(err, d.Close()))
				b.ReportMetric(float64(len(found)), "decisions")
			}
			b.ReportMetric(maxQuery.Seconds(), "worst-s")
		})
	}
}

// BenchmarkHistory measures a start, and then one station's decisions of one day, both with a cold cache.
func BenchmarkHistory(b *testing.B) {
	directory := ensureHistory(b)
	dayCount := max(int(time.Duration(*historySize)*benchmarkInterval/(24*time.Hour)), 1)
	var maxStart, maxQuery time.Duration
	var foundCount int
	var diskBytes uint64
	for b.Loop() {
		evictFiles(b, directory)
		startedAt := time.Now()
		d, err := Open(Options{Directory: directory})
		require.NoError(b, err)
		maxStart = max(maxStart, time.Since(startedAt))

		day, station := benchmarkStart.AddDate(0, 0, rand.IntN(dayCount)), fleet.StationID(1+rand.IntN(benchmarkStations))
		span := Span{From: findFirstID(day.UnixMilli()), Limit: 256}
		for foundCount, startedAt = 0, time.Now(); span.From.CreatedAt().Before(day.AddDate(0, 0, 1)); {
			page, err := d.ListByMember(station, span)
			require.NoError(b, err)
			if foundCount += len(page); len(page) < span.Limit {
				break
			}
			span.From = findFirstID(page[len(page)-1].ID.CreatedAt().UnixMilli() + 1)
		}
		maxQuery, diskBytes = max(maxQuery, time.Since(startedAt)), d.GetDiskBytes()
		require.NoError(b, d.Close())
	}
	b.ReportMetric(maxStart.Seconds(), "worst-start-s")
	b.ReportMetric(maxQuery.Seconds(), "worst-day-s")
	b.ReportMetric(float64(foundCount), "decisions/day")
	b.ReportMetric(float64(diskBytes)/float64(*historySize), "B/decision")
}
