package daemon

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

// runFailingController votes yes while isAccepted, and reports failed for each execute.
func (s *testStation) runFailingController(t *testing.T, isAccepted func() bool) {
	t.Helper()
	stream := s.NewStream(t.Context(), client.StreamOptions{Role: client.RoleController})
	require.NoError(t, stream.Connect())
	go func() {
		defer stream.Close()
		for event, err := stream.Next(); err == nil; event, err = stream.Next() {
			switch {
			case event.Type == client.EventProposed && isAccepted():
				_, _ = s.Vote(t.Context(), event.Decision.ID, client.VoteYes) // A failure shows in the outcome.
			case event.Type == client.EventProposed:
				_, _ = s.Vote(t.Context(), event.Decision.ID, client.VoteNo) // A missing vote has the same outcome.
			case event.Type == client.EventExecute:
				_, _ = s.ReportResult(t.Context(), event.Decision.ID, client.ResultFailed) // A failure shows in the confirmation.
			}
		}
	}()
}

// failingFleet is members whose controllers veto an attempt, or fail in it.
type failingFleet struct {
	t                *testing.T
	members, centres []*testStation
	isAccepted       atomic.Bool
}

func startFailingFleet(t *testing.T) *failingFleet {
	f := &failingFleet{t: t}
	f.members, f.centres = startFleetWithCentres(t, true)
	for _, member := range f.members {
		member.runFailingController(t, f.isAccepted.Load)
	}
	return f
}

// runAttempt returns once the first memberCount members and a centre know that all have NO-GO or, if isAccepted, that all have failed.
func (f *failingFleet) runAttempt(key, retryOf string, memberCount int, isAccepted bool) string {
	f.t.Helper()
	f.isAccepted.Store(isAccepted)
	request := makeCentreRequest(8 * time.Second)
	request.Members, request.IdempotencyKey, request.RetryOf = []string{"s0", "s1", "s2"}[:memberCount], key, retryOf
	opened, err := f.members[0].Open(f.t.Context(), apitest.ExtendDeadline(f.t, f.members[0].Client, request))
	require.NoError(f.t, err)
	for _, node := range append(f.members[:memberCount:memberCount], f.centres[0]) {
		testutil.WaitUntil(f.t, "the attempt has ended", func() bool {
			current, err := node.Get(f.t.Context(), opened.ID, 0)
			return err == nil && (isAccepted && len(current.FailedBy) == memberCount || !isAccepted && current.Group == client.GroupAllNoGo)
		})
	}
	return opened.ID
}

func TestEveryAttemptCountsTheOneThatFailedEverywhere(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startFailingFleet(t)
	first := f.runAttempt("first", "", 2, false)
	failed := f.runAttempt("second", first, 2, true)
	last := f.runAttempt("third", failed, 2, false)
	for _, node := range []*testStation{f.members[0], f.members[1], f.centres[0]} {
		for _, id := range []string{first, failed, last} {
			state, err := node.GetActionState(t.Context(), id)
			require.NoError(t, err)
			require.Equal(t, client.ActionState{MaySwitch: true, Attempt: failed}, state, "action state")
		}
	}
}

func TestAddedMemberCountsTheAttemptThatFailedEverywhere(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startFailingFleet(t)
	failed := f.runAttempt("first", "", 2, true)
	retry := f.runAttempt("second", failed, 3, false)
	state, err := f.members[2].GetActionState(t.Context(), retry)
	require.NoError(t, err)
	require.Equal(t, client.ActionState{MaySwitch: true, Attempt: failed}, state, "action state")
	// That answer does not prevent GO in a further retry.
	f.runAttempt("third", retry, 3, true)
}
