package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// A claim of level 0 is not saved, so no restarted member can prove that it has made none.
func TestKnownIssueCancellationIsTooLateBeforeCommitAtOnceEveryMemberHasRestarted(t *testing.T) {
	t.Parallel()
	s := startScript(t)
	members := s.parseStations("abc")
	id := s.open(members[0], s.parseRequest(members, []string{"scheduled"}))
	s.advance(2 * time.Second)
	s.restartStations(100*time.Millisecond, members...)
	s.advance(5 * time.Second)
	err := s.cancel(members[2], id, "")
	testutil.RequireKnownIssue(t, err)
	requireCode(t, "the cancellation", err, decision.CodeTooLate)
	s.advance(2 * time.Minute)
	require.Empty(t, s.executeTimes, "executions")
}
