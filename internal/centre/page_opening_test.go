package centre_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

// newPairSpec returns a decision of the stations that reviewAction names, as another browser would have opened it.
func newPairSpec(action string, createdAt time.Time) decision.Spec {
	suffix := decision.DeriveIDSuffix(createdAt.String(), [6]byte{})
	return decision.Spec{ID: decision.NewID(createdAt, 7, suffix), Members: []fleet.StationID{7, 9}, Action: action, Rounds: 50, Deadline: 20 * time.Second}
}

func (f *pageFixture) vetoDecision(spec decision.Spec) {
	f.saveRecord(&decision.Record{
		Spec: spec, Durable: protocol.Durable{Vote: protocol.VoteNo, Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Reason: decision.ReasonVetoed, Finished: true,
	})
}

func (f *pageFixture) prepareRetry(id decision.ID) {
	selector := fmt.Sprintf(`[data-decision="%s"] button`, id)
	f.page.WaitForText(selector, "close tie")
	f.page.Click(selector)
	f.page.WaitForText("#prepare-retry", "Retry")
	f.page.Click("#prepare-retry")
}

// requireTickBeforeOpening requires an open review that has warning, or gets it at the confirmation.
func (f *pageFixture) requireTickBeforeOpening(t *testing.T, warning string) {
	f.page.Click("#confirm")
	f.page.WaitForText("#confirmation", warning)
	require.Zero(t, f.countOpened(), "decisions without the tick")
	f.page.RequireNoOverflow()
	require.Equal(t, 1, f.countElements("#related:required:not(:checked)"), "required ticks")
	f.page.Click("#related")
	f.page.Click("#confirm")
	f.page.WaitForText("#message", "Opened “")
}

func TestPageRetriesWithTheTermsOfTheFirstAttempt(t *testing.T) {
	for _, isFixed := range []bool{true, false} {
		t.Run(fmt.Sprint("fixed=", isFixed), func(t *testing.T) {
			f := startPageFixture(t, browsertest.Desktop)
			spec := newPairSpec("close tie", time.Now().Truncate(time.Second))
			spec.Rounds, spec.VoteBy, spec.CommitAt, spec.SettleAt, spec.CloseAt, spec.Deadline = 1000, 8*time.Minute, 2*time.Minute, 9*time.Minute, 599*time.Second, 10*time.Minute
			if !isFixed {
				spec.CutoffSpan = time.Minute
			}
			f.vetoDecision(spec)
			f.prepareRetry(spec.ID)
			f.page.Click("#review")
			f.page.WaitForText("#confirmation", "Retry this switching action?")
			f.page.Click("#confirm")
			f.page.WaitForText("#message", "Opened “close tie”")
			request := f.lastRequest.Load()
			require.InDelta(t, 0.001, request.MaxRisk, 1e-12, "max_risk")
			// A plan puts vote_by as late as it can, so a vote_time that long would not fit again.
			require.Equal(t, time.Second, request.VoteTime, "vote_time")
			require.GreaterOrEqual(t, *request.CancelTime, 2*time.Minute, "cancel_time")
			if isFixed {
				require.WithinDuration(t, spec.ID.CreatedAt().Add(spec.Deadline), request.ExecuteAt, 0, "execute_at")
			} else {
				require.Equal(t, []any{decision.TimingEarliest, spec.Deadline}, []any{request.Timing, request.Deadline})
			}
		})
	}
}

func TestPageNamesACancellationBeforeANewActionWithItsText(t *testing.T) {
	f := startPageFixture(t, browsertest.Phone)
	spec := newPairSpec("close tie", time.Now().Add(-3*time.Hour))
	f.vetoDecision(spec)
	_, err := f.client.Cancel(t.Context(), spec.ID.String(), "crew on site")
	require.NoError(t, err)
	f.prepareRetry(spec.ID)
	f.page.Click("#discard-retry")
	f.page.Click("#review")
	f.page.WaitForText("#confirmation", "“crew on site”")
	f.requireTickBeforeOpening(t, "was cancelled")
}

func TestPageNamesALaterSwitchBeforeARetry(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	vetoed, switched := newPairSpec("close tie", time.Now().Add(-2*time.Minute)), newPairSpec("Close tie", time.Now().Add(-time.Minute))
	f.vetoDecision(vetoed)
	f.completeDecision(&switched)
	f.prepareRetry(vetoed.ID)
	f.page.Click("#review")
	f.page.WaitForText("#confirmation", "Switched")
	f.requireTickBeforeOpening(t, "has switched or may")
}

func TestPageNamesAnOrderThatIsOpenedDuringTheReview(t *testing.T) {
	for name, hasEnded := range map[string]bool{"pending": false, "completed": true} {
		t.Run(name, func(t *testing.T) {
			f := startPageFixture(t, browsertest.Desktop)
			// An order that ended before the review needs no tick.
			f.completeDecision(new(newPairSpec("κλεισε διακοπτησ 3", time.Now().Add(-time.Minute))))
			f.setField("#member", formatStationName(7)+", "+formatStationName(9))
			f.setField("#action", "ΚΛΕΙΣΕ ΔΙΑΚΟΠΤΗΣ 3")
			f.page.Click("#review")
			f.page.WaitForText("#confirmation", "Open this switching action?")
			require.NotContains(t, f.readText("#confirmation"), "Another order")
			if other := newPairSpec("κλεισε διακοπτησ 3", time.Now()); hasEnded {
				f.completeDecision(&other)
			} else {
				f.saveMemberRecord(&decision.Record{Spec: other}, 7)
			}
			f.requireTickBeforeOpening(t, "Another order")
		})
	}
}

func TestPageTakesNoFailedSearchForAnAbsenceOfOtherOrders(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.reviewAction()
	f.interceptor.Store(new(interceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if isSearchForOrders(request) {
			dropRequest(writer, request, next)
		} else {
			next.ServeHTTP(writer, request)
		}
	})))
	f.requireTickBeforeOpening(t, "could not say")
}

