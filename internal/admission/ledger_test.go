package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/scheduler"
)

const relayID, relayRate = 1000, 1_000_000

var testCapacity = NewCapacity(relayID, scheduler.Capacity{Link: relayRate})

func makePeer(id int) *fleet.Station {
	return &fleet.Station{ID: fleet.StationID(id + 1), Link: fleet.Link{Rate: relayRate}}
}

// makeCost returns a guaranteed decision whose frames take linkShare of the relay's link, on the link to one member.
func makeCost(peer int, linkShare float64, start, end time.Duration) Cost {
	return Cost{
		Links: []LinkCost{{Peer: makePeer(peer), IsMember: true, FrameRate: linkShare * testCapacity.link / scheduler.FrameBytes}},
		Start: start, End: end, OfferTime: time.Second, IsGuaranteed: true,
	}
}

func TestLedgerRefusesWhatDoesNotFitUntilACredit(t *testing.T) {
	const share = MaxFrameShare * 0.4
	l := NewLedger(testCapacity)
	reserve := func(peer int, start, end time.Duration) *Reservation {
		return l.Reserve(0, makeCost(peer, share, start, end), false)
	}
	first := reserve(0, 0, 5*epochLength)
	require.Equal(t, "the second decision fits", reserve(1, 4*epochLength, 8*epochLength) != nil, true)
	before := l.GetUsage(4 * epochLength)
	require.Near(t, "the frame share of both", before.FrameShare, 2*share, 0.01)
	require.Equal(t, "a third fits while both run", reserve(2, 0, 4*epochLength) != nil, false)
	require.Equal(t, "the usage after a refusal", l.GetUsage(4*epochLength), before)
	require.Equal(t, "a third fits on a link that is reserved anyway", reserve(1, 4*epochLength, 8*epochLength) != nil, true)
	require.Equal(t, "a third fits after the first's end", reserve(2, 6*epochLength, 9*epochLength) != nil, true)
	l.Release(first)
	l.Release(nil)
	require.Equal(t, "a third fits after the first's release", reserve(3, 0, 4*epochLength) != nil, true)
	require.Equal(t, "a forced decision is debited", l.Reserve(0, makeCost(4, 1, 0, epochLength), true) != nil, true)
	require.Near(t, "the frame share with it", l.GetUsage(0).FrameShare, 1+share, 0.01)
}

func TestEachBottleneckLimitsAlone(t *testing.T) {
	slowMember, direct := makeCost(0, 0.1, 0, time.Second), makeCost(0, 0, 0, time.Second)
	slowMember.Links[0].Peer.Link.Rate = relayRate / 10
	direct.Links[0].DirectRate = testCapacity.link / scheduler.FrameBytes
	for name, c := range map[string]struct {
		towerShare float64
		cost       Cost
	}{
		"a member's link":                  {0, slowMember},
		"traffic that bypasses the relay":  {0, direct},
		"a tower that frames cross twice ": {testCapacity.link, makeCost(0, 0.5, 0, time.Second)},
	} {
		if NewLedger(NewCapacity(relayID, scheduler.Capacity{Link: relayRate, TowerShare: c.towerShare})).Reserve(0, c.cost, false) != nil {
			t.Errorf("%s: an overload was admitted", name)
		}
	}
	require.Equal(t, "half the link fits without a tower", NewLedger(testCapacity).Reserve(0, makeCost(0, 0.5, 0, time.Second), false) != nil, true)
}

func TestRandomDebitsStayWithinCapacityAndCreditsUndoThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	l := NewLedger(NewCapacity(relayID, scheduler.Capacity{Link: relayRate, TowerShare: 3 * testCapacity.link}))
	var held []*Reservation
	var now time.Duration
	refusedCount := 0
	for range 5000 {
		now += time.Duration(random.IntN(100)) * time.Millisecond
		start := now + time.Duration(random.IntN(10))*time.Second
		cost := makeCost(random.IntN(20), random.Float64()/8, start, start+time.Duration(random.IntN(10))*time.Second)
		cost.Links[0].DirectMeanRate = random.Float64()
		if r := l.Reserve(now, cost, false); r != nil {
			held = append(held, r)
		} else {
			refusedCount++
		}
		if len(held) > 100 {
			index := random.IntN(len(held))
			l.Release(held[index])
			held = append(held[:index], held[index+1:]...)
		}
		// Decisions share a link's frames, so it needs the highest rate among those that run.
		rates, total := map[fleet.StationID]float64{}, 0.0
		for _, r := range held {
			if link := r.cost.Links[0]; r.cost.Start <= now && now <= r.cost.End {
				rates[link.Peer.ID] = max(rates[link.Peer.ID], link.FrameRate)
			}
		}
		for _, rate := range rates {
			total += rate * scheduler.FrameBytes / testCapacity.link
		}
		if share := l.GetUsage(now).FrameShare; share < total-1e-9 || share > MaxFrameShare+1e-9 {
			t.Fatalf("the frame share is %g, expected from %g to %g", share, total, MaxFrameShare)
		}
	}
	if refusedCount == 0 || refusedCount > 4000 || len(l.epochs) > int(20*time.Second/epochLength)+1 {
		t.Fatalf("%d refusals and %d epochs", refusedCount, len(l.epochs))
	}
	for _, r := range held {
		l.Release(r)
	}
	for at := now; at < now+20*time.Second; at += epochLength {
		usage := l.GetUsage(at)
		require.Near(t, "the shares after every credit", usage.FrameShare+usage.BypassBytes, 0, 1e-6)
	}
}

func TestNewCapacityAppliesToExistingReservations(t *testing.T) {
	l := NewLedger(testCapacity)
	r := l.Reserve(0, makeCost(0, 0.2, 0, time.Second), false)
	l.SetCapacity(Capacity{relay: relayID, link: testCapacity.link / 2})
	require.Near(t, "the frame share", l.GetUsage(0).FrameShare, 0.4, 0.01)
	l.Release(r)
	require.Near(t, "the frame share after the credit", l.GetUsage(0).FrameShare, 0, 1e-9)
}

func TestAdmittedOffersLeaveInTimeAndOverloadRaisesThePressure(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	l, rate := NewLedger(testCapacity), GetMessageShare(0)*testCapacity.link
	var now, busyUntil time.Duration
	var admittedBytes float64
	for now < time.Minute {
		now += time.Duration(random.IntN(40)) * time.Millisecond
		cost, bytes := makeCost(random.IntN(20), 0, now, now), float64(2000+random.IntN(8000))
		cost.Links[0].MessageBytes, cost.OfferTime = bytes, time.Duration(200+random.IntN(1500))*time.Millisecond
		r := l.Reserve(now, cost, false)
		if r == nil {
			continue
		}
		// The offers leave in order, each from its turn on.
		busyUntil, admittedBytes = max(busyUntil, r.SendAt)+time.Duration(bytes/rate*float64(time.Second)), admittedBytes+bytes
		if r.SendAt < now || busyUntil > now+cost.OfferTime {
			t.Fatalf("an offer at %v with an OfferTime of %v leaves from %v to %v", now, cost.OfferTime, r.SendAt, busyUntil)
		}
	}
	require.Near(t, "the used share of the messages' rate", admittedBytes/rate/now.Seconds(), 0.95, 0.08)
	require.Near(t, "the pressure under overload", l.GetUsage(now).Pressure, 1, 0.2)
	require.Equal(t, "the pressure after it", l.GetUsage(now+10*time.Second).Pressure, 0)
}
