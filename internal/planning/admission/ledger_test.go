package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/require"
)

const relayID, relayRate = 1000, 1_000_000

// maxRounding is the largest relative amount by which a reserved frame rate is rounded up.
const maxRounding = 1.0 / rateSteps

var testCapacity = NewCapacity(relayID, scheduler.Capacity{Link: relayRate})

func makePeer(id int) *fleet.Station {
	return &fleet.Station{ID: fleet.StationID(id + 1), Link: fleet.Link{Rate: relayRate}}
}

// makeCost returns a decision whose frames take linkShare of the relay's link, on the link to one member.
func makeCost(peer int, linkShare float64) Cost {
	const saturatingLevelRate = 1e6
	link := LinkCost{Peer: makePeer(peer), IsMember: true, FrameRate: linkShare * testCapacity.link / scheduler.FrameBytes, LevelRate: saturatingLevelRate}
	return Cost{Links: []LinkCost{link}, DueAt: time.Hour}
}

// makeInvitations returns a decision whose invitations to 20 members fill the relay's messages' share for seconds.
func makeInvitations(seconds float64, dueAt time.Duration) Cost {
	const memberCount = 20
	cost := Cost{DueAt: dueAt}
	for peer := range memberCount {
		bytes := seconds * GetMessageShare(0) * testCapacity.uplink / memberCount
		cost.Links = append(cost.Links, LinkCost{Peer: makePeer(peer), IsMember: true, Deferred: Bytes{Sent: bytes}})
	}
	return cost
}

func reserve(l *Ledger, now time.Duration, cost Cost) *Reservation {
	return l.Reserve(now, decision.ID{}, cost, false)
}

func TestLedgerRefusesWhatDoesNotFitUntilACredit(t *testing.T) {
	const share = MaxFrameShare * 0.4
	l := NewLedger(testCapacity)
	first := reserve(l, 0, makeCost(0, share))
	require.Equal(t, "the second decision fits", reserve(l, 0, makeCost(1, share)) != nil, true)
	expected := l.GetUsage(0)
	require.Near(t, "the frame share of both", expected.FrameShare, 2*share*(1+maxRounding/2), share*maxRounding+0.005)
	require.Equal(t, "a third fits", reserve(l, 0, makeCost(2, share)) != nil, false)
	expected.IsQueueing = true
	require.Equal(t, "the usage after a refusal", l.GetUsage(0), expected)
	require.Equal(t, "a third fits on a link that is reserved anyway", reserve(l, 0, makeCost(1, share)) != nil, true)
	l.Release(0, first)
	require.Equal(t, "a third fits after the first's release", reserve(l, 0, makeCost(3, share)) != nil, true)
	require.Equal(t, "a forced decision is debited", l.Reserve(0, decision.ID{}, makeCost(4, 1), true) != nil, true)
	require.Near(t, "the frame share with it", l.GetUsage(0).FrameShare, (1+2*share)*(1+maxRounding/2), (1+2*share)*maxRounding/2+0.01)
}

func TestFrameLimitAppliesOnlyToGuaranteesAndDirectLinks(t *testing.T) {
	makeLossyCost := func(peer int, linkShare float64) Cost {
		cost := makeCost(peer, linkShare)
		cost.IsLossy = true
		return cost
	}
	l, direct := NewLedger(testCapacity), makeLossyCost(3, 0)
	direct.Links[0].DirectRate = 1
	reserve(l, 0, makeLossyCost(0, 0.5))
	guaranteed := reserve(l, 0, makeCost(1, 0))
	require.Equal(t, "a lossy decision fits above the limit beside a guarantee", reserve(l, 0, makeLossyCost(2, 0.5)) != nil, false)
	l.Release(0, guaranteed)
	require.Equal(t, "it fits without the guarantee", reserve(l, 0, makeLossyCost(2, 0.5)) != nil, true)
	require.Equal(t, "a guaranteed decision fits then", reserve(l, 0, makeCost(1, 0)) != nil, false)
	require.Equal(t, "a direct link fits then", reserve(l, 0, direct) != nil, true)
	direct = makeLossyCost(4, 0)
	direct.Links[0].DirectRate = direct.Links[0].Peer.Link.Rate.BytesPerSecond() / scheduler.FrameBytes
	require.Equal(t, "a direct link fits that fills its member's link", reserve(l, 0, direct) != nil, false)
}

