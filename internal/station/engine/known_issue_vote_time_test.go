package engine_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// The station becomes ready while its tower is cut off, so no other tower has agreed with its clock.
func TestKnownIssueReadyReplacedDiskLosesARoundTripOfVoteTime(t *testing.T) {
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
	var violation error
	if f.countEvents(member, id, decision.EventProposed) == 0 {
		violation = errors.New("the proposal of a ready station waits for a round trip to the initiator")
	}
	testutil.RequireKnownIssue(t, violation)
}
