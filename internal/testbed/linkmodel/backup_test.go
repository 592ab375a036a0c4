package linkmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestBackupLinkHasItsOwnTowerAndNAT(t *testing.T) {
	n, west, east := newTestNetwork(t, "fleet.backup_links=[{delay: 30ms, jitter: 0s, rate: 1Mbit, nat_timeout: 5s}]")
	backup, backupDelay := n.world.GetLinkIndex(west[0], fleet.Backup), idleDelay+10*time.Millisecond
	addFault := func(spec scenario.FaultSpec, stations, towers []int) {
		spec.For = time.Second
		n.AddFault(scenario.Fault{FaultSpec: spec, Stations: stations, Towers: towers})
	}
	addFault(scenario.FaultSpec{Kind: scenario.FaultTowerOutage, At: time.Second}, nil, []int{0})
	addFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, At: 2 * time.Second, IsPrimaryOnly: true}, west[:1], nil)
	addFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, At: 3 * time.Second}, west[:1], nil)
	addFault(scenario.FaultSpec{Kind: scenario.FaultLinkCut, At: 4 * time.Second}, []int{west[0], east[0]}, nil)

	expectPath(t, n, 0, east[0], backup, 0, DropNAT)
	expectPath(t, n, time.Second, west[0], east[0], 0, DropTowerOutage)
	expectPath(t, n, time.Second, backup, east[0], backupDelay, NotDropped)
	expectPath(t, n, 2*time.Second, east[0], backup, backupDelay, NotDropped)
	expectPath(t, n, 2500*time.Millisecond, east[0], west[0], 0, DropStationOutage)
	expectPath(t, n, 3*time.Second, backup, east[0], 0, DropStationOutage)
	expectPath(t, n, 4*time.Second, backup, east[0], 0, DropLinkCut)
	require.Equal(t, uint64(5*(testPayloadBytes+HeaderBytes)), n.Shards()[1].TakeCounters().BackupBytes)

	probe := n.NewProbe(west[0])
	require.Equal(t, time.Second, probe.FindUpTime(time.Second, time.Minute, nil))
	require.Equal(t, 4*time.Second, probe.FindUpTime(3*time.Second, time.Minute, nil))
}
