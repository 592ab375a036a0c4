package planner

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/link"
)

var testNow = clock.Now{Mono: time.Hour, Wall: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}

type fleetShape struct {
	stationCount, towerCount, wiredCount int
	hasLocations                         bool
}

// buildFleet gives the wired relays the highest IDs.
func buildFleet(t *testing.T, shape fleetShape) *fleet.Fleet {
	t.Helper()
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	links := []fleet.Link{{Rate: 1000 * fleet.Kbit, Delay: 20 * time.Millisecond}, {Rate: 256 * fleet.Kbit, Delay: 45 * time.Millisecond}}
	stations := make([]fleet.Station, shape.stationCount+shape.wiredCount)
	for index := range stations {
		key, err := fleet.GeneratePrivateKey(source)
		requireNoError(t, err)
		s := &stations[index]
		*s = fleet.Station{
			ID: fleet.StationID(index + 1), Name: fmt.Sprint("s", index), PublicKey: key.DerivePublicKey(),
			Address: netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:", 7400+index)), RelayOnly: index >= shape.stationCount,
		}
		if shape.hasLocations {
			s.Location, s.HasLocation = fleet.Location{X: random.Float64(), Y: random.Float64()}, true
		}
		if s.RelayOnly {
			continue
		}
		s.Link = links[random.IntN(len(links))]
		if shape.towerCount > 0 {
			s.Tower.Name = fmt.Sprint("t", index%shape.towerCount)
		}
	}
	f, err := fleet.New(stations)
	requireNoError(t, err)
	return f
}

// newTestPlanner returns the planner of the first station, which has measured nothing.
func newTestPlanner(f *fleet.Fleet) *Planner {
	self := &f.Stations()[0]
	return New(self, link.NewTransport(self, f, nil, nil, nil), 100*time.Millisecond)
}

func buildRequest(f *fleet.Fleet, memberCount, rounds int, deadline time.Duration) Request {
	request := Request{Rounds: rounds, MinRounds: 1, Deadline: deadline, VoteTime: decision.DefaultVoteTime}
	for index := range memberCount {
		request.Members = append(request.Members, &f.Stations()[index])
	}
	return request
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCode(t *testing.T, err error, expected decision.ErrorCode) decision.Error {
	t.Helper()
	refusal, ok := errors.AsType[*decision.Error](err)
	if !ok || refusal.Code != expected {
		t.Fatalf("error %v, expected the code %s", err, expected)
	}
	return *refusal
}
