package centre_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

// markSearchesIncomplete makes each search for orders that has the query parameter return an empty, incomplete list.
func (f *pageFixture) markSearchesIncomplete(parameter string) {
	f.interceptor.Store(new(interceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if isSearchForOrders(request) && request.URL.Query().Has(parameter) {
			writer.Header().Set("Content-Type", "application/json")
			_, _ = io.WriteString(writer, `{"decisions":[],"incomplete":"the history of the centre is incomplete"}`)
		} else {
			next.ServeHTTP(writer, request)
		}
	})))
}

func TestPageTakesNoIncompleteListOfAMemberForAnAbsenceOfOtherOrders(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.markSearchesIncomplete("member")
	f.reviewAction()
	f.requireTickBeforeOpening(t, "could not say")

	f.reloadPage()
	f.markSearchesIncomplete("outcome")
	f.setField("#member", formatStationName(11)+", "+formatStationName(13))
	f.setField("#action", "open bus")
	f.page.Click("#review")
	f.page.WaitUntil(`document.getElementById("confirmation").open`)
	require.Zero(t, f.countElements("#related"), "ticks if only a list of the whole fleet is incomplete")
}

func TestPageSearchesBeforeARepeatIfTheLookupOfItsKeyFails(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.reviewAction()
	f.interceptRequests("POST /v1/decisions", dropRequest)
	f.page.Click("#confirm")
	f.page.WaitForText("#confirmation", "Confirming again is safe")
	f.interceptRequests("/v1/decision-by-key", dropRequest)
	f.completeDecision(new(newPairSpec("close tie", time.Now())))
	f.requireTickBeforeOpening(t, "has switched or may")
}

func TestSearchForAMembersOrdersNeedsOnlyThatMembersReports(t *testing.T) {
	s := startScriptedFleet(t)
	isIncomplete := func(query url.Values) bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.server.URL+"/v1/decisions?"+query.Encode(), nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+testToken)
		response, err := s.server.Client().Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		var page client.Page
		require.NoError(t, json.NewDecoder(response.Body).Decode(&page))
		return page.Incomplete != ""
	}
	search := url.Values{"action": {"close tie"}, "member": {formatStationName(9)}}
	require.NoError(t, s.centre.StartRefill())
	require.True(t, isIncomplete(search), "before the member's refill")
	var receipt feed.Receipt
	sendReport := func(entries ...*feed.Entry) {
		report := s.newReport(9, entries...)
		report.Receipt = receipt
		acknowledgements, _, err := centre.SaveReports(s.db, time.Now(), []centre.ReceivedReport{report})
		require.NoError(t, err)
		receipt = acknowledgements[0].Receipt
	}
	sendReport()
	sendReport()
	require.False(t, isIncomplete(search), "after the member's refill")
	require.True(t, isIncomplete(url.Values{"action": {"close tie"}, "member": {formatStationName(7)}}), "another member")
	require.True(t, isIncomplete(url.Values{"action": {"close tie"}}), "no member")
	require.True(t, isIncomplete(url.Values{"member": {formatStationName(9)}}), "the member's whole history")

	// Only the initiator's report has the spec, and a list omits the decision until it has that.
	s.setDownStations(7, 9)
	s.centre.HandleEvent(newReportEvent(s.newReport(9)))
	entry := feed.NewRecordEntry(&decision.Record{Spec: newPairSpec("close tie", time.Now().Add(-time.Hour))}, 9)
	entry.Spec = nil
	sendReport(entry)
	require.True(t, isIncomplete(search), "a decision of the member lacks its spec")
}
