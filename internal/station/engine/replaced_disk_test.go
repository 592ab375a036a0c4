package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func TestCentreRestoresGoThatNoMemberKnows(t *testing.T) {
	for _, timing := range []decision.Timing{decision.TimingFixed, decision.TimingEarliest} {
		t.Run(fmt.Sprint(timing), func(t *testing.T) {
			f := startFleetFrom(t, "stations: 2, towers: 1, centres: 1", fixThreshold(1))
			relays, _ := f.splitByRole()
			relay, other := relays[0], 1-relays[0]
			request := f.buildRequest(other, relay)
			request.Timing, request.CancelTime, request.Deadline = timing, new(3*time.Second), 20*time.Second
			id := f.open(other, request)
			f.advanceToCommit(id, -100*time.Millisecond)
			f.dropDatagrams(func(datagram sim.Datagram) bool { return datagram.From == relay && datagram.To == other })
			f.advance(time.Minute)
			lost := f.getView(relay, id)
			require.Equal(t, "go no_go\n", fmt.Sprintln(lost.Status, f.getView(other, id).Status), "outcomes")
			f.Kill(relay, time.Second, scenario.DiskEmpty)
			f.advance(time.Millisecond)
			f.hooks.OnSend = nil
			f.advance(2 * time.Minute)
			for _, member := range []int{relay, other} {
				require.Equal(t, 1, f.getStatus(member).OpenAlarms[alarm.Split], "open split alarms")
			}
			restored := f.getView(relay, id)
			require.Equal(t, fmt.Sprintln(lost.Status, lost.Result, lost.Lead), fmt.Sprintln(restored.Status, restored.Result, restored.Lead), "status, result and lead")
		})
	}
}

func TestCentreRestoresDecisionThatEveryMemberLost(t *testing.T) {
	f := startFleetFrom(t, "stations: 6, towers: 1, centres: 1", nil)
	_, others := f.splitByRole()
	id := f.decide(others[:2]...)
	f.advance(time.Minute)
	for _, member := range others[:2] {
		f.Kill(member, time.Second, scenario.DiskEmpty)
	}
	f.advance(time.Minute)
	for _, member := range others[:2] {
		record, _ := f.ReadRecord(member, id)
		require.Equal(t, decision.ConfirmationCompleted, record.Confirmation, "confirmation on the new disk")
	}
}

func TestReplacedDiskGetsTheWholeVoteTimeAsSoonAsItIsReady(t *testing.T) {
	f := startScenario(t, "fleet: {stations: 16, towers: 2}\nnetwork: {loss: 0}", nil)
	tower := f.world.Towers[0].Stations
	initiator, member := tower[len(tower)-2], tower[len(tower)-1]
	f.decide(initiator, member)
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) (verdict sim.Verdict) {
		if slices.Contains(tower, datagram.From) != slices.Contains(tower, datagram.To) {
			verdict.Delay = 1100 * time.Millisecond
		}
		return verdict
	}
	f.advance(20 * time.Second)
	f.Kill(member, time.Second, scenario.DiskEmpty)
	f.advance(1100 * time.Millisecond)
	f.waitUntilReady(member, initiator)
	// The proposal must need no message from the member, and no answer that is still on its way.
	f.dropDatagrams(func(datagram sim.Datagram) bool {
		return datagram.From == member || slices.Contains(tower, datagram.From) != slices.Contains(tower, datagram.To)
	})
	request := f.buildRequest(initiator, member)
	request.Deadline = time.Minute
	id := f.open(initiator, request)
	f.advance(150 * time.Millisecond)
	require.Equal(t, 1, f.countEvents(member, id, decision.EventProposed), "proposed events")
}

// The centre has only the NO-GO of a member that never got the first cutoff, and so no time of execution. It answers first.
func TestGoThatTheCentreLacksIsRestoredWithItsTimeOfExecution(t *testing.T) {
	f := startFleetFrom(t, "stations: 2, towers: 1, centres: 1", fixThreshold(1))
	relays, _ := f.splitByRole()
	relay, other := relays[0], 1-relays[0]
	request := f.buildRequest(other, relay)
	request.Timing, request.CancelTime, request.Deadline = decision.TimingEarliest, new(3*time.Second), 20*time.Second
	id := f.open(relay, request)
	f.advanceToCommit(id, -100*time.Millisecond)
	f.dropDatagrams(func(datagram sim.Datagram) bool { return datagram.From == relay })
	f.advance(30 * time.Second)
	f.dropDatagrams(func(datagram sim.Datagram) bool { return datagram.From > 1 || datagram.To > 1 })
	f.advance(time.Minute)
	lost := f.getView(relay, id)
	require.Equal(t, "go no_go\n", fmt.Sprintln(lost.Status, f.getView(other, id).Status), "outcomes")
	f.Kill(relay, time.Second, scenario.DiskEmpty)
	f.advance(time.Millisecond)
	f.dropDatagrams(func(datagram sim.Datagram) bool { return datagram.From == other })
	f.advance(time.Minute)
	f.hooks.OnSend = nil
	f.advance(10 * time.Minute)
	restored := f.getView(relay, id)
	require.Equal(t, fmt.Sprintln(lost.Status, lost.Lead), fmt.Sprintln(restored.Status, restored.Lead), "status and lead")
}

// The station becomes ready while its tower is cut off, so no other tower has agreed with its clock.
func TestReplacedDiskInACutTowerGetsTheWholeVoteTime(t *testing.T) {
	f := startFleetFrom(t, multiTowerFleets[0], nil)
	tower := f.world.Towers[0].Stations
	initiator, member := tower[len(tower)-2], tower[len(tower)-1]
	f.decide(initiator, member)
	f.cutTower(tower)
	f.Kill(member, time.Second, scenario.DiskEmpty)
	f.advance(6 * time.Second)
	f.waitUntilReady(initiator, member)
	// With the whole vote_time, the proposal needs no message from the member.
	f.dropDatagrams(func(datagram sim.Datagram) bool { return datagram.From == member })
	request := f.buildRequest(initiator, member)
	request.Deadline = time.Minute
	id := f.open(initiator, request)
	f.advance(time.Second)
	require.Equal(t, 1, f.countEvents(member, id, decision.EventProposed), "proposed events")
}
