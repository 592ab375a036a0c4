package planner

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

func TestFirstCutoffCoversMembersThatMovedAfterThePlan(t *testing.T) {
	// Station 1 is the relay of tower t0 and has a fast backup link. That of station 2 is 100 ms slower, and 250 ms with its assumed jitter.
	stations := make([]fleet.Station, 2)
	for index := range stations {
		stations[index] = fleet.Station{
			ID: fleet.StationID(index + 1), Name: fmt.Sprint(index), PublicKey: fleet.PublicKey{byte(index + 1)},
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index+1)), Link: fleet.Link{Rate: fleet.Mbit}, Tower: fleet.Tower{Name: "t0"},
			Backup: fleet.Uplink{Tower: fleet.Tower{Name: "t1"}, Link: fleet.Link{Rate: fleet.Mbit, Delay: time.Duration(index) * 100 * time.Millisecond}},
		}
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	spec := decision.Spec{Members: []fleet.StationID{1, 2}, Rounds: 10, CutoffSpan: 3 * time.Second}
	dark, halved := []wire.DownLink{{Station: 1, IsTowerWide: true}}, []wire.Anomaly{{Station: 1, IsCellWide: true, LostCapacity: 0.5}}
	for name, test := range map[string]struct {
		start           Start
		advert          wire.Advert
		expectedSeconds float64
	}{
		"no outage":         {Start{capacityShare: 1}, wire.Advert{Anomalies: halved}, 0},
		"a slower link":     {Start{capacityShare: 1}, wire.Advert{DownLinks: dark}, 5},
		"and less capacity": {Start{capacityShare: 1}, wire.Advert{DownLinks: dark, Anomalies: halved}, 8},
		"both in the plan":  {Start{capacityShare: 0.5, backupDelay: 0.5}, wire.Advert{DownLinks: dark, Anomalies: halved}, 0},
	} {
		cutoff := test.start.GetFirstCutoff(0, &spec, &prediction.Conditions{Advert: test.advert, Placement: placement.Get(f)})
		require.InDelta(t, test.expectedSeconds, cutoff.Seconds(), 0.01, name)
	}
}
