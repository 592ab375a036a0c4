package centre_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

func (f *pageFixture) readTitle() string {
	return browsertest.Evaluate[string](f.page, "document.title")
}

func (f *pageFixture) countElements(selector string) int {
	return browsertest.Evaluate[int](f.page, fmt.Sprintf("document.querySelectorAll(%q).length", selector))
}

func (f *pageFixture) acknowledgeAllIncidents(t *testing.T) {
	list, err := f.client.ListAlarms(t.Context(), 1000)
	require.NoError(t, err)
	for _, open := range list.Alarms {
		if open.Decision != nil {
			_, err := f.client.AcknowledgeAlarms(t.Context(), open.Decision.ID, open.Number)
			require.NoError(t, err)
		}
	}
}

func markPartlySwitched(record *decision.Record) {
	record.Confirmation, record.Failed = decision.ConfirmationFailed, 0b10
}

func TestPageCountsEveryDecisionInDoubtAtEachSilentTower(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	// Tower t1 has the stations 41 to 80, and t2 those from 81 to 120.
	for _, members := range [][]fleet.StationID{{1, 41}, {2, 42, 81}, {3, 43, 44, 82}, {4, 83}, {5, 84, 500}, {6, 85}, {7, 501}} {
		f.saveIncident("close", members, func(*decision.Record) {})
	}
	f.saveIncident("partial", []fleet.StationID{8, 9, 45}, markPartlySwitched)
	f.showStorm(1, 2)
	requireDoubtCounts := func() {
		require.Contains(t, f.readText("[data-alarm=tower_silent]"), "4 decisions in doubt", "the row of t1")
		require.Contains(t, f.readText("[data-alarm=tower_silent] + [data-alarm=tower_silent]"), "5 decisions in doubt", "the row of t2")
		require.NotContains(t, f.readText("#alarms"), "At least")
	}
	f.page.WaitForText("#summary", "11 open alarms · 19,920 of 20,000")
	requireDoubtCounts()
	require.Equal(t, "Showing 6 of 11: 1 failed, 8 unconfirmed, 2 tower silent. 5 of these are under “Its alarms” of a tower.", f.readText("#alarm-total"))
	require.Equal(t, 6, f.countElements("#alarms [data-alarm]"), "rows")
	require.Equal(t, "(11, 8 unresolved) gonogo North", f.readTitle())
	f.page.SaveScreenshot()

	f.acknowledgeAllIncidents(t)
	f.page.WaitForText("#summary", " 2 open alarms")
	requireDoubtCounts()
	f.page.Click(".tower-toggle")
	require.Equal(t, 4, f.countElements(".nested [data-acknowledged=unconfirmed]"), "acknowledged alarms under t1")

	// The page lists 200 alarms of a type, the newest first.
	for index := range fleet.StationID(201) {
		f.saveIncident("close", []fleet.StationID{1000 + index, 1999}, func(*decision.Record) {})
	}
	f.page.WaitForText("[data-alarm=tower_silent]", "At least 4 decisions in doubt")
}

func TestPageCountsAcknowledgedIncidentsUntilTheyAreResolved(t *testing.T) {
	f := startPageFixture(t, browsertest.Phone)
	f.saveIncident("partial", []fleet.StationID{1, 2}, markPartlySwitched)
	for index := range fleet.StationID(10) {
		f.saveIncident("close", []fleet.StationID{3 + index, 20}, func(*decision.Record) {})
	}
	f.page.WaitForText("#summary", "11 open alarms")
	f.acknowledgeAllIncidents(t)
	f.page.WaitUntil(`!document.querySelector("#alarms [data-alarm]")`)
	require.Contains(t, f.readText("#summary"), "11 unresolved incidents")
	require.Equal(t, "(11 unresolved) gonogo North", f.readTitle())
	f.page.RequireNoOverflow()
	f.page.SaveScreenshot()
	f.page.Click("[data-acknowledged=failed] .resolve")
	f.page.TypeText("#note", "crew checked\r")
	f.page.WaitForText("#summary", "10 unresolved incidents")
}

func TestPageGivesNoAllClearWhileTheCentreMayLackAlarms(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	requireAllClear := func() {
		f.page.WaitForText("#summary", "0 open alarms")
		require.Equal(t, []string{"gonogo North", "None."}, []string{f.readTitle(), f.readText("#alarms")})
	}
	requireAllClear()
	const gap = "2 stations (a, b) have yet to report their alarms"
	f.interceptRequests("/v1/alarms", editResponse(func(list *client.AlarmList) { list.Incomplete = gap }))
	f.page.WaitForText("#alarms", gap)
	require.Contains(t, f.readText("#summary"), "Alarms may be missing")
	require.NotContains(t, f.readText("#summary"), "0 open alarms")
	require.NotContains(t, f.readText("#alarms"), "None")
	require.Equal(t, "(?) gonogo North", f.readTitle())
	f.interceptor.Store(nil)
	requireAllClear()
}

