package planner

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

var seedCount = flag.Uint64("seeds", 60, "random fleets to plan for")

const (
	testClockError = 250 * time.Millisecond
	memberCount    = 90
)

var radioLink = fleet.Link{Rate: 256_000, Delay: 40 * time.Millisecond}

// newTestPlanner puts memberCount stations on three towers, and plans for the second of them.
func newTestPlanner(t *testing.T, wiredCount int, getLink func(index int) fleet.Link) *Planner {
	stations := make([]fleet.Station, memberCount+wiredCount)
	for index := range stations {
		s := &stations[index]
		*s = fleet.Station{
			ID: fleet.StationID(index + 1), Name: fmt.Sprint("s", index), PublicKey: fleet.PublicKey{9, byte(index)},
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index+1)), Link: fleet.Link{Rate: 100_000_000, Delay: time.Millisecond},
		}
		if s.RelayOnly = index >= memberCount; !s.RelayOnly {
			s.Link, s.Tower = getLink(index), fleet.Tower{Name: fmt.Sprint("t", index%3), Rate: 4_000_000}
		}
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	return New(f.FindByID(4), f, testClockError)
}

func getRadioLink(int) fleet.Link { return radioLink }

// makeRequest names size stations with consecutive IDs, from the planner's own on.
func makeRequest(p *Planner, size, rounds int, deadline time.Duration) Request {
	request := Request{Rounds: rounds, MinRounds: 1, MinGo: decision.DefaultMinGo, Deadline: deadline, VoteTime: decision.DefaultVoteTime, Action: "close 52-1"}
	for index := range fleet.StationID(size) {
		request.Members = append(request.Members, p.fleet.FindByID(p.self.ID+index))
	}
	return request
}

func makeConditions(p *Planner, loss float64, fade time.Duration) *prediction.Conditions {
	class := wire.ClassDelay{Mean: 5 * time.Millisecond, Deviation: 3 * time.Millisecond, Sync: 4 * time.Millisecond, SampleCount: 100}
	return &prediction.Conditions{Placement: placement.Get(p.fleet), Advert: wire.Advert{IsMeasured: true, Loss: loss, Fade: fade, Classes: []wire.ClassDelay{class, class, class}}}
}

func requirePlan(t *testing.T, p *Planner, request Request, conditions *prediction.Conditions) Plan {
	t.Helper()
	plan, err := p.Plan(request, conditions)
	require.NoError(t, err)
	return plan
}

// findShortestDeadline returns the shortest deadline, in whole seconds, for which request has a plan.
func findShortestDeadline(p *Planner, request Request, conditions *prediction.Conditions) time.Duration {
	for request.Deadline = time.Second; request.Deadline < decision.MaxDeadline; request.Deadline += time.Second {
		if _, err := p.Plan(request, conditions); err == nil {
			break
		}
	}
	return request.Deadline
}

func requireRefusal(t *testing.T, err error, code decision.ErrorCode) *decision.Error {
	t.Helper()
	refusal, ok := errors.AsType[*decision.Error](err)
	if !ok || refusal.Code != code {
		t.Fatalf("the error is %v, expected the code %s", err, code)
	}
	return refusal
}

