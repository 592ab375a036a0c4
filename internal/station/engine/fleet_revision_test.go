package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

var revisionSeedCount = flag.Uint64("revision-seeds", 12, "random sequences of fleet revisions")

// drawRevision removes random stations, and changes the role, tower, link or key of others.
func drawRevision(random *rand.Rand, stations []fleet.Station) []fleet.Station {
	for range 1 + random.IntN(6) {
		index := random.IntN(len(stations))
		switch station := &stations[index]; random.IntN(8) {
		case 0:
			station.RelayOnly, station.Tower = !station.RelayOnly, fleet.Tower{}
		case 1:
			station.RelayOnly, station.Tower = false, fleet.Tower{Name: fmt.Sprint("added", random.IntN(2)), Rate: 2_000_000}
		case 2:
			station.Link = fleet.Link{Rate: 10_000_000, Delay: 15 * time.Millisecond}
		case 3:
			station.PublicKey = fleet.PrivateKey{1: byte(station.ID), 2: 1}.DerivePublicKey()
		default:
			stations = slices.Delete(stations, index, index+1)
		}
	}
	return stations
}

func TestRandomFleetRevisionsUnderLoadCrashNoStation(t *testing.T) {
	testutil.SkipIfShort(t)
	const memberCount = 12
	for seed := range *revisionSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			f := startFleetFrom(t, fmt.Sprintf("stations: %d, towers: %d, wired_relays: %d", memberCount, 2+seed%5, seed%3/2), nil)
			f.ApplyFault(newLossFault(0.1*float64(seed%2), 30*time.Second))
			revisions := []*fleet.Fleet{f.GetFleet()}
			for range 3 {
				revisions = append(revisions, editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return drawRevision(random, stations) }))
			}
			for range 150 {
				station := random.IntN(len(f.world.Stations))
				f.callEngine(station, func(now clock.Now, e *engine.Engine) {
					_ = e.SetFleet(now, revisions[random.IntN(len(revisions))], f.world.Stations[station].Key) // A revision may lack the station.
					e.GetStatus(now)
				})
				members := random.Perm(memberCount)[:2+random.IntN(5)]
				request := f.buildRequest(members...)
				request.Deadline *= time.Duration(random.IntN(3))
				if random.IntN(2) == 0 {
					request.Timing = decision.TimingEarliest
				}
				_, _ = f.tryOpen(members[0], request) // The initiator's revision may lack a member.
				f.advance(200 * time.Millisecond)
			}
			f.setFleet(f.GetFleet(), listIndexes(len(f.world.Stations))...)
			f.advance(time.Minute)
			members := listIndexes(memberCount)
			f.requireExecuted(f.decide(members...), members...)
		})
	}
}

func TestRelayThatReloadsDuringDecisionReachesAddedStations(t *testing.T) {
	f := startFleetFrom(t, "stations: 8, towers: 2", nil)
	relays, members := f.listRelayAndMemberOfEachTower()
	f.setFleet(editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station {
		return slices.DeleteFunc(stations, func(s fleet.Station) bool { return s.Tower == f.GetFleet().Stations()[relays[1]].Tower })
	}), relays[0])
	request := f.buildRequest(members...)
	request.Deadline = 30 * time.Second
	id := f.open(members[0], request)
	require.NoError(t, f.waitForAnswer(id))
	f.setFleet(f.GetFleet(), relays[0])
	f.advanceToDeadline(id, decision.ExecuteWindow)
	f.requireExecuted(id, members...)
}

// One member's fleet file lacks the station that the other's makes the relay.
func TestAlarmReachesMemberWithAnotherFleetFile(t *testing.T) {
	for _, towerCount := range []int{1, 2} {
		for missedIndex := range 2 {
			f, cells := startUniformFleet(t, 1, 5*towerCount, towerCount)
			members := []int{cells[0][3], cells[towerCount-1][4]}
			f.setFleet(editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station {
				return slices.Delete(stations, cells[0][0], cells[0][0]+1)
			}), members[0])
			f.advance(3 * time.Second)
			request := f.buildShortestRequest(members...)
			request.RideThrough = time.Second
			id := f.open(members[0], request)
			require.NoError(t, f.waitForAnswer(id))
			f.advanceToDeadline(id, -time.Second)
			f.setControllerConnected(members[missedIndex], false)
			f.applyFault(scenario.FaultSpec{Kind: scenario.FaultControllerOutage, For: time.Hour}, members[missedIndex])
			f.advance(30 * time.Second)
			require.Equal(t, members[missedIndex:missedIndex+1], toIndexes(f.getView(members[1-missedIndex], id).MissedBy), "missed_by")
		}
	}
}
