//go:build !station

package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSweepWritesTheScenariosThatGeneratePrints(t *testing.T) {
	directory := t.TempDir()
	design := filepath.Join(directory, "design.yaml")
	require.NoError(t, os.WriteFile(design, []byte("fleet: {stations: 6, towers: 1}"), 0o600))
	requireCommand(t, 0, "Means over 2 scenarios", "scenario", "sweep", "planned", "--fleet", design, "--seeds", "4-5", "--output", directory)
	written, err := os.ReadFile(filepath.Join(directory, "planned-5.yaml"))
	require.NoError(t, err)
	requireCommand(t, 0, string(written), "scenario", "generate", "planned", "--fleet", design, "--seed", "5")
	for _, name := range []string{"planned-4.json", "planned-summary.json"} {
		_, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
	}
}

func TestScenarioCommandsNameBadInput(t *testing.T) {
	requireCommand(t, exitCodeUsage, `unknown command "surge"`, "scenario", "surge")
	requireCommand(t, 1, "is not one of planned, tight", "scenario", "generate", "storm")
	requireCommand(t, 1, "--stations is 1", "scenario", "generate", "tight", "--stations", "1")
	requireCommand(t, 1, `unknown key "load.rat"`, "scenario", "sweep", "tight", "--set", "load.rat=1")
}
