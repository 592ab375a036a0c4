package api_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/server/api"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

var updateDocument = flag.Bool("update", false, "rewrite docs/reference/openapi.json")

type rawResponse struct {
	status int
	header http.Header
	body   []byte
}

// sendRaw sends the token and a JSON content type unless headers, as name and value pairs, replace them.
func sendRaw(t *testing.T, station *apitest.Station, method, path, body string, headers ...string) rawResponse {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+station.Address+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+apitest.Token)
	request.Header.Set("Content-Type", "application/json")
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return rawResponse{response.StatusCode, response.Header, content}
}

func TestOpenPassesEveryFieldAndVoteIsReported(t *testing.T) {
	station := apitest.Start(t)
	opened, err := station.Client.Open(t.Context(), client.OpenRequest{
		Members: []string{"east"}, Action: "open 7", Rounds: 50, MaxRisk: 0.02, Test: true, IdempotencyKey: "k",
		Deadline: client.Duration(20 * time.Second), RideThrough: client.Duration(1500 * time.Millisecond),
	})
	require.NoError(t, err)
	station.Update(func(script *apitest.Script) {
		require.Equal(t, []decision.Request{{
			Members: []string{"east"}, Action: "open 7", Rounds: 50, MaxRisk: 0.02, Test: true, IdempotencyKey: "k",
			Deadline: 20 * time.Second, RideThrough: 1500 * time.Millisecond, OpenedBy: "default",
		}}, script.Requests, "requests")
	})
	voted, err := station.Client.Vote(t.Context(), strings.ToUpper(opened.ID), client.VoteNo)
	require.NoError(t, err)
	require.Equal(t, client.Decision{
		ID: opened.ID, Initiator: "north", CreatedAt: opened.CreatedAt, Outcome: client.OutcomePending, Vote: client.VoteNo, OpenedBy: "default",
		Members: []string{"north", "east", "west"}, Action: "open 7", Rounds: 50, SplitBound: 0.02, TotalSplitBound: 0.02, PredictedGo: 0.995, ExecutionMode: client.ExecutionFixed,
		CommitAt: opened.CreatedAt.Add(12 * time.Second), ActionID: "a4t5jvb69f6pmd1r",
		VoteBy: opened.CreatedAt.Add(10 * time.Second), ExecuteAt: opened.CreatedAt.Add(20 * time.Second), ExecuteNotAfter: opened.CreatedAt.Add(22 * time.Second),
	}, voted, "decision")
}

func TestDecisionWithoutRecordHasNoBoundOrTimes(t *testing.T) {
	station := apitest.Start(t)
	id := decision.NewID(time.UnixMilli(1000), 99, [6]byte{})
	station.Store(decision.View{Spec: decision.Spec{ID: id}, Status: decision.StatusExpired})
	actual, err := station.Client.Get(t.Context(), id.String(), 0)
	require.NoError(t, err)
	require.Equal(t, client.Decision{ID: id.String(), Initiator: "#99", CreatedAt: id.CreatedAt(), Outcome: client.OutcomeExpired}, actual, "decision")
}

