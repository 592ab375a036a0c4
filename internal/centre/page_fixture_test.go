package centre_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

// interceptor serves a request in place of the centre, which is next.
type interceptor func(writer http.ResponseWriter, request *http.Request, next http.Handler)

// pageFixture is a page that reaches a scriptedFleet through a proxy. Its decisions have the IDs that their keys imply.
type pageFixture struct {
	*scriptedFleet
	page        *browsertest.Page
	interceptor atomic.Pointer[interceptor]
	// lastRequest and lastSpec are those of the last open call.
	lastRequest atomic.Pointer[decision.Request]
	lastSpec    atomic.Pointer[decision.Spec]
}

func startPageFixture(t *testing.T, viewport browsertest.Viewport) *pageFixture {
	testutil.SkipIfShort(t)
	f := &pageFixture{scriptedFleet: startScriptedFleet(t)}
	f.setAnswerCall(func(call *feed.Call, reply *feed.Reply) *feed.Reply {
		if call.Operation == feed.OperationPlan {
			reply.Plans.Chosen.Deadline, reply.Plans.Chosen.CommitAt = 10*time.Minute, 9*time.Minute
		}
		if key := call.Request.IdempotencyKey; call.Operation == feed.OperationOpen {
			spec := f.openedByKey[key]
			spec.ID, spec.KeyScope = decision.NewID(spec.ID.CreatedAt(), spec.ID.Initiator(), decision.DeriveIDSuffix(key, [6]byte{})), decision.KeyScopeCentres
			reply.Entry = feed.NewRecordEntry(&decision.Record{Spec: *spec}, spec.ID.Initiator())
			f.lastRequest.Store(&call.Request)
			f.lastSpec.Store(new(*spec))
		}
		return reply
	})
	direct := f.server
	t.Cleanup(direct.Close)
	f.server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept := f.interceptor.Load(); intercept != nil {
			(*intercept)(writer, request, direct.Config.Handler)
		} else {
			direct.Config.Handler.ServeHTTP(writer, request)
		}
	}))
	f.page = f.openPage(t, viewport)
	return f
}

// isSearchForOrders reports whether request is the search for other orders that precedes an opening.
func isSearchForOrders(request *http.Request) bool {
	return request.URL.Path == "/v1/decisions" && request.URL.Query().Has("action")
}

// interceptRequests replaces the interceptor. It applies to the other requests whose method, space and path contain pattern.
func (f *pageFixture) interceptRequests(pattern string, intercept interceptor) {
	f.interceptor.Store(new(interceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.Contains(request.Method+" "+request.URL.Path, pattern) && !isSearchForOrders(request) {
			// An interceptor may edit the body.
			request.Header.Del("Accept-Encoding")
			intercept(writer, request, next)
		} else {
			next.ServeHTTP(writer, request)
		}
	})))
}

// replaceResponse lets the request take effect.
func replaceResponse(status int, body string) interceptor {
	return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		next.ServeHTTP(httptest.NewRecorder(), request)
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}
}

func dropRequest(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
	writer.WriteHeader(http.StatusBadGateway)
}

// withholdResponse lets the request take effect, and answers nothing until the browser gives up.
func withholdResponse(_ http.ResponseWriter, request *http.Request, next http.Handler) {
	next.ServeHTTP(httptest.NewRecorder(), request)
	<-request.Context().Done()
}

func (f *pageFixture) setField(selector, value string) {
	browsertest.Evaluate[string](f.page, fmt.Sprintf("document.querySelector(%q).value = %q", selector, value))
}

func (f *pageFixture) readText(selector string) string {
	return browsertest.Evaluate[string](f.page, fmt.Sprintf(`document.querySelector(%q)?.textContent ?? ""`, selector))
}

func (f *pageFixture) reviewAction() {
	f.setField("#member", formatStationName(7)+", "+formatStationName(9))
	f.setField("#action", "close tie")
	f.page.Click("#review")
	f.page.WaitUntil(`document.getElementById("confirmation").open`)
}

func (f *pageFixture) reloadPage() {
	f.page.RunSteps(chromedp.Reload())
	f.page.WaitForText("#summary", "in contact")
}

func (f *pageFixture) completeDecision(spec *decision.Spec) {
	record := f.newRecord(time.Now())
	record.Spec = *spec
	f.saveRecord(&record)
}

// saveMemberRecord has only member report record.
func (f *pageFixture) saveMemberRecord(record *decision.Record, member fleet.StationID) {
	f.saveReports(f.newReport(member, feed.NewRecordEntry(record, member)))
}
