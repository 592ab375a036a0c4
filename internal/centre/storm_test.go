package centre_test

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

func TestOneAlarmNamesADarkTowerWithin30Seconds(t *testing.T) {
	runVirtualFleet(t, 7, func(f *virtualFleet) {
		rows := slices.Clone(f.fleet.Stations())
		for index, tower := range []string{"north", "north", "north", "north", "south", "south", "south"} {
			rows[index].Tower = fleet.Tower{Name: tower, Rate: fleet.Mbit}
		}
		// s4 goes on reporting, as over a backup link.
		rows[3].Backup.Link = rows[3].Link
		f.replaceFleet(rows, nil)
		listAlarms := func(alarmType client.AlarmType) (listed []string) {
			for _, open := range f.centres[0].Stations.ListStationAlarms()[alarmType] {
				listed = append(listed, fmt.Sprint(open.Stations, open.Tower))
			}
			return listed
		}
		f.runFor(time.Minute)
		for _, index := range []int{0, 1, 2, 5, 6} {
			f.stations[index].cutLink(time.Minute)
		}
		f.runFor(4 * time.Second)
		require.Empty(t, listAlarms(client.AlarmTowerSilent))
		f.runFor(17 * time.Second)
		require.Equal(t, []string{"[s1 s2 s3]north"}, listAlarms(client.AlarmTowerSilent))
		f.runFor(30 * time.Second)
		require.Equal(t, []string{"[s1 s2 s3]north"}, listAlarms(client.AlarmTowerSilent))
		require.Equal(t, []string{"[s6]", "[s7]", "[s1]north", "[s2]north", "[s3]north"}, listAlarms(client.AlarmSilent))
		f.runFor(40 * time.Second)
		require.Empty(t, listAlarms(client.AlarmTowerSilent))
		var history []string
		_, err := f.centres[0].Alarms.ScanAlarmHistory(database.HistorySpan{}, func(entry database.HistoryEntry) bool {
			if past := entry.StationAlarm; past.Type == client.AlarmTowerSilent && !past.EndedAt.IsZero() {
				history = append(history, past.Detail)
			}
			return true
		})
		require.NoError(t, err)
		require.Equal(t, []string{"north"}, history)
	})
}

func TestAcknowledgedIncidentStaysListedAtBothCentresUntilItIsResolved(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		disk, node := vfs.NewCrashableMem(), f.nodes[len(f.nodes)-1]
		node.startProcess()
		f.startCentreOnDisk(node, disk)
		f.stations[1].result = decision.ResultFailed
		id := f.openDecision(f.centres[0], buildOrder(f.stations...))
		f.runFor(2 * time.Minute)
		// requireListed takes the numbers of open and of acknowledged alarms at the first centre, and then at the second.
		requireListed := func(expected ...int) {
			t.Helper()
			var actual []int
			for _, node := range f.nodes[len(f.stations):] {
				_, counts, err := node.centre.Alarms.ListDecisionAlarms(1)
				require.NoError(t, err)
				acknowledged, _ := node.centre.Alarms.ListAcknowledgedAlarms(1)
				actual = append(actual, counts[alarm.Failed], len(acknowledged))
			}
			require.Equal(t, expected, actual)
		}
		requireListed(1, 0, 1, 0)
		f.runCall(func(ctx context.Context) {
			_, err := node.centre.Alarms.AcknowledgeAlarms(ctx, id, nil, "alice")
			require.NoError(t, err)
		})
		requireListed(1, 0, 0, 1)
		node.startProcess()
		f.startCentreOnDisk(node, disk.CrashClone(vfs.CrashCloneCfg{}))
		f.runFor(time.Minute)
		requireListed(1, 0, 0, 1)
		f.resolveDecision(f.nodes[len(f.stations)], id, 0, true)
		f.runFor(time.Minute)
		requireListed(0, 0, 0, 0)
	})
}

