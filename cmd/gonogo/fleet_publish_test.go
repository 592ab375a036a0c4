package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestReplacedKeyThatReturnsAsANewStationIsARestoration(t *testing.T) {
	build := func(previous *fleet.Fleet, rows string) *fleet.Fleet {
		built, _, err := fleet.Build(strings.NewReader(fmt.Sprintf("name,address,public_key\nalder,192.0.2.1:1,%064x\n%s", 1, rows)), previous)
		require.NoError(t, err)
		return built
	}
	firstRow := fmt.Sprintf("hazel,192.0.2.2:1,%064x", 2)
	current := build(build(build(nil, firstRow), fmt.Sprintf("hazel,192.0.2.2:1,%064x", 3)), "")
	var output strings.Builder
	require.Equal(t, keyChanges{restorationCount: 1}, printPublication(&output, current, build(current, firstRow)))
	require.Contains(t, output.String(), "restored a replaced key as hazel")
}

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
