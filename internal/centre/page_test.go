package centre_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

// openPage has every station report, so that none is silent, and signs in.
func (s *scriptedFleet) openPage(t testing.TB, viewport browsertest.Viewport) *browsertest.Page {
	var reports []centre.ReceivedReport
	for id := range fleet.StationID(stationCount) {
		reports = append(reports, s.newReport(id+1))
	}
	s.saveReports(reports...)
	// Only a report with a receipt shows that the centre has the station's history.
	stations := s.db.ListStations()
	for _, report := range reports {
		report.Receipt = stations[report.From].Receipt
	}
	s.saveReports(reports...)
	go func() {
		for ticker := time.Tick(5 * time.Second); t.Context().Err() == nil; <-ticker {
			for _, report := range reports {
				s.centre.HandleEvent(newReportEvent(report))
			}
		}
	}()
	page := browsertest.Open(t, s.server.URL+"/#token="+testToken, viewport)
	page.WaitForText("#summary", "2,000 of 2,000 stations")
	return page
}

func getDotClass(page *browsertest.Page, station fleet.StationID) string {
	return browsertest.Evaluate[string](page, fmt.Sprintf(`document.querySelector('[data-station=%q]').classList[1]`, formatStationName(station)))
}

func TestPageShowsTheCausesInALargeFleet(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, viewport := range []browsertest.Viewport{browsertest.Desktop, browsertest.Phone} {
		t.Run(viewport.Name, func(t *testing.T) {
			s, now := startScriptedFleet(t), time.Now()
			waiting := decision.Record{Spec: s.newRecord(now.Add(-10 * time.Minute)).Spec}
			waiting.Spec.Deadline, waiting.Spec.Test = time.Hour, true
			s.saveRecord(&waiting)
			for index := range 100 {
				s.saveRecord(new(s.newRecord(now.Add(time.Duration(index-200) * time.Second))))
			}
			unconfirmed, vetoed := s.newRecord(now.Add(-50*time.Second)), decision.Record{Spec: s.newRecord(now.Add(-40 * time.Second)).Spec}
			unconfirmed.Confirmation, unconfirmed.Switched = decision.ConfirmationUnconfirmed, protocol.AllMembers(len(unconfirmed.Spec.Members))&^0b10
			lost := unconfirmed.Spec.Members[1]
			s.saveRecord(&unconfirmed, lost)
			vetoed.Outcome, vetoed.Group, vetoed.Reason, vetoed.HeldUpBy, vetoed.Note = protocol.OutcomeNoGo, protocol.GroupAllNoGo, decision.ReasonVetoed, 0b100, "<i>crew</i>"
			s.saveRecord(&vetoed)

			page := s.openPage(t, viewport)
			page.WaitForText("#pending-list", "PendingTest"+waiting.Spec.Action)
			page.WaitForText("#history-list", fmt.Sprintf("NO vote at %s: “<i>crew</i>”", formatStationName(vetoed.Spec.Members[2])))
			require.Equal(t, []string{"blocker", "good", "bad"}, []string{getDotClass(page, vetoed.Spec.Members[2]), getDotClass(page, vetoed.Spec.Members[3]), getDotClass(page, lost)}, "colours")
			page.WaitForText("#map .labels", formatStationName(lost))
			listed, err := s.client.List(t.Context(), client.ListRequest{NewestFirst: true, Limit: 15})
			require.NoError(t, err)
			shownIDs := browsertest.Evaluate[[]string](page, `[...document.querySelectorAll("#history-list li")].map(e => e.dataset.decision)`)
			for index, d := range listed.Decisions {
				require.Equal(t, d.ID, shownIDs[index], "listed decision")
			}

			page.Click("[data-alarm=unconfirmed] .entry")
			page.WaitForText(fmt.Sprintf("[data-member=%q]", formatStationName(lost)), "no report")
			page.RequireNoOverflow()
			page.SaveScreenshot()
			page.Click(".acknowledge")
			page.Click("#confirm")
			page.WaitForText("#summary", "0 open alarms")

			page.Click(fmt.Sprintf("[data-member=%q] .link", formatStationName(lost)))
			page.Click("#station-decisions")
			listed, err = s.client.List(t.Context(), client.ListRequest{Filter: client.Filter{Member: formatStationName(lost)}})
			require.NoError(t, err)
			page.WaitUntil(fmt.Sprintf(`document.querySelectorAll("#decisions li").length === %d`, len(listed.Decisions)))
			page.RunSteps(chromedp.Focus(chromedp.CSS("#history-list .entry")))
			s.saveRecord(&decision.Record{Spec: decision.Spec{ID: decision.NewID(time.Now(), lost, [6]byte{}), Members: []fleet.StationID{lost, stationCount}, Action: "new", Rounds: 50, Deadline: time.Hour}})
			page.WaitForText("#pending-list", "new")
			require.Equal(t, "entry", browsertest.Evaluate[string](page, `document.activeElement.className`), "focus after a refresh")
		})
	}
}

