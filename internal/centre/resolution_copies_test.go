package centre_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestUndeliveredResolutionOutlastsTheDiskOfOneCentre(t *testing.T) {
	for name, test := range map[string]struct {
		beforeLoss            func(f *virtualFleet, otherDisk *vfs.MemFS)
		expectedIncidentCount int
	}{
		"at once": {func(*virtualFleet, *vfs.MemFS) {}, 0},
		"after a restart of the other centre": {func(f *virtualFleet, otherDisk *vfs.MemFS) {
			f.nodes[3].startProcess()
			f.startCentreOnDisk(f.nodes[3], otherDisk.CrashClone(vfs.CrashCloneCfg{}))
			f.runFor(35 * time.Second)
		}, 0},
		"unless its centre may no longer operate": {func(f *virtualFleet, _ *vfs.MemFS) {
			rows := slices.Clone(f.fleet.Stations())
			rows[2].CanOperate = false
			f.replaceFleet(rows, f.nodes)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runVirtualFleet(t, 2, func(f *virtualFleet) {
				node, otherDisk := f.nodes[2], vfs.NewCrashableMem()
				f.startCentreOnDisk(f.nodes[3], otherDisk)
				id := f.stations[0].runFailedAttempt(f.stations...)
				for _, station := range f.stations {
					station.cutLink(time.Minute)
				}
				f.resolveDecision(node, id, 0, true)
				test.beforeLoss(f, otherDisk)
				node.replaceDisk()
				f.startCentre(node)
				f.runFor(3 * time.Minute)
				for _, station := range f.stations {
					require.Equal(t, test.expectedIncidentCount == 0, station.getView(id).Resolution != nil, "the resolution at %s", station.row.Name)
				}
				for _, node := range f.nodes[2:] {
					incidentCount, _ := node.centre.Alarms.CountIncidents()
					require.Equal(t, test.expectedIncidentCount, incidentCount, "incidents at %s", node.row.Name)
				}
			})
		})
	}
}
