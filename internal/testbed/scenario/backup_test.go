package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const backupScenario = `fleet: {stations: 400, towers: 8, wired_relays: 1}
faults: [{kind: tower_outage, count: 2, select: random, every: 10s}, {kind: kill}]`

func expandBackupScenario(t *testing.T, overrides ...string) *World {
	parsed, err := Parse([]byte(backupScenario), overrides...)
	require.NoError(t, err)
	return parsed.Expand()
}

func TestBackupLinksChangeNothingElse(t *testing.T) {
	original := expandBackupScenario(t)
	require.Equal(t, len(original.Stations), original.CountLinks())
	for _, towers := range []BackupTowers{BackupTowersNeighbour, BackupTowersSeparate} {
		w := expandBackupScenario(t, "fleet.backup_links=[{class: cellular, share: 0.5}, {class: radio, share: 0.25}]", "fleet.backup_towers="+string(towers))
		require.Equal(t, original.Decisions, w.Decisions)
		require.Equal(t, original.Towers, w.Towers[:8])
		countByClass := map[string]int{}
		for index, station := range w.Stations {
			countByClass[station.BackupLink.Class]++
			if station.HasBackup() && towers == BackupTowersSeparate {
				require.Equal(t, 8+station.Tower, station.BackupTower)
			} else if station.HasBackup() {
				require.NotEqual(t, station.Tower, station.BackupTower)
				require.Less(t, getDistance(station.Location, w.Towers[station.BackupTower].Center), 0.5)
			}
			station.BackupLink, station.BackupTower = LinkClass{}, 0
			require.Equal(t, original.Stations[index], station)
		}
		require.InDelta(t, 200, countByClass["cellular"], 35)
		require.InDelta(t, 100, countByClass["radio"], 30)
		for index, fault := range w.Faults {
			if count := len(original.Faults[index].Towers); towers == BackupTowersSeparate && count > 0 {
				require.Len(t, fault.Towers, 2*count)
				require.GreaterOrEqual(t, min(fault.Towers[2], fault.Towers[3]), 8)
				fault.Towers = fault.Towers[:count]
			}
			require.Equal(t, original.Faults[index], fault)
		}
	}
}

func TestBackupKeysAreValidated(t *testing.T) {
	for override, expected := range map[string]string{
		"fleet.backup_links=[{share: 0.7}, {share: 0.7}]": "expected at most 1",
		"fleet.backup_towers=nearest":                     "neighbour",
		"faults=[{kind: station_outage, link: backup}]":   "primary",
		"faults=[{kind: tower_outage, link: primary}]":    "link",
	} {
		_, err := Parse([]byte(backupScenario), override)
		require.ErrorContains(t, err, expected)
	}
}
