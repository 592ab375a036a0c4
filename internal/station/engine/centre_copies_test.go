package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func TestCopiesOfACentresCallsFitTheFieldRelay(t *testing.T) {
	t.Parallel()
	const unknownKind, duration, linkBytesPerSecond = 60_000, 10 * time.Second, 32_000
	f := startFleetFrom(t, "stations: 12, towers: 1, centres: 2, links: [{class: a, share: 1, delay: 45ms, jitter: 1ms, rate: 256kbit}]", nil)
	f.waitUntilReady(listIndexes(12)...)
	relays, _ := f.splitByRole()
	var members []fleet.StationID
	for _, station := range f.GetFleet().Stations()[:12] {
		if scenario.ToIndex(station.ID) != relays[0] {
			members = append(members, station.ID)
		}
	}
	receivedBytes := 0
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
		if datagram.To == relays[0] {
			receivedBytes += len(datagram.Payload) + transport.HeaderBytes
		}
		return sim.Verdict{}
	}
	for _, centre := range f.GetFleet().ListCentres() {
		f.callEngine(scenario.ToIndex(centre.ID), func(now clock.Now, e *engine.Engine) {
			for range 400 {
				_, err := e.RPC().Start(now, rpc.Call{Kind: unknownKind, Peers: members, Body: make([]byte, 100), Priority: rpc.PriorityUrgent, Timeout: duration, NeedsProbe: true})
				require.NoError(t, err)
			}
		})
	}
	f.advance(duration)
	require.Less(t, float64(receivedBytes)/duration.Seconds()/linkBytesPerSecond, 0.4, "the share of the relay's link")
}
