package proxy

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

func TestSendTimeIsRecoveredDespiteClockOffsetAndQueueing(t *testing.T) {
	const offset, transit = 70 * time.Second, 3 * time.Millisecond
	var peer peerHost
	for sequence, queueing := range []time.Duration{0, 9 * time.Millisecond, time.Millisecond} {
		sentAt := time.Hour + time.Duration(sequence)*time.Second
		header := bundleHeader{sequence: uint32(sequence), sentAt: sentAt + offset, reverseTransit: transit + offset}
		if actual := peer.acceptHeader(sentAt+transit+queueing, header); actual != sentAt {
			t.Errorf("bundle %d: send time is %v, expected %v", sequence, actual, sentAt)
		}
	}
	// A restarted host has a new clock and has not measured the reverse direction.
	now := 2 * time.Hour
	if actual := peer.acceptHeader(now, bundleHeader{incarnation: 1, sentAt: time.Hour, reverseTransit: clock.Never}); actual != now {
		t.Errorf("after a restart the send time is %v, expected %v", actual, now)
	}
}

func TestMissingBundlesAreCountedAndReorderedOnesAreNot(t *testing.T) {
	var peer peerHost
	for _, sequence := range []uint32{1<<32 - 2, 0, 1<<32 - 1, 4} {
		peer.acceptHeader(0, bundleHeader{sequence: sequence})
	}
	if count := peer.getMissingCount(); count != 3 {
		t.Errorf("missing count is %d, expected 3", count)
	}
}

func TestPlacementSpreadsAHotspotOverTheHosts(t *testing.T) {
	const hostCount = 5
	world := newTestWorld(t, 2000, 100, "load.rate=5000", "load.hotspot.area=0.15", "load.hotspot.share=0.9")
	placement, err := NewPlacement(world, hostCount, 0)
	require.NoError(t, err)
	memberCounts := make([]int, hostCount)
	for _, decision := range world.Decisions {
		for _, member := range decision.Members {
			memberCounts[placement.StationHosts[member]]++
		}
	}
	require.Less(t, float64(slices.Max(memberCounts)), 1.1*float64(slices.Min(memberCounts)), "memberships by host: %v", memberCounts)
}

func TestPlacementKeepsEachTowerOnOneHostAndUsesEveryHost(t *testing.T) {
	world := newTestWorld(t, 2000, 50, "fleet.wired_relays=2")
	for hostCount, maxStationsPerHost := range map[int]int{1: 2002, 20: 121, 50: 41, 75: 41, 100: 21, 1000: 3} {
		placement, err := NewPlacement(world, hostCount, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, tower := range world.Towers {
			if slices.ContainsFunc(tower.Stations, func(s int) bool { return placement.LinkHosts[s] != placement.LinkHosts[tower.Stations[0]] }) {
				t.Errorf("%d hosts: tower %s is modelled on several hosts", hostCount, tower.Name)
			}
		}
		for host := range hostCount {
			count := len(placement.GetStations(host))
			if count > maxStationsPerHost || count == 0 && !slices.Contains(placement.LinkHosts, host) {
				t.Errorf("%d hosts: host %d has %d stations", hostCount, host, count)
			}
		}
	}
	if _, err := NewPlacement(world, 2001, 0); err == nil {
		t.Error("more hosts than stations were accepted")
	}
}

func TestPlacementGivesWiredNodesTheirOwnHosts(t *testing.T) {
	world := newTestWorld(t, 200, 10, "fleet.wired_relays=3", "fleet.centres=1")
	placement, err := NewPlacement(world, 7, 2)
	require.NoError(t, err)
	require.Equal(t, []int{200, 202}, placement.GetStations(5))
	require.Equal(t, []int{201, 203}, placement.GetStations(6))
	require.Equal(t, placement.StationHosts, placement.LinkHosts)
	for host := range 5 {
		require.Len(t, placement.GetStations(host), 40)
	}
	for _, counts := range []struct{ hosts, wiredHosts int }{{7, 5}, {3, 3}, {7, -1}} {
		_, err := NewPlacement(world, counts.hosts, counts.wiredHosts)
		require.ErrorContains(t, err, "wired host count", "%+v", counts)
	}
}

func FuzzReadBundle(f *testing.F) {
	const stationCount = 300
	f.Add(appendPacket(appendBundleHeader(nil, bundleHeader{runID: 7, host: 3, sentAt: time.Hour}),
		&packet{stage: stageCrossDown, time: -time.Millisecond, sender: 299, receiver: 1, payload: []byte("payload")}, 0))
	f.Fuzz(func(t *testing.T, in []byte) {
		header, rest, ok := readBundleHeader(in)
		if !ok {
			return
		}
		encoded := appendBundleHeader(nil, header)
		for {
			var decoded packet
			if decoded, rest, ok = readPacket(rest, 0, stationCount); !ok {
				break
			}
			if decoded.getOwner() >= stationCount {
				t.Fatalf("accepted station %d", decoded.getOwner())
			}
			encoded = appendPacket(encoded, &decoded, 0)
		}
		if !bytes.HasPrefix(in, encoded) {
			t.Fatalf("%x encodes back to %x", in, encoded)
		}
	})
}
