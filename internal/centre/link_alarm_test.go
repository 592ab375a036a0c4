package centre_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestDeadBackupLinkIsAnAlarm(t *testing.T) {
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		setBackup := func(backup fleet.Uplink) {
			rows := slices.Clone(f.fleet.Stations())
			// The virtual network has only primary links.
			rows[3].Backup = backup
			f.replaceFleet(rows, f.stations)
		}
		listAlarms := func() []client.Alarm { return f.centres[0].Stations.ListStationAlarms()[client.AlarmLinkDown] }
		f.runFor(time.Minute)
		setBackup(fleet.Uplink{Link: fleet.Link{Rate: fleet.Kbit}})
		f.runFor(25 * time.Second)
		require.Empty(t, listAlarms(), "a fade is no alarm")
		f.runFor(20 * time.Second)
		require.Len(t, listAlarms(), 1)
		require.Equal(t, []string{"s4"}, listAlarms()[0].Stations)
		require.Equal(t, "its backup link is down", listAlarms()[0].Detail)
		f.nodes[3].startProcess()
		for range 90 {
			f.runFor(time.Second)
			require.Len(t, listAlarms(), 1, "after a restart")
		}
		setBackup(fleet.Uplink{})
		f.runFor(10 * time.Second)
		require.Empty(t, listAlarms())
	})
}