func choose[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// drawPlanner returns the planner of a random fleet, and its two kinds of link.
func drawPlanner(t *testing.T, random *rand.Rand) (*Planner, []fleet.Link) {
	drawLink := func() fleet.Link {
		return fleet.Link{Rate: choose[fleet.BitRate](random, 9600, 64_000, 256_000, 2_000_000), Delay: choose[time.Duration](random, 2, 40, 300) * time.Millisecond}
	}
	links := []fleet.Link{drawLink(), drawLink()}
	return newTestPlanner(t, choose(random, 0, 0, 2), func(int) fleet.Link { return choose(random, links...) }), links
}

func drawCase(random *rand.Rand, p *Planner) (Request, *prediction.Conditions) {
	request := makeRequest(p, choose(random, 2, 3, 8, 20, protocol.MaxMembers), choose(random, 2, 20, 200, protocol.MaxRounds),
		choose(random, time.Second, 5*time.Second, 30*time.Second, 5*time.Minute, decision.MaxDeadline))
	switch request.MinRounds = 2; random.IntN(3) {
	case 0:
		request.Rounds = 0
	case 1:
		request.Deadline = 0
	}
	request.RideThrough, request.VoteTime = choose(random, 0, 0, 10*time.Second), choose(random, 100*time.Millisecond, time.Second, 20*time.Second)
	conditions := makeConditions(p, choose(random, 0, 0, 0.01, 0.3), 0)
	if conditions.Loss > 0 {
		conditions.Fade = choose(random, 0, 300*time.Millisecond)
	}
	if random.IntN(4) == 0 {
		conditions.MessageShare, conditions.Sharing, conditions.PeerCount = random.Float64(), 100*random.Float64(), 10
	}
	request.IsEarliest, request.IsUrgent, request.MinGo = choose(random, false, true), choose(random, false, false, true), choose(random, 0.25, decision.DefaultMinGo, 0.999)
	return request, conditions
}

// checkPlan returns the first property that plan lacks.
func checkPlan(p *Planner, request Request, conditions *prediction.Conditions, plan Plan) error {
	spec := &plan.Spec
	spec.ID, plan.Seals = decision.NewID(time.UnixMilli(1), p.self.ID, [decision.IDRandomBytes]byte{}), make([]wire.Seal, len(spec.Members))
	decoded, err := wire.DecodeOpening((&wire.Opening{Role: wire.RoleInitiator, ID: spec.ID, Offer: &plan.Offer}).Encode())
	switch {
	case err != nil:
		return err
	case decoded.Offer.Pace != plan.Pace || decoded.Offer.Spec.Deadline != spec.Deadline || decoded.Offer.Spec.CommitAt != spec.CommitAt:
		return errors.New("the offer changes on the wire")
	case !spec.GathersResults():
		return errors.New("the spec would be taken for one of disk format 1")
	case request.Rounds != 0 && spec.Rounds != request.Rounds || spec.Rounds < request.MinRounds || request.Deadline != 0 && spec.Deadline != request.Deadline:
		return errors.New("the rounds or the deadline differ from the request")
	case spec.CloseAt-spec.SettleAt < 2*testClockError+request.RideThrough || spec.CloseAt >= spec.Deadline:
		return errors.New("the settle period or the time for saving is too short")
	case conditions.Loss == 0 && (plan.Pace.IsLossy || spec.PredictedGo != 1):
		return errors.New("the plan assumes loss on links that lose nothing")
	case spec.PredictedGo < request.MinGo || plan.ExpectedBytes <= 0:
		return errors.New("a prediction is out of range")
	case !plan.Pace.IsLossy && spec.VoteBy < request.VoteTime:
		return errors.New("vote_by precedes the end of vote_time")
	case !plan.Pace.IsLossy && spec.SettleAt-max(request.VoteTime, spec.CommitAt) < time.Duration(spec.Rounds)*request.Members[0].Link.Delay:
		return errors.New("the levels have less time than their delays")
	}
	return nil
}

// checkIdleLedgers returns an error if an idle relay would refuse the plan.
func checkIdleLedgers(p *Planner, request Request, conditions *prediction.Conditions, plan Plan) (err error) {
	s := p.solveSchedule(request, conditions)
	s.visitCosts(&plan.Offer, func(capacity scheduler.Capacity, relay *fleet.Station, links []admission.LinkCost) {
		cost := admission.Cost{Links: links, DueAt: plan.Pace.OfferTime}
		if admission.NewLedger(admission.NewCapacity(relay.ID, capacity)).Reserve(0, plan.Spec.ID, cost, false) == nil {
			err = fmt.Errorf("the idle relay %d refuses it", relay.ID)
		}
	})
	return err
}

func TestRandomRequestsGetValidPlansOrANearestOneThatWorks(t *testing.T) {
	testutil.SkipIfShort(t)
	nearestCount := 0
	// With these seeds the nearest plan has decision.MaxDeadline, or depends on the choice of a relay.
	seeds := []uint64{172, 414, 417, 487, 521}
	for seed := range *seedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		p, links := drawPlanner(t, random)
		for range 10 {
			request, conditions := drawCase(random, p)
			plan, err := p.Plan(request, conditions)
			if refusal, ok := errors.AsType[*decision.Error](err); ok && refusal.Nearest == nil {
				continue
			} else if ok {
				request.Rounds, request.Deadline = refusal.Nearest.Rounds, refusal.Nearest.Deadline
				plan, err = p.Plan(request, conditions)
				nearestCount++
			}
			if err == nil {
				err = checkPlan(p, request, conditions, plan)
			}
			if err == nil && !plan.Pace.IsLossy {
				err = checkIdleLedgers(p, request, conditions, plan)
			}
			if size := len(request.Members); err != nil {
				request.Members = nil
				t.Errorf("seed %d: %v, for %d members on %v, %+v, loss %g: %+v", seed, err, size, links, request, conditions.Loss, plan.Summarize())
			}
		}
	}
	require.NotZero(t, nearestCount, "the number of nearest plans")
}

