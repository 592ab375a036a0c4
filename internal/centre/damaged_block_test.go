package centre_test

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/server/api"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// serveDamagedDatabase returns a client of a centre with one damaged block, and the last decision before that block.
func serveDamagedDatabase(t *testing.T) (operator *client.Client, lastIntactID decision.ID) {
	const decisionCount, damagedIndex = 240, 120
	s, options := startScriptedFleet(t), database.Options{Directory: t.TempDir()}
	openDatabase := func() *database.Database {
		db, err := database.Open(options)
		require.NoError(t, err)
		return db
	}
	var specs []decision.Spec
	var reports []centre.ReceivedReport
	for index := range decisionCount {
		record := s.newRecord(time.Now().Add(time.Duration(index-decisionCount) * time.Minute))
		record.Spec.Action = rand.Text() + rand.Text() + rand.Text() // Compression keeps most of a random text.
		specs, reports = append(specs, record.Spec), append(reports, s.newReport(record.Spec.Members[0], feed.NewRecordEntry(&record, record.Spec.Members[0])))
	}
	db := openDatabase()
	_, _, err := centre.SaveReports(db, time.Now(), reports)
	require.NoError(t, err)
	require.NoError(t, db.Close())
	require.NoError(t, openDatabase().Close()) // A start moves the log into a table.
	tables, err := filepath.Glob(filepath.Join(options.Directory, "*.sst"))
	require.NoError(t, err)
	for _, path := range tables {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for part := range slices.Chunk([]byte(specs[damagedIndex].Action[:72]), 12) {
			content = bytes.Replace(content, part, bytes.ToLower(part), 1)
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}

	db = openDatabase()
	t.Cleanup(func() { _ = db.Close() })
	intactCount := slices.IndexFunc(specs, func(spec decision.Spec) bool { _, err := db.FindSummary(spec.ID); return err != nil })
	require.True(t, intactCount > 1, "intact decisions precede the damage")
	logger := slog.New(slog.DiscardHandler)
	backend := centre.New(centre.Config{Self: stationCount + 1, Node: s, Database: db, Settings: engine.DefaultSettings(), ReadClock: time.Now, Logger: logger})
	reports = nil
	for station := range fleet.StationID(stationCount) {
		report := s.newReport(station + 1)
		report.ResumeFrom, reports = time.Now(), append(reports, report)
	}
	// The second report of each station returns the centre's receipt, and so shows that it has no backlog.
	for range 2 {
		_, _, err = centre.SaveReports(db, time.Now(), reports)
		require.NoError(t, err)
		for id, station := range db.ListStations() {
			reports[id-1].Receipt = station.Receipt
		}
	}
	handler, err := api.NewServer(api.Config{Backend: backend, Hub: s.hub, Guard: s.guard, Logger: logger})
	require.NoError(t, err)
	server := httptest.NewServer(handler.Handler)
	t.Cleanup(server.Close)
	operator, err = client.New(client.Config{Address: server.URL, Token: testToken})
	require.NoError(t, err)
	t.Cleanup(func() { operator.Close() })
	return operator, specs[intactCount-1].ID
}

func TestExportHasEveryDecisionBeforeADamagedBlock(t *testing.T) {
	t.Parallel()
	operator, lastIntactID := serveDamagedDatabase(t)
	var exported strings.Builder
	require.ErrorContains(t, operator.Export(t.Context(), client.Filter{}, client.FormatJSONLines, &exported), "checksum")
	require.True(t, strings.Contains(exported.String(), lastIntactID.String()), "the export has the last intact decision")
	require.NoError(t, operator.Export(t.Context(), client.Filter{Until: lastIntactID.CreatedAt()}, client.FormatJSONLines, &exported))
}

func TestExportByMemberHasEveryDecisionBeforeADamagedBlock(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	operator, lastIntactID := serveDamagedDatabase(t)
	intact, err := operator.Get(t.Context(), lastIntactID.String(), 0)
	require.NoError(t, err)
	failureCount := 0
	for _, member := range intact.Members {
		var exported strings.Builder
		// The export of a member with no decision in the damaged block succeeds.
		if err := operator.Export(t.Context(), client.Filter{Member: member}, client.FormatJSONLines, &exported); err != nil {
			require.ErrorContains(t, err, "checksum")
			failureCount++
		}
		require.True(t, strings.Contains(exported.String(), intact.ID), "the export has the last intact decision")
		require.NoError(t, operator.Export(t.Context(), client.Filter{Member: member, Until: lastIntactID.CreatedAt()}, client.FormatJSONLines, &exported))
	}
	require.True(t, failureCount > 0, "an export reaches the damaged block")
}
