package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestProposeOverridesOnlyARefusalThatIsOlderThanItsStart(t *testing.T) {
	const refusalID decision.RefusalID = 7
	station := startScriptedStation(t)
	runProposal := func(age time.Duration, flags ...string) (output string, named []decision.RefusalID) {
		station.Update(func(script *apitest.Script) {
			script.Requests, script.Err = nil, &decision.Error{Code: decision.CodeConflict, Field: "after_refusal", Refusal: refusalID, RefusalAge: age}
		})
		output = requireCommand(t, exitCodeConflict, "", append([]string{"propose", "close tie", "-m", "east", "--idempotency-key", "order-1"}, flags...)...)
		station.Update(func(script *apitest.Script) {
			for _, request := range script.Requests {
				named = append(named, request.AfterRefusal)
			}
		})
		return output, named
	}
	output, named := runProposal(time.Microsecond)
	require.Equal(t, []decision.RefusalID{0}, named, "after a refusal that has followed the start")
	require.Contains(t, output, "--after-refusal "+refusalID.String())
	_, named = runProposal(time.Hour)
	require.Equal(t, []decision.RefusalID{0, refusalID}, named, "after an older refusal")
	_, named = runProposal(0, "--after-refusal", refusalID.String())
	require.Equal(t, []decision.RefusalID{refusalID}, named, "with the flag")
	requireCommand(t, exitCodeUsage, "needs --idempotency-key", "propose", "a", "-m", "east", "--after-refusal", refusalID.String())
	requireCommand(t, exitCodeUsage, "after_refusal", "propose", "a", "-m", "east", "--idempotency-key", "k", "--after-refusal", "x")
}