func TestOverbookedFramesDoNotHoldUpInvitationsUnderLoss(t *testing.T) {
	l, cost := NewLedger(testCapacity), makeCost(0, 1)
	cost.IsLossy, cost.Links[0].Deferred.Sent = true, testCapacity.uplink/10
	reserve(l, 0, cost)
	require.Near(t, "the link's time for the invitation", l.accounts[makePeer(0).ID].freeAt.Seconds(), 0.1/GetMessageShare(maxLossyFrameShare), 0.01)
}

func TestEachBottleneckLimitsAlone(t *testing.T) {
	slowMember, direct, slowInvitation := makeCost(0, 0.1), makeCost(0, 0), makeInvitations(0.1, time.Second)
	slowMember.Links[0].Peer.Link.Rate = relayRate / 10
	direct.Links[0].DirectRate = testCapacity.link / scheduler.FrameBytes
	slowInvitation.Links[0].Peer.Link.Rate = relayRate / 250
	for name, c := range map[string]struct {
		towerShare float64
		cost       Cost
	}{
		"a member's link":                 {0, slowMember},
		"traffic that bypasses the relay": {0, direct},
		"a tower that frames cross twice": {testCapacity.link, makeCost(0, 0.5)},
		"an invitation on a slow link":    {0, slowInvitation},
		"invitations on a slow tower":     {testCapacity.link / 20, makeInvitations(0.1, time.Second)},
	} {
		if reserve(NewLedger(NewCapacity(relayID, scheduler.Capacity{Link: relayRate, TowerShare: c.towerShare})), 0, c.cost) != nil {
			t.Errorf("%s: an overload was admitted", name)
		}
	}
	require.Equal(t, "half the link fits without a tower", reserve(NewLedger(testCapacity), 0, makeCost(0, 0.5)) != nil, true)
	require.Equal(t, "the invitations fit on fast links", reserve(NewLedger(testCapacity), 0, makeInvitations(0.1, time.Second)) != nil, true)
}

func TestRandomDebitsStayWithinCapacityAndCreditsUndoThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	l := NewLedger(NewCapacity(relayID, scheduler.Capacity{Link: relayRate, TowerShare: 3 * testCapacity.link}))
	var held []*Reservation
	var now time.Duration
	refusedCount := 0
	for range 5000 {
		now += time.Duration(random.IntN(100)) * time.Millisecond
		cost := makeCost(random.IntN(20), random.Float64()/8)
		cost.Links[0].DirectMeanRate = random.Float64()
		if r := reserve(l, now, cost); r != nil {
			held = append(held, r)
		} else {
			refusedCount++
		}
		if len(held) > 12 {
			index := random.IntN(len(held))
			l.Release(now, held[index])
			held = slices.Delete(held, index, index+1)
		}
		// Decisions share a link's frames, so it needs the highest rate among them.
		rates, total := map[fleet.StationID]float64{}, 0.0
		for _, r := range held {
			link := r.cost.Links[0]
			rates[link.Peer.ID] = max(rates[link.Peer.ID], link.FrameRate)
		}
		for _, rate := range rates {
			total += rate * scheduler.FrameBytes / testCapacity.link
		}
		if share := l.GetUsage(now).FrameShare; share < total-1e-9 || share > min((1.02+maxRounding)*total, MaxFrameShare)+1e-9 {
			t.Fatalf("the frame share is %g, expected about %g and at most %g", share, total, MaxFrameShare)
		}
	}
	if refusedCount == 0 || refusedCount > 4000 {
		t.Fatalf("%d of 5000 decisions were refused", refusedCount)
	}
	for _, r := range held {
		l.Release(now, r)
	}
	require.Equal(t, "the waiting decisions after every credit", len(l.queue.waiting), 0)
	usage := l.GetUsage(now)
	require.Near(t, "the shares after every credit", usage.FrameShare+usage.BypassBytes, 0, 1e-6)
}

func TestNewCapacityAppliesToExistingReservations(t *testing.T) {
	l := NewLedger(testCapacity)
	r := reserve(l, 0, makeCost(0, 0.2))
	shareBefore := l.GetUsage(0).FrameShare
	l.SetCapacity(0, Capacity{relay: relayID, link: testCapacity.link / 2, uplink: testCapacity.uplink / 2})
	require.Near(t, "the frame share", l.GetUsage(0).FrameShare, 2*shareBefore, 1e-9)
	l.Release(0, r)
	require.Near(t, "the frame share after the credit", l.GetUsage(0).FrameShare, 0, 1e-9)
}

