package centre_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestExportFailsForDaysThatAShorterRetentionHasDeleted(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		const day = 24 * time.Hour
		disk, node, createdAt := vfs.NewMem(), f.nodes[2], time.Now().Add(-5*day)
		db, err := database.Open(database.Options{Directory: "centre", FS: disk, Retention: time.Second})
		require.NoError(t, err)
		_, err = db.Update(createdAt, func(transaction *database.Transaction) {
			transaction.AddEntry(1, &feed.Entry{ID: decision.NewID(createdAt, 1, [6]byte{})})
		})
		require.NoError(t, err)
		f.runFor(2 * time.Second)
		require.NoError(t, db.DeleteExpired(f.t.Context(), time.Now()))
		require.NoError(t, db.Close())
		f.startCentreOnDisk(node, disk)
		f.runFor(time.Minute)
		require.ErrorContains(t, node.centre.CheckHistory(decision.GetLowestID(createdAt), decision.ID{}), "shorter retention_days")
		for _, from := range []decision.ID{{}, decision.GetLowestID(createdAt.Add(day))} {
			require.NoError(t, node.centre.CheckHistory(from, decision.ID{}))
		}
	})
}

func TestExportFailsForDaysThatTheStationsHadDeletedBeforeARefill(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		const day = 24 * time.Hour
		from, node := decision.GetLowestID(time.Now().Add(-365*day)), f.nodes[2]
		for _, station := range f.stations {
			station.disk.prunedUntil = time.Now().Add(-91 * day)
			station.startProcess()
		}
		f.runFor(time.Minute)
		require.NoError(t, node.centre.CheckHistory(from, decision.ID{}), "at a centre that had every report")
		f.startCentre(node)
		f.runFor(time.Minute)
		require.ErrorContains(t, node.centre.CheckHistory(from, decision.ID{}), "shorter retention_days")
		require.NoError(t, node.centre.CheckHistory(decision.GetLowestID(time.Now().Add(-89*day)), decision.ID{}), "within the stations' retention")
	})
}
