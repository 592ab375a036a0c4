package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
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
	require.True(t, reserve(l, 0, makeCost(1, share)) != nil, "the second decision fits")
	expected := l.GetUsage(0)
	require.InDelta(t, 2*share*(1+maxRounding/2), expected.FrameShare, share*maxRounding+0.005, "the frame share of both")
	require.False(t, reserve(l, 0, makeCost(2, share)) != nil, "a third fits")
	expected.IsQueueing = true
	require.Equal(t, expected, l.GetUsage(0), "the usage after a refusal")
	require.True(t, reserve(l, 0, makeCost(1, share)) != nil, "a third fits on a link that is reserved anyway")
	l.Release(0, first)
	require.True(t, reserve(l, 0, makeCost(3, share)) != nil, "a third fits after the first's release")
	require.True(t, l.Reserve(0, decision.ID{}, makeCost(4, 1), true) != nil, "a forced decision is debited")
	require.InDelta(t, (1+2*share)*(1+maxRounding/2), l.GetUsage(0).FrameShare, (1+2*share)*maxRounding/2+0.01, "the frame share with it")
}

func TestFrameLimitAppliesOnlyToGuarantees(t *testing.T) {
	makeLossyCost := func(peer int, linkShare float64) Cost {
		cost := makeCost(peer, linkShare)
		cost.IsLossy = true
		return cost
	}
	l := NewLedger(testCapacity)
	reserve(l, 0, makeLossyCost(0, 0.5))
	guaranteed := reserve(l, 0, makeCost(1, 0))
	require.False(t, reserve(l, 0, makeLossyCost(2, 0.5)) != nil, "a lossy decision fits above the limit beside a guarantee")
	l.Release(0, guaranteed)
	require.True(t, reserve(l, 0, makeLossyCost(2, 0.5)) != nil, "it fits without the guarantee")
	require.False(t, reserve(l, 0, makeCost(1, 0)) != nil, "a guaranteed decision fits then")
}

func TestOverbookedFramesDoNotHoldUpInvitationsUnderLoss(t *testing.T) {
	l, cost := NewLedger(testCapacity), makeCost(0, 1)
	cost.IsLossy, cost.Links[0].Deferred.Sent = true, testCapacity.uplink/10
	reserve(l, 0, cost)
	require.InDelta(t, 0.1/GetMessageShare(maxLossyFrameShare), l.accounts[makePeer(0).ID].freeAt.Seconds(), 0.01, "the link's time for the invitation")
}

func TestEachBottleneckLimitsAlone(t *testing.T) {
	slowMember, slowInvitation := makeCost(0, 0.1), makeInvitations(0.1, time.Second)
	slowMember.Links[0].Peer.Link.Rate = relayRate / 10
	slowInvitation.Links[0].Peer.Link.Rate = relayRate / 250
	for name, c := range map[string]struct {
		towerShare float64
		cost       Cost
	}{
		"a member's link":                 {0, slowMember},
		"a tower that frames cross twice": {testCapacity.link, makeCost(0, 0.5)},
		"an invitation on a slow link":    {0, slowInvitation},
		"invitations on a slow tower":     {testCapacity.link / 20, makeInvitations(0.1, time.Second)},
	} {
		if reserve(NewLedger(NewCapacity(relayID, scheduler.Capacity{Link: relayRate, TowerShare: c.towerShare})), 0, c.cost) != nil {
			t.Errorf("%s: an overload was admitted", name)
		}
	}
	require.True(t, reserve(NewLedger(testCapacity), 0, makeCost(0, 0.5)) != nil, "half the link fits without a tower")
	require.True(t, reserve(NewLedger(testCapacity), 0, makeInvitations(0.1, time.Second)) != nil, "the invitations fit on fast links")
}