func TestEarlierDueTimeOvertakesTheQueueUnlessThatMakesAnotherLate(t *testing.T) {
	l := NewLedger(testCapacity)
	require.Equal(t, "the first decision waits", reserve(l, 0, makeInvitations(1, 2*time.Second)).IsWaiting(), false)
	relaxed, early := reserve(l, 0, makeInvitations(5, 8*time.Second)), reserve(l, 0, makeInvitations(1, 3*time.Second))
	require.Equal(t, "both others wait", relaxed.IsWaiting() && early.IsWaiting(), true)
	require.Equal(t, "a decision that would make the relaxed one late fits", reserve(l, 0, makeInvitations(1.5, 5*time.Second)) != nil, false)
	l.DispatchNext(l.GetDispatchAt())
	require.Equal(t, "who waits after the next dispatch", [2]bool{relaxed.IsWaiting(), early.IsWaiting()}, [2]bool{true, false})
	l.Release(time.Second, relaxed)
	require.Equal(t, "the next dispatch after a release", l.GetDispatchAt(), clock.Never)
}

func TestWaitForASlowLinkFollowsTheWaitForTheRelay(t *testing.T) {
	// makeSlowInvitation needs the link to its one member for 2 s.
	makeSlowInvitation := func(dueAt time.Duration) Cost {
		peer := makePeer(99)
		peer.Link.Rate = relayRate / 100
		bytes := 2 * GetMessageShare(0) * scheduler.GetPacedRate(peer.Link.Rate)
		return Cost{DueAt: dueAt, Links: []LinkCost{{Peer: peer, IsMember: true, Deferred: Bytes{Sent: bytes}}}}
	}
	l := NewLedger(testCapacity)
	reserve(l, 0, makeInvitations(3, 4*time.Second))
	require.Equal(t, "a decision with time for either wait alone fits", reserve(l, 0, makeSlowInvitation(4*time.Second)) != nil, false)
	first, second := reserve(l, 0, makeSlowInvitation(8*time.Second)), reserve(l, 0, makeSlowInvitation(8*time.Second))
	require.Equal(t, "two with time for both waits fit", first != nil && second != nil, true)
	require.Equal(t, "a decision that delays their dispatch too much fits", reserve(l, 0, makeInvitations(1.5, 6*time.Second)) != nil, false)
	l.DispatchNext(l.GetDispatchAt())
	l.DispatchNext(l.GetDispatchAt())
	require.Near(t, "the second one's send time on the link", second.GetInvitationAt(makePeer(99).ID).Seconds(), 5.2, 0.2)
}

func TestLevelsThatRunAheadYieldMoreToMessages(t *testing.T) {
	l := NewLedger(testCapacity)
	cost := makeCost(0, 0.6)
	cost.IsLossy = true
	reserve(l, 0, cost)
	reservedShare := l.GetUsage(0).FrameShare
	for intervalScale, levelShare := range map[float64]float64{0.25: 0.25, 0.4: 0.4, 2: maxLossyFrameShare} {
		l.SetMeasurements(time.Minute, 1, intervalScale)
		require.Near(t, "the messages' share", l.queue.shares.link, 1-levelShare, 1e-9)
	}
	reserve(l, time.Minute, makeCost(1, 0))
	l.SetMeasurements(time.Minute, 1, 0.25)
	require.Near(t, "the messages' share beside a guaranteed decision", l.queue.shares.link, GetMessageShare(reservedShare), 1e-9)
	l.SetMeasurements(time.Minute, 0.1, 1)
	require.Near(t, "the messages' share at a capacity share of 0.1", l.queue.shares.link, 0.1*GetMessageShare(0), 1e-9)
}

