package planner_test

import (
	"fmt"
	"sort"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/engine"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// lastRoundSource makes the threshold equal to its value, which is at most 256.
type lastRoundSource int

func (rounds lastRoundSource) Read(buffer []byte) (int, error) {
	clear(buffer)
	buffer[len(buffer)-1] = byte(rounds - 1)
	return len(buffer), nil
}

func TestShortestAcceptedDeadlineIsGoWithoutLoss(t *testing.T) {
	for name, fleetKeys := range map[string]string{
		"default":   "",
		"wired":     ", wired_relays: 1",
		"fiber":     ", links: [{class: fiber, share: 1, delay: 2ms, jitter: 1ms, rate: 100Mbit}]",
		"radio":     ", links: [{class: radio, share: 1, delay: 45ms, jitter: 20ms, rate: 256kbit}]",
		"narrow":    ", links: [{class: narrow, share: 1, delay: 100ms, jitter: 40ms, rate: 64kbit}]",
		"satellite": ", links: [{class: cellular, share: 0.8, delay: 20ms, jitter: 10ms, rate: 1Mbit}, {class: satellite, share: 0.2, delay: 300ms, jitter: 30ms, rate: 512kbit}]",
	} {
		for _, memberCount := range []int{2, 5, 20, protocol.MaxMembers} {
			for _, rounds := range []int{10, 100} {
				t.Run(fmt.Sprintf("%s/members_%d/rounds_%d", name, memberCount, rounds), func(t *testing.T) {
					t.Parallel()
					checkShortestDeadline(t, fleetKeys, memberCount, rounds)
				})
			}
		}
	}
}

func checkShortestDeadline(t *testing.T, fleetKeys string, memberCount, rounds int) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	parsed, err := scenario.Parse(fmt.Appendf(nil, "duration: 1h\nfleet: {stations: 80, towers: 2%s}\nnetwork: {loss: 0}\nload: {rate: 0}", fleetKeys))
	requireNoError(err)
	world := parsed.Expand()
	var s *sim.Simulation
	var refusedVote error
	s, err = sim.New(sim.Config{
		World: world,
		NewEngine: func(_ int, now clock.Now, config engine.Config) (sim.Engine, error) {
			config.ThresholdRandom = lastRoundSource(rounds)
			return engine.New(now, config)
		},
		Hooks: sim.Hooks{OnEvent: func(at time.Duration, station int, event *decision.Event) {
			if id := event.View.Spec.ID; event.Type == decision.EventProposed {
				s.Call(at, station, func(now clock.Now, e sim.Engine) {
					if err := e.CastVote(now, id, protocol.VoteYes, ""); err != nil {
						refusedVote = err
					}
				})
			}
		}},
	})
	requireNoError(err)
	members := make([]int, memberCount)
	for index := range members {
		members[index] = index
	}
	request := decision.Request{Members: world.GetStationNames(members), Action: "close Q1", Vote: protocol.VoteYes, Rounds: rounds}
	var id decision.ID
	var table decision.PlanTable
	const openAt = 20 * time.Second
	s.Call(openAt, 0, func(now clock.Now, e sim.Engine) {
		tryDeadline := func(millis int) bool {
			request.Deadline = time.Duration(millis+1) * time.Millisecond
			table, err = e.(*engine.Engine).Plan(now, request)
			return err == nil
		}
		tryDeadline(sort.Search(int(decision.MaxDeadline.Milliseconds()), tryDeadline))
		id, err = e.Open(now, request)
	})
	requireNoError(s.RunUntil(t.Context(), openAt+time.Millisecond))
	requireNoError(err)
	requireNoError(s.RunUntil(t.Context(), openAt+request.Deadline+time.Second))
	for _, member := range members {
		if record, _ := s.ReadRecord(member, id); record.Outcome != protocol.OutcomeGo {
			t.Fatalf("plan %+v: station %d has outcome %q at level %d of %d; refused vote: %v", table.Chosen, member, record.Outcome, record.Level, rounds, refusedVote)
		}
	}
}
