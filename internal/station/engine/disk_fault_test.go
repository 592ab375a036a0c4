package engine_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// watchFinalFacts polls a member for duration, and fails if an outcome, a unanimous group or completed changes.
func (f *testFleet) watchFinalFacts(member int, id decision.ID, duration time.Duration) {
	var last decision.View
	for at := f.Now(); at < f.Now()+duration; at += 20 * time.Millisecond {
		f.Call(at, member, func(now clock.Now, e sim.Engine) {
			if e == nil || f.t.Failed() {
				return
			}
			view, err := e.(recordingEngine).Get(now, id)
			if err != nil {
				return
			}
			// After a reboot, level K is no outcome until the station knows that the deadline has passed.
			if record, _ := f.ReadRecord(member, id); view.Status == decision.StatusPending && last.Status == decision.StatusGo && record.Outcome == protocol.OutcomeNone {
				return
			}
			isUnanimous := last.Group == protocol.GroupAllGo || last.Group == protocol.GroupAllNoGo
			if last.Status.IsSaved() && view.Status != last.Status || isUnanimous && view.Group != last.Group ||
				last.Confirmation == decision.ConfirmationCompleted && view.Confirmation != last.Confirmation {
				f.t.Errorf("at %v, station %d changed from %s, %q, %q to %s, %q, %q",
					at, member, last.Status, last.Group, last.Confirmation, view.Status, view.Group, view.Confirmation)
			}
			last = view
		})
	}
}

func TestRandomDiskFaultsAndCrashesChangeNoFinalFact(t *testing.T) {
	runSeeds(t, []string{"stations: 6, towers: 1, centres: 1", "stations: 8, towers: 2"}, func(f *testFleet, random *rand.Rand) {
		f.advance(5 * time.Second)
		members := random.Perm(6)[:2+random.IntN(3)]
		request := f.buildRequest(members...)
		request.Deadline = 12 * time.Second
		id := f.open(members[0], request)
		for _, member := range members {
			f.watchFinalFacts(member, id, 40*time.Second)
		}
		f.advance(drawDuration(random, 500*time.Millisecond, request.Deadline))
		for range 6 {
			member := drawChoice(random, members...)
			duration := drawDuration(random, 100*time.Millisecond, 5*time.Second)
			f.applyFault(scenario.FaultSpec{Kind: drawChoice(random, scenario.FaultDiskStall, scenario.FaultDiskFull, scenario.FaultStationOutage), For: duration}, member)
			f.advance(drawDuration(random, 0, duration))
			if random.IntN(2) == 0 {
				f.EndBoot(member)
			}
			if random.IntN(3) != 0 {
				f.Kill(member, 100*time.Millisecond, scenario.DiskKeep)
				f.advance(101 * time.Millisecond)
			}
		}
		f.advance(40 * time.Second)
	})
}
