package prediction

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

func TestCrossingFollowsTheLinksThatWork(t *testing.T) {
	// Stations 1 and 2 are on tower t0, and 3 and 4 on t1. Each has a slow backup link on the other tower.
	stations := make([]fleet.Station, 4)
	for index := range stations {
		stations[index] = fleet.Station{
			ID: fleet.StationID(index + 1), Name: fmt.Sprint(index), PublicKey: fleet.PublicKey{byte(index + 1)},
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index+1)), Link: fleet.Link{Rate: fleet.Mbit, Delay: 10 * time.Millisecond},
			Tower:  fleet.Tower{Name: fmt.Sprint("t", index/2)},
			Backup: fleet.Uplink{Tower: fleet.Tower{Name: fmt.Sprint("t", 1-index/2)}, Link: fleet.Link{Rate: fleet.Mbit, Delay: 100 * time.Millisecond}},
		}
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	for expected, links := range map[string][]wire.DownLink{
		"2222": nil,
		"2B2P": {{Station: 2}, {Station: 4, Uplink: fleet.Backup}},
		"BBPP": {{Station: 1, IsTowerWide: true}},
		"PPBB": {{Station: 1, Uplink: fleet.Backup, IsTowerWide: true}, {Station: 99, IsTowerWide: true}},
	} {
		conditions, actual := Conditions{Advert: wire.Advert{DownLinks: links}, Placement: placement.Get(f)}, ""
		for index := range f.Stations() {
			switch crossing := conditions.GetCrossing(&f.Stations()[index]); {
			case crossing.SpareDelay > 0.1 && crossing.Delay < 0.1:
				actual += "2"
			case crossing.SpareDelay == 0 && crossing.Delay > 0.1:
				actual += "B"
			case crossing.SpareDelay == 0:
				actual += "P"
			}
		}
		require.Equal(t, expected, actual)
	}
}

func TestSpareLinkEndsAFadeAfterOneTimeout(t *testing.T) {
	single, double := Crossing{Delay: testDelay}, Crossing{Delay: testDelay, SpareDelay: testDelay}
	for _, loss := range []scheduler.Loss{{Probability: 0.2, Fade: 500 * time.Millisecond}, {Probability: 0.05, Fade: 5 * time.Second}} {
		withOneLink, withTwoLinks := makeGroup(2, 20, single, 0.02).Sample(loss), makeGroup(2, 20, double, 0.02).Sample(loss)
		require.Less(t, withTwoLinks.Mean, 0.8*withOneLink.Mean)
		mixed := makeGroup(2, 20, double, 0.02)
		mixed.Members[0].Crossing = single
		require.Equal(t, withOneLink.Stall, mixed.Sample(loss).Stall, "one member without a spare link meets whole fades")
		if withOneLink.Stall > 0 {
			// Both links of some member fade together in a few percent of the runs.
			goProbability := withTwoLinks.PredictGo(50, Cutoffs{Slack: 2, Step: 1.2 * withTwoLinks.Mean, Last: 100})
			require.InDelta(t, 0.98, goProbability, 0.015)
		}
	}
}