func TestInvalidRequestsNameTheField(t *testing.T) {
	station := apitest.Start(t)
	decisionPath := "/v1/decisions/" + decision.ID{}.String()
	const open = `{"members":["east"],"action":"a",`
	for _, test := range []struct{ path, body, field, message string }{
		{"/v1/decisions", open + `"max_risc":0.1}`, "max_risc", "unknown field"},
		{"/v1/decisions", open + `"Vote":"no"}`, "Vote", "unknown field"},
		{"/v1/decisions", open + `"vote":"maybe"}`, "vote", `got "maybe"`},
		{"/v1/decisions", open + `"deadline":20}`, "deadline", "got 20"},
		{"/v1/decisions", open + `"deadline":"20"}`, "deadline", "duration"},
		{"/v1/decisions", open + `"max_risk":0}`, "max_risk", "> 0"},
		{"/v1/decisions", open + `"rounds":0}`, "rounds", ">= 1"},
		{"/v1/decisions", open + `"rounds":1e30}`, "", "rounds"},
		{"/v1/decisions", open + `"vote":"no","vote":"yes"}`, "vote", "duplicate"},
		{"/v1/decisions", open + `"test":true,"t\u0065st":false}`, "test", "duplicate"},
		{decisionPath + "/vote", `{"vote":"no","vote":"yes"}`, "vote", "duplicate"},
		{decisionPath + "/result", `{"result":"failed","result":"switched"}`, "result", "duplicate"},
		{decisionPath + "/result", `{"result":"done"}`, "result", "switched"},
		{decisionPath + "/vote", `{"vote":"no"} {"vote":"yes"}`, "", "JSON"},
		{decisionPath + "/cancel", "{\"note\":\"\xff\"}", "note", "UTF-8"},
		{"/v1/decisions", "{\"members\":[\"\xe9\"],\"action\":\"a\"}", "members", "UTF-8"},
		{"/v1/decisions", open + `"idempotency_key":"\ud800"}`, "idempotency_key", "surrogate"},
		{"/v1/decisions", open + `"deadline":"0s"}`, "deadline", "above 0s"},
		{"/v1/decisions", open + `"deadline":"0.1ns"}`, "deadline", "above 0s"},
		{"/v1/plan", `{"members":["east"],"deadline":"0"}`, "deadline", "above 0s"},
		{"/v1/decisions", open + `"vote_time":"0ms"}`, "vote_time", "above 0s"},
		{"/v1/decisions", open + `"execute_at":"0001-01-01T00:00:00Z"}`, "execute_at", "past"},
		{"/v1/decisions", open + `"execute_at":"noon"}`, "execute_at", "date-time"},
		{"/v1/decisions", open + `"idempotency_key":""}`, "idempotency_key", "length"},
		{"/v1/decisions", open + `"retry_of":""}`, "retry_of", "length"},
		{"/v1/decisions", open + `"retry_of":"xyz"}`, "retry_of", "base-32"},
		{"/v1/decisions", open + `"vote":""}`, "vote", "yes"},
		{"/v1/events?role=observer&role=controller", "", "role", "2 times"},
		{"/v1/events?role=", "", "role", "empty"},
		{"/v1/export?member=", "", "member", "empty"},
		{"/v1/export?member=%ff", "", "member", "UTF-8"},
		{"/v1/export?member=100%", "", "", "percent-encode"},
		{"/v1/export?member=east;outcome=go", "", "", "percent-encode"},
		{"/v1/decisions?limit=0", "", "limit", ">= 1"},
		{"/v1/decisions", `{"action":"a"}`, "members", "is required"},
		{"/v1/decisions", `{"members":[1],"action":"a"}`, "members[0]", "string"},
		{"/v1/decisions", `{"members":`, "members", "JSON"},
		{"/v1/decisions", open + `"idempotency_key":"` + strings.Repeat("k", 40_000) + `"}`, "", "32768"},
		{decisionPath + "/vote", `{}`, "vote", "is required"},
		{"/v1/decisions/xyz", "", "id", "24 base-32"},
		{decisionPath + "?wait=61s", "", "wait", "1m0s"},
		{decisionPath + "?wiat=1s", "", "wiat", "unknown"},
		{"/v1/decisions?limit=1001", "", "limit", "1000"},
		{"/v1/decisions?since=yesterday", "", "since", "RFC 3339"},
		{"/v1/decisions?outcome=maybe", "", "outcome", "no_go"},
		{"/v1/export?member=south", "", "member", "south"},
		{"/v1/export?format=xml", "", "format", "csv"},
		{"/v1/events?cursor=abc", "", "cursor", "abc"},
		{"/v1/events?role=admin", "", "role", "controller"},
	} {
		method := http.MethodPost
		if test.body == "" {
			method = http.MethodGet
		}
		response := sendRaw(t, station, method, test.path, test.body)
		var actual client.Error
		require.NoError(t, json.Unmarshal(response.body, &actual))
		if response.status != http.StatusBadRequest || actual.Code != client.CodeInvalid || actual.Field != test.field || !strings.Contains(actual.Message, test.message) {
			t.Errorf("%s %.60s: %d %s, expected field %q and %q", test.path, test.body, response.status, response.body, test.field, test.message)
		}
	}
	response := sendRaw(t, station, http.MethodPost, "/v1/decisions", open+`"test":true}`, "Content-Type", "application/x-www-form-urlencoded")
	if !bytes.Contains(response.body, []byte("must be application/json")) {
		t.Errorf("form content type: %s", response.body)
	}
	station.Update(func(script *apitest.Script) { require.Zero(t, len(script.Requests), "requests at the backend") })
}