func TestWiredRelayReservesTheTowerOnceForAMemberAndNeverForAnotherRelay(t *testing.T) {
	capacity := NewCapacity(relayID, scheduler.Capacity{Link: 1000 * relayRate, TowerShare: testCapacity.link, IsWired: true})
	links := makeCost(0, 0.5).Links
	links[0].Deferred = Bytes{Sent: testCapacity.link, Received: testCapacity.link / 2}
	require.InDelta(t, 0.5, capacity.GetFrameShares(links).Tower, 0.01, "the tower share of a member's frames")
	require.InDelta(t, 1, capacity.GetMessageTimes(links).Tower, 0.01, "the tower time of a member's messages")
	links[0].IsMember = false
	require.Zero(t, capacity.GetFrameShares(links).Tower+capacity.GetMessageTimes(links).Tower, "the same for another relay")
}

func TestStarsGetOnlyWhatTheRelayLeavesOfItsTower(t *testing.T) {
	makeStar := func(peer int, towerShare float64) Cost {
		cost := makeCost(peer, 0)
		cost.IsLossy, cost.Links[0].StarMeanRate = true, towerShare*testCapacity.link/scheduler.FrameBytes
		return cost
	}
	l := NewLedger(NewCapacity(relayID, scheduler.Capacity{Link: relayRate, TowerShare: testCapacity.link}))
	first := reserve(l, 0, makeStar(0, 0.6*maxStarShare))
	require.NotNil(t, first, "the first star")
	require.Nil(t, reserve(l, 0, makeStar(1, 0.6*maxStarShare)), "a second one")
	l.Release(0, first)
	l.relayedBytes = (maxTowerShare - 0.1) * testCapacity.link
	require.Nil(t, reserve(l, 0, makeStar(1, 0.15)), "a star beside a busy relay")
	require.NotNil(t, reserve(l, 0, makeStar(1, 0.05)), "a smaller one")
	fullLink := makeStar(2, 0.01)
	fullLink.Links[0].StarRate = testCapacity.link / scheduler.FrameBytes
	require.Nil(t, reserve(l, 0, fullLink), "a star that fills its hub's link")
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
	require.Zero(t, len(l.queue.waiting), "the waiting decisions after every credit")
	usage := l.GetUsage(now)
	require.InDelta(t, 0, usage.FrameShare, 1e-6, "the shares after every credit")
}

func TestNewCapacityAppliesToExistingReservations(t *testing.T) {
	l := NewLedger(testCapacity)
	r := reserve(l, 0, makeCost(0, 0.2))
	shareBefore := l.GetUsage(0).FrameShare
	l.SetCapacity(0, Capacity{relay: relayID, link: testCapacity.link / 2, uplink: testCapacity.uplink / 2})
	require.InDelta(t, 2*shareBefore, l.GetUsage(0).FrameShare, 1e-9, "the frame share")
	l.Release(0, r)
	require.InDelta(t, 0, l.GetUsage(0).FrameShare, 1e-9, "the frame share after the credit")
}

func TestEarlierDueTimeOvertakesTheQueueUnlessThatMakesAnotherLate(t *testing.T) {
	l := NewLedger(testCapacity)
	require.False(t, reserve(l, 0, makeInvitations(1, 2*time.Second)).IsWaiting(), "the first decision waits")
	relaxed, early := reserve(l, 0, makeInvitations(5, 8*time.Second)), reserve(l, 0, makeInvitations(1, 3*time.Second))
	require.True(t, relaxed.IsWaiting() && early.IsWaiting(), "both others wait")
	require.False(t, reserve(l, 0, makeInvitations(1.5, 5*time.Second)) != nil, "a decision that would make the relaxed one late fits")
	l.DispatchNext(l.GetDispatchAt())
	require.Equal(t, [2]bool{true, false}, [2]bool{relaxed.IsWaiting(), early.IsWaiting()}, "who waits after the next dispatch")
	l.Release(time.Second, relaxed)
	require.Equal(t, clock.Never, l.GetDispatchAt(), "the next dispatch after a release")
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
	require.False(t, reserve(l, 0, makeSlowInvitation(4*time.Second)) != nil, "a decision with time for either wait alone fits")
	first, second := reserve(l, 0, makeSlowInvitation(8*time.Second)), reserve(l, 0, makeSlowInvitation(8*time.Second))
	require.True(t, first != nil && second != nil, "two with time for both waits fit")
	require.False(t, reserve(l, 0, makeInvitations(1.5, 6*time.Second)) != nil, "a decision that delays their dispatch too much fits")
	l.DispatchNext(l.GetDispatchAt())
	l.DispatchNext(l.GetDispatchAt())
	require.InDelta(t, 5.2, second.GetInvitationAt(makePeer(99).ID).Seconds(), 0.2, "the second one's send time on the link")
}

