package centre_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

func (f *pageFixture) savePendingDecision() *decision.Spec {
	record := decision.Record{Spec: decision.Spec{ID: decision.NewID(time.Now(), 1, [6]byte{}), Members: []fleet.StationID{1, 2}, Action: "close tie", Rounds: 50, Deadline: 10 * time.Minute}}
	f.saveRecord(&record)
	return &record.Spec
}

// advanceBrowserClock leaves the timeouts of requests as they are.
func (f *pageFixture) advanceBrowserClock(offset time.Duration) {
	browsertest.Evaluate[bool](f.page, fmt.Sprintf(`Boolean(Date.now = () => new Date().getTime() + %d)`, offset.Milliseconds()))
}

func TestPageMarksItsDataAsOldBeforeARequestTimesOut(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	spec := f.savePendingDecision()
	f.setAnswerCall(func(*feed.Call, *feed.Reply) *feed.Reply {
		return &feed.Reply{Progress: feed.Progress{IsLive: true, MissingVotes: []fleet.StationID{2}}, Entry: feed.NewRecordEntry(&decision.Record{Spec: *spec}, 1)}
	})
	browsertest.Evaluate[bool](f.page, `Boolean(AbortSignal.timeout = () => undefined)`)
	f.page.Click("#pending-list .entry")
	f.page.WaitForText("#detail", "Cancel bythe last member’s answer")

	f.interceptRequests("/v1/", withholdResponse)
	f.page.WaitForText("#connection", "What you see is from")
	f.page.WaitForText("#detail-age", "Not current")
	f.page.WaitForText("#summary", "unknown")
	require.False(t, strings.Contains(f.readText("#detail"), "Cancel"), "an offer to cancel")
	f.page.SaveScreenshot()
}

func TestPageMarksADecisionThatItCannotRefresh(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.savePendingDecision()
	f.page.Click("#pending-list .entry")
	f.interceptRequests("/v1/decisions/", dropRequest)
	f.advanceBrowserClock(time.Minute)
	f.page.WaitForText("#detail-age", "Not current")
	f.interceptor.Store(nil)
	f.page.WaitUntil(`!document.getElementById("detail-age")`)
}

func TestPageInfersNothingFromAPausedList(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	spec := f.savePendingDecision()
	f.page.WaitForText("#pending-list .result", "Pending")
	f.page.Click("#pause")
	browsertest.Evaluate[bool](f.page, `Boolean(import("./page/state.js").then((module) => { window.stateModule = module; }))`)
	f.page.WaitUntil("window.stateModule")
	// The clock advances only within this script, since a poll would correct it.
	result := browsertest.Evaluate[string](f.page, `(() => {
		const readClock = Date.now;
		Date.now = () => readClock() + 3600e3;
		stateModule.renderPage();
		Date.now = readClock;
		return document.querySelector("#pending-list .result").textContent;
	})()`)
	require.Equal(t, "Pending", result, "result after the deadline")
	f.page.WaitForText("#paused", "these lists are from")

	f.completeDecision(spec)
	f.page.Click("#decisions .entry")
	f.page.WaitForText("#decisions .result", "Switched")
	f.page.SaveScreenshot()
}

func TestPageSaysWhenAnAcknowledgementWasNotRecorded(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	record := f.newIncident(decision.ConfirmationUnconfirmed)
	f.saveRecord(record, 2, 3)
	f.page.Click(".acknowledge")
	f.completeDecision(&record.Spec)
	f.page.Click("#confirm")
	f.page.WaitUntil(`document.getElementById("message").textContent`)
	require.Equal(t, "Nothing was recorded: the alarm had already ended.", f.readText("#message"), "message")
}

func TestPagePassesNothingToTheNextToken(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	token, secret, err := access.GenerateToken("second", []access.Scope{access.ScopeObserve, access.ScopeOperate})
	require.NoError(t, err)
	requireEmptyForm := func(name string) {
		t.Helper()
		f.page.WaitForText("#token-name", name)
		require.Equal(t, ",,false,", browsertest.Evaluate[string](f.page,
			`[document.getElementById("group").textContent, document.getElementById("action").value, document.getElementById("confirmation").open, location.hash].join()`), "group, action, dialog and fragment")
	}
	f.reviewAction()
	f.guard.SetTokens([]access.Token{token})
	f.page.WaitUntil(`document.getElementById("token").checkVisibility()`)
	f.page.WaitForText("#sign-in-error", "does not know this token")
	f.setField("#token", secret)
	browsertest.Evaluate[bool](f.page, `!document.getElementById("sign-in").requestSubmit()`)
	requireEmptyForm("second")

	f.reviewAction()
	f.guard.SetTokens([]access.Token{token, access.NewDefaultToken(testToken)})
	browsertest.Evaluate[string](f.page, fmt.Sprintf(`location.hash = "token=%s"`, testToken))
	requireEmptyForm("default")
}

func TestPageTakesAStaleReportForNoContact(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.interceptRequests("/v1/stations", func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		response := httptest.NewRecorder()
		next.ServeHTTP(response, request)
		_, _ = io.WriteString(writer, strings.Replace(response.Body.String(), `"ready":true`, `"ready":false,"stale":true`, 1))
	})
	f.page.WaitForText("#summary", "1,999 of 2,000 stations in contact")
	require.Equal(t, "unknown", getDotClass(f.page, 1), "colour")
	f.page.TypeText("#find", formatStationName(1)+"\r")
	f.page.WaitForText("#station", "Statewithout a current report")
}