func TestPageOpensOnceAndCancels(t *testing.T) {
	testutil.SkipIfShort(t)
	s := startScriptedFleet(t)
	page := s.openPage(t, browsertest.Phone)
	page.TypeText("#member", strings.ToLower(formatStationName(7))+", "+formatStationName(9)+"\r")
	page.TypeText("#action", "open <b>7</b>\r")
	page.WaitForText("#confirmation", "open <b>7</b>")
	require.Zero(t, s.countOpened(), "decisions opened before the confirmation")
	page.RequireNoOverflow()

	s.setAnswerCall(func(*feed.Call, *feed.Reply) *feed.Reply { return &feed.Reply{} })
	confirmedAt := time.Now()
	page.Click("#confirm")
	page.WaitForText("#confirmation", "Confirming again is safe")
	s.setAnswerCall(nil)
	page.Click("#back")
	page.TypeText("#member", formatStationName(11))
	page.Click("#review")
	page.Click("#confirm")
	page.WaitForText("#confirmation", "Repeat that request unchanged")
	page.Click("#back")
	page.Click("#group li:last-child button")
	page.Click("#review")
	page.WaitUntil(`document.getElementById("confirmation").open`)
	browsertest.Evaluate[bool](page, `[1, 2].map(() => document.getElementById("confirm").click()).length > 0`)
	page.WaitForText("#detail", "Pendingopen <b>7</b>")
	require.Equal(t, 1, s.countOpened(), "decisions opened")

	page.WaitUntil(`[...document.querySelectorAll("[data-member] td:nth-child(2)")].map(e => e.textContent).join() === "yes,yes"`)
	require.Zero(t, browsertest.Evaluate[string](page, `document.getElementById("group").textContent`), "group of the next action")

	page.Click("#cancel")
	const shownSeconds = `Number(document.getElementById("confirmation").textContent.match(/\(in (\d+) s\)/)?.[1])`
	page.WaitUntil(shownSeconds + " > 0")
	require.True(t, browsertest.Evaluate[int](page, shownSeconds) <= 3000, "the countdown starts at 3000 s or less")
	page.WaitUntil(shownSeconds + " < 3000")
	shownTime := time.Second * time.Duration(browsertest.Evaluate[int](page, shownSeconds))
	if elapsed := 50*time.Minute - shownTime; elapsed > time.Since(confirmedAt)+2*time.Second {
		t.Errorf("the page shows commit_at in %v, expected 50m0s less the %v since the confirmation", shownTime, time.Since(confirmedAt))
	}
	page.RunSteps(chromedp.KeyEvent("crew on site\r"))
	page.WaitForText("#cause", "Cancelled at Station <7> by default@North: “crew on site”")
	require.Equal(t, "detail", browsertest.Evaluate[string](page, `document.activeElement.id`), "focus")

	s.server.Close()
	page.WaitForText("#connection", "The centre does not answer. What you see is from")
	page.SaveScreenshot()
}

