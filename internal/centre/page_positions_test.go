package centre_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

func selectEquipmentCell(station int) string {
	return fmt.Sprintf(`[data-member="Station <%d>"] td:last-child`, station)
}

func TestPageShowsAndResolvesAConflictingResult(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	record := f.newIncident(decision.ConfirmationCompleted)
	f.saveRecord(record)
	conflicting := feed.NewRecordEntry(record, 2)
	conflicting.Conflicting = 0b010
	f.saveReports(f.newReport(2, conflicting))
	f.page.Click("[data-alarm=conflicting_result] .entry")
	f.page.WaitForText(selectEquipmentCell(1), "switched")
	require.Equal(t, "Conflicting result", f.readText("#detail .result.bad"), "result")
	f.page.WaitForText(selectEquipmentCell(2)+".error", "conflicting")

	f.page.Click("#alarms .resolve")
	f.page.WaitForText("#confirmation", "Conflicting reports: choose what was found")
	f.setField("[data-position]", "failed")
	f.page.TypeText("#note", "found open\r")
	f.page.WaitForText("#cause", "Found not switched at Station <2>")
	f.page.WaitForText("#history-list", "Found not switched")
	require.Zero(t, f.readText(".badge.good"), "green badge")
	f.page.SaveScreenshot()
}

func TestPageShowsEveryResolution(t *testing.T) {
	f := startPageFixture(t, browsertest.Phone)
	record := f.newIncident(decision.ConfirmationCompleted)
	record.Resolution = &decision.Resolution{
		By: "first@North", At: time.Now(), Note: "found closed", Switched: 0b010,
		Next: &decision.Resolution{By: "second@South", At: time.Now(), Note: "found open", Failed: 0b010},
	}
	f.saveRecord(record)
	f.page.Click("#history-list .entry")
	require.Equal(t, "Found not switched", f.readText("#detail .result.bad"), "result")
	f.page.WaitForText("#detail", "by second@South: “found open”")
	f.page.WaitForText(selectEquipmentCell(2)+".error", "manual: switchedmanual: not switched")
	f.page.RequireNoOverflow()
	f.page.SaveScreenshot()
}

func TestPageShowsNoGreenResultForALateSwitch(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	record := f.newIncident(decision.ConfirmationCompleted)
	f.saveRecord(record)
	entry := feed.NewRecordEntry(record, 2)
	entry.Missed = 0b010
	f.saveReports(f.newReport(2, entry))
	f.page.Click("[data-alarm=missed] .entry")
	require.Equal(t, "Missed its time", f.readText("#detail .result.bad"), "result")
	f.page.WaitForText(selectEquipmentCell(2)+".error", "outside the window")

	entry = feed.NewRecordEntry(record, 3)
	entry.TimeUnverified = 0b100
	f.saveReports(f.newReport(3, entry))
	f.page.WaitForText(selectEquipmentCell(3)+".error", "time unverified")
}

func TestPageNamesUnknownPositionsBesideAFailure(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	record := f.newIncident(decision.ConfirmationFailed)
	record.Failed = 0b010
	f.saveRecord(record, 2, 3)
	f.page.Click("[data-alarm=failed] .entry")
	require.Equal(t, "Did not switch at Station <2> · No result from Station <3>", f.readText("#cause"), "cause")
	f.page.WaitForText("[data-alarm=failed]", "Position unknown at Station <3>")
}

func TestPageNeedsProofThatNoAttemptSwitched(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	vetoed := decision.Record{Spec: f.newIncident("").Spec, Durable: protocol.Durable{Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Reason: decision.ReasonVetoed, HeldUpBy: 1}
	f.saveRecord(&vetoed)
	f.setDownStations(1, 2, 3)
	f.page.Click("#history-list .entry")
	f.page.WaitForText(selectEquipmentCell(2), "not")
	require.Equal(t, "not by this attempt", f.readText(selectEquipmentCell(2)), "position while no member answers")
	f.page.WaitForText("#detail", "No answer: another attempt may switch")
	f.setDownStations()
	f.page.WaitForText("#detail", "Nothing has switched")
	require.Equal(t, "not switched", f.readText(selectEquipmentCell(2)), "proven position")

	retry := f.newIncident(decision.ConfirmationCompleted)
	setRetryOf(t, &retry.Spec, &vetoed.Spec)
	f.saveRecord(retry)
	f.reloadPage()
	f.page.Click(fmt.Sprintf(`[data-decision=%q] .entry`, vetoed.Spec.ID))
	f.page.WaitForText("#detail", "Another attempt may switch or have switched")
	f.page.SaveScreenshot()
	f.page.Click("#other-attempt")
	f.page.WaitForText("#detail .result", "Switched")
}

func TestPageResolvesNothingOverANewerResult(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	record := f.newIncident(decision.ConfirmationUnconfirmed)
	f.saveRecord(record, 2, 3)
	f.page.Click("#alarms .resolve")
	f.page.WaitForText("#confirmation", "Resolve this incident?")
	browsertest.Evaluate[[]string](f.page, `[...document.querySelectorAll("[data-position]")].map(e => e.value = "failed")`)
	// The result arrives while the request is in transit, so no check in the page can see it.
	f.interceptRequests("/resolve", func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		f.saveMemberRecord(record, 2)
		next.ServeHTTP(writer, request)
	})
	f.page.TypeText("#note", "found open\r")
	f.page.WaitForText("#confirmation", "Reported as switchedStation <1>, Station <2>")
	f.page.SaveScreenshot()

	f.page.Click("#confirm")
	f.page.WaitForText("#message", "Resolved")
	resolved, err := f.client.Get(t.Context(), record.Spec.ID.String(), 0)
	require.NoError(t, err)
	require.Equal(t, []client.ManualResult{{Station: formatStationName(3), Result: client.ResultFailed}}, resolved.Resolution.ManualResults, "manual results")
}
