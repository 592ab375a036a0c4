package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

// The initiator was no member of the refused request, and learns of that refusal only from a read of the action.
func TestProposeRepeatsAnAttemptThatTheMembersHaveRefused(t *testing.T) {
	const refusalID = "r0000004"
	for name, test := range map[string]struct {
		refusalAge                  time.Duration
		isRefusalLearnt             bool
		expectedCode, expectedSends int
	}{
		"older refusal":                     {time.Hour, true, 0, 3},
		"refusal after the command's start": {0, true, exitCodeConflict, 2},
		"initiator that stores no refusals": {time.Hour, false, exitCodeUncertain, 2},
	} {
		t.Run(name, func(t *testing.T) {
			decisions := map[string]client.Decision{
				"refused": {ID: "refused", Outcome: client.OutcomeNoGo, Group: client.GroupAllNoGo, Reason: client.ReasonRefused},
				"rerun":   {ID: "rerun", Outcome: client.OutcomeGo, Group: client.GroupAllGo},
			}
			var hasRefusal atomic.Bool
			var sendCount atomic.Int32
			routes := http.NewServeMux()
			addRoute := func(pattern string, respond func(*http.Request) (status int, body any)) {
				routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
					status, body := respond(request)
					writer.WriteHeader(status)
					assert.NoError(t, json.NewEncoder(writer).Encode(body))
				})
			}
			addRoute("POST /v1/decisions", func(request *http.Request) (int, any) {
				var opening client.OpenRequest
				assert.NoError(t, json.NewDecoder(request.Body).Decode(&opening))
				switch sendCount.Add(1); {
				case opening.AfterRefusal == refusalID:
					return http.StatusCreated, decisions["rerun"]
				case hasRefusal.Load():
					return http.StatusConflict, client.Error{Code: client.CodeConflict, Message: "refused", RefusalID: refusalID, RefusalAge: client.Duration(test.refusalAge)}
				default:
					return http.StatusCreated, decisions["refused"]
				}
			})
			addRoute("GET /v1/decisions/{id}", func(request *http.Request) (int, any) { return http.StatusOK, decisions[request.PathValue("id")] })
			addRoute("GET /v1/decisions/refused/action", func(*http.Request) (int, any) {
				hasRefusal.Store(test.isRefusalLearnt)
				return http.StatusOK, client.ActionState{MaySwitch: true, Attempt: "refused"}
			})
			server := httptest.NewServer(routes)
			defer server.Close()
			t.Setenv("GONOGO_TOKEN", apitest.Token)
			requireCommand(t, test.expectedCode, "", "propose", "close tie", "-m", "north,east", "--idempotency-key", "order-7", "--api", server.URL)
			require.EqualValues(t, test.expectedSends, sendCount.Load(), "opening requests")
		})
	}
}
