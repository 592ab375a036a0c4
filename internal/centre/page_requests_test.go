package centre_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

func TestPageKeepsAWaitingRequestAcrossAReload(t *testing.T) {
	f := startPageFixture(t, browsertest.Phone)
	f.interceptRequests("POST /v1/decisions", withholdResponse)
	f.reviewAction()
	f.page.Click("#confirm")
	testutil.WaitUntil(t, "the request has reached a member", func() bool { return f.countOpened() == 1 })
	f.interceptor.Store(nil)
	f.reloadPage()
	f.page.WaitForText("[data-request=opened]", "Pendingclose tie")

	f.completeDecision(f.lastSpec.Load())
	f.reviewAction()
	f.page.WaitForText("#confirmation", "An earlier request has already opened this action:Switched")
	f.page.Click("#confirm")
	f.page.WaitUntil(`document.activeElement.id === "open-again"`)
	require.Equal(t, 1, f.countOpened(), "decisions after a second confirmation")
	f.page.RequireNoOverflow()
	f.page.SaveScreenshot()

	f.page.Click("#open-again")
	f.page.Click("#confirm")
	f.page.WaitForText("#detail", "Pendingclose tie")
	require.Equal(t, 2, f.countOpened(), "decisions after a deliberate second use")
	f.page.WaitUntil(`document.getElementById("request-section").hidden`)
}

func TestPageDeletesARequestOnceItHasShownTheEnd(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.interceptRequests("POST /v1/decisions", replaceResponse(http.StatusBadGateway, ""))
	f.reviewAction()
	f.page.Click("#confirm")
	f.page.WaitForText("#confirmation", "The decision may be open")
	f.page.Click("#back")
	f.interceptor.Store(nil)
	f.completeDecision(f.lastSpec.Load())
	f.page.WaitForText("#history-list", "Switched")
	f.page.Click("#history-list .entry")
	f.page.WaitUntil(`localStorage.length === 0`)

	f.reviewAction()
	f.page.Click("#confirm")
	f.page.WaitForText("#message", "“close tie”")
	require.Equal(t, 2, f.countOpened(), "decisions after a later use of the text")
}

func TestPageKeepsTheWarningOfAnOpenDialogWhenTheEarlierDecisionEnds(t *testing.T) {
	for name, script := range map[string]string{"same tab": "true", "deleted by another tab": "!localStorage.clear()"} {
		t.Run(name, func(t *testing.T) {
			f := startPageFixture(t, browsertest.Desktop)
			f.reviewAction()
			f.page.Click("#confirm")
			f.page.WaitForText("#detail", "Pendingclose tie")
			f.reviewAction()
			f.page.WaitForText("#confirmation", "An earlier request has already opened this action:Pending")
			// The first decision has then been displayed for longer than minDisplayMs.
			browsertest.Evaluate[bool](f.page, `Boolean(performance.now = () => 1e9) && `+script)
			f.completeDecision(f.lastSpec.Load())
			f.page.WaitForText("#detail", "Switched")
			f.page.WaitForText("#confirmation", "An earlier request has already opened this action:Switched")
			f.page.Click("#confirm")
			f.page.WaitUntil(`document.activeElement.id === "open-again"`)
			require.Equal(t, 1, f.countOpened(), "decisions")
		})
	}
}

func TestPageKeepsARequestThatIsAnsweredJustBeforeAReload(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.interceptRequests("POST /v1/decisions", replaceResponse(http.StatusBadGateway, ""))
	f.reviewAction()
	f.page.Click("#confirm")
	f.page.WaitForText("#confirmation", "The decision may be open")
	f.interceptor.Store(nil)
	f.completeDecision(f.lastSpec.Load())
	// No time passes between the answer and the reload.
	browsertest.Evaluate[bool](f.page, `Boolean(performance.now = () => 0)`)
	f.page.Click("#confirm")
	f.page.WaitForText("#detail", "Switched")
	f.reloadPage()
	require.Equal(t, 1, browsertest.Evaluate[int](f.page, "localStorage.length"), "saved requests")
	f.page.WaitForText("[data-request=opened]", "Switchedclose tie")
}

func TestPageRepeatsAnUnansweredRequestAfterAReload(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.setField("#execution", "fixed")
	f.reviewAction()
	// The lookup by key fails too, so the page cannot learn of the decision.
	f.interceptRequests("/v1/decision", replaceResponse(http.StatusBadGateway, ""))
	f.page.Click("#confirm")
	f.page.WaitForText("#confirmation", "The decision may be open")
	f.interceptRequests("/v1/decision-by-key", dropRequest)
	f.reloadPage()
	f.page.WaitForText("[data-request=unanswered]", "close tie")
	f.page.SaveScreenshot()

	f.setField("#execution", "earliest")
	f.reviewAction()
	f.page.Click("#confirm")
	f.page.WaitForText("#confirmation", "Repeat that request unchanged")
	f.page.Click("#back")
	f.page.Click(".repeat")
	f.page.Click("#confirm")
	// Without the lookup, the page cannot tell the request's own decision from another order.
	f.page.WaitForText("#confirmation", "This order is in progress")
	f.page.Click("#related")
	f.page.Click("#confirm")
	f.page.WaitForText("#message", "Nothing new was opened")
	require.Equal(t, 1, f.countOpened(), "decisions")
}

