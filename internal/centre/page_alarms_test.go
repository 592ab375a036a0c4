package centre_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

// editResponse changes each response of the centre.
func editResponse[Body any](edit func(*Body)) interceptor {
	return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		response, body := httptest.NewRecorder(), new(Body)
		if next.ServeHTTP(response, request); json.NewDecoder(response.Body).Decode(body) == nil {
			edit(body)
			_ = json.NewEncoder(writer).Encode(body) // The page may have closed.
		}
	}
}

func TestPageShowsEachChangeOfAlarmsAndAnIncompleteList(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	// A station that another alarm has made red keeps its colour when it falls silent.
	f.saveRecord(f.newIncident("unconfirmed"), 2, 3)
	setTowerAlarms := func(alarms ...client.AlarmType) {
		f.interceptRequests("/v1/stations", editResponse(func(described *client.Fleet) {
			described.FleetRevision = "with a tower"
			for index := 1; index <= 2; index++ {
				described.Stations[index].Tower, described.Stations[index].Alarms = "north", alarms
				described.Stations[index].TowerSilent = len(alarms) > 0
			}
		}))
	}
	setTowerAlarms()
	f.page.WaitUntil(`document.querySelector('[data-tower="north"]:not(.bad)') && document.querySelectorAll("#map .dot.bad").length === 2`)
	setTowerAlarms(client.AlarmSilent)
	f.page.WaitUntil(`document.querySelector('[data-tower="north"].bad')`)

	f.interceptRequests("/v1/alarms", editResponse(func(list *client.AlarmList) {
		list.Counts, list.Alarms = map[client.AlarmType]int{client.AlarmNotReady: 4, client.AlarmNoController: 5}, nil
		for alarmType, count := range list.Counts {
			for index := range count {
				name := formatStationName(fleet.StationID(index + 1))
				list.Alarms = append(list.Alarms, client.Alarm{Type: alarmType, Stations: []string{name}, Station: &client.StationState{Name: name}})
			}
		}
	}))
	f.page.WaitForText("#alarms", "Showing 6 of 9: ")

	f.interceptRequests("/v1/decisions", editResponse(func(page *client.Page) { page.Incomplete = "a refill is in progress" }))
	f.page.WaitForText("#decisions", "a refill is in progress")
}
