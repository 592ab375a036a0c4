package daemon

import (
	"bytes"
	"crypto/rand"
	"encoding/csv"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

// openVetoed stores a decision that needs no answer from its other members.
func (s *testStation) openVetoed(t *testing.T, key string, members ...string) client.Decision {
	t.Helper()
	request := s.makeOpenRequest(t, members...)
	request.Vote, request.IdempotencyKey = client.VoteNo, key
	opened, err := s.Open(t.Context(), request)
	require.NoError(t, err)
	return opened
}

func (s *testStation) exportMembersColumn(t *testing.T, member string) (cells []string) {
	t.Helper()
	var exported bytes.Buffer
	require.NoError(t, s.Export(t.Context(), client.Filter{Member: member}, client.FormatCSV, &exported))
	rows, err := csv.NewReader(&exported).ReadAll()
	require.NoError(t, err)
	for _, row := range rows[1:] {
		cells = append(cells, row[slices.Index(rows[0], "members")])
	}
	return cells
}

func TestHistoryKeepsTheNamesOfItsTime(t *testing.T) {
	t.Parallel()
	const ownName, oldName, removedName = `Bus "A"`, "Église (Nord), 132/33 kV", "R&D 100%+"
	configs, declared := createFleet(t, 3)
	for index, name := range []string{ownName, oldName, removedName} {
		configs[index].Station, declared[index].Name = name, name
	}
	fleettest.Save(t, configs[0].FleetFile, declared)
	stations := startReadyStations(t, configs)
	station := stations[0]
	station.waitForMetric(t, `gonogo_station_info\{.*`+regexp.QuoteMeta(`name="Bus \"A\""`)+`.*`)
	station.openVetoed(t, "before", oldName, removedName)

	declared[1].Name = "renamed"
	fleettest.Save(t, configs[0].FleetFile, declared[:2])
	station.signals <- syscall.SIGHUP
	testutil.WaitUntil(t, "the new name is stored", func() bool {
		_, err := station.List(t.Context(), client.ListRequest{Filter: client.Filter{Member: "renamed"}})
		return err == nil
	})
	station.openVetoed(t, "after", "renamed")

	before, after := `"Bus ""A""" "`+oldName+`" "`+removedName+`"`, `"Bus ""A""" renamed`
	for range 2 {
		decomposedOldName := strings.Replace(oldName, "É", "E\u0301", 1)
		for member, expected := range map[string][]string{decomposedOldName: {before}, removedName: {before}, "renamed": {before, after}} {
			require.Equal(t, expected, station.exportMembersColumn(t, member), "export for "+member)
		}
		station.cancel()
		require.NoError(t, station.waitForExit(t))
		station = startStation(t, configs[0])
	}
}

func TestRepeatedOpenIsMarked(t *testing.T) {
	t.Parallel()
	station := startReadyFleet(t, 2)[0]
	request := station.makeOpenRequest(t, "s1")
	first, firstErr := station.Open(t.Context(), request)
	second, secondErr := station.Open(t.Context(), request)
	require.NoError(t, errors.Join(firstErr, secondErr))
	require.Equal(t, []any{false, true, first.ID}, []any{first.Repeated, second.Repeated, second.ID}, "answers")
}

func TestFullDiskIsNamedAndHistoryStaysReadable(t *testing.T) {
	t.Parallel()
	station := startReadyFleet(t, 2)[0]
	station.openVetoed(t, "saved", "s1")
	request := station.makeOpenRequest(t, "s1")
	laterRequest := request
	laterRequest.IdempotencyKey = "order-2"
	station.isFull.Store(true)
	go func() { _, _ = station.Open(t.Context(), request) }() // Its write fails until the test ends.
	testutil.WaitUntil(t, "the status names the full disk", func() bool {
		status, err := station.GetStatus(t.Context())
		return err == nil && !status.Ready && strings.HasPrefix(status.DiskFault, "the disk is full")
	})
	station.waitForMetric(t, "gonogo_disk_faulty 1")
	_, err := station.Open(t.Context(), laterRequest)
	require.Equal(t, client.CodeUnavailable, client.GetErrorCode(err), "error of Open with a full disk")
	require.Equal(t, []string{"s0 s1"}, station.exportMembersColumn(t, "s1"), "export")
	station.isFull.Store(false)
}

// seedArchive stores finished decisions so that a restarted store must read the oldest ones from its archive,
// and returns those.
func seedArchive(t *testing.T, config Config) (ids []string) {
	t.Helper()
	// Each batch starts the archiver. Together they overflow the log, whose next checkpoint omits what is archived.
	const batchCount, batchSize, oldCount = 12, 500, 250
	var archiveReadCount, tableCount atomic.Int64
	fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isArchiveRead(operation) {
			archiveReadCount.Add(1)
		} else if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			tableCount.Add(1)
		}
		return nil
	}))
	start := time.Now().Add(-48 * time.Hour)
	makeID := func(index int) decision.ID {
		return decision.NewID(start.Add(time.Duration(index)*time.Millisecond), 1, [decision.IDRandomBytes]byte{})
	}
	openStore := func() *store.Store {
		stored, _, err := store.Open(store.Options{Directory: config.DataDirectory, Station: 1, FS: fs})
		require.NoError(t, err)
		return stored
	}
	stored := openStore()
	for batchIndex := range batchCount {
		var batch decision.Batch
		for index := range batchSize {
			batch.Records = append(batch.Records, decision.Record{
				Spec:    decision.Spec{ID: makeID(batchIndex*batchSize + index), Members: []fleet.StationID{1, 2}, Action: strings.Repeat(rand.Text(), 9), Rounds: 10},
				Durable: protocol.Durable{Vote: protocol.VoteNo, Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Finished: true,
			})
		}
		previousTableCount := tableCount.Load()
		require.NoError(t, stored.Write(&batch))
		testutil.WaitUntil(t, "the archiver writes a table", func() bool { return tableCount.Load() > previousTableCount })
	}
	require.NoError(t, stored.Close())
	stored = openStore()
	archiveReadCount.Store(0)
	_, isFound, err := stored.FindRecord(makeID(oldCount - 1))
	require.NoError(t, errors.Join(err, stored.Close()))
	require.True(t, isFound && archiveReadCount.Load() > 0, "the oldest decisions are read from the archive")
	for index := range oldCount {
		ids = append(ids, makeID(index).String())
	}
	return ids
}