func TestPageFetchesTheVotesOfANoGo(t *testing.T) {
	testutil.SkipIfShort(t)
	s := startScriptedFleet(t)
	record := decision.Record{
		Spec:    decision.Spec{ID: decision.NewID(time.Now(), 1, [6]byte{}), Members: []fleet.StationID{1, 2, 3, 4}, Action: "open 7", Rounds: 50, Deadline: time.Hour},
		Durable: protocol.Durable{Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Reason: decision.ReasonVetoed, HeldUpBy: 0b0001, Finished: true,
	}
	newReport := func(member fleet.StationID, vote protocol.Vote) centre.ReceivedReport {
		own := record
		own.Vote = vote
		return s.newReport(member, feed.NewRecordEntry(&own, member))
	}
	s.saveReports(newReport(1, protocol.VoteNo))
	// Stations 2 and 3 send their queued entries only when asked, and station 4 is down.
	queued := map[fleet.StationID]centre.ReceivedReport{2: newReport(2, protocol.VoteYes), 3: newReport(3, protocol.VoteNone)}
	s.setQueuedReports(queued)
	page := s.openPage(t, browsertest.Phone)
	page.Click("#history-list .entry")
	page.WaitUntil(`[...document.querySelectorAll("[data-member] td:nth-child(2)")].map(e => e.textContent).join() === "no,yes,did not vote,not reported"`)
	page.RequireNoOverflow()
}

func TestPageShowsMissingVotesBesideUnreachableMembers(t *testing.T) {
	testutil.SkipIfShort(t)
	s := startScriptedFleet(t)
	s.setAnswerCall(func(_ *feed.Call, reply *feed.Reply) *feed.Reply {
		if reply.IsLive {
			reply.MissingVotes, reply.Unreachable = []fleet.StationID{7, 9}, []fleet.StationID{9}
		}
		return reply
	})
	page := s.openPage(t, browsertest.Phone)
	page.TypeText("#member", formatStationName(7)+", "+formatStationName(9))
	page.TypeText("#action", "open 7\r")
	page.Click("#confirm")
	page.WaitForText("#cause", "Waiting for the vote of Station <7>, Station <9>")
	page.WaitForText("#detail", "No contact withStation <9>")
}

func TestPageWarnsOfADecisionThatCannotBeCancelled(t *testing.T) {
	testutil.SkipIfShort(t)
	s := startScriptedFleet(t)
	s.setAnswerCall(func(_ *feed.Call, reply *feed.Reply) *feed.Reply {
		reply.Plans.Chosen.CommitAt = decision.MinCommitAt
		return reply
	})
	page := s.openPage(t, browsertest.Phone)
	page.TypeText("#member", formatStationName(7)+", "+formatStationName(9)+"\r")
	page.TypeText("#action", "open 7\r")
	page.WaitForText("#confirmation", "Cannot be cancelled")
	page.RequireNoOverflow()
}

func TestPageWarnsOfANearlyFullDisk(t *testing.T) {
	testutil.SkipIfShort(t)
	s := startScriptedFleet(t)
	page := s.openPage(t, browsertest.Desktop)
	s.disk.isFull.Store(true)
	page.WaitForText("#connection", "the disk is nearly full")
	s.disk.isFull.Store(false)
	page.WaitUntil(`document.getElementById("connection").hidden`)
}

func TestPageNeedsATokenAndHidesWhatItMayNotDo(t *testing.T) {
	testutil.SkipIfShort(t)
	s := startScriptedFleet(t)
	token, secret, err := access.GenerateToken("auditor", []access.Scope{access.ScopeObserve})
	require.NoError(t, err)
	s.guard.SetTokens([]access.Token{token})
	page := browsertest.Open(t, s.server.URL, browsertest.Desktop)
	page.TypeText("#token", "wrong\r")
	page.WaitForText("#sign-in-error", "does not know this token")
	require.Zero(t, browsertest.Evaluate[int](page, `document.querySelectorAll("[data-station]").length`), "stations shown without a token")
	page.TypeText("#token", secret+"\r")
	page.WaitForText("#token-name", "auditor")
	require.True(t, browsertest.Evaluate[bool](page, `document.getElementById("open-section").hidden`), "absence of the form")
	s.guard.SetTokens(nil)
	page.WaitUntil(`document.getElementById("main").hidden`)
}

func TestPageReviewsTheTypedRequest(t *testing.T) {
	testutil.SkipIfShort(t)
	s := startScriptedFleet(t)
	calls := make(chan *feed.Call, 16)
	s.setAnswerCall(func(call *feed.Call, reply *feed.Reply) *feed.Reply {
		plan := &reply.Plans.Chosen
		plan.ExpectedWait, plan.ExpectedExposure, plan.Unreachable = 62500*time.Millisecond, 900*time.Millisecond, call.Members[2:]
		calls <- call
		return reply
	})
	page := s.openPage(t, browsertest.Desktop)
	page.TypeText("#member", formatStationName(7)+", "+formatStationName(9))
	page.TypeText("#action", "  \r")
	page.WaitForText("#message", "Enter the action")
	page.RunSteps(chromedp.KeyEvent(kb.Escape))
	page.WaitUntil(`!document.getElementById("message").textContent`)

	browsertest.Evaluate[string](page, `document.getElementById("cancel-time").value = 20; document.getElementById("priority").value = "urgent"`)
	browsertest.Evaluate[string](page, `document.getElementById("max-skew").value = "1.5"`)
	page.TypeText("#action", "open 7\r")
	for _, text := range []string{"Expected wait62.5 s", "about 0.9 s", "99.7% if", "up to 1.5 s apart"} {
		page.WaitForText("#confirmation", text)
	}
	request := (<-calls).Request
	require.Equal(t, []any{decision.TimingEarliest, 20 * time.Second, decision.PriorityUrgent}, []any{request.Timing, *request.CancelTime, request.Priority}, "request")
	require.Equal(t, 1500*time.Millisecond, request.MaxSkew)
	page.RunSteps(chromedp.KeyEvent(kb.Escape))
	page.WaitUntil(`!document.getElementById("confirmation").open`)

	page.TypeText("#member", formatStationName(11))
	page.Click("#review")
	page.WaitForText("#confirmation", "NO-GO unless this changes in time: Station <11> is unreachable")
	page.SaveScreenshot()
}

func TestPageAcknowledgesWhatItShowedAndResolves(t *testing.T) {
	testutil.SkipIfShort(t)
	s := startScriptedFleet(t)
	record := s.newIncident(decision.ConfirmationUnconfirmed)
	s.saveRecord(record, 2, 3)
	page := s.openPage(t, browsertest.Phone)
	page.WaitForText("[data-alarm=unconfirmed]", "have the equipment checked")
	page.Click(".acknowledge")
	record.Confirmation, record.Failed = decision.ConfirmationFailed, 0b010
	s.saveRecord(record, 2, 3)
	_, err := s.client.AcknowledgeAlarms(t.Context(), record.Spec.ID.String(), 1)
	require.NoError(t, err)
	page.Click("#confirm")
	page.WaitForText("#confirmation", "alarm 2 (failed) was raised")
	page.Click("#back")

	page.Click("[data-alarm=failed] .resolve")
	page.TypeText("#note", "crew checked\r")
	page.WaitUntil(`document.activeElement.dataset.position === "Station <3>"`)
	page.RunSteps(chromedp.KeyEvent("S"))
	page.RequireNoOverflow()
	page.Click("#confirm")
	page.WaitForText(`[data-member="Station <3>"]`, "no reportmanual: switched")
	page.WaitForText("#summary", "0 open alarms")
	page.WaitForText("[data-past-alarm=failed]", "resolved by default@North: “crew checked”")
	page.WaitForText("[data-past-alarm=unconfirmed]", "· ended")
	page.RequireNoOverflow()
	page.SaveScreenshot()
}

func TestPageResolvesAnAcknowledgedIncident(t *testing.T) {
	testutil.SkipIfShort(t)
	s := startScriptedFleet(t)
	s.saveRecord(s.newIncident(decision.ConfirmationUnconfirmed), 2, 3)
	page := s.openPage(t, browsertest.Desktop)
	page.Click(".acknowledge")
	page.Click("#confirm")
	page.WaitForText("#summary", "0 open alarms")

	page.Click("[data-past-alarm=unconfirmed] .entry")
	page.Click("#detail .resolve")
	page.WaitForText("#confirmation", "Resolve this incident?")
	browsertest.Evaluate[[]string](page, `[...document.querySelectorAll("[data-position]")].map(e => e.value = "switched")`)
	page.TypeText("#note", "crew checked\r")
	page.WaitForText("#detail", "by default@North: “crew checked”")
	page.WaitUntil(`!document.querySelector("#detail .resolve")`)
}