func TestFreeDeadlineMeetsTheTargetAndGrowsWithTheDemands(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	var previous time.Duration
	for _, c := range []struct {
		rounds            int
		loss              float64
		fade, rideThrough time.Duration
	}{{10, 0.1, 0, 0}, {50, 0.1, 0, 0}, {50, 0.4, 0, 0}, {50, 0.4, time.Second, 0}, {50, 0.4, time.Second, time.Minute}} {
		request := makeRequest(p, 30, c.rounds, 0)
		request.RideThrough = c.rideThrough
		spec := requirePlan(t, p, request, makeConditions(p, c.loss, c.fade)).Spec
		if spec.Deadline <= previous || spec.PredictedGo < targetGo-1e-4 {
			t.Fatalf("%+v: the deadline is %v after %v, with a predicted GO of %g", c, spec.Deadline, previous, spec.PredictedGo)
		}
		previous = spec.Deadline
	}
}

func TestFreeRoundsAndFreeDeadlineAgree(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	for _, loss := range []float64{0, 0.2} {
		deadline := requirePlan(t, p, makeRequest(p, 30, 100, 0), makeConditions(p, loss, 0)).Spec.Deadline
		require.InDelta(t, 100, float64(requirePlan(t, p, makeRequest(p, 30, 0, deadline), makeConditions(p, loss, 0)).Spec.Rounds), 25, "the rounds for that deadline")
	}
}

func TestSpareTimeDelaysTheLevels(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	if spec := requirePlan(t, p, makeRequest(p, 10, 20, 10*time.Minute), makeConditions(p, 0.1, 0)).Spec; spec.CommitAt < 9*time.Minute {
		t.Errorf("20 rounds in 10 minutes start at %v", spec.CommitAt)
	}
}

func TestRefusalIsBusyOnlyIfAnIdleFleetHasAPlan(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	idle := makeConditions(p, 0, 0)
	_, err := p.Plan(makeRequest(p, 5, 100, 2*time.Second), idle)
	nearest := requireRefusal(t, err, decision.CodeInfeasible).Nearest
	require.Equal(t, 100, nearest.Rounds, "the rounds of the nearest plan")
	loaded := makeConditions(p, 0, 0)
	loaded.MessageShare, loaded.Sharing, loaded.Loss, loaded.IntervalScale = 0.7, 50, 0.2, 1
	_, err = p.Plan(makeRequest(p, 5, 100, findShortestDeadline(p, makeRequest(p, 5, 100, 0), makeConditions(p, 0.2, 0))), loaded)
	if requireRefusal(t, err, decision.CodeBusy).RetryAfter <= 0 {
		t.Error("the busy refusal has no RetryAfter")
	}
	_, err = p.Plan(makeRequest(p, 5, 100, 2*time.Second), loaded)
	_ = requireRefusal(t, err, decision.CodeInfeasible)
}

