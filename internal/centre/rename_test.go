package centre

import (
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestCentreThatLoadsARenameLateNamesTheStationAsItsMembersDo(t *testing.T) {
	t.Parallel()
	for _, isCentreDown := range []bool{false, true} {
		d := newDeliveryTest(t, 1, 0)
		require.NoError(t, d.db.SaveNames(d.now.Wall, newTestFleet(t)))
		earlier := d.newRecord(stationID, 0)
		d.saveRecord(earlier)
		if d.runFor(time.Minute); isCentreDown {
			d.stopCentre()
		}
		rows := slices.Clone(newTestFleet(t).Stations())
		rows[0].Name, rows[1].Name = rows[1].Name, rows[0].Name
		renamed, err := fleet.New(rows)
		require.NoError(t, err)
		d.station.SetFleet(d.now, renamed)
		d.runFor(time.Second)
		later := d.newRecord(stationID, 0)
		d.saveRecord(later)
		if d.runFor(time.Minute); isCentreDown {
			d.startCentre()
		}
		require.NoError(t, d.db.SaveNames(d.now.Wall, renamed))
		require.Equal(t, "name before the rename", d.db.GetStationNames(earlier.Spec.ID)(stationID), "n1")
		require.Equal(t, "name after the rename", d.db.GetStationNames(later.Spec.ID)(stationID), "n2")
		require.Equal(t, "name of the silent station", d.db.GetStationNames(later.Spec.ID)(partnerID), "n1")
	}
}

func TestUndoneRenameThatAStationMissedKeepsTheNamesOfItsTime(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	buildFleet := func(firstName string) *fleet.Fleet {
		rows := slices.Clone(newTestFleet(t).Stations())
		rows[0].Name = firstName
		built, err := fleet.New(rows)
		require.NoError(t, err)
		return built
	}
	require.NoError(t, d.db.SaveNames(d.now.Wall, buildFleet("first")))
	d.runFor(time.Minute)
	d.station.SetFleet(d.now, buildFleet("first"))
	d.runFor(time.Minute)
	require.NoError(t, d.db.SaveNames(d.now.Wall, buildFleet("second")))
	d.runFor(time.Minute)
	id := d.newRecord(stationID, 0).Spec.ID
	d.runFor(time.Minute)
	require.NoError(t, d.db.SaveNames(d.now.Wall, buildFleet("first")))
	require.Equal(t, "name between the renames", d.db.GetStationNames(id)(stationID), "second")
}