// showStorm makes the page see 20,000 stations on 500 towers. The first station of tower N is "Station <40N+1>".
func (f *pageFixture) showStorm(silentTowers ...int) {
	const towerSize, towerCount, towersPerRow = 40, 500, 23
	var stations []client.StationState
	var towerAlarms, silentAlarms []client.Alarm
	for tower := range towerCount {
		name, isSilent := fmt.Sprint("t", tower), slices.Contains(silentTowers, tower)
		var names []string
		for index := range towerSize {
			radius, angle := 0.08*math.Sqrt(float64(index)), 2.4*float64(index)
			state := client.StationState{
				Name: formatStationName(fleet.StationID(len(stations) + 1)), Tower: name, LastContact: time.Now(), Ready: !isSilent, Controller: !isSilent, Stale: isSilent, TowerSilent: isSilent,
				Location: &client.Location{X: float64(tower%towersPerRow) + radius*math.Cos(angle), Y: float64(tower/towersPerRow) + radius*math.Sin(angle)},
			}
			if isSilent {
				state.Alarms = []client.AlarmType{client.AlarmSilent}
				silentAlarms = append(silentAlarms, client.Alarm{Type: client.AlarmSilent, Stations: []string{state.Name}, Tower: name, Station: &state})
			}
			stations, names = append(stations, state), append(names, state.Name)
		}
		if isSilent {
			towerAlarms = append(towerAlarms, client.Alarm{Type: client.AlarmTowerSilent, Stations: names, Tower: name, RaisedAt: time.Now()})
		}
	}
	editFleet := editResponse(func(described *client.Fleet) { described.FleetRevision, described.Stations = "storm", stations })
	editAlarms := editResponse(func(list *client.AlarmList) {
		const pageLimit = 200
		list.Counts[client.AlarmTowerSilent], list.Counts[client.AlarmSilent] = len(towerAlarms), len(silentAlarms)
		list.Alarms = slices.Concat(list.Alarms, towerAlarms, silentAlarms[:min(len(silentAlarms), pageLimit)])
	})
	f.interceptRequests("", func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if edit := map[string]interceptor{"/v1/stations": editFleet, "/v1/alarms": editAlarms}[request.URL.Path]; edit != nil {
			edit(writer, request, next)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}

// saveIncident has only the first of members report.
func (f *pageFixture) saveIncident(action string, members []fleet.StationID, edit func(*decision.Record)) {
	record := f.newIncident(decision.ConfirmationUnconfirmed)
	record.Spec.ID, record.Spec.Members, record.Spec.Action = decision.NewID(record.Spec.ID.CreatedAt(), members[0], [6]byte{}), members, action
	edit(record)
	f.saveMemberRecord(record, members[0])
}

func TestPageRanksAndGroupsAStormOf20000Stations(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.saveIncident("partial", []fleet.StationID{1, 2}, func(r *decision.Record) { r.Confirmation, r.Failed = decision.ConfirmationFailed, 0b10 })
	for index := range fleet.StationID(4) {
		f.saveIncident("all failed", []fleet.StationID{3 + index, 20}, func(r *decision.Record) {
			r.Confirmation, r.Result, r.Switched, r.Failed = decision.ConfirmationFailed, decision.ResultFailed, 0, 0b11
		})
	}
	f.saveIncident("behind the tower", []fleet.StationID{10, 41, 42}, func(*decision.Record) {})
	f.saveIncident("elsewhere", []fleet.StationID{11, 12}, func(*decision.Record) {})
	f.saveIncident("waiting", []fleet.StationID{13, 43}, func(r *decision.Record) {
		*r = decision.Record{Spec: r.Spec}
		r.Spec.Deadline = time.Hour
	})
	f.showStorm(1, 130, 131, 154, 300, 412)
	f.page.WaitForText("#summary", "13 open alarms · 19,760 of 20,000 stations")
	f.page.WaitForText("#pending-list .silent-members", "Silent: Station <43>")
	listAlarms := func(selector string) []string {
		return browsertest.Evaluate[[]string](f.page, fmt.Sprintf(
			`[...document.querySelectorAll(%q)].map(e => e.dataset.alarm + " " + (e.textContent.match(/“(.*?)”/)?.[1] ?? e.querySelector("strong").textContent))`, selector))
	}
	require.Equal(t, []string{
		"failed partial", "failed all failed", "failed all failed",
		"tower_silent t1", "tower_silent t130", "tower_silent t131", "tower_silent t154", "tower_silent t300", "tower_silent t412", "unconfirmed elsewhere",
	}, listAlarms("#alarms [data-alarm]"))
	f.page.WaitForText("[data-alarm=failed]", "Partly switched")
	f.page.WaitForText("[data-alarm=tower_silent]", "1 decision in doubt")
	countElements := func(selector string) int {
		return browsertest.Evaluate[int](f.page, fmt.Sprintf("document.querySelectorAll(%q).length", selector))
	}
	require.Less(t, countElements("#map .dot"), 4000)
	require.LessOrEqual(t, countElements("#map text"), 25+6)
	require.Equal(t, []int{6, 6, 6}, []int{countElements("#map .tower"), countElements("#map .tower.bad"), countElements("#map .labels .bad")})
	f.page.RequireNoOverflow()
	f.page.SaveScreenshot()

	f.page.Click(".tower-toggle")
	nested := listAlarms(".nested [data-alarm]")
	require.Len(t, nested, 41)
	require.Equal(t, []string{"unconfirmed behind the tower", "silent Station <41>"}, nested[:2])
	f.page.Click("[data-alarm=tower_silent] .entry")
	f.page.WaitUntil(`document.querySelector('[data-station="Station <80>"].bad') && document.querySelector('[data-tower="t2"]')`)

	f.page.Click("[data-alarm=failed] .acknowledge")
	f.page.Click("#confirm")
	f.page.WaitForText("#acknowledged", "by default")
	f.page.Click("#acknowledged .resolve")
	f.page.TypeText("#note", "crew checked\r")
	f.page.WaitUntil(`!document.getElementById("acknowledged")`)
}

func TestPageTakesAClockTimeAndWarnsOfAnotherOperatorsDecision(t *testing.T) {
	f := startPageFixture(t, browsertest.Phone)
	spec := decision.Spec{ID: decision.NewID(time.Now(), 9, [6]byte{}), Members: []fleet.StationID{9, 11}, Action: "Close  Tie", Rounds: 50, Deadline: time.Hour}
	f.saveMemberRecord(&decision.Record{Spec: spec, OpenedBy: "bob@South"}, 9)
	// Newer decisions fill the first page of the list.
	for index := range fleet.StationID(110) {
		spec.ID, spec.Members = decision.NewID(time.Now(), 100+index, [6]byte{}), []fleet.StationID{100 + index, 300}
		f.saveMemberRecord(&decision.Record{Spec: spec, OpenedBy: "carol"}, 100+index)
	}
	f.setField("#execution", "fixed")
	f.page.WaitUntil(`!document.getElementById("clock-time").disabled`)
	setClockTime := func(at time.Time) {
		f.setField("#clock-time", browsertest.Evaluate[string](f.page, fmt.Sprintf(`new Date(%d).toTimeString().slice(0, 8)`, at.UnixMilli())))
	}
	f.setField("#member", formatStationName(7)+", "+formatStationName(9))
	f.setField("#action", "close tie")
	for offset, expected := range map[time.Duration]string{-time.Minute: "has passed", 2 * time.Hour: "is over an hour ahead"} {
		setClockTime(time.Now().Add(offset))
		f.page.Click("#review")
		f.page.WaitForText("#message", expected)
	}
	executeAt := time.Now().Add(10 * time.Minute).Truncate(time.Second)
	setClockTime(executeAt)
	f.reviewAction()
	f.page.WaitForText("#confirmation", "by bob@South at Station <9>")
	require.NotContains(t, f.readText("#confirmation"), "carol")
	f.page.RequireNoOverflow()
	f.page.Click("#related")
	f.page.Click("#confirm")
	require.Eventually(t, func() bool { return f.lastRequest.Load() != nil }, time.Minute, 10*time.Millisecond)
	require.WithinDuration(t, executeAt, f.lastRequest.Load().ExecuteAt, 0)

	require.Empty(t, browsertest.Evaluate[[]string](f.page, `[...document.querySelectorAll("#observer-note:not([hidden])")].map(e => e.id)`))
	f.interceptRequests("/v1/token", editResponse(func(token *map[string]any) { (*token)["scopes"] = []access.Scope{access.ScopeObserve} }))
	f.page.WaitForText("#observer-note:not([hidden])", "lacks the scope “operate”")
}
