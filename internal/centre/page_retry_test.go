package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

func TestPageShowsEachCancellationBeforeARetryOverridesIt(t *testing.T) {
	f := startPageFixture(t, browsertest.Phone)
	f.reviewAction()
	f.page.Click("#confirm")
	f.page.WaitForText("#detail", "Pendingclose tie")
	first := f.lastSpec.Load().ID
	f.setDownStations(9)
	f.page.Click("#cancel")
	f.page.TypeText("#note", "crew <b>on</b> site\r")
	f.page.WaitForText("#confirmation", "Only Station <7> confirmed")
	f.setDownStations()
	f.page.Click("#confirm")
	f.page.WaitForText("#message", "will not execute")
	f.page.WaitForText("#detail", "Cancelled bydefault@North: “crew <b>on</b> site”")

	f.page.Click("#prepare-retry")
	f.page.WaitForText("#retry", "This retries “close tie”")
	f.page.Click("#review")
	f.page.WaitForText("#confirmation", "This action has been cancelled:default@North: “crew <b>on</b> site”")
	f.page.Click("#confirm")
	f.page.WaitUntil(`document.activeElement.id === "override"`)
	require.Equal(t, 1, f.countOpened(), "decisions without the tick")

	// Another cancellation arrives after the review.
	later, opening := decision.ActionCancellation{ID: decision.CancellationID{3}, Caller: "east", Note: "earth applied", At: time.Now()}, f.answerCall
	f.setAnswerCall(func(call *feed.Call, reply *feed.Reply) *feed.Reply {
		if call.Operation != feed.OperationOpen || len(call.Request.AfterCancellations) == 3 {
			return opening(call, reply)
		}
		delete(f.openedByKey, call.Request.IdempotencyKey)
		return &feed.Reply{Refusal: &decision.Error{Code: decision.CodeConflict, Message: "cancelled", Cancellations: []decision.ActionCancellation{later}}}
	})
	f.page.Click("#override")
	f.page.Click("#confirm")
	f.page.WaitForText("#confirmation", "“earth applied”")
	f.page.RequireNoOverflow()
	f.page.SaveScreenshot()
	f.page.Click("#confirm")
	f.page.WaitUntil(`document.activeElement.id === "override"`)
	require.Equal(t, 1, f.countOpened(), "decisions without a new tick")

	f.page.Click("#override")
	f.page.Click("#confirm")
	f.page.WaitForText("#message", "Opened “close tie”")
	request := f.lastRequest.Load()
	require.Equal(t, []any{first, []decision.CancellationID{{1}, {2}, later.ID}}, []any{request.RetryOf, request.AfterCancellations})
	f.page.WaitUntil(`document.getElementById("retry").hidden && !document.getElementById("action").readOnly`)
}
