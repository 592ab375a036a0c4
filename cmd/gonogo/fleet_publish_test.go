package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestPublishListsACentreThatLags(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startRunbookFleet(t)
	fleetFile, atCentre := filepath.Join(f.workstation, "fleet.csv"), "--config="+f.getConfigFile("centre")
	f.createMachine("second")
	index := f.addRow("second", f.runBlocks(1, "second"), "no,operate")
	f.runBlocks(3, "")
	output := requireCommand(t, exitCodeFailure, "nodes lag", "fleet", "publish", fleetFile, atCentre, "--wait", "1s")
	require.Contains(t, output, "centre second lags; its revision is unknown")
	f.writeConfig("second", index, 3)
	f.startNode("second")
	requireCommand(t, 0, "6 of 6 nodes have it", "fleet", "publish", fleetFile, atCentre)
}