// reportAction has each of members report action with that group, in place of its earlier report.
func (f *pageFixture) reportAction(action string, members ...fleet.StationID) {
	template := client.ActionTemplate{Action: action}
	for _, member := range members {
		template.Members = append(template.Members, formatStationName(member))
	}
	for _, member := range members {
		f.setEquipment(member, client.EquipmentReport{Actions: []client.ActionTemplate{template}})
	}
}

func TestPageKeepsATypedGroupThatEqualsAnEarlierOneOfTheCatalogue(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.reportAction("close tie", 7, 9)
	f.reportAction("open bus", 11, 13)
	f.page.TypeText("#action", "close")
	f.page.WaitForText("#suggestions", "close tie")
	f.page.Click("#suggestions button")
	f.page.Click("#review")
	f.page.WaitForText("#confirmation", "Station <7>")
	f.page.Click("#confirm")
	f.page.WaitForText("#message", "Opened “close tie”")

	f.page.TypeText("#member", formatStationName(7)+", "+formatStationName(9)+"\r")
	f.page.TypeText("#action", "open bus")
	f.page.Click("#review")
	f.page.WaitForText("#confirmation", "Actionopen busStationsStation <7>, Station <9>")
	require.Contains(t, f.readText("#confirmation"), "NO-GO unless this changes in time: Station <7> has no such action")
}

func TestPageKeepsTheChosenOneOfTwoGroups(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.reportAction("close tie", 7, 9)
	f.reportAction("close tie", 11, 13)
	f.page.TypeText("#action", "close")
	f.page.WaitForText("#suggestions", "Station <11>")
	f.page.Click("#suggestions li:nth-child(2) button")
	chosen := f.readText("#suggestions li:nth-child(2) .hint")
	f.page.Click("#review")
	f.page.WaitForText("#confirmation", "Stations"+chosen)
}

func TestPageLimitsANoteByItsBytes(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.reviewAction()
	f.page.Click("#confirm")
	f.page.WaitForText("#detail", "Pendingclose tie")
	f.page.Click("#cancel")
	f.page.TypeText("#note", strings.Repeat("ж", 85))
	require.Equal(t, strings.Repeat("ж", decision.MaxNoteBytes/2), browsertest.Evaluate[string](f.page, `document.getElementById("note").value`))
	f.page.Click("#confirm")
	f.page.WaitForText("#message", "will not execute")
}

func TestPageRepeatsTheRefusalOfASecondRetry(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	var requestCount atomic.Int64
	f.interceptRequests("POST /v1/decisions", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(writer, fmt.Sprintf(`{"code":"conflict","message":"another attempt may switch, answer %d"}`, requestCount.Add(1)), http.StatusConflict)
	})
	f.reviewAction()
	for _, expected := range []string{"answer 1", "answer 2"} {
		f.page.Click("#confirm")
		f.page.WaitForText("#confirmation [role=alert]", expected)
	}
	require.NotContains(t, f.readText("body"), "have opened")
}

func TestPageTakesTextAsAnOperatorMeansIt(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.completeDecision(new(newPairSpec("close \u202e21 eit \u200f3 4", time.Now())))
	f.page.WaitForText("#decisions", "close \ufffd21 eit \ufffd3 4")

	f.page.TypeText("#filter-station", "STATION <11>\r")
	f.page.WaitForText("#history-list", "None.")
	require.Empty(t, f.readText("#decisions [role=alert]"), "the filter's error")

	f.page.Click("#test")
	f.reviewAction()
	f.page.Click("#confirm")
	f.page.WaitForText("#message", "Opened “close tie”")
	require.False(t, browsertest.Evaluate[bool](f.page, `document.getElementById("test").checked`), "Test is ticked after the opening")
}
