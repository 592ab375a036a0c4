package engine_test

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

const keepaliveInterval, maxKeepaliveBytes = 8 * time.Second, 100

// requireOnlyKeepalives runs for duration. No station may hold a decision, and each link of a relay may
// carry one short datagram each way for each keepalive interval.
func (f *testFleet) requireOnlyKeepalives(duration time.Duration) {
	f.t.Helper()
	relays, _ := f.splitByRole()
	counts := map[[2]int]int{}
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
		if size := len(datagram.Payload); size > maxKeepaliveBytes || !slices.Contains(relays, datagram.From) && !slices.Contains(relays, datagram.To) {
			f.t.Fatalf("station %d sent %d bytes to station %d, and the relays are %v", datagram.From, size, datagram.To, relays)
		}
		counts[[2]int{datagram.From, datagram.To}]++
		return sim.Verdict{}
	}
	f.advance(duration)
	f.hooks.OnSend = nil
	for pair, count := range counts {
		if limit := int(duration/keepaliveInterval) + 1; count > limit {
			f.t.Errorf("station %d sent %d datagrams to station %d in %v, expected at most %d", pair[0], count, pair[1], duration, limit)
		}
	}
	for station := range f.world.Stations {
		if status := f.getStatus(station); status.LiveDecisions+status.RelayedDecisions+status.UnresolvedDecisions != 0 {
			f.t.Errorf("station %d still holds decisions: %+v", station, status)
		}
	}
}

func TestIdleFleetSendsOnlyKeepalives(t *testing.T) {
	f := startFleet(t, 20, nil)
	f.requireExecuted(f.decide(0, 5, 10, 15), 0, 5, 10, 15)
	f.advance(time.Minute)
	f.requireOnlyKeepalives(30 * time.Minute)
	for station := range 20 {
		for _, peer := range f.getStatus(station).Peers {
			if peer.Loss != 0 {
				t.Errorf("station %d reports a loss of %v from ID %d on a lossless network", station, peer.Loss, peer.Station)
			}
		}
	}
}

func TestFleetWithoutLocationsOrTowers(t *testing.T) {
	var bare *fleet.Fleet
	f := startFleet(t, 40, func(_ int, config *engine.Config) {
		if bare == nil {
			bare = editFleet(t, config.Fleet, func(stations []fleet.Station) []fleet.Station {
				for index, s := range stations {
					stations[index] = fleet.Station{ID: s.ID, Name: s.Name, Address: s.Address, PublicKey: s.PublicKey}
				}
				return stations
			})
		}
		config.Fleet = bare
	})
	members := []int{3, 0, 11, 22, 39}
	f.requireExecuted(f.decide(members...), members...)
}

func TestReloadRemovesAddsAndRekeysStation(t *testing.T) {
	const changed = 5
	f := startFleet(t, 6, nil)
	rest := listIndexes(changed)
	running := f.open(0, f.buildRequest(0, 1, 2))
	f.setFleet(editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return stations[:changed] }), rest...)
	_, err := f.tryOpen(0, f.buildRequest(0, changed))
	requireCode(t, "a group with a removed station", err, decision.CodeInvalid)
	f.advanceToDeadline(running, time.Second)
	f.requireExecuted(running, 0, 1, 2)
	// No station answers the removed one, so it can blame no member.
	unheard := f.decide(changed, 1)
	f.requireNoGo(changed, unheard, decision.ReasonVotesMissing)
	require.Zero(t, f.countEvents(1, unheard, decision.EventProposed), "proposals from the removed station")

	f.setFleet(f.GetFleet(), rest...)
	f.requireExecuted(f.decide(0, 1, changed), 0, 1, changed)

	key, err := fleet.GeneratePrivateKey(rand.NewChaCha8([32]byte{1}))
	require.NoError(t, err)
	rekeyed := editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station {
		stations[changed].PublicKey = key.DerivePublicKey()
		return stations
	})
	f.callEngine(changed, func(now clock.Now, e *engine.Engine) {
		if e.SetFleet(now, rekeyed, f.world.Stations[changed].Key) == nil {
			t.Error("the new fleet was accepted with the old private key")
		}
	})
	f.world.Stations[changed].Key = key
	f.setFleet(rekeyed, listIndexes(6)...)
	f.requireExecuted(f.decide(0, 1, changed), 0, 1, changed)
}

