package daemon

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// describeAcceptance returns the code and field of a refusal, or "accepted".
func describeAcceptance(t *testing.T, err error) string {
	t.Helper()
	if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal {
		return strings.TrimSpace(fmt.Sprint(refusal.Code, " ", refusal.Field))
	}
	require.NoError(t, err)
	return "accepted"
}

func TestCentresAndStationsAcceptTheSameRequests(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	members, centres := startFleetWithCentres(t, false)
	pending := makeCentreRequest(time.Hour)
	pending.VoteTime = client.Duration(10 * time.Minute)
	pendingID := centres[0].openAtCentre(t, pending).ID
	unknownID := decision.NewID(time.Now().Add(time.Hour), 1, [decision.IDRandomBytes]byte{}).String()
	formatTime := func(offset time.Duration) string { return time.Now().Add(offset).Format(time.RFC3339Nano) }
	for _, test := range []struct {
		field    string
		values   []any
		expected string
	}{
		{"execute_at", []any{
			"1970-01-01T00:00:00Z", "1970-01-01T01:00:00.0009+01:00", "1969-12-31T23:59:59.9995Z", "0001-01-01T00:00:00.0001Z",
			"0000-01-01T00:00:00Z", "9999-12-31T23:59:59Z", formatTime(-time.Second), formatTime(2 * time.Hour),
		}, "invalid execute_at"},
		{"execute_at", []any{formatTime(30 * time.Minute)}, "accepted"},
		{"deadline", []any{"1ns", "-1ns", "-1s", "1h0m0.001s", "2562047h"}, "invalid deadline"},
		{"deadline", []any{"1ms"}, "infeasible"},
		{"deadline", []any{"1h", "1h0m0.0009s"}, "accepted"},
		{"vote_time", []any{"-1ns", "2h"}, "invalid vote_time"},
		{"vote_time", []any{"1ns"}, "accepted"},
		{"ride_through", []any{"-1ns", "15m0.000000001s"}, "invalid ride_through"},
		{"cancel_time", []any{"-1ns", "2h"}, "invalid cancel_time"},
		{"cancel_time", []any{"0s", "1ms"}, "accepted"},
		{"rounds", []any{-1, 10_001, 1 << 30}, "invalid rounds"},
		{"max_risk", []any{-0.5, 1e-300, 2}, "invalid max_risk"},
		{"min_go", []any{-0.1, 1.1}, "invalid min_go"},
		{"min_go", []any{0}, "accepted"},
		{"execution", []any{"earliest"}, "accepted"},
		{"execution", []any{"soon"}, "invalid execution"},
		{"priority", []any{"urgent"}, "accepted"},
		{"action", []any{"", " ", strings.Repeat("é", 129)}, "invalid action"},
		{"action", []any{strings.Repeat("é", 128)}, "accepted"},
		{"note", []any{"without a vote", strings.Repeat("é", 61)}, "invalid note"},
		{"idempotency_key", []any{strings.Repeat("é", 65)}, "invalid idempotency_key"},
		{"idempotency_key", []any{strings.Repeat("é", 64)}, "accepted"},
		{"members", []any{[]string{"s0"}, []string{"s0", "s0"}, []string{"s0", "s3"}, []string{"s0", "unknown"}}, "invalid members"},
		{"retry_of", []any{"x", unknownID}, "invalid retry_of"},
		{"retry_of", []any{pendingID}, "conflict retry_of"},
	} {
		for _, value := range test.values {
			fields := map[string]any{"members": []string{"s0", "s1"}, "action": "close breaker 7"}
			fields[test.field] = value
			body, err := json.Marshal(fields)
			var open client.OpenRequest
			var plan client.PlanRequest
			require.NoError(t, errors.Join(err, json.Unmarshal(body, &open), json.Unmarshal(body, &plan)))
			describeAnswers := func(node *testStation) []string {
				_, planErr := node.Plan(t.Context(), plan)
				opened, openErr := node.Open(t.Context(), open)
				if openErr == nil {
					// This frees the capacity for the next request, unless the decision has already ended.
					_, _ = members[0].Cancel(t.Context(), opened.ID, "")
				}
				return []string{describeAcceptance(t, openErr), describeAcceptance(t, planErr)}
			}
			atStation := describeAnswers(members[0])
			if !strings.HasPrefix(atStation[0], test.expected) {
				t.Errorf("%s: the station answers %q, expected %q", body, atStation[0], test.expected)
			}
			if fields["retry_of"] == unknownID {
				atStation[0] = "not_found retry_of" // A centre cannot confirm a refusal without the action.
			}
			require.Equal(t, atStation, describeAnswers(centres[0]), fmt.Sprintf("answers of the centre to %s", body))
		}
	}
}