func TestSlowMemberIsBusyOnlyIfAQueueMayExplainIt(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	request := makeRequest(p, 5, 100, 0)
	request.Deadline = requirePlan(t, p, request, makeConditions(p, 0, 0)).Spec.Deadline
	member := request.Members[len(request.Members)-1].ID
	for _, anomaly := range []wire.Anomaly{{Station: member, Delay: time.Second / 2}, {Station: member, Sync: time.Second / 2}} {
		conditions := makeConditions(p, 0, 0)
		conditions.Anomalies = []wire.Anomaly{anomaly}
		_, err := p.Plan(request, conditions)
		if nearest := requireRefusal(t, err, decision.CodeInfeasible).Nearest; nearest.Deadline <= request.Deadline {
			t.Errorf("the nearest deadline with %+v is %v, expected more than %v", anomaly, nearest.Deadline, request.Deadline)
		}
		conditions.IsQueueing = true
		_, err = p.Plan(request, conditions)
		_ = requireRefusal(t, err, decision.CodeBusy)
		conditions.IsQueueing = false
		conditions.Anomalies = append(conditions.Anomalies, wire.Anomaly{Station: placement.Get(p.fleet).FindAreaCell(member).Relay.ID, IsCellWide: true, LostCapacity: 0.5})
		_, err = p.Plan(request, conditions)
		_ = requireRefusal(t, err, decision.CodeBusy)
	}
}

func TestBusyHostLengthensPlansAndThenRefusesAsBusy(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	request := makeRequest(p, 5, 100, 0)
	idleDeadline := requirePlan(t, p, request, makeConditions(p, 0, 0)).Spec.Deadline
	conditions := makeConditions(p, 0, 0)
	conditions.Anomalies = []wire.Anomaly{{Station: placement.Get(p.fleet).FindAreaCell(p.self.ID).Relay.ID, IsCellWide: true, Sync: 50 * time.Millisecond}}
	conditions.Classes[0].Sync += 30 * time.Millisecond
	require.Greater(t, requirePlan(t, p, request, conditions).Spec.Deadline, idleDeadline+100*80*time.Millisecond, "the free deadline")
	request.Deadline = findShortestDeadline(p, request, makeConditions(p, 0, 0))
	_, err := p.Plan(request, conditions)
	_ = requireRefusal(t, err, decision.CodeBusy)
	request.Deadline = 2 * time.Second
	_, err = p.Plan(request, conditions)
	_ = requireRefusal(t, err, decision.CodeInfeasible)
}

func TestStarServesOnlyARequestThatFieldRelaysWouldRefuse(t *testing.T) {
	for name, test := range map[string]struct {
		wiredCount int
		isMetered  bool
		topology   string
	}{"field relays": {0, false, "star"}, "metered members": {0, true, "area"}, "wired relays": {2, false, "wired"}} {
		p := newTestPlanner(t, test.wiredCount, func(index int) fleet.Link {
			return fleet.Link{Rate: fleet.Mbit, Delay: radioLink.Delay, Metered: test.isMetered && index >= 3}
		})
		request, conditions := makeRequest(p, 9, 100, 0), makeConditions(p, 0, 0)
		require.Zero(t, requirePlan(t, p, request, conditions).Pace.Hub, name+": the hub with a free deadline")
		request.Deadline = findShortestDeadline(p, request, conditions)
		plan := requirePlan(t, p, request, conditions)
		require.Equal(t, test.topology, plan.Topology, name)
		require.True(t, plan.Pace.Hub != p.self.ID && plan.Route.FindRelay(plan.Pace.Hub) < 0, name+": whether the hub has no other role")
	}
}