func TestErrorsMapToStatuses(t *testing.T) {
	station := apitest.Start(t)
	for _, test := range []struct {
		err              error
		status           int
		retryAfter, body string
	}{
		{&decision.Error{Code: decision.CodeBusy, Message: "m", RetryAfter: 1200 * time.Millisecond}, 429, "2", `{"code":"busy","message":"m","retry_after":"1.2s"}`},
		{&decision.Error{Code: decision.CodeUnavailable, Message: "m"}, 503, "1", `{"code":"unavailable","message":"m"}`},
		{&decision.Error{Code: decision.CodeConflict, Field: "vote", Message: "m"}, 409, "", `{"code":"conflict","message":"m","field":"vote"}`},
		{
			&decision.Error{Code: decision.CodeInfeasible, Message: "m", Nearest: &decision.Plan{Rounds: 4, Deadline: time.Second, PredictedGo: 1, Topology: "area"}}, 422, "",
			`{"code":"infeasible","message":"m","nearest":{"deadline":"1s","vote_by":"0s","commit_at":"0s","rounds":4,"split_bound":0.25,"predicted_go":1,"expected_wait":"0s","expected_exposure":"0s","expected_bytes":0,"topology":"area"}}`,
		},
		{errors.New("m"), 500, "", `{"code":"internal","message":"m"}`},
	} {
		station.Update(func(script *apitest.Script) { script.Err = test.err })
		response := sendRaw(t, station, http.MethodPost, "/v1/decisions", `{"members":["east"],"action":"a"}`)
		require.Equal(t, []any{test.status, test.retryAfter, test.body}, []any{response.status, response.header.Get("Retry-After"), strings.TrimSpace(string(response.body))}, "response")
	}
}

func TestTokenIsRequiredExceptForProbes(t *testing.T) {
	station := apitest.Start(t)
	for _, authorization := range []string{"", "Bearer", "Bearer wrong", "Basic " + apitest.Token, "Bearer " + apitest.Token + "x"} {
		for path, expected := range map[string]int{"/v1/status": 401, "/v1/events": 401, "/metrics": 401, "/healthz": 200, "/readyz": 200, "/openapi.json": 200} {
			require.Equal(t, expected, sendRaw(t, station, http.MethodGet, path, "", "Authorization", authorization).status, path+" with "+authorization)
		}
	}
	if _, err := api.NewServer(api.Config{Backend: station, Hub: station.Hub}); err == nil {
		t.Error("NewServer accepted a nil Guard")
	}
}

func TestGetWaitsForProposalAndOutcome(t *testing.T) {
	station := apitest.Start(t)
	view := apitest.NewView(time.Now(), 1, decision.StatusPending)
	id := view.Spec.ID.String()
	_, err := station.Client.Get(t.Context(), id, 10*time.Millisecond)
	require.Equal(t, client.CodeNotFound, client.GetErrorCode(err), "code after the wait")
	go func() {
		time.Sleep(30 * time.Millisecond)
		station.Store(view, decision.EventProposed)
		time.Sleep(30 * time.Millisecond)
		view.Status, view.Reason, view.HeldUpBy = decision.StatusNoGo, decision.ReasonVetoed, []fleet.StationID{3}
		station.Store(view, decision.EventDecided)
	}()
	actual, err := station.Client.Get(t.Context(), id, client.MaxWait)
	require.NoError(t, err)
	require.Equal(t, []any{client.OutcomeNoGo, client.ReasonVetoed, []string{"west"}}, []any{actual.Outcome, actual.Reason, actual.HeldUpBy}, "result")
}

