package api_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

// grantScope replaces the station's tokens by one named after scope, and returns its header value.
func grantScope(t *testing.T, station *apitest.Station, scope access.Scope) string {
	token, secret, err := access.GenerateToken(string(scope)+" user", []access.Scope{scope})
	require.NoError(t, err)
	station.Guard.SetTokens([]access.Token{token})
	return "Bearer " + secret
}

func TestEachScopePermitsOnlyItsOperations(t *testing.T) {
	station, view := apitest.Start(t), apitest.NewView(time.Now(), 1, decision.StatusPending)
	station.Store(view)
	path := "/v1/decisions/" + view.Spec.ID.String()
	everyone := []access.Scope{access.ScopeObserve, access.ScopeOperate, access.ScopeControl, access.ScopeAdminister}
	var forbiddenCount uint64
	for _, scope := range everyone {
		authorization := grantScope(t, station, scope)
		for _, test := range []struct {
			method, path, body string
			permitted          []access.Scope
		}{
			{http.MethodGet, path, "", everyone},
			{http.MethodGet, "/v1/export", "", everyone},
			{http.MethodPost, "/v1/plan", `{"members":["east"]}`, everyone},
			{http.MethodPost, "/v1/decisions", `{"members":["east"],"action":"a"}`, everyone[1:2]},
			{http.MethodPost, "/v1/decisions", `{"members":["east"],"action":"a","vote":"yes","test":true}`, everyone[1:2]},
			{http.MethodPost, "/v1/decisions", `{"members":["east"],"action":"a","vote":"yes"}`, nil},
			{http.MethodPost, path + "/cancel", `{}`, everyone[1:3]},
			{http.MethodPost, path + "/vote", `{"vote":"yes"}`, everyone[2:3]},
			{http.MethodPost, path + "/result", `{"result":"switched"}`, everyone[2:3]},
			{http.MethodPost, "/v1/drain", "", everyone[3:]},
		} {
			status := sendRaw(t, station, test.method, test.path, test.body, "Authorization", authorization).status
			if isPermitted := slices.Contains(test.permitted, scope); isPermitted && status/100 != 2 || !isPermitted && status != http.StatusForbidden {
				t.Errorf("%s %s %s with the scope %s gave status %d", test.method, test.path, test.body, scope, status)
			} else if !isPermitted {
				forbiddenCount++
			}
		}
	}
	require.Equal(t, forbiddenCount, station.Guard.ForbiddenCount.Load(), "count of forbidden requests")
	station.Update(func(script *apitest.Script) {
		opened := script.Requests[slices.IndexFunc(script.Requests, func(request decision.Request) bool { return request.Action != "" })]
		require.Equal(t, "operate user", opened.OpenedBy, "OpenedBy")
	})
}

func TestControllerStreamNeedsItsScopeAndEndsOnRevocation(t *testing.T) {
	const path = "/v1/events?role=controller"
	station := apitest.Start(t)
	require.Equal(t, http.StatusForbidden, sendRaw(t, station, http.MethodGet, path, "", "Authorization", grantScope(t, station, access.ScopeOperate)).status, "status")

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+station.Address+path, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", grantScope(t, station, access.ScopeControl))
	request.Header.Set("Gonogo-Heartbeat", "true")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode, "status")
	station.Guard.SetTokens(nil)
	testutil.WaitUntil(t, "the stream has ended", func() bool {
		_, err := response.Body.Read(make([]byte, 4096))
		return err != nil && station.Hub.CountListeners("controller") == 0
	})
}
