package centre_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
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
				id := failAndCutOffMembers(f)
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

// failAndCutOffMembers returns a decision with an open alarm, whose members are unreachable for the next minute.
func failAndCutOffMembers(f *virtualFleet) decision.ID {
	id := f.stations[0].runFailedAttempt(f.stations...)
	for _, station := range f.stations {
		station.cutLink(time.Minute)
	}
	return id
}

// The backup lacks the first resolution, so the restored centre accepts a second one.
func TestCopyFromARestoredCentreKeepsTheEarlierCopy(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		node, disk := f.nodes[2], vfs.NewCrashableMem()
		f.startCentreOnDisk(node, disk)
		id := failAndCutOffMembers(f)
		backup := disk.CrashClone(vfs.CrashCloneCfg{})
		f.resolveDecision(node, id, 0, true)
		node.startProcess()
		f.startCentreOnDisk(node, backup)
		f.runFor(5 * time.Second)
		f.resolveDecision(node, id, 0, true)
		f.runFor(2 * time.Minute)
		for _, station := range f.stations {
			require.Len(t, station.getView(id).Resolution.ListAll(), 2, "resolutions at %s", station.row.Name)
		}
	})
}

// The other centre holds its copy only in memory.
func TestKnownIssueRestartLosesTheCopyOfAResolution(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		node, other, otherDisk := f.nodes[2], f.nodes[3], vfs.NewCrashableMem()
		f.startCentreOnDisk(other, otherDisk)
		id := failAndCutOffMembers(f)
		f.resolveDecision(node, id, 0, true)
		node.replaceDisk()
		f.startCentre(node)
		other.startProcess()
		f.startCentreOnDisk(other, otherDisk.CrashClone(vfs.CrashCloneCfg{}))
		f.runFor(2 * time.Minute)
		var violation error
		if f.stations[0].getView(id).Resolution == nil {
			violation = errors.New("no member has the resolution that the other centre had accepted")
		}
		testutil.RequireKnownIssue(t, violation)
	})
}