func TestInspectPollsUntilAllMembersAnswer(t *testing.T) {
	station := apitest.Start(t)
	view := apitest.NewView(time.Now(), 1, decision.StatusGo)
	station.Store(view)
	addReport := func(id fleet.StationID) {
		station.Update(func(script *apitest.Script) {
			script.Reports = append(script.Reports, decision.MemberReport{Station: id, Durable: protocol.Durable{Level: 8, Outcome: protocol.OutcomeGo}})
		})
	}
	addReport(3)
	addReport(1)
	partial, err := station.Client.Inspect(t.Context(), view.Spec.ID.String(), time.Millisecond)
	require.NoError(t, err)
	require.Equal(t, []any{false, 7, client.MemberReport{Station: "east"}, client.MemberReport{Station: "west", Answered: true, Level: 8, Outcome: client.OutcomeGo}}, []any{partial.Complete, partial.Threshold, partial.Members[1], partial.Members[2]}, "partial inspection")
	time.AfterFunc(50*time.Millisecond, func() { addReport(2) })
	complete, err := station.Client.Inspect(t.Context(), view.Spec.ID.String(), client.MaxWait)
	require.NoError(t, err)
	require.True(t, complete.Complete, "complete")
}

func TestListPagesCoverEachMatchOnce(t *testing.T) {
	station := apitest.Start(t)
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	var all, noGo []string
	for i := range 12_000 {
		view := apitest.NewView(start.Add(time.Duration(i/2)*time.Second), uint16(i), decision.StatusGo)
		if all = append(all, view.Spec.ID.String()); i == 3 || i == 11_999 {
			view.Status, view.Spec.Members, noGo = decision.StatusNoGo, []fleet.StationID{1, 2}, append(noGo, all[i])
		}
		station.Store(view)
	}
	listIDs := func(request client.ListRequest) (ids []string, pageCount int) {
		for ; pageCount == 0 || request.PageToken != ""; pageCount++ {
			page, err := station.Client.List(t.Context(), request)
			require.NoError(t, err)
			for _, listed := range page.Decisions {
				ids = append(ids, listed.ID)
			}
			request.PageToken = page.NextPageToken
		}
		return ids, pageCount
	}
	ids, pageCount := listIDs(client.ListRequest{Limit: 300, Filter: client.Filter{Since: start.Add(9*time.Second + time.Microsecond), Until: start.Add(310 * time.Second)}})
	require.Equal(t, []any{all[20:620], 2}, []any{ids, pageCount}, "time range")
	ids, pageCount = listIDs(client.ListRequest{Filter: client.Filter{Outcome: client.OutcomeNoGo}})
	require.Equal(t, []any{noGo, 2}, []any{ids, pageCount}, "sparse filter")
	ids, _ = listIDs(client.ListRequest{Filter: client.Filter{Member: "west", Until: start.Add(2 * time.Second)}})
	require.Equal(t, all[:3], ids, "member filter")
	ids, pageCount = listIDs(client.ListRequest{NewestFirst: true, Limit: 299, Filter: client.Filter{Since: start.Add(10 * time.Second), Until: start.Add(310 * time.Second)}})
	slices.Reverse(ids)
	require.Equal(t, []any{all[20:620], 3}, []any{ids, pageCount}, "time range, newest first")
	ids, _ = listIDs(client.ListRequest{NewestFirst: true, Filter: client.Filter{Outcome: client.OutcomeNoGo}})
	require.Equal(t, []string{noGo[1], noGo[0]}, ids, "sparse filter, newest first")

	var exported bytes.Buffer
	require.NoError(t, station.Client.Export(t.Context(), client.Filter{}, client.FormatJSONLines, &exported))
	require.Equal(t, len(all), bytes.Count(exported.Bytes(), []byte("\n")), "exported lines")
}

