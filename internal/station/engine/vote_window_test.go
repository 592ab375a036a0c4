package engine_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// At a low loss the shortest plan has no spare time in which a lost invitation could be repeated.
func TestLostInvitationRarelyShortensVoteTime(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const requestCount = 60
	f := startScenario(t, "fleet: {stations: 20, towers: 2}\nnetwork: {loss: 0.05}", nil)
	f.advance(40 * time.Second)
	members := listIndexes(20)
	request := f.buildRequest(members...)
	request.Deadline = f.findShortestDeadline(0, request) + 100*time.Millisecond
	admittedCount, isShortened := 0, map[decision.ID]bool{}
	for range requestCount {
		id, err := f.tryOpen(0, request)
		if err == nil && f.waitForAnswer(id) == nil {
			admittedCount++
			record, _ := f.ReadRecord(0, id)
			f.advance(id.CreatedAt().Sub(sim.Epoch) + record.Spec.VoteBy - decision.DefaultVoteTime - f.Now())
			for _, member := range members[1:] {
				if f.countEvents(member, id, decision.EventProposed) == 0 {
					isShortened[id] = true
				}
			}
		}
		f.advance(time.Second)
	}
	if admittedCount < requestCount*3/4 || len(isShortened) > admittedCount/10 {
		t.Errorf("a controller had less than vote_time in %d of %d admitted decisions, expected at most a tenth of at least %d", len(isShortened), admittedCount, requestCount*3/4)
	}
}