func TestLossyStarTakesOverFewerLevelsWithALongerDeadline(t *testing.T) {
	p := newTestPlanner(t, 0, func(int) fleet.Link { return fleet.Link{Rate: fleet.Mbit, Delay: radioLink.Delay} })
	request, conditions := makeRequest(p, 9, 100, 0), makeConditions(p, 0.2, 0)
	request.MinGo = decision.DefaultMinGo
	request.Deadline = findShortestDeadline(p, request, conditions)
	var previous protocol.Level
	for range 4 {
		plan := requirePlan(t, p, request, conditions)
		require.Greater(t, plan.Pace.HubLevel, previous, "HubLevel with a deadline of %v", request.Deadline)
		require.GreaterOrEqual(t, plan.Spec.PredictedGo, request.MinGo)
		previous, request.Deadline = plan.Pace.HubLevel, request.Deadline+request.Deadline/20
	}
}

// A starved host also delays datagrams before their timestamps, and its own anomaly may not fit the advert.
func TestBusyHostMayExplainAnyMeasuredDelay(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	request := makeRequest(p, 5, 100, 0)
	request.Members = append(request.Members, &p.fleet.Stations()[len(p.fleet.Stations())-1])
	request.Deadline = requirePlan(t, p, request, makeConditions(p, 0, 0)).Spec.Deadline
	member := request.Members[len(request.Members)-1].ID
	relay := placement.Get(p.fleet).FindAreaCell(member).Relay.ID
	const delay = time.Second / 2
	for name, addDelay := range map[string]func(*prediction.Conditions){
		"member": func(c *prediction.Conditions) { c.Anomalies = []wire.Anomaly{{Station: member, Delay: delay}} },
		"summary": func(c *prediction.Conditions) {
			c.Anomalies = []wire.Anomaly{{Station: relay, IsSummary: true, Delay: delay, Sync: delay}}
		},
		"path":  func(c *prediction.Conditions) { c.Anomalies = []wire.Anomaly{{IsPath: true, Delay: delay}} },
		"fade":  func(c *prediction.Conditions) { c.Loss, c.Fade = 0.02, 20*delay },
		"class": func(c *prediction.Conditions) { c.Classes[0].Mean, c.Classes[0].Deviation = delay, delay },
	} {
		t.Run(name, func(t *testing.T) {
			conditions := makeConditions(p, 0, 0)
			addDelay(conditions)
			_, err := p.Plan(request, conditions)
			_ = requireRefusal(t, err, decision.CodeInfeasible)
			conditions.WasHostBusy = true
			_, err = p.Plan(request, conditions)
			_ = requireRefusal(t, err, decision.CodeBusy)
			tooShort := request
			tooShort.Deadline = 5 * time.Second
			_, err = p.Plan(tooShort, conditions)
			_ = requireRefusal(t, err, decision.CodeInfeasible)
		})
	}
}

func TestRouteWithOneRelayNamesAStandby(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	request := makeRequest(p, 1, 20, 0)
	request.Members = append(request.Members, p.fleet.FindByID(p.self.ID+3))
	route := requirePlan(t, p, request, makeConditions(p, 0, 0)).Route
	if len(route) != 2 || route[0].Members != protocol.AllMembers(2) || route[1].Members != 0 || route[0].Relay == route[1].Relay {
		t.Errorf("the route is %+v", route)
	}
}

func TestPlanFollowsTheRelaysThatAreNotLost(t *testing.T) {
	p := newTestPlanner(t, 2, getRadioLink)
	request, conditions := makeRequest(p, 1, 50, 0), makeConditions(p, 0.2, 0)
	request.Members = append(request.Members, p.fleet.FindByID(p.self.ID+3))
	wired := requirePlan(t, p, request, conditions)
	require.Equal(t, "wired", wired.Topology)
	require.Len(t, wired.Route, 1, "the route of a cell with a secondary relay")
	primary := wired.Route[0].Relay.GetProcess()
	conditions.Placement = conditions.Placement.WithLostRelays([]fleet.StationID{primary})
	secondary := requirePlan(t, p, request, conditions).Route[0].Relay
	require.True(t, secondary.IsCell() && secondary.GetProcess() != primary, "whether the secondary relay serves")
	conditions.Placement = conditions.Placement.WithLostRelays([]fleet.StationID{primary, secondary.GetProcess()})
	field := requirePlan(t, p, request, conditions)
	require.Equal(t, "area", field.Topology)
	require.Greater(t, field.Spec.Deadline, wired.Spec.Deadline, "the deadline with a field relay")
}

