package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// routeFleet is a fleet with publishing and a centre, whose stations are behind NATs. A fault hits the member target, its
// tower or its relays. The member peer is on another tower, and neither is a relay.
type routeFleet struct {
	*testFleet
	target, peer, centre int
	// cuts has the pairs of sender and receiver whose datagrams are dropped.
	cuts map[[2]int]bool
}

func startRouteFleet(t *testing.T, fleetKeys string) *routeFleet {
	return startRouteFleetWith(t, fleetKeys, "30s", nil)
}

// startRouteFleetWith has no NAT for a natTimeout of 0s. configure is that of startFleet.
func startRouteFleetWith(t *testing.T, fleetKeys, natTimeout string, configure func(int, *engine.Config)) *routeFleet {
	link := "{class: a, share: 1, delay: 20ms, jitter: 1ms, rate: 1Mbit, nat_timeout: " + natTimeout + "}"
	f := &routeFleet{cuts: map[[2]int]bool{}, testFleet: newTestFleet(t, fmt.Sprintf(
		"seed: 1\nnetwork: {loss: 0}\nfleet: {centres: 1, links: [%s], %s}", link, fleetKeys), configure)}
	require.NoError(t, f.EnablePublishing(fleet.SigningKey{1}))
	f.advance(3 * time.Second)
	f.waitUntilReady(listIndexes(f.world.Scenario.Fleet.Stations)...)
	f.centre = len(f.world.Stations) - 1
	f.target = f.findMember(func(int) bool { return true })
	f.peer = f.findMember(func(station int) bool {
		relays := f.listWiredRelays(station)
		return !slices.Contains(f.listTower(f.target), station) &&
			(len(relays) == 0 || !slices.Contains(f.listWiredRelays(f.target)[:f.world.Scenario.Fleet.WiredRelays-1], relays[0]))
	})
	f.dropDatagrams(func(datagram sim.Datagram) bool { return f.cuts[[2]int{datagram.From, datagram.To}] })
	return f
}

// findMember returns the last station that satisfies isEligible and is no field relay or secondary relay.
func (f *routeFleet) findMember(isEligible func(station int) bool) int {
	for station := f.world.Scenario.Fleet.Stations - 1; station >= 0; station-- {
		if cell, id := f.getFieldCell(station), f.getID(station); cell.Relay.ID != id && cell.SecondaryRelay.ID != id && isEligible(station) {
			return station
		}
	}
	f.t.Fatal("the fleet has no eligible member")
	return 0
}

func (f *routeFleet) getID(station int) fleet.StationID { return f.GetFleet().Stations()[station].ID }

func (f *routeFleet) getFieldCell(station int) *placement.Cell {
	return placement.Get(f.GetFleet()).FindFieldCell(f.getID(station))
}

func (f *routeFleet) listTower(station int) []int {
	return slices.DeleteFunc(listIndexes(f.world.Scenario.Fleet.Stations), func(other int) bool {
		return f.world.Stations[other].Tower != f.world.Stations[station].Tower
	})
}

// listWiredRelays returns the primary and the secondary wired relay of station.
func (f *routeFleet) listWiredRelays(station int) (relays []int) {
	for _, cell := range placement.Get(f.GetFleet()).ListWiredCells(f.getID(station)) {
		relays = append(relays, scenario.ToIndex(cell.Relay.ID.GetProcess()))
	}
	return relays
}

func (f *routeFleet) cutOneWay(senders, receivers []int) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			f.cuts[[2]int{sender, receiver}] = true
		}
	}
}

func (f *routeFleet) cutBothWays(a, b []int) {
	f.cutOneWay(a, b)
	f.cutOneWay(b, a)
}

func (f *routeFleet) drainFieldRelay(station int) {
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDrain, For: time.Hour}, scenario.ToIndex(f.getFieldCell(station).Relay.ID))
}

func (f *routeFleet) failPrimaryLink() {
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: time.Hour, IsPrimaryOnly: true}, f.target)
}

// openVetoed returns the retry of a decision that initiator has vetoed.
func (f *routeFleet) openVetoed(initiator, member int) decision.Request {
	request := f.buildRequest(initiator, member)
	request.Deadline, request.Vote, request.Action = 0, protocol.VoteNo, fmt.Sprint("open Q", initiator)
	request.RetryOf, request.Vote = f.open(initiator, request), protocol.VoteYes
	return request
}

// requireCallsWork has initiator open retry, and then open and cancel another decision. Both members must report the retry.
func (f *routeFleet) requireCallsWork(initiator, member int, retry decision.Request) {
	f.t.Helper()
	f.advance(40 * time.Second) // The NATs forget the paths that nothing keeps open.
	call := f.runCall(initiator, func(now clock.Now, e *engine.Engine) *engine.Call { return e.Open(now, retry) })
	require.NoError(f.t, call.Err, "the retry")
	f.advanceToDeadline(call.ID, 10*time.Second)
	f.requireExecuted(call.ID, initiator, member)
	require.ElementsMatch(f.t, []int{initiator, member}, f.listReporters(call.ID), "the stations that have reported the retry")

	request := f.buildRequest(initiator, member)
	request.Deadline, request.Timing, request.CancelTime = 10*time.Minute, decision.TimingFixed, new(9*time.Minute)
	pending := f.open(initiator, request)
	f.advance(40 * time.Second)
	require.NoError(f.t, f.cancel(initiator, pending, "crew on the line"), "the cancellation")
}