func TestStatusReadinessAndDrain(t *testing.T) {
	station := apitest.Start(t)
	require.NoError(t, station.Client.CheckReady(t.Context()))
	station.Update(func(script *apitest.Script) {
		script.Status = engine.Status{NotReadyReason: "starting", Peers: []engine.PeerStatus{{Station: 2, Reachable: true, RoundTrip: time.Second, Loss: 0.2}}}
	})
	require.Equal(t, client.CodeUnavailable, client.GetErrorCode(station.Client.CheckReady(t.Context())), "readiness")
	require.Equal(t, http.StatusOK, sendRaw(t, station, http.MethodGet, "/healthz", "").status, "health")
	_, err := station.Client.Drain(t.Context())
	require.NoError(t, err)
	status, err := station.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, []any{"north", true, []client.PeerStatus{{Station: "east", Reachable: true, RoundTrip: client.Duration(time.Second), Loss: 0.2}}}, []any{status.Station, status.Draining, status.Peers}, "status")
}

func TestOpenAPIDocumentIsCurrent(t *testing.T) {
	const path = "../../../docs/reference/openapi.json"
	var served bytes.Buffer
	require.NoError(t, json.Indent(&served, sendRaw(t, apitest.Start(t), http.MethodGet, "/openapi.json", "").body, "", "  "))
	served.WriteByte('\n')
	if *updateDocument {
		require.NoError(t, os.WriteFile(path, served.Bytes(), 0o644))
	}
	committed, err := os.ReadFile(path)
	require.NoError(t, err)
	if !bytes.Equal(committed, served.Bytes()) {
		t.Fatal("docs/reference/openapi.json is out of date; run go test ./internal/server/api -run OpenAPI -update")
	}
}

func TestCancelNeedsNoBody(t *testing.T) {
	station := apitest.Start(t)
	view := apitest.NewView(time.Now(), 1, decision.StatusPending)
	station.Store(view)
	response := sendRaw(t, station, http.MethodPost, "/v1/decisions/"+view.Spec.ID.String()+"/cancel", "", "Content-Type", "")
	require.True(t, bytes.Contains(response.body, []byte(`"reason":"cancelled"`)), "response "+string(response.body))
}

func TestEarliestUntilIsNotIgnored(t *testing.T) {
	station := apitest.Start(t)
	station.Store(apitest.NewView(time.Now(), 1, decision.StatusGo))
	for _, order := range []string{"oldest", "newest"} {
		response := sendRaw(t, station, http.MethodGet, "/v1/decisions?until=0001-01-01T00:00:00Z&order="+order, "")
		require.Equal(t, `{"decisions":[]}`+"\n", string(response.body), "page")
	}
}

// TestOpenAPIEnumsListEveryConstant reads the constants from the source, since reflection cannot list them.
func TestOpenAPIEnumsListEveryConstant(t *testing.T) {
	var document struct {
		Components struct {
			Schemas map[string]struct {
				Properties map[string]struct{ Enum []string }
			}
		}
	}
	require.NoError(t, json.Unmarshal(sendRaw(t, apitest.Start(t), http.MethodGet, "/openapi.json", "").body, &document))
	paths, err := filepath.Glob("../../domain/decision/*.go")
	require.NoError(t, err)
	var source []byte
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		source = append(source, content...)
	}
	for _, test := range []struct{ goType, schema, property string }{
		{"Reason", "Decision", "reason"}, {"Reason", "MemberState", "reason"}, {"Status", "Decision", "outcome"}, {"Execution", "Decision", "execution"},
		{"Confirmation", "Decision", "confirmation"}, {"Result", "Decision", "result"}, {"EventType", "Event", "type"}, {"ErrorCode", "Error", "code"},
	} {
		constants := regexp.MustCompile(`\s`+test.goType+` = "(\w+)"`).FindAllSubmatch(source, -1)
		require.True(t, len(constants) > 0, test.goType+" has constants")
		for _, constant := range constants {
			if !slices.Contains(document.Components.Schemas[test.schema].Properties[test.property].Enum, string(constant[1])) {
				t.Errorf("the enum of %s.%s in the client package lacks %q", test.schema, test.property, constant[1])
			}
		}
	}
}