func TestSlowStationLengthensOnlyThePlansOfItsGroups(t *testing.T) {
	const size, rounds, extra = 30, 50, 200 * time.Millisecond
	p := newTestPlanner(t, 0, getRadioLink)
	getDeadline := func(anomalies ...wire.Anomaly) time.Duration {
		conditions := makeConditions(p, 0, 0)
		conditions.Anomalies = anomalies
		return requirePlan(t, p, makeRequest(p, size, rounds, 0), conditions).Spec.Deadline
	}
	usual := getDeadline()
	if slow := getDeadline(wire.Anomaly{Station: p.self.ID + 1, Delay: extra}); slow < usual+rounds*extra {
		t.Errorf("the deadline is %v with a slow member, and %v without", slow, usual)
	}
	require.Equal(t, usual, getDeadline(wire.Anomaly{Station: p.self.ID + size, Delay: extra}), "the deadline with a slow non-member")
}

func TestStalledSyncDoesNotCloseDecisionsEarly(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	conditions := makeConditions(p, 0, 0)
	conditions.Classes[0].Sync = 6 * time.Second
	spec := requirePlan(t, p, makeRequest(p, 5, 5, 5*time.Minute), conditions).Spec
	require.Equal(t, 3*time.Second, spec.Deadline-spec.CloseAt, "close margin")
}

func TestCloseMarginDoesNotShrinkWithTheRounds(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	conditions := makeConditions(p, 0, 0)
	conditions.Anomalies = []wire.Anomaly{{Station: p.self.ID, Sync: 50 * time.Millisecond}}
	getMargin := func(rounds int) time.Duration {
		spec := requirePlan(t, p, makeRequest(p, 10, rounds, 5*time.Minute), conditions).Spec
		return spec.Deadline - spec.CloseAt
	}
	require.Equal(t, getMargin(2), getMargin(200), "close margin with 200 rounds")
}

func TestObservedSlowdownLengthensAFreeDeadlineAndStartsTheLevelsEarlier(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	conditions := makeConditions(p, 0.2, 0)
	usual := requirePlan(t, p, makeRequest(p, 20, 50, 0), conditions).Spec
	conditions.Slowdown = 1.5
	slow := requirePlan(t, p, makeRequest(p, 20, 50, 0), conditions).Spec
	if ratio := float64(slow.SettleAt-max(slow.CommitAt, decision.DefaultVoteTime)) / float64(usual.SettleAt-max(usual.CommitAt, decision.DefaultVoteTime)); ratio < 1.5 || ratio > 2 {
		t.Errorf("the levels get %g times as long, expected 1.5 to 2", ratio)
	}
}

func TestLessLossNeverTurnsAStormPlanIntoARefusal(t *testing.T) {
	p := newTestPlanner(t, 0, func(index int) fleet.Link {
		if index%10 < 7 {
			return fleet.Link{Rate: 1_000_000, Delay: 20 * time.Millisecond}
		}
		return fleet.Link{Rate: 256_000, Delay: 45 * time.Millisecond}
	})
	for _, size := range []int{5, 20, 40} {
		for _, deadline := range []time.Duration{15 * time.Second, 16 * time.Second, 30 * time.Second} {
			for _, isEarliest := range []bool{false, true} {
				for _, loss := range []float64{0.2, 0.1, 0.05, 0.02, 0.005, 0.001, 0} {
					request, conditions := makeRequest(p, size, 50, deadline), makeConditions(p, loss, 0)
					request.IsEarliest = isEarliest
					conditions.Classes[1].Mean, conditions.Classes[1].Deviation = 10*time.Millisecond, 6*time.Millisecond
					conditions.MessageShare, conditions.Sharing, conditions.IntervalScale = 0.25, 30, 1
					if _, err := p.Plan(request, conditions); err != nil {
						t.Errorf("%d members at a loss of %g, with IsEarliest %t: %v", size, loss, isEarliest, err)
					}
				}
			}
		}
	}
}