func (f *routeFleet) listReporters(id decision.ID) (stations []int) {
	for _, event := range f.centreEvents[f.centre] {
		report, err := feed.DecodeReport(event.Body)
		if station := scenario.ToIndex(event.Peer); event.Kind == rpc.KindReport && err == nil && !slices.Contains(stations, station) &&
			slices.ContainsFunc(report.Entries, func(entry *feed.Entry) bool { return entry.ID == id }) {
			stations = append(stations, station)
		}
	}
	return stations
}

// requireRevisionArrives publishes a revision that is too long for an announcement.
func (f *routeFleet) requireRevisionArrives() {
	f.t.Helper()
	rows := slices.Clone(f.GetFleet().Stations())
	for index := range 8 {
		id := rows[len(rows)-1].ID + 1
		rows = append(rows, fleet.Station{
			ID: id, Name: fmt.Sprint("added", index), Address: sim.GetAddress(1000 + index), PublicKey: fleet.PrivateKey{1: byte(id), 2: 1}.DerivePublicKey(),
			Link: rows[0].Link, Tower: rows[f.peer].Tower, Location: rows[f.peer].Location,
		})
	}
	f.Publish(f.Now(), f.centre, rows)
	f.advance(45 * time.Second)
	require.Equal(f.t, f.GetFleet().GetSerial()+1, f.GetSerial(f.target), "the serial number at the target")
}

func TestCallsReportsAndRevisionsWorkWheneverDecisionsDo(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const (
		field  = "stations: 18, towers: 3"
		wired  = "stations: 18, towers: 3, wired_relays: 2"
		backup = ", backup_links: [{class: b, share: 1, delay: 30ms, jitter: 1ms, rate: 500kbit, nat_timeout: 30s}], backup_towers: separate"
	)
	for name, test := range map[string]struct {
		fleetKeys  string
		applyFault func(f *routeFleet)
	}{
		"field relay drained": {field, func(f *routeFleet) { f.drainFieldRelay(f.target) }},
		"both field relays drained": {field, func(f *routeFleet) {
			f.drainFieldRelay(f.target)
			f.advance(20 * time.Second)
			f.drainFieldRelay(f.peer)
		}},
		"tower cut from its primary": {wired, func(f *routeFleet) { f.cutBothWays(f.listTower(f.target), f.listWiredRelays(f.target)[:1]) }},
		"station cut from its primary and the centre": {wired, func(f *routeFleet) {
			f.cutBothWays([]int{f.target}, []int{f.listWiredRelays(f.target)[0], f.centre})
		}},
		"primary cannot send to the tower": {wired, func(f *routeFleet) { f.cutOneWay(f.listWiredRelays(f.target)[:1], f.listTower(f.target)) }},
		"tower cannot send to its primary": {wired, func(f *routeFleet) { f.cutOneWay(f.listTower(f.target), f.listWiredRelays(f.target)[:1]) }},
		"wired relays cut from each other": {wired, func(f *routeFleet) { f.cutBothWays(f.listWiredRelays(f.target)[:1], f.listWiredRelays(f.target)[1:]) }},
		"primary drained": {wired, func(f *routeFleet) {
			f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDrain, For: time.Hour}, f.listWiredRelays(f.target)[0])
		}},
		"backup link with wired relays": {wired + backup, (*routeFleet).failPrimaryLink},
		"restart on a backup link": {wired + backup, func(f *routeFleet) {
			f.failPrimaryLink()
			f.Kill(f.target, time.Second, scenario.DiskKeep)
		}},
		"one wired relay has not reloaded": {wired, func(f *routeFleet) {
			removed, lagging := f.listTower(f.target)[0], f.listWiredRelays(f.peer)[0]
			f.Kill(removed, time.Hour, scenario.DiskKeep)
			f.setFleet(editFleet(f.t, f.GetFleet(), func(rows []fleet.Station) []fleet.Station { return slices.Delete(rows, removed, removed+1) }),
				slices.DeleteFunc(listIndexes(len(f.world.Stations)), func(station int) bool { return station == removed || station == lagging })...)
		}},
		"station cut from both wired relays": {wired, func(f *routeFleet) { f.cutBothWays([]int{f.target}, f.listWiredRelays(f.target)) }},
		"one of three wired relays cut from the others": {"stations: 36, towers: 6, wired_relays: 3", func(f *routeFleet) {
			f.cutBothWays(f.listWiredRelays(f.peer)[:1], f.listWiredRelays(f.target))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startRouteFleet(t, test.fleetKeys)
			peerRetry, targetRetry := f.openVetoed(f.peer, f.target), f.openVetoed(f.target, f.peer)
			f.advance(20 * time.Second)
			test.applyFault(f)
			f.requireCallsWork(f.target, f.peer, targetRetry)
			f.requireCallsWork(f.peer, f.target, peerRetry)
			f.requireRevisionArrives()
		})
	}
}
