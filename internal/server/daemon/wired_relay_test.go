package daemon

import (
	"fmt"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
)

func TestWiredRelayServesItsTowersThroughReloadAndDrain(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const memberCount = 4
	configs, declared := createFleet(t, memberCount+2)
	for index := range declared {
		if declared[index].RelayOnly = index >= memberCount; index < memberCount {
			declared[index].Tower = fleet.Tower{Name: fmt.Sprint("t", index%3), Rate: 10 * fleet.Mbit}
		} else {
			// With the members' own link, a station that is alone on its tower would be faster as its own relay.
			declared[index].Link = fleet.Link{Rate: 1000 * fleet.Mbit, Delay: 500 * time.Microsecond}
		}
	}
	fleettest.Save(t, configs[0].FleetFile, declared)
	stations := startReadyStations(t, configs)
	members, relays := stations[:memberCount], stations[memberCount:]
	var executions []<-chan string
	for _, member := range members {
		executions = append(executions, member.runController(t))
	}
	decide := func(key string, meanwhile func()) {
		request := members[0].makeOpenRequest(t, "s1", "s2", "s3")
		request.IdempotencyKey, request.Action = key, key
		opened, err := members[0].Open(t.Context(), request)
		require.NoError(t, err)
		meanwhile()
		for _, executed := range executions {
			requireExecution(t, executed, opened)
		}
	}
	for _, relay := range relays {
		relay.waitForMetric(t, "gonogo_cells 3")
		relay.waitForMetric(t, "gonogo_peers 5")
	}

	decide("with a new tower and a new address", func() {
		declared[3].Tower.Name = "t3"
		declared[4].Address = netip.AddrPortFrom(declared[4].Address.Addr(), declared[5].Address.Port()+1)
		fleettest.Save(t, configs[0].FleetFile, declared)
		for _, station := range stations {
			station.reloadFleet(t)
		}
	})
	for _, metric := range []string{"gonogo_cells 4", `gonogo_frames_in_memory_total [1-9].*`, `gonogo_frames_bundled_total [1-9].*`, "gonogo_unreachable_peers 0"} {
		relays[0].waitForMetric(t, metric)
	}
	decide("with a drain", func() { relays[0].signals <- syscall.SIGTERM })
	require.NoError(t, relays[0].waitForExit(t))
	relays[1].waitForMetric(t, "gonogo_unreachable_peers 1")
}