func TestAdmittedInvitationsLeaveInTimeAndOverloadRaisesTheBusyShare(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	l := NewLedger(testCapacity)
	var now, busyUntil time.Duration
	var sentSeconds, maxBusyShare float64
	costs := map[decision.ID]Cost{}
	send := func(at time.Duration, cost Cost) {
		seconds := testCapacity.GetMessageTimes(cost.Links).Link / GetMessageShare(0)
		busyUntil, sentSeconds = max(busyUntil, at)+clock.FromSeconds(seconds), sentSeconds+seconds
		if busyUntil > cost.DueAt+time.Millisecond {
			t.Fatalf("invitations that are due at %v leave from %v to %v", cost.DueAt, at, busyUntil)
		}
	}
	for now < time.Minute {
		now += time.Duration(1+random.IntN(40)) * time.Millisecond
		for dispatchAt := l.GetDispatchAt(); dispatchAt <= now; dispatchAt = l.GetDispatchAt() {
			id, _ := l.DispatchNext(dispatchAt)
			send(dispatchAt, costs[id])
		}
		id := decision.NewID(time.UnixMilli(now.Milliseconds()), 1, [decision.IDRandomBytes]byte{})
		costs[id] = makeInvitations(0.02+0.08*random.Float64(), now+time.Duration(200+random.IntN(3000))*time.Millisecond)
		if r := l.Reserve(now, id, costs[id], false); r != nil && !r.IsWaiting() {
			send(now, costs[id])
		}
		maxBusyShare = max(maxBusyShare, l.GetUsage(now).BusyShare)
	}
	require.Near(t, "the used share of the messages' rate", sentSeconds/now.Seconds(), 1, 0.04)
	require.Near(t, "the busy share when the queue is full", maxBusyShare, 1, 0.05)
	require.Equal(t, "the busy share after it", l.GetUsage(now+10*time.Second).BusyShare, 0)
}

func TestSustainedOverloadKeepsTheBusyShareUp(t *testing.T) {
	const step = 20 * time.Millisecond
	l, meanBusyShare := NewLedger(testCapacity), 0.0
	for now := time.Duration(0); now < time.Minute; now += step {
		for _, found := l.DispatchNext(now); found; {
			_, found = l.DispatchNext(now)
		}
		reserve(l, now, makeInvitations(0.06, now+time.Second))
		meanBusyShare += l.GetUsage(now).BusyShare * step.Seconds() / time.Minute.Seconds()
	}
	require.Near(t, "the mean busy share", meanBusyShare, 1, 0.2)
}

func TestRelaxFreesCapacityAndDoesNotScaleSlack(t *testing.T) {
	const share = 0.6
	for slackShare, expected := range map[float64]float64{0: share / 3, 0.5: share / 2} {
		l, cost := NewLedger(testCapacity), makeCost(0, share)
		cost.Links[0].Slack = slackShare / cost.Links[0].FrameRate
		first := reserve(l, 0, cost)
		require.Equal(t, "a second decision fits before Relax", reserve(l, 0, makeCost(1, 0.4)) != nil, false)
		l.Relax(0, first, 3)
		require.Near(t, "the relaxed frame share", l.GetUsage(0).FrameShare, expected, expected*maxRounding)
		second := reserve(l, 0, makeCost(1, 0.4))
		require.Equal(t, "a second decision fits after Relax", second != nil, true)
		l.Release(0, first)
		l.Release(0, second)
		require.Near(t, "the frame share after both credits", l.GetUsage(0).FrameShare, 0, 1e-9)
	}
}

func TestUrgentDecisionGoesFirstAndDelaysOnlyNormalOnes(t *testing.T) {
	makeUrgent := func(dueAt time.Duration) Cost {
		cost := makeInvitations(2, dueAt)
		cost.MayDelayOthers = true
		return cost
	}
	l := NewLedger(testCapacity)
	reserve(l, 0, makeInvitations(1, 2*time.Second))
	normal := reserve(l, 0, makeInvitations(2, 3500*time.Millisecond))
	require.Equal(t, "a normal decision fits", reserve(l, 0, makeInvitations(2, 4*time.Second)) != nil, false)
	urgent := reserve(l, 0, makeUrgent(4*time.Second))
	require.Equal(t, "the same decision fits if it is urgent", urgent != nil, true)
	require.Equal(t, "an urgent decision that would make the first one late fits", reserve(l, 0, makeUrgent(3900*time.Millisecond)) != nil, false)
	l.DispatchNext(l.GetDispatchAt())
	require.Equal(t, "whether the normal and the urgent decision still wait", [2]bool{normal.IsWaiting(), urgent.IsWaiting()}, [2]bool{true, false})
}
