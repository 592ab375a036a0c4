package centre

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueCentreThatMissesTwoFleetChangesKeepsAnOldName(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	require.NoError(t, d.db.SaveNames(d.now.Wall, newTestFleet(t)))
	d.runFor(time.Minute)
	rows := slices.Clone(newTestFleet(t).Stations())
	loadRows := func() *fleet.Fleet {
		built, err := fleet.New(slices.Clone(rows))
		require.NoError(t, err)
		d.station.SetFleet(d.now, built)
		d.runFor(time.Minute)
		return built
	}
	rows[0].Name, rows[1].Name = rows[1].Name, rows[0].Name
	loadRows()
	record := d.newRecord(stationID, 0)
	d.saveRecord(record)
	d.runFor(time.Minute)
	rows[0].Link.Rate += 1000
	latest := loadRows()
	require.NoError(t, d.db.SaveNames(d.now.Wall, latest))
	var violation error
	if name := d.db.GetStationNames(record.Spec.ID)(stationID); name != "n2" {
		violation = fmt.Errorf("the name after the rename is %q, expected n2", name)
	}
	require.KnownIssue(t, violation)
}
