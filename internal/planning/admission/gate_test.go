package admission

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

func TestSecondaryRelayLowersItsIntervalScaleAfterItsLastDecision(t *testing.T) {
	stations := make([]fleet.Station, 2)
	for index := range stations {
		stations[index] = fleet.Station{
			ID: fleet.StationID(index + 1), Name: fmt.Sprint("s", index), PublicKey: fleet.PrivateKey{1: byte(index + 1)}.DerivePublicKey(),
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index+1)),
		}
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	p := placement.Get(f)
	secondaryRelay := p.FindAreaCell(1).SecondaryRelay
	s := scheduler.New(p.GetCapacity(secondaryRelay))
	gate := NewGate(&prediction.Conditions{Placement: p}, s, 0)
	gate.SetFleet(0, secondaryRelay, f, p.GetCapacity(secondaryRelay))
	reservation := gate.ledger.Reserve(0, decision.ID{}, Cost{}, true)
	s.SetFloor(1)
	gate.Release(0, &wire.Offer{}, reservation)
	for now := time.Duration(0); now < 10*time.Second; now += 100 * time.Millisecond {
		s.Run(clock.Now{Mono: now})
	}
	require.Equal(t, scheduler.MinIntervalScale, s.GetIntervalScale(), "the interval scale")
}