func TestLevelsThatRunAheadYieldMoreToMessages(t *testing.T) {
	l := NewLedger(testCapacity)
	cost := makeCost(0, 0.6)
	cost.IsLossy = true
	reserve(l, 0, cost)
	reservedShare := l.GetUsage(0).FrameShare
	for intervalScale, levelShare := range map[float64]float64{0.25: 0.25, 0.4: 0.4, 2: maxLossyFrameShare} {
		l.SetMeasurements(time.Minute, 1, intervalScale)
		require.InDelta(t, 1-levelShare, l.queue.shares.link, 1e-9, "the messages' share")
	}
	reserve(l, time.Minute, makeCost(1, 0))
	l.SetMeasurements(time.Minute, 1, 0.25)
	require.InDelta(t, GetMessageShare(reservedShare), l.queue.shares.link, 1e-9, "the messages' share beside a guaranteed decision")
	l.SetMeasurements(time.Minute, 0.1, 1)
	require.InDelta(t, 0.1*GetMessageShare(0), l.queue.shares.link, 1e-9, "the messages' share at a capacity share of 0.1")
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
	require.InDelta(t, 1, sentSeconds/now.Seconds(), 0.04, "the used share of the messages' rate")
	require.InDelta(t, 1, maxBusyShare, 0.05, "the busy share when the queue is full")
	require.Zero(t, l.GetUsage(now+10*time.Second).BusyShare, "the busy share after it")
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
	require.InDelta(t, 1, meanBusyShare, 0.2, "the mean busy share")
}

func TestRelaxFreesCapacityAndDoesNotScaleSlack(t *testing.T) {
	const share = 0.6
	for slackShare, expected := range map[float64]float64{0: share / 3, 0.5: share / 2} {
		l, cost := NewLedger(testCapacity), makeCost(0, share)
		cost.Links[0].Slack = slackShare / cost.Links[0].FrameRate
		first := reserve(l, 0, cost)
		require.False(t, reserve(l, 0, makeCost(1, 0.4)) != nil, "a second decision fits before Relax")
		l.Relax(0, first, 3)
		require.InDelta(t, expected, l.GetUsage(0).FrameShare, expected*maxRounding, "the relaxed frame share")
		second := reserve(l, 0, makeCost(1, 0.4))
		require.True(t, second != nil, "a second decision fits after Relax")
		l.Release(0, first)
		l.Release(0, second)
		require.InDelta(t, 0, l.GetUsage(0).FrameShare, 1e-9, "the frame share after both credits")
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
	require.False(t, reserve(l, 0, makeInvitations(2, 4*time.Second)) != nil, "a normal decision fits")
	urgent := reserve(l, 0, makeUrgent(4*time.Second))
	require.True(t, urgent != nil, "the same decision fits if it is urgent")
	require.False(t, reserve(l, 0, makeUrgent(3900*time.Millisecond)) != nil, "an urgent decision that would make the first one late fits")
	l.DispatchNext(l.GetDispatchAt())
	require.Equal(t, [2]bool{true, false}, [2]bool{normal.IsWaiting(), urgent.IsWaiting()}, "whether the normal and the urgent decision still wait")
}
