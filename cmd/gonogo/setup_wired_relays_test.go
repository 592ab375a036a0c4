package main

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestFleetCheckWarnsOfTooFewWiredRelays(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		memberCount, towerCount, relayCount int
		relayRate                           fleet.BitRate
		expected                            string
	}{
		{memberCount: 4, towerCount: 1},
		{memberCount: 4, towerCount: 2, expected: "no wired relay; with 2 relay_only"},
		{memberCount: 4, towerCount: 2, relayCount: 1, relayRate: fleet.Gbit, expected: "add a second"},
		{memberCount: 3000, towerCount: 75, relayCount: 2, relayRate: fleet.Gbit},
		{memberCount: 3001, towerCount: 75, relayCount: 2, relayRate: fleet.Gbit, expected: "needs 3 wired relays and has 2: a wired relay carries up to 3000 of its 3001"},
		{memberCount: 50, towerCount: 2, relayCount: 2, relayRate: fleet.Mbit, expected: "needs 4 wired relays and has 2: the 1Mbit link of n50 carries up to 20 of"},
	} {
		stations := make([]fleet.Station, test.memberCount+test.relayCount)
		for index := range stations {
			stations[index] = fleet.Station{
				ID: fleet.StationID(index + 1), Name: fmt.Sprint("n", index), PublicKey: fleet.PrivateKey{1: byte(index), 2: byte(index >> 8)}.DerivePublicKey(),
				Address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(index+1)), RelayOnly: true, Link: fleet.Link{Rate: test.relayRate},
			}
			if station := &stations[index]; index < test.memberCount {
				station.RelayOnly, station.Link.Rate, station.Tower = false, fleet.Mbit, fleet.Tower{Name: fmt.Sprint("t", index%test.towerCount), Rate: fleet.Mbit}
			}
		}
		path := filepath.Join(t.TempDir(), "fleet.csv")
		declared, err := fleet.New(stations)
		require.NoError(t, err)
		require.NoError(t, fleet.Save(path, declared))
		var output, warnings strings.Builder
		command := newFleetCheckCommand()
		command.SetOut(&output)
		command.SetErr(&warnings)
		command.SetArgs([]string{path})
		require.NoError(t, command.Execute(), "result with %+v", test)
		require.Contains(t, warnings.String(), test.expected, "warning with %+v", test)
		require.Equal(t, test.expected == "", warnings.Len() == 0, "absence of a warning with %+v", test)
	}
}
