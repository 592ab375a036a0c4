package centre_test

import (
	"net/http"
	"testing"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

func TestPageShowsAlarmsWhileADamagedTableFailsItsLists(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	alarms := `{"counts": {"failed": 1}, "alarms": [{"type": "failed", "stations": [], "decision": {"id": "0damaged", "outcome": "unknown"}}]}`
	f.interceptRequests("/v1/", func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch request.URL.Path {
		case "/v1/alarms":
			replaceResponse(http.StatusOK, alarms)(writer, request, next)
		case "/v1/alarms/history", "/v1/decisions":
			replaceResponse(http.StatusInternalServerError, `{"code": "internal", "message": "checksum mismatch"}`)(writer, request, next)
		default:
			next.ServeHTTP(writer, request)
		}
	})
	f.reloadPage()
	f.page.WaitForText("[data-alarm=failed]", "decision 0damaged cannot be read")
	f.page.WaitForText("body", "The centre has a fault")
}

func TestPageResolvesAnAbstainedMemberAsNotSwitched(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.saveRecord(&decision.Record{
		Spec: f.newIncident("").Spec, Durable: protocol.Durable{Vote: protocol.VoteYes, Outcome: protocol.OutcomeAbstained}, Group: protocol.GroupUncertain,
	})
	f.page.Click("#alarms .resolve")
	f.page.WaitForText("#confirmation", "choose what was found")
	browsertest.Evaluate[[]string](f.page, `[...document.querySelectorAll("[data-position]")].map(e => e.value = "failed")`)
	f.page.TypeText("#note", "found open\r")
	f.page.WaitForText("#detail", "by default@North: “found open”")
}

func TestPageRecognisesARetypedAction(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.interceptRequests("POST /v1/decisions", withholdResponse)
	f.reviewAction()
	f.page.Click("#confirm")
	testutil.WaitUntil(t, "the request has reached a member", func() bool { return f.countOpened() == 1 })
	f.interceptor.Store(nil)
	f.reloadPage()
	f.page.WaitForText("[data-request=opened]", "close tie")
	f.reviewAction()
	f.page.Click("#back")
	f.setField("#action", "Close  TIE")
	f.page.Click("#review")
	f.page.WaitForText("#confirmation", "TIE")
	f.page.WaitForText("#confirmation", "An earlier request has already opened this action")
}