func TestPageOpensAfterALostRequestIsDismissed(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.interceptRequests("POST /v1/decisions", dropRequest)
	f.reviewAction()
	f.page.Click("#confirm")
	f.page.WaitForText("#confirmation", "The decision may be open")
	f.page.Click("#back")
	f.interceptor.Store(nil)
	f.page.Click(".dismiss")
	f.page.WaitForText("#confirmation", "This cancels nothing")
	f.page.Click("#confirm")
	f.setField("#risk", "1")
	f.reviewAction()
	f.page.Click("#confirm")
	f.page.WaitForText("#message", "Opened “close tie”")
}

func TestPageTakesNoResponseOfAProxyForARefusal(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.reviewAction()
	for _, response := range []struct {
		status int
		body   string
	}{
		{http.StatusGatewayTimeout, `{"message":"The upstream server is timing out"}`},
		{http.StatusBadGateway, `{"code":502,"message":"bad gateway"}`},
		{http.StatusGatewayTimeout, `{"code":"unavailable","message":"no upstream"}`},
		{http.StatusServiceUnavailable, `null`},
		{http.StatusOK, `{"decisions":[]}`},
	} {
		f.interceptRequests("POST /v1/decisions", replaceResponse(response.status, response.body))
		f.page.Click("#confirm")
		f.page.WaitUntil(`document.querySelector("dialog [role=alert]").textContent`)
		require.True(t, strings.Contains(f.readText("dialog [role=alert]"), "The decision may be open"), "the warning after "+response.body)
	}
	f.interceptor.Store(nil)
	f.page.Click("#confirm")
	f.page.WaitForText("#detail", "close tie")
	require.Equal(t, 1, f.countOpened(), "decisions")
}

func TestPageOpensWithTheReviewedRiskAndTimes(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.setField("#execution", "fixed")
	f.setField("#deadline", "600")
	f.setField("#risk", "")
	f.reviewAction()
	reviewed := f.readText("#confirmation")
	f.page.SaveScreenshot()
	f.page.WaitUntil(`document.getElementById("confirmation").textContent.match(/\(in (\d+) s\)/)[1] < 598`)
	sentAfter := time.Now()
	f.page.Click("#confirm")
	f.page.WaitForText("#message", "Opened")

	request := f.lastRequest.Load()
	require.True(t, request.MaxRisk > 0, "the request has a risk")
	require.True(t, strings.Contains(reviewed, "Executesat ") && strings.Contains(reviewed, request.ExecuteAt.Local().Format(time.TimeOnly)), "execute_at is in "+reviewed)
	// The plan's commit_at is 1 minute before its deadline, and the page allows 2 s for the request.
	cancelUntil := request.ExecuteAt.Add(-62 * time.Second)
	require.True(t, strings.Contains(reviewed, cancelUntil.Local().Format(time.TimeOnly)), "the time to cancel is in "+reviewed)
	commitAt := f.lastSpec.Load().ID.CreatedAt().Add(*request.CancelTime)
	require.False(t, commitAt.Before(cancelUntil.Add(-2*time.Millisecond)), "cancel_time reaches the reviewed time")
	require.True(t, sentAfter.Add(*request.CancelTime).Before(request.ExecuteAt.Add(-30*time.Second)), "cancel_time leaves time for the levels")
}

const refusalOfSecondCopy = `{"code":"unavailable","message":"no member answers"}`

// The refusal stands for that of a copy that the browser has sent to the other centre.
func TestPageKeepsTheKeyOfARefusedRequest(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.reviewAction()
	f.interceptRequests("/v1/decision", replaceResponse(http.StatusServiceUnavailable, refusalOfSecondCopy))
	f.page.Click("#confirm")
	f.page.WaitForText("#confirmation [role=alert]", "no member answers")
	// The page finds the decision, and cannot look up whose it is.
	f.page.Click("#confirm")
	f.page.WaitForText("#confirmation [role=alert]", "see the other order")
	f.page.Click("#related")
	f.page.Click("#confirm")
	f.page.WaitForText("#confirmation [role=alert]", "no member answers")
	require.Equal(t, 1, f.countOpened(), "decisions after two confirmations")
	f.interceptRequests("/v1/decision-by-key", dropRequest)
	f.reloadPage()
	require.True(t, browsertest.Evaluate[bool](f.page, `document.getElementById("request-section").hidden`), "the list of requests is hidden")
	f.reviewAction()
	f.page.Click("#related")
	f.page.Click("#confirm")
	f.page.WaitForText("#message", "Nothing new was opened")
	require.Equal(t, 1, f.countOpened(), "decisions")
}

func TestPageListsARefusedRequestThatHasOpenedADecision(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.reviewAction()
	f.interceptRequests("POST /v1/decisions", replaceResponse(http.StatusServiceUnavailable, refusalOfSecondCopy))
	f.page.Click("#confirm")
	f.page.WaitForText("[data-request=opened]", "close tie")
}

func TestPageOpensOtherTermsAfterARefusal(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.reviewAction()
	f.interceptRequests("POST /v1/decisions", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(writer, refusalOfSecondCopy, http.StatusServiceUnavailable)
	})
	f.page.Click("#confirm")
	f.page.WaitForText("#confirmation [role=alert]", "no member answers")
	f.page.Click("#back")
	f.interceptor.Store(nil)
	f.setField("#risk", "1")
	f.reviewAction()
	f.page.Click("#confirm")
	f.page.WaitForText("#message", "Opened “close tie”")
	require.Equal(t, 1, browsertest.Evaluate[int](f.page, "localStorage.length"), "saved requests")
}