func TestPageResolvesAgainAfterALaterFailure(t *testing.T) {
	f := startPageFixture(t, browsertest.Phone)
	record := f.newIncident(decision.ConfirmationUnconfirmed)
	f.saveRecord(record, 2, 3)
	id := record.Spec.ID.String()
	_, err := f.client.Resolve(t.Context(), id, makeResolveRequest(client.ResultSwitched, client.ResultSwitched))
	require.NoError(t, err)
	record.Confirmation, record.Failed = decision.ConfirmationFailed, 0b010
	f.saveRecord(record, 2, 3)

	f.page.Click("[data-alarm=failed] .resolve")
	f.page.WaitForText("#confirmation", "Resolve this incident again?")
	require.Contains(t, f.readText(`[data-position="Station <2>"]:required`), "Now reported as not switched")
	require.Contains(t, f.readText(`[data-position="Station <3>"]:optional`), "Switched, as entered before")
	f.page.RequireNoOverflow()
	f.page.SaveScreenshot()
	f.setField(`[data-position="Station <2>"]`, "switched")
	f.page.TypeText("#note", "closed by hand\r")
	f.page.WaitForText("#detail", "“closed by hand”")
	f.page.WaitUntil(`document.title === "gonogo North" && !document.querySelector(".resolve")`)
	resolved, err := f.client.Get(t.Context(), id, 0)
	require.NoError(t, err)
	require.Len(t, resolved.Resolution.Others, 1, "further resolutions")
}

func TestPageSaysThatAcknowledgingEndsAConflictingResolution(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	record := f.newIncident(decision.ConfirmationCompleted)
	record.Resolution = &decision.Resolution{
		By: "first@North", At: time.Now(), Note: "found closed", Switched: 0b010,
		Next: &decision.Resolution{By: "second@South", At: time.Now(), Note: "found open", Failed: 0b010},
	}
	f.saveRecord(record)
	f.page.Click("[data-alarm=conflicting_resolution] .acknowledge")
	f.page.WaitForText("#confirmation", "This closes the alarm")
	require.NotContains(t, f.readText("#confirmation"), "stays listed")
	require.Contains(t, f.readText("#confirmation"), "leaves this list")
	require.Zero(t, f.countElements(".resolve"), "buttons for a resolution that the centre would refuse")
	f.page.Click("#confirm")
	f.page.WaitUntil(`document.getElementById("alarms").textContent === "None."`)
}

func TestPageNamesNoMissingVoteBeforeARelayCanHaveReportedIt(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.setAnswerCall(func(_ *feed.Call, reply *feed.Reply) *feed.Reply {
		if reply.IsLive {
			reply.MissingVotes = []fleet.StationID{7, 9}
		}
		return reply
	})
	f.reviewAction()
	f.page.Click("#confirm")
	f.page.WaitForText("#detail", "Pendingclose tie")
	// The age is set in each response, so that the test does not depend on the machine's speed.
	setAge := func(age time.Duration, action string) {
		f.interceptRequests("GET /v1/decisions/", func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			editResponse(func(body *map[string]any) {
				(*body)["created_at"], (*body)["action"] = time.Now().Add(-age), action
				(*body)["member_states"] = []client.MemberState{{Station: formatStationName(7)}, {Station: formatStationName(9)}}
			})(writer, request, next)
		})
		f.page.WaitForText("#detail h2", action)
	}
	setAge(0, "new")
	require.Equal(t, []string{"Collecting the votes", "not reported"}, []string{f.readText("#cause"), f.readText("[data-member] td:nth-child(2)")})
	setAge(time.Minute, "old")
	require.Equal(t, []string{"Waiting for the vote of Station <7>, Station <9>", "not received yet"}, []string{f.readText("#cause"), f.readText("[data-member] td:nth-child(2)")})
}

func TestPageSaysThatARefusedRequestCanStillSwitch(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	refused := decision.Record{
		Spec: newPairSpec("close tie", time.Now()), Durable: protocol.Durable{Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Reason: decision.ReasonRefused,
	}
	f.interceptRequests("/action", replaceResponse(http.StatusOK, fmt.Sprintf(`{"may_switch":true,"attempt":%q,"cancellations":[{"id":"c1"}]}`, refused.Spec.ID)))
	f.saveRecord(&refused)
	f.page.Click("#history-list .entry")
	f.page.WaitForText("#detail", "a repeat of this request can still switch")
	require.Contains(t, f.readText("#detail"), "caller, time and reason are not known here")
}