func TestStalledArchiveReadStopsOnlyTheRequestsThatNeedIt(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	configs, _ := createFleet(t, 3)
	oldIDs := seedArchive(t, configs[0])
	// The history check of a new disk would make s0 scan its archive, and so load the old blocks into memory.
	for index, config := range configs[1:] {
		seedLoss(t, config, fleet.StationID(index+2), decision.HistoryGap{IsClosed: true})
	}
	stations := startReadyStations(t, configs)
	var executions []<-chan string
	for _, station := range stations {
		executions = append(executions, station.runController(t))
	}
	opened, err := stations[1].Open(t.Context(), stations[1].makeOpenRequest(t, "s0", "s2"))
	require.NoError(t, err)
	testutil.WaitUntil(t, "s0 has voted", func() bool {
		current, err := stations[0].Get(t.Context(), opened.ID, 0)
		return err == nil && current.Vote == client.VoteYes
	})

	stations[0].isReadStalled.Store(true)
	// The start may have left some of the archive's blocks in memory, and a get of those needs no read.
	var oldID string
	for _, oldID = range oldIDs {
		if _, err = stations[0].Get(t.Context(), oldID, 0); err != nil {
			break
		}
	}
	require.Equal(t, client.CodeUnavailable, client.GetErrorCode(err), "error of a get")
	_, err = stations[0].List(t.Context(), client.ListRequest{})
	require.Equal(t, client.CodeUnavailable, client.GetErrorCode(err), "error of a list")
	for _, executed := range executions {
		requireExecution(t, executed, opened)
	}
	stations[0].isReadStalled.Store(false)
	testutil.WaitUntil(t, "the old decision is readable", func() bool {
		stored, err := stations[0].Get(t.Context(), oldID, 0)
		return err == nil && stored.Outcome == client.OutcomeNoGo
	})
}
