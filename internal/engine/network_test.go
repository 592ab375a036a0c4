package engine_test

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/engine"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func (f *testFleet) countDatagrams(duration time.Duration) (count int) {
	f.hooks.OnSend = func(time.Duration, sim.Datagram) sim.Verdict {
		count++
		return sim.Verdict{}
	}
	f.advance(duration)
	f.hooks.OnSend = nil
	return count
}

func TestIdleFleetIsSilent(t *testing.T) {
	f := startFleet(t, 20, nil)
	f.requireExecuted(f.decide(0, 5, 10, 15), 0, 5, 10, 15)
	f.advance(time.Minute)
	if count := f.countDatagrams(30 * time.Minute); count != 0 {
		t.Errorf("an idle fleet sent %d datagrams", count)
	}
	for station := range 20 {
		status := f.getStatus(station)
		if status.LiveDecisions+status.RelayedDecisions+status.UnresolvedDecisions != 0 {
			t.Errorf("station %d still holds decisions: %+v", station, status)
		}
		for _, peer := range status.Peers {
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
	f.requireNoGo(changed, f.decide(changed, 1), decision.ReasonVotesMissing, 1)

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

func TestReloadKeepsLoadAndPlans(t *testing.T) {
	f := startFleet(t, 8, nil)
	request := f.buildRequest(listIndexes(8)...)
	for index := range 40 {
		_, _ = f.tryOpen(index%8, request) // A refusal also means load.
		f.advance(20 * time.Millisecond)
	}
	relays, _ := f.splitByRole()
	f.callEngine(relays[0], func(now clock.Now, e *engine.Engine) {
		before := e.GetStatus(now).Utilization
		planBefore, errBefore := e.Plan(now, request)
		reloaded := editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return stations })
		require.NoError(t, e.SetFleet(now, reloaded, f.world.Stations[relays[0]].Key))
		if after := e.GetStatus(now).Utilization; before == 0 || after != before {
			t.Errorf("utilization is %v before the reload and %v after it", before, after)
		}
		if plan, err := e.Plan(now, request); plan.Chosen != planBefore.Chosen || (err == nil) != (errBefore == nil) {
			t.Errorf("the plan changed from %+v (%v) to %+v (%v)", planBefore.Chosen, errBefore, plan.Chosen, err)
		}
	})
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
