package centre

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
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
		require.Equal(t, "n1", d.db.GetStationNames(earlier.Spec.ID)(stationID), "name before the rename")
		require.Equal(t, "n2", d.db.GetStationNames(later.Spec.ID)(stationID), "name after the rename")
		require.Equal(t, "n1", d.db.GetStationNames(later.Spec.ID)(partnerID), "name of the silent station")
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
	require.Equal(t, "second", d.db.GetStationNames(id)(stationID), "name between the renames")
}

// runFleetChanges opens a decision after each letter of steps, and returns the digit of the station's name in each at the centre.
// The station loads a swap of names by a restart (S) or by a reload (s), or another change by a restart (U) or by a reload (u).
// The centre loads the station's file (c), or a further change before the station does (f), stops (-) or starts (+).
// At the end it loads the latest file.
func runFleetChanges(d *deliveryTest, steps string) string {
	t := d.t
	latest := newTestFleet(t)
	require.NoError(t, d.db.SaveNames(d.now.Wall, latest))
	d.runFor(time.Minute)
	earlier, centreFleet := d.newRecord(stationID, 30*time.Second).Spec.ID, latest
	var ids []decision.ID
	for _, step := range steps {
		rows := slices.Clone(latest.Stations())
		if step == 's' || step == 'S' {
			rows[0].Name, rows[1].Name = rows[1].Name, rows[0].Name
		} else if strings.ContainsRune("uUf", step) {
			rows[0].Link.Rate += 1000
		}
		var err error
		latest, err = fleet.New(rows)
		require.NoError(t, err)
		switch step {
		case 'S', 'U':
			d.restartStation()
			fallthrough
		case 's', 'u':
			d.station.SetFleet(d.now, latest)
		case '-':
			d.stopCentre()
		case '+':
			d.startCentre()
		default:
			centreFleet = latest
		}
		if strings.ContainsRune("cf+", step) {
			require.NoError(t, d.db.SaveNames(d.now.Wall, centreFleet))
		}
		d.runFor(time.Second)
		ids = append(ids, d.newRecord(stationID, 0).Spec.ID)
		d.runFor(time.Minute)
	}
	if d.db == nil {
		d.startCentre()
	}
	require.NoError(t, d.db.SaveNames(d.now.Wall, latest))
	var actual string
	for _, id := range ids {
		actual += strings.TrimPrefix(d.db.GetStationNames(id)(stationID), "n")
	}
	require.Equal(t, "n1", d.db.GetStationNames(earlier)(stationID), "name before the changes")
	return actual
}

func TestCentreThatMissesFleetChangesDatesARename(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for steps, expected := range map[string]string{
		"su": "22", "Su": "22", "SU": "22", "uS": "12", "US": "12", "uSu": "122", "uuSUu": "11222", "UcSu": "1122", "Uc-+Su": "111122",
		"Sf": "22", "uSuf": "1222", "S-u": "222", "S-+u": "2222", "S-+U": "2222", "ScuSu": "22211", "UfS": "112", "UfSu": "1122",
		"S" + strings.Repeat("u", 20): strings.Repeat("2", 21),
	} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			for _, dropsNameRequests := range []bool{false, true} {
				d := newDeliveryTest(t, 1, 0)
				d.dropsNameRequests = dropsNameRequests
				require.Equal(t, expected, runFleetChanges(d, steps), "names")
			}
		})
	}
}

func TestCentreLearnsTheNamesOfFleetFilesThatItNeverHad(t *testing.T) {
	t.Parallel()
	for steps, expected := range map[string]string{
		"SS": "21", "USu": "122", "SuS": "221", "SSS": "212", "USSU": "1211", "S-+S": "2221", "SS-+": "2111", "UUSUc-+": "1122222", "ScSS": "2212",
	} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, expected, runFleetChanges(newDeliveryTest(t, 1, 0), steps), "names")
		})
	}
}

func TestNewCentreWithAnOutdatedFleetFileKeepsNoOldName(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	rows := slices.Clone(newTestFleet(t).Stations())
	rows[0].Name = "outdated"
	outdated, err := fleet.New(rows)
	require.NoError(t, err)
	require.NoError(t, d.db.SaveNames(d.now.Wall, outdated))
	id := d.newRecord(stationID, time.Hour).Spec.ID
	d.runFor(time.Minute)
	require.NoError(t, d.db.SaveNames(d.now.Wall, newTestFleet(t)))
	require.Equal(t, "n1", d.db.GetStationNames(id)(stationID), "name")
}