func (f *testFleet) reloadFleet(stations ...int) {
	f.setFleet(editFleet(f.t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return stations }), stations...)
}

func TestReloadKeepsMeasurements(t *testing.T) {
	testutil.SkipIfShort(t)
	members := listIndexes(8)
	var request decision.Request
	var unmeasured decision.Plan
	startMeasuredFleet := func() *testFleet {
		f := startFleet(t, 8, nil)
		f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultLoss, For: time.Hour, Loss: 0.2}})
		request = f.buildRequest(members...)
		request.Deadline = 0
		unmeasured = f.plan(0, request)
		for range 5 {
			f.decide(members...)
		}
		return f
	}
	for _, station := range members {
		// A reload brings the next update of the estimates forward. A copy of the fleet that is one period ahead finds a time at which that changes nothing.
		const updatePeriod = 250 * time.Millisecond
		f, ahead := startMeasuredFleet(), startMeasuredFleet()
		plan := f.plan(station, request)
		for ahead.advance(updatePeriod); !reflect.DeepEqual(plan, ahead.plan(station, request)); ahead.advance(updatePeriod) {
			f.advance(updatePeriod)
			plan = f.plan(station, request)
		}
		peers := f.getStatus(station).Peers
		if reflect.DeepEqual(plan, unmeasured) {
			t.Fatalf("the plan %+v of station %d does not reflect the loss", plan, station)
		}
		f.reloadFleet(station)
		require.Equal(t, plan, f.plan(station, request), "plan after the reload")
		require.Equal(t, peers, f.getStatus(station).Peers, "peers after the reload")
		require.Zero(t, f.getStatus(station).NotReadyReason, "reason not to be ready")
	}
}

// A relay that forgot its ledger at each reload would admit more than its link can carry.
func TestReloadKeepsReservations(t *testing.T) {
	testutil.SkipIfShort(t)
	countAdmitted := func(stationCount int, isReloading bool) float64 {
		f := startFleet(t, stationCount, nil)
		admitted, _ := f.runOverload(func() {
			if isReloading {
				f.reloadFleet(listIndexes(stationCount)...)
			}
		})
		f.advance(testDeadline + decision.ExecuteWindow)
		for id := range admitted {
			f.requireExecuted(id, listIndexes(stationCount)...)
		}
		return float64(len(admitted))
	}
	// One fleet admits about 30, which varies by more than the tolerance with the timing of its frames.
	var actual, expected float64
	for stationCount := 12; stationCount <= 20; stationCount++ {
		actual, expected = actual+countAdmitted(stationCount, true), expected+countAdmitted(stationCount, false)
	}
	require.InDelta(t, expected, actual, expected/10, "admitted decisions with reloads")
}

func TestDifferentFleetFilesNeverSplit(t *testing.T) {
	f := startFleet(t, 6, nil)
	f.setFleet(editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station {
		stations[2].Name, stations[3].Name = stations[3].Name, stations[2].Name
		return stations
	}), 1)
	for _, members := range [][]int{{0, 1, 2}, {1, 0, 2}} {
		id := f.decide(members...)
		for station := range 6 {
			if record, _ := f.ReadRecord(station, id); record.Level != 0 {
				t.Errorf("station %d reached level %d, although the members disagree on a name", station, record.Level)
			}
		}
	}
	if f.getStatus(1).Counters.SpecsRejected == 0 {
		t.Error("the station with the other fleet file rejected no spec")
	}
	f.requireExecuted(f.decide(0, 1, 4), 0, 1, 4)
}

func TestCorruptAndReplayedDatagramsChangeNothing(t *testing.T) {
	const victim, nonMember = 1, 3
	f := startFleet(t, 4, nil)
	var captured [][]byte
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
		if datagram.To == victim {
			captured = append(captured, bytes.Clone(datagram.Payload))
		}
		return sim.Verdict{}
	}
	first := f.decide(0, victim, 2)
	f.advance(time.Minute)
	f.votes[2], f.hooks.OnSend = protocol.VoteNone, nil
	second := f.open(0, f.buildRequest(0, victim, 2))
	f.advance(time.Second)

	before := f.getStatus(victim).Counters.DatagramsInvalid
	var corruptCount uint64
	f.callEngine(victim, func(now clock.Now, e *engine.Engine) {
		for _, payload := range captured {
			for index := range payload {
				flipped := bytes.Clone(payload)
				flipped[index] ^= 1
				e.Receive(now, sim.GetAddress(nonMember), flipped)
				e.Receive(now, sim.GetAddress(nonMember), payload[:index])
			}
			e.Receive(now, sim.GetAddress(nonMember), payload)
			corruptCount += uint64(len(payload))
		}
	})
	if invalidCount := f.getStatus(victim).Counters.DatagramsInvalid - before; corruptCount == 0 || invalidCount < corruptCount {
		t.Errorf("%d datagrams counted as invalid, expected at least %d", invalidCount, corruptCount)
	}
	f.advanceToDeadline(second, time.Second)
	if record, _ := f.ReadRecord(victim, second); record.Level != 0 {
		t.Errorf("level %d in a decision with a silent voter", record.Level)
	}
	f.requireExecuted(first, victim)
	delete(f.votes, 2)
	f.requireExecuted(f.decide(0, victim, 2), 0, victim, 2)
}

// The test reads the receiver's output itself, since the simulated network has fixed addresses.
func TestAddressChangeIsFollowedOnNewAuthenticDatagramsOnly(t *testing.T) {
	f := startFleet(t, 2, nil)
	f.decide(0, 1)
	var withheld [][]byte
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
		if datagram.From == 0 {
			withheld = append(withheld, bytes.Clone(datagram.Payload))
		}
		return sim.Verdict{Drop: true}
	}
	f.open(0, f.buildRequest(0, 1))
	f.advance(500 * time.Millisecond)
	rebound, forged := netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")
	newest := withheld[len(withheld)-1]
	corrupt := bytes.Clone(newest)
	corrupt[len(corrupt)-1] ^= 1
	var receiver *engine.Engine
	var now clock.Now
	f.callEngine(1, func(at clock.Now, e *engine.Engine) { now, receiver = at, e })
	receiver.Receive(now, rebound, newest)
	for _, payload := range [][]byte{corrupt, newest, withheld[0]} {
		receiver.Receive(now, forged, payload)
	}
	var destinations []netip.AddrPort
	for range 20 {
		now.Mono, now.Wall = now.Mono+50*time.Millisecond, now.Wall.Add(50*time.Millisecond)
		for _, datagram := range receiver.Advance(now).Datagrams {
			destinations = append(destinations, datagram.Address)
		}
	}
	if !slices.Equal(slices.Compact(destinations), []netip.AddrPort{rebound}) {
		t.Errorf("answers went to %v, expected only %v", destinations, rebound)
	}
}

func TestRelayRestartKeepsItsMembersMeasurements(t *testing.T) {
	f := startFleet(t, 8, nil)
	relays, others := f.splitByRole()
	f.Kill(relays[0], 100*time.Millisecond, scenario.DiskKeep)
	for range 100 {
		f.advance(50 * time.Millisecond)
		for _, member := range others {
			require.Zero(t, f.getStatus(member).NotReadyReason, "reason not to be ready")
		}
	}
}
